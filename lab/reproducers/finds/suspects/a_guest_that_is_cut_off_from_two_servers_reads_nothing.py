#!/usr/bin/env python3
"""A cleanly detached volume is attached on a host that cannot reach two of the six servers. The manager reaches all.

With `control`, the two servers are dead for everybody. With `reader`, the attachment only reads. Both pass.
"""

import sys

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, shown, within

AWAY = ["s4", "s5"]


def case():
    with Wired(gateways=2) as site:
        data = block("committed", M)
        assert not Nbd(site.volume("web", "64M", g=1)).write(0, data)
        site.sh("volume", "detach", "web")
        site.wait_ok()

        if IS_CONTROL:
            for server in AWAY:
                site.kill(server)
        else:
            site.cut(*(("g0", server) for server in AWAY))
        mode = ["--mode", "read-only"] * ("reader" in sys.argv)
        code, said = site.run("volume", "attach", "web", "--node", "g0", "--wait", 25, *mode)
        say("attach:", code, said)
        if code:
            say(site.run("status")[1])
            return f"a host that reaches four of six servers cannot attach a detached volume: {said.splitlines()[-2]}"
        got = within(20, next(word for word in said.split() if word.startswith("nbd")), lambda disk: disk.read(0, M))
        if got != data:
            say(site.run("status")[1])
            return f"a host that reaches four of six servers cannot read a detached volume: {shown(got)}"


main(case)
