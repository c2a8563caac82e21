#!/usr/bin/env python3
"""While no manager runs, two sharers' writes fill their log and wait. The writes end with a manager.

Reads must go on, but for those of the blocks that the waiting writes have announced. Those end with the writes.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import *

SIZE = 32 * M

with ThreadPoolExecutor() as pool, Cluster(gateways=2) as c:
    c.sh("volume", "create", "v", "--size", SIZE)
    uris = [c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1)]
    writers = [Nbd(uri) for uri in uris]
    assert not any(writer.write(0, b"A" * 512) for writer in writers)
    assert writers[0].write(16 * M, b"B" * 4096) == 0
    c.kill("manager")

    # Each half of the servers gives its room to another sharer.
    halves = [["s0", "s1", "s2"], ["s3", "s4", "s5"]]
    c.pause(*halves[1])
    for index, writer in enumerate(writers):
        for offset in range(index * 8 * M, (index + 1) * 8 * M, M):
            writer.s.sendall(Nbd.head(WRITE, offset, M, offset) + bytes([index + 1]) * M)
        time.sleep(1)
    c.resume(*halves[1])

    # A gateway's waiting reads must not hold up its others.
    waiting = [pool.submit(Nbd(uri).read, offset, M) for uri in uris for offset in range(0, 16 * M, 4 * M)]
    try:
        for reader in map(Nbd, uris):
            for offset in range(SIZE - M // 4, 16 * M - 1, -M // 4):
                data = reader.read(offset, M // 4)
            assert data.startswith(b"B" * 4096)
    except TimeoutError:
        verdict(True, f"a read at {offset} waits for the manager")

    c.start("manager")
    assert all(len(read.result()) == M for read in waiting)
    assert not any(writer.reply()[0] for writer in writers for _ in range(8))
    verdict(Nbd(uris[0]).read(0, 16 * M) != b"\1" * 8 * M + b"\2" * 8 * M, "a write that had waited is lost")
