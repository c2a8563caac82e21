"""A shared volume must outlast the close of its log, also on hard disks (P7, P42, P52).

There is no fault, and all settings are the defaults. Each operation of a server's disk takes 10 ms, one at a time.

1. Two sharers write 9,000 blocks of 4 KiB each, 256 at a time. That is 74 MB, and takes seconds.
2. The steward closes the log once that is full or 30 s old. It reads each entry from the disks, which takes about 150 s.
3. A sharer's read must end.

With `--control` each writes 4,500 blocks, whose close takes less than 120 s.
"""

import os
import time
from contextlib import suppress

from rig import Nbd, say
from slow_kit import IS_CONTROL, SlowCluster, admin, main, pattern, within

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "260"))
BLOCKS = 4500 if IS_CONTROL else 9000


def play():
    with SlowCluster(gateways=2) as c:
        c.disks("seek", 10000)
        c.sh("volume", "create", "v", "--size", "4G")
        uris = [c.attach("v", g, "--mode", "shared") for g in (0, 1)]
        say("writing")
        # If the log fills, its close begins early, and the last writes wait for it.
        with suppress(TimeoutError):
            for index, uri in enumerate(uris):
                Nbd(uri, timeout=10).write_many(range(index * 4096, BLOCKS * 8192, 8192), pattern(0, 4096))
        say("written")
        time.sleep(35)
        data = within(PATIENCE_SECONDS, uris[0], lambda disk: disk.read(0, 4096))
        say(admin(c, "status")[1], admin(c, "volume", "show", "v")[1])
        if data is None:
            return f"a sharer's read has no answer in {PATIENCE_SECONDS} s, with every node up and no other load"
        assert data == pattern(0, 4096)


main(play)
