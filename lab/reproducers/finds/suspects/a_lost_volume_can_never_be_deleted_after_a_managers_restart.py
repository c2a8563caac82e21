"""A volume that has lost three disks can never be deleted, and the cluster is never `ok` again, with all servers up.

1. A volume is written, and detached.
2. A power cut destroys three disks. All nodes start again, three servers on new disks.
3. The admin deletes the lost volume, to import it anew. That must succeed, at the latest after a salvage.

With `control`, the manager keeps running in step 2.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Site, block, main, servers


def case():
    with Site(capacity=[96 * M] * 6) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, block("data"))
        c.sh("volume", "detach", "v")
        c.wait_ok()
        time.sleep(2)

        nodes = ([] if IS_CONTROL or "--control" in sys.argv else ["manager"]) + servers(6)
        for name in nodes:
            c.kill(name)
        for name in servers(3):
            c.wipe(name)
        for name in nodes:
            c.start(name)
        time.sleep(4)
        c.accept_disks(servers(3))

        say("delete:", *c.run("volume", "delete", "v", "--purge", "--wait", 10))
        say("salvage:", *c.run("volume", "salvage", "v", "--force", timeout=10))
        is_ill, status = c.run("status", "--wait-ok", 20)
        say(status)
        code, text = c.run("volume", "create", "v", "--size", "16M", timeout=10)
        if code or is_ill:
            return f"all servers are up, `--wait-ok` exits with {is_ill}, and `volume create v` says: {text}"


main(case)
