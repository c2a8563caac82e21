"""A guest's attachment is in the manager's back-up. Its volume then gets 65 incremental back-ups.

The manager is lost, and the gateway restarts before it is restored. A restore may lose only an attachment that is newer
than the back-up, so the guest's URI must open again (MANAGER, P44, P45, P85, P146). The control makes 3 back-ups.
"""

import os
import time

from rig import M, Nbd
from snapshots_kit import Site, main, within


def case(control: bool) -> str | None:
    with Site(capacity=[64 * M] * 6) as c:
        uri = c.volume("v", "8M")
        assert Nbd(uri).write(0, b"a" * 4096) == 0
        c.sh("snap", "create", "v@0")
        c.back_up()
        for day in range(3 if control else 65):
            c.sh("snap", "create", f"v@{day + 1}")
            c.sh("volume", "export-diff", f"v@{day + 1}", os.devnull, "--from-snap", day)
            c.sh("snap", "rm", f"v@{day}")

        c.pause("manager")
        c.kill("g0")
        c.start("g0")
        c.restore()
        for _ in range(20):
            outcome = within(10, lambda: Nbd(uri).read(0, 4096))
            if outcome == b"a" * 4096:
                return None
            time.sleep(0.5)
        return f"the guest has lost its disk: {outcome}; the attachments are {c.ask('volume', 'show', 'v')['attachments']}"


main(case)
