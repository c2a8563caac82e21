"""A dead server is replaced after its grace, and a group that loses a further member waits for no maintenance (P26, P177).

1. s0 is in maintenance, and is drained onto s6. It is switched off, and s6 dies. The spare s7 is up.
2. Five graces later s1 dies, and the spare s8 is up.
3. The guest's write must end: four members have all the data, and each dead server has a spare in its rack.

With `control` s0 is switched off without maintenance.
"""

import time

from rig import M, Nbd, say
from salvage_kit import IS_CONTROL, Site, main


def play():
    with Site("grace_seconds = 3\nmoves_per_server = 8\nmax_down = 3") as c:
        assert not Nbd(c.volume("v", "16M")).write(0, b"a" * 16 * M)
        c.sh("volume", "detach", "v")
        guest = Nbd(c.attach("v"))
        c.sh("status", "--wait-ok", 60)
        if not IS_CONTROL:
            c.sh("server", "maintenance", "start", "s0", "--for", "1h", "--wait", 60)
        c.sh("throttle", "16K")
        c.add_server(6, "r0")
        c.sh("server", "drain", "s0", "--no-wait")
        c.wait(lambda: c.server("s6")["groups"] == c.server("s1")["groups"])

        c.kill("s0")
        c.kill("s6")
        c.add_server(7, "r0")
        c.sh("throttle", "off")
        time.sleep(15)
        assert not guest.write(0, b"b" * 4096)

        c.kill("s1")
        c.add_server(8, "r1")
        try:
            for _ in range(4):
                assert not guest.write(0, b"c" * 16 * M)
        except TimeoutError:
            say(c.sh("server", "list"))
            say(c.sh("status", check=False))
            return "a write hangs for 60 s, and the dead servers keep their seats beside two spares"


main(play)
