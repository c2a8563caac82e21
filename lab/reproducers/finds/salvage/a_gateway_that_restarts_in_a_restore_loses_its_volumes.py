"""A gateway keeps its attachments through a restore, also if it restarts meanwhile (P85, P22).

1. g0 and g1 share a volume, and the manager is backed up.
2. A first restore begins a new epoch of grants. The guest on g1 goes on writing.
3. The manager is lost, and g1 restarts. After `resume`, the guest's URI must work.

With `control` the gateway does not restart.
"""

import time

from rig import Nbd, say
from salvage_kit import IS_CONTROL, Site, main


def play():
    with Site(gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        c.attach("v", 0, "--mode", "shared")
        uri = c.attach("v", 1, "--mode", "shared")
        assert not Nbd(uri).write(0, bytes(4096))
        c.back_up()
        c.restore()
        c.sh("manager", "resume")
        assert not Nbd(uri).write(0, b"a" * 4096)
        c.sh("status", "--wait-ok", 60)
        time.sleep(3)

        c.pause("manager")
        if not IS_CONTROL:
            c.kill("g1")
            c.start("g1")
        c.restore()
        c.sh("manager", "resume")
        say(c.sh("volume", "list"))
        if '"g1"' not in c.sh("volume", "list", "--json"):
            return "the gateway has lost its attachment"
        c.wait(lambda: uri in c.sh("volume", "list", "--json"))
        assert not Nbd(uri).write(0, b"b" * 4096)


main(play)
