#!/usr/bin/env python3
"""A sharer's writes have found the disks full, and some have changed nothing. Its host is cut off from the gateway for 25 s.

A cut must give no guest an error (P22), and TCP outlasts one of that length. The control has no cut.
It needs a network namespace of its own.
"""

import re
import sys
import time

from a_powered_off_sharers_write_waits_for_ever_behind_a_proxy import (
    FENCED,
    NEAR,
    guest_on_its_own_host,
    run,
)
from rig import Cluster, M, Nbd
from writes_kit import main, restart_cleanly, sharers_beside_a_hog

STARTS, LENGTH = range(0, 4 * M, M), 256 << 10


def case() -> str | None:
    with Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 0", tcp=True) as c:
        (uri, others_uri), port = sharers_beside_a_hog(c), c.port + 3
        c.edit("g0", lambda text: FENCED + text.replace("wait_for_room_seconds = 0", "").replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        # This write takes the last room, and is not judged.
        guest.write([100 * M], 20 * M)
        guest.run_out_of_room(c)
        guest.write(STARTS, LENGTH)
        time.sleep(3)
        other = Nbd(others_uri)
        untouched = [index for index, start in enumerate(STARTS) if other.read(start, LENGTH) == bytes(LENGTH)]
        assert untouched, "every write has had an effect"

        if "--control" not in sys.argv:
            run(f"{there} ip link set far down")
            time.sleep(25)
            run(f"{there} ip link set far up")
        c.sh("volume", "delete", "hog", "--force")
        outcomes = guest.carry_on(c)[1:]
        failed = sum(outcomes[index] and other.read(STARTS[index], LENGTH) == bytes(LENGTH) for index in untouched)
        return f"{failed} of {len(untouched)} writes that had changed nothing got EIO after a cut of 25 s" if failed else None


main(case)
