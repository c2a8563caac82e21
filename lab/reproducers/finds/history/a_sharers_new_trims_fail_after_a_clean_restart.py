#!/usr/bin/python3
"""A sharer trims one block before its gateway's clean restart, and again after it. It then trims larger ranges around that block.

It has never sent those, so none can be a second copy, and none may fail (P22, P30). With `control` the gateway is not restarted.
"""

from history_kit import IS_CONTROL, restart_gateway, run
from rig import FLUSH, Cluster, M, Nbd, verdict


def main() -> None:
    with Cluster(capacity=[32 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uri = c.attach("v", 0, "--mode", "shared")
        guest = Nbd(uri)
        assert not guest.trim(4096, 4096)
        if not IS_CONTROL:
            guest = restart_gateway(c, uri)
        guest.trim(4096, 4096)

        failures = 0
        for mebibytes in range(1, 17):
            guest.s.sendall(guest.head(FLUSH, 0, 0))
            assert not guest.reply()[0]
            failures += bool(guest.trim(0, mebibytes * M))
        verdict(failures, f"{failures} of 16 new trims fail")


run(main)
