#!/usr/bin/env python3
"""A sharer's writes wait for the volume's rate limit, and its gateway is restarted cleanly. They get EIO (P30, P51).

No node has a fault, the sockets are Unix sockets, and those writes had not begun. The control has no limit.
"""

import time

from rig import Cluster, M, say
from writes_kit import IS_CONTROL, Guest, main, restart_cleanly


def case() -> str | None:
    with Cluster(gateways=2, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "32M")
        c.sh("volume", "limit", "v", "--iops", "off" if IS_CONTROL else 1)
        uri, _ = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        guest = Guest(c, uri)
        guest.write(range(0, 32 * M, 2 * M), 4096)
        time.sleep(1)
        restart_cleanly(c, "g0")
        c.wait(guest.is_at_rest)
        say(list(guest.outcomes()))
        errors = sum(guest.outcomes())
        return f"a clean restart has given EIO to {errors} writes that had not begun" if errors else None


main(case)
