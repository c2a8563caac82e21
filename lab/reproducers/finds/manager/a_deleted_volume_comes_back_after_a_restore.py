"""After a back-up, a volume is deleted, and `delete` succeeds. Then the disks are swapped one at a time, each only after
`status --wait-ok`. The manager is lost, and restored. The volume must stay deleted, and its old URI must stay dead.

With `refresh`, six new servers are added, and the old ones drained and removed, in place of the swaps.
With `control`, the servers keep their disks.
"""

import sys
import time

from manager_kit import Site, main, within
from rig import PURGE, M, Nbd, say


def case(control):
    with Site(capacity=[512 * M] * 6) as c:
        kept, uri = c.volume("kept", "16M"), c.volume("gone", "16M")
        for it in kept, uri:
            assert Nbd(it).write(0, b"a" * 4096) == 0
        c.back_up()
        say(c.must("volume", "delete", "gone", "--force", *PURGE))
        if "refresh" in sys.argv and not control:
            for index in range(6, 12):
                c._add_server(index, 512 * M)
            for name in (f"s{index}" for index in range(6)):
                c.must("server", "drain", name)
                c.must("server", "remove", name)
                c.wait(lambda name=name: all(it["name"] != name for it in c.ask("server", "list")))
                c.stop(name)
        elif not control:
            for index in range(6):
                c.swap_disk(f"s{index}")
        c.wait_ok()

        c.restore()
        code, text = c.run("manager", "resume", "--wait", 30)
        say("resume:", code, text)
        if code:
            say(c.must("manager", "resume", "--force", "--wait", 1))
        names = [it["name"] for it in c.ask("volume", "list")]
        assert Nbd(kept).read(0, 4096) == b"a" * 4096
        time.sleep(3)
        read = within(30, lambda: Nbd(uri).read(0, 4096)[:4])
        say("the old URI reads:", read)
        say("status:", *c.run("status", "--wait-ok", 10))
        if "gone" in names:
            c.confirm_names()
            say("another delete:", *c.run("volume", "delete", "gone", "--force", *PURGE, "--wait", 10))
            return f"the deleted volume is back: {names}; a read by its old URI: {read}"


main(case)
