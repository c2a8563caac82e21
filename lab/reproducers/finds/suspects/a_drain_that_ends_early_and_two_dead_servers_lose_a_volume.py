"""After a drain has ended early, the loss of two servers loses the volume. That is beyond the bound, unless they come back (P19, P27).

The throttle is so low that the joiner counts as stalled, and `server drain` says "drained". Two other servers then die.
The cleanly detached volume must be readable.

With `control`, the drain is allowed to finish.
With `one`, which is within the bound and holds, one disk is emptied instead, and two more servers are drained.
"""

import os
import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, main, within

DATA = os.urandom(32 * M)


def case():
    with Site(capacity=[96 * M] * 6, manager_toml="" if IS_CONTROL else "grace_seconds = 2\nstall_seconds = 1") as c:
        c.sh("volume", "create", "v", "--size", "1M")
        c.sh("volume", "resize", "v", "--size", "32M", "--force")
        assert not Nbd(c.attach("v")).write(0, DATA)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        if not IS_CONTROL:
            say(*c.run("throttle", "4K"))
        start, c.start = c.start, lambda name: None
        for index in 6, 7, 8:
            c._add_server(index, 96 * M)
        c.start = start
        c.sh("server", "drain", "s0", "--no-wait")
        c.start("s6")
        time.sleep(1)
        say(*c.run("server", "drain", "s0", timeout=30))
        time.sleep(1)
        say(c.sh("server", "list"))
        reader = c.attach("v", 0, "--mode", "read-only")
        check = lambda: within(30, reader, lambda disk: disk.read(0, 32 * M)) == DATA
        if "one" not in sys.argv:
            for name in "s4", "s5":
                c.kill(name)
            c.sh("throttle", "64M")
            return not check() and "after 'drained' and two lost servers, the volume cannot be read"
        c.kill("s5")
        c.wipe("s5")
        c.start("s5")
        for leaver, joiner in ("s1", "s7"), ("s2", "s8"):
            c.sh("server", "drain", leaver, "--no-wait")
            c.start(joiner)
            time.sleep(12)
            say(c.sh("server", "list"))
            if not check():
                return "unreadable"
        c.sh("throttle", "64M")
        say(*c.run("status", "--wait-ok", 60))
        say(c.sh("server", "list"))
        return not check() and "unreadable at the end"


main(case)
