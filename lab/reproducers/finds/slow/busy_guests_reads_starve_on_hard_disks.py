"""Reads must end when guests keep the disks' queues a few seconds long (P7).

There is no fault, and all settings are the defaults. Each operation of a server's disk takes 8 ms, one at a time, so
six servers do 750 a second.

1. Each of 32 guests on four hosts keeps 128 random reads of 4 KiB in flight. All of those are 6 s of the disks' time.
2. Every read must end.

With `--control` each keeps four in flight.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from rig import READ, M, Nbd, say
from slow_kit import IS_CONTROL, SlowCluster, main, pattern

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "65"))
GUESTS, READS = 32, 128
DEPTH = 4 if IS_CONTROL else READS
BLOCK = pattern(0, 4096)


def load(disk, end):
    """The number of answers, and the longest that a read has waited."""
    sent, done, longest = {}, 0, 0
    with suppress(TimeoutError):
        while time.time() < end:
            while len(sent) < DEPTH:
                cookie = done + len(sent)
                disk.s.sendall(disk.head(READ, random.randrange(0, 32 * M, 4096), 4096, cookie))
                sent[cookie] = time.time()
            disk.s.settimeout(max(end - time.time(), 0.1))
            errno, cookie = disk.reply()
            assert not errno and disk.get(4096) == BLOCK
            done, longest = done + 1, max(longest, time.time() - sent.pop(cookie))
    return done, max(longest, time.time() - min(sent.values()))


def play():
    with SlowCluster(gateways=4, capacity=[4000 * M] * 6) as c, ThreadPoolExecutor(GUESTS) as pool:
        uris = [c.volume(f"v{index}", "32M", g=index % 4) for index in range(GUESTS)]
        disks = [Nbd(uri, timeout=PATIENCE_SECONDS) for uri in uris]
        for disk in disks:
            for offset in range(0, 32 * M, 4 * M):
                assert not disk.write(offset, BLOCK * 1024)
        time.sleep(3)
        c.sh("status", "--wait-ok", 60)
        c.disks("seek", 8000)

        seconds = PATIENCE_SECONDS + 25
        done, waits = zip(*pool.map(load, disks, [time.time() + seconds] * GUESTS), strict=True)
        say(f"{sum(done) / seconds:.0f} reads a second; the longest wait was {max(waits):.0f} s")
        if starved := sum(wait > PATIENCE_SECONDS for wait in waits):
            return f"{starved} of {GUESTS} guests had a read with no answer in {PATIENCE_SECONDS} s, with no fault"


main(play)
