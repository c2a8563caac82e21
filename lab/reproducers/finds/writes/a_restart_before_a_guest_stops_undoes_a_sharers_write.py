#!/usr/bin/env python3
"""A guest's write runs out of room halfway. After ENOSPC, QEMU would flush only once its other writes have ended, which a rate limit delays.

The gateway is restarted cleanly meanwhile. Another sharer reads X and writes Y. The guest is continued, and Y must
stay (P78). The control leaves the restart out.
"""

import select

from rig import M, Nbd, say
from writes_kit import (
    IS_CONTROL,
    Guest,
    main,
    restart_cleanly,
    sharers_beside_a_hog,
    small_cluster,
    waits_for_room,
)

X, Y = b"X" * 4096, b"Y" * 4096
ELSEWHERE = 64 * M


def has_told_enospc(guest: Guest) -> bool:
    """The monitor has an event then, and answers nothing until QEMU has stopped."""
    return bool(select.select([guest.monitor_socket], [], [], 0)[0])


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        other = Nbd(others_uri, timeout=200)
        c.wait(lambda: other.write(0, b"o" * M) == other.write(ELSEWHERE, b"o" * M) == 0)
        c.sh("volume", "limit", "v", "--iops", 1)
        guest = Guest(c, uri)

        c.pause("g0")  # Only so that QEMU does not stop before it has all the writes.
        guest.write([0], 20 * M)
        guest.write(range(ELSEWHERE, ELSEWHERE + 20 * 8192, 8192), 4096)
        c.resume("g0")
        c.wait(lambda: waits_for_room(c) or has_told_enospc(guest))
        if not IS_CONTROL:
            restart_cleanly(c, "g0")

        c.sh("volume", "delete", "hog", "--force")
        assert other.read(0, 4096) == X
        c.wait(lambda: other.write(0, Y) == 0)
        say("the guest's writes have ended with", list(guest.carry_on_unless_shut_out(c)))
        return "a write took effect twice, over an acknowledged one" if other.read(0, 4096) != Y else None


main(case)
