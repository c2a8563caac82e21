#!/usr/bin/env python3
"""What the last release has stored opens whole in this one, and can be written on.

usage: data_of_the_last_release.py database|backup|etcd [0.2]

The last release, which $STONEWORK_LAST_RELEASE names, stores volumes, snapshots, clones, a shared volume, all that 0.3.0 has added, and writes
that no commit has packed. Every node is then killed, and this build starts on the same disks. Its manager gets the old
`database`, an old `backup` or the old rows in `etcd`. The script checks every byte against a model, writes on until
the old segments have been cleaned, and checks again after the switch of format and another kill. With `0.2`, it
begins with the release that $STONEWORK_RELEASE_0_2 names.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from releases import connect
from rig import WRITE, ZERO, Cluster, M, Nbd, say

SECTOR, BLOCK = 512, 4096
RANDOM = random.Random(1)


@dataclass
class Volume:
    """The model of a volume, and the URIs of its attachments that may write."""

    contents: bytearray
    uris: list[str] = field(default_factory=list)


@contextmanager
def last_release() -> Iterator[None]:
    path = os.environ["PATH"]
    command = os.environ["STONEWORK_RELEASE_0_2" if "0.2" in sys.argv else "STONEWORK_LAST_RELEASE"]
    os.environ["PATH"] = f"{Path(command).parent}:{path}"
    yield
    os.environ["PATH"] = path


class Data:
    """The cluster's volumes and snapshots, and what each should hold."""

    def __init__(self, cluster: Cluster) -> None:
        self.c = cluster
        self.volumes: dict[str, Volume] = {}
        self.snapshots: dict[str, bytes] = {}
        self.trash: dict[str, Volume] = {}

    def create(self, name: str, size: int, *options: str) -> None:
        self.c.sh("volume", "create", name, "--size", size, *options)
        self.volumes[name] = Volume(bytearray(size))

    def clone(self, snapshot: str, name: str) -> None:
        self.c.sh("volume", "clone", snapshot, name)
        self.volumes[name] = Volume(bytearray(self.snapshots[snapshot]))

    def snap(self, snapshot: str) -> None:
        self.c.sh("snap", "create", snapshot)
        self.snapshots[snapshot] = bytes(self.volumes[snapshot.split("@")[0]].contents)

    def attach(self, name: str, gateway: int = 0, *options: str) -> None:
        self.volumes[name].uris.append(self.c.attach(name, gateway, *options))

    def detach(self, name: str) -> None:
        self.c.sh("volume", "detach", name)
        self.volumes[name].uris.clear()

    def fill(self, name: str, length: int) -> None:
        volume = self.volumes[name]
        disk = connect(volume.uris[0])
        with closing(disk.s):
            volume.contents[:length] = RANDOM.randbytes(length)
            assert not disk.write(0, bytes(volume.contents[:length]))

    def churn(self, name: str, count: int = 40) -> None:
        """Makes writes and zeroings of many sizes, few of them aligned, through every attachment."""
        volume = self.volumes[name]
        disks = [connect(uri) for uri in volume.uris]
        for _ in range(count):
            disk, length = RANDOM.choice(disks), SECTOR * RANDOM.choice([1, 3, 8, 8, 16, 40, 200])
            offset = SECTOR * RANDOM.randrange((len(volume.contents) - length) // SECTOR)
            if RANDOM.random() < 0.15:
                data = bytes(length)
                disk.s.sendall(Nbd.head(ZERO, offset, length))
            else:
                data = RANDOM.randbytes(length)
                disk.s.sendall(Nbd.head(WRITE, offset, length) + data)
            assert not disk.reply()[0]
            volume.contents[offset : offset + length] = data
        for disk in disks:
            disk.read(0, SECTOR)
            disk.s.close()

    def overwrite_until_cleaned(self, name: str) -> None:
        """Every fourth block is rarely written, so no segment dies by itself, and the cleaner must move blocks."""
        contents, disk = self.volumes[name].contents, connect(self.volumes[name].uris[0])
        hot = [offset for offset in range(0, len(contents), BLOCK) if offset % (4 * BLOCK)]
        goal, deadline = self.c.metric(0, "cleanings_total") + 2, time.monotonic() + 300
        with closing(disk.s):
            while self.c.metric(0, "cleanings_total") < goal:
                assert time.monotonic() < deadline, "nothing is cleaned"
                requests = []
                for offset in [*RANDOM.sample(hot, 256), RANDOM.randrange(0, len(contents), 4 * BLOCK)]:
                    contents[offset : offset + BLOCK] = data = RANDOM.randbytes(BLOCK)
                    requests.append(Nbd.head(WRITE, offset, BLOCK) + data)
                disk.s.sendall(b"".join(requests))
                assert not any(disk.reply()[0] for _ in requests)

    def export(self, name: str) -> bytes:
        command = ["stonework", "volume", "export", name, "-"]
        return subprocess.run(command, env=self.c.env(), stdout=subprocess.PIPE, check=True).stdout

    def check(self) -> None:
        listed = {volume["name"] for volume in json.loads(self.c.sh("volume", "list", "--json"))}
        assert listed == set(self.volumes), listed
        for name, volume in self.volumes.items():
            for uri in volume.uris:
                disk = connect(uri)
                with closing(disk.s):
                    assert disk.read(0, len(volume.contents)) == volume.contents, f"{name} has wrong bytes"
            assert volume.uris or self.export(name) == volume.contents, f"{name} has wrong bytes"
        for name, contents in self.snapshots.items():
            assert self.export(name) == contents, f"{name} has wrong bytes"


def store(data: Data) -> None:
    c = data.c
    data.create("guest", 16 * M)
    data.attach("guest")
    data.fill("guest", 12 * M)
    data.snap("guest@first")
    data.churn("guest")
    data.snap("guest@second")
    c.sh("volume", "export-diff", "guest@first", f"{c.d}/first.diff")
    c.sh("volume", "export-diff", "guest@second", "--from-snap", "first", f"{c.d}/second.diff")
    data.clone("guest@first", "clone")
    data.attach("clone", 1)

    data.create("golden", 2 * M, "--block-size", "16K")
    data.attach("golden", 1)
    data.fill("golden", M)
    data.churn("golden")
    data.snap("golden@image")
    data.clone("golden@image", "idle-clone")
    data.detach("golden")

    data.create("shared", 2 * M)
    for gateway in (0, 1):
        data.attach("shared", gateway, "--mode", "shared")
    data.churn("shared")
    data.snap("shared@early")
    if "0.2" not in sys.argv:
        c.sh("image", "publish", "golden@image")
        c.sh("snap", "create", "guest@set", "clone@set")
        data.snapshots.update({f"{it}@set": bytes(data.volumes[it].contents) for it in ("guest", "clone")})
        data.clone("guest@second", "trashed")
        data.trash["trashed"] = data.volumes.pop("trashed")
        c.sh("volume", "delete", "trashed")
    data.overwrite_until_cleaned("guest")
    c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))

    # The back-up lacks this volume, and no commit has any of these writes.
    data.create("late", 2 * M)
    data.attach("late", 1)
    for name in ("guest", "clone", "shared", "late"):
        data.churn(name)


def move_to_etcd(c: Cluster, stack: ExitStack) -> None:
    clients, peers = (f"http://127.0.0.1:{c.port + offset}" for offset in (58, 59))
    options = ["--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers]
    etcd = stack.enter_context(subprocess.Popen(["etcd", "--data-dir", f"{c.d}/etcd", *options], stderr=subprocess.DEVNULL))
    stack.callback(etcd.kill)
    health = ["etcdctl", "--endpoints", clients, "endpoint", "health"]
    c.wait(lambda: not subprocess.run(health, capture_output=True, check=False).returncode)

    c.kill("manager")
    c.edit("manager", lambda text: f'{text}\n[etcd]\nendpoints = ["{clients}"]\ntakeover_seconds = 2\n')
    c.sh("manager", "migrate", "--config", c.config("manager"))
    c.start("manager")
    await_manager(c)


def await_manager(c: Cluster) -> None:
    c.wait(lambda: c.sh("volume", "list", "--json", check=False).startswith("["), 120)


def kill_all(c: Cluster) -> list[str]:
    names = list(c.p)
    for name in names:
        c.kill(name)
    return names


def main(source: str) -> None:
    with ExitStack() as stack:
        with last_release():
            c = stack.enter_context(Cluster(gateways=2, capacity=[96 * M] * 6))
            if source == "etcd":
                move_to_etcd(c, stack)
            c.sh("status", "--wait-ok", 120)
            data = Data(c)
            store(data)
            nodes = kill_all(c)
        say("the last release has stored its data, and is killed")

        if source == "backup":
            shutil.rmtree(f"{c.d}/mgr")
            c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
        for name in nodes:
            c.start(name)
        if source == "backup":
            c.wait(lambda: "recovers" in c.sh("status", check=False))
            c.sh("manager", "resume", "--wait", 120)
            volumes = json.loads(c.sh("volume", "list", "--json"))
            c.sh("manager", "confirm", *(f"{volume['name']}={volume['id']}" for volume in volumes))
            # An attachment that is newer than the back-up is forgotten, since its gateway has restarted too.
            data.volumes["late"].uris.clear()
            data.attach("late", 1, "--force")
        await_manager(c)
        c.wait(lambda: "copying" not in c.sh("image", "list"), 120)
        for name, volume in data.trash.items():
            c.sh("trash", "restore", name)
            data.volumes[name] = volume
        data.check()
        say("this build reads all of it")

        data.create("restored", 16 * M)
        for name in ("first", "second"):
            c.sh("volume", "import-diff", f"{c.d}/{name}.diff", "restored")
            data.snapshots[f"restored@{name}"] = data.snapshots[f"guest@{name}"]
        data.volumes["restored"].contents[:] = data.snapshots["guest@second"]
        data.clone("golden@image", "new-clone")
        for name in ("idle-clone", "new-clone"):
            data.attach(name, 1)
        for name in ("guest", "clone", "idle-clone", "new-clone", "shared", "late"):
            data.churn(name)
        data.snap("clone@new")
        c.sh("snap", "rm", "guest@second")
        del data.snapshots["guest@second"]
        data.overwrite_until_cleaned("guest")
        say("it has taken the differences, and written on through a cleaning")
        assert json.loads(c.sh("cluster", "switch-format", "--json")) == {"format": 12}

        for name in kill_all(c):
            c.start(name)
        await_manager(c)
        data.check()
        c.sh("status", "--wait-ok", 120)
        say("ok; all is right after another kill")


if __name__ == "__main__":
    if sys.argv[1:2] not in (["database"], ["backup"], ["etcd"]) or sys.argv[2:] not in ([], ["0.2"]):
        sys.exit(__doc__)
    main(sys.argv[1])
