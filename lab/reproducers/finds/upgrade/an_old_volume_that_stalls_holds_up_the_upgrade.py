"""One volume's trouble stops no other in `upgrade` (P95). It needs $STONEWORK_OLD_BINARY.

A cluster of release 0.1 has `a` at 4+2 and `b` at 8+4. Two servers are down, which is too many only for `a`.
`upgrade` must copy `b` all the same.

With `control`, one server is down.
"""

import subprocess
import time

from rig import M
from upgrade_rig import OLD, Site, main, upgrade_command

SIZES = {"gateways": 0, "servers": 12, "capacity": [64 * M] * 12}
PATIENCE_SECONDS = 30


def case(is_control):
    with Site(OLD, 0, **SIZES) as old, Site("stonework", 100, **SIZES) as new:
        with open(f"{old.d}/image", "wb") as file:
            file.write(b"data" * M)
        for name, code in [("a", "4+2"), ("b", "8+4")]:
            old.sh("volume", "import", name, f"{old.d}/image", "--create", "--raw", "--code", code)
        for name in ["s0"] if is_control else ["s0", "s1"]:
            old.kill(name)

        new.p["upgrade"] = subprocess.Popen(upgrade_command(old, new))
        end = time.time() + PATIENCE_SECONDS
        while new.run("volume", "show", "b").returncode:
            if time.time() > end:
                return "b has enough servers and no copy, since the upgrade waits for a"
            time.sleep(0.5)


main(case)
