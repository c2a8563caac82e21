"""A shared volume on a group with two full disks must stay readable. Nobody lies.

The guest fills the two small disks, and then tries scattered writes to new blocks, which wait for room. Each burst
has the steward close the log in search of room, and reads must get in between.
"""

import os
import time

from doubts import is_shut_out
from rig import M, READ, WRITE, Cluster, Nbd, say, verdict

BURST = 1000
DEFECT = "a read of a block that was written long ago has waited for 60 s"

with Cluster(gateway_toml="wait_for_room_seconds = 0", capacity=[256 * M] * 4 + [64 * M] * 2) as cluster:
    cluster.sh("volume", "create", "shared", "--size", "16G")
    uri = cluster.attach("shared")
    disk, data, offset = Nbd(uri), os.urandom(M), 0
    while disk.write(offset, data) == 0:
        offset += M
    say(f"ENOSPC after {offset // M} MiB")
    uri = cluster.attach("shared", 0, "--mode", "shared", "--force")

    for attempt in range(4):
        # The pause makes sure that the whole burst is under way at once.
        cluster.kill("g0")
        cluster.start("g0")
        cluster.wait(lambda: cluster.log("g0").count("serving shared") > attempt + 2)
        cluster.attach("shared", 0, "--mode", "shared")
        if is_shut_out(cluster, "shared"):
            uri = cluster.attach("shared", 0, "--mode", "shared", "--force")
        disk = Nbd(uri)
        cluster.pause("s4", "s5")
        for index in range(BURST):
            disk.s.sendall(disk.head(WRITE, (1024 + attempt * 2000 + index) * M, 4096, 1 + index) + data[:4096])
        time.sleep(0.3)
        cluster.resume("s4", "s5")

        try:
            for _ in range(25):
                disk.s.sendall(disk.head(READ, 0, 4096))
                while (reply := disk.reply()) != (0, 0):
                    assert reply[0] == 0, "a request has failed"
                assert disk.get(4096) == data[:4096]
                time.sleep(1)
        except TimeoutError:
            print(cluster.sh("status", check=False))
            verdict(True, DEFECT)
    verdict(False, DEFECT)
