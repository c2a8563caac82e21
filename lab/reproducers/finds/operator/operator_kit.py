"""What the scripts beside this file share, on top of `rig`."""

import hashlib
import json
import os
import shutil
import subprocess
import sys
import time

from outcome import playing
from rig import Cluster, M, Nbd

IS_CONTROL = bool({"control", "--control"} & set(sys.argv[1:]))


def main(play):
    """`play` returns what is broken, or None. Any exception means that the case could not be set up."""
    with playing():
        broken = play()
    print(f"DEFECT: {broken}" if broken else "ok: the promise holds", flush=True)
    os._exit(1 if broken else 0)


def pattern(tag, length):
    return hashlib.shake_128(str(tag).encode()).digest(length)


def comes_true(test, seconds):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def read(uri, offset, length, seconds=30):
    """The data, or words on why there is none."""
    end = time.monotonic() + seconds
    while (left := end - time.monotonic()) > 0:
        try:
            return Nbd(uri, timeout=left).read(offset, length)
        except (TimeoutError, ConnectionError, FileNotFoundError, EOFError):
            time.sleep(0.2)
        except OSError as error:
            return f"error {error.errno}"
    return f"no answer in {seconds} s"


class Site(Cluster):
    """A cluster with small disks, whose manager has these lines of TOML in its configuration."""

    def __init__(self, manager_toml="", servers=6, disk_bytes=128 * M, **options):
        self.manager_toml, self.racks, self.disk_bytes = manager_toml, {}, disk_bytes
        super().__init__(capacity=[disk_bytes] * servers, servers=servers, **options)

    def start(self, name):
        if name == "manager":
            self.edit(name, lambda text: f"{self.manager_toml}\n{text}")
            self.manager_toml = ""
        super().start(name)

    def token(self, *words):
        if words[0] == "server" and words[1] in self.racks:
            words = (*words[:-1], self.racks[words[1]])
        return super().token(*words)

    def add_server(self, index, rack=None):
        self.racks[f"s{index}"] = rack or f"r{index}"
        self._add_server(index, self.disk_bytes)
        self.wait(lambda: f"s{index}" in self.servers_up())

    def run(self, *words, timeout=100):
        """An admin's command: its exit status, and all that it printed."""
        command = ["stonework", *map(str, words)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, env=self.env(), timeout=timeout, check=False)
        except subprocess.TimeoutExpired as late:
            return 124, f"no end in {timeout} s: {(late.stderr or b'').decode()[-300:]}"
        return done.returncode, (done.stdout + done.stderr).strip()

    def ask(self, *words):
        return json.loads(self.sh(*words, "--json"))

    def server(self, name):
        return next((it for it in self.ask("server", "list") if it["name"] == name), None)

    def stop(self, name):
        process = self.p.pop(name)
        process.terminate()
        process.wait()

    def wait_ok(self):
        self.sh("status", "--wait-ok", 60)

    def back_up(self):
        self.sh("manager", "backup", f"{self.d}/backup", "--config", self.config("manager"))

    def restore(self):
        """The manager's machine is lost, and the back-up is restored and started."""
        self.kill("manager")
        shutil.rmtree(f"{self.d}/mgr")
        self.sh("manager", "restore", f"{self.d}/backup", "--config", self.config("manager"))
        self.start("manager")

    def confirm_names(self):
        for volume in self.ask("volume", "list"):
            self.sh("manager", "confirm", f"{volume['name']}={volume['id']}")
