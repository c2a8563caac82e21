#!/usr/bin/env python3
"""Once `volume resize` has succeeded, "a client sees the new size when it next connects" (its help).

The manager is restarted before each resize. The gateway runs throughout, but has yet to call the new manager.
In the control, the resize waits until the manager lists the gateway as up.
"""

import time

from rig import M, Nbd
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    with Site(capacity=[64 * M] * 6) as site:
        uri = site.volume("web", "16M")
        assert Nbd(uri).write(0, b"a" * 4096) == 0
        sizes, stale = range(17 * M, 25 * M, M), 0
        for size in sizes:
            site.kill("manager")
            time.sleep(2)  # The gateway calls ever more seldom.
            site.start("manager")
            site.wait(lambda: site.run("volume", "list")[0] == 0)
            if control:
                site.wait(lambda: any(it["name"] == "g0" and it["up"] for it in site.ask("node", "list")))
            site.sh("volume", "resize", "web", "--size", size)
            client = Nbd(uri)
            stale += client.size != size
            client.s.close()
        return f"after {stale} of {len(sizes)} resizes, the next client got the old size" if stale else None


main(case)
