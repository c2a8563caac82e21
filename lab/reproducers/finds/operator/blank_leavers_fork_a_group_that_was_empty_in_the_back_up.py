"""A restore loses no acknowledged data (P55), and blank disks vouch for no group's record (P11).

1. A volume is created, the manager is backed up, and a guest then fills the volume.
2. Four servers are drained onto new ones. They get new disks, and one a new address.
3. The manager is restored while only those four run, and resumed by force.
4. The six true members come back with their disks. The guest must read its data.

With `control`, the guest also writes before the back-up.
"""

import os
import shutil
import time

from operator_kit import IS_CONTROL, Site, main, pattern, read
from rig import M, Nbd, say


def fill(c, tag):
    assert not Nbd(c.attach("v")).write(0, pattern(tag, 4 * M))
    c.sh("volume", "detach", "v")
    c.wait_ok()


def play():
    with Site() as c:
        c.sh("volume", "create", "v", "--size", "4M")
        if IS_CONTROL:
            fill(c, "old")
        c.back_up()
        fill(c, "new")
        for index in range(4):
            c.add_server(6 + index, f"r{index}")
            c.sh("server", "drain", f"s{index}")
        c.wait_ok()

        for index in range(10):
            c.kill(f"s{index}")
        c.restore()
        c.edit("s0", lambda text: text.replace(f":{c.port + 10}", f":{c.port + 59}"))
        for index in range(4):
            shutil.rmtree(f"{c.d}/disk{index}")
            os.mkdir(f"{c.d}/disk{index}")
            c.start(f"s{index}")
        c.sh("manager", "resume", "--force", "--wait", 4, "--manager-key", f"{c.d}/manager.key")
        time.sleep(3)

        for index in range(4, 10):
            c.start(f"s{index}")
        time.sleep(3)
        c.sh("manager", "resume")
        c.confirm_names()
        data = read(c.attach("v"), 0, 4 * M, 20)
        say(c.sh("server", "list"))
        if data != pattern("new", 4 * M):
            return f"all true members are up with their disks, and a read of the volume gets: {data[:40]}"


main(play)
