#!/usr/bin/env python3
"""A sharer's write has run out of room halfway. Its gateway is restarted cleanly, and room is made.

The write must succeed, or the guest must be named as shut out. It must get no error (P30). The control leaves the restart out.
"""

from rig import M
from writes_kit import (
    IS_CONTROL,
    Guest,
    main,
    restart_cleanly,
    sharers_beside_a_hog,
    small_cluster,
)


def case() -> str | None:
    with small_cluster() as c:
        guest = Guest(c, sharers_beside_a_hog(c)[0])
        guest.write([0], 24 * M)
        guest.run_out_of_room(c)
        if not IS_CONTROL:
            restart_cleanly(c, "g0")
        c.sh("volume", "delete", "hog", "--force")
        return "the guest got an I/O error for its gateway's clean restart" if any(guest.carry_on_unless_shut_out(c)) else None


main(case)
