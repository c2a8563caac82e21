#!/usr/bin/env python3
"""Once `volume resize` has succeeded, "a client sees the new size when it next connects" (its help; journal 2134).

Before each resize, the link between the gateway and the manager is down for a second or so. All nodes run throughout, and the
link works again before the resize begins. In the control, the resize waits until the manager lists the gateway as up.
"""

import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Wired, main


def case():
    with Wired(capacity=[64 * M] * 6) as c:
        uri = c.volume("web", "16M")
        assert Nbd(uri).write(0, b"a" * 4096) == 0
        sizes, stale = range(17 * M, 25 * M, M), 0
        is_up = lambda: any(it["name"] == "g0" and it["up"] for it in c.ask("node", "list"))
        for index, size in enumerate(sizes):
            c.wait(is_up)
            c.cut(("g0", "manager"))
            time.sleep(1 + index / 8)
            c.heal()
            if IS_CONTROL:
                c.wait(is_up)
            c.sh("volume", "resize", "web", "--size", size)
            client = Nbd(uri)
            stale += client.size != size
            client.s.close()
        return f"after {stale} of {len(sizes)} resizes, the next client got the old size" if stale else None


main(case)
