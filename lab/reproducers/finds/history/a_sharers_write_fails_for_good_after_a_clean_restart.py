#!/usr/bin/python3
"""A sharer zeroes one sector and flushes, again and again, as a program does that clears its slot on a shared disk.

Its gateway is restarted cleanly while nothing is in flight. That must cost no error (P22, P30, P45), and GUESTS.md allows
a look-alike only one. The guest sees each error, as with `werror=report`. With `control` the gateway is not restarted.
"""

from history_kit import IS_CONTROL, restart_gateway, run
from rig import FLUSH, WRITE, Cluster, Nbd, say, verdict

ATTEMPTS = 1500


def clear_slot(guest: Nbd) -> int:
    """Flushes and then writes, as a barrier does, and returns the write's errno."""
    guest.s.sendall(guest.head(FLUSH, 0, 0))
    assert not guest.reply()[0]
    guest.s.sendall(guest.head(WRITE, 0, 512) + bytes(512))
    return guest.reply()[0]


def main() -> None:
    with Cluster() as c:
        c.sh("volume", "create", "v", "--size", "16M")
        uri = c.attach("v", 0, "--mode", "shared")
        guest = Nbd(uri)
        assert not any(clear_slot(guest) for _ in range(3))
        if not IS_CONTROL:
            guest = restart_gateway(c, uri)
        failures = 0
        while failures < ATTEMPTS and clear_slot(guest):
            failures += 1
        say(failures, "writes in a row have failed")
        verdict(failures > 1, f"a sharer's new write fails {failures} times in a row")


run(main)
