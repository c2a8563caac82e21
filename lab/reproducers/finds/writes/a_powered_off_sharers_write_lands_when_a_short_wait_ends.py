#!/usr/bin/env python3
"""A sharer's host is powered off while its write waits for 12 s. The write then undoes a survivor's (P1, P78).

What a survivor writes must win once the host is fenced by `volume detach`. There is no proxy.
The manager is stopped, and a real QEMU writes one place until its share of the log is used up. Its link goes down, and
it dies. 8 s later the manager starts, and the survivor overwrites that place. In the control the survivor waits for 20 s.
It needs a network namespace of its own.
"""

import re
import time

from a_powered_off_sharers_write_waits_for_ever_behind_a_proxy import (
    FENCED,
    NEAR,
    guest_on_its_own_host,
    run,
)
from rig import Cluster, M, Nbd, say
from writes_kit import IS_CONTROL, fence, main, restart_cleanly

SIZE, SURVIVORS = 2 * M, b"Y" * 4096


def case() -> str | None:
    with Cluster(gateways=2, capacity=[100 * M] * 6, tcp=True) as c:
        port = c.port + 3
        c.sh("volume", "create", "v", "--size", "16M")
        uri, others_uri = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        c.edit("g0", lambda text: FENCED + text.replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
        restart_cleanly(c, "g0")
        c.wait(lambda: c.log("g0").count("serving v") > 1)
        guest, there = guest_on_its_own_host(c, re.sub("//[^/]*", f"//{NEAR}:{port}", uri))
        survivor = Nbd(others_uri)
        guest.write([0], 4096)
        assert not any(guest.carry_on(c)) and not survivor.write(8 * M, SURVIVORS)
        time.sleep(1)

        c.kill("manager")
        while guest.is_at_rest():
            guest.write([0], SIZE)
            end = time.time() + 2
            c.wait(lambda end=end: guest.is_at_rest() or time.time() > end)
        run(f"{there} ip link set far down")
        c.kill("qemu")
        time.sleep(20 if IS_CONTROL else 8)
        c.start("manager")
        c.wait(lambda: "health" in c.sh("status", "--json", check=False))
        fence(c)

        places = range(0, SIZE, SIZE // 8)
        assert not any(survivor.write(place, SURVIVORS) for place in places)
        say("the survivor's writes are acknowledged")
        c.wait(lambda: c.metric(0, "requests_in_progress") == 0)
        if lost := sum(survivor.read(place, 4096) != SURVIVORS for place in places):
            return f"a guest whose host had been off for 8 s has undone {lost} acknowledged writes"


main(case)
