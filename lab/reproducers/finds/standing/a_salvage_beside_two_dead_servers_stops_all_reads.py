"""A salvage brings back all committed data that m servers have (OPERATING), and a running holder reads on (P19).

1. Two of six servers die for good. The guest still reads, and the status recommends `volume salvage`.
2. The admin runs it. Whether it salvages or refuses, the guest must still be able to read.

With `control` the admin does not salvage.
"""

import time

from rig import Cluster, M, say
from standing_kit import (
    DISK_BYTES,
    IS_CONTROL,
    OLD,
    attach,
    commit_old_data,
    main,
    read,
    salvage,
)


def play():
    with Cluster(capacity=[DISK_BYTES] * 6) as c:
        commit_old_data(c)
        uri = attach(c)
        c.kill("s0")
        c.kill("s1")
        c.wait(lambda: len(c.servers_up()) == 4)
        say(c.sh("status", check=False))
        assert read(uri, 0, M) == OLD

        if not IS_CONTROL:
            salvage(c, [0, 1])
        # The command returns before it takes effect.
        time.sleep(5)
        data = read(uri, 0, M)
        say(c.sh("status", check=False))
        return (
            data != OLD
            and f"four servers have all the data, and after the salvage the guest's read gives {data[:30]}"
        )


main(play)
