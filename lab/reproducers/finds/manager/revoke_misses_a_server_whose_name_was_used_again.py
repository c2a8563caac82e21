"""After a back-up, s0 dies and is removed, and a new server joins under the same name. The manager is restored. The name
must come back, or be refused: if `revoke s0` succeeds, the server that ran as s0 must be shut out.

With `control`, the back-up is made after the new server has joined.
"""

import os
import shutil
import time

from manager_kit import Site, main
from rig import M, Nbd, say


def case(control):
    with Site(servers=7, capacity=[256 * M] * 7) as c:
        assert Nbd(c.volume("web", "64M")).write(0, b"a" * M) == 0
        c.back_up()
        c.kill("s0")
        c.must("server", "remove", "s0", "--force", "--wait")
        shutil.rmtree(f"{c.d}/disk0")
        for ending in "toml", "key":
            os.remove(f"{c.d}/servers/s0.{ending}")
        c._add_server(0, 256 * M)
        c.wait(lambda: any(it["name"] == "s0" and it["groups"] for it in c.ask("server", "list")))
        c.wait_ok()
        key = next(it["key"] for it in c.ask("server", "list") if it["name"] == "s0")
        if control:
            c.back_up()

        c.restore()
        say(c.must("manager", "resume"))
        c.wait_ok()
        code, text = c.run("revoke", "s0")
        say("revoke s0:", code, text)
        time.sleep(5)
        say(c.must("server", "list"))
        for server in c.ask("server", "list"):
            if code == 0 and server["key"] == key and server["up"]:
                return f"`revoke s0` succeeded, and s0 is up in {server['groups']} groups, as {server['name']}"


main(case)
