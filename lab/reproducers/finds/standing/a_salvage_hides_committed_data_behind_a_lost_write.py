"""A salvage brings back all committed data that m servers have, and says what may be lost (OPERATING).

1. A volume has committed data on all six servers. While s5 is down, its guest overwrites 1 MiB, and its gateway dies.
2. s5 comes back with its own disk, and s0 and s1 with blank ones. Four servers have all the committed data.
3. The admin salvages the volume. That MiB must read as the last write, or as the committed data.

With `control` s5 goes down only after the write.
"""

import time

from rig import Cluster, M, say
from standing_kit import (
    DISK_BYTES,
    IS_CONTROL,
    NEW,
    OLD,
    attach,
    commit_old_data,
    main,
    read,
    salvage,
    take_disk_out,
)


def play():
    with Cluster(capacity=[DISK_BYTES] * 6) as c:
        commit_old_data(c)
        uri = attach(c)
        if not IS_CONTROL:
            c.kill("s5")
        c.die_before_commit(uri, 0, NEW)
        time.sleep(1)

        for name in "s0", "s1", *["s5"] * IS_CONTROL:
            c.kill(name)
        c.wait(lambda: len(c.servers_up()) == 3)
        for index in 0, 1:
            take_disk_out(c, index)
        for name in "s5", "s0", "s1":
            c.start(name)
        c.accept_disks(["s0", "s1"])
        c.wait(lambda: len(c.servers_up()) == 6)
        salvage(c, [0, 1])
        c.start("g0")

        assert read(uri, M, M) == OLD
        data = read(uri, 0, M)
        say(c.sh("status", check=False))
        return (
            data not in (OLD, NEW)
            and f"nobody lies, and after the salvage a read of committed blocks gives {data[:30]}"
        )


main(play)
