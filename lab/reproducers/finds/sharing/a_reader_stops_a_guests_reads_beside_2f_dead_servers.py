"""P19. An exclusive guest has written, the health is `ok`, and two of six servers die. The guest must still read everything.

The trigger is an idle read-only attachment on another host. `control` leaves it out.
"""

import os
import sys

from outcome import playing
from rig import Cluster, M, Nbd, verdict


def reads_hang():
    data = os.urandom(4 * M)
    with Cluster(gateways=2, capacity=[256 * M] * 6) as cluster:
        guest = Nbd(cluster.volume("v", "16M"), timeout=60)
        if sys.argv[1:] != ["control"]:
            cluster.attach("v", 1, "--mode", "read-only")
        assert guest.write(0, data) == 0
        cluster.sh("status", "--wait-ok", 60)
        cluster.kill("s4")
        cluster.kill("s5")
        try:
            return guest.read(0, len(data)) != data
        except TimeoutError:
            return True


with playing():
    is_broken = reads_hang()
verdict(is_broken, "a running, exclusive guest did not get its data in 60 s with 2f servers down")
