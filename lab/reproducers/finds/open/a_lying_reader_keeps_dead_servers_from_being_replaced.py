"""A dead server is replaced after its grace (P26), and a lying client cannot stop operations on any volume (P10).

A reader of a volume that nobody holds always has claims of its own attachment waiting. In the control it asks for closes.
Four of ten servers die in turn, each three times `grace_seconds` after the last. Then the guests of other volumes write.
"""

import os
import time

from liars_kit import CONTROL, LiarsCluster, finish
from outcome import playing
from rig import M, Nbd, say

with playing(), LiarsCluster(servers=10) as c:
    c.kill("manager")
    c.edit("manager", lambda text: "grace_seconds = 5\n" + text)
    c.start("manager")
    c.wait(lambda: c.sh("server", "list", "--json", check=False).startswith("["))
    c.sh("status", "--wait-ok", 30)
    c.add_liar()
    guests = {name: Nbd(c.volume(name, "1G"), timeout=10) for name in ("v", "other1", "other2", "other3")}
    for guest in guests.values():
        assert not guest.write(0, os.urandom(16 * M))
    del guests["v"]
    c.sh("volume", "detach", "v")
    c.sh("status", "--wait-ok", 30)
    time.sleep(2)
    c.sh("volume", "attach", "v", "--node", "liar", "--mode", "read-only", "--wait", 0)
    liar = c.begin_lie(400, "retire-loop" if CONTROL else "claim-chain", "v")
    assert CONTROL or liar.stdout.readline()

    for server in ("s0", "s1", "s2", "s3"):
        c.kill(server)
        time.sleep(15)
    stalled = []
    for name, guest in guests.items():
        try:
            assert not guest.write(0, os.urandom(16 * M)) and guest.read(0, 16 * M)
        except TimeoutError:
            stalled.append(name)
    assert liar.poll() is None
    say(c.status())
    finish(stalled, f"beside one lying reader, dead servers keep their seats, and these volumes of others hang: {stalled}")
