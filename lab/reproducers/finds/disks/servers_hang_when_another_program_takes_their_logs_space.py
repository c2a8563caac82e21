"""Another program that fills a file system must not get the space that is promised to a log (P75, P35).

Needs root. Each server has a sparse ext4 of 100 GiB.

1. Some blocks of a volume are written once, and two sharers then keep overwriting them.
2. Another program takes all the free space of two of the file systems, and from then on whatever becomes free.
   The manager is down for the first 10 s of that, so that it cannot win the race by retiring the log.
3. The overwrites must go on, at the latest once the manager is back.

With `control` there is no other program. With `manager-up` the manager keeps running, and it mostly shows too.
"""

import os
import random
import sys
import threading
import time

from disks_kit import (
    IS_CONTROL,
    MountedCluster,
    admin,
    enter_mount_namespace,
    fill_file_system,
    main,
    server_metric,
    stop,
)
from rig import M, Nbd, say

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "80"))
HAS_OUTAGE = "manager-up" not in sys.argv
BLOCKS = 32768


def play():
    with MountedCluster("ext4", 100 << 30) as c:
        taken = lambda: os.stat(f"{c.d}/disk0/journal").st_blocks * 512 >> 20
        disk = Nbd(c.volume("v", "4G"))
        assert not any(disk.write(offset, b"o" * M) for offset in range(0, BLOCKS * 4096, M))
        c.sh("volume", "detach", "v")
        c._add_gateway(1, "", False)
        uris = [c.attach("v", g, "--mode", "shared") for g in (0, 1)]
        answered_at, errors = [time.time()], []

        def overwrite(uri):
            try:
                disk = Nbd(uri, timeout=None)
                while not (errno := disk.write(random.randrange(BLOCKS - 16) * 4096, os.urandom(65536))):
                    answered_at[0] = time.time()
                    time.sleep(0.002)
                errors.append(errno)
            except (OSError, EOFError):
                pass

        for uri in uris:
            threading.Thread(target=overwrite, args=[uri], daemon=True).start()
        c.wait(lambda: server_metric(c, 0, "log_bytes") > (2 if HAS_OUTAGE else 22) * M)
        before = taken()

        if HAS_OUTAGE:
            stop(c, "manager")
        end = time.time() + 20
        while not errors and (answered_at[0] < end and time.time() < answered_at[0] + PATIENCE_SECONDS):
            for point in c.mounts[:2] * (not IS_CONTROL):
                fill_file_system(point)
            if "manager" not in c.p and time.time() > end - 10:
                c.start("manager")
            time.sleep(0.01)
        say(f"the journal of s0 had {before} MiB, and now has {taken()}")
        say(admin(c, "status")[1])
        if errors or answered_at[0] < end:
            return f"an overwrite gets {f'error {errors[0]}' if errors else f'no answer in {PATIENCE_SECONDS} s'}"


enter_mount_namespace()
main(play)
