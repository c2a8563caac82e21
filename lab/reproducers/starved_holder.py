#!/usr/bin/env python3
"""H24: one server refuses a holder's write as over quota, and another is paused for 45 s.

After 30 s the holder has itself fenced, and a QEMU with reconnect-delay must see only a pause. A tiny quota at s0 stands
in for one that earlier holders have used up.
"""

from qemu_io import QemuIo
from rig import *

with Cluster() as c:
    uri = c.volume("guest", "16M")
    c.kill("s0")
    c.edit("s0", lambda text: text + "\n[protocol]\nquota_bytes = 65536\n")
    c.start("s0")
    c.sh("status", "--wait-ok", 60)
    with QemuIo(uri) as guest:
        output = guest.run("write -P 1 0 4k")
        c.pause("s5")
        guest.start("write -P 2 0 1M")
        time.sleep(45)
        c.wait(lambda: "the steward fences a holder" in c.log("manager"))
        c.resume("s5")
        output += guest.wait() + guest.run("read -P 2 0 1M")
    verdict("failed" in output, "the guest got an I/O error")
