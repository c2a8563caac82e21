#!/usr/bin/env python3
"""One server refuses a holder's writes for lack of room, and another is paused for 45 s.

The gateway restarts meanwhile, and a QEMU with reconnect-delay must see only a pause.
"""

import time

from qemu_io import QemuIo
from rig import Cluster, M, verdict

with Cluster(capacity=[16 * M] + [256 * M] * 5) as c, QemuIo(c.volume("guest", "96M")) as guest:
    output = "".join(guest.run(f"write -P 1 {mib}M 32M") for mib in (0, 32, 64))
    c.pause("s5")
    guest.start("write -P 2 0 16M")
    time.sleep(30)
    c.kill("g0")
    c.start("g0")
    time.sleep(15)
    c.resume("s5")
    output += guest.wait() + guest.run("read -P 2 0 16M") + guest.run("read -P 1 16M 32M")
    verdict("failed" in output, "the guest got an I/O error")
