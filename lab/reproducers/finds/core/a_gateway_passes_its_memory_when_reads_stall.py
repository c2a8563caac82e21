"""A gateway takes far more than its `memory_bytes` while reads wait for paused servers (P61).

A gateway with one worker and 1 GiB serves four volumes at 16+4. Five of the twenty servers are paused for 8 s, while
each guest sends 1,000 reads of 64 KiB. The gateway's resident memory must stay within 1 GiB.

With `control` no server is paused.
"""

import time

from core_reads import BLOCK, Reads, run
from rig import Cluster, M, Nbd, say

LIMIT_MIB = 1024
SETTINGS = f"workers = 1\nmemory_bytes = {LIMIT_MIB * M}\nmax_connections = 256"


def main(control):
    with Cluster(servers=20, capacity=[48 * M] * 20, gateway_toml=SETTINGS) as c:
        guests = [Nbd(c.volume(name, "64M", "--code", "16+4")) for name in "abcd"]
        for guest in guests:
            guest.write_many(range(0, 64 * M, M), BLOCK * 256)
        c.sh("status", "--wait-ok", 30)

        paused = [] if control else [f"s{index}" for index in range(5)]
        c.pause(*paused)
        reads, began, peak = Reads(guests, 1000, 64 << 10), time.time(), 0
        while not reads.are_done() and time.time() < began + 30 and peak < 3 * LIMIT_MIB:
            if time.time() > began + 8:
                c.resume(*paused)
            peak = max(peak, c.rss("g0"))
            time.sleep(0.05)
        say(f"the gateway took up to {peak} MiB; {len(reads.ended)} of {reads.total} reads have ended")
        return peak > LIMIT_MIB


run(main, "the gateway takes more than its memory_bytes")
