"""What the scripts beside this file share, on top of `rig`."""

import hashlib
import json
import os
import re
import subprocess
import sys
import time
import urllib.request

from outcome import playing
from rig import Cluster, M, Nbd

IS_CONTROL = "control" in sys.argv[1:]


def main(play):
    """`play` returns what is broken, or None. Any exception means that the case could not be set up."""
    with playing():
        broken = play()
    print(f"DEFECT: {broken}" if broken else "ok: the promise holds", flush=True)
    sys.exit(1 if broken else 0)


def pattern(tag, length):
    return hashlib.shake_128(str(tag).encode()).digest(length)


def admin(c, *words, timeout=170):
    """The exit code and the output of an admin's command."""
    try:
        it = subprocess.run(
            ["stonework", *map(str, words)], capture_output=True, text=True, env=c.env(), timeout=timeout, check=False
        )
    except subprocess.TimeoutExpired:
        return None, "no end"
    return it.returncode, (it.stdout + it.stderr).strip()


def status(c):
    return json.loads(c.sh("status", "--json"))


def servers(c):
    return {it["name"]: it for it in json.loads(c.sh("server", "list", "--json"))}


def server_metric(c, index, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{c.port + 30 + index}/metrics", timeout=10) as page:
        return float(re.search(rf"(?m)^stonework_server_{re.escape(name)} (.*)", page.read().decode())[1])


def stop(c, name):
    """Stops a node with SIGTERM."""
    c.p[name].terminate()
    c.p[name].wait(30)
    del c.p[name]


def configure_manager(c, toml):
    stop(c, "manager")
    c.edit("manager", lambda text: toml + "\n" + text)
    c.start("manager")
    c.wait(lambda: admin(c, "status", "--wait-ok", 5)[0] == 0)


def within(seconds, uri, act):
    """What `act` returns for a new connection, or None if there is no answer in time."""
    end = time.time() + seconds
    while time.time() < end:
        try:
            return act(Nbd(uri, timeout=max(end - time.time(), 0.1)))
        except (TimeoutError, ConnectionError, FileNotFoundError, EOFError):
            time.sleep(0.2)
    return None


def enter_mount_namespace():
    """Runs the script again with mounts of its own, which end with it. That needs root."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        if subprocess.run(["unshare", "-m", "true"], check=False).returncode:
            print("this script needs root, to mount file systems")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})


class MountedCluster(Cluster):
    """The servers whose numbers are in `mounted` each have a file system of their own: tmpfs, ext4 or xfs."""

    def __init__(self, kind, size, mounted=range(6), **options):
        self.kind, self.size, self.mounted, self.mounts = kind, size, mounted, []
        super().__init__(**options)

    def mount(self, suffix):
        """A directory on a new file system."""
        point, image = f"{self.d}/mount{suffix}", f"{self.d}/image{suffix}"
        os.mkdir(point)
        if self.kind == "tmpfs":
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.size}", "none", point], check=True)
        else:
            with open(image, "w") as file:
                file.truncate(self.size)
            options = ["-b", "4096", "-m", "0", "-N", "20000", "-J", "size=16"] * (self.kind == "ext4")
            subprocess.run([f"mkfs.{self.kind}", "-q", *options, image], check=True)
            subprocess.run(["mount", "-o", "loop", image, point], check=True)
        self.mounts.append(point)
        os.mkdir(f"{point}/data")
        return f"{point}/data"

    def _add_server(self, index, capacity):
        if index in self.mounted:
            os.symlink(self.mount(index), f"{self.d}/disk{index}")
        super()._add_server(index, capacity)

    def __exit__(self, *_):
        for point in self.mounts:
            subprocess.run(["fsfreeze", "-u", point], capture_output=True, check=False)
        for name in list(self.p):
            self.kill(name)
        for point in self.mounts:
            subprocess.run(["umount", "-l", point], check=False)
        super().__exit__()


def fill_file_system(point):
    """Takes all the free space, as another program might."""
    with open(f"{point}/other", "ab") as file:
        step = 64 * M
        while step >= 4096:
            try:
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
            except OSError:
                step //= 2
