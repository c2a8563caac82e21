#!/usr/bin/env python3
"""A guest's write gets ENOSPC halfway. QEMU flushes only once its other writes have ended, which a rate limit delays.

The gateway is restarted cleanly meanwhile. Another sharer reads X and writes Y. The guest is continued, and Y must
stay (P78). In the control, the restart comes once QEMU has stopped.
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
ELSEWHERE = 64 * M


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
        assert any('"nospace": true' in event for event in guest.monitor)
        if IS_CONTROL:
            c.wait(guest.is_stopped)
        restart_cleanly(c, "g0")
        c.wait(guest.is_stopped)

        c.sh("volume", "delete", "hog", "--force")
        assert other.read(0, 4096) == X
        c.wait(lambda: other.write(0, Y) == 0)
        say("the guest's writes have ended with", list(guest.carry_on(c)))
        return "a write took effect twice, over an acknowledged one" if other.read(0, 4096) != Y else None


main(case)
