"""Two guests write each of 24 shared volumes, with four requests in flight. No node fails, and the disks have room.

`status --wait-ok 65` must succeed, as it does at once with `control`, in which each guest has a volume to itself.
"""

import json
import os
import random
import subprocess
import sys
import threading
import time

from outcome import playing
from rig import WRITE, Cluster, M, Nbd, say, verdict

CONTROL, SIZE, LENGTH = "control" in sys.argv, 16 * M, 128 << 10
written = [0]


def write(guest):
    def send():
        offset = random.randrange(64) * LENGTH
        guest.s.sendall(guest.head(WRITE, offset, LENGTH, random.getrandbits(64)) + os.urandom(16) * (LENGTH // 16))

    try:
        for _ in range(4):
            send()
        while not guest.reply()[0]:
            written[0] += 1
            time.sleep(0.05 * CONTROL)  # About the rate of a sharer.
            send()
    except (OSError, EOFError):
        pass


def main():
    with Cluster(gateways=2, capacity=[300 * M] * 6) as c:
        for v in range(48 if CONTROL else 24):
            c.sh("volume", "create", f"v{v}", "--size", SIZE)
        uris = [
            c.attach(f"v{i}", i % 2) if CONTROL else c.attach(f"v{i // 2}", i % 2, "--mode", "shared")
            for i in range(48)
        ]
        c.sh("status", "--wait-ok", 30)
        for uri in uris:
            threading.Thread(target=write, args=(Nbd(uri),), daemon=True).start()
        time.sleep(8)
        began, before = time.time(), written[0]
        result = subprocess.run(
            ["stonework", "status", "--wait-ok", "65"], capture_output=True, text=True, env=c.env(), check=False
        )
        say(
            f"exit {result.returncode} after {time.time() - began:.1f} s and {written[0] - before} writes:",
            result.stderr.splitlines()[-1:],
        )
        say("a plain status says", [time.sleep(1) or json.loads(c.sh("status", "--json"))["health"] for _ in range(5)])
        verdict(result.returncode, "`status --wait-ok` fails in a cluster that has had no fault")


with playing():
    main()
