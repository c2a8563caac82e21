#!/usr/bin/env python3
"""The case of journal 2444, but with the gateway's default `wait_for_room_seconds`, and over TCP (P35: reads go on).

A shared volume with 80,000 scattered blocks has filled the disks, and the manager has 10 Mbit/s to the servers. One
sharer's write waits for room, and is sent again after each hang-up. The other sharer reads one block for 40 s, and must
not spend over 75% of that time in pauses.

With `long`, the sockets are Unix sockets and `wait_for_room_seconds` is 3600, as GUESTS.md suggests for guests that
should stall. With `control`, they are Unix sockets and the settings are the defaults.
"""

import random
import sys
import threading
import time
from contextlib import suppress

from rig import M, Nbd, say
from size_kit import SlowNode, run

IS_LONG = "long" in sys.argv


def write_until_answered(uri: str) -> None:
    while True:
        with suppress(OSError, EOFError):
            return say("the write has ended with errno", Nbd(uri, timeout=None).write(12 << 30, b"X" * 4096))


def main(is_control: bool) -> bool:
    options = {"gateway_toml": "wait_for_room_seconds = 0", "tcp": not is_control and not IS_LONG}
    with SlowNode("manager", gateways=2, capacity=[128 * M] * 6, **options) as c:
        filler, end = Nbd(c.volume("v", "16G", g=1), timeout=100), 9 << 30
        offsets = [block * 8192 for block in random.Random(1).sample(range(1 << 20), 80_000)]
        filler.write_many(offsets, b"x" * 4096)
        while not filler.write(end, b"f" * M):
            end += M
        c.sh("volume", "detach", "v")
        c.kill("g0")
        c.edit("g0", lambda text: text.replace("wait_for_room_seconds = 0", "wait_for_room_seconds = 3600" * IS_LONG))
        c.start("g0")
        uri, others_uri = (c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1))
        reader = Nbd(others_uri)
        assert reader.write(offsets[0], b"o" * 4096) == 0

        c.limit(10)
        (writer := threading.Thread(target=write_until_answered, args=(uri,), daemon=True)).start()
        time.sleep(30)
        began, paused = time.monotonic(), 0
        while (start := time.monotonic()) < began + 40:
            reader.read(offsets[0], 4096)
            if (seconds := time.monotonic() - start) > 0.5:
                paused += seconds
            time.sleep(0.02)
        assert writer.is_alive(), "the write has found room"
        share = paused / (time.monotonic() - began)
        say(f"paused for {share:.0%} of the time")
        return share > 0.75


run(main, "one write that waits for room keeps another sharer's reads paused most of the time")
