"""A reader may have a shared log closed only once that is a second old, which doubles up to 32 s (THREAT-MODEL, P10).

A host with a read-only attachment claims that attachment again and again. The control asks for closes in the usual way.
"""

import time

from liars_kit import CONTROL, LiarsCluster, finish
from outcome import playing
from rig import Nbd, say

SECONDS = 20


def measure(guest, seconds):
    end, waits = time.time() + seconds, []
    while time.time() < end:
        began = time.time()
        assert not guest.write(4096 * (len(waits) % 256), b"a" * 4096)
        waits.append(time.time() - began)
    return f"{len(waits) / seconds:.0f} writes a second, the slowest in {max(waits):.2f} s"


with playing(), LiarsCluster() as c:
    c.add_liar()
    c.sh("volume", "create", "v", "--size", "1G")
    guest = Nbd(c.attach("v", 0, "--mode", "shared"), timeout=60)
    c.sh("volume", "attach", "v", "--node", "liar", "--mode", "read-only", "--wait", 0)
    say("alone:", measure(guest, 5))
    liar = c.begin_lie(SECONDS, "retire-loop" if CONTROL else "claim-loop", "v")
    say("beside the reader:", measure(guest, SECONDS))
    logs = int(liar.communicate(timeout=60)[0])
    say(c.status())
    finish(logs > SECONDS, f"a reader has had the log closed {logs} times in {SECONDS} s")
