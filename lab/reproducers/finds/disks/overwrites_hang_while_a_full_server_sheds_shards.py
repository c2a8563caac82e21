"""Adding a server to a full cluster must not use up its one fault (P7, P35, P27).

1. s0 has two thirds of the disk of the others. A guest writes until it gets ENOSPC, and from then on keeps overwriting.
2. A server is added, as OPERATING advises, and the manager begins to move shards of s0 to it. The throttle is low, so that
   the moves last as real ones would. The guest can now write some new blocks.
3. s1 is killed. It is the only fault.
4. The guest's next 4,000 overwrites must not stall for 70 s in all.

With `control` no server is added.
"""

import os
import random
import time

from disks_kit import IS_CONTROL, admin, main, pattern, status
from rig import Cluster, M, Nbd, say

SMALL, LARGE = 160 * M, 240 * M
PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "70"))
DATA = pattern(0, M)


def overwrite(disk, mebibytes, count):
    """The seconds of each overwrite that took over ten. It gives up once they add up to the patience."""
    stalls = []
    for _ in range(count):
        began = time.time()
        try:
            assert not disk.write(random.randrange(mebibytes * 16) << 16, DATA[: 1 << 16])
        except TimeoutError:
            pass
        if time.time() > began + 10:
            stalls.append(round(time.time() - began))
        if sum(stalls) >= PATIENCE_SECONDS:
            break
    return stalls


def play():
    with Cluster(capacity=[SMALL] + [LARGE] * 5, gateway_toml="wait_for_room_seconds = 1") as c:
        uri = c.volume("v", "4G")
        disk, mebibytes = Nbd(uri, timeout=PATIENCE_SECONDS), 0
        while not disk.write(mebibytes * M, DATA):
            mebibytes += 1
        assert not overwrite(disk, mebibytes, 500)
        say(f"ENOSPC after {mebibytes} MiB")

        if not IS_CONTROL:
            c.sh("throttle", "16K")
            c._add_server(6, LARGE)
            c.wait(lambda: status(c)["moves"])
            c.wait(lambda: not disk.write(mebibytes * M, DATA))
            time.sleep(1)
        say(c.sh("server", "list"))

        say(admin(c, "server", "can-stop", "s1")[1])
        c.kill("s1")
        stalls = overwrite(disk, mebibytes, 4000)
        say("stalls:", stalls)
        say(c.sh("server", "list"))
        say(admin(c, "status")[1])
        if sum(stalls) >= PATIENCE_SECONDS:
            return f"beside one dead server, overwrites stall for {stalls} seconds"


main(play)
