#!/usr/bin/env python3
"""A remote QEMU with `werror=stop` has stopped, since it lost its connection with a write in doubt. Its gateway crashes,
and it tries to back its disk up (`drive-backup`, as `virsh backup-begin` does). When it is continued, it must not undo
another sharer's acknowledged write (P1, P78). The disk has LUKS, or with `regrouped` is raw. The control makes no back-up.
With `same`, the gateway does not crash.
"""

import sys

from muting_proxy import Proxy
from rig import Cluster, M
from tls import expect_proxies
from tunnel import Tunnel
from writes_kit import IMPATIENT, IS_CONTROL, LUKS, Guest, encrypt, main, succeeds

IS_REGROUPED = "regrouped" in sys.argv
DRIVER = "raw" if IS_REGROUPED else LUKS
STARTS = (0, 8 * M) if IS_REGROUPED else (0,)
RUN = 4096 * 20


def crash(c: Cluster) -> None:
    openings = c.log("g0").count("(Shared)")
    c.kill("g0")
    c.start("g0")
    c.wait(lambda: c.log("g0").count("(Shared)") > openings)


def case() -> str | None:
    with Cluster(gateways=2, tcp=True) as c:
        expect_proxies(c)
        c.sh("volume", "create", "v", "--size", "32M")
        uri, others_uri = (c.attach("v", gateway, "--mode", "shared") for gateway in (0, 1))
        if DRIVER == LUKS:
            encrypt(c, others_uri)

        def holds(letter: str, offset: int) -> bool:
            return succeeds(others_uri, DRIVER, f"read -q -P {ord(letter)} {offset} 4k")

        tunnel = Tunnel(uri)
        proxy = Proxy(tunnel.port, spared=int(DRIVER == LUKS))
        proxied_uri = tunnel.uri.replace(f":{proxy.port}/", f":{proxy.listener.getsockname()[1]}/")
        guest = Guest(c, proxied_uri, f"format={DRIVER},werror=stop,{IMPATIENT}")
        for start in STARTS:
            if IS_REGROUPED:
                guest.write(range(start, start + RUN, 4096), 4096)
            else:
                guest.write([start], 3 * M)
            c.wait(lambda start=start: holds("X", start + (0 if IS_REGROUPED else M)))
            assert holds("X", start) and succeeds(others_uri, DRIVER, f"write -q -P {ord('Y')} {start} 4k")

        proxy.cut()
        c.wait(guest.is_stopped)
        if "same" not in sys.argv:
            crash(c)
            proxy.cut()
        if not IS_CONTROL:
            guest.try_to_back_up(c)
        for _ in range(3):
            guest.ask("cont")
            c.wait(guest.is_at_rest)
        return None if all(holds("Y", start) for start in STARTS) else "a write took effect twice, over an acknowledged one"


main(case)
