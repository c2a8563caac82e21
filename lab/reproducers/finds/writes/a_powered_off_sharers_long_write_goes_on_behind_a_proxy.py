#!/usr/bin/env python3
"""A sharer's host is powered off amid one long write. Behind a proxy that goes on for a minute, over a survivor's (P1, P78).

No node has a fault, and there is no rate limit. The disks are full, so a real
QEMU's overwrite of 32 MiB takes many logs. The survivor writes once the host is fenced. The control has no proxy.
It needs a network namespace of its own.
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

PLACE, SURVIVORS = 31 * M, b"Y" * 4096


def case() -> str | None:
    with Cluster(gateways=2, capacity=[64 * M] * 6, tcp=True, gateway_toml="wait_for_room_seconds = 0") as c:
        port = c.port + 3
        assert not Nbd(c.volume("v", "32M")).write(0, b"o" * 32 * M)
        c.sh("volume", "detach", "v")
        hog, end = Nbd(c.volume("hog", "1G", g=1), timeout=200), 0
        while not hog.write(end, b"h" * M):
            end += M
        c.edit("g0", lambda text: FENCED + text.replace("wait_for_room_seconds = 0", "").replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        restart_cleanly(c, "g0")
        uri, others_uri = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        if not IS_CONTROL:
            threading.Thread(target=relay, args=(socket.create_server(("", c.port + 50)), port), daemon=True).start()
            port = c.port + 50
        guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        survivor = Nbd(others_uri)

        guest.write([0], 32 * M)
        time.sleep(3)
        run(f"{there} ip link set far down")
        c.kill("qemu")
        fence(c)
        say("requests of the dead guest:", c.metric(0, "requests_in_progress"))

        assert not survivor.write(PLACE, SURVIVORS) and survivor.read(PLACE, 4096) == SURVIVORS
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0, 200)
        if survivor.read(PLACE, 4096) != SURVIVORS:
            return "a guest whose host was fenced has undone an acknowledged write"


main(case)
