"""On full disks, a clone's overwrites of its own blocks fail with ENOSPC, once they have cut its runs into pieces.

The guest has written files of 64 KiB all over a large clone. A neighbour fills the disks, and the guest then overwrites
blocks of those files at random, and does nothing else. The clone's charge allows 24 bytes of index for each block,
but the holder reserves about ten times that for an extent in an upper page. A volume without ancestors or snapshots
then halves that reserve. One that has any refuses the write.

    control   the same on a volume that is no clone
    snapshot  the same on a volume that has a snapshot of one block, and is no clone
"""

import os
import random
import sys
import time

from datapath_kit import K, block, pipeline, put, run, wrong_reads
from rig import WRITE, Cluster, M, Nbd, say

SIZE, FILES, FILE_BLOCKS = os.environ.get("SIZE", "1T"), int(os.environ.get("FILES", "512")), 16


def case():
    with Cluster(gateway_toml="wait_for_room_seconds = 2", capacity=[64 * M] * 6) as c:
        name, draw = "image", random.Random(1)
        guest = Nbd(c.volume(name, SIZE))
        put(guest, {}, [0], 1)
        if "control" not in sys.argv:
            c.sh("snap", "create", "image@v1")
        if len(sys.argv) == 1:
            c.sh("volume", "detach", "image")
            c.sh("volume", "clone", "image@v1", name := "clone")
            guest = Nbd(c.attach(name))

        starts = draw.sample(range(256, guest.size // K, 256), FILES)
        model = {it: 1 for start in starts for it in range(start, start + FILE_BLOCKS)}
        for start in starts:
            assert not guest.write(start * K, b"".join(block(start + it, 1) for it in range(FILE_BLOCKS)))
        time.sleep(2)

        neighbour, end = Nbd(c.volume("neighbour", "4G")), 0
        for step in (M, 64 << 10):
            while not neighbour.write(end, b"n" * step):
                end += step
        say(c.sh("volume", "du"))

        blocks = draw.sample(sorted(model), len(model))
        for first in range(0, len(blocks), 16):
            failed = pipeline(guest, ((WRITE, it * K, K, block(it, 2)) for it in blocks[first : first + 16]))
            if failed:
                time.sleep(5)
                later = [guest.write(it * K, block(it, 3)) for it in blocks[:3]]
                say(c.sh("volume", "du", name))
                return f"after {first} overwrites, the next got the error {failed[0][2]}, and three later ones {later}"
        say("overwrote all", len(blocks), "blocks")
        if wrong_reads(guest, dict.fromkeys(model, 2)):
            return "the volume reads wrongly"


run(case)
