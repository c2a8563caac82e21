#!/usr/bin/env python3
"""Each of 40 guests sends all but the last byte of a write of 32 MiB, and the gateway must not hold them all.

With `stalled`, 100 guests send whole writes for as long as the gateway takes any, while the servers have no quorum.
"""

import select

from rig import *

LIMIT = 512


def send_without_quorum(c):
    guests = [Nbd(c.volume(f"guest{index}", "32M")) for index in range(100)]
    c.pause("s0", "s1")
    write = memoryview(Nbd.head(WRITE, 0, 32 * M) + b"x" * 32 * M)
    sent = dict.fromkeys((guest.s for guest in guests), 0)
    while c.rss("g0") <= LIMIT and (ready := select.select([], list(sent), [], 5)[1]):
        for link in ready:
            sent[link] += link.send(write[sent[link] % len(write) :])
    verdict(c.rss("g0") > LIMIT, f"the gateway exceeds memory_bytes: it has {c.rss('g0')} MiB, of {LIMIT}")


with Cluster(gateway_toml=f"memory_bytes = {LIMIT * M}") as c:
    if "stalled" in sys.argv:
        send_without_quorum(c)
    guests = [Nbd(c.volume(f"guest{index}", "32M"), timeout=30) for index in range(40)]
    try:
        for guest in guests:
            guest.s.sendall(Nbd.head(WRITE, 0, 32 * M) + b"x" * (32 * M - 1))
    except TimeoutError:
        say("the gateway makes a guest wait")
    verdict(c.rss("g0") > LIMIT, f"the gateway exceeds memory_bytes: it has {c.rss('g0')} MiB, of {LIMIT}")
