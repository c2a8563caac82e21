"""`scrub` reports all damage found since the last such command, even if that has been repaired (P69).

1. One server's slots rot. A reader meets the damage, and the server repairs it.
2. The server is restarted as INSTALL says, with `can-stop` and SIGTERM.
3. `scrub` must report at least what the server's metrics had counted.

With `control`, the server is not restarted.
"""

import os
import re
import urllib.request

from operator_kit import IS_CONTROL, Site, comes_true, main, pattern
from rig import M, Nbd, say


def damaged(c, index):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{c.port + 30 + index}/metrics") as page:
        return sum(map(int, re.findall(r"(?m)^stonework_\w*damaged\w* (\d+)", page.read().decode())[:1]))


def play():
    with Site() as c:
        data = pattern("v", 4 * M)
        # The volume is plain, so that its blocks can be told from parity and from the index.
        assert not Nbd(c.volume("v", "4M", "--no-encryption")).write(0, data)
        c.sh("volume", "detach", "v")
        c.wait_ok()
        assert c.ask("scrub")["damaged"] == 0

        with open(f"{c.d}/disk0/slots-0", "r+b") as slots:
            stored, starts = slots.read(), {data[it : it + 64] for it in range(0, len(data), 1024)}
            found = [at for at in range(0, len(stored), 4096) if stored[at : at + 64] in starts]
            for at in found[len(found) // 2 :][:1]:
                slots.seek(at)
                slots.write(b"rot!")
            slots.flush()
            os.fsync(slots.fileno())
        guest = Nbd(c.attach("v"))

        def has_met_damage():
            assert all(guest.read(it, 4096) == data[it : it + 4096] for it in range(0, len(data), 4096))
            return damaged(c, 0)

        # Reads go round a server that is late.
        assert comes_true(has_met_damage, 60), "no read has met the damage"
        c.wait_ok()
        counted = damaged(c, 0)

        if not IS_CONTROL:
            c.sh("server", "can-stop", "s0", "--wait", 60)
            c.stop("s0")
            c.start("s0")
            c.wait_ok()
        reported = c.ask("scrub")["damaged"]
        say("the server had counted", counted, "and scrub reports", reported)
        if reported < counted:
            return f"s0 has found {counted} damaged parts since the last scrub, and scrub reports {reported}"


main(play)
