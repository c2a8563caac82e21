#!/usr/bin/env python3
"""A gateway is paused amid its close, with a guest's write in hand, while a backup by a reader starts.

After 30 s the steward fences the gateway, which later opens the same attachment again. A QEMU with reconnect-delay must
ride that out, as it does a crash. With the argument `kill` the gateway is killed instead, as a control.
"""

from qemu_io import QemuIo
from rig import *

with Cluster(gateways=2) as c, QemuIo(c.volume("guest", "16M")) as guest:
    output = guest.run("write -P 1 0 4k")
    servers = c.restart_without_quorum("g0")
    guest.start("write -P 2 0 4k")
    time.sleep(3)  # QEMU reconnects meanwhile.
    c.pause("g0")
    c.resume(*servers)
    c.read_beside_holder("guest", 1)
    assert "the steward deposes a holder" in c.log("manager")
    say("the backup is done")

    if "kill" in sys.argv:
        c.kill("g0")
        c.start("g0")
    else:
        c.resume("g0")
    output += guest.wait() + guest.run("read -P 2 0 4k") + guest.run("write -P 3 0 4k")
    verdict("failed" in output, "the guest got an I/O error on an attachment that never ended")
