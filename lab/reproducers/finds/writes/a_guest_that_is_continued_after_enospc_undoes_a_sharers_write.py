#!/usr/bin/env python3
"""A guest has two runs of 20 adjacent writes in flight, which QEMU merges into two. Both run out of space halfway.

Meanwhile another sharer reads X at the start of each run, and writes Y there. Y must stay (P78).
After ENOSPC, QEMU would merge 32 requests at a time, so one run would come again in two parts. There is no fault.
The control has runs of 16, which would come again as they were.
"""

from rig import M, Nbd
from writes_kit import IS_CONTROL, Guest, main, sharers_beside_a_hog, small_cluster

X, Y = b"X" * 4096, b"Y" * 4096
STARTS, RUN = (0, 64 * M), 20 * M
LENGTH = RUN // (16 if IS_CONTROL else 20)


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        guest, other = Guest(c, uri), Nbd(others_uri, timeout=200)
        # Each run begins with an overwrite, so that a part of each takes effect.
        c.wait(lambda: all(other.write(start, b"o" * M) == 0 for start in STARTS))
        c.pause("g0")  # Only so that QEMU does not stop before it has both runs.
        for start in STARTS:
            guest.write(range(start, start + RUN, LENGTH), LENGTH)
            assert not guest.is_stopped()
        c.resume("g0")
        guest.run_out_of_room(c)

        for start in STARTS:
            assert other.read(start, 4096) == X and other.write(start, Y) == 0
        c.sh("volume", "delete", "hog", "--force")
        assert not any(guest.carry_on(c)), "the guest has got an error"
        undone = [start for start in STARTS if other.read(start, 4096) != Y]
        return f"a write took effect twice, over the acknowledged one at {undone}" if undone else None


main(case)
