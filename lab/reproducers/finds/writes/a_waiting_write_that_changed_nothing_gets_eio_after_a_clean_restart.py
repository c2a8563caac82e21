#!/usr/bin/env python3
"""A sharer's writes have found the disks full, and some have changed nothing. The manager is stopped, the gateway is
restarted cleanly, the manager is started, and room is made. The gateway has its default settings.

GUESTS.md allows EIO after a clean restart only for a write that had changed a block or was served in parts (P22, P30).
In the control the manager keeps running.
"""

import sys
import time

from rig import M, Nbd
from writes_kit import Guest, main, restart_cleanly, sharers_beside_a_hog, small_cluster

STARTS, LENGTH = range(0, 4 * M, M), 256 << 10


def case() -> str | None:
    with small_cluster() as c:
        uri, others_uri = sharers_beside_a_hog(c)
        c.edit("g0", lambda text: text.replace("wait_for_room_seconds = 0", ""))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        guest = Guest(c, uri)
        # This write takes the last room, and is not judged.
        guest.write([100 * M], 20 * M)
        guest.run_out_of_room(c)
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
        outcomes = guest.carry_on(c)[1:]
        failed = sum(outcomes[index] and other.read(STARTS[index], LENGTH) == bytes(LENGTH) for index in untouched)
        return f"{failed} of {len(untouched)} writes that had changed nothing got EIO after a clean restart" if failed else None


main(case)
