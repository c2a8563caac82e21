#!/usr/bin/python3
"""An admin backs a running guest up with `export --live` while the disks are full. Nobody has asked for a snapshot.

The guest's overwrites must go on (P35). There is no room for both versions, so the export must fail and say why.
With `control` nothing is exported.
"""

import subprocess

from history_kit import IS_CONTROL, fill, run
from rig import Cluster, M, Nbd, verdict


def main() -> None:
    with Cluster(capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 2") as c:
        guest = Nbd(c.volume("v", "256M"))
        fill(guest)
        command = ["true"] if IS_CONTROL else ["stonework", "volume", "export", "v", "-", "--live"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=c.env()) as export:
            assert export.stdout and (IS_CONTROL or export.stdout.read(M) == b"f" * M)
            errno = next(filter(None, (guest.write(index * M, b"o" * M) for index in range(16))), 0)
            said = export.communicate()[1]
        assert errno or IS_CONTROL or export.returncode == 1 and b"needs its space" in said, said
        verdict(errno, f"an overwrite fails with errno {errno} during a live export")


run(main)
