"""After a restore with a slow clock, blank disks vote on a log that they never had (P1, P11, P91, P55; entry 2660).

It needs Debian's libfaketime. No disk is lost, and nobody lies.

1. Yesterday the new cluster was backed up, and then got its first volume. Today the manager is restarted, and a guest writes.
2. The power fails. The back-up is restored on a machine whose clock is an hour behind.
3. Four servers start with their disks not mounted. The admin runs `resume --manager-key`, as the manager's hint says, and
   without `--force`. The others start 4 s later. One is slow while the gateway starts.
4. The disks are put back, and the clock is right. The guest must read its write.

With `two`, only two disks are not mounted, and they are back before the gateway starts.
With `control`, the clock is right from the start.
"""

import os
import shutil
import sys
import time

from clock_kit import set_clock
from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers, shown, within

DATA, IS_TWO, TODAY = block("acknowledged"), "two" in sys.argv, 86400
SLOW_BY = 0 if IS_CONTROL or "--control" in sys.argv else 3600


def case():
    with Site(capacity=[96 * M] * 6) as c:
        c.wait_ok()
        c.back_up()
        c.sh("volume", "create", "v", "--size", "16M")
        set_clock(c, TODAY)
        c.restart("manager")
        c.wait(lambda: c.run("status", "--wait-ok", 5)[0] == 0)
        uri = c.attach("v")
        assert not Nbd(uri).write(0, DATA)
        time.sleep(1)
        for name in ["g0", "manager", *servers(6)]:
            c.kill(name)

        count = 2 if IS_TWO else 4
        disks = {name: f"{c.d}/disk{name[1:]}" for name in servers(count)}
        set_clock(c, TODAY - SLOW_BY)
        c.restore()
        for name, disk in disks.items():
            os.rename(disk, f"{disk}.true")
            os.mkdir(disk)
            c.start(name)
        c.wait(lambda: "--manager-key" in c.run("manager", "resume", "--wait", 0)[1])
        say("resume:", c.sh("manager", "resume", "--manager-key", f"{c.d}/manager.key"))
        time.sleep(4)
        set_clock(c, TODAY)
        for name in servers(count, 6):
            c.start(name)
        time.sleep(3)
        if not IS_TWO:
            c.pause("s5")
            c.start("g0")
            say("beside the blank disks, a read gives:", shown(within(10, uri, lambda disk: disk.read(0, 4096))))
            c.resume("s5")

        for name, disk in disks.items():
            c.kill(name)
            shutil.rmtree(disk)
            os.rename(f"{disk}.true", disk)
            c.start(name)
        time.sleep(2)
        if IS_TWO:
            c.start("g0")
            time.sleep(2)
        say("resume:", *c.run("manager", "resume", "--wait", 15))
        read = within(30, uri, lambda disk: disk.read(0, 4096))
        say(*c.run("status"))
        if read != DATA:
            return f"every server is up with its own disk, and the acknowledged write reads as: {shown(read)}"


main(case)
