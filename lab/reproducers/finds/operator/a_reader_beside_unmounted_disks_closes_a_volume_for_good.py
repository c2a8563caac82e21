"""Volumes work again once unmounted disks are put back within ten minutes (OPERATING; P22, P24, P67). No disk is lost.

1. A volume is written, and cleanly detached.
2. Three servers start with their disks not mounted. The admin attaches the volume read-only, and detaches it.
3. The disks are put back at once. The volume must open.

With `export`, the admin runs `volume export` in step 2, and gives up on it. With `control`, the admin does nothing.
"""

import os
import shutil
import sys
import time

from operator_kit import IS_CONTROL, Site, main, pattern, read
from rig import M, Nbd, say


def play():
    with Site() as c:
        assert not Nbd(c.volume("v", "4M")).write(0, pattern(0, M))
        c.sh("volume", "detach", "v")
        c.wait_ok()

        disks = {f"s{index}": f"{c.d}/disk{index}" for index in range(3)}
        for name in disks:
            c.kill(name)
        for name, disk in disks.items():
            os.rename(disk, f"{disk}.true")
            os.mkdir(disk)
            c.start(name)
        time.sleep(3)
        if "export" in sys.argv:
            c.run("volume", "export", "v", f"{c.d}/image", timeout=3)
        elif not IS_CONTROL:
            c.run("volume", "attach", "v", "--node", "g0", "--mode", "read-only", "--wait", 2)
            c.run("volume", "detach", "v", "--wait", 2)

        for name in disks:
            c.kill(name)
        for name, disk in disks.items():
            shutil.rmtree(disk)
            os.rename(f"{disk}.true", disk)
            c.start(name)
        time.sleep(3)
        status, text = c.run("volume", "attach", "v", "--node", "g0", "--force", "--wait", 25)
        data = text.splitlines()[-2] if status else read(c.attach("v"), 0, M)
        if data != pattern(0, M):
            say(c.run("status")[1])
            return f"every server is up with its own disk, and the volume does not open: {data[:100]}"


main(play)
