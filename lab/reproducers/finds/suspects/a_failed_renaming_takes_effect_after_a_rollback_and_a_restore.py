"""A command that has failed cannot take effect later (MANAGER, "Restoring"; P86; entry 2662, for a renaming).

1. After a back-up, the manager reaches only one server. `volume rename web db` fails, and the manager's machine is lost.
2. It is started on a snapshot of its disk, while the link to that server is slow. The volume is `web`, and all is `ok`.
3. The admin creates a volume `db`.
4. The manager is lost again, and the back-up is restored, while another link is cut for a moment. Both names must come back.

With `control` the renaming reaches no server.
"""

import time

from rig import M, say
from suspects_kit import IS_CONTROL, Wired, main, servers


def names(c):
    return sorted(it["name"] for it in c.ask("volume", "list"))


def case():
    with Wired(capacity=[128 * M] * 6, gateways=0) as c:
        c.sh("volume", "create", "web", "--size", "4M")
        c.wait_ok()
        time.sleep(2)
        c.back_up()
        c.copy_running_state("image", is_snapshot=True)

        c.cut(*[pair for it in servers(not IS_CONTROL, 6) for pair in (("manager", it), (it, "manager"))])
        assert c.run("volume", "rename", "web", "db", "--wait", 1)[0] == 1
        c.kill("manager")
        c.heal()
        c.answers_held.add(("manager", "s0"))
        c.copy_state("image", "mgr", is_snapshot=True)
        c.start("manager")
        time.sleep(3)
        c.heal()
        c.wait_ok()
        c.sh("volume", "create", "db", "--size", "4M")
        c.wait_ok()
        assert names(c) == ["db", "web"]

        c.cut(("manager", "s5"))
        c.restore()
        time.sleep(5)
        c.heal()
        c.sh("manager", "resume")
        say(c.sh("volume", "list"))
        if names(c) != ["db", "web"]:
            return f"a renaming that had failed has taken effect in a later restore, and the volumes are called {names(c)}"


main(case)
