"""A name means an older volume, so a guest that is attached by it reads older data (P1 by name). No server is faulty.

1. A manager with six servers is snapshotted (S1). While those are away, seven more join, and v is created on them and written. S2 is taken.
2. The manager is rolled back to S1, beside only the first six servers. The admin finds no v, creates it again, and a guest writes.
3. The manager is put on S2, beside only the other seven. The admin attaches v. That may fail or wait, but must not give the older v.

With `control`, the states are copied as by `cp -a`, which the manager notices.
"""

import re
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers, shown, within

OLDER, NEWER = block("the older v"), block("the newer v")


def case():
    with Site(capacity=[64 * M] * 6) as c:

        def switch(source, target, up):
            for name in [it for it in c.p if it != "g0"]:
                c.kill(name)
            c.copy_state(source, target, not IS_CONTROL)
            for name in "manager", *up:
                c.start(name)
            time.sleep(4)

        def create(data):
            assert not Nbd(c.volume("v", "4M", "--code", "4+2")).write(0, data)
            c.sh("volume", "detach", "v")

        c.sh("volume", "create", "other", "--size", "4M")
        c.wait_ok()
        c.copy_running_state("S1", not IS_CONTROL)
        c.pause(*servers(6))
        for index in range(6, 13):
            c._add_server(index, 64 * M)
        c.wait(lambda: set(c.servers_up()) == set(servers(6, 13)))
        create(OLDER)
        c.stop("manager")
        c.copy_state("mgr", "S2", not IS_CONTROL)

        switch("S1", "mgr", servers(6))
        create(NEWER)

        switch("S2", "mgr", servers(6, 13))
        code, uri = c.run("volume", "attach", "v", "--node", "g0", timeout=20)
        read = uri if code else within(20, re.search(r"nbd\S+", uri)[0], lambda disk: disk.read(0, 4096))
        say("v gives:", shown(read))
        if read == OLDER:
            return "the last acknowledged write to v was 'the newer v', and v reads 'the older v'"


main(case)
