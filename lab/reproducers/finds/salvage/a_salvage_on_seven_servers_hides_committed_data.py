"""A salvage brings back all committed data that m servers have (OPERATING).

1. s5 goes down. The volume's log moves to a spare, and its groups keep s5 for the grace. The guest overwrites 1 MiB.
2. The gateway dies, and s0 and s1 lose their disks. The admin salvages the volume.
3. 40 s later s5 is back, intact. Each MiB must read as the last write, or as the committed data that four servers have.

All six servers must have the committed data and its index. What is committed while s5 is down has three columns left.

With `control` s5 is back before the salvage.
"""

import time

from rig import M, say
from salvage_kit import IS_CONTROL, NEW, OLD, SERVERS, Site, main, read

BLANK = SERVERS[:2]


def play():
    with Site() as c:
        c.commit_old_data(8)
        uri = c.attach_unchanged("v")
        c.kill("s5")
        c.wait(lambda: "missing from the log" in c.sh("status", check=False))
        c.add_server(6, "r5")
        c.wait(lambda: "missing from the log" not in c.sh("status", check=False), 90)
        assert not c.server("s6")["groups"]
        c.die_before_commit(uri, 0, NEW)
        for name in BLANK:
            c.kill(name)
        c.start_without_disks(BLANK)
        c.accept_disks(BLANK)

        if IS_CONTROL:
            c.start("s5")
            c.wait(lambda: "s5" in c.servers_up())
        c.try_salvage(BLANK)
        c.start("g0")
        if not IS_CONTROL:
            time.sleep(40)
            c.start("s5")
            c.wait(lambda: "s5" in c.servers_up())
            # In case that the first was refused.
            c.sh("volume", "salvage", "v", "--force", check=False)

        for index in range(8):
            data = read(uri, index * M)
            if not set(data) <= {OLD[0], NEW[0]}:
                say(c.sh("status", check=False))
                return f"all servers are up, and after the salvage a read of committed blocks gives {data[:30]}"
        # A short segment may be read from one column, though too few are left to rebuild it.
        status = c.sh("status", "--wait-ok", 60, check=False)
        if "health:   ok" not in status:
            return f"all servers are up, and after the salvage the health stays so: {status}"


main(play)
