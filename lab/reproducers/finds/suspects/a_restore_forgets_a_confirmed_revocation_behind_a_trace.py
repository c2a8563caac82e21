"""A restore loses no confirmed revocation (P55, P58; MANAGER, "Restoring"). No server is faulty.

1. After a back-up, a spare server's key is revoked, and all servers confirm that. The manager is restarted once.
2. The power fails, and the manager's disk is lost. It is restored before the servers are back, and resumed with
   `--force --manager-key`, as MANAGER says. The servers then return.
3. The thief of the revoked key calls. It must be refused.

With `host`, the key is a gateway's. With `control`, the manager is not restarted in step 1.
"""

import sys
import time

from rig import M, say
from suspects_kit import IS_CONTROL, Site, main, servers, shown, within

THIEF = "g1" if "host" in sys.argv else "s6"


def case():
    with Site(capacity=[64 * M] * 6, gateways=2) as c:
        c.sh("volume", "create", "v", "--size", "4M")
        c._add_server(6, 64 * M)
        c.wait(lambda: "s6" in c.servers_up())
        c.wait_ok()
        c.kill(THIEF)
        c.back_up()
        say(c.sh("revoke", THIEF))
        if not IS_CONTROL:
            c.restart("manager")
            c.wait(lambda: c.run("volume", "list")[0] == 0)
        time.sleep(3)

        away = [it for it in servers(7) if it != THIEF]
        for name in away:
            c.kill(name)
        c.restore()
        c.wait(lambda: "Connection refused" not in c.run("status")[1])
        c.sh("manager", "resume", "--force", "--wait", 8, "--manager-key", f"{c.d}/manager.key")
        for name in away:
            c.start(name)
        c.wait(lambda: set(away) <= set(c.servers_up()))
        time.sleep(3)
        say("resume:", *c.run("manager", "resume", "--force", "--wait", 15))

        c.start(THIEF)
        time.sleep(4)
        say(*c.run("status"))
        if THIEF in c.servers_up():
            return "the server whose revocation was confirmed is up again, with its revoked key"
        if THIEF == "g1" and any(it["name"] == THIEF for it in c.ask("node", "list")):
            say(c.sh("node", "list"))
            say("it reads:", shown(within(10, c.attach("v", 1), lambda disk: disk.read(0, 4096))))
            return "the host whose revocation was confirmed is a node again, and gets an attachment"


main(case)
