#!/usr/bin/env python3
"""A sharer's preallocation (zeros with NO_HOLE) runs out of space halfway. The client flushes, and discards the range.

The trim must give the space back (P37). The control leaves the flush out.
"""

import time

from rig import M, Nbd
from writes_kit import (
    IS_CONTROL,
    expect_enospc,
    flush,
    main,
    preallocate,
    sharers_beside_a_hog,
    small_cluster,
)

PATIENCE_SECONDS = 30


def case() -> str | None:
    with small_cluster() as c:
        guest = Nbd(sharers_beside_a_hog(c)[0], timeout=200)
        expect_enospc(preallocate(guest, 0, 32 * M))
        if not IS_CONTROL:
            flush(guest)
        assert guest.trim(0, 32 * M) == 0
        end = time.monotonic() + PATIENCE_SECONDS
        while outcome := guest.write(64 * M, b"n" * (2 * M)):
            if time.monotonic() > end:
                return f"the trim has succeeded, but a write to the emptied volume still ends with {outcome}"
            time.sleep(1)
        return None


main(case)
