"""P28: after `status --wait-ok`, all members are in sync, and a running holder reads without any 2f.

A gateway's links to a group's six servers fail briefly, one after the other, and the guest makes one large write each time. So
each server lacks one part, and all have equally many. `--wait-ok` succeeds, two servers die, and the guest cannot read its writes.

With `control` the last link stays up, so the counts differ.
"""
import json
import threading
import time

from leads_rig import CONTROL, Cluster, K, M, Nbd, commit, main, say

PART = 256 * K


def play():
    with Cluster(12, capacity=100 * M) as c:
        guest = Nbd(uri := c.volume("v", "2M"))
        guest.write(7 * PART, b"o" * PART)
        commit(c, "v")
        c.sh("status", "--wait-ok", 60)
        assert len(c.show("v")["groups"]) == 1
        members = [it["name"] for it in json.loads(c.sh("server", "list", "--json")) if it["groups"]]
        for index, name in enumerate(members):
            if not (CONTROL and index == 5):
                c.cut("g0", name, "reject with tcp reset")
            guest.write(index * PART, b"n" * PART)
            time.sleep(0.5)
            c.heal()
            time.sleep(1.5)
            guest.write(6 * PART, b"x" * 4096)
            say("parts on the members:", [int(c.metrics(it)["server_stored_parts"]) for it in members])
        say(c.sh("status", "--wait-ok", 60).splitlines()[0])
        c.kill(*members[:2])
        readable = []

        def read(index):
            try:
                readable.append(Nbd(uri, timeout=20).read(index * PART, PART) == b"n" * PART)
            except TimeoutError:
                pass

        threads = [threading.Thread(target=read, args=(index,)) for index in range(6)]
        [it.start() for it in threads], [it.join() for it in threads]
        if sum(readable) < 6:
            return f"`--wait-ok` has succeeded, two servers have died, and {6 - sum(readable)} of 6 writes cannot be read"


main(play)
