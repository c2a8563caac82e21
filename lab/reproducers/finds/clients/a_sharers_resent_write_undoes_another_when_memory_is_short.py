"""A sharer's write that QEMU sends again takes effect twice, and undoes another sharer's acknowledged write (P78, P79).

All settings are the defaults. A QEMU on gateway g0 writes X to a shared volume, from a sector that does not begin a
block of 4 KiB, as on a disk whose partition begins at sector 63. Other guests of that host have used up the gateway's
room for requests (their processes are paused with reads in flight), so the write is served in parts.
The sharer on g1 reads X. Then g0 is killed, the sharer on g1 writes Y, which is acknowledged, and g0 starts again.
QEMU sends its write again. It may be shut out, but Y must stay.

With `control`, all is the same but that the write begins at sector 64.
"""

import time

from clients_common import IS_CONTROL, judge, qemu_io
from doubts import is_shut_out
from rig import READ, Cluster, M, Nbd, say

OFFSET = (64 if IS_CONTROL else 63) * 512
X, Y = b"X" * 512, b"Y" * 512


def main():
    with Cluster(gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "64M")
        uri, other = c.attach("v", 0, "--mode", "shared"), Nbd(c.attach("v", 1, "--mode", "shared"))
        assert other.write(0, b"A" * M) == 0

        # Each neighbour has 16 reads of up to 1 MiB in flight, as a QEMU may, and does not take the replies just now.
        neighbours = [Nbd(c.volume(f"n{index}", "16M")) for index in range(64)]
        for number, neighbour in enumerate(neighbours):
            length = M if number < 8 else M // 8
            neighbour.s.sendall(b"".join(Nbd.head(READ, index * M, length, index) for index in range(16)))
            time.sleep(0.02)
        time.sleep(1)

        qemu = qemu_io(uri, f"write -P {X[0]} {OFFSET} 8M")
        try:
            end = time.time() + 60
            while other.read(OFFSET, 512) != X:
                assert time.time() < end, "the write did not begin"
            c.kill("g0")
            assert qemu.poll() is None, "the write had ended before the kill"
            assert other.write(OFFSET, Y) == 0 and other.read(OFFSET, 512) == Y
            say("the other sharer has read X, and its write of Y is acknowledged")
            c.start("g0")
            c.wait(lambda: qemu.poll() is not None or is_shut_out(c), 90)
            time.sleep(3)  # QEMU tries again meanwhile.
        finally:
            qemu.kill()
        found = other.read(OFFSET, 512)
        say("the sector reads", found[:8])
        return found != Y


judge(main, "a write that was sent again took effect twice, and undid another sharer's acknowledged write")
