"""Once `volume resize` has succeeded, "a client sees the new size when it next connects" (its help).

There is no fault. The volume is grown several times, and a client connects after each.
With `control`, the client waits for a second first.
"""

import time

from rig import M, Nbd
from snapshots_kit import Site, main


def case(control: bool) -> str | None:
    with Site(capacity=[128 * M] * 6) as site:
        uri = site.volume("web", "16M")
        assert Nbd(uri).write(0, b"a" * 4096) == 0
        sizes, stale = range(17 * M, (27 if control else 117) * M, M), 0
        for size in sizes:
            site.sh("volume", "resize", "web", "--size", size)
            time.sleep(control)
            client = Nbd(uri)
            stale += client.size != size
            client.s.close()
        return f"after {stale} of {len(sizes)} resizes, the next client got the old size" if stale else None


main(case)
