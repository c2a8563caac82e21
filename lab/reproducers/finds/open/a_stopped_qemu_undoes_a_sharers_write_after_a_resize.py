"""P1, P78, P134: no sharer undoes another's acknowledged write.

A QEMU with `werror=stop` and no `reconnect-delay` has one write of X from its guest, which it sends in pieces of 32 MiB. Another
sharer reads X in the first block, and writes Y there. The gateway hangs up between two pieces, for a `resize --reconnect`. The next
piece fails, QEMU stops its guest, and after `cont` it sends all the pieces again. Y is gone.

With `control` QEMU has a `reconnect-delay` of a day.
"""
import time

from leads_qemu import Qemu
from leads_rig import CONTROL, Cluster, M, Nbd, main

X, Y = b"X" * 4096, b"Y" * 4096


def play():
    with Cluster(gateways=2, capacity=400 * M) as c:
        c.sh("volume", "create", "v", "--size", "128M")
        uri = c.sh("volume", "attach", "v", "--node", "g0", "--mode", "shared", "--guest")
        other_uri = c.sh("volume", "attach", "v", "--node", "g1", "--mode", "shared")
        other = Nbd(other_uri, timeout=90)
        delay = ",file.reconnect-delay=86400" * CONTROL
        qemu = Qemu(c, "qemu", uri, "format=raw,werror=stop" + delay)
        qemu.start_driver()
        qemu.start_write(96 * M, X[0])
        c.wait(lambda: other.read(0, 4096) == X)
        other.write(0, Y)
        assert other.read(0, 4096) == Y
        c.sh("volume", "resize", "v", "--size", "256M", "--reconnect")
        c.wait(lambda: qemu.has_ended() or qemu.state() == "io-error", 120)
        other = Nbd(other_uri, timeout=90)
        assert "shut out" not in c.log("g0") and other.read(0, 4096) == Y

        def goes_on():
            if qemu.state() == "io-error":
                qemu.ask("cont")
                time.sleep(0.5)
            return qemu.has_ended()

        c.wait(goes_on, 180)
        if other.read(0, 4096) != Y:
            return "the other sharer has read X, written Y and read Y, and now reads X again, which its guest wrote only once"


main(play)
