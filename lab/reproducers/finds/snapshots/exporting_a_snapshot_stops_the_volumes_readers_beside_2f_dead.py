"""Having a snapshot attached "does not affect the volume's users" (SNAPSHOTS.md), and a volume with no writer is readable
with 2f servers down (P19).

Two servers are down, and the manager knows it. A guest reads the volume while one of its snapshots is exported. It is the
65th attachment of the volume or its snapshots that ends. With `control`, there have been no earlier exports.
"""

from rig import M, Nbd
from snapshots_kit import Site, main, within


def case(control: bool) -> str | None:
    data = b"a" * M
    with Site(capacity=[128 * M] * 6) as site:
        assert Nbd(site.volume("web", "4M")).write(0, data) == 0
        site.sh("volume", "detach", "web")
        site.sh("snap", "create", "web@monday")
        export = ("volume", "export", "web@monday", f"{site.d}/image", "--overwrite")
        for _ in range(0 if control else 60):
            site.sh(*export)
        reader = Nbd(site.attach("web", 0, "--mode", "read-only"))
        assert reader.read(0, M) == data
        site.sh("status", "--wait-ok", 30)

        site.kill("s0")
        site.kill("s1")
        site.wait(lambda: len(site.servers_up()) == 4)
        for _ in range(8):
            site.sh(*export)
            if (outcome := within(20, lambda: reader.read(0, M) == data)) is not True:
                return f"after an export of the snapshot, a read of the volume: {outcome}"
        return None


main(case)
