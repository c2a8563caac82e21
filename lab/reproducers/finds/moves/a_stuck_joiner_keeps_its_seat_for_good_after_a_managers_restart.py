"""A joiner that copies nothing loses its seat, also if the manager restarts once (P26, P27; OPERATING, "Moves").

Needs root, nftables and a network namespace of its own.

1. s0 dies. Its shards go, one at a time, to the spares s6 and s7. s6 reaches the manager, but no other server.
2. The manager gives s6 up, and ends its move. The shard waits its turn, since a throttle keeps s7 busy.
3. The manager is restarted, and the throttle is lifted. s7 must get all the shards.

With `control` the manager is not restarted.
"""

import json
import os
import subprocess

from moves_kit import IS_CONTROL, Moves, main, pattern
from rig import M, Nbd, say

CUT_OFF_GID = 777


def add_server_without_peers(c, index):
    rule = f"meta skgid {CUT_OFF_GID} tcp dport {c.port + 10}-{c.port + 29} drop"
    table = f"table inet moves {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)
    own = os.getegid()
    os.setegid(CUT_OFF_GID)
    c.add_server(index, 128 * M, rack="r0")
    os.setegid(own)


def is_joining(c, name):
    return any(it["to"] == name for it in json.loads(c.sh("status", "--json"))["moves"])


def play():
    with Moves("grace_seconds = 2\nstall_seconds = 2\nmoves_per_server = 1", capacity=[128 * M] * 6) as c:
        disk = Nbd(c.volume("v", "96M"))
        assert not any(disk.write(at, pattern(at, M)) for at in range(0, disk.size, M))
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        c.sh("throttle", "512K")
        c.kill("s0")
        add_server_without_peers(c, 6)
        c.wait(lambda: is_joining(c, "s6"))
        c.add_server(7, 128 * M, rack="r0")
        c.wait(lambda: not is_joining(c, "s6"))
        say(c.sh("server", "list"))

        if not IS_CONTROL:
            c.kill("manager")
            c.start("manager")
        c.wait(lambda: c.succeeds("throttle", "off"))
        is_ok = c.succeeds("status", "--wait-ok", 60)
        say(c.sh("status", check=False))
        say(c.sh("server", "list"))
        if not is_ok and c.server("s6")["groups"]:
            return "s6 has copied nothing for 15 times its limit, and keeps its seat beside an idle spare"


main(play)
