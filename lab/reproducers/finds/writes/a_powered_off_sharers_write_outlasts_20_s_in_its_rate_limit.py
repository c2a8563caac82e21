#!/usr/bin/env python3
"""A sharer's host is powered off while its writes wait for the rate limit. They go on landing, long after 20 s (P1, P78).

All nodes are up, and the volume has `--bandwidth 1M`. A real QEMU on a host of
its own reaches its gateway through a proxy. It has 16 writes of 2.5 MiB in flight when its link goes down and it dies.
Once it is fenced, the survivor overwrites a block of each. The control has no proxy. It needs a network namespace of its own.
"""

import re
import socket
import threading
import time

from a_powered_off_sharers_write_waits_for_ever_behind_a_proxy import (
    FENCED,
    NEAR,
    guest_on_its_own_host,
    relay,
    run,
)
from rig import Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, fence, main, restart_cleanly

PLACES, SURVIVORS = range(0, 48 * M, 3 * M), b"Y" * 4096


def case() -> str | None:
    with Cluster(gateways=2, capacity=[300 * M] * 6, tcp=True) as c:
        port = c.port + 3
        c.sh("volume", "create", "v", "--size", "48M")
        c.sh("volume", "limit", "v", "--bandwidth", "1M")
        uri, others_uri = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        c.edit("g0", lambda text: FENCED + text.replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        if not IS_CONTROL:
            threading.Thread(target=relay, args=(socket.create_server(("", c.port + 50)), port), daemon=True).start()
            port = c.port + 50
        guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        survivor = Nbd(others_uri)

        guest.write(PLACES, 5 * M // 2)
        time.sleep(2)
        run(f"{there} ip link set far down")
        c.kill("qemu")
        fence(c)
        say("requests of the dead guest:", c.metric(0, "requests_in_progress"))

        assert not any(survivor.write(place, SURVIVORS) for place in PLACES)
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        if lost := sum(survivor.read(place, 4096) != SURVIVORS for place in PLACES):
            return f"a guest whose host was fenced has undone {lost} acknowledged writes"


main(case)
