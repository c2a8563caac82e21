"""Reads of 4 KiB of a volume in shared mode take a gateway far past `memory_bytes` (P61).

The volume is attached to g0, and a reader is attached to g1. The gateways have the default of 2 GiB, and no server is slow.
A client writes 64 KiB eight times, each time from one sector further on, as a log that pads its tail does. It then
reads the first 4 KiB, with 1,024 requests in flight on each of eight connections. The script stops at 1.5 times the limit.

With `paused`, the gateway has 512 MiB and 16 such volumes, each with one plain write of 64 KiB, and two servers pause.
With `control`, no reader is attached.
"""

import os
import sys
import threading
import time

from clients_common import IS_CONTROL, judge
from rig import READ, Cluster, M, Nbd, say

IS_PAUSED = "paused" in sys.argv
LIMIT, VOLUMES, WRITES, CONNECTIONS = (512, 16, 1, 1) if IS_PAUSED else (2048, 1, 8, 8)


def keep_reading(client):
    try:
        client.s.sendall(Nbd.head(READ, 0, 4096) * 1024)
        while client.reply()[0] == 0:
            client.get(4096)
            client.s.sendall(Nbd.head(READ, 0, 4096))
    except (OSError, EOFError):
        pass


def main():
    with Cluster(gateways=2, gateway_toml=f"memory_bytes = {LIMIT * M}") as c:
        uris = [c.volume(f"v{index}", "10G") for index in range(VOLUMES)]
        for index, uri in enumerate(uris):
            if not IS_CONTROL:
                Nbd(c.attach(f"v{index}", 1, "--mode", "read-only")).read(0, 512)
            for offset in range(0, WRITES * 512, 512):
                assert Nbd(uri).write(offset, os.urandom(65536 - offset)) == 0
        if IS_PAUSED:
            c.pause("s0", "s1")

        for uri in uris * CONNECTIONS:
            threading.Thread(target=keep_reading, args=(Nbd(uri),), daemon=True).start()
        peak, end = 0, time.time() + 15
        while time.time() < end and peak < 1.5 * LIMIT:
            peak = max(peak, c.rss("g0"))
            time.sleep(0.02)
        c.kill("g0")
        say(f"the gateway has taken {peak} MiB, of {LIMIT}")
        return peak > LIMIT


judge(main, "the gateway has passed `memory_bytes`")
