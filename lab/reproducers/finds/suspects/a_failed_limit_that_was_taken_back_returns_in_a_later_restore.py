"""A command that has failed cannot take effect later, and a restore keeps one that has succeeded (P85; entry 2671).

1. After a back-up, `volume limit --iops 10` has its notice stored, but then reaches only one server, and fails.
2. The admin takes it back with `--iops off`, which need not be confirmed yet. The manager restarts, while the link to that server is slow.
3. Later the manager is lost, and the back-up is restored, while another link is cut for a moment.

With `control` the change reaches no server. `unnoticed` is for builds that give no notice.
"""

import sys
import time

from rig import M, Nbd, say
from suspects_kit import IS_CONTROL, Background, Wired, block, main, servers


def case():
    with Wired(capacity=[128 * M] * 6) as c:
        assert not Nbd(c.volume("web", "4M")).write(0, block("first"))
        c.wait_ok()
        time.sleep(2)
        c.back_up()

        links = [("manager", it) for it in servers(6)]
        away = links[not IS_CONTROL :]
        c.requests_held.update(away) if "unnoticed" in sys.argv else c.answers_held.update(links)
        change = Background(lambda: c.run("volume", "limit", "web", "--iops", 10, timeout=3))
        time.sleep(1)
        c.requests_held.update(away)
        c.answers_held.clear()
        assert change.result(10)[0]
        say(c.run("volume", "limit", "web", "--iops", "off", timeout=3))

        c.kill("manager")
        c.cut(*links)
        time.sleep(0.3)
        c.heal()
        c.answers_held.add(links[0])
        c.start("manager")
        time.sleep(4)
        c.heal()
        c.wait_ok()
        assert "no limits" in c.sh("volume", "show", "web")

        c.cut(links[5])
        c.restore()
        time.sleep(5)
        c.heal()
        c.sh("manager", "resume")
        if "no limits" not in (said := c.sh("volume", "show", "web")):
            return f"a limit that had failed and was taken back holds after a restore: {said.splitlines()[1]}"


main(case)
