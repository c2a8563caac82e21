"""A server with a new disk never gets in sync, if its link to its peers is slow (P24).

The server's link carries 100 Mbit/s and loses nothing. The throttle has its default. A volume has 256 MiB, which the
link can bring in 22 s. `status --wait-ok` must succeed within 120 s.

With `control` the link is the same, and the admin has lowered the throttle to 2 MiB a second.
"""

import json
import os
import shutil
import subprocess
import time

from rig import M, Nbd, say
from size_kit import SlowNode, run, setting


def main(control):
    with SlowNode("s0", capacity=[256 * M] * 6) as c:
        guest, data = Nbd(c.volume("v", "256M")), os.urandom(4 * M)
        for offset in range(0, 256 * M, 4 * M):
            guest.write_many([offset], data)
        c.sh("status", "--wait-ok", 30)
        if control:
            c.sh("throttle", "2M")
        c.kill("s0")
        shutil.rmtree(f"{c.d}/disk0")
        os.mkdir(f"{c.d}/disk0")
        c.limit(setting("MEGABITS", 100))
        c.start("s0")
        time.sleep(3)
        for _ in range(setting("PATIENCE", 120) // 10):
            is_ok = (
                subprocess.run(
                    ["stonework", "status", "--wait-ok", "10"], env=c.env(), capture_output=True, check=False
                ).returncode
                == 0
            )
            rebuilt = json.loads(c.sh("server", "list", "--json"))[0]["rebuilt_bytes"]
            say(f"{rebuilt / M:.1f} of 64 MiB are rebuilt; the link has carried {c.down.carried >> 20} MiB")
            if is_ok:
                return False
        return True


run(main, "a rebuild does not end, with every node up")
