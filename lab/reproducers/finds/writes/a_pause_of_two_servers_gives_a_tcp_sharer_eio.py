#!/usr/bin/env python3
"""A pause must give no guest an error (P22). A real QEMU shares a volume over TCP, with default settings and `werror=report`.

It writes a few blocks. Two servers are paused for 25 s, while its next write waits. It then writes its blocks anew.
No gateway restarts, no network fails, and the disks have room. With `control`, the pause is 10 s.
With `alone`, the volume has no other attachment.
"""

import sys
import time

from rig import Cluster, M, say
from writes_kit import IS_CONTROL, Guest, main


def case() -> str | None:
    with Cluster(gateways=2, tcp=True, capacity=[200 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uris = [c.attach("v", g, "--mode", "shared") for g in range(1 if "alone" in sys.argv else 2)]
        guest = Guest(c, uris[0], "format=raw,werror=report")
        has_ended = lambda: guest.PENDING not in guest.outcomes()
        places = range(0, 8 * 65536, 65536)
        guest.write(places, 4096)
        c.wait(has_ended)

        c.pause("s0", "s1")
        guest.write([8 * M], 4096)
        time.sleep(10 if IS_CONTROL else 25)
        c.resume("s0", "s1")
        c.wait(has_ended)
        guest.write(places, 4096)
        c.wait(has_ended)
        say("outcomes:", list(guest.outcomes()))
        failed = sum(map(bool, guest.outcomes()))
        return f"a pause of two servers has failed {failed} of a guest's writes" if failed else None


main(case)
