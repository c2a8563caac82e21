"""Clusters of two releases side by side, and QEMU, for the scripts beside this file.

$STONEWORK_OLD_BINARY names the command of release 0.1 (by default `stonework-old` on the PATH).
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

from outcome import playing
from rig import ROLES, Cluster, Nbd

OLD = os.environ.get("STONEWORK_OLD_BINARY", "stonework-old")
PORT = int(os.environ.get("PORT", "26100"))


class Site(Cluster):
    """A `rig.Cluster` that is run by `binary`, on the ports from PORT + `shift`."""

    def __init__(self, binary="stonework", shift=0, **options):
        self.binary, self.shift = binary, shift
        super().__init__(**options)

    def _address(self, offset):
        return f"127.0.0.1:{self.port + self.shift + offset}"

    def run(self, *words, timeout=120, **options):
        command = [self.binary, *map(str, words)]
        return subprocess.run(
            command, capture_output=True, text=True, env=self.env(), timeout=timeout, check=False, **options
        )

    def sh(self, *words, check=True):
        result = self.run(*words)
        assert not (check and result.returncode), (words, result.stderr)
        return (result.stdout + ("" if check else result.stderr)).strip()

    def json(self, *words):
        return json.loads(self.sh(*words, "--json"))

    def start(self, name):
        with open(f"{self.d}/{name}.log", "a") as log:
            command = [self.binary, ROLES[name[0]], "--config", self.config(name)]
            self.p[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop(self, name):
        process = self.p.pop(name)
        process.terminate()
        return process.wait()


def upgrade_command(old, new, *names):
    return [
        "stonework",
        "upgrade",
        "--config",
        f"{new.d}/admin.toml",
        "--work-dir",
        f"{new.d}/work",
        "--json",
        "--old-binary",
        shutil.which(old.binary),
        "--old-config",
        f"{old.d}/admin.toml",
        *names,
    ]


def upgrade(old, new, *names, timeout=120):
    return subprocess.run(
        upgrade_command(old, new, *names), capture_output=True, text=True, timeout=timeout, check=False
    )


def connect(uri, seconds=30, **options):
    end = time.time() + seconds
    while True:
        try:
            return Nbd(uri, **options)
        except (OSError, EOFError):
            if time.time() > end:
                raise
            time.sleep(0.05)


class Dev:
    """An empty directory for `stonework dev`. At the end, every process whose file lies in it is killed."""

    UP = ("dev", "up", "--detach", "--size", "16M", "--port", str(PORT))

    def __enter__(self):
        self.d = os.path.realpath(tempfile.mkdtemp())
        return self

    def run(self, *words):
        env = {**os.environ, "STONEWORK_CONFIG": f"{self.d}/dev-cluster/admin.toml"}
        return subprocess.run(
            ["stonework", *words], cwd=self.d, env=env, capture_output=True, text=True, timeout=90, check=False
        )

    def pids(self):
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                with open(f"/proc/{pid}/cmdline", "rb") as file:
                    if f"--config\0{self.d}/dev-cluster/config/".encode() in file.read():
                        yield int(pid)
            except OSError:
                pass

    def __exit__(self, *_):
        self.run("dev", "down")
        for pid in self.pids():
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.3)
        shutil.rmtree(self.d)


class Qemu:
    """A QEMU with these options, whose processor never runs."""

    def __init__(self, directory, options):
        machine = ["-S", "-nodefaults", "-display", "none", "-qmp", "unix:qmp,server=on,wait=off"]
        self.process = subprocess.Popen(["qemu-system-x86_64", *machine, *options], cwd=directory)
        for _ in range(400):
            try:
                self.s = socket.socket(socket.AF_UNIX)
                self.s.connect(f"{directory}/qmp")
                break
            except OSError:
                time.sleep(0.05)
        self.s.settimeout(100)
        self.lines = self.s.makefile()
        self.call("qmp_capabilities")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def call(self, command, arguments=None):
        self.s.sendall(json.dumps({"execute": command, "arguments": arguments or {}}).encode())
        while True:
            reply = json.loads(self.lines.readline())
            assert "error" not in reply, (command, reply)
            if "return" in reply:
                return reply["return"]


def nbd_options(uri):
    if found := re.match(r"nbd\+unix:///(\w+)\?socket=(.*)", uri):
        return {"driver": "nbd", "server": {"type": "unix", "path": found[2]}, "export": found[1]}
    host, port, export = re.match(r"nbd://(.*):(\d+)/(.*)", uri).groups()
    return {"driver": "nbd", "server": {"type": "inet", "host": host, "port": port}, "export": export}


def main(case):
    """Runs `case(is_control)`, which returns the defect's description or nothing."""
    with playing():
        defect = case("control" in sys.argv[1:])
    print(f"DEFECT: {defect}" if defect else "ok")
    sys.exit(int(bool(defect)))
