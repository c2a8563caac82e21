#!/usr/bin/env python3
"""With no manager, reads go on, and so do writes while the log has room (P43, P22). Default settings, over TCP.

The manager is down. Two servers are paused for 25 s, while a live sharer has small writes in flight. They go on.
The writes must end, if need be on a new connection. With `control`, the pause is 10 s.
"""

import time

from rig import WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, within

DEPTH = 16


def case():
    with Site(gateways=2, tcp=True, capacity=[2000 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "1G")
        uris = [c.attach("v", g, "--mode", "shared") for g in (0, 1)]
        a, b = map(Nbd, uris)
        assert not b.write(M, block("b")) and not a.write(2 * M, block("a"))
        c.kill("manager")

        send = lambda cookie: a.s.sendall(a.head(WRITE, cookie * 4096, 4096, cookie) + block("a"))
        for cookie in range(4 * DEPTH):
            send(cookie)
            if cookie >= DEPTH:
                assert not a.reply()[0]
            time.sleep(0.0002)
        c.pause("s0", "s1")
        time.sleep(10 if IS_CONTROL else 25)
        c.resume("s0", "s1")
        time.sleep(1)
        assert not b.write(M, block("b2"))
        say("all servers run, and the other sharer writes")

        a.s.settimeout(30)
        try:
            assert not any(a.reply()[0] for _ in range(DEPTH))
        except (EOFError, ConnectionError):
            say("the gateway has hung up")
        except TimeoutError:
            wrong = "a live sharer's write has no answer, and no hang-up, 30 s after all servers are back"
            say("a read on that connection or a new one:", str(within(10, uris[0], lambda it: it.read(2 * M, 4096)))[:30])
            c.start("manager")
            say("with the manager:", str(within(30, uris[0], lambda it: it.read(2 * M, 4096)))[:30])
            return wrong
        if (got := within(30, uris[0], lambda it: it.read(2 * M, 4096))) != block("a"):
            return f"a live sharer's read on a new connection: {got}"


main(case)
