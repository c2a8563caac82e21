"""A guest's host is cut off from the manager and two servers, while a trim of whole blocks, a later write to one of them and a large write elsewhere are in flight.
A snapshot is taken meanwhile, so the steward closes the log, and another volume fills the disks. The cut then heals.

The writes may be refused, since the snapshot keeps their blocks. But the trim gets ENOSPC too, although it has long taken effect.

    control   the small write goes to a block beside the trim
"""

import os
import sys

sys.path.append(os.path.join(os.path.dirname(__file__), "..", "suspects"))
import time

from rig import TRIM, WRITE, M, Nbd, say
from suspects_kit import ENOSPC, IS_CONTROL, Wired


def play(c):
    guest = Nbd(c.volume("disk", "8M"))
    assert not guest.write(0, b"o" * 8 * M)
    other = Nbd(c.volume("other", "1G", g=1))
    c.wait_ok()

    c.cut(("g0", "manager"), ("g0", "s0"), ("g0", "s1"))
    guest.s.sendall(guest.head(TRIM, 0, 8192, 1))
    time.sleep(0.3)
    guest.s.sendall(guest.head(WRITE, 8192 if IS_CONTROL else 4096, 4096, 2) + b"n" * 4096)
    time.sleep(0.3)
    guest.s.sendall(guest.head(WRITE, M, 6 * M, 3) + b"n" * 6 * M)
    time.sleep(0.3)
    c.sh("snap", "create", "disk@now")

    end = 0
    for size in (M, 64 << 10, 4096):
        while not (errno := other.write(end, b"x" * size)):
            end += size
        assert errno == ENOSPC
    say(f"the disks are full after {end / M:.1f} MiB")

    c.heal()
    errors = {cookie: errno for errno, cookie in (guest.reply() for _ in range(3))}
    say(f"the trim's error is {errors[1]}, and the writes' are {errors[2]} and {errors[3]}; the first block begins with", guest.read(0, 4))
    return errors[1]


try:
    with Wired(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 2") as cluster:
        errno = play(cluster)
except (AssertionError, OSError, EOFError) as error:
    print("could not set the case up:", repr(error), flush=True)
    os._exit(2)
print(f"BUG: a trim of two whole blocks failed with errno {errno}" if errno else "ok: the trim succeeded", flush=True)
os._exit(int(bool(errno)))
