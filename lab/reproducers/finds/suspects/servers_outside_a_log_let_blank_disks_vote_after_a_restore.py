"""After a restore with a slow clock, blank disks vote on a log that they never had (P1, P11, P91, P55).

It needs Debian's libfaketime. No disk is lost, and nobody lies. There are ten servers, and the code is 8+2.

1. Yesterday's manager is backed up. Today it and the gateway are restarted, and a guest writes to an empty volume.
2. The power fails. The back-up is restored on a machine whose clock is an hour behind.
3. The four servers outside the volume's log start, and four inside it with their disks not mounted.
   The other two start 3 s later. One is slow while the gateway starts.
4. The disks are put back, and the clock is right. The guest must read its write.

With `control`, the clock is right from the start.
"""

import os
import shutil
import time
import urllib.request

from clock_kit import set_clock
from rig import M, say
from suspects_kit import IS_CONTROL, Site, block, main, servers, shown, within

DATA, TODAY = block("acknowledged"), 86400


def has_log(c, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{c.port + 30 + int(name[1:])}/metrics") as page:
        return b"\nstonework_server_log_bytes 0\n" not in page.read()


def case():
    with Site(servers=10, capacity=[96 * M] * 10) as c:
        c.sh("volume", "create", "v", "--size", "16M", "--code", "8+2")
        uri = c.attach("v")
        c.wait_ok()
        c.back_up()
        set_clock(c, TODAY)
        c.restart("manager")
        c.wait(lambda: c.run("status", "--wait-ok", 5)[0] == 0)
        c.restart("g0")
        assert within(20, uri, lambda disk: disk.write(0, DATA)) == 0
        c.wait(lambda: sum(has_log(c, it) for it in servers(10)) == 6, 10)
        inside = [it for it in servers(10) if has_log(c, it)]
        for name in ["g0", "manager", *servers(10)]:
            c.kill(name)

        disks = {name: f"{c.d}/disk{name[1:]}" for name in inside[:4]}
        set_clock(c, TODAY if IS_CONTROL else TODAY - 3600)
        c.restore()
        for disk in disks.values():
            os.rename(disk, f"{disk}.true")
            os.mkdir(disk)
        for name in set(servers(10)) - set(inside[4:]):
            c.start(name)
        time.sleep(3)
        set_clock(c, TODAY)
        for name in inside[4:]:
            c.start(name)
        time.sleep(3)
        c.pause(inside[5])
        c.start("g0")
        say("beside the blank disks, a read gives:", shown(within(10, uri, lambda disk: disk.read(0, 4096))))
        c.resume(inside[5])

        for name, disk in disks.items():
            c.kill(name)
            shutil.rmtree(disk)
            os.rename(f"{disk}.true", disk)
            c.start(name)
        time.sleep(2)
        say("resume:", *c.run("manager", "resume", "--wait", 15))
        read = within(30, uri, lambda disk: disk.read(0, 4096))
        if read != DATA:
            return f"every server is up with its own disk, and the acknowledged write reads as: {shown(read)}"


main(case)
