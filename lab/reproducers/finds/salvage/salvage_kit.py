"""What the scripts beside this file share, on top of `rig`."""

import json
import os
import re
import shutil
import sys
import time

from outcome import playing
from rig import Cluster, M, Nbd, say

IS_CONTROL = "control" in sys.argv[1:]
DISK_BYTES = 64 * M
SERVERS = [f"s{index}" for index in range(6)]
OLD, NEW = b"o" * M, b"n" * M


def main(play):
    """`play` returns what is broken, or None. Any exception means that the case could not be set up."""
    with playing():
        broken = play()
    print(f"DEFECT: {broken}" if broken else "ok: the promise holds", flush=True)
    sys.exit(1 if broken else 0)


class Site(Cluster):
    """A cluster with small disks, whose manager has these lines of TOML in its configuration."""

    def __init__(self, manager_toml="", **options):
        self.manager_toml, self.racks = manager_toml, {}
        super().__init__(capacity=[DISK_BYTES] * 6, **options)

    def start(self, name):
        if name == "manager":
            self.edit(name, lambda text: f"{self.manager_toml}\n{text}")
            self.manager_toml = ""
        super().start(name)

    def token(self, *words):
        if words[1] in self.racks:
            words = (*words[:-1], self.racks[words[1]])
        return super().token(*words)

    def add_server(self, index, rack):
        self.racks[f"s{index}"] = rack
        self._add_server(index, DISK_BYTES)
        self.wait(lambda: f"s{index}" in self.servers_up())

    def ask(self, *words):
        return json.loads(self.sh(*words, "--json"))

    def server(self, name):
        return next(it for it in self.ask("server", "list") if it["name"] == name)

    def change_key(self, gateway):
        """As under "Keys" in INSTALL.md."""
        token, process = self.token("new-key", gateway), self.p.pop(gateway)
        process.terminate()
        process.wait()
        self.sh("join", token, "--dir", f"{self.d}/{gateway}")
        self.start(gateway)

    def back_up(self):
        self.sh("manager", "backup", f"{self.d}/backup", "--config", self.config("manager"))

    def restore(self):
        self.kill("manager")
        shutil.rmtree(f"{self.d}/mgr")
        self.sh("manager", "restore", f"{self.d}/backup", "--config", self.config("manager"))
        self.start("manager")

    def commit_old_data(self, mebibytes: int) -> None:
        """Leaves a detached volume v, which begins with so much of OLD."""
        assert not Nbd(self.volume("v", "16M")).write(0, OLD * mebibytes)
        self.sh("volume", "detach", "v")
        self.sh("status", "--wait-ok", 60)

    def volume_with_old_data(self, mebibytes):
        """Returns the URI of a volume v that has a holder, and begins with so much of OLD, which is committed."""
        self.commit_old_data(mebibytes)
        uri = self.attach("v")
        assert not Nbd(uri).write(15 * M, NEW[:4096])
        self.sh("status", "--wait-ok", 60)
        return uri

    def start_without_disks(self, names):
        self.wait(lambda: not set(names) & set(self.servers_up()))
        for name in names:
            os.rename(f"{self.d}/disk{name[1:]}", f"{self.d}/aside-{name}")
            self.start(name)
        self.wait(lambda: all(f"{it} is back with an empty" in self.sh("status", check=False) for it in names))

    def put_disks_back(self, names):
        for name in names:
            self.kill(name)
            shutil.rmtree(f"{self.d}/disk{name[1:]}")
            os.rename(f"{self.d}/aside-{name}", f"{self.d}/disk{name[1:]}")
        for name in names:
            self.start(name)

    def try_salvage(self, missing):
        """Asks for a salvage of v, once the command names just these servers. It may be refused."""
        self.wait(lambda: set(re.findall(r"\bs\d\b", self.sh("volume", "salvage", "v", check=False))) == set(missing))
        say(self.sh("volume", "salvage", "v", "--force", check=False))


def read(uri, offset, seconds=60):
    """A MiB of data, or words on why there is none."""
    end = time.monotonic() + seconds
    while (left := end - time.monotonic()) > 0:
        try:
            return Nbd(uri, timeout=left).read(offset, M)
        except (TimeoutError, ConnectionError, FileNotFoundError, EOFError):
            time.sleep(0.2)
        except OSError as error:
            return f"error {error.errno}"
    return f"no answer in {seconds} s"
