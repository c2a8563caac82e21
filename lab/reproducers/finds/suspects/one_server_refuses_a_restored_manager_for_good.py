"""After a restore with a slow clock, a volume hangs beside ONE dead server, though the cluster was `ok` (P7, P198).

It needs Debian's libfaketime.

1. Yesterday's manager is backed up. Today the power fails. The manager and s0 come back, and the manager's machine dies.
2. The other servers start. The back-up is restored on a machine whose clock is an hour behind, until NTP corrects it.
3. `resume` and `status --wait-ok` succeed.
4. s5 dies, and the gateway restarts. The guest must read its data.

With `control`, the clock is right from the start.
"""

import sys
import time

from clock_kit import set_clock
from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers, shown, within

DATA, TODAY = block("acknowledged"), 86400
SLOW_BY = 0 if IS_CONTROL or "--control" in sys.argv else 3600


def case():
    with Site(capacity=[96 * M] * 6) as c:
        uri = c.volume("v", "16M")
        assert not Nbd(uri).write(0, DATA)
        c.back_up()
        for name in ["manager", *servers(6)]:
            c.kill(name)
        set_clock(c, TODAY)
        c.start("manager")
        c.start("s0")
        time.sleep(3)
        c.kill("manager")

        for name in servers(1, 6):
            c.start(name)
        set_clock(c, TODAY - SLOW_BY)
        c.restore()
        time.sleep(3)
        set_clock(c, TODAY)
        c.sh("manager", "resume")
        say(*c.run("status", "--wait-ok", 20))
        assert not Nbd(uri).write(4096, DATA)

        c.kill("s5")
        c.restart("g0")
        read = within(40, uri, lambda disk: disk.read(0, 8192))
        say(*c.run("status"))
        if read != DATA * 2:
            return f"one server is down, every clock is right, and a read gives: {shown(read)}"


main(case)
