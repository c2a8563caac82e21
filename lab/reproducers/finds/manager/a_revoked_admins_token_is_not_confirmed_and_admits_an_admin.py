"""`revoke` succeeds only once it is confirmed, and a token admits one node, once (P104, P59).

An admin's token is made, and the manager's disk is snapshotted. The token is revoked while the servers are down. The
disk is rolled back, and all nodes start. With `--control` the servers run during the revocation.
With `used` they always run, and the token is not revoked but used.
"""

import sys
import time
from pathlib import Path

from manager_kit import Site, main
from rig import M, say


def case(control):
    control = control or "--control" in sys.argv
    is_used = "used" in sys.argv and not control
    with Site(capacity=[64 * M] * 6) as c:
        c.volume("v", "8M")
        token = c.token("admin", "bob")
        c.wait_ok()
        time.sleep(2)
        c.pause("manager")
        snapshot = {it: it.read_bytes() for it in Path(c.d, "mgr").rglob("*") if it.is_file()}
        c.resume("manager")

        stopped = [] if control or is_used else [f"s{index}" for index in range(6)]
        for name in stopped:
            c.kill(name)
        code, text = c.run("join", token, "--dir", f"{c.d}/bob") if is_used else c.run("revoke", "bob", "--wait", 5)
        say(code, text)
        time.sleep(3)
        c.kill("manager")
        for path, data in snapshot.items():
            path.write_bytes(data)
        for name in ["manager", *stopped]:
            c.start(name)
        c.wait(lambda: not c.run("server", "list")[0])
        c.wait(lambda: len(c.servers_up()) == 6)

        if code or c.run("join", token, "--dir", f"{c.d}/thief")[0]:
            return None
        if not c.run("volume", "delete", "v", "--force", config=f"{c.d}/thief/admin.toml")[0]:
            return "a token that had ended has admitted an admin, who has deleted a volume, with all servers up"


main(case)
