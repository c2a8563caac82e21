"""A volume stays closed after a restore, with every server up on its own disk (P7, P55; entry 2011).

1. A guest writes. After a power cut its host stays off, and two servers start with their disks not mounted.
2. The manager is backed up. The disks are put back.
3. The manager is lost, and restored. The host starts, and the guest must read its write.

With `control`, the back-up is made after the disks are put back.
"""

import os
import shutil
import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers, shown, within

DATA = block("acknowledged")


def case():
    with Site(capacity=[96 * M] * 6) as c:
        uri = c.volume("v", "16M")
        assert not Nbd(uri).write(0, DATA)

        nodes, disks = ["manager", *servers(6)], {name: f"{c.d}/disk{name[1:]}" for name in servers(2)}
        for name in ["g0", *nodes]:
            c.kill(name)
        for disk in disks.values():
            os.rename(disk, f"{disk}.true")
            os.mkdir(disk)
        for name in nodes:
            c.start(name)
        time.sleep(4)
        c.back_up()

        for name, disk in disks.items():
            c.stop(name)
            shutil.rmtree(disk)
            os.rename(f"{disk}.true", disk)
            c.start(name)
        time.sleep(4)
        if IS_CONTROL or "--control" in sys.argv:
            c.back_up()

        c.restore()
        time.sleep(3)
        c.start("g0")
        time.sleep(1)
        say("resume:", *c.run("manager", "resume", "--wait", 15))
        read = within(25, uri, lambda disk: disk.read(0, 4096))
        say(*c.run("status"))
        if read != DATA:
            return f"every server is up with its own disk, and a read gives: {shown(read)}"


main(case)
