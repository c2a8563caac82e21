"""Promised space must outlast another program that fills an XFS, and a restart (P75, P35). Needs root.

Servers s0 and s1 each have an XFS of their own. No volume is deleted, so their files of slots have no hole. Another program
takes all the free space, and overwrites go on. The two are restarted in turn with `can-stop`, and the other program takes
whatever is free while each is stopped. The guest must still be able to overwrite its data, and the cluster must become `ok`.

With `control` the file systems are ext4.
"""

import os
import subprocess
import sys
import time

from outcome import playing
from rig import Cluster, M, Nbd, say, verdict

KIND, DATA_BYTES, PATIENCE_SECONDS = "ext4" if "control" in sys.argv[1:] else "xfs", 100 * M, 70


class Mounted(Cluster):
    def _add_server(self, index, capacity):
        if index < 2:
            point, image = f"{self.d}/mount{index}", f"{self.d}/image{index}"
            os.mkdir(point)
            with open(image, "w") as file:
                file.truncate(320 * M)
            options = ["-b", "4096", "-m", "0"] * (KIND == "ext4")
            subprocess.run([f"mkfs.{KIND}", "-q", *options, image], check=True)
            subprocess.run(["mount", "-o", "loop", image, point], check=True)
            os.mkdir(f"{point}/data")
            os.symlink(f"{point}/data", f"{self.d}/disk{index}")
        super()._add_server(index, capacity)

    def __exit__(self, *_):
        for name in list(self.p):
            self.kill(name)
        for index in (0, 1):
            subprocess.run(["umount", "-l", f"{self.d}/mount{index}"], check=False)
        super().__exit__()


def fill(point):
    with open(f"{point}/other", "ab") as file:
        step = 64 * M
        while step >= 4096:
            try:
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            except OSError:
                step //= 2


def overwrite(uri):
    """The first error, or 0."""
    disk = Nbd(uri, timeout=PATIENCE_SECONDS)
    return next(filter(None, (disk.write(offset, os.urandom(M)) for offset in range(0, DATA_BYTES, M))), 0)


def play():
    with Mounted(capacity=[180 * M] * 6) as c:
        uri = c.volume("v", "4G")
        assert not overwrite(uri)
        c.sh("status", "--wait-ok", 60)
        for index in (0, 1):
            fill(f"{c.d}/mount{index}")
        time.sleep(3)
        assert not overwrite(uri) and not overwrite(uri)

        for index, name in enumerate(("s0", "s1")):
            c.sh("server", "can-stop", name, "--wait", 30)
            c.p[name].terminate()
            c.p.pop(name).wait(30)
            fill(f"{c.d}/mount{index}")
            c.start(name)
            time.sleep(1)
        try:
            errno = overwrite(uri)
            outcome = errno and f"error {errno}"
        except TimeoutError:
            outcome = f"no answer in {PATIENCE_SECONDS} s"
        if (
            not outcome
            and subprocess.run(
                ["stonework", "status", "--wait-ok", "60"], env=c.env(), capture_output=True, check=False
            ).returncode
        ):
            outcome = "its answer, but a server stores nothing more, and is not in sync after 60 s"
        say(c.sh("server", "list"))
        assert len(c.servers_up()) == 6
        return outcome


if not os.environ.get("HAS_OWN_MOUNTS"):
    if subprocess.run(["unshare", "-m", "true"], check=False).returncode:
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})
with playing():
    outcome = play()
verdict(outcome, f"an overwrite in promised space gets {outcome or 'an error, or no answer'}")
