"""An admin called ann drains a server, calls that off, sets the throttle, and takes a volume from its host by force.
Each act must leave a line in the manager's audit trail that names her.

With `control`, she deletes a volume and makes a token.
"""

import re
import time

from manager_kit import Site, main
from rig import M


def case(control):
    with Site(servers=7, gateways=2, capacity=[256 * M] * 7) as c:
        c.volume("web", "4M")
        c.must("join", c.token("admin", "ann"), "--dir", f"{c.d}/ann")
        acts = [
            "server drain s0 --no-wait",
            "server drain s0 --cancel",
            "throttle 1K",
            "volume attach web --node g1 --force",
        ]
        wrong = []
        for act in ["volume delete web --force", "token admin bob"] if control else acts:
            before = len(c.log("manager"))
            c.must(*act.split(), config=f"{c.d}/ann/admin.toml")
            time.sleep(1)
            lines = [it for it in c.log("manager")[before:].splitlines() if "stonework_manager::audit" in it]
            if not any(re.search(r"\bann\b", it) for it in lines):
                wrong.append(f"`{act}` has {'no author' if lines else 'no line'}")
        return "; ".join(wrong)


main(case)
