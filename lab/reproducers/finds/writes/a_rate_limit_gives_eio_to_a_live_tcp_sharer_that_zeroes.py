#!/usr/bin/env python3
"""A live sharer zeroes 80 MiB under a rate limit, over TCP with the default settings. The gateway takes it for dead (P51).

No node has a fault. The gateway has read all of a real QEMU's zeroings at once, and starts the last one when the limit
makes room or is lifted, over 20 s after that input. It hangs up, and the guest's next write to a block that it had written before gets
EIO. The control has no limit.
"""

import struct
import time

from rig import Cluster, M, say
from writes_kit import IS_CONTROL, Guest, main

VIRTIO_WRITE_ZEROES, JOURNAL = 13, 200 * M


def case() -> str | None:
    with Cluster(gateways=2, capacity=[400 * M] * 6, tcp=True) as c:
        c.sh("volume", "create", "v", "--size", "256M")
        c.sh("volume", "limit", "v", "--bandwidth", "off" if IS_CONTROL else "700K")
        uri, _ = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        guest = Guest(c, uri)
        places = range(JOURNAL, JOURNAL + 16 * M, 2 * M)
        guest.write(places, 4096)
        assert not any(guest.carry_on(c))

        # The pause only makes sure that the zeroings come in one read, as they do from `blkdiscard --zeroout`.
        c.pause("g0")
        for start in range(0, 80 * M, 16 * M):
            guest.poke(Guest.DATA, segment := struct.pack("<QII", start // 512, 16 * M // 512, 0))
            guest.write([0], len(segment), VIRTIO_WRITE_ZEROES)
            time.sleep(0.05)
        c.resume("g0")
        time.sleep(23)
        c.sh("volume", "limit", "v", "--bandwidth", "off")
        say(list(guest.carry_on(c)))
        guest.poke(Guest.DATA, b"new" * 100)
        guest.write(places, 4096)
        outcomes = guest.carry_on(c)
        say(list(outcomes), "hang-ups:", c.log("g0").count("must send them again"))
        return f"a rate limit has given EIO to {sum(outcomes)} writes of a live guest" if any(outcomes) else None


main(case)
