"""What the scripts about the manager share: an operator's steps, as the documents give them."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import threading

from outcome import playing
from rig import Cluster


class Site(Cluster):
    def run(self, *words, config=None, timeout=100):
        """An admin's command: its exit code, and all that it printed."""
        env = {**self.env(), **({"STONEWORK_CONFIG": config} if config else {})}
        try:
            done = subprocess.run(
                ["stonework", *map(str, words)], capture_output=True, text=True, env=env, timeout=timeout, check=False
            )
        except subprocess.TimeoutExpired:
            return 124, f"no end in {timeout} s"
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *words, **options):
        code, text = self.run(*words, **options)
        assert code == 0, (words, text)
        return text

    def ask(self, *words):
        return json.loads(self.sh(*words, "--json"))

    def stop(self, name):
        process = self.p.pop(name)
        process.terminate()
        process.wait()

    def wait_ok(self, seconds=60):
        self.must("status", "--wait-ok", seconds)

    def back_up(self, name="backup"):
        self.must("manager", "backup", f"{self.d}/{name}", "--config", self.config("manager"))

    def restore(self, name="backup"):
        """The manager's machine is lost, and the back-up is restored and started. `resume` is left to the caller."""
        self.kill("manager")
        shutil.rmtree(f"{self.d}/mgr")
        self.must("manager", "restore", f"{self.d}/{name}", "--config", self.config("manager"))
        self.start("manager")

    def confirm_names(self):
        for volume in self.ask("volume", "list"):
            self.must("manager", "confirm", f"{volume['name']}={volume['id']}")

    def change_key(self, name):
        """ "Keys" in INSTALL.md."""
        if name[0] == "s":
            self.must("server", "can-stop", name, "--wait", 60)
        token = self.token("new-key", name)
        self.stop(name)
        self.must("join", token, "--dir", self.d if name[0] == "s" else f"{self.d}/{name}")
        self.start(name)
        self.wait_ok()

    def swap_disk(self, name):
        """ "Swap a disk in place" in OPERATING.md, and the wait until it is rebuilt."""
        self.must("server", "can-stop", name, "--wait", 60)
        self.stop(name)
        shutil.rmtree(f"{self.d}/disk{name[1:]}")
        os.mkdir(f"{self.d}/disk{name[1:]}")
        self.start(name)
        self.wait(lambda: name in self.servers_up())
        self.wait_ok()


class Relay:
    """Passes connections on to another port, and turns new ones away unless it `is_open`."""

    def __init__(self, port, target):
        self.is_open, self.target, self.listener = True, target, socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                assert self.is_open
                far = socket.create_connection(("127.0.0.1", self.target))
            except (AssertionError, OSError):
                near.close()
                continue
            for pair in (near, far), (far, near):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=pair, daemon=True).start()

    @staticmethod
    def _pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def within(seconds, action):
    """What the action returns or raises, or "hangs"."""
    outcome = ["hangs"]

    def run():
        try:
            outcome[0] = action()
        except Exception as error:  # noqa: BLE001 - any error is an outcome
            outcome[0] = repr(error)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[0]


def main(case):
    """`case(control)` returns what is wrong, if anything."""
    with playing():
        wrong = case("control" in sys.argv[1:])
    print(f"DEFECT: {wrong}" if wrong else "ok: the promise holds", flush=True)
    os._exit(1 if wrong else 0)
