"""A volume in shared mode whose index has over 2^22 extents never frees any garbage. It fills the disks, new blocks
then get ENOSPC, and at last overwrites hang (P12, P35, P7).

A guest writes 8.1 GiB in blocks of 4 KiB, every other block. A reader is attached. The guest then overwrites the same
64 MiB again and again, 2 GiB in all, and writes one new block after each pass. Each write must end without an error
within 60 s. No node fails.

With `control` the same 8.1 GiB are written in one piece, so that the index is small.
With `hang` no new block is written, and the script goes on until an overwrite hangs, which takes 6 minutes.

It needs 15 GB under $TMPDIR.
"""

import os
import re
import struct
import sys

from rig import WRITE, Cluster, M, Nbd, say
from size_kit import run

BLOCKS, HOT = (1 << 21) + (1 << 14), 33 * 512 * M


def space(c):
    return " ".join(re.findall(r"(?:health|space): *(.*)", c.sh("status", check=False)))


def fill(guest, offsets, data):
    """Keeps 256 to 512 writes in flight."""
    batches = [offsets[first : first + 256] for first in range(0, len(offsets), 256)]
    for batch, earlier in zip(batches + [[]], [[]] + batches):
        guest.s.sendall(b"".join(guest.head(WRITE, offset, len(data)) + data for offset in batch))
        assert not any(errno for _, errno, _ in struct.iter_unpack(">IIQ", guest.get(16 * len(earlier))))


def main(control):
    with Cluster(gateways=2, servers=10, capacity=[1500 * M] * 10, gateway_toml="wait_for_room_seconds = 10") as c:
        guest, data = Nbd(c.volume("v", "17G", "--code", "8+2")), os.urandom(4 * M)
        if control:
            guest.write_many(range(0, BLOCKS * 4096, M), data[:M])
        else:
            fill(guest, range(0, BLOCKS * 8192, 8192), data[:4096])
        guest.write_many(range(HOT, HOT + 64 * M, 4 * M), data)
        c.attach("v", 1, "--mode", "read-only")
        say("filled:", space(c))

        for count in range(640 if "hang" in sys.argv else 512):
            try:
                errno = guest.write(HOT + count % 16 * 4 * M, data)
                if count % 16 == 15 and "hang" not in sys.argv:
                    errno = errno or guest.write(HOT + 64 * M + count * 4096, data[:4096])
                outcome = errno and os.strerror(errno)
            except TimeoutError:
                outcome = "no answer in 60 s"
            if outcome:
                break
        say(f"after {4 * count} MiB of overwrites: {outcome or 'all have ended'};", space(c))
        return outcome


run(main, "overwrites of the same 64 MiB fill the disks with garbage, and writes then fail or hang")
