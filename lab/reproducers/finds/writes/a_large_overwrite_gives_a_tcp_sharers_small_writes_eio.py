#!/usr/bin/env python3
"""On full disks, a TCP sharer's small overwrites wait behind its large one for 20 s, and get EIO. No node has a fault.

P35: overwrites go on. The large write is senior, so the small ones make no progress, and the gateway hangs up on a
live guest whose volume is making progress all the time. The control sends the small ones only afterwards.
"""

import time

from rig import Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, Guest, main

SMALL = range(32 * M, 33 * M, M // 8)


def case() -> str | None:
    with Cluster(gateways=2, capacity=[64 * M] * 6, tcp=True) as c:
        assert not Nbd(c.volume("v", "33M")).write(0, b"o" * 32 * M)
        assert not Nbd(c.attach("v")).write(32 * M, b"o" * M)
        c.sh("volume", "detach", "v")
        c.kill("g1")
        c.edit("g1", lambda text: "wait_for_room_seconds = 0\n" + text)
        c.start("g1")
        hog, end = Nbd(c.volume("hog", "1G", g=1), timeout=200), 0
        while not hog.write(end, b"h" * M):
            end += M
        uri, _ = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        guest = Guest(c, uri)
        guest.write(SMALL, 4096)
        assert not any(guest.carry_on(c))

        began = time.time()
        guest.write([0], 32 * M)
        time.sleep(3)
        guest.write([] if IS_CONTROL else SMALL[:2], 4096)
        c.wait(guest.is_at_rest, 300)
        say(f"the large write has taken {time.time() - began:.0f} s")
        guest.poke(Guest.DATA, b"N" * 4096)
        for place in SMALL:
            guest.write([place], 4096)
            c.wait(guest.is_at_rest)
        say(list(guest.outcomes()))
        errors = sum(guest.outcomes())
        return f"with no fault, {errors} overwrites got EIO" if errors else None


main(case)
