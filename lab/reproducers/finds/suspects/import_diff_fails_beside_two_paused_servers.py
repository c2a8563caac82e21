#!/usr/bin/env python3
"""A difference is imported while two of six servers are paused for some seconds. The command must wait for them, but fails.

With `control`, no server is paused.
"""

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main


def case():
    with Site(capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        for name in "ab":
            assert not guest.write(0, block(name))
            c.sh("snap", "create", f"v@{name}")
        c.sh("volume", "export-diff", "v@a", f"{c.d}/a.diff")
        c.sh("volume", "export-diff", "v@b", f"{c.d}/b.diff", "--from-snap", "a")
        c.sh("volume", "create", "w", "--size", "16M")
        c.sh("volume", "import-diff", f"{c.d}/a.diff", "w")
        c.wait_ok()
        if not IS_CONTROL:
            c.pause("s4", "s5")
            c.wait(lambda: len(c.servers_up()) == 4)

        command = Background(c.run, "volume", "import-diff", f"{c.d}/b.diff", "w")
        command.result(5)
        c.resume("s4", "s5")
        code, said = command.result(110)
        if code:
            return f"a pause of two servers has failed the import: {said}"


main(case)
