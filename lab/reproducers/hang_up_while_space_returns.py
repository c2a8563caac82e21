#!/usr/bin/env python3
"""A client goes while its write waits for the space of a paused host. The next connection must be able to read."""

from rig import Cluster, M, Nbd, verdict

DATA = b"A" * M
DEFECT = "a read waits for the write of a client that has gone"

with Cluster(gateways=2, gateway_toml="wait_for_room_seconds = 1", capacity=[160 * M] * 6) as c:
    idle = Nbd(c.volume("idle", "1G"))
    assert idle.write(0, DATA) == 0
    uri = c.volume("v", "2G", g=1)
    disk, offset = Nbd(uri), 0
    c.pause("g0")

    while True:
        disk.s.settimeout(2)
        try:
            offset += M
            if disk.write(offset, DATA):
                verdict(False, DEFECT)
            continue
        except TimeoutError:
            disk.s.close()

        disk = Nbd(uri)
        disk.s.settimeout(4)
        try:
            assert disk.read(0, 4096) == bytes(4096)
        except TimeoutError:
            verdict(True, DEFECT)
