"""On full disks, a clone's trims use up the reserve for its overwrites, which then fail with ENOSPC for good.

The clone has room, and 4 MiB of its own, which it can overwrite at will on the full disks. Its guest then trims scattered
blocks of the image, as `fstrim` does. Each trim that is acknowledged makes the clone's index larger. No charge covers
that, and a trim may take the cleaner's reserve. So the blocks that the clone itself has written can be written no more.

    control  the guest trims as many blocks, but in one piece
"""

import sys
import time

from datapath_kit import K, block, pipeline, put, run
from rig import TRIM, Cluster, M, Nbd, say

IMAGE_BYTES, OWN = 768 * M, range(1 << 18, (1 << 18) + 1024)


def fill(nbd, end):
    for step in (M, 64 << 10):
        while not nbd.write(end, b"f" * step):
            end += step
    return end


def case():
    with Cluster(gateway_toml="wait_for_room_seconds = 2", capacity=[270 * M] * 6) as c:
        image = Nbd(c.volume("image", "20G"))
        for offset in range(0, IMAGE_BYTES, M):
            assert not image.write(offset, b"i" * M)
        c.sh("snap", "create", "image@v1")
        c.sh("volume", "detach", "image")
        c.sh("volume", "clone", "image@v1", "guest")
        uri = c.attach("guest")
        guest = Nbd(uri)
        put(guest, {}, OWN, 1)
        time.sleep(2)

        say("a neighbour has filled the disks with", fill(Nbd(c.volume("neighbour", "4G")), 0) >> 20, "MiB")
        for version in range(2, 10):
            put(guest, {}, OWN, version)
        say("the clone has overwritten its own blocks eight times on the full disks")

        blocks = IMAGE_BYTES // K
        trims = [(TRIM, it * K, K, None) for it in range(0, blocks, 2)]
        if "control" in sys.argv:
            trims = [(TRIM, 0, IMAGE_BYTES // 2, None)]
        guest.s.settimeout(5)
        try:
            for first in range(0, len(trims), 1024):
                assert not pipeline(guest, trims[first : first + 1024], 16)
            say("all", len(trims), "trims were acknowledged")
        except TimeoutError:
            say("the trims wait after about", first, "of them, and the guest gives up")
            guest.s.close()
            time.sleep(8)
            guest = Nbd(uri)
        guest.s.settimeout(60)

        time.sleep(2)
        say(c.sh("volume", "du"))
        errors = [guest.write(it * K, block(it, 10)) for it in OWN[:3]]
        if any(errors):
            return f"overwrites of blocks that the clone has written itself, and no snapshot keeps, got the errors {errors}"
        for version in range(11, 15):
            put(guest, {}, OWN, version)


run(case)
