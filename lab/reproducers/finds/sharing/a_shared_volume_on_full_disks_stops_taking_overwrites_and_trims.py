"""Two hosts share some large thin volumes, each with a little data. Another volume fills the disks.

A guest of each volume then discards scattered blocks that hold nothing, as fstrim does, and overwrites its first block
after every few. It never writes a new block, so all that must go on (P35). A request that gets no answer in 60 s is the
defect. One volume is enough, and several only get there sooner.

With `control`, the second host is never attached.
"""

import os
import random
import time

from rig import TRIM, Cluster, M, Nbd, say
from sharing_kit import IS_CONTROL, Background, fill, main

VOLUMES, LOAD_SECONDS, PATIENCE = 4, 90, 60


def discard(disk, counts, index, end):
    """Returns an errno, or fails when an answer does not come in time."""
    choice = random.Random(index)
    while time.time() < end and counts[index] < 100_000:
        offsets = [choice.randrange(1024, disk.size // 4096) * 4096 for _ in range(24)]
        disk.s.sendall(b"".join(Nbd.head(TRIM, at, 4096, at) for at in offsets))
        if errno := max(*(disk.reply()[0] for _ in offsets), disk.write(0, os.urandom(4096))):
            return errno
        counts[index] += len(offsets)


def case():
    with Cluster(gateways=2, capacity=[64 * M] * 6, gateway_toml="wait_for_room_seconds = 1") as c:
        disks, counts = [], [0] * VOLUMES
        for name in (f"v{index}" for index in range(VOLUMES)):
            c.sh("volume", "create", name, "--size", "16T")
            disks.append(Nbd(c.attach(name, 0, "--mode", "shared"), timeout=PATIENCE))
            assert disks[-1].write(0, os.urandom(65536)) == 0
            if not IS_CONTROL:
                c.attach(name, 1, "--mode", "shared")
        say("the disks are full after", fill(Nbd(c.volume("hog", "4G"))) >> 20, "MiB of another volume")

        end = time.time() + LOAD_SECONDS
        loads = [Background(discard, disk, counts, index, end) for index, disk in enumerate(disks)]
        c.wait(lambda: any(it.result for it in loads) or not any(it.is_alive() for it in loads), 170)
        say("trims that were acknowledged:", counts)
        for index, load in enumerate(loads):
            if isinstance(load.result, TimeoutError):
                return f"after {counts[index]} trims, a trim or an overwrite of v{index} got no answer in {PATIENCE} s"
            if load.result:
                return f"after {counts[index]} trims, a trim or an overwrite of v{index} failed: {load.result!r}"


main(case)
