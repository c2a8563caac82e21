"""What the scripts beside this file share, on top of `rig`."""

import hashlib
import json
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from outcome import playing
from rig import Cluster, M

IS_CONTROL = "control" in sys.argv[1:]


def main(play):
    """`play` returns what is broken, or None. Any exception means that the case could not be set up."""
    with playing():
        broken = play()
    print(f"DEFECT: {broken}" if broken else "ok: the promise holds", flush=True)
    sys.exit(1 if broken else 0)


def pattern(tag, length):
    return hashlib.shake_128(str(tag).encode()).digest(length)


def comes_true(test, seconds):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


class Moves(Cluster):
    """A cluster whose manager has these lines of TOML in its configuration."""

    def __init__(self, manager_toml, **options):
        self.manager_toml, self.racks = manager_toml, {}
        super().__init__(**options)

    def start(self, name):
        if name == "manager":
            self.edit(name, lambda text: f"{self.manager_toml}\n{text}")
            self.manager_toml = ""
        super().start(name)

    def token(self, *words):
        if words[1] in self.racks:
            words = (*words[:-1], self.racks[words[1]])
        return super().token(*words)

    def add_server(self, index, capacity, rack=None):
        self.racks[f"s{index}"] = rack or f"r{index}"
        self._add_server(index, capacity)
        self.wait(lambda: f"s{index}" in self.servers_up())

    def server(self, name):
        """Its row in `server list`, if it has one."""
        return next((it for it in json.loads(self.sh("server", "list", "--json")) if it["name"] == name), None)

    def succeeds(self, *words):
        command = ["stonework", *map(str, words)]
        return not subprocess.run(command, capture_output=True, env=self.env(), check=False).returncode

    @contextmanager
    def failing_slots(self, index, *calls):
        """Puts a new server's slots on a device whose `pread` or `pwrite` gets EIO while the yielded path exists.

        Each read takes 20 ms, as on a hard disk.
        """
        name, slots, switch = f"s{index}", f"{self.d}/disk{index}/slots-0", Path(self.d, "bad")
        self.kill(name)
        faults = [word for it in calls for word in (f"error-{it}-rate=100%", f"error-{it}-file={switch}")]
        device = ["--filter=delay", "--filter=error", "memory", str(256 * M), "delay-read=20ms", *faults]
        nbdkit = ["nbdkit", "-s", "--exit-with-parent", "--log=null", *device]
        fuse = subprocess.Popen(["nbdfuse", slots, "--command", *nbdkit], stderr=subprocess.DEVNULL)
        try:
            self.wait(lambda: Path(slots).stat().st_dev != Path(self.d).stat().st_dev)
            self.start(name)
            self.wait(lambda: name in self.servers_up())
            yield switch
        finally:
            if name in self.p:
                self.kill(name)
            subprocess.run(["umount", "-l", slots], check=False)
            fuse.kill()
            fuse.wait()
