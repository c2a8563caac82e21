#!/usr/bin/python3
"""The manager is down, and the servers restart cleanly, one at a time and with their disks.

A running guest's reads must go on (P43, P9). With `control` no server restarts.
"""

import time

from history_kit import IS_CONTROL, is_answered, run
from rig import READ, Cluster, M, Nbd, verdict

DATA = b"a" * 4096


def main() -> None:
    with Cluster(capacity=[32 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        c.sh("status", "--wait-ok", 60)
        c.kill("manager")
        for name in [] if IS_CONTROL else ["s0", "s1", "s2", "s3"]:
            c.p[name].terminate()
            assert c.p[name].wait() == 0
            c.start(name)
            time.sleep(2)
        guest.s.sendall(guest.head(READ, 0, len(DATA)))
        has_ended = is_answered(guest, 30) and not guest.reply()[0] and guest.get(len(DATA)) == DATA
        assert all(process.poll() is None for process in c.p.values())
        verdict(not has_ended, "a read hangs, with all six servers running")


run(main)
