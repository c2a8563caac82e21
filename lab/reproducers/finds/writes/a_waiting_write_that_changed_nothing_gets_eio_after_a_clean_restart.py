#!/usr/bin/env python3
"""A sharer's writes have found the disks full, and some have changed nothing. The manager is stopped, the gateway is
restarted cleanly, the manager is started, and room is made. The gateway has its default settings.

No write may get an error, and the guest may be shut out only if one had been made in part (P22, P30).
In the control the manager keeps running.
"""

import sys
import time

from rig import WRITE, M, Nbd
from writes_kit import (
    Guest,
    leave_for_lack_of_room,
    main,
    restart_cleanly,
    sharers_beside_a_hog,
    small_cluster,
)

STARTS, LENGTH = range(0, 4 * M, M), 256 << 10


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        c.edit("g0", lambda text: text.replace("wait_for_room_seconds = 0", ""))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        leave_for_lack_of_room(c, uri, Nbd.head(WRITE, 100 * M, 20 * M) + b"X" * (20 * M))
        guest = Guest(c, uri)
        guest.write(STARTS, LENGTH)
        time.sleep(3)
        other = Nbd(others_uri)
        untouched = [index for index, start in enumerate(STARTS) if other.read(start, LENGTH) == bytes(LENGTH)]
        assert untouched, "every write has had an effect"

        if "--control" in sys.argv:
            restart_cleanly(c, "g0")
        else:
            c.p["manager"].terminate()
            c.p["manager"].wait()
            time.sleep(3)
            restart_cleanly(c, "g0")
            c.start("manager")
        c.wait(lambda: c.log("g0").count("serving v") > 2)
        c.sh("volume", "delete", "hog", "--force")
        if not (outcomes := guest.carry_on_unless_shut_out(c)):
            is_partial = any(len(set(other.read(start, LENGTH))) > 1 for start in STARTS)
            return None if is_partial else "a clean restart has shut out a guest whose writes had changed nothing"
        return f"writes got EIO after a clean restart: {list(outcomes)}" if any(outcomes) else None


main(case)
