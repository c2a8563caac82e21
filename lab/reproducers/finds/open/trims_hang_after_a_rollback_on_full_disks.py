"""After a rollback on full disks, a trim of whole blocks never gets an answer, though the volume is no clone.

A volume's charge keeps room for a rollback to its largest snapshot. But it takes the size of the index from the
volume's present contents, and not from that snapshot. The guest has scattered blocks at the snapshot, and trims them
all afterwards, so the room for their index is given to a neighbour.

    control  the guest does not trim them after the snapshot, so the present index is as large
"""

import os
import random
import sys

from datapath_kit import K, put, run, wrong_reads
from rig import Cluster, M, Nbd, say

SIZE, PATIENCE = os.environ.get("SIZE", "1T"), 45


def case():
    with Cluster(gateway_toml="wait_for_room_seconds = 2", capacity=[110 * M] * 6) as c:
        guest, model = Nbd(c.volume("web", SIZE)), {}
        blocks = random.Random(1).sample(range(guest.size // K), 30_000)
        put(guest, model, blocks, 1)
        c.sh("snap", "create", "web@monday")
        if "control" not in sys.argv:
            for offset in range(0, guest.size, 1 << 30):
                assert not guest.trim(offset, 1 << 30)
        guest.s.close()
        c.sh("volume", "detach", "web")

        neighbour, end = Nbd(c.volume("neighbour", "4G")), 0
        for step in (M, 64 << 10):
            while not neighbour.write(end, b"n" * step):
                end += step

        c.sh("snap", "rollback", "web@monday", "--yes")
        guest = Nbd(c.attach("web"), timeout=PATIENCE)
        assert not wrong_reads(guest, model)
        say(c.sh("volume", "du"))
        try:
            errors = [guest.trim(it * K, K) for it in blocks[:100]]
        except TimeoutError:
            say(c.sh("status", check=False))
            return f"a trim of one whole block has had no answer for {PATIENCE} s"
        if any(errors):
            return f"trims got the errors {set(errors)}"


run(case)
