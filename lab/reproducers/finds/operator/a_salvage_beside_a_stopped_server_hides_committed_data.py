"""A salvage brings back all committed data that m servers have (OPERATING). This gets past the fix of journal 2141.

1. s5 goes down. The volume's log moves to a spare, and its groups keep s5. The guest overwrites 1 MiB.
2. The gateway dies, s0 and s1 lose their disks, and s5 is back. So the blank disks are admitted, and rebuilt.
3. s5 is down once more while the admin salvages the volume, and then comes back intact.
4. Each MiB must read as the last write, or as the committed data, which all six servers had.

With `--control` s5 stays up during the salvage.
"""

import os
import shutil
import time

from operator_kit import IS_CONTROL, Site, main, read
from rig import M, Nbd, say

OLD, NEW, BLANK = b"o" * M, b"n" * M, ["s0", "s1"]


def play():
    with Site() as c:
        assert not Nbd(c.volume("v", "16M")).write(0, OLD * 8)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        uri = c.attach("v")
        assert not Nbd(uri).write(15 * M, NEW[:4096])
        c.wait_ok()

        c.kill("s5")
        c.wait(lambda: "missing from the log" in c.sh("status", check=False))
        c.add_server(6, "r5")
        c.wait(lambda: "missing from the log" not in c.sh("status", check=False), 90)
        assert not c.server("s6")["groups"]
        c.die_before_commit(uri, 0, NEW)

        for name in BLANK:
            c.kill(name)
        for name in BLANK:
            shutil.rmtree(f"{c.d}/disk{name[1:]}")
            os.mkdir(f"{c.d}/disk{name[1:]}")
        for name in "s5", *BLANK:
            c.start(name)
        c.accept_disks(BLANK)
        c.wait(lambda: "missing s0, s1;" in c.run("volume", "salvage", "v")[1].replace("s1, s0", "s0, s1"))
        time.sleep(4)

        if not IS_CONTROL:
            c.stop("s5")
        say(*c.run("volume", "salvage", "v", "--force"))
        c.start("g0")
        if not IS_CONTROL:
            time.sleep(20)
            c.start("s5")
            c.wait(lambda: "s5" in c.servers_up())
            # In case that the first was refused.
            c.run("volume", "salvage", "v", "--force")

        for index in range(8):
            data = read(uri, index * M, M)
            if not set(data) <= {OLD[0], NEW[0]}:
                say(c.sh("status", check=False))
                return f"all servers are up, and after the salvage a read of committed blocks gives {data[:30]}"


main(play)
