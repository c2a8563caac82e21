"""What the scripts beside this file share."""

import select
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress

from rig import Cluster, M, Nbd

IS_CONTROL = "control" in sys.argv[1:]


def run(main: Callable[[], None]) -> None:
    """Plays a case. An exception means that it could not be set up."""
    try:
        main()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)


def fill(guest: Nbd, end: int = 0) -> int:
    """Writes new blocks from `end` on until the disks are full, and returns where they end."""
    for length in M, 64 << 10:
        while not guest.write(end, b"f" * length):
            end += length
    return end


def is_answered(guest: Nbd, seconds: float) -> bool:
    """Whether a reply begins to arrive in that time."""
    return bool(select.select([guest.s], [], [], seconds)[0])


def restart_gateway(c: Cluster, uri: str) -> Nbd:
    """Stops g0 cleanly, starts it, and connects again."""
    c.p["g0"].terminate()
    assert c.p["g0"].wait() == 0
    c.start("g0")
    guests: list[Nbd] = []

    def reconnects() -> bool:
        with suppress(OSError, EOFError):
            guests.append(Nbd(uri))
        return bool(guests)

    c.wait(reconnects)
    return guests[0]
