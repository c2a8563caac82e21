#!/usr/bin/env python3
"""`volume detach` of a reader does not succeed if its change is lost while it waits.

The servers are down, and the manager's state is copied. A second gateway then gets a grant to read the volume, and is
detached. While that command waits, the manager is started on the copy, and the servers come back.
"""

from rig import *

with Cluster(gateways=2) as c:
    c.volume("guest", "16M")
    show = lambda: c.sh("volume", "show", "guest", "--json", check=False)
    # The reader gets its grant only once the manager has heard of the holder's close.
    c.attach("guest", 1, "--mode", "read-only")
    c.sh("volume", "detach", "guest", "--node", "g1")

    servers = [f"s{i}" for i in range(6)]
    for name in servers:
        c.kill(name)
    c.pause("manager")
    shutil.copytree(f"{c.d}/mgr", f"{c.d}/copy")
    c.resume("manager")

    c.attach("guest", 1, "--mode", "read-only", "--wait", 0)
    c.wait(lambda: c.log("g1").count("serving guest") == 2)
    c.kill("g1")
    command = ["stonework", "volume", "detach", "guest", "--node", "g1", "--wait", "150"]
    c.p["command"] = detach = subprocess.Popen(command, env=c.env(), stdout=-1, stderr=-2, text=True)
    c.wait(lambda: len(json.loads(show())["attachments"]) == 1)
    time.sleep(3)
    c.pause("command")

    c.kill("g0")
    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    os.rename(f"{c.d}/copy", f"{c.d}/mgr")
    for name in ["manager", *servers]:
        c.start(name)
    c.wait(lambda: '"fence_holds": true' in show())

    c.resume("command")
    said = detach.communicate()[0].strip()
    say("the command says:", said)
    assert detach.returncode == 0 or "lost" in said, "the command has failed for another reason"
    verdict(detach.returncode == 0, "the command has succeeded, though no server has fenced the reader's grant")
