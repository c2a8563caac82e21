"""A server whose disk cannot be read counts as down, and is replaced after its grace (P26; STORE).

Needs root, FUSE, nbdfuse and nbdkit. The grace is 100 s, which is over three times a server's longest wait to reopen its store.

1. Every read and write of the slots of s0 gets EIO. Its journal still works. A guest goes on reading and writing.
2. The spare s6, in the same rack, must get the shards of s0 within 40 s of the end of its grace.

With `control` only the reads fail.
"""

import time

from moves_kit import IS_CONTROL, Moves, comes_true, main, pattern
from rig import M, Nbd, say

GRACE, SLACK = 100, 40


def play():
    calls = ["pread"] if IS_CONTROL else ["pread", "pwrite"]
    with Moves(f"grace_seconds = {GRACE}", capacity=[128 * M] * 6) as c, c.failing_slots(0, *calls) as switch:
        disk = Nbd(c.volume("v", "16M"))
        assert not disk.write(0, pattern(0, 16 * M))
        c.sh("status", "--wait-ok", 60)
        switch.touch()
        assert disk.read(0, 16 * M) == pattern(0, 16 * M)
        c.wait(lambda: not c.server("s0")["up"])
        c.add_server(6, 128 * M, rack="r0")

        def is_replaced():
            assert not disk.write(0, pattern(1, M))
            time.sleep(1)
            return not c.server("s0")["groups"]

        has_gone = comes_true(is_replaced, GRACE + SLACK)
        say(c.sh("status", check=False))
        say("times that s0 has come up:", c.log("manager").count('a server is up server="s0"'))
        if not has_gone:
            return f"s0 could neither read nor write a part for {GRACE + SLACK} s, and still has its seats beside a spare"


main(play)
