#!/usr/bin/env python3
"""Two servers hang, and their hosts are power-cycled, so that no reset gets out. Once both are up again, a guest's
stalled write must end within 25 s (P9, P22). It waits for the 60 s of a TLS handshake that the gateway began during the hang.

With `control`, the resets get out. It needs `nft`, and a network namespace of its own.
"""

import subprocess
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Site, block, main

HUNG = ["s0", "s1"]


def nft(text):
    subprocess.run(["nft", text], check=True)


def case():
    with Site(capacity=[100 * M] * 6) as c:
        disk = Nbd(c.volume("v", "16M"), timeout=200)
        assert not disk.write(0, block("old"))
        c.pause(*HUNG)
        write = Background(disk.write, 0, block("new"))
        c.wait(lambda: c.log("g0").count("so it is dialled again") >= len(HUNG))
        time.sleep(1)

        if not IS_CONTROL:
            ports = f"{c.port + 10}-{c.port + 11}"
            nft(f"add table ip off; add chain ip off out {{ type filter hook output priority 0; }}; add rule ip off out tcp sport {ports} drop")
        for name in HUNG:
            c.kill(name)
        if not IS_CONTROL:
            nft("delete table ip off")
        for name in HUNG:
            c.start(name)
        c.wait(lambda: all(c.log(it).count("listening on") > 1 for it in HUNG) and len(c.servers_up()) == 6)

        began = time.time()
        outcome, seconds = write.result(100), time.time() - began
        say(f"the write has ended with {outcome}, {seconds:.0f} s after all servers were up")
        if seconds > 25:
            return "a write has waited for over 25 s while all nodes ran and the network worked"


main(case)
