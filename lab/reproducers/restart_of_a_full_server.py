"""A full server that its groups have written past keeps the last eighth of its disk, for closers and rotten parts.

It lacks much, and must not spend that room on rebuilds when it restarts.
"""

import json

from outcome import playing
from rig import Cluster, M, Nbd, say, verdict

DISK_BYTES = 32 * M

with playing(), Cluster(capacity=[DISK_BYTES] + [256 * M] * 5) as c:
    disk = Nbd(c.volume("v", "160M"))
    for index in range(160):
        assert not disk.write(index * M, bytes([index + 1]) * M)

    c.kill("s0")
    c.wait(lambda: "s0" not in c.servers_up())
    c.start("s0")
    c.wait(lambda: "s0" in c.servers_up())
    # A scrub ends with a later report of each server.
    c.sh("scrub")
    s0 = json.loads(c.sh("server", "list", "--json"))[0]

say(f"s0 has rebuilt {s0['rebuilt_bytes']} bytes since its restart, and has {s0['free_bytes']} free")
verdict(s0["rebuilt_bytes"] and s0["free_bytes"] < DISK_BYTES // 16, "a full server has spent the room that it keeps")
