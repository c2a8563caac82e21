"""The set-up of two scripts: full disks, and a volume whose blocks of 64 KiB were written in part beside a reader."""

import time

from outcome import playing
from rig import Cluster, M, Nbd

BLOCK, BLOCKS = 64 << 10, 1024


def cluster():
    return Cluster(gateways=2, capacity=[32 * M] * 6, gateway_toml="wait_for_room_seconds = 1")


def full_volume(c, has_reader):
    """Returns the URI of a volume in sole mode, whose first BLOCKS blocks each begin with 8 KiB of "d"."""
    uri = c.volume("v", "512M", "--block-size", "64K")
    guest = Nbd(uri)
    if has_reader:
        Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 512)
    guest.write_many([index * BLOCK for index in range(BLOCKS)], b"d" * 8192)
    if has_reader:
        c.sh("volume", "detach", "v", "--node", "g1")
    time.sleep(1)
    end = BLOCKS * BLOCK
    while not guest.write(end, b"f" * M):
        end += M
    return uri


def run(main):
    with playing():
        main()
