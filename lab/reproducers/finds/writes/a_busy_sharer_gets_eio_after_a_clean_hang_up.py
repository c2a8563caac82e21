#!/usr/bin/env python3
"""A sharer on a Unix socket has a write in flight when its gateway gets SIGTERM. The write succeeds.

The guest's next write there, of other bytes, must succeed too (P30). In the control, the first write has ended before.
"""

import time

from rig import Cluster, Nbd
from writes_kit import IS_CONTROL, Guest, main


def case() -> str | None:
    with Cluster(gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        guest, other = Guest(c, c.attach("v", 0, "--mode", "shared")), Nbd(c.attach("v", 1, "--mode", "shared"))
        assert other.write(0, b"o" * 4096) == 0
        # Slow servers only keep the write in flight.
        slow = [] if IS_CONTROL else c.servers_up()
        c.pause(*slow)
        guest.write([0], 4096)
        time.sleep(1)
        c.p["g0"].terminate()
        time.sleep(0.5)
        c.resume(*slow)
        assert c.p["g0"].wait() == 0
        c.start("g0")
        assert not any(guest.carry_on(c))

        guest.poke(Guest.DATA, b"N" * 4096)
        guest.write([0], 4096)
        return "a new write got EIO, though every earlier one had been answered" if any(guest.carry_on(c)) else None


main(case)
