"""Space that is promised to a volume must outlast another program that fills the file system, and a restart (P75, P35, P30).

Needs root. Servers s0 and s1 each have a tmpfs of their own (with `ext4`, a loop device).

1. An older volume is written, then the guest's. The older one is deleted, and the servers give its space back, which leaves
   a hole in the middle of their files of slots.
2. Another program takes all the free space of the two file systems. The guest overwrites all its data twice, which works.
3. The two servers are restarted in turn, by `can-stop` and SIGTERM.
4. The guest writes new blocks until it gets ENOSPC, and must then still be able to overwrite.

With `control` step 3 is left out.
"""

import os
import sys
import time

from disks_kit import (
    IS_CONTROL,
    MountedCluster,
    admin,
    enter_mount_namespace,
    fill_file_system,
    main,
    pattern,
    servers,
    stop,
    within,
)
from rig import M, Nbd, say

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "70"))
OLDER_BYTES, DATA_BYTES = 400 * M, 150 * M


def write_all(disk, tag, length=DATA_BYTES):
    """The first error, or 0."""
    data = pattern(tag, M)
    return next(filter(None, (disk.write(offset, data) for offset in range(0, length, M))), 0)


def grow_and_overwrite(disk):
    offset = DATA_BYTES
    while not disk.write(offset, b"n" * M):
        offset += M
    say(f"ENOSPC after {offset >> 20} MiB")
    return write_all(disk, 3)


def play():
    kind = "ext4" if "ext4" in sys.argv else "tmpfs"
    with MountedCluster(
        kind, 240 * M, mounted=[0, 1], capacity=[180 * M] * 6, gateway_toml="wait_for_room_seconds = 1"
    ) as c:
        taken = lambda index: os.stat(f"{c.d}/disk{index}/slots-0").st_blocks * 512
        assert not write_all(Nbd(c.volume("older", "4G")), "older", OLDER_BYTES)
        assert not write_all(Nbd(c.volume("v", "4G")), 0)
        before = taken(0)
        # A holder that has just been writing may borrow the space that is freed, and the servers would then keep it.
        c.sh("volume", "detach", "v")
        c.sh("volume", "delete", "older", "--force", "--purge")
        c.wait(lambda: max(taken(0), taken(1)) < before - 32 * M)
        uri = c.attach_unchanged("v")
        time.sleep(1)

        for point in c.mounts:
            fill_file_system(point)
        time.sleep(3)
        assert not any(write_all(Nbd(uri), tag) for tag in (1, 2))
        say(f"overwrites work on the full file systems; s0 has {taken(0) >> 20} MiB for slots")

        for name in ("s0", "s1") * (not IS_CONTROL):
            say(c.sh("server", "can-stop", name, "--wait", 30))
            stop(c, name)
            c.start(name)
            time.sleep(1)

        errno = within(PATIENCE_SECONDS, uri, grow_and_overwrite)
        say(c.sh("server", "list"))
        say(admin(c, "status")[1])
        assert len(c.servers_up()) == 6
        if errno != 0:
            outcome = f"error {errno}" if errno else f"no answer in {PATIENCE_SECONDS} s"
            return f"a write gets {outcome}, though s0 uses only {servers(c)['s0']['used_bytes'] >> 20} of the {taken(0) >> 20} MiB that it owns"


enter_mount_namespace()
main(play)
