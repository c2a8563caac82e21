#!/usr/bin/env python3
"""A request for a byte or two waits, and must not keep a whole block of 64 KiB meanwhile.

  reads   Each read has one byte in a healthy group, and one in a group without a quorum.
  writes  Each write is to a new block, for which the disks have no room.
"""

import itertools
import select

from rig import *

LIMIT, EXTENT, BLOCK = 1024, 4 * M, 64 << 10
TOML = f"memory_bytes = {LIMIT * M}\nworkers = 1\nmax_connections = 256\nwait_for_room_seconds = 600"


def stall_some_groups(c, uri):
    """Pauses three servers, and returns an offset at which a healthy extent meets a stalled one."""
    for others in itertools.combinations(range(1, 12), 2):
        servers = [f"s{index}" for index in (0, *others)]
        c.pause(*servers)
        probes = [Nbd(uri) for _ in range(8)]
        for extent, probe in enumerate(probes):
            probe.s.sendall(Nbd.head(READ, extent * EXTENT, 1))
        answered = lambda: select.select([probe.s for probe in probes], [], [], 0)[0]
        end = time.time() + 5
        while time.time() < end and len(answered()) < len(probes):
            time.sleep(0.1)
        works = [probe.s in answered() for probe in probes]
        for extent in range(1, len(probes)):
            if works[extent - 1] != works[extent]:
                return extent * EXTENT
        c.resume(*servers)
    raise AssertionError("no three servers share only some of the groups")


def reads(c):
    uri = c.volume("guest", "256M", "--block-size", "64K")
    Nbd(uri).write_many(range(0, 8 * EXTENT, EXTENT), b"A" * EXTENT)
    offset = stall_some_groups(c, uri)
    guests = [Nbd(uri) for _ in range(16)]
    for guest in guests:
        guest.s.sendall(Nbd.head(READ, offset - 1, 2) * 1024)
    return guests


def writes(c):
    uris = [c.volume(f"guest{index}", "1G", "--block-size", "64K") for index in range(8)]
    guests = [Nbd(uri) for uri in uris for _ in range(4)]
    for index, guest in enumerate(guests):
        first = index % 4 * 1024
        guest.s.sendall(b"".join(Nbd.head(WRITE, it * BLOCK, 1) + b"x" for it in range(first, first + 1024)))
    return guests


options = {"servers": 12} if sys.argv[1] == "reads" else {"capacity": [64 * M] * 6}
with Cluster(gateway_toml=TOML, **options) as c:
    guests = {"reads": reads, "writes": writes}[sys.argv[1]](c)
    sizes = [0, c.rss("g0")]
    while sizes[-2] < sizes[-1] <= LIMIT:
        time.sleep(5)
        sizes.append(c.rss("g0"))
    verdict(max(sizes) > LIMIT, f"the gateway exceeds memory_bytes: it has {max(sizes)} MiB, of {LIMIT}")
