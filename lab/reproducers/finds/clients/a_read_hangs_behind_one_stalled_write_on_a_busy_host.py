"""With 2f servers down, a QEMU with ONE stalled write can no longer read, if its host has a few other guests (P19, P90).

All settings are the defaults. Ten guests share a gateway, and two servers are killed, so writes wait. Nine of the guests
have 15 writes of 1 MiB in flight each. The tenth sends one write of 1 MiB, and then reads 4 KiB. That read must end.

With `full`, no server is down. The disks are full, and `wait_for_room_seconds` is long, as GUESTS.md suggests (P35).
With `control`, the nine other guests are idle.
"""

import select
import sys
import time

from clients_common import IS_CONTROL, judge, qemu_io
from rig import Cluster, M, Nbd, say

IS_FULL = "full" in sys.argv


def fill(c):
    """Writes until a write waits for room."""
    filler = Nbd(c.volume("filler", "1G"), timeout=15)
    try:
        for offset in range(0, 1024 * M, M // 4):
            assert filler.write(offset, b"f" * (M // 4)) == 0
    except TimeoutError:
        return filler
    raise AssertionError("the disks did not fill")


def main():
    options = {"capacity": [128 * M] * 6, "gateway_toml": "wait_for_room_seconds = 3600"} if IS_FULL else {}
    with Cluster(**options) as c:
        neighbours = [c.volume(f"n{index}", "64M") for index in range(9)]
        uri = c.volume("v", "64M")
        for each in [*neighbours, uri]:
            assert Nbd(each).write(0, b"A" * 4096) == 0
        if IS_FULL:
            _filler = fill(c)
        else:
            c.sh("status", "--wait-ok", "30")
            c.kill("s0")
            c.kill("s1")

        for index, neighbour in enumerate([] if IS_CONTROL else neighbours):
            c.p[f"qemu{index}"] = qemu_io(neighbour, *[f"aio_write {1 + 2 * it}M 1M" for it in range(15)], "aio_flush")
        time.sleep(3)
        guest = c.p["qemu"] = qemu_io(uri, "aio_write 1M 1M", "sleep 500", "read -P 65 0 4K", "aio_flush")
        began = time.time()
        if not select.select([guest.stdout], [], [], 65)[0]:
            say("another connection reads", Nbd(uri).read(0, 4))
            return True
        say(line := guest.stdout.readline().strip(), f"after {time.time() - began:.1f} s")
        assert line.startswith("read 4096/4096"), "the write did not wait"
        return False


judge(main, "a read has waited for 65 s behind a single waiting write")
