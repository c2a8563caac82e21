#!/usr/bin/env python3
"""A sharer keeps 15 overwrites of 64 KiB in flight on full disks, and sends one overwrite of 8 MiB. There is no fault.

That one must end before 45 s have passed and 500 later requests have overtaken it (P7; P35: overwrites go on).
With `control`, the volume is attached in exclusive mode.
"""

import random
import time

from rig import WRITE, Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, fill, main

LARGE, SMALL, DEPTH = 8 * M, 64 << 10, 16


def case():
    with Cluster(gateways=2, capacity=[48 * M] * 6, gateway_toml="wait_for_room_seconds = 0") as c:
        end = fill(Nbd(c.volume("v", "1G")), sizes=[M])
        c.sh("volume", "detach", "v")
        uris = [c.attach("v")] if IS_CONTROL else [c.attach("v", g, "--mode", "shared") for g in (0, 1)]
        disk, began = Nbd(uris[0], timeout=120), time.time()
        assert not disk.write(0, b"x" * LARGE)
        say(f"alone, the large overwrite takes {time.time() - began:.1f} s")

        def send_small(cookie):
            disk.s.sendall(disk.head(WRITE, random.randrange(LARGE, end, SMALL), SMALL, cookie) + b"s" * SMALL)

        for cookie in range(1, DEPTH):
            send_small(cookie)
        disk.s.sendall(disk.head(WRITE, 0, LARGE) + b"y" * LARGE)
        began, others = time.time(), 0
        while time.time() < began + 45 or others < 500:
            errno, cookie = disk.reply()
            assert not errno, errno
            if not cookie:
                return say(f"it has ended after {time.time() - began:.0f} s and {others} others")
            others += 1
            send_small(cookie)
        return f"an overwrite of 8 MiB has not ended in {time.time() - began:.0f} s, while {others} later ones have"


main(case)
