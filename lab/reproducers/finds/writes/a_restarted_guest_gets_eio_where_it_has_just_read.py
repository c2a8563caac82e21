#!/usr/bin/env python3
"""A gateway crashes while a sharer's write of 64 KiB waits for servers, and its QEMU later quits cleanly. A new QEMU reads
those sectors, changes one, and writes their first block. That must succeed, for each later one too (P22).

The sockets are Unix sockets. The control has no crash.
"""

import subprocess
import time

from doubts import has_doubt
from rig import Cluster, say
from writes_kit import IS_CONTROL, Guest, main


def case() -> str | None:
    with Cluster(gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uri, _ = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        guest, servers = Guest(c, uri), ["s0", "s1", "s2"]
        guest.write([0], 64 << 10)
        assert not any(guest.carry_on(c))
        c.wait(lambda: not has_doubt(c))
        c.pause(*servers)
        guest.write([0], 64 << 10)
        time.sleep(1)
        if not IS_CONTROL:
            c.kill("g0")
            c.start("g0")
        c.resume(*servers)
        say("the first guest's writes:", list(guest.carry_on(c)))
        guest.ask("stop")
        guest.ask("quit")
        assert c.p["qemu"].wait() == 0

        with open(f"{c.d}/block", "wb") as file:
            file.write(b"N" * 512 + b"X" * 3584)
        words = ["qemu-io", "-t", "writeback", "-f", "raw", uri, "-c", "read -P 88 4k 60k", "-c", "read 0 4k", "-c", f"write -s {c.d}/block 0 4k"]
        outputs = [subprocess.run(words, capture_output=True, text=True, timeout=60, check=False).stdout for _ in range(5)]
        assert all("read 4096/4096" in it and "verification failed" not in it for it in outputs), outputs
        if errors := sum("write failed: Input/output error" in it for it in outputs):
            return f"{errors} of 5 new clients in a row got EIO for a new write of a block that they had just read"


main(case)
