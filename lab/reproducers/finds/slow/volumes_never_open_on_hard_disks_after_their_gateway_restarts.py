"""Closes that share slow disks must end (P7, P9, P22, P45).

No server is down or lies, no admin acts, and all settings are the defaults.

1. Five guests make 2,400 small writes each, and their gateway is killed.
2. Each operation of a disk takes 20 ms from now on, as on a busy hard disk, so the logs take 240 s to close. The gateway restarts.
3. Every guest's read must end.

With `--control` the manager has `holder_grace_seconds = 3600`, so that it does not interrupt the closes.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Nbd, say
from slow_kit import IS_CONTROL, SlowCluster, admin, main, pattern, within

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "600"))
VOLUMES = 5


def write(uri):
    disk = Nbd(uri)
    for block in range(2400):
        assert not disk.write(block % 64 * 8192, pattern(block % 64, 4096))


def read(uri):
    data = within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, 4096))
    assert data in (None, pattern(0, 4096))
    say("read" if data else "not read")
    return data


def play():
    toml = "holder_grace_seconds = 3600" * IS_CONTROL
    with SlowCluster(toml) as c, ThreadPoolExecutor(VOLUMES) as pool:
        uris = [c.volume(f"v{index}", "40G") for index in range(VOLUMES)]
        list(pool.map(write, uris))
        c.kill("g0")
        c.disks("seek", 20000)
        c.start("g0")
        say("the gateway has restarted")
        time.sleep(1)
        hung = list(pool.map(read, uris)).count(None)
        deposed = c.log("manager").count("deposes a holder")
        say(admin(c, "status")[1])
        if hung:
            return f"{hung} of {VOLUMES} reads have no answer in {PATIENCE_SECONDS} s; closers were deposed {deposed} times"


main(play)
