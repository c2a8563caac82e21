"""A restore destroys a snapshot whose `snap rm` had failed, and which was listed since (P55, P126; entry 2403).

1. A volume is on six of ten servers. Two of the others, which have only another volume, are switched off.
2. The manager reaches only one server. `snap rm` fails, and the manager's machine is lost.
3. It is started on a snapshot of its disk, while the link to that one is slow. The snapshot is there.
4. A fresh back-up is made. The two servers come back, and the cluster is `ok`.
5. The manager is lost again, and the fresh back-up is restored. The snapshot must still be there.

With `--control` no server is switched off.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import Wired, block, main, servers

CONTROL = bool({"control", "--control"} & set(sys.argv))


def case():
    with Wired(capacity=[128 * M] * 10, servers=10) as c:
        uri = c.volume("v", "4M")
        assert not Nbd(uri).write(0, block("only in the snapshot"))
        c.sh("snap", "create", "v@keep")
        assert not Nbd(uri).write(0, block("newer"))
        c.sh("volume", "detach", "v")
        own = [it["name"] for it in c.ask("server", "list") if it["groups"]]
        off = [] if CONTROL else [it for it in servers(10) if it not in own][:2]
        c.sh("volume", "create", "other", "--size", "4M")
        c.wait_ok()
        time.sleep(2)
        c.copy_running_state("image", is_snapshot=True)
        time.sleep(2)
        c.wait_ok()

        for name in off:
            c.stop(name)
        c.cut(*[pair for it in servers(10) if it != own[0] for pair in (("manager", it), (it, "manager"))])
        code, text = c.run("snap", "rm", "v@keep", "--wait", 1)
        say("snap rm:", code, text)
        assert code
        c.kill("manager")
        c.heal()
        c.answers_held.add(("manager", own[0]))
        c.copy_state("image", "mgr", is_snapshot=True)
        c.start("manager")
        time.sleep(3)
        c.heal()
        time.sleep(2)
        assert [it["state"] for it in c.ask("snap", "ls", "v")] == ["ready"]
        c.back_up()
        for name in off:
            c.start(name)
        c.wait_ok()

        c.answers_held.update(("manager", it) for it in servers(10))
        c.restore()
        time.sleep(3)
        c.answers_held.intersection_update({("manager", own[5])})
        time.sleep(1)
        c.heal()
        c.sh("manager", "resume")
        if not c.ask("snap", "ls", "v"):
            return "the restore has destroyed v@keep, which its back-up has and no later command has deleted"


main(case)
