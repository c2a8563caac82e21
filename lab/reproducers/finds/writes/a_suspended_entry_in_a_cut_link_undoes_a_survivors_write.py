#!/usr/bin/env python3
"""A TCP sharer's host is powered off while its gateway is cut off from the servers, between a write's two rounds (P1, P78).

There is no proxy, `behind_proxy = false`, and everybody reaches the manager. The survivor begins 4 s after the power-off
and the fence. The cut then heals, and the gateway's kernel delivers the entries of the suspended writes.
With `unix` the guest is killed on a Unix socket, and the cut includes the manager. In the control the cut heals before the
survivor writes. A number is another wait. It needs `nft`, and a network namespace of its own.
"""

import re
import subprocess
import sys
import time
from unittest.mock import patch

from a_powered_off_sharers_write_waits_for_ever_behind_a_proxy import (
    FENCED,
    NEAR,
    guest_on_its_own_host,
    run,
)
from rig import Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, Guest, fence, main, restart_cleanly

IS_UNIX, GROUP, LENGTH = "unix" in sys.argv, 4242, 16 << 10
WAIT = next((int(it) for it in sys.argv if it.isdigit()), 4)
PLACES, SURVIVORS = range(M, 13 * M, M), b"Y" * LENGTH


def case() -> str | None:
    with Cluster(gateways=2, capacity=[100 * M] * 6, tcp=not IS_UNIX) as c:
        port, popen = c.port + 3, subprocess.Popen
        run("nft add table ip t")
        run("nft add chain ip t mark_g0 { type filter hook output priority 0 ; }")
        run("nft add chain ip t cut { type filter hook output priority 1 ; }")
        run(f"nft add rule ip t mark_g0 meta skgid {GROUP} ct mark set 1")
        c.sh("volume", "create", "v", "--size", "16M")
        c.edit("g0", lambda text: FENCED + text.replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        with patch("subprocess.Popen", lambda words, **options: popen(words, group=GROUP, **options)):
            restart_cleanly(c, "g0")
        uri, others_uri = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        if IS_UNIX:
            guest = Guest(c, uri)
        else:
            guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        survivor = Nbd(others_uri)
        assert not survivor.write(0, SURVIVORS)
        guest.write([0], 4096)
        assert not any(guest.carry_on(c))

        # Short packets still pass for a moment, so the cut falls between the rounds.
        links = f"nft add rule ip t cut ct mark 1 tcp dport {c.port + (0 if IS_UNIX else 10)}-{c.port + 15} tcp dport != {port}"
        run(f"{links} meta length > 3000 drop")
        c.pause("g0")
        guest.write(PLACES, LENGTH)
        time.sleep(0.2)
        c.resume("g0")
        time.sleep(0.7)
        run(f"{links} drop")
        IS_UNIX or run(f"{there} ip link set far down")
        c.kill("qemu")
        IS_UNIX or fence(c)
        if IS_CONTROL:
            run("nft flush chain ip t cut")
        time.sleep(WAIT)

        say("the survivor reads the dead guest's data at", sum(survivor.read(it, 1) == b"X" for it in PLACES), "places")
        survivor.write_many(PLACES, SURVIVORS)
        assert all(survivor.read(it, LENGTH) == SURVIVORS for it in PLACES)
        run("nft flush chain ip t cut")
        end = time.time() + 20
        while time.time() < end:
            if lost := sum(survivor.read(it, LENGTH) != SURVIVORS for it in PLACES):
                return f"a guest that had been dead for {WAIT} s has undone {lost} of {len(PLACES)} acknowledged writes"
            time.sleep(0.5)


main(case)
