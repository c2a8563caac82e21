"""A cluster on this machine, installed as docs/INSTALL.md says, with the recorder's load on it."""

import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import record

# Name: the recorder's unit, the block size, and the access. A unit under the block size makes the gateway patch blocks.
VOLUMES = {"shared": (4096, 4096, "shared"), "small": (2048, 4096, "exclusive"), "large": (4096, 65536, "exclusive")}

# The recorder opens these by name, so that it can go on trying at a fenced gateway and gets in when a volume returns.
GATEWAY_SETTINGS = f"named_volumes = {json.dumps([*VOLUMES, 'plain'])}\n"

# A command or a read that takes this long has stalled. It is generous, since the audit judges no speed.
PATIENCE_SECONDS = 240

# Servers allocate the room that they lend, which is about 700 MB each on a large disk. Smaller disks let more clusters fit in memory.
DEFAULT_CAPACITY = f"capacity_bytes = {int(os.environ['DISK_MIB']) << 20}\n" if "DISK_MIB" in os.environ else ""


class Broken(Exception):
    """The story cannot go on."""


def wait_until_sigterm_is_caught(process):
    """No program can stop cleanly while it is still being loaded, since the signal then simply kills it."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        caught = re.search(r"^SigCgt:\s*(\w+)", Path(f"/proc/{process.pid}/status").read_text(), re.MULTILINE)
        if int(caught[1], 16) >> (signal.SIGTERM - 1) & 1:
            return
        time.sleep(0.005)


class Cluster:
    volumes, volume_bytes, store_settings = VOLUMES, 32 << 20, ""
    # A loopback address of its own lets the cluster run beside other tests.
    host = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.{random.randrange(1, 255)}"

    def __init__(self, directory, port, code):
        self.directory, self.code = Path(directory).resolve(), code
        self.directory.mkdir()
        self.history = self.directory / "history"
        self.m, self.f = int(code.split("+")[0]), int(code.split("+")[1]) // 2
        self.ports = itertools.count(port)
        self.commands, self.processes, self.addresses, self.metrics = {}, {}, {}, {}
        self.servers, self.holders, self.failures = [], {}, []
        self.admin, self.exports = "manager/admin.toml", {}
        self.faults = Counter()

    def address(self):
        return f"{self.host}:{next(self.ports)}"

    def advertise(self, name):
        """Where others reach a server or the manager."""
        return self.addresses[name]

    def run(self, *command, **options):
        result = subprocess.run(
            list(map(str, command)), cwd=self.directory, capture_output=True, text=True, timeout=400, **options
        )
        with open(self.directory / "commands.log", "a") as log:
            print(
                time.strftime("%T"),
                *command,
                f"-> {result.returncode}\n{result.stdout[:1500]}{result.stderr}",
                file=log,
            )
        return result

    def attempt(self, *words, admin=None):
        result = self.run("env", f"STONEWORK_CONFIG={admin or self.admin}", "stonework", *words)
        # After a restore, the admin confirms every name that is asked about.
        doubted = re.search(r"`stonework manager confirm (\S+=\d+)`", result.stderr)
        if doubted and not self.attempt("manager", "confirm", doubted[1], admin=admin).returncode:
            return self.attempt(*words, admin=admin)
        return result

    def do(self, *words, admin=None):
        result = self.attempt(*words, admin=admin)
        if result.returncode:
            raise Broken(f"{words}: {result.stdout}{result.stderr}")
        return result.stdout.strip()

    def attach(self, volume, gateway, *flags):
        """Keeps the attachment's secret, even once it has ended, as a guest would."""
        uri = self.do("volume", "attach", volume, "--node", gateway, *flags)
        self.exports[gateway, volume] = uri.split("/")[-1]

    def ask(self, *words):
        return json.loads(self.do(*words, "--json"))

    def expect(self, holds, claim):
        print(time.strftime("%T"), "holds: " if holds else "FAILS: ", claim, flush=True)
        if not holds:
            self.failures.append(claim)

    def expect_soon(self, test, claim, seconds=30):
        began = time.monotonic()
        while not (holds := test()) and time.monotonic() < began + seconds:
            time.sleep(0.3)
        self.expect(holds, f"{claim} ({time.monotonic() - began:.1f} s)")

    def expect_refusal(self, claim, *words, admin=None):
        result = self.attempt(*words, admin=admin)
        self.expect(result.returncode in (1, 2) and "error:" in result.stderr, f"{claim}: {result.stderr.strip()!r}")

    def start(self, *names):
        for name in names:
            with open(self.directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(self.commands[name], cwd=self.directory, stdout=log, stderr=log)

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def end(self, number, *names):
        self.signal(number, *names)
        return [self.processes.pop(name).wait(PATIENCE_SECONDS + 30) for name in names]

    def kill(self, *names):
        self.faults["crashes"] += bool(names)
        if died := {name: code for name in names if (code := self.processes[name].poll()) is not None}:
            self.expect(False, f"no process dies by itself: {died}")
        self.end(signal.SIGKILL, *names)

    def stop(self, *names):
        for name in names:
            wait_until_sigterm_is_caught(self.processes[name])
        if any(codes := self.end(signal.SIGTERM, *names)):
            self.expect(False, f"SIGTERM stops {names} cleanly: {codes}")

    def config(self, name):
        return self.directory / self.commands[name][-1]

    def edit(self, path, pattern, replacement):
        path = self.directory / path
        path.write_text(re.sub(pattern, replacement, path.read_text(), count=1, flags=re.M))

    def set_capacity(self, name, size):
        """The table `store` is the last in a server's file."""
        text = re.sub("^capacity_bytes.*\n", "", self.config(name).read_text(), flags=re.M)
        self.config(name).write_text(text + "\n[store]\n" * ("\n[store]" not in text) + f"capacity_bytes = {size}\n")

    def disk(self, name):
        return self.directory / name / "data"

    def join(self, role, name, rack=None):
        address, metrics = self.addresses[name], self.metrics[name] = self.address(), self.address()
        if role == "server":
            token = self.do("token", role, name, "--rack", f"rack-{rack or name}")
            addresses = "--address", self.advertise(name), "--listen", address, "--metrics", metrics
            self.do("join", token, "--dir", name, "--data-dir", self.disk(name), *addresses)
            if settings := self.store_settings + DEFAULT_CAPACITY * ("capacity_bytes" not in self.store_settings):
                with open(self.directory / name / "servers" / f"{name}.toml", "a") as file:
                    file.write(f"\n[store]\n{settings}")
            self.servers.append(name)
        else:
            self.do("join", self.do("token", role, name), "--dir", name, "--no-proxy", "--listen", address, "--metrics", metrics)
            self.edit(f"{name}/gateway.toml", "^", f'{GATEWAY_SETTINGS}unix_socket = "nbd"\n')
            record.mark(self.history, "socket", address, str(self.directory / name / "nbd"))
        file = f"{name}/servers/{name}.toml" if role == "server" else f"{name}/gateway.toml"
        self.commands[name] = ["stonework", role, "--config", file]
        self.start(name)

    def install(self):
        address, metrics = self.addresses["manager"], self.metrics["manager"] = self.address(), self.address()
        self.web = self.address()
        self.do(
            "init",
            "--address",
            self.advertise("manager"),
            "--listen",
            address,
            "--metrics",
            metrics,
            "--web",
            self.web,
            "--dir",
            "manager",
            "--data-dir",
            self.disk("manager"),
        )
        self.commands["manager"] = ["stonework", "manager", "--config", "manager/manager.toml"]
        self.start("manager")
        self.expect_soon(lambda: self.attempt("status").stdout, "the manager starts")
        for index in range(self.m + 2 * self.f + 2):
            self.join("server", f"s{index}")
        self.join("gateway", "g0")
        self.join("gateway", "g1")
        # A cluster without groups is `ok` however few servers are up.
        are_up = lambda: all(server["up"] for server in self.ask("server", "list"))
        self.expect_soon(are_up, "the servers start", PATIENCE_SECONDS)
        self.make_volumes()
        self.commands["load"] = self.recorder("load", *self.uris())
        self.start("load")

    def make_volumes(self):
        self.do("status", "--wait-ok", 60)
        for volume, (unit, block, access) in self.volumes.items():
            self.do("volume", "create", volume, "--size", self.volume_bytes, "--code", self.code, "--block-size", block)
            record.mark(self.history, "volume", volume, unit, block, access)
            for gateway in ["g0", "g1"] if access == "shared" else ["g0"]:
                self.do("volume", "attach", volume, "--node", gateway, "--mode", access)
            self.holders[volume] = "g0"
        self.record("fill")

    def uris(self):
        return [self.uri(gateway, volume) for volume in self.volumes for gateway in ("g0", "g1")]

    def export(self, gateway, volume):
        return volume if volume in self.volumes else self.exports[gateway, volume]

    def uri(self, gateway, volume):
        return f"nbd://{self.addresses[gateway]}/{self.export(gateway, volume)}"

    def qemu_io(self, gateway, volume, *commands, flags=(), seconds=20):
        words = [word for command in commands for word in ("-c", command)]
        result = self.run("timeout", seconds, "qemu-io", "-f", "raw", *flags, *words, self.uri(gateway, volume))
        return result.returncode == 0 and "failed" not in result.stdout

    def holder_uris(self):
        return [self.uri(gateway, volume) for volume, gateway in self.holders.items()]

    def recorder(self, action, *words):
        return [sys.executable, record.__file__, action, self.history, *words, "--patience", str(PATIENCE_SECONDS)]

    def record(self, action, *words):
        result = self.run(*self.recorder(action, *(words or self.holder_uris())))
        if result.returncode:
            raise Broken(f"{action}: {result.stderr}")

    @contextmanager
    def phase(self, name, expectation, seconds=2):
        """The load runs on for `seconds` after the body."""
        print(time.strftime("%T"), "phase: ", name, flush=True)
        record.mark(self.history, "phase", name, expectation)
        yield
        time.sleep(seconds)

    @contextmanager
    def moving(self, volume, heir):
        record.mark(self.history, "moving", volume)
        yield
        record.mark(self.history, "holder", volume, self.addresses[heir])
        self.holders[volume] = heir

    def roll_back_everything(self):
        """No system survives this. A manager that remembered would refuse the old disks, so it goes back too, in its very same files."""
        self.kill(*(nodes := [*self.servers, "g0", "g1", "manager"]))
        for name in *self.servers, "manager":
            self.run("cp", "-aT", self.directory / name / "old", self.disk(name), check=True)
        self.start(*nodes)

    def hold_shared_volume(self):
        """Only a holder is sure to read without 2f servers. The load must not run meanwhile."""
        self.do("volume", "detach", "shared")
        self.do("volume", "attach", "shared", "--node", self.holders["shared"])

    def share_again(self):
        self.do("volume", "detach", "shared")
        for gateway in "g0", "g1":
            self.do("volume", "attach", "shared", "--node", gateway, "--mode", "shared")

    def heal(self):
        self.do("status", "--wait-ok", PATIENCE_SECONDS)
        self.record("read-all")

    def settle(self):
        """Waits until the load has heard the last of a fault."""
        self.heal()
        time.sleep(1)

    def health(self):
        return json.loads(self.attempt("status", "--json").stdout or "{}").get("health")

    def close(self):
        if self.failures:
            print(self.attempt("status").stdout, flush=True)
        self.signal(signal.SIGCONT, *self.processes)
        self.stop(*{"load", "onlooker"} & set(self.processes))
        self.kill(*self.processes)
        panics = [log.name for log in self.directory.glob("*.log") if "panicked" in log.read_text(errors="replace")]
        self.expect(not panics, f"no log has a panic {panics}")
