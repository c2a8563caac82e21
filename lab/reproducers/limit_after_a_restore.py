#!/usr/bin/env python3
"""A gateway has as many volumes as its memory allows for, and the manager is backed up.

While the servers are down, one volume is detached and another attached. The manager is restored, so it lists both. The gateway
must go on serving the new one, and open the old one only when it has room.
"""

from rig import *

LIMIT = 252
SERVERS = [f"s{index}" for index in range(6)]

with Cluster(gateway_toml=f"workers = 1\nmemory_bytes = {512 * M}") as c:

    def openings(name):
        return c.log("g0").count(f"serving {name} (")

    def has_grown(name):
        try:
            return Nbd(c.attach(name, 0, "--wait", 60)).read(16 * M, 4) == bytes(4)
        except OSError:
            return False

    c.sh("volume", "create", "new", "--size", "16M")
    for index in range(LIMIT):
        c.sh("volume", "create", name := f"old{index}", "--size", "16M")
        c.attach(name, 0, "--wait", 60 if index in [0, LIMIT - 1] else 0)
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))

    for server in SERVERS:
        c.kill(server)
    c.sh("volume", "detach", "old0", "--wait", 0)
    # A holder would have a close to finish first, for which it needs the servers.
    c.attach("new", 0, "--mode", "read-only", "--wait", 0)
    c.wait(lambda: openings("new") == 1)

    c.kill("manager")
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    for name in ["manager", *SERVERS]:
        c.start(name)
    c.wait(lambda: '"g0"' in c.sh("volume", "show", "new", "--json", check=False))
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))
    assert '"g0"' in c.sh("volume", "show", "old0", "--json"), "the detach was meant to be lost"

    # The gateway follows its list in order, so it has passed old0 by the time that it serves old1's new size.
    c.sh("volume", "resize", "old1", "--size", "32M")
    c.wait(lambda: has_grown("old1"))
    is_passed = openings("old0") > 1

    c.sh("volume", "detach", "old2")
    assert Nbd(c.attach("old0", 0, "--wait", 60)).read(0, 4) == bytes(4)
    verdict(is_passed, "the gateway serves more volumes than its memory allows for")
