"""A lying client cannot stop others' operations, on any volume (P10).

A reader of one shared volume always has claims of its own attachment waiting. An admin revokes a host that has nothing to
do with that volume, and detaches one of its sharers. In the control the reader asks for closes, again and again.
"""

import time

from liars_kit import CONTROL, LiarsCluster, finish
from outcome import playing
from rig import Nbd, say

with playing(), LiarsCluster(gateways=2) as c:
    c.add_liar()
    c.add_liar("stranger")
    c.sh("volume", "create", "v", "--size", "64M")
    assert not Nbd(c.attach("v", 0, "--mode", "shared")).write(0, bytes(4096))
    c.attach("v", 1, "--mode", "shared")
    c.sh("volume", "attach", "v", "--node", "liar", "--mode", "read-only", "--wait", 0)
    liar = c.begin_lie(400, "retire-loop" if CONTROL else "claim-chain", "v")
    assert CONTROL or liar.stdout.readline()
    time.sleep(1)

    failed = []
    for command in (["revoke", "stranger"], ["volume", "detach", "v", "--node", "g1"]):
        say(output := c.sh(*command, "--wait", 30, check=False))
        failed += [" ".join(command)] * output.startswith("error")
    assert liar.poll() is None
    say(c.status())
    finish(failed, f"beside one lying reader, with all servers up, these fail after 30 s: {failed}")
