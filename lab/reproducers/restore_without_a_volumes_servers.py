#!/usr/bin/env python3
"""A gateway holds a volume on servers that have joined after the back-up. They all die, and the manager is restored.

The manager cannot judge the proof of that attachment. The gateway must keep it, and must still follow its other attachments.

With `unready`, the gateway had restarted, and the volume's close was unfinished. With `namesake`, the other volume has been given its name.
"""

from rig import *

OLD, NEW = ([f"s{index}" for index in range(first, first + 6)] for first in (0, 6))
OTHER = "v" if sys.argv[1:] == ["namesake"] else "other"


def count_up():
    return sum(it["up"] for it in json.loads(c.sh("server", "list", "--json")))


with Cluster() as c:
    c.sh("volume", "create", "old", "--size", "16M")
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
    for server in OLD:
        c.kill(server)
    c.wait(lambda: count_up() == 0)
    for index in range(6, 12):
        c._add_server(index, None)
    c.wait(lambda: count_up() == 6)
    c.sh("volume", "create", "v", "--size", "16M")
    uri = c.attach("v", 0, "--wait", 60)
    Nbd(uri).write(0, b"A" * 4096)

    if sys.argv[1:] == ["unready"]:
        c.pause(*NEW[:3])
        c.kill("g0")
        c.start("g0")
        c.wait(lambda: c.log("g0").count("serving v (Exclusive") == 2)
    c.pause("g0")
    for name in ["manager", *NEW]:
        c.kill(name)
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    for name in ["manager", *OLD]:
        c.start(name)
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
    c.sh("volume", "create", OTHER, "--size", "16M")
    c.resume("g0")

    if not c.sh("volume", "attach", OTHER, "--node", "g0", "--wait", 15, check=False).startswith("nbd"):
        assert '"g0"' in c.sh("volume", "show", OTHER, "--json"), "the manager was meant to make the attachment"
        verdict(True, "a gateway follows no attachment while the manager cannot judge one")
    c.sh("volume", "detach", OTHER, "--node", "g0")
    c.wait(lambda: f"volume {OTHER} is no longer attached here" in c.log("g0"))

    for server in NEW:
        c.start(server)
    c.wait(lambda: '"g0"' in c.sh("volume", "list", "--json"))
    verdict(Nbd(uri).read(0, 4) != b"AAAA", "the attachment that could not be judged has lost its data")
