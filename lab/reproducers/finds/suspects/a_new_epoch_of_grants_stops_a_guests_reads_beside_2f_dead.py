#!/usr/bin/env python3
"""An exclusive guest has a reader, and reads on beside two dead servers. A snapshot of its volume is then exported again and
again. Each export succeeds, and after about 65 the guest reads nothing (P19).

With `detach`, the manager has restarted at some earlier time, and an admin detaches the volume from a node that does not have it.
With `control`, there is no reader.
"""

import sys
import time

from rig import M, Nbd
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown

DATA, IS_DETACH = block("data"), "detach" in sys.argv


def case():
    with Site(gateways=3, capacity=[100 * M] * 6) as c:
        guest = Nbd(c.volume("v", "16M"))
        assert not guest.write(0, DATA)
        c.sh("snap", "create", "v@a")
        if not IS_CONTROL:
            assert Nbd(c.attach("v", 1, "--mode", "read-only")).read(0, 4096) == DATA
        if IS_DETACH:
            c.restart("manager")
            time.sleep(6)
        assert not guest.write(0, DATA)
        c.wait_ok()
        c.kill("s4")
        c.kill("s5")
        assert guest.read(0, 4096) == DATA

        export = ["volume", "export", "v@a", f"{c.d}/a.raw", "--overwrite"]
        for command in [["volume", "detach", "v", "--node", "g2"]] if IS_DETACH else [export] * 70:
            c.sh(*command)
            if (got := Background(guest.read, 0, 4096).result(20)) != DATA:
                return f"a running, exclusive guest's read has {shown(got)} in 20 s after `volume {command[1]}`"


main(case)
