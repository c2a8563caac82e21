"""With ONE faulty server, an acknowledged write is lost for good, and reads return the older data (P1, P6).

This is within the bound: the "emptied" member has lost nothing. s0 is the only faulty server, and lies by `forget`.

1. The guest overwrites a block while its link to s1 is down. s0, s2, s3, s4 and s5 acknowledge. The gateway dies.
2. s2 restarts with its disk untouched. The last heartbeat of its former process reaches the manager two seconds late.
3. s3 is down for 25 s, with its disk untouched. Meanwhile the gateway starts, and the guest reads the block.
4. s3 comes back, s0 stops lying, and the guest reads the block again. Neither read may return the older data.

With `control`, the late heartbeat is lost instead. The read then waits for s3, and is right.
With `unmounted`, s2 instead starts once on an empty directory, and gets its true disk back before step 3.
With `emptied`, s2 really loses its disk. That makes two faulty servers.
"""

import os
import shutil
import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, shown, within

OLD, NEW = block("old"), block("new")


def disturb_s2(c):
    if not IS_CONTROL and {"emptied", "unmounted"} & set(sys.argv):
        c.kill("s2")
        os.rename(f"{c.d}/disk2", f"{c.d}/true-disk")
        os.mkdir(f"{c.d}/disk2")
        c.start("s2")
        time.sleep(2)
        if "unmounted" in sys.argv:
            c.stop("s2")
            shutil.rmtree(f"{c.d}/disk2")
            os.rename(f"{c.d}/true-disk", f"{c.d}/disk2")
            c.start("s2")
        return
    links = [it for it in c.links if it.pair == ("s2", "manager")]
    for link in links:
        link.is_stalled = True
    c.wait(lambda: any(it.has_waiting for it in links))
    c.restart("s2")
    time.sleep(2)
    for link in links:
        if IS_CONTROL:
            link.close()
        link.is_stalled = False


def case():
    with Wired(capacity=[128 * M] * 6) as c:
        c.lie("honest")
        c.wait_ok()
        uri = c.volume("v", "16M")
        disk = Nbd(uri)
        assert not disk.write(0, OLD)
        c.wait_ok()

        c.lie("forget")
        c.cut(("g0", "s1"))
        assert not disk.write(0, NEW) and disk.read(0, 4096) == NEW
        c.kill("g0")
        c.heal()

        disturb_s2(c)
        time.sleep(2)
        c.kill("s3")
        c.start("g0")
        read = Background(within, 80, uri, lambda disk: disk.read(0, 4096))
        say("while s3 is down, the guest reads:", shown(read.result(25)))
        c.start("s3")
        first = read.result(55)
        c.lie("honest")
        c.wait(lambda: len(c.servers_up()) == 6)
        say(*c.run("status", "--wait-ok", 30))
        last = within(30, uri, lambda disk: disk.read(0, 4096))
        say("with all six up and honest, it reads:", shown(last))
        assert isinstance(last, bytes)
        if last != NEW or first == OLD:
            return f"'new' was acknowledged and read; later reads gave {shown(first)} and {shown(last)}"


main(case)
