"""What the scripts beside this file share, on top of `rig`. Slow disks need root, /dev/fuse, c++ and libfuse3-dev."""

import hashlib
import os
import subprocess
import sys
import time
from pathlib import Path

from outcome import playing
from rig import Cluster, Nbd

POWERFS = Path(__file__).resolve().parents[3] / "audit/power/powerfs.cc"
IS_CONTROL = bool({"control", "--control"} & set(sys.argv[1:]))


def main(play):
    """`play` returns what is broken, or None. It runs with a network and mounts of its own, which end with it."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        command = ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv]
        os.execvpe("unshare", command, {**os.environ, "HAS_OWN_MOUNTS": "1"})
    with playing():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        broken = play()
    print(f"DEFECT: {broken}" if broken else "ok: the promise holds", flush=True)
    os._exit(1 if broken else 0)


def pattern(tag, length):
    return hashlib.shake_128(str(tag).encode()).digest(length)


def admin(c, *words):
    """The exit code and the output of an admin's command."""
    it = subprocess.run(["stonework", *map(str, words)], capture_output=True, text=True, env=c.env(), check=False)
    return it.returncode, (it.stdout + it.stderr).strip()


def within(seconds, uri, act):
    """What `act` returns for a new connection, or None if there is no answer in time."""
    end = time.time() + seconds
    while time.time() < end:
        try:
            return act(Nbd(uri, timeout=max(end - time.time(), 0.1)))
        except (TimeoutError, ConnectionError, FileNotFoundError, EOFError):
            time.sleep(0.2)
    return None


class SlowCluster(Cluster):
    """Each server's disk of 4 TiB is a machine of powerfs, and is fast until `disks` says otherwise."""

    fs = None

    def __init__(self, manager_toml="", **options):
        try:
            open("/dev/fuse", "rb").close()
        except OSError as error:
            print(f"slow disks need FUSE: {error}", flush=True)
            os._exit(77)
        self.manager_toml = manager_toml
        super().__init__(**options)

    def start(self, name):
        if name == "manager":
            self.edit(name, lambda text: f"{self.manager_toml}\n{text}")
            self.manager_toml = ""
        super().start(name)

    def _add_manager(self):
        program = f"{self.d}/powerfs"
        flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
        subprocess.run(["c++", "-O2", "-std=c++17", POWERFS, "-o", program, *flags], check=True)
        os.mkdir(f"{self.d}/fs")
        self.fs = subprocess.Popen([program, f"{self.d}/fs", "1"])
        self.wait(lambda: os.path.ismount(f"{self.d}/fs"))
        self.power("latency", 50)
        super()._add_manager()

    def _add_server(self, index, capacity):
        os.makedirs(f"{self.d}/fs/s{index}/data")
        self.power("capacity", 4 << 40, f"s{index}")
        os.symlink(f"{self.d}/fs/s{index}/data", f"{self.d}/disk{index}")
        super()._add_server(index, capacity)

    def power(self, *words):
        os.setxattr(f"{self.d}/fs", "user.power", " ".join(map(str, words)).encode())

    def disks(self, what, number, *names):
        """`seek` microseconds for each operation in turn, `lag` microseconds side by side, or a `rate` in bytes."""
        self.power(what, number, *(names or os.listdir(f"{self.d}/fs")))

    def __exit__(self, *_):
        for process in self.p.values():
            process.kill()
        if self.fs:
            self.fs.terminate()
            self.fs.wait()
        super().__exit__()
