#!/usr/bin/env python3
"""Behind a proxy, a powered-off sharer's write lies unread in the gateway's socket. It must not be made when it is read (P1, P78).

No node has a fault.
A real QEMU's large zeroings wait for the rate limit, so the gateway reads no further, and its small write stays
in the socket. The survivor overwrites that place once the host is fenced. With `paused` there is no limit and no
zeroing, and the gateway is paused instead. The control has no proxy. It needs a network namespace of its own.
"""

import re
import socket
import struct
import sys
import threading
import time

from a_powered_off_sharers_write_waits_for_ever_behind_a_proxy import (
    FENCED,
    NEAR,
    VIRTIO_WRITE_ZEROES,
    guest_on_its_own_host,
    relay,
    run,
)
from rig import Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, Guest, fence, main, restart_cleanly

PLACE, SURVIVORS, IS_PAUSED = 100 * M, b"Y" * 4096, "paused" in sys.argv


def case() -> str | None:
    with Cluster(gateways=2, capacity=[400 * M] * 6, tcp=True) as c:
        port = c.port + 3
        c.sh("volume", "create", "v", "--size", "128M")
        c.sh("volume", "limit", "v", "--bandwidth", "off" if IS_PAUSED else "125K")
        c.edit("g0", lambda text: FENCED + text.replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        restart_cleanly(c, "g0")
        uri, others_uri = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        if not IS_CONTROL:
            threading.Thread(target=relay, args=(socket.create_server(("", c.port + 50)), port), daemon=True).start()
            port = c.port + 50
        guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        survivor = Nbd(others_uri)
        guest.write([PLACE + M], 4096)
        assert not any(guest.carry_on(c)) and not survivor.write(PLACE, b"o" * 4096)

        if IS_PAUSED:
            c.pause("g0")
        for start, length in () if IS_PAUSED else [(0, 4 * M), (16 * M, 32 * M), (48 * M, 32 * M)]:
            guest.poke(Guest.DATA, segment := struct.pack("<QII", start // 512, length // 512, 0))
            guest.write([0], len(segment), VIRTIO_WRITE_ZEROES)
            start or guest.carry_on(c)
            time.sleep(0.2)
        guest.write([PLACE], 4096)
        time.sleep(0.5)
        run(f"{there} ip link set far down")
        c.kill("qemu")
        died_at = time.time()
        fence(c)

        assert survivor.read(PLACE, 4096) == b"o" * 4096
        assert not survivor.write(PLACE, SURVIVORS) and survivor.read(PLACE, 4096) == SURVIVORS
        say("the survivor's write is acknowledged")
        c.resume("g0")
        while time.time() < died_at + (10 if IS_PAUSED else 40):
            if survivor.read(PLACE, 4096) != SURVIVORS:
                return f"a guest whose host had been off for {time.time() - died_at:.0f} s has undone an acknowledged write"
            time.sleep(0.2)


main(case)
