#!/usr/bin/env python3
"""Under 0.2.0, `qemu-io` runs out of space on a shared volume, and quits. Room is made. No guest is stopped, or even running.

The cluster is upgraded as CHANGELOG.md says. A new client discards the volume, reads it, and writes 600 blocks, as `mkfs`
would. Nobody else writes, so none may fail (P22, P30). The control restarts everything without the upgrade.
$PREVIOUS is the directory of the programs of 0.2.0.
"""

import os
import subprocess
import sys

from rig import M, Nbd
from writes_kit import (
    main,
    require_previous_release,
    sharers_beside_a_hog,
    small_cluster,
)

NEW_PATH = os.environ["PATH"]


def case() -> str | None:
    os.environ["PATH"] = os.environ["PREVIOUS"] + os.pathsep + NEW_PATH
    with small_cluster() as c:
        uri = sharers_beside_a_hog(c)[0]
        copy = subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 20M", uri], capture_output=True, text=True, check=False)
        assert "No space" in copy.stdout + copy.stderr
        c.sh("volume", "delete", "hog", "--force")
        probe = Nbd(uri)
        c.wait(lambda: probe.write(128 * M, b"p" * (12 * M)) == 0)

        nodes = list(c.p)
        for name in reversed(nodes):
            c.p[name].terminate()
            assert c.p[name].wait() == 0
        if "--control" not in sys.argv:
            os.environ["PATH"] = NEW_PATH
        for name in nodes:
            c.start(name)
        c.wait(lambda: c.log("g0").count("serving v") > 1)

        guest = Nbd(uri)
        assert guest.trim(0, 32 * M) == 0 and guest.read(0, 4 * M) == bytes(4 * M)
        failed = sum(guest.write(block * 4096, b"n" * 4096) != 0 for block in range(600))
        return f"{failed} of a new client's 600 writes got EIO after the upgrade" if failed else None


require_previous_release()
main(case)
