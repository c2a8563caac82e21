"""A restore destroys a snapshot whose `snap rm` had failed, and which was listed and `ok` since (P55; entry 2301).

1. The manager reaches only s0. `snap rm` fails, and the manager's machine is lost.
2. It is started on a snapshot of its disk, while the link to s0 is slow. The snapshot is there, and the cluster is `ok`.
3. A fresh back-up is made, and then another volume is created.
4. The manager is lost again, and the fresh back-up is restored. The snapshot must still be there.

With `control`, the deletion reaches no server.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, servers


def snapshots(c):
    return c.ask("snap", "ls", "v")


def case():
    with Wired(capacity=[128 * M] * 6) as c:
        uri = c.volume("v", "16M")
        assert not Nbd(uri).write(0, block("only in the snapshot"))
        c.sh("snap", "create", "v@keep")
        assert not Nbd(uri).write(0, block("newer"))
        c.sh("volume", "detach", "v")
        c.wait_ok()
        time.sleep(2)
        c.copy_running_state("image", is_snapshot=True)
        time.sleep(2)
        c.wait_ok()

        away = servers(0 if IS_CONTROL or "--control" in sys.argv else 1, 6)
        c.cut(*[pair for it in away for pair in (("manager", it), (it, "manager"))])
        code, text = c.run("snap", "rm", "v@keep", "--wait", 1)
        say("snap rm:", code, text)
        assert code
        c.kill("manager")
        c.heal()
        c.answers_held.add(("manager", "s0"))
        c.copy_state("image", "mgr", is_snapshot=True)
        c.start("manager")
        time.sleep(3)
        c.heal()
        c.wait_ok()
        assert len(snapshots(c)) == 1
        c.back_up()
        c.sh("volume", "create", "other", "--size", "4M")
        c.wait_ok()

        c.answers_held.update(("manager", it) for it in servers(6))
        c.restore()
        time.sleep(3)
        c.answers_held.intersection_update({("manager", "s5")})
        time.sleep(1)
        c.heal()
        c.sh("manager", "resume")
        if not snapshots(c):
            return "the restore has destroyed v@keep, which its back-up has and no later command has deleted"


main(case)
