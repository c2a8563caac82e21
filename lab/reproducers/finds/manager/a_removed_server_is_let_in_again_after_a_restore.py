"""P55, P58: a key that the manager has called revoked must stay so through a restore.

Of seven servers, s6 is given up with `server remove --force --wait`, which is what the documents prescribe for a liar. When it
starts again, the manager tells it that it "has been removed, and its key revoked". Its owner has kept a copy of the key. The
manager is then restored from an earlier back-up, and resumes. s6 starts with its old key, and must be refused.

With `control`, s6 is shut out with `revoke`.
"""

import shutil
import sys
import time

from outcome import playing
from rig import Cluster, M, Nbd, say, verdict

CONTROL = "control" in sys.argv


def main():
    with Cluster(servers=7, capacity=[256 * M] * 7) as c:
        assert not Nbd(c.volume("v", "16M")).write(0, b"a" * M)
        c.sh("status", "--wait-ok", 60)
        c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
        c.kill("s6")
        shutil.copytree(f"{c.d}/servers", f"{c.d}/kept")
        c.wait(lambda: "s6" not in c.servers_up())
        say(c.sh("revoke", "s6") if CONTROL else c.sh("server", "remove", "s6", "--force", "--wait"))
        c.wait(lambda: '"s6"' not in c.sh("server", "list", "--json"))
        c.start("s6")
        c.wait(lambda: "its key revoked" in c.log("s6"))
        time.sleep(1)
        c.kill("s6")

        c.kill("manager")
        shutil.rmtree(f"{c.d}/mgr")
        c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
        c.start("manager")
        c.wait(lambda: "makes changes again" in c.sh("manager", "resume", check=False))

        shutil.copytree(f"{c.d}/kept", f"{c.d}/servers", dirs_exist_ok=True)
        c.start("s6")
        time.sleep(10)
        say(c.sh("server", "list"))
        verdict("s6" in c.servers_up(), "a server whose key was revoked by its removal is admitted again")


with playing():
    main()
