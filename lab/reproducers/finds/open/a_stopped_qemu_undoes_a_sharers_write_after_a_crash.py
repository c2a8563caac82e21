"""P1, P78, P134: no sharer undoes another's acknowledged write.

A QEMU with `werror=stop` and no `reconnect-delay` has one write of X from its guest, which it sends in three pieces. Another sharer reads
X in the first block, and writes Y there. The gateway is killed while the last piece waits for paused servers and has changed
nothing, so no write is in doubt. That piece fails, QEMU stops its guest, and after `cont` it sends them all again. Y is gone.

A rate limit holds the second piece's reply back until the servers are paused. With `control` QEMU has a `reconnect-delay` of a day.
"""
import time

from leads_qemu import Qemu
from leads_rig import CONTROL, Cluster, M, Nbd, main

X, Y, HALF = b"X" * 4096, b"Y" * 4096, ("s0", "s1", "s2")


def play():
    with Cluster(gateways=2, capacity=400 * M) as c:
        c.sh("volume", "create", "v", "--size", "128M", "--write-bandwidth", "1M")
        uri = c.sh("volume", "attach", "v", "--node", "g0", "--mode", "shared", "--guest")
        other = Nbd(c.sh("volume", "attach", "v", "--node", "g1", "--mode", "shared"), timeout=90)
        delay = ",file.reconnect-delay=86400" * CONTROL
        qemu = Qemu(c, "qemu", uri, "format=raw,werror=stop" + delay)
        qemu.start_driver()
        qemu.start_write(64 * M + 4096, X[0])
        c.wait(lambda: all(other.read(it * M - 4096, 4096) == X for it in range(1, 65)), 90)
        assert other.read(0, 4096) == X
        other.write(0, Y)
        time.sleep(1)
        c.pause(*HALF)
        time.sleep(36)
        assert not qemu.has_ended()
        c.kill("g0")
        c.resume(*HALF)
        c.wait(lambda: CONTROL or qemu.state() == "io-error")
        c.sh("volume", "limit", "v", "--write-bandwidth", "off")
        c.start("g0")

        def goes_on():
            assert "shut out" not in c.log("g0")
            if qemu.state() == "io-error":
                qemu.ask("cont")
                time.sleep(0.5)
            return qemu.has_ended()

        c.wait(goes_on, 180)
        if other.read(0, 4096) != Y:
            return "the other sharer has read X, written Y and read Y, and now reads X again, which its guest wrote only once"


main(play)
