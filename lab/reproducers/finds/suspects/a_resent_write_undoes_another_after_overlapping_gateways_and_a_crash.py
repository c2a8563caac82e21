"""A sharer's acknowledged write is undone after another's gateway host crashes, if that gateway once had a quick restart (P78, P79, P1).

No server is faulty.

1. A TCP gateway without `metrics` gets SIGTERM while a read waits. Its successor is started as soon as the port is free, and guest A reconnects.
2. At any later time A writes X, and the gateway's host crashes before A has the reply.
3. Sharer B reads X, and writes Y, which is acknowledged.
4. The gateway is back, and A sends X again. That must fail, or have no effect.

The script plays the host's crash by changing the boot id in the gateway's notes. Guest A is remote, so it outlives that.
With `control`, the successor is started only once the old process has ended.
"""

import re
import time
from pathlib import Path

from doubts import unless_refused
from rig import READ, WRITE, M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Site, block, main, shown
from tls import expect_proxies
from tunnel import Tunnel

X, Y = block("X"), block("Y")


def case():
    with Site(gateways=2, tcp=True, capacity=[96 * M] * 6) as c:
        c.edit("g0", lambda text: re.sub(r"(?m)^metrics.*", "", text))
        expect_proxies(c)
        c.sh("volume", "create", "v", "--size", "16M")
        uri, other = (c.attach("v", g, "--mode", "shared") for g in (0, 1))
        uri = Tunnel(uri).uri
        a, b = Nbd(uri), Nbd(other)
        assert not b.write(0, block("old"))

        c.pause("s0", "s1")
        a.s.sendall(a.head(READ, 0, 4096))
        time.sleep(0.3)
        c.p["old"] = old = c.p.pop("g0")
        old.terminate()
        if IS_CONTROL:
            old.wait()
        time.sleep(0.5)
        c.start("g0")
        time.sleep(1)
        assert c.p["g0"].poll() is None, c.log("g0")[-300:]
        reconnection = Background(Nbd, uri)
        old.wait()
        c.resume("s0", "s1")
        a = reconnection.result(30)
        assert a.read(0, 4096) == block("old")

        a.s.sendall(a.head(WRITE, 0, 4096) + X)
        c.wait(lambda: b.read(0, 4096) == X)
        c.kill("g0")
        [notes] = Path(c.d, "g0").rglob("*.doubts")
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        notes.write_text(notes.read_text().replace(boot, "0" * len(boot)))
        assert not b.write(0, Y)

        c.start("g0")
        c.attach("v", 0, "--mode", "shared")
        a = unless_refused(uri)
        errno, read = a and a.write(0, X), b.read(0, 4096)
        say(f"the second copy of X has ended with {errno}, and the block reads {shown(read)}")
        if read != Y:
            return "one write took effect twice, and undid another sharer's acknowledged write"


main(case)
