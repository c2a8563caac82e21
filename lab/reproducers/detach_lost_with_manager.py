#!/usr/bin/env python3
"""`volume detach` does not succeed if its change is lost while it waits.

The servers are down, and the command waits for them. The manager is then started on a copy of its state from before the
command, and the servers come back. With `reopened`, the gateway is back too, and takes a later generation than the lost one.
With `standby` besides, the command is `volume attach --force` to the gateway of a standby, and with `reader` to that of a reader.
With `demoted`, the volume first moves away, which is lost too, and the command makes the old holder a standby.
"""

from rig import *

is_takeover = "standby" in sys.argv or "reader" in sys.argv
is_demotion = "demoted" in sys.argv
with Cluster(gateways=1 + (is_takeover or is_demotion)) as c:
    uri = c.volume("guest", "16M")
    assert Nbd(uri).write(0, b"A" * 4096) == 0
    if is_takeover:
        c.attach("guest", 1, *(["--standby"] if "standby" in sys.argv else ["--mode", "read-only"]))
        c.kill("g1")
    show = lambda: c.sh("volume", "show", "guest", "--json", check=False)
    servers = [f"s{i}" for i in range(6)]

    # The servers go first, so that they know of no change that the copy lacks.
    c.pause("g0")
    for name in servers:
        c.kill(name)
    c.pause("manager")
    shutil.copytree(f"{c.d}/mgr", f"{c.d}/copy")
    c.resume("manager")

    words = ["attach", "guest", "--node", "g1", "--force"] if is_takeover else ["detach", "guest"]
    if is_demotion:
        c.sh("volume", "attach", "guest", "--node", "g1", "--force", "--wait", "0")
        words = ["attach", "guest", "--node", "g0", "--standby"]
    command = ["stonework", "volume", *words, "--wait", "150"]
    c.p["command"] = detach = subprocess.Popen(command, env=c.env(), stdout=-1, stderr=-2, text=True)
    c.wait(lambda: len(json.loads(show())["attachments"]) == is_takeover + 2 * is_demotion)
    time.sleep(3)
    c.pause("command")

    c.kill("g0")
    if is_demotion:
        c.kill("g1")
    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    os.rename(f"{c.d}/copy", f"{c.d}/mgr")
    for name in ["manager", *servers]:
        c.start(name)
    if "reopened" in sys.argv:
        c.start("g0")
        c.wait(lambda: '"serving": true' in show())
    if is_takeover:
        c.start("g1")
        c.wait(lambda: show().count('"serving": true') == 2)
    c.wait(lambda: '"fence_holds": true' in show())

    c.resume("command")
    said = detach.communicate()[0].strip()
    say("the command says:", said)
    assert detach.returncode == 0 or "lost" in said, "the command has failed for another reason"
    assert len(json.loads(show())["attachments"]) == 1 + is_takeover, "the change was meant to be lost"
    verdict(detach.returncode == 0, "the command has succeeded, though the old holder is attached")
