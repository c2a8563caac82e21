#!/usr/bin/env python3
"""While no manager runs, two sharers' writes fill their log and wait. Reads must go on, and the writes end with a manager."""

from rig import *

SIZE = 32 * M

with Cluster(gateways=2) as c:
    c.sh("volume", "create", "v", "--size", SIZE)
    uris = [c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1)]
    writers = [Nbd(uri) for uri in uris]
    assert not any(writer.write(0, b"A" * 512) for writer in writers)
    c.kill("manager")

    # Each half of the servers gives its room to another sharer.
    halves = [["s0", "s1", "s2"], ["s3", "s4", "s5"]]
    c.pause(*halves[1])
    for index, writer in enumerate(writers):
        for offset in range(index * 8 * M, (index + 1) * 8 * M, M):
            writer.s.sendall(Nbd.head(WRITE, offset, M, offset) + bytes([index + 1]) * M)
        time.sleep(1)
    c.resume(*halves[1])

    try:
        for reader in map(Nbd, uris):
            for offset in range(SIZE - M // 4, -1, -M // 4):
                reader.read(offset, M // 4)
    except TimeoutError:
        verdict(True, f"a read at {offset} waits for the manager")

    c.start("manager")
    assert not any(writer.reply()[0] for writer in writers for _ in range(8))
    verdict(Nbd(uris[0]).read(0, 16 * M) != b"\1" * 8 * M + b"\2" * 8 * M, "a write that had waited is lost")
