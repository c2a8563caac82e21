#!/usr/bin/env python3
"""S5: each of 40 guests sends all but the last byte of a write of 32 MiB, and the gateway holds them all.

A volume may always have one request in hand, so that stalled volumes cannot shut it out.
"""

from rig import *

LIMIT = 512

with Cluster(gateway_toml=f"memory_bytes = {LIMIT * M}") as c:
    guests = [Nbd(c.volume(f"guest{index}", "32M"), timeout=30) for index in range(40)]
    try:
        for guest in guests:
            guest.s.sendall(Nbd.head(WRITE, 0, 32 * M) + b"x" * (32 * M - 1))
    except TimeoutError:
        say("the gateway makes a guest wait")
    verdict(c.rss("g0") > LIMIT, f"the gateway exceeds memory_bytes: it has {c.rss('g0')} MiB, of {LIMIT}")
