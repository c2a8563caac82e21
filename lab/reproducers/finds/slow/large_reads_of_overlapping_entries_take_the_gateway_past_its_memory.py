#!/usr/bin/env python3
"""Twelve volumes each have a reader, and a guest that writes 64 KiB 1,900 times, each time from one sector further on.
Each guest then reads 1 MiB at a time, and the gateway passes `memory_bytes` (P61). The manager is stopped, so no log is closed.

With `control`, the guests read 4 KiB.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import M, Nbd, say
from slow_kit import SlowCluster, main

LIMIT, VOLUMES, DATA = 512, 12, os.urandom(65536)


def play():
    with SlowCluster(gateways=2, gateway_toml=f"memory_bytes = {LIMIT * M}") as c:
        pool = ThreadPoolExecutor(VOLUMES)

        def prepare(index):
            guest = Nbd(c.volume(f"v{index}", "100G"))
            Nbd(c.attach(f"v{index}", 1, "--mode", "read-only")).read(0, 512)
            return guest

        guests = list(pool.map(prepare, range(VOLUMES)))
        assert not any(pool.map(lambda it: it.write(0, DATA), guests))
        c.kill("manager")
        assert not any(pool.map(lambda it: any(it.write(at * 512, DATA) for at in range(1900)), guests))

        peak, end = 0, time.time() + 20
        while time.time() < end and peak <= LIMIT:
            reads = [pool.submit(it.read, 0, 4096 if "control" in sys.argv else M) for it in guests]
            while not all(it.done() for it in reads):
                peak = max(peak, c.rss("g0"))
                time.sleep(0.02)
        say(f"the gateway has taken {peak} MiB, of {LIMIT}")
        if peak > LIMIT:
            return "the gateway has passed `memory_bytes`"


main(play)
