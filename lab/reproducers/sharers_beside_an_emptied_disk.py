#!/usr/bin/env python3
"""One server is down, and another is back with an empty disk. That leaves their log no quorum, so a sharer may wait.

It must read and write after any one cure: the `server` is back, the former `disk` is, or the admin runs `salvage`.
"""

import os
import shutil
import sys

from rig import Cluster, M, Nbd, verdict

DATA = b"A" * M
CURE = sys.argv[1]

with Cluster(gateways=2) as c:
    c.sh("volume", "create", "v", "--size", "16M")
    disk, other = [Nbd(c.attach("v", gateway, "--mode", "shared")) for gateway in (0, 1)]
    assert disk.write(0, DATA) == 0 and other.write(0, DATA[:4096]) == 0
    c.sh("status", "--wait-ok", 120)
    assert disk.write(0, DATA[:4096]) == 0

    c.kill("s0")
    c.kill("s1")
    os.rename(f"{c.d}/disk0", f"{c.d}/former")
    c.start("s0")
    c.wait(lambda: c.servers_up() == ["s0", "s2", "s3", "s4", "s5"])

    if CURE == "server":
        c.start("s1")
    elif CURE == "disk":
        c.kill("s0")
        shutil.rmtree(f"{c.d}/disk0")
        os.rename(f"{c.d}/former", f"{c.d}/disk0")
        c.start("s0")
    else:
        c.sh("volume", "salvage", "v", "--force")

    disk.s.settimeout(30)
    try:
        assert disk.read(0, M) == DATA and disk.write(M, DATA) == 0
        has_waited = False
    except TimeoutError:
        has_waited = True

    if CURE != "server":
        c.start("s1")
    assert other.read(0, M) == DATA
    verdict(has_waited, "a sharer waits, with n − f servers up")
