#!/usr/bin/env python3
"""While the servers have no quorum, guests ask for the status of two bytes that lie in different extents.

The gateway has one worker and few connections, so most of its memory is for requests.
"""

from rig import *

LIMIT = 2048

with Cluster(gateway_toml=f"memory_bytes = {LIMIT * M}\nworkers = 1\nmax_connections = 1024") as c:
    uris = [c.volume(f"guest{index}", "32M") for index in range(8)]
    guests = [Nbd(uri, status=True) for uri in uris for _ in range(120)]
    c.pause("s0", "s1", "s2")
    for guest in guests:
        guest.s.sendall(Nbd.head(STATUS, 4 * M - 1, 2) * 1024)

    sizes = [0, c.rss("g0")]
    while sizes[-2] < sizes[-1] <= LIMIT:
        time.sleep(5)
        sizes.append(c.rss("g0"))
    verdict(max(sizes) > LIMIT, f"the gateway exceeds memory_bytes: it has {max(sizes)} MiB, of {LIMIT}")
