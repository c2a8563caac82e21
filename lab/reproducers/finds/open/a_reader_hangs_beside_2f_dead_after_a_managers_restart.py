"""P42, P467 and OPERATING: beside 2f dead servers, other hosts read a held volume if all its writes are committed.

They do, until the manager restarts. With `control` it does not.
"""
import random
import signal
import sys
import time

from leads_rig import Cluster, M, Nbd, main, say


def play():
    with Cluster(gateways=2) as c:
        guest, data = Nbd(c.volume("v", "16M")), random.randbytes(M)
        guest.write(0, data)
        reader = Nbd(c.sh("volume", "attach", "v", "--node", "g1", "--mode", "read-only"), timeout=45)
        reader.read(0, M)
        c.sh("status", "--wait-ok", 60)
        c.kill("s0", "s1")
        time.sleep(6)
        reader.read(0, M)
        if "control" not in sys.argv:
            c.kill("m", sig=signal.SIGTERM)
            c.start("m")
        time.sleep(10)
        try:
            return reader.read(0, M) != data and "a read is wrong"
        except TimeoutError:
            say(c.sh("status", check=False), "\nthe guest reads:", guest.read(0, M) == data)
            return "the reader of a volume whose writes are all committed has had no answer in 45 s"


main(play)
