"""Another tenant has written and trimmed most of the cluster's space, and its host is then paused. So the disks hold
almost no data, and the manager needs some 15 s to win the space back.

A guest with a reader attached writes new blocks. Spare quota and garbage must be won back before it gets ENOSPC (P72), and
`wait_for_room_seconds`, which is 5 here, begins only then (GUESTS, "Full disks").

With `control`, no reader is attached.
"""

import os
import time

from rig import Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, main


def case():
    with Cluster(gateways=3, capacity=[96 * M] * 6, gateway_toml="wait_for_room_seconds = 5") as c:
        guest, data = Nbd(c.volume("guest", "1G"), timeout=150), os.urandom(M)
        if not IS_CONTROL:
            Nbd(c.attach("guest", 1, "--mode", "read-only")).read(0, 512)

        other = Nbd(c.volume("other", "1G", g=2))
        for at in range(0, 260 * M, M):
            assert other.write(at, data) == 0
        assert other.trim(0, 260 * M) == 0
        c.pause("g2")

        for at in range(0, 16 * M, M):
            began = time.time()
            if errno := guest.write(at, data):
                waited = time.time() - began
                c.wait(lambda at=at: guest.write(at, data) == 0)
                say("the same write has succeeded, and nobody has freed anything since")
                return f"a write got errno {errno} after {waited:.0f} s, with {at >> 20} MiB of data in the cluster"


main(case)
