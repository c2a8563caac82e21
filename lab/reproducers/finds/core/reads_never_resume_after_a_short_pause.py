"""Reads that a pause of 4 s has stalled never end, although every node is up and honest again (P22, P7).

Four volumes at 16+4 are written at random in 4 KiB, on a gateway with one worker. The servers are paused, each guest
sends 256 reads of 256 KiB, as nbdcopy does, and 4 s later the servers are resumed. The guests send nothing more.
All the reads must end within 90 s.

With `control` no server is paused.
"""

import time

from core_reads import Reads, aged_volume, run
from rig import Cluster, M, say

SERVERS, PATIENCE = [f"s{index}" for index in range(20)], 90


def main(control):
    with Cluster(servers=20, capacity=[96 * M] * 20, gateway_toml="workers = 1") as c:
        guests = [aged_volume(c, name, "16+4", 256 * M) for name in "abcd"]
        c.sh("status", "--wait-ok", 30)

        paused, messages = [] if control else SERVERS, c.metric(0, "messages_total")
        c.pause(*paused)
        reads = Reads(guests, 256, 256 << 10)
        time.sleep(0 if control else 4)
        c.resume(*paused)

        began = time.time()
        while not reads.are_done() and time.time() < began + PATIENCE:
            time.sleep(0.1)
        say(f"{len(reads.ended)} of {reads.total} reads have ended in {time.time() - began:.0f} s")
        is_stuck = not reads.are_done()
        say(
            f"the gateway has sent {c.metric(0, 'messages_total') - messages:.0f} requests, and takes {c.rss('g0')} MiB"
        )
        if is_stuck:
            say(c.sh("status", check=False))
        return is_stuck


run(main, "reads do not resume after the servers were paused for 4 s")
