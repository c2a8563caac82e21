"""Every guest must read and write again after a power cut of the whole cluster (P7, P9, P22, P45).

All settings are the defaults. Twelve servers have hard disks, and three hosts have 96 volumes open.

1. Each guest makes small writes, one after the other, so that its log has entries.
2. Every process is killed. What the disks then lose is the matter of lab/audit/power.
3. All nodes start at once. Each operation of a disk takes 25 ms, one at a time.
4. Every guest must read what it has written, and write again.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import M, Nbd, say
from slow_kit import SlowCluster, admin, main, pattern, within

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "780"))
VOLUMES = int(os.environ.get("VOLUMES", "96"))
WRITES = int(os.environ.get("WRITES", "200"))
SERVERS, HOSTS, PLACES = 12, 3, 16
DISKS = [2000 * M] * SERVERS


def write(uri):
    disk = Nbd(uri, timeout=300)
    for number in range(WRITES):
        assert not disk.write(number % PLACES * 8192, pattern((uri, number), 4096))


def resume(uri):
    """How long the guest has waited, or None."""

    def check(disk):
        for number in range(WRITES - PLACES, WRITES):
            assert disk.read(number % PLACES * 8192, 4096) == pattern((uri, number), 4096)
        assert not disk.write(4096, pattern(0, 4096))
        return time.time() - began

    began = time.time()
    return within(PATIENCE_SECONDS, uri, check)


def play():
    with SlowCluster(servers=SERVERS, gateways=HOSTS, capacity=DISKS) as c, ThreadPoolExecutor(VOLUMES) as pool:
        uris = [c.volume(f"v{index}", "64M", g=index % HOSTS) for index in range(VOLUMES)]
        say("attached")
        list(pool.map(write, uris))

        nodes = list(c.p)
        for name in nodes:
            c.p[name].kill()
        for name in nodes:
            c.kill(name)
        c.disks("seek", 25000)
        for name in nodes:
            c.start(name)
        say("the power is back")

        waits = list(pool.map(resume, uris))
        ended = sorted(filter(None, waits))
        deposed = c.log("manager").count("deposes a holder")
        say(f"{len(ended)} guests have resumed, and {deposed} holders were deposed")
        say(admin(c, "status")[1])
        if hung := waits.count(None):
            return f"{hung} of {VOLUMES} guests have no answer {PATIENCE_SECONDS} s after a power cut"
        say(f"half of them after {ended[VOLUMES // 2]:.0f} s, and the last after {ended[-1]:.0f} s")


main(play)
