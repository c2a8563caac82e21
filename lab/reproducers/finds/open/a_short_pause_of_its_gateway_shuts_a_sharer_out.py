"""P7, P9, P22: a pause or a cut of a gateway is only a pause to its guests.

Two sharers write a few hot blocks, one of them also single sectors, as a cluster file system's nodes do. The first one's
gateway is paused for two seconds, up to twelve times. It then hangs up on its guest, and refuses it for good. Nothing has crashed.

With `cut`, the gateway is cut off from the servers instead. With `control` there is no fault.
"""
import os
import random
import sys
import threading
import time

from leads_rig import CONTROL, WRITE, Cluster, K, M, Nbd, main, say

HOT, SECONDS = 8, 2


def play():
    with Cluster(gateways=2, capacity=300 * M) as c:
        c.sh("volume", "create", "v", "--size", "64M")
        uris = [c.sh("volume", "attach", "v", "--node", g, "--mode", "shared", "--guest") for g in ("g0", "g1")]
        end, failed = time.time() + 70, []

        def first():
            guest = Nbd(uris[0], timeout=60)
            while time.time() < end:
                guest.s.sendall(b"".join(Nbd.head(WRITE, block * 4096, 4096) + os.urandom(4096) for block in range(HOT)))
                assert not any(guest.reply() for _ in range(HOT))

        def second():
            guest = Nbd(uris[1], timeout=60)
            while time.time() < end:
                at = random.randrange(HOT) * 4096
                guest.read(at, 4096)
                guest.write(at, os.urandom(4096))
                guest.write(at + 512, os.urandom(512))
                guest.write(random.randrange(1, 32) * M, bytes(256 * K))

        def run(load):
            try:
                load()
            except (OSError, EOFError):
                failed.append(load)

        for load in first, second:
            threading.Thread(target=run, args=(load,), daemon=True).start()
        for count in range(1, 13):
            time.sleep(1)
            if "cut" in sys.argv:
                for name in c.servers:
                    c.cut("g0", name)
            elif not CONTROL:
                c.pause("g0")
            time.sleep(SECONDS)
            c.heal()
            c.resume("g0")
            time.sleep(1.5)
            if failed:
                break
        end = 0
        if not failed:
            return None
        assert failed == [first]
        time.sleep(10)
        say(c.sh("status", check=False))
        try:
            Nbd(uris[0])
        except ConnectionRefusedError as refusal:
            return f"after fault {count}, of {SECONDS} s, the guest has lost its disk: {refusal}"


main(play)
