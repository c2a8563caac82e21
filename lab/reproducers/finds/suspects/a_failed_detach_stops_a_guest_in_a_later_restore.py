"""Running guests carry on through a restore, and a command that has failed cannot take effect later (P85; entry 2662).

1. After a back-up, the manager reaches only one server. `volume detach` fails, and the manager's machine is lost.
2. It is started on a snapshot of its disk, while the link to that server is slow. The volume is attached, the guest writes.
3. The manager is lost again, and the back-up is restored, while another link is cut for a moment. The guest must write on.

With `control` the detach reaches no server.
"""

import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, servers


def case():
    with Wired(capacity=[128 * M] * 6) as c:
        guest = Nbd(c.volume("web", "4M"))
        assert not guest.write(0, block("first"))
        c.wait_ok()
        time.sleep(2)
        c.back_up()
        c.copy_running_state("image", is_snapshot=True)

        c.cut(*[pair for it in ["g0", *servers(not IS_CONTROL, 6)] for pair in (("manager", it), (it, "manager"))])
        assert c.run("volume", "detach", "web", "--wait", 1)[0] == 1
        c.kill("manager")
        c.heal()
        c.answers_held.add(("manager", "s0"))
        c.copy_state("image", "mgr", is_snapshot=True)
        c.start("manager")
        time.sleep(3)
        c.heal()
        c.wait_ok()
        assert c.ask("volume", "show", "web")["attachments"]
        assert not guest.write(0, block("second"))

        c.cut(("manager", "s5"))
        c.restore()
        time.sleep(5)
        c.heal()
        c.sh("manager", "resume")
        time.sleep(1)
        outcome = Background(guest.write, 0, block("third")).result(20)
        say(outcome, c.sh("volume", "list"))
        if outcome:
            return f"a detach that had failed has taken effect in a later restore, and the guest's write gets {outcome}"


main(case)
