"""No liar stops its groups by claiming a tiny disk (P76), and a liar must not shrink the logs that it is in.

One server reports its true number of slots, and 512 KiB for rows. In the control it reports 60 MB.
Either way it answers no host, so it is the one faulty server.
"""

import time

from liars_kit import CONTROL, LiarsCluster, finish
from outcome import playing
from rig import M, Nbd, say


def measure(guest, size):
    began, count = time.time(), 0
    while time.time() < began + 5:
        assert not guest.write(count % 20 * M, b"a" * size)
        count += 1
    return count / (time.time() - began)


with playing(), LiarsCluster(capacity=[2048 * M] * 6) as c:
    for index in range(4):
        Nbd(c.volume(f"v{index}", "256M")).write(0, bytes(4096))
    c.sh("volume", "create", "shared", "--size", "256M")
    guest = Nbd(c.attach("shared", 0, "--mode", "shared"))
    before = measure(guest, M)
    c.kill("s0")
    c.begin_lie(60, "capacity", c._address(10), 30900, 60_000_000 if CONTROL else 512 << 10, node="s0")
    time.sleep(5)
    after = measure(guest, M)
    say(c.status())
    finish(after < before / 8, f"one server's word takes a sharer from {before:.1f} to {after:.1f} MiB a second")
