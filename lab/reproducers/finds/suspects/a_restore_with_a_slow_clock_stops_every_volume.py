"""After a restore on a machine whose clock is an hour slow, no volume opens, even once the clock is right (P7, P85).

No server is faulty. It needs Debian's libfaketime.

1. Yesterday's manager is backed up. Today it is restarted, and a guest writes.
2. The back-up is restored on a machine whose clock is an hour behind. Two seconds after the start, NTP corrects that.
3. `resume` succeeds, and the gateway restarts. The guest must read its data.

With `control`, the clock is right from the start.
"""

import glob
import os
import re
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, shown, within

DATA = block("data")


def case():
    with Site(capacity=[96 * M] * 6) as c:

        def set_clock(seconds):
            with open(f"{c.d}/clock.new", "w") as file:
                file.write(f"{seconds:+}\n")
            os.rename(file.name, f"{c.d}/clock")

        uri = c.volume("v", "16M")
        assert not Nbd(uri).write(0, DATA)
        c.back_up()

        # A day passes. Only the manager's clock matters.
        today = 86400
        set_clock(today)
        c.environments["manager"] = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": f"{c.d}/clock",
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        c.restart("manager")
        c.wait(lambda: c.run("status", "--wait-ok", 5)[0] == 0)
        assert not Nbd(uri).write(4096, DATA)

        c.kill("manager")
        set_clock(today - 3600 * (not IS_CONTROL))
        c.restore()
        time.sleep(2)
        set_clock(today)
        c.sh("manager", "resume")
        say("after resume:", *c.run("status", "--wait-ok", 10))
        c.restart("g0")
        read = within(65, uri, lambda disk: disk.read(0, 8192))
        say(*c.run("status"))
        if read != DATA * 2:
            say(
                "lines of any log with 'clock' or 'term':",
                sum(len(re.findall(r"clock|\bterm", c.log(it))) for it in c.p),
            )
            c.restart("manager")
            say("after a restart of the manager:", shown(within(20, uri, lambda disk: disk.read(0, 8192))))
            return f"all nodes are up, every clock is right, and a read gives: {shown(read)}"


main(case)
