"""A salvage keeps the later writes that enough servers still hold (OPERATING, P1).

1. A guest overwrites a block, and its gateway and four of six servers die.
2. The admin salvages the volume, and starts the gateway. Nothing can be committed with two servers, so the guest waits.
3. The four come back with their disks intact. Only now can the close end, and it must keep the write.

With `control` the admin does not salvage.
"""

import time

from rig import Cluster, Nbd, say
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
)

DOWN = ["s0", "s1", "s2", "s3"]
# A salvage waits up to ten seconds for each answer.
OUTAGE_SECONDS = 20


def play():
    with Cluster(capacity=[DISK_BYTES] * 6) as c:
        commit_old_data(c)
        uri = attach(c)
        assert not Nbd(uri).write(0, NEW[:4096])

        for name in "g0", *DOWN:
            c.kill(name)
        if not IS_CONTROL:
            salvage(c, [0, 1, 2, 3])
        c.start("g0")
        time.sleep(OUTAGE_SECONDS)
        for name in DOWN:
            c.start(name)

        data = read(uri, 0, 4096)
        say(c.sh("status", "--wait-ok", 30, check=False))
        if data == OLD[:4096]:
            return "all six servers are up with intact disks, and an acknowledged write is gone"
        return data != NEW[:4096] and f"the read gives {data[:30]}"


main(play)
