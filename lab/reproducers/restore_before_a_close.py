#!/usr/bin/env python3
"""A gateway restarts while half of the servers are away, so its close cannot end. The manager is then restored from a back-up
that lacks the attachment.

The gateway is slow, and first calls after `resume`. It must keep its attachment, so that the guest goes on with the same URI.
"""

from rig import *

SERVERS = [f"s{index}" for index in range(6)]

with Cluster() as c:
    c.sh("volume", "create", "v", "--size", "16M")
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
    uri = c.attach("v", 0, "--wait", 60)
    Nbd(uri).write(0, b"A" * 4096)

    c.restart_without_quorum("g0", uri)
    c.pause("g0")

    for name in ["manager", *SERVERS]:
        c.kill(name)
    shutil.rmtree(f"{c.d}/mgr")
    c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
    for name in ["manager", *SERVERS]:
        c.start(name)
    c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))

    for server in SERVERS:
        c.kill(server)
    c.resume("g0")

    def is_dropped():
        return "no longer attached here" in c.log("g0")

    c.wait(lambda: is_dropped() or '"g0"' in c.sh("volume", "show", "v", "--json"))
    for server in SERVERS:
        c.start(server)
    verdict(is_dropped() or Nbd(uri).read(0, 4) != b"AAAA", "the restore has taken the volume from its running holder")
