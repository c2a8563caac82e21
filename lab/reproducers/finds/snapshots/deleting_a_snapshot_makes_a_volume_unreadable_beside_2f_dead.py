"""With 2f servers down, a cleanly detached volume is readable (P19).

Two servers fall silent, as in a power cut. Before the manager has missed them, an old snapshot is deleted.
With `reader`, a guest is already reading the volume. With `control`, no snapshot is deleted.
"""

import sys

from rig import M, Nbd
from snapshots_kit import Site, main, within


def case(control: bool) -> str | None:
    data = b"a" * M
    with Site(capacity=[128 * M] * 6) as site:
        assert Nbd(site.volume("web", "4M")).write(0, data) == 0
        site.sh("volume", "detach", "web")
        for name in ("monday", "tuesday"):
            site.sh("snap", "create", f"web@{name}")

        def read() -> bool:
            return Nbd(site.attach("web", 0, "--mode", "read-only")).read(0, M) == data

        assert "reader" not in sys.argv or read()
        site.sh("status", "--wait-ok", 30)

        site.pause("s0", "s1")
        if not control:
            site.run("snap", "rm", "web@monday", "--wait", 5)
        site.wait(lambda: len(site.servers_up()) == 4)
        outcome = within(20, read)
        return None if outcome is True else f"a read of the volume: {outcome}"


main(case)
