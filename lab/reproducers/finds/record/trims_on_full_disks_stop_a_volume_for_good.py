"""A guest trims 4 KiB of each of many blocks of 64 KiB on full disks, as `fstrim` does. No node fails.

The blocks were written in part while the volume had a reader, which has since been detached. Every trim must be
answered (P35, P7). If one is not, the guest also sends an overwrite, and a trim of the whole volume, and waits for 65 s.
With `control` the volume has never had a reader.
"""

import select
import sys

from record_sparse_blocks import BLOCK, BLOCKS, cluster, full_volume, run
from rig import TRIM, WRITE, Nbd, say, verdict


def main():
    with cluster() as c:
        guest = Nbd(full_volume(c, "control" not in sys.argv))
        is_answered = lambda seconds: bool(select.select([guest.s], [], [], seconds)[0])
        for index in range(BLOCKS):
            guest.s.sendall(guest.head(TRIM, index * BLOCK, 4096))
            if not is_answered(10):
                say(f"trim number {index} is not answered")
                guest.s.sendall(
                    guest.head(WRITE, BLOCKS * BLOCK, BLOCK) + b"o" * BLOCK + guest.head(TRIM, 0, guest.size)
                )
                verdict(not is_answered(65), "on full disks, no trim and no overwrite of the volume ends any more")
            if errno := guest.reply()[0]:
                verdict(True, f"a trim fails with errno {errno}")
        verdict(False, "a trim hangs")


run(main)
