#!/usr/bin/env python3
"""N420: `volume detach` does not succeed if its change is lost while it waits.

The servers are down, and the command waits for them. The manager is then started on a copy of its state from before the
command, and the servers come back. With `reopened`, the gateway is back too, and takes a later generation than the lost one.
"""

from rig import *

with Cluster() as c:
    uri = c.volume("guest", "16M")
    assert Nbd(uri).write(0, b"A" * 4096) == 0
    show = lambda: c.sh("volume", "show", "guest", "--json", check=False)
    servers = [f"s{i}" for i in range(6)]

    c.pause("manager")
    shutil.copytree(f"{c.d}/mgr", f"{c.d}/copy")
    c.resume("manager")

    c.pause("g0")
    for name in servers:
        c.kill(name)
    command = ["stonework", "volume", "detach", "guest", "--wait", "150"]
    c.p["command"] = detach = subprocess.Popen(command, env=c.env(), stdout=-1, stderr=-2, text=True)
    c.wait(lambda: not json.loads(show())["attachments"])
    time.sleep(3)
    c.pause("command")

    c.kill("g0")
    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    os.rename(f"{c.d}/copy", f"{c.d}/mgr")
    for name in ["manager", *servers]:
        c.start(name)
    if sys.argv[1:] == ["reopened"]:
        c.start("g0")
        c.wait(lambda: '"serving": true' in show())
    c.wait(lambda: '"fence_holds": true' in show())

    c.resume("command")
    say("the command says:", detach.communicate()[0].strip())
    assert json.loads(show())["attachments"], "the change was meant to be lost"
    verdict(detach.returncode == 0, "the command has succeeded, though the volume is attached")
