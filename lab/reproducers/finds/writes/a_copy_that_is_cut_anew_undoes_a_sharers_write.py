#!/usr/bin/env python3
"""A QEMU with `werror=stop` loses its connection amid its writes of X. Another sharer reads X, and writes Y there.

QEMU gets no connection for its copy, so it stops. It is then continued three times, and Y must stay (P78).

  regrouped  Two runs of 20 adjacent writes were merged into two requests. QEMU now merges 32 at a time, and cuts a run in two.
  luks       One write went in pieces of 1 MiB, of which the first was acknowledged. QEMU now sends them all again.

With `crash`, the gateway's crash ends the connection. With `twice`, the gateway also crashes while the guest is stopped.
The control has runs of 16, or no LUKS, so that the copies are as the first ones were.
"""

import sys

from muting_proxy import Proxy
from rig import Cluster, M
from tls import expect_proxies
from tunnel import Tunnel
from writes_kit import IMPATIENT, IS_CONTROL, LUKS, Guest, encrypt, main, succeeds

IS_REGROUPED = "regrouped" in sys.argv
DRIVER = "raw" if IS_REGROUPED or IS_CONTROL else LUKS
STARTS = (0, 8 * M) if IS_REGROUPED else (0,)
RUN = 4096 * (16 if IS_CONTROL else 20)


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

        if "crash" in sys.argv:
            crash(c)
        proxy.cut()
        c.wait(guest.is_stopped)
        if "twice" in sys.argv:
            crash(c)
            proxy.cut()
        for _ in range(3):
            guest.ask("cont")
            c.wait(guest.is_at_rest)
        return None if all(holds("Y", start) for start in STARTS) else "a write took effect twice, over an acknowledged one"


main(case)
