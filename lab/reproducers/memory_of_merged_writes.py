#!/usr/bin/env python3
"""Guests send neighbouring writes, which the gateway merges, while the servers have no quorum.

It keeps each write in case of a fence, and must not also keep a merged copy of them all. It has one worker and few
connections, so most of its memory is for requests.
"""

import select

from rig import *

LIMIT, LENGTH = 2048, 33280

with Cluster(gateway_toml=f"memory_bytes = {LIMIT * M}\nworkers = 1\nmax_connections = 256") as c:
    uris = [c.volume(f"guest{index}", "32M") for index in range(8)]
    guests = [Nbd(uri) for uri in uris for _ in range(30)]
    for guest in guests:
        guest.read(0, 512)
        guest.s.setblocking(False)
    c.pause("s0", "s1")

    writes = memoryview(b"".join(Nbd.head(WRITE, index * LENGTH, LENGTH) + b"x" * LENGTH for index in range(2)) * 64)
    sent = dict.fromkeys((guest.s for guest in guests), 0)
    while c.rss("g0") <= LIMIT and (ready := select.select([], list(sent), [], 5)[1]):
        for link in ready:
            sent[link] += link.send(writes[sent[link] % len(writes) :])
    verdict(c.rss("g0") > LIMIT, f"the gateway exceeds memory_bytes: it has {c.rss('g0')} MiB, of {LIMIT}")
