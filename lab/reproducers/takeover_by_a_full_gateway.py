#!/usr/bin/env python3
"""A gateway has as many volumes as its memory allows for, and the admin moves one more to it by force.

Afterwards one of the two gateways must serve the volume. That is tried with a new attachment, and with a standby that is
promoted. Once the gateway has room, the move must work.
"""

from rig import *

LIMIT = 252

with Cluster(gateways=2, gateway_toml=f"workers = 1\nmemory_bytes = {512 * M}") as c:
    guest = Nbd(c.volume("guest", "16M"))
    assert guest.write(0, b"A" * 4096) == 0
    for index in range(LIMIT):
        c.sh("volume", "create", name := f"other{index}", "--size", "16M")
        c.attach(name, 1, "--wait", 60 if index == LIMIT - 1 else 0)

    for is_standby in [False, True]:
        if is_standby:
            c.attach("guest", 1, "--standby", "--wait", 0)
        say(output := c.sh("volume", "attach", "guest", "--node", "g1", "--force", "--wait", 5, check=False))
        try:
            assert guest.write(0, b"B" * 4096) == 0
        except (EOFError, ConnectionError):
            verdict(True, "the old holder is fenced, and the new one serves nothing")
        assert "memory_bytes" in output

    c.sh("volume", "detach", "other0")
    assert Nbd(c.attach("guest", 1, "--force")).read(0, 4) == b"BBBB"
    verdict(False, "the old holder is fenced, and the new one serves nothing")
