#!/usr/bin/env python3
"""A sharer's write runs out of space halfway. The client flushes, and discards the range to make room (P35).

The control leaves the flush out.
"""

from rig import WRITE, M, Nbd
from writes_kit import (
    IS_CONTROL,
    flush,
    main,
    sharers_beside_a_hog,
    small_cluster,
    waits_for_room,
)


def case() -> str | None:
    with small_cluster() as c:
        guest = Nbd(sharers_beside_a_hog(c)[0], timeout=200)
        guest.s.sendall(Nbd.head(WRITE, 0, 24 * M, 1) + b"X" * (24 * M))
        c.wait(lambda: waits_for_room(c))
        outcomes = []
        for _ in range(3):
            if not IS_CONTROL:
                flush(guest)
            outcomes.append(guest.trim(0, 64 * M))
        c.sh("volume", "delete", "hog", "--force")
        outcomes.append(guest.reply()[0])
        return f"three trims on full disks, and the write, have ended with {outcomes}" if any(outcomes) else None


main(case)
