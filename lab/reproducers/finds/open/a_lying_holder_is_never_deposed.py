"""A snapshot is taken beside a lying holder, in ten seconds (P118, P144). A liar cannot stop others' operations (P10).

A host has two volumes, and meets no demand. Its void commits of the older volume use up its share of each of the manager's
turns, so that those of the newer one time out, which excuses it. The control sends the same, but holds the older volume.
"""

import time

from liars_kit import CONTROL, LiarsCluster, finish
from outcome import playing
from rig import M, say

with playing(), LiarsCluster(capacity=[512 * M] * 6) as c:
    c.add_liar()
    for name in ("older", "newer"):
        c.sh("volume", "create", name, "--size", "1G")
        c.sh("volume", "attach", name, "--node", "liar", "--wait", 0)
    held, other = ("older", "newer") if CONTROL else ("newer", "older")
    liar = c.begin_lie(220, "dodge", held, other)
    say("the liar", liar.stdout.readline().strip())
    time.sleep(1)

    began = time.time()
    say(c.sh("snap", "create", f"{held}@s", "--wait", 45, check=False))
    is_bug, text = "pending" in c.sh("snap", "ls", held), f"the snapshot is still pending after {time.time() - began:.0f} s"
    assert liar.poll() is None
    began = time.time()
    say(c.status())
    say(f"`status` took {time.time() - began:.2f} s; deposals:", c.log("manager").count("deposes"))
    finish(is_bug, text)
