"""`can-stop` and `--wait-ok` must not count a server whose disk has stopped answering (P28, P30, P104).

Needs root. No server lies.

1. The file system of s0 is frozen, so its writes hang, as those to a dying disk do. The guest goes on with small writes.
2. After 30 s the admin asks `can-stop s1`, and stops s1 if that succeeds.
3. The guest's next write must end.

With `control` nothing is frozen.
"""

import os
import subprocess
import time

from disks_kit import (
    IS_CONTROL,
    MountedCluster,
    admin,
    enter_mount_namespace,
    main,
    pattern,
    stop,
    within,
)
from rig import M, Nbd, say

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "65"))


def play():
    with MountedCluster("ext4", 400 * M, mounted=[0], capacity=[256 * M] * 6) as c:
        uri = c.volume("v", "32M")
        disk = Nbd(uri)
        assert not disk.write(0, pattern(0, 8 * M))
        c.sh("status", "--wait-ok", 60)
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "-f", c.mounts[0]], check=True)
        end, block = time.time() + int(os.environ.get("HUNG", "30")), 0
        while time.time() < end:
            block += 1
            assert not disk.write(block % 8192 * 4096, pattern(block, 4096))
            if block % 50 == 0:
                assert not disk.write(16 * M, pattern(block, M))
            time.sleep(0.1)

        say(admin(c, "status")[1])
        code, words = admin(c, "server", "can-stop", "s1")
        say("can-stop:", code, words)
        if code:
            return None
        stop(c, "s1")
        if within(PATIENCE_SECONDS, uri, lambda disk: disk.write(0, bytes(4096))) is None:
            return f"`can-stop s1` succeeded, and once s1 is stopped a write has no answer in {PATIENCE_SECONDS} s"


enter_mount_namespace()
main(play)
