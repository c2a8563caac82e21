"""A volume fills the disks, and has a reader. Its writer then trims all the data, and 100 bytes of the hole behind them.

On full disks trims must go on (P35). With `control` the volume has no reader.
"""

import sys

from outcome import playing
from rig import Cluster, M, Nbd, say, verdict


def main():
    with Cluster(gateways=2, capacity=[24 * M] * 6, gateway_toml="wait_for_room_seconds = 1") as c:
        guest, end = Nbd(c.volume("v", "256M")), 0
        for size in (M, 64 << 10, 4096):
            while not guest.write(end, b"d" * size):
                end += size
        if "control" not in sys.argv:
            Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 512)
        assert guest.write(end, b"d" * 4096) == 28, "the disks are not full"
        errno = guest.trim(0, end + 100)
        say(f"the trim of {end + 100} bytes ended with errno {errno}, and the first byte is {guest.read(0, 1)}")
        verdict(errno, "a trim fails on full disks, and frees nothing")


with playing():
    main()
