#!/usr/bin/env python3
"""The manager is down, and a sharer's write waits for it, having changed nothing. The gateway is restarted
cleanly, and the manager comes back. The guest, a real QEMU on a Unix socket, must get no error, and must not be shut out (P22, P30, P43).

The disks have room, and the settings are the defaults. With `control`, the gateway is not restarted.
"""

import time

from rig import Cluster, M, Nbd
from writes_kit import IS_CONTROL, Guest, main, restart_cleanly

SIZE = 64 << 10


def case() -> str | None:
    with Cluster(gateways=2, capacity=[100 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uri, others_uri = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        guest, other = Guest(c, uri), Nbd(others_uri)
        assert other.write(M, b"o" * 4096) == 0
        c.kill("manager")

        # The guest writes new blocks, one at a time, until its share of the log is used up.
        def has_written() -> bool:
            end = time.time() + 2
            while guest.requests and guest.PENDING in guest.outcomes() and time.time() < end:
                time.sleep(0.01)
            return not guest.requests or guest.PENDING not in guest.outcomes()

        while has_written():
            guest.write([place := 2 * M + guest.requests * SIZE], SIZE)
        if not IS_CONTROL:
            restart_cleanly(c, "g0")
        c.start("manager")
        if not (outcomes := guest.carry_on_unless_shut_out(c)):
            return "a clean restart has shut out a guest whose write had changed nothing"
        if any(outcomes):
            assert other.read(place, SIZE) == bytes(SIZE)
            return "a write that had changed nothing got EIO after a clean restart"


main(case)
