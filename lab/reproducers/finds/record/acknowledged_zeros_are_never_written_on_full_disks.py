"""A guest zeroes 4 KiB of each of many blocks of 64 KiB on full disks, and one server is restarted meanwhile.

The blocks were written in part while the volume had a reader, which has since been detached. Each request that is
answered with success must read back as zeros (P47, P1). One that fails may leave the old data.
With `control` the volume has never had a reader.
"""

import select
import sys

from record_sparse_blocks import BLOCK, BLOCKS, cluster, full_volume, run
from rig import ZERO, Nbd, say, verdict


def main():
    with cluster() as c:
        guest, restarts = Nbd(full_volume(c, "control" not in sys.argv)), 0
        for first in range(0, BLOCKS, 8):
            batch = range(first, first + 8)
            guest.s.sendall(b"".join(guest.head(ZERO, index * BLOCK, 4096, index) for index in batch))
            if first == 64:
                c.kill("s0"), c.start("s0")
            done = []
            for _ in batch:
                while not select.select([guest.s], [], [], 5)[0]:
                    assert (restarts := restarts + 1) < 12, "the request is never answered"
                    c.kill("s0"), c.start("s0")
                errno, index = guest.reply()
                done += [index] * (errno == 0)
            if stale := [index for index in done if guest.read(index * BLOCK, 4096) != bytes(4096)]:
                c.sh("volume", "detach", "v")
                say(
                    f"blocks {stale} were zeroed with success; another host reads",
                    Nbd(c.attach("v", 1)).read(stale[0] * BLOCK, 8),
                )
                break
        verdict(stale, "an acknowledged write of zeros has left the old data")


run(main)
