"""Reading an attached snapshot "needs neither the manager nor the log" (SNAPSHOTS.md, P79).

The manager has been restarted at some time. While the reader's gateway g1 is cut off from it, the admin detaches the
volume itself from g0. The snapshot is still attached, and all servers are up.

With `exports`, there is no restart and no detach. Instead, the snapshot is exported 65 times, as by hourly back-ups.
With `control`, g1 is cut off just the same, but the admin does nothing.
"""

import sys

from rig import M, Nbd, say
from snapshots_kit import Site, main, within


def case(control: bool) -> str | None:
    data, exports = b"a" * M, "exports" in sys.argv
    with Site(gateways=2, capacity=[128 * M] * 6) as site:
        assert Nbd(site.volume("web", "16M")).write(0, data) == 0
        site.sh("snap", "create", "web@monday")
        if not exports:
            site.kill("manager")
            site.start("manager")
        site.sh("status", "--wait-ok", 30)
        reader = Nbd(site.attach("web@monday", 1))
        assert reader.read(0, M) == data

        # The pause stands for the cut. The gateway's poll that is under way is used up by an unrelated change.
        site.pause("g1")
        site.sh("volume", "limit", "web", "--iops", "100k")
        site.sh("status", "--wait-ok", 30)
        if exports and not control:
            for _ in range(65):
                site.sh("volume", "export", "web@monday", f"{site.d}/image", "--overwrite")
        elif not control:
            site.sh("volume", "detach", "web")
        assert site.ask("snap", "ls", "web")[0]["attachments"]
        site.sh("status", "--wait-ok", 30)
        site.kill("manager")
        site.resume("g1")

        outcome = within(20, lambda: reader.read(0, M) == data)
        say("the read:", outcome)
        return None if outcome is True else f"a read of the attached snapshot: {outcome}"


main(case)
