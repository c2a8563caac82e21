"""What the scripts beside this file share: a cluster in which the link between any two nodes can be cut or held up."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from outcome import playing
from rig import ROLES, Cluster, Nbd

IS_CONTROL = "control" in sys.argv[1:]
ENOSPC = 28


def main(case):
    """`case` returns what is wrong, if anything. An exception means that the case could not be set up."""
    with playing():
        wrong = case()
    print(f"DEFECT: {wrong}" if wrong else "ok: the promise holds", flush=True)
    os._exit(1 if wrong else 0)


def block(text, size=4096):
    return text.encode().ljust(512, b" ") * (size // 512)


def shown(data):
    if not isinstance(data, bytes):
        return str(data)
    return "zeros" if not any(data) else repr(data[:40].decode(errors="replace").strip())


def servers(*indexes):
    return [f"s{index}" for index in range(*indexes)]


class Background(threading.Thread):
    """A call in a thread of its own."""

    def __init__(self, call, *arguments):
        super().__init__(daemon=True)
        self.call, self.arguments, self.outcome = call, arguments, "no answer"
        self.start()

    def run(self):
        try:
            self.outcome = self.call(*self.arguments)
        except (OSError, EOFError) as error:
            self.outcome = repr(error)

    def result(self, seconds):
        self.join(seconds)
        return self.outcome


def within(seconds, uri, act):
    """What `act` returns for a new connection, or else what has kept it from that."""
    end, outcome = time.time() + seconds, None
    while time.time() < end:
        try:
            return act(Nbd(uri, timeout=max(end - time.time(), 0.1)))
        except TimeoutError:
            outcome = f"no answer in {seconds} s"
        except (ConnectionError, FileNotFoundError, EOFError) as error:
            outcome = repr(error)
            time.sleep(0.1)
    return outcome


class Site(Cluster):
    """An operator's steps. Each node in `environments` gets those further variables."""

    def __init__(self, manager_toml="", **options):
        self.manager_toml, self.environments = manager_toml, {}
        super().__init__(**options)

    def start(self, name):
        if name == "manager" and self.manager_toml:
            self.edit(name, lambda text: f"{self.manager_toml}\n{text}")
            self.manager_toml = ""
        with open(f"{self.d}/{name}.log", "a") as log:
            command = ["stonework", ROLES[name[0]], "--config", self.config(name)]
            self.p[name] = subprocess.Popen(
                command, stdout=log, stderr=log, env={**os.environ, **self.environments.get(name, {})}
            )

    def run(self, *words, timeout=100):
        """An admin's command: its exit code, and all that it has printed."""
        try:
            done = subprocess.run(
                ["stonework", *map(str, words)],
                capture_output=True,
                text=True,
                env=self.env(),
                timeout=timeout,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return 124, f"no end in {timeout} s"
        return done.returncode, (done.stdout + done.stderr).strip()

    def ask(self, *words):
        return json.loads(self.sh(*words, "--json"))

    def stop(self, name):
        process = self.p.pop(name)
        process.terminate()
        process.wait()

    def restart(self, name):
        self.kill(name)
        self.start(name)

    def wait_ok(self, seconds=60):
        self.sh("status", "--wait-ok", seconds)

    def back_up(self, name="backup"):
        self.sh("manager", "backup", f"{self.d}/{name}", "--config", self.config("manager"))

    def restore(self, name="backup"):
        """The manager's machine is lost, and the back-up is restored and started. `resume` is left to the caller."""
        if "manager" in self.p:
            self.kill("manager")
        shutil.rmtree(f"{self.d}/mgr")
        self.sh("manager", "restore", f"{self.d}/{name}", "--config", self.config("manager"))
        self.start("manager")

    def wipe(self, name):
        shutil.rmtree(f"{self.d}/disk{name[1:]}")
        os.mkdir(f"{self.d}/disk{name[1:]}")

    def swap_disk(self, name):
        """ "Swap a disk in place" in OPERATING.md, and the wait until it is rebuilt."""
        self.sh("server", "can-stop", name, "--wait", 60)
        self.stop(name)
        self.wipe(name)
        self.start(name)
        self.wait(lambda: name in self.servers_up())
        self.wait_ok()

    def copy_state(self, source, target, is_snapshot):
        """Copies a stopped manager's directory. A snapshot keeps birth times, as a link to the empty `origin` file does."""
        shutil.rmtree(f"{self.d}/{target}", ignore_errors=True)
        copy = lambda old, new: (os.link if is_snapshot and "origin-" in os.path.basename(old) else shutil.copy2)(
            old, new
        )
        shutil.copytree(f"{self.d}/{source}", f"{self.d}/{target}", copy_function=copy)

    def copy_running_state(self, target, is_snapshot):
        """The manager is only paused. A start would leave a trace on every server, which gives the copy away."""
        self.pause("manager")
        self.copy_state("mgr", target, is_snapshot)
        self.resume("manager")


class Wired(Site):
    """Every link between two nodes passes through a relay, which changes no byte. It has at most ten servers.

    Links are named (caller, callee). One that is `cut` is closed, and loses what was on its way. While one is in
    `requests_held` or `answers_held`, its bytes wait in the relay.
    """

    def __init__(self, **options):
        self.cuts, self.requests_held, self.answers_held, self.links, self.relayed = set(), set(), set(), [], set()
        super().__init__(**options)

    def start(self, name):
        if name not in self.relayed:
            self.relayed.add(name)
            if name == "manager":
                self._relay(name, 50, 0)
            else:
                self.edit(name, lambda text: text.replace(f'"{self._address(0)}"', f'"{self._address(50)}"'))
            if name[0] == "s":
                index = int(name[1:])
                self._relay(name, 20 + index, 10 + index)
                advertise = f'advertise = "{self._address(20 + index)}"\n'
                self.edit(name, lambda text: advertise + re.sub(r"(?m)^advertise.*", "", text))
        super().start(name)

    def cut(self, *pairs):
        self.cuts.update(pairs)
        for link in list(self.links):
            if link.pair in self.cuts:
                link.close()

    def heal(self):
        for pairs in self.cuts, self.requests_held, self.answers_held:
            pairs.clear()

    def lie(self, mode):
        """Puts `stonework-lab lie` before s0, or changes its lie."""
        key = re.search(r'(?m)^key\w* *= *"(.*)"', Path(self.config("s0")).read_text())[1]
        command = [
            "stonework-lab",
            "lie",
            "--key",
            os.path.join(f"{self.d}/servers", key),
            "--listen",
            self._address(10),
        ]
        if "liar" in self.p:
            return subprocess.run([*command, mode], check=True, capture_output=True)
        self.stop("s0")
        self.edit("s0", lambda text: text.replace(f'"{self._address(10)}"', f'"{self._address(51)}"'))
        self.start("s0")
        self.p["liar"] = subprocess.Popen(
            [*command, "--upstream", self._address(51), mode], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        time.sleep(1)

    def _caller(self, port, relay_port):
        with open("/proc/net/tcp") as table:
            ends = f":{port:04X}", f":{relay_port:04X}"
            inodes = {f"socket:[{it[9]}]" for it in map(str.split, table) if (it[1][-5:], it[2][-5:]) == ends}
        for name, process in list(self.p.items()):
            with contextlib.suppress(OSError):
                for fd in os.listdir(f"/proc/{process.pid}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(f"/proc/{process.pid}/fd/{fd}") in inodes:
                            return name

    def _relay(self, callee, offset, upstream):
        listener = socket.create_server(("127.0.0.1", self.port + offset))

        def accept():
            while True:
                near, (_, port) = listener.accept()
                try:
                    pair = self._caller(port, self.port + offset), callee
                    assert pair[0] and pair not in self.cuts
                    self.links.append(
                        Link(self, pair, near, socket.create_connection(("127.0.0.1", self.port + upstream)))
                    )
                except (AssertionError, OSError):
                    near.close()

        threading.Thread(target=accept, daemon=True).start()


class Link:
    """One connection. While it `is_stalled`, the caller's bytes wait, and `has_waiting` says whether there are any."""

    def __init__(self, site, pair, near, far):
        self.site, self.pair, self.ends, self.is_stalled, self.has_waiting = site, pair, (near, far), False, False
        holds = lambda: self.is_stalled or pair in site.requests_held, lambda: pair in site.answers_held
        for source, sink, is_held in zip((near, far), (far, near), holds):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self._pump, args=(source, sink, is_held), daemon=True).start()

    def _pump(self, source, sink, is_held):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                while is_held():
                    self.has_waiting = True
                    time.sleep(0.005)
                if self.pair in self.site.cuts:
                    return self.close()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def close(self):
        for end in self.ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
