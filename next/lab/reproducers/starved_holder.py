#!/usr/bin/env python3
"""H24: one server refuses a holder's write as over quota, and another is paused for 45 s.

After 30 s the holder has itself fenced, and a QEMU with reconnect-delay must see only a pause. The quota at s0 is
tiny, and an earlier holder has left a version there that no close has heard of.
"""

import json

from qemu_io import QemuIo
from rig import *

with Cluster() as c:
    uri = c.volume("guest", "16M")
    c.kill("s0")
    c.edit("s0", lambda text: text + "\n[protocol]\nquota_bytes = 65536\nabandoned_after_seconds = 3600\n")
    c.start("s0")
    c.sh("status", "--wait-ok", 60)

    others = [f"s{index}" for index in range(1, 6)]
    has_pending = lambda: any(server["pending_versions"] for server in json.loads(c.sh("server", "list", "--json")))
    with QemuIo(uri) as guest:
        guest.run("read 0 4k")
        c.pause(*others)
        guest.start("write -P 3 8M 4k")
        c.wait(has_pending)
        for name in ["g0", *others]:
            c.kill(name)
    for name in others:
        c.start(name)
    c.sh("status", "--wait-ok", 60, check=False)
    c.pause("s0")
    openings = c.log("g0").count("(Exclusive, generation")
    c.start("g0")
    c.wait(lambda: c.log("g0").count("(Exclusive, generation") > openings)

    with QemuIo(uri) as guest:
        output = guest.run("write -P 1 0 4k")
        c.resume("s0")
        c.pause("s5")
        guest.start("write -P 2 0 1M")
        time.sleep(45)
        c.wait(lambda: "the steward fences a holder" in c.log("manager"))
        c.resume("s5")
        output += guest.wait() + guest.run("read -P 2 0 1M")
    verdict("failed" in output, "the guest got an I/O error")
