"""A close that is only slow must end, also while a snapshot waits for it (P7, P22, P45, P118, P143).

No server is down or lies, and all settings are the defaults.

1. A guest makes 2,400 small writes, one after the other, and its gateway is killed.
2. Each operation of a disk takes 20 ms from now on, so the log takes about 50 s to close. The gateway restarts.
3. The admin asks for a snapshot.
4. The guest's read must end.

With `--control` no snapshot is asked for.
"""

import os
import time

from rig import Nbd, say
from slow_kit import IS_CONTROL, SlowCluster, admin, main, pattern, within

PATIENCE_SECONDS = int(os.environ.get("PATIENCE", "130"))


def play():
    with SlowCluster() as c:
        uri = c.volume("v", "40G")
        disk = Nbd(uri)
        for block in range(2400):
            assert not disk.write(block % 64 * 8192, pattern(block % 64, 4096))
        c.kill("g0")
        c.disks("seek", 20000)
        c.start("g0")
        say("the gateway has restarted")
        time.sleep(2)
        if not IS_CONTROL:
            say(admin(c, "snap", "create", "v@nightly", "--wait", 1))
        data = within(PATIENCE_SECONDS, uri, lambda disk: disk.read(0, 4096))
        deposed = c.log("manager").count("deposes a holder")
        say("read" if data else "not read", admin(c, "status")[1])
        if data is None:
            return f"a read has no answer in {PATIENCE_SECONDS} s, and the closer was deposed {deposed} times"
        assert data == pattern(0, 4096)


main(play)
