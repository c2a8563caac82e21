#!/usr/bin/python3
"""An exclusive writer fills one block and zeroes a run in it that has uneven edges, in turn. A reader on another host reads the block.

Each read must show all of those zeros or none (P3, P77, P2). With `control` the edges are those of sectors.
"""

from concurrent.futures import ThreadPoolExecutor

from history_kit import IS_CONTROL, run
from rig import ZERO, Cluster, Nbd, verdict

BLOCK = 4096
START, END = (512, 3584) if IS_CONTROL else (100, 4000)
FULL = b"a" * BLOCK
ZEROED = FULL[:START] + bytes(END - START) + FULL[END:]


def write(writer: Nbd, reads: list[bytes]) -> None:
    """Each read waits for a commit, and so finds the block at one moment of many."""
    while len(reads) < 20 or ZEROED not in reads and len(reads) < 100:
        writer.s.sendall(writer.head(ZERO, START, END - START))
        assert not writer.reply()[0]
        assert not writer.write(0, FULL)


def main() -> None:
    with Cluster(gateways=2) as c, ThreadPoolExecutor() as pool:
        writer = Nbd(c.volume("v", "16M"))
        assert not writer.write(0, FULL)
        reader = Nbd(c.attach("v", 1, "--mode", "read-only"))
        seen = [reader.read(0, BLOCK)]
        writing = pool.submit(write, writer, seen)
        while not writing.done():
            seen.append(reader.read(0, BLOCK))
        writing.result()
        assert ZEROED in seen
        torn = sorted(block.count(0) for block in set(seen) - {FULL, ZEROED})
        verdict(torn, f"reads of one block show {torn} of a request's {END - START} zeros")


run(main)
