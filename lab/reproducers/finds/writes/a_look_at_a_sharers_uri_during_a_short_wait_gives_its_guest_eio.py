#!/usr/bin/env python3
"""Somebody runs `qemu-img info` on a TCP sharer's URI while one of its writes waits for 3 s. The guest gets EIO.

The write waits for two paused servers (P22), or with `limit` and no fault for the volume's rate limit (P51).
The control leaves `qemu-img info` out.
"""

import subprocess
import sys
import time

from rig import Cluster, M, say
from writes_kit import IS_CONTROL, Guest, main

PLACES, IS_LIMITED = range(0, 8 * M, M), "limit" in sys.argv


def case() -> str | None:
    with Cluster(tcp=True, gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "32M")
        uri, _ = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        guest = Guest(c, uri)
        guest.write(PLACES, 4096)
        assert not any(guest.carry_on(c))

        paused = [] if IS_LIMITED else ["s0", "s1"]
        if IS_LIMITED:
            c.sh("volume", "limit", "v", "--bandwidth", "1M")
            time.sleep(1)
        c.pause(*paused)
        guest.write([16 * M, 20 * M], 3 * M)
        time.sleep(0.2)
        began = time.time()
        look = subprocess.Popen(["true"] if IS_CONTROL else ["qemu-img", "info", uri], stdout=subprocess.DEVNULL)
        time.sleep(2.8)
        c.resume(*paused)
        assert look.wait(30) == 0
        say(f"the look has ended within {time.time() - began:.1f} s")
        c.wait(guest.is_at_rest)

        guest.poke(Guest.DATA, b"N" * 4096)
        for place in PLACES:
            guest.write([place], 4096)
            c.wait(guest.is_at_rest)
        say(list(guest.outcomes()), c.log("g0")[-500:])
        errors = sum(guest.outcomes())
        return f"after a look at its URI, {errors} of the guest's writes got EIO" if errors else None


main(case)
