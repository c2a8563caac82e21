#!/usr/bin/env python3
"""A guest has two adjacent writes in flight. The first runs out of space halfway.

Another sharer reads X in the first block, and writes Y there. The gateway is restarted cleanly, room is made, and the
guest is continued. After ENOSPC, QEMU would now merge the two writes. Y must stay (P78). The control leaves the restart out.
"""

from rig import M, Nbd, say
from writes_kit import (
    IS_CONTROL,
    Guest,
    main,
    restart_cleanly,
    sharers_beside_a_hog,
    small_cluster,
)

X, Y = b"X" * 4096, b"Y" * 4096
LENGTH = 15 * M


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        guest, other = Guest(c, uri), Nbd(others_uri, timeout=200)
        c.wait(lambda: other.write(0, b"o" * M) == 0)
        c.pause("g0")  # Only so that QEMU does not stop before it has both writes.
        for start in (0, LENGTH):
            guest.write([start], LENGTH)
            assert not guest.is_stopped()
        c.resume("g0")
        guest.run_out_of_room(c)

        assert other.read(0, 4096) == X and other.write(0, Y) == 0
        if not IS_CONTROL:
            restart_cleanly(c, "g0")
        c.sh("volume", "delete", "hog", "--force")
        say("the guest's writes have ended with", list(guest.carry_on_unless_shut_out(c)))
        return "a write took effect twice, over an acknowledged one" if other.read(0, 4096) != Y else None


main(case)
