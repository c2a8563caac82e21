#!/usr/bin/env python3
"""A sharer's preallocation (zeros with NO_HOLE) runs out of space halfway. The client leaves, and the next discards the range.

The trim must give the space back (P37). The control leaves the flush out.
"""

import struct

from rig import ZERO, M, Nbd
from writes_kit import (
    IS_CONTROL,
    NO_HOLE,
    flush,
    leave_for_lack_of_room,
    main,
    sharers_beside_a_hog,
    small_cluster,
)

PATIENCE_SECONDS = 30


def case() -> str | None:
    with small_cluster() as c:
        uri = sharers_beside_a_hog(c)[0]
        leave_for_lack_of_room(c, uri, struct.pack(">IHHQQI", 0x25609513, NO_HOLE, ZERO, 0, 0, 32 * M))
        guest = Nbd(uri, timeout=200)
        if not IS_CONTROL:
            flush(guest)
        assert guest.trim(0, 32 * M) == 0
        guest.s.settimeout(PATIENCE_SECONDS)
        try:
            assert guest.write(64 * M, b"n" * (2 * M)) == 0
        except TimeoutError:
            return "the trim has succeeded, but a write to the emptied volume still waits for room"
        return None


main(case)
