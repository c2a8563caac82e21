"""A cluster whose nodes may run different builds, and guests that check every read."""

import json
import os
import random
import shutil
import subprocess
import threading
import time
from contextlib import closing
from pathlib import Path
from typing import Any

from rig import ROLES, Cluster, Nbd
from tls import TlsNbd

THIS = shutil.which("stonework") or "stonework"
BLOCK = 4096


def connect(uri: str, patience_seconds: int = 120) -> Nbd:
    """Waits for a gateway that has only just started."""
    deadline = time.monotonic() + patience_seconds
    while True:
        try:
            return (TlsNbd if uri.startswith("nbds:") else Nbd)(uri, timeout=180)
        except (OSError, EOFError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


class MixedCluster(Cluster):
    """Each node runs the build that `builds` has for it, or else `first`. The servers fill six racks in turn."""

    def __init__(self, first: str = THIS, **options: Any) -> None:
        self.first = first
        self.builds: dict[str, str] = {}
        path = os.environ["PATH"]
        os.environ["PATH"] = f"{Path(first).parent}:{path}"
        try:
            super().__init__(**options)
        finally:
            os.environ["PATH"] = path

    def token(self, *words: str) -> str:
        if words[0] == "server":
            words = (*words[:-1], f"r{int(words[1][1:]) % 6}")
        return super().token(*words)

    def command(self, name: str, build: str | None = None) -> list[str]:
        return [build or self.builds.get(name, self.first), ROLES[name[0]], "--config", self.config(name)]

    def start(self, name: str) -> None:
        with open(f"{self.d}/{name}.log", "a") as log:
            self.p[name] = subprocess.Popen(self.command(name), stdout=log, stderr=log)

    def stop(self, name: str) -> None:
        process = self.p.pop(name)
        process.terminate()
        assert process.wait() == 0, self.log(name)[-2000:]

    def restart(self, name: str, build: str) -> None:
        self.stop(name)
        self.builds[name] = build
        self.start(name)

    def start_successor(self, name: str, build: str) -> subprocess.Popen[bytes]:
        self.builds[name] = build
        with open(f"{self.d}/{name}.log", "a") as log:
            return subprocess.Popen([*self.command(name), "--take-over"], stdout=log, stderr=log)

    def await_successor(self, name: str, successor: subprocess.Popen[bytes]) -> None:
        announcement = f"\nprocess {successor.pid} has taken over"
        self.wait(lambda: announcement in self.log(name) or successor.poll() is not None, 180)
        assert successor.poll() is None and self.p[name].wait() == 0, self.log(name)[-3000:]
        self.p[name] = successor

    def hand_over(self, name: str, build: str) -> None:
        self.await_successor(name, self.start_successor(name, build))

    def env(self) -> dict[str, str]:
        return {**super().env(), "XDG_STATE_HOME": f"{self.d}/state"}

    def run(self, build: str, *words: object) -> subprocess.CompletedProcess[str]:
        """Runs an admin's command with this build."""
        command = [build, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, env=self.env(), check=False)

    def ask(self, build: str, *words: object) -> Any:
        result = self.run(build, *words, "--json")
        assert not result.returncode, (words, result.stdout, result.stderr)
        return json.loads(result.stdout)

    def fails(self, build: str, text: str, *words: object) -> None:
        result = self.run(build, *words)
        assert result.returncode == 1 and text in result.stderr, (words, result.stdout, result.stderr)

    def await_manager(self, build: str) -> None:
        self.wait(lambda: not self.run(build, "volume", "list").returncode, 120)


class Guest(threading.Thread):
    """Writes its own blocks, and checks its reads. With `reader`, those go through that other attachment."""

    def __init__(self, uri: str, first_block: int = 0, reader: str | None = None, reconnects: bool = True) -> None:
        super().__init__(daemon=True)
        self.uris, self.reconnects = (uri, reader or uri), reconnects
        self.disks = {it: connect(it) for it in self.uris}
        self.blocks = {BLOCK * (first_block + index): bytes(BLOCK) for index in range(256)}
        self.steps, self.longest_seconds = 0, 0.0
        self.stopping = threading.Event()
        self.failure: BaseException | None = None
        self.start()

    def run(self) -> None:
        try:
            while not self.stopping.wait(0.002):
                written, read = random.choices(list(self.blocks), k=2)
                self.blocks[written] = random.randbytes(BLOCK)
                self.request(self.uris[0], written, is_write=True)
                self.request(self.uris[1], random.choice([written, read]))
                self.steps += 1
        except (AssertionError, OSError, EOFError) as error:
            self.failure = error

    def request(self, uri: str, offset: int, is_write: bool = False) -> None:
        began = time.monotonic()
        while True:
            try:
                if is_write:
                    assert not self.disks[uri].write(offset, self.blocks[offset]), "a write has failed"
                else:
                    assert self.disks[uri].read(offset, BLOCK) == self.blocks[offset], f"wrong bytes at {offset}"
                break
            except (ConnectionError, EOFError):
                if not self.reconnects:
                    raise
                with closing(self.disks[uri].s):
                    self.disks[uri] = connect(uri)
        self.longest_seconds = max(self.longest_seconds, time.monotonic() - began)

    def await_progress(self) -> None:
        goal, deadline = self.steps + 20, time.monotonic() + 180
        while self.steps < goal:
            assert self.is_alive(), f"a guest has failed: {self.failure!r}"
            assert time.monotonic() < deadline, "a guest hangs"
            time.sleep(0.01)

    def finish(self) -> None:
        self.await_progress()
        self.stopping.set()
        self.join()
        assert not self.failure, self.failure
        for offset in self.blocks:
            self.request(self.uris[1], offset)


def start_guests(c: Cluster, reconnects: bool = True) -> list[Guest]:
    """One guest on each of two gateways, and two sharers, each of which reads through the other's gateway."""
    exclusive = [c.volume(f"own-{gateway}", "16M", g=gateway) for gateway in (0, 1)]
    c.sh("volume", "create", "shared", "--size", "16M")
    shared = [c.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    return [
        *(Guest(uri, reconnects=reconnects) for uri in exclusive),
        *(Guest(shared[index], 256 * index, shared[1 - index], reconnects) for index in (0, 1)),
    ]


class Restarter(threading.Thread):
    """Stands in for systemd: restarts the server whose name appears in a directory, with the build `build`."""

    def __init__(self, cluster: MixedCluster, build: str = THIS) -> None:
        super().__init__(daemon=True)
        self.c, self.build, self.directory = cluster, build, Path(cluster.d, "restart requests")
        self.directory.mkdir(exist_ok=True)
        self.words = ["--", "touch", f"{self.directory}/{{name}}"]
        self.restarted: list[str] = []
        self.stopping = threading.Event()
        self.start()

    def run(self) -> None:
        while not self.stopping.wait(0.01):
            for request in self.directory.iterdir():
                self.restarted.append(request.name)
                self.c.restart(request.name, self.build)
                request.unlink()

    def finish(self) -> None:
        self.stopping.set()
        self.join()
