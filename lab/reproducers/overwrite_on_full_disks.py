#!/usr/bin/env python3
"""On full disks, an overwrite arrives together with a write of the next block, which is new.

The gateway merges the two, and the overwrite must succeed all the same. So must a write of part of a block, which a longer
write supersedes that goes on into a new block.
"""

from rig import *

with Cluster(capacity=[96 * M] * 6, gateway_toml="wait_for_room_seconds = 2") as c:
    d, hog = Nbd(c.volume("guest", "16M")), Nbd(c.volume("hog", "4G"))
    for at in range(0, 4 * M, 65536):
        assert d.write(at, b"A" * 4096) == 0
    at = 0
    for size in (M, 4096):
        while hog.write(at, os.urandom(size)) == 0:
            at += size
    say(
        "the disks are full after",
        at >> 20,
        "MiB; a new block:",
        d.write(M + 8192, b"x" * 4096),
        "; an overwrite by itself:",
        d.write(0, b"B" * 4096),
    )
    failed = False
    for name, (first, first_bytes), (second, second_bytes) in [
        ("apart", (65536, 4096), (65536 + 8192, 4096)),
        ("adjacent", (131072, 4096), (131072 + 4096, 4096)),
        ("unaligned", (196608 + 512, 1024), (196608 + 1536, 8192)),
        ("superseded", (262144 + 512, 512), (262144, 8192)),
    ]:
        began = time.time()
        overwrite = Nbd.head(WRITE, first, first_bytes, 1) + b"B" * first_bytes
        d.s.sendall(overwrite + Nbd.head(WRITE, second, second_bytes, 2) + b"C" * second_bytes)
        for _ in range(2):
            errno, cookie = d.reply()
            failed |= cookie == 1 and errno != 0
            say(
                f"{name}: the {['', 'overwrite', 'new block'][cookie]} got errno {errno} after {time.time() - began:.2f} s"
            )
        allowed = [b"B" * first_bytes] + [b"C" * first_bytes] * (name == "superseded")
        assert failed or d.read(first, first_bytes) in allowed, "an acknowledged overwrite was not made"
    verdict(failed, "an overwrite of a block that holds data failed with ENOSPC")
