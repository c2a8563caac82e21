"""An attached snapshot is read without the manager (P130, P43).

1. g0 holds a volume, and g1 reads its snapshot. While g1 is paused, the key of g0 is changed.
2. The manager dies, and g1 wakes. All servers are up, so it must go on reading.

With `control` the key is not changed.
"""

import time

from rig import M
from salvage_kit import IS_CONTROL, OLD, Site, main, read

# The gateway's open watch must have ended, or its answer would bring the new grant.
WATCH_SECONDS = 20


def play():
    with Site(gateways=2) as c:
        volume = c.volume_with_old_data(8)
        c.sh("snap", "create", "v@a")
        snapshot = c.attach("v@a", 1)
        assert read(snapshot, 0) == OLD

        c.pause("g1")
        time.sleep(WATCH_SECONDS)
        if not IS_CONTROL:
            c.change_key("g0")
        assert read(volume, 0) == OLD
        c.kill("manager")
        c.resume("g1")
        data = read(snapshot, 4 * M)
        return data != OLD and f"all servers are up, and a read of the snapshot gives {data[:30]}"


main(play)
