"""An exclusive guest's host reaches all servers, but not the manager. Its guest reads and writes on.

A reader on another host then reads one block. Ten seconds later the guest can neither write nor read, and that lasts until its
host reaches the manager again, although the reader has long had its answer and has been detached.

    standby   the reader is a standby, as at the start of a live migration away from that host
    restart   there is no reader, and one server restarts on its sound disk
    control   the reader is attached, and reads nothing
"""

import re
import sys
import threading
import time

from record_relay import relay_to_the_manager
from rig import Cluster, M, Nbd, say

SECONDS, PATIENCE = 90 if "restart" in sys.argv else 45, 10


def repeat(request, times, stop):
    for number in range(SECONDS * 20):
        request(number % 256 * 4096)
        times.append(time.time())
        if stop.wait(0.1):
            return


def play(c):
    relay = relay_to_the_manager(c, "g0")
    uri = c.volume("disk", "64M")
    writing, reading = Nbd(uri, timeout=200), Nbd(uri, timeout=200)
    assert not writing.write(0, b"a" * 4 * M)
    if "restart" not in sys.argv:
        reader = Nbd(c.attach("disk", 1, *(["--standby"] if "standby" in sys.argv else ["--mode", "read-only"])))
        reader.read(0, 4096)

    writes, reads, stop = [], [], threading.Event()
    loads = [(lambda at: writing.write(at, b"w" * 4096), writes, stop), (lambda at: reading.read(2 * M + at, 4096), reads, stop)]
    threads = [threading.Thread(target=repeat, args=load, daemon=True) for load in loads]
    [it.start() for it in threads]
    time.sleep(2)
    relay.cut()
    cut_at = time.time()
    time.sleep(3)
    assert time.time() - min(writes[-1], reads[-1]) < 2

    if "restart" in sys.argv:
        c.kill("s0")
        c.start("s0")
    else:
        if "control" not in sys.argv:
            reader.read(0, 4096)
            say(f"the reader has its answer, {time.time() - cut_at:.0f} s after the cut")
        c.sh("volume", "detach", "disk", "--node", "g1")
    time.sleep(max(0, cut_at + SECONDS - time.time()))

    stalls = [time.time() - it[-1] for it in (writes, reads)]
    say(f"{SECONDS} s after the cut, the guest's last write ended {stalls[0]:.1f} s ago, and its last read {stalls[1]:.1f} s ago")
    say(*re.findall(r".*deposes.*", c.log("manager")))
    relay.heal()
    stop.set()
    [it.join(30) for it in threads]
    return stalls


try:
    with Cluster(gateways=2) as cluster:
        stalls = play(cluster)
except (AssertionError, OSError, EOFError) as error:
    print("could not set the case up:", repr(error))
    sys.exit(2)
if max(stalls) > PATIENCE:
    print(f"BUG: the exclusive guest's writes hung for {stalls[0]:.0f} s and its reads for {stalls[1]:.0f} s, until the cut was healed")
    sys.exit(1)
print("ok: the guest went on")
