"""`revoke` succeeds, or is done already, only if the node's key is refused for good (P58, P192; entry 2531, for a server).

1. After a back-up, a spare server gets a new key. It is then switched off and stolen, and the manager is restored.
2. The admin runs `revoke s6`, with all other servers up. It must fail, or hold.
3. The thief starts s6.

With `control`, the server keeps its first key.
"""

import time

from manager_kit import Site, main
from rig import M, say

DONE_ALREADY = 3


def case(control):
    with Site(capacity=[64 * M] * 6) as c:
        c.sh("volume", "create", "v", "--size", "4M")
        c._add_server(6, 64 * M)
        c.wait(lambda: "s6" in c.servers_up())
        c.wait_ok()
        c.back_up()
        if not control:
            c.change_key("s6")
            time.sleep(2)
        c.kill("s6")
        c.restore()
        c.wait(lambda: c.run("manager", "resume")[0] == 0)

        c.wait(lambda: control or all(it["name"] != "s6" for it in c.ask("server", "list")))
        code, text = c.run("revoke", "s6")
        say("revoke:", code, text)
        c.start("s6")
        time.sleep(4)
        say(c.sh("server", "list"))
        if code in (0, DONE_ALREADY) and any(it.endswith("s6") for it in c.servers_up()):
            return f"`revoke s6` has exited with {code}, and s6 is up again with its new key"


main(case)
