"""P401, P400: a server counts again once its former disk is put back, and everything then goes on.

Three servers, one at a time, run on a blank disk and rebuild, with `--wait-ok` after each. The detached volume's log is made anew
on those disks. All nodes then restart, and each server has its former disk, which has all the volume's data. The admin accepts those.
With `control`, the manager does not restart with them.
"""
import os
import random
import shutil
import signal
import sys
import time

from leads_rig import Cluster, M, Nbd, SetUp, main, say

control, SWAPPED = "control" in sys.argv, ("s0", "s1", "s2")


def play():
    with Cluster() as c:
        data = random.randbytes(4 * M)
        Nbd(c.volume("v", "16M")).write(0, data)
        c.sh("volume", "detach", "v")
        c.sh("status", "--wait-ok", 60)
        time.sleep(3)
        for name in SWAPPED:
            c.kill(name, sig=signal.SIGTERM)
            os.rename(c.disk(name), c.disk(name) + ".true")
            os.mkdir(c.disk(name))
            c.start(name)
            time.sleep(3)
            c.sh("status", "--wait-ok", 60)
        nodes = [name for name in c.p if name != "m" or not control]
        c.kill(*nodes, sig=signal.SIGTERM)
        for name in SWAPPED:
            shutil.rmtree(c.disk(name))
            os.rename(c.disk(name) + ".true", c.disk(name))
        c.start(*nodes)
        c.wait(lambda: "kept out" in c.sh("status", check=False))
        c.run("manager", "resume", "--manager-key", f"{c.d}/manager.key")
        c.wait(lambda: not c.run("server", "accept-disk", *SWAPPED).returncode)
        try:
            uri = c.sh("volume", "attach", "v", "--wait", 20)
            guest = Nbd(uri, timeout=30)
            guest.write(8 * M, b"x" * 4096)
            return guest.read(0, len(data)) != data and "a read is wrong"
        except (TimeoutError, SetUp) as error:
            say(repr(error), c.sh("status", check=False))
            return "the volume does not open, though every server is up on its own true disk"


main(play)
