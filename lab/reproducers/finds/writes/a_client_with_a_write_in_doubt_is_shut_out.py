#!/usr/bin/env python3
"""A real QEMU with `werror=stop`, on a Unix socket, has a write of X in doubt when its gateway crashes (P79).

Another sharer reads X and writes Y. QEMU stops, tries a back-up job and a migration, and is continued. Y must stay.
`status` and `volume show` must name its process, and their advice must give a new QEMU its disk. With `guest`, the
attachment was made with `--guest`, so that needs no admin. With `restart`, the gateway is restarted cleanly three
times under such writes, and nobody may be shut out or get an error (P196). With `remote`, a gateway whose clients
may be on other hosts must refuse `--mode shared`.
"""

import re
import sys

from doubts import is_shut_out, unless_refused
from rig import Cluster, M, Nbd
from tls import expect_proxies
from writes_kit import IMPATIENT, Guest, main, restart_cleanly

X, Y, IS_GUEST = b"X" * 4096, b"Y" * 4096, "guest" in sys.argv


def restart(c: Cluster, uri: str, other: Nbd) -> str | None:
    guest = Guest(c, uri, "format=raw,werror=stop")
    for first in range(0, 12 * M, 4 * M):
        guest.write(range(first, first + 4 * M, M // 4), M // 8)
        c.wait(lambda first=first: other.read(first, 4096) == X)
        restart_cleanly(c, "g0")
        c.wait(lambda: guest.is_at_rest() or is_shut_out(c))
        if any(guest.outcomes()):
            return f"a clean restart has cost a sharer its writes: {list(guest.outcomes())}"
    return None


def crash(c: Cluster, uri: str, other: Nbd) -> str | None:
    # The limit holds a sharer's reply back, and not its write.
    c.sh("volume", "limit", "v", "--bandwidth", "100K")
    restart_cleanly(c, "g0")
    c.attach("v", 0, "--mode", "shared")
    guest = Guest(c, uri, f"format=raw,werror=stop,{IMPATIENT}")
    guest.write([0], 12 * M)
    c.wait(lambda: other.read(0, 4096) == X)
    c.kill("g0")
    c.sh("volume", "limit", "v", "--bandwidth", "off")
    assert other.write(0, Y) == 0
    c.start("g0")
    c.wait(lambda: guest.is_stopped() and is_shut_out(c))

    advice = c.sh("volume", "show", "v").splitlines()[-1]
    assert f"process {c.p['qemu'].pid} " in advice and advice in c.sh("status", check=False), advice
    assert c.metric(0, "volumes_shut_out") == 1 and bool(unless_refused(uri)) == IS_GUEST
    guest.try_to_back_up(c)
    guest.ask("migrate", uri="exec:cat >/dev/null")
    c.wait(lambda: guest.ask("query-migrate")["status"] in ("failed", "completed"))
    if guest.ask("query-migrate")["status"] == "completed":
        return "a guest with a write in doubt has migrated"
    for _ in range(2):
        guest.ask("cont")
        c.wait(guest.is_at_rest)
    if other.read(0, 4096) != Y:
        return "a write took effect twice, over an acknowledged one"

    c.kill("qemu")
    if not IS_GUEST:
        assert not unless_refused(uri), "a restarted storage daemon could send the write again"
        uri = c.sh(*re.findall("`stonework (.*)`", advice)[0].split())
    guest = Guest(c, uri)
    guest.write([0], 4096)
    assert not any(guest.carry_on(c)) and other.read(0, 4096) == X
    c.wait(lambda: "shut out" not in c.sh("status", check=False))
    return None


def refuse_remote_sharers() -> str | None:
    with Cluster(tcp=True) as c:
        expect_proxies(c, "")
        c.sh("volume", "create", "v", "--size", "16M")
        said = c.sh("volume", "attach", "v", "--mode", "shared", check=False)
        is_refused = "error" in said and "sharers_are_fenced" in said and "not attached" in c.sh("volume", "show", "v")
        return None if is_refused else f"a gateway takes remote sharers that nothing fences: {said}"


def case() -> str | None:
    if "remote" in sys.argv:
        return refuse_remote_sharers()
    with Cluster(gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uri, other = c.attach("v", 0, "--mode", "shared", *["--guest"] * IS_GUEST), Nbd(c.attach("v", 1, "--mode", "shared"))
        return (restart if "restart" in sys.argv else crash)(c, uri, other)


main(case)
