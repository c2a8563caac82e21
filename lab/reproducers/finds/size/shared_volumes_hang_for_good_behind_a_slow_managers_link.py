"""Volumes in shared mode hang for good, reads too, if the manager's link to the servers is slow (P7, P42).

Only the manager's link is slow. It carries 40 Mbit/s each way, and loses nothing. Six guests each write 20 MiB to a
volume that has a reader. The steward closes their logs, for which the link needs 50 s down and 40 s up. After 34 s each
guest reads a block, and all must have ended after 165 s. $PATIENCE gives more time.

With `control` the link and the volumes are the same, but only one of the guests writes.
"""

import json
import os
import threading
import time

from rig import M, Nbd, say
from size_kit import SlowNode, run, setting

VOLUMES, MIBS, PATIENCE = setting("VOLUMES", 6), setting("MIBS", 20), setting("PATIENCE", 165)


def main(control):
    with SlowNode("manager", gateways=2, capacity=[48 << 30] * 6) as c:
        guests, data = [], os.urandom(M)
        for index in range(VOLUMES):
            guests.append(Nbd(c.volume(f"v{index}", "320M"), timeout=None))
            c.attach(f"v{index}", 1, "--mode", "read-only")
        c.limit(setting("MEGABITS", 40))
        ended, began = [], time.time()

        def use(guest):
            for k in range(MIBS * (guest is guests[0] or not control)):
                guest.write_many([k * M], data)
            time.sleep(max(0, began + 34 - time.time()))
            ended.append(guest.read(0, 4096))

        for guest in guests:
            threading.Thread(target=use, args=(guest,), daemon=True).start()
        threading.excepthook = lambda failure: say("a guest has stopped:", repr(failure.exc_value))
        while len(ended) < VOLUMES and time.time() < began + PATIENCE:
            time.sleep(15)
            say(
                f"{len(ended)} guests are done; the link has carried {c.down.carried >> 20} MiB down and {c.up.carried >> 20} up"
            )
        say(c.sh("status", check=False))
        say("generations:", [it["generation"] for it in json.loads(c.sh("volume", "list", "--json"))])
        return len(ended) < VOLUMES


run(main, "requests to shared volumes do not end, with every node up")
