"""Running guests carry on through a restore (P85, P22, P44).

1. g0 and g1 share a volume, and the manager is backed up.
2. The key of g0 is changed. The guest on g1 goes on writing.
3. The manager is lost, restored and resumed. The guest on g1 must carry on.

The servers are paused while the manager starts, which only fixes the order of the first calls. With `plain` they are not.
With `control` the key is not changed.
"""

import sys
import time

from rig import Nbd, say
from salvage_kit import IS_CONTROL, SERVERS, Site, main

LATE = [] if "plain" in sys.argv else SERVERS


def play():
    with Site(gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "16M")
        c.attach("v", 0, "--mode", "shared")
        guest = Nbd(c.attach("v", 1, "--mode", "shared"))
        assert not guest.write(0, b"a" * 4096)
        c.back_up()
        if not IS_CONTROL:
            c.change_key("g0")
        assert not guest.write(0, b"b" * 4096)
        c.sh("status", "--wait-ok", 60)

        c.pause(*LATE)
        c.restore()
        time.sleep(3)
        c.resume(*LATE)
        c.sh("manager", "resume")
        time.sleep(3)
        say(c.sh("volume", "list"))
        try:
            outcome = guest.write(0, b"c" * 4096)
        except (OSError, EOFError) as error:
            outcome = repr(error)
        if outcome:
            return f"the guest on g1, whose key is as it was, has lost its disk: a write ends with {outcome}"


main(play)
