"""A restore destroys a volume in use, whose `delete` had failed before an earlier restore (P55, P1). No server is faulty.

1. The manager reaches only s0. `volume delete` fails, and the manager's machine is lost.
2. Its back-up is restored, while the link to s0 is slow. `resume` succeeds, the volume is there, and the cluster is `ok`.
3. The guest writes, and that is acknowledged.
4. The manager is lost again, and the back-up is restored. The guest must still read its data.

With `fresh`, step 4 restores a NEW back-up, made after step 3, which journal 1660 holds to be safe. Some other volume is created
after that back-up, and the servers' heartbeats reach the restored manager three seconds before their other answers.
With `fresh control` no other volume is created. With `control` alone, the deletion reaches no server.
"""

import sys
import time

from rig import PURGE, M, Nbd, say
from suspects_kit import IS_CONTROL, Wired, block, main, servers, shown, within

IS_FRESH, DATA = "fresh" in sys.argv, block("written after the deletion had failed")


def restore(c, backup, slow):
    c.heal()
    c.answers_held.update(("manager", it) for it in slow)
    c.restore(backup)
    time.sleep(3)
    # The link to s5 is the last to recover.
    c.answers_held.intersection_update({("manager", "s5")})
    time.sleep(0.5)
    c.heal()
    say("resume:", c.sh("manager", "resume"))


def case():
    with Wired(capacity=[128 * M] * 6) as c:
        uri = c.volume("v", "16M")
        assert not Nbd(uri).write(0, block("old"))
        c.wait_ok()
        c.back_up()

        away = ["g0", *servers(0 if IS_CONTROL and not IS_FRESH else 1, 6)]
        c.cut(*[pair for it in away for pair in (("manager", it), (it, "manager"))])
        code, text = c.run("volume", "delete", "v", "--force", *PURGE, "--wait", 1)
        say("delete:", code, text)
        assert code
        c.kill("manager")
        restore(c, "backup", slow=["s0"])
        c.wait_ok()
        assert [it["name"] for it in c.ask("volume", "list")] == ["v"]
        assert not Nbd(uri).write(0, DATA) and Nbd(uri).read(0, 4096) == DATA
        say("the volume is there, the cluster is ok, and a new write is acknowledged")

        if IS_FRESH:
            c.back_up("fresh")
            if not IS_CONTROL:
                c.sh("volume", "create", "other", "--size", "4M")
            c.wait_ok()
        c.kill("manager")
        restore(c, "fresh" if IS_FRESH else "backup", slow=servers(6) if IS_FRESH else ["s5"])

        names, read = [it["name"] for it in c.ask("volume", "list")], within(10, uri, lambda disk: disk.read(0, 4096))
        say("volumes:", names, "; the guest reads:", shown(read))
        if "v" not in names or isinstance(read, bytes) and read != DATA:
            return f"the restore has destroyed v with its acknowledged data: the volumes are {names}, and a read gives {shown(read)}"
        assert read == DATA


main(case)
