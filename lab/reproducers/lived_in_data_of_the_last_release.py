#!/usr/bin/env python3
"""The long form of data_of_the_last_release.py, which CI leaves out.

usage: lived_in_data_of_the_last_release.py database|backup|etcd [SEED] [0.2]

The last release ages 14 small disks, with volumes of two codes and three block sizes, a tree of clones, a rollback and a
growth. It is killed amid deep queues of writes, a flattening and a drain, with one server dead already. This build must
read all of that. It then scrubs, cleans, flattens, rolls back and rebuilds the old data, and reads it beside 2f dead servers.
"""

import json
import random
import shutil
import sys
import threading
import time
from contextlib import ExitStack, suppress

from data_of_the_last_release import (
    BLOCK,
    RANDOM,
    Data,
    Volume,
    await_manager,
    kill_all,
    last_release,
    move_to_etcd,
)
from releases import connect
from rig import WRITE, Cluster, M, Nbd, say

SERVERS, DISK_BYTES = 14, 160 * M
DEPTH = 24
BUSY = ("guest", "wide", "large-blocks", "grandchild", "shared")


class Writer(threading.Thread):
    """Keeps a deep queue of writes on every `stride`-th stretch of a volume, until its gateway dies."""

    def __init__(self, volume: Volume, index: int) -> None:
        super().__init__(daemon=True)
        self.contents, self.disk = volume.contents, connect(volume.uris[index])
        self.stretches = range(index * 16 * BLOCK, len(self.contents), len(volume.uris) * 16 * BLOCK)
        self.random = random.Random(RANDOM.random())
        self.in_doubt: dict[int, bytes] = {}
        self.writes = self.errno = 0
        self.start()

    def run(self) -> None:
        with suppress(OSError, EOFError):
            while True:
                for stretch in self.random.sample(self.stretches, DEPTH):
                    blocks = self.random.choice([1, 1, 1, 2, 4, 16])
                    offset = stretch + BLOCK * self.random.randint(0, 16 - blocks)
                    self.in_doubt[offset] = data = self.random.randbytes(blocks * BLOCK)
                    self.disk.s.sendall(Nbd.head(WRITE, offset, len(data), offset) + data)
                while self.in_doubt:
                    self.errno, offset = self.disk.reply()
                    if self.errno:
                        return
                    data = self.in_doubt.pop(offset)
                    self.contents[offset : offset + len(data)] = data
                    self.writes += 1

    def settle(self, uri: str) -> None:
        """Each block of an unanswered write is old or new. The next check finds any other value, or a later change."""
        disk = connect(uri)
        for offset, data in self.in_doubt.items():
            found = disk.read(offset, len(data))
            for at in range(0, len(data), BLOCK):
                if found[at : at + BLOCK] == data[at : at + BLOCK]:
                    self.contents[offset + at : offset + at + BLOCK] = data[at : at + BLOCK]
        disk.s.close()


def start_writers(data: Data, writes_each: int) -> list[tuple[str, Writer]]:
    volumes = [(name, data.volumes[name]) for name in BUSY]
    writers = [(name, Writer(it, index)) for name, it in volumes for index in range(len(it.uris))]
    await_writes(data, writers, writes_each)
    return writers


def await_writes(data: Data, writers: list[tuple[str, Writer]], count: int) -> None:
    goals = [writer.writes + (count // 20 if name == "shared" else count) for name, writer in writers]
    for (name, writer), goal in zip(writers, goals):
        data.c.wait(lambda it=writer, goal=goal: it.writes >= goal or not it.is_alive(), 400)
        assert writer.is_alive(), f"a write of {name} has ended with errno {writer.errno}"


def store(data: Data) -> None:
    c = data.c
    for name, size, options in [
        ("guest", 32 * M, []),
        ("wide", 32 * M, ["--code", "8+4"]),
        ("large-blocks", 16 * M, ["--block-size", "64K"]),
        ("image", 16 * M, []),
        ("rolled-back", 8 * M, []),
        *((f"ballast-{index}", 32 * M, []) for index in range(12)),
    ]:
        data.create(name, size, *options)
        data.attach(name, (len(data.volumes) - 1) % 2)
        data.fill(name, size)
        data.churn(name)
        if name.startswith("ballast"):
            data.detach(name)

    for name in ("guest", "wide", "large-blocks", "image", "rolled-back"):
        for snapshot in ("first", "second"):
            data.snap(f"{name}@{snapshot}")
            data.churn(name, 150)
    c.sh("volume", "export-diff", "wide@first", f"{c.d}/first.diff")
    c.sh("volume", "export-diff", "wide@second", "--from-snap", "first", f"{c.d}/second.diff")

    roll_back(data, "rolled-back@first")
    c.sh("volume", "resize", "rolled-back", "--size", 24 * M)
    data.volumes["rolled-back"].contents += bytes(16 * M)
    data.attach("rolled-back")
    data.churn("rolled-back")

    data.clone("image@second", "child")
    data.attach("child")
    data.churn("child", 150)
    data.snap("child@first")
    data.clone("child@first", "grandchild")
    data.attach("grandchild", 1)
    data.clone("guest@first", "half-flat")
    c.sh("volume", "delete", "image", "--force")
    del data.volumes["image"], data.snapshots["image@first"], data.snapshots["image@second"]

    data.create("shared", 8 * M)
    for gateway in (0, 1):
        data.attach("shared", gateway, "--mode", "shared")
    data.churn("shared")
    data.snap("shared@first")
    data.overwrite_until_cleaned("guest")


def roll_back(data: Data, snapshot: str) -> None:
    name = snapshot.split("@")[0]
    data.detach(name)
    data.c.sh("snap", "rollback", snapshot, "--yes")
    contents = data.volumes[name].contents
    contents[:] = data.snapshots[snapshot].ljust(len(contents), b"\0")


def crash(data: Data, writers: list[tuple[str, Writer]]) -> list[str]:
    data.c.pause(*data.c.p)
    nodes = kill_all(data.c)
    for _, writer in writers:
        writer.join()
        assert not writer.errno
    say(f"killed after {sum(it.writes for _, it in writers)} writes, with {sum(len(it.in_doubt) for _, it in writers)} in doubt")
    return nodes


def check_after_crash(data: Data, writers: list[tuple[str, Writer]]) -> None:
    # The crash has shut busy sharers out.
    data.detach("shared")
    for gateway in (0, 1):
        data.attach("shared", gateway, "--mode", "shared")
    for name, writer in writers:
        writer.settle(data.volumes[name].uris[0])
    data.check()


def use(data: Data) -> None:
    c = data.c
    data.create("restored", 32 * M)
    for name in ("first", "second"):
        c.sh("volume", "import-diff", f"{c.d}/{name}.diff", "restored")
        data.snapshots[f"restored@{name}"] = data.snapshots[f"wide@{name}"]

    # This difference begins at a snapshot of the last release, and goes onto a copy that was made from its files.
    data.snap("wide@third")
    c.sh("volume", "export-diff", "wide@third", "--from-snap", "second", f"{c.d}/third.diff")
    c.sh("volume", "import-diff", f"{c.d}/third.diff", "restored")
    data.snapshots["restored@third"] = data.snapshots["wide@third"]
    data.volumes["restored"].contents[:] = data.snapshots["wide@third"]

    for name in ("half-flat", "child"):
        c.sh("volume", "flatten", name, check=name == "child")
    roll_back(data, "large-blocks@first")
    data.attach("large-blocks")
    data.clone("shared@first", "new-clone")
    data.attach("new-clone")
    data.churn("new-clone")
    c.sh("volume", "delete", "rolled-back", "--force")
    if "rolled-back" in c.sh("trash", "list"):
        c.sh("trash", "restore", "rolled-back")
        data.volumes["rolled-back"].uris.clear()
    else:
        del data.volumes["rolled-back"], data.snapshots["rolled-back@first"], data.snapshots["rolled-back@second"]
    for snapshot in ("guest@first", "wide@first", "wide@second", "child@first"):
        c.sh("snap", "rm", snapshot)
        del data.snapshots[snapshot]
    data.overwrite_until_cleaned("guest")


def main(source: str) -> None:
    with ExitStack() as stack:
        with last_release():
            c = stack.enter_context(Cluster(gateways=2, servers=SERVERS, capacity=[DISK_BYTES] * SERVERS))
            if source == "etcd":
                move_to_etcd(c, stack)
            c.sh("status", "--wait-ok", 120)
            data = Data(c)
            store(data)
            c.sh("manager", "backup", f"{c.d}/backup", "--config", c.config("manager"))
            writers = start_writers(data, RANDOM.randint(3000, 4000))
            dead, drained, wiped = (f"s{index}" for index in RANDOM.sample(range(SERVERS), 3))
            c.kill(dead)
            await_writes(data, writers, 500)
            c.sh("volume", "flatten", "half-flat", "--no-wait")
            c.sh("server", "drain", drained, "--no-wait")
            say(c.sh("df"))
            time.sleep(RANDOM.random())
            nodes = crash(data, writers)

        if source == "backup":
            shutil.rmtree(f"{c.d}/mgr")
            c.sh("manager", "restore", f"{c.d}/backup", "--config", c.config("manager"))
        for name in nodes:
            c.start(name)
        if source == "backup":
            c.start(dead)
            c.wait(lambda: "recovers" in c.sh("status", check=False))
            c.sh("manager", "resume", "--wait", 120)
            volumes = json.loads(c.sh("volume", "list", "--json"))
            c.sh("manager", "confirm", *(f"{volume['name']}={volume['id']}" for volume in volumes))
        await_manager(c)
        check_after_crash(data, writers)
        say("this build reads all of it")

        if dead not in c.p:
            c.start(dead)
        c.sh("status", "--wait-ok", 300)
        say(c.sh("scrub"))
        use(data)
        say("it has flattened, rolled back and cleaned the old data")

        writers = start_writers(data, 1000)
        c.kill(wiped)
        shutil.rmtree(f"{c.d}/disk{wiped[1:]}")
        c.start(wiped)
        await_writes(data, writers, 1000)
        for name in crash(data, writers):
            c.start(name)
        await_manager(c)
        check_after_crash(data, writers)
        c.sh("status", "--wait-ok", 300)
        say("all is right after the loss of a disk and another kill")

        for name in data.volumes:
            if data.volumes[name].uris:
                data.detach(name)
        c.sh("status", "--wait-ok", 300)
        for name in RANDOM.sample([it for it in c.p if it[0] == "s" and it not in (wiped, drained)], 2):
            c.kill(name)
        data.check()
        say("ok; all is right beside two dead servers")


if __name__ == "__main__":
    if sys.argv[1:2] not in (["database"], ["backup"], ["etcd"]):
        sys.exit(__doc__)
    SEED = int(sys.argv[2]) if sys.argv[2:3] not in ([], ["0.2"]) else random.getrandbits(32)
    say("seed", SEED)
    RANDOM.seed(SEED)
    main(sys.argv[1])
