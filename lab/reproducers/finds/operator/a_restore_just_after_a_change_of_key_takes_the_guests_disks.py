"""Running guests carry on through a restore (P85), and a node keeps its attachments through a change of key (INSTALL).

1. A volume is attached to g0, and the manager is then backed up.
2. g0 changes its key as INSTALL says, and `join` succeeds. The manager is lost before g0 has started again.
3. The back-up is restored, g0 runs and calls, and the admin resumes without force. The guest's URI must work.

With `control`, g0 starts before the manager is lost.
"""

import time

from operator_kit import IS_CONTROL, Site, main, pattern, read
from rig import M, Nbd, say


def play():
    with Site() as c:
        uri, data = c.volume("v", "4M"), pattern("v", M)
        assert not Nbd(uri).write(0, data)
        c.back_up()

        token = c.token("new-key", "g0")
        c.stop("g0")
        c.sh("join", token, "--dir", f"{c.d}/g0")
        if IS_CONTROL:
            c.start("g0")
            assert read(uri, 0, M) == data
            time.sleep(1)
            c.kill("g0")

        c.restore()
        c.start("g0")
        time.sleep(5)
        say(c.sh("manager", "resume"))
        c.confirm_names()
        outcome = read(uri, 0, M, 15)
        say(c.sh("volume", "list"), c.sh("node", "list"))
        if outcome != data:
            return f"the back-up has the attachment and its host runs, and the guest gets: {outcome[:40]}"


main(play)
