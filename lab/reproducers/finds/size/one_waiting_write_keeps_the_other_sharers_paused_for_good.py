#!/usr/bin/env python3
"""A shared volume with 80,000 scattered blocks has filled the disks. The manager has 10 Mbit/s to the servers, so a close takes seconds.

One sharer's write waits for room. Each attempt has the log closed, and the 2 s between attempts include the close itself.
So the log is hardly ever open again. 20 s later the other sharer reads one block for 15 s, and must not spend over 75% of that
time in pauses (P35: reads go on). In the control nobody waits for room.
"""

import random
import sys
import time

from rig import WRITE, M, Nbd, say
from size_kit import SlowNode, run


def main(_: bool) -> bool:
    with SlowNode("manager", gateways=2, capacity=[128 * M] * 6, gateway_toml="wait_for_room_seconds = 0") as c:
        filler, end = Nbd(c.volume("v", "16G"), timeout=100), 9 << 30
        offsets = [block * 8192 for block in random.Random(1).sample(range(1 << 20), 80_000)]
        filler.write_many(offsets, b"x" * 4096)
        while not filler.write(end, b"f" * M):
            end += M
        c.sh("volume", "detach", "v")
        writer, reader = (Nbd(c.attach("v", gateway, "--mode", "shared")) for gateway in (0, 1))
        assert reader.write(offsets[0], b"o" * 4096) == 0

        c.limit(10)
        if "--control" not in sys.argv:
            writer.s.sendall(Nbd.head(WRITE, 12 << 30, 32 * M) + b"X" * (32 * M))
        time.sleep(20)
        began, carried, paused = time.monotonic(), (c.down.carried, c.up.carried), 0
        while (start := time.monotonic()) < began + 15:
            reader.read(offsets[0], 4096)
            if (seconds := time.monotonic() - start) > 0.5:
                paused += seconds
            time.sleep(0.02)
        share = paused / (time.monotonic() - began)
        say(f"paused for {share:.0%} of the time; the manager read {c.down.carried - carried[0]} bytes and wrote {c.up.carried - carried[1]}")
        return share > 0.75


run(main, "one write that waits for room keeps another sharer's reads paused most of the time")
