#!/usr/bin/env python3
"""A sharer's write waits for room, and its client dies. No other connection comes to that gateway.

The write must be withdrawn. Otherwise it would land hours later, on what the other sharers have written since (P78).
With `parts`, the gateway has stopped reading that connection.
"""

import struct
import sys

from rig import ZERO, M, Nbd
from writes_kit import (
    NO_HOLE,
    main,
    sharers_beside_a_hog,
    small_cluster,
    waits_for_room,
)

LENGTH = (64 if "parts" in sys.argv else 20) * M


def case() -> str | None:
    with small_cluster() as c:
        dying, other = (Nbd(uri, timeout=200) for uri in sharers_beside_a_hog(c))
        dying.s.sendall(struct.pack(">IHHQQI", 0x25609513, NO_HOLE, ZERO, 0, 0, LENGTH))
        c.wait(lambda: waits_for_room(c) and c.metric(0, "writes_waiting_for_room") == 1)
        dying.s.close()
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)

        c.sh("volume", "delete", "hog", "--force")
        assert other.write(128 * M, b"n" * (20 * M)) == 0
        return "a departed client's write is still being made" if c.metric(0, "requests_in_progress") else None


main(case)
