"""A cluster of real processes on loopback, and a raw NBD client, for the scripts beside this file.

`stonework` comes from the PATH, and $PORT is the first of 60 ports. Each script exits with 1 if its defect shows. The
scripts import everything from here, the standard modules too.
"""

import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

M, T0 = 1 << 20, time.time()
READ, WRITE, TRIM, ZERO, STATUS = 0, 1, 4, 6, 7

ROLES = {"m": "manager", "s": "server", "g": "gateway"}


def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)


def verdict(bad, text):
    say("DEFECT:" if bad else "ok; not seen:", text)
    sys.exit(int(bool(bad)))


class Cluster:
    """A node "manager", servers "s0" and up, and gateways "g0" and up.

    The gateways are as they are installed, with a Unix socket for each attachment, unless `tcp`. With `direct`, they
    are told that no proxy stands before them, and so let several TCP connections write. `capacity` has the
    size of each server's disk. `d` is the cluster's directory, and `p` has the process of each node that runs.
    """

    def __init__(self, gateways=1, gateway_toml="", capacity=None, tcp=False, servers=6, direct=False):
        gateway_toml += "\nbehind_proxy = false" * direct
        self.d, self.port, self.p = tempfile.mkdtemp(), int(os.environ.get("PORT", 26100)), {}
        try:
            self._add_manager()
            for index in range(servers):
                self._add_server(index, capacity and capacity[index])
            for index in range(gateways):
                self._add_gateway(index, gateway_toml, tcp)
            self.wait(lambda: len(self.servers_up()) == servers)
        except BaseException:
            self.__exit__()
            raise

    def _address(self, offset):
        return f"127.0.0.1:{self.port + offset}"

    def _add_manager(self):
        addresses = ["--address", self._address(0), "--metrics", self._address(1), "--web", self._address(2)]
        self.sh("init", *addresses, "--data-dir", f"{self.d}/mgr", "--dir", self.d)
        self.start("manager")
        self.wait(lambda: self.sh("server", "list", "--json", check=False).startswith("["))

    def _add_server(self, index, capacity):
        name = f"s{index}"
        token = self.token("server", name, "--rack", f"r{index}")
        addresses = ["--listen", self._address(10 + index), "--metrics", self._address(30 + index)]
        self.sh("join", token, "--dir", self.d, "--data-dir", f"{self.d}/disk{index}", *addresses)
        limit = f"capacity_bytes = {capacity}\n" if capacity else ""
        self.edit(name, lambda text: f"{text}\n[store]\ncache_bytes = {64 * M}\n{limit}")
        self.start(name)

    def _add_gateway(self, index, toml, tcp):
        name = f"g{index}"
        addresses = ["--metrics", self._address(6 + index), *["--listen", self._address(3 + index)] * tcp]
        self.sh("join", self.token("gateway", name), "--dir", f"{self.d}/{name}", *addresses)
        sockets = "" if tcp else 'socket_dir = "run"\n'
        self.edit(name, lambda text: sockets + toml + "\n" + re.sub(r"(?m)^socket_dir.*", "", text))
        self.start(name)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.p):
            self.kill(name)
        for name in (file[:-4] for file in os.listdir(self.d) if file.endswith(".log")):
            if "panicked" in self.log(name):
                say("PANIC in", name, self.log(name)[-1500:])
        shutil.rmtree(self.d)

    def wait(self, test, seconds=60):
        end = time.time() + seconds
        while not test():
            assert time.time() < end, "the set-up timed out"
            time.sleep(0.05)

    def servers_up(self):
        return [it["name"] for it in json.loads(self.sh("server", "list", "--json")) if it["up"]]

    def config(self, name):
        paths = {"m": "manager.toml", "s": f"servers/{name}.toml", "g": f"{name}/gateway.toml"}
        return f"{self.d}/{paths[name[0]]}"

    def edit(self, name, change):
        with open(self.config(name)) as file:
            text = change(file.read())
        with open(self.config(name), "w") as file:
            file.write(text)

    def log(self, name):
        with open(f"{self.d}/{name}.log") as file:
            return file.read()

    def token(self, *words):
        return [word for word in self.sh("token", *words).split() if len(word) > 60][0]

    def env(self):
        return {**os.environ, "STONEWORK_CONFIG": f"{self.d}/admin.toml"}

    def sh(self, *words, check=True):
        """Runs an admin's command. Without `check` it may fail, and its errors are part of what is returned."""
        result = subprocess.run(["stonework", *map(str, words)], capture_output=True, text=True, env=self.env())
        # After a restore, the admin confirms every name that is asked about.
        doubted = re.search(r"`stonework manager confirm (\S+=\d+)`", result.stderr)
        if doubted and self.sh("manager", "confirm", doubted[1], check=False).startswith("confirmed"):
            return self.sh(*words, check=check)
        assert not (check and result.returncode), (words, result.stderr)
        return (result.stdout + ("" if check else result.stderr)).strip()

    def start(self, name):
        with open(f"{self.d}/{name}.log", "a") as log:
            command = ["stonework", ROLES[name[0]], "--config", self.config(name)]
            self.p[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, name):
        process = self.p.pop(name)
        process.kill()
        process.wait()

    def pause(self, *names):
        """The other threads of a process run on until one has taken the signal, so this waits for all to stop."""
        for name in names:
            self.p[name].send_signal(signal.SIGSTOP)
        for process in (self.p[name] for name in names):
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, *names):
        for name in names:
            self.p[name].send_signal(signal.SIGCONT)

    def restart_without_quorum(self, name):
        """Pauses half of the servers and restarts a gateway, whose close of its one volume then cannot end.

        Returns the paused servers.
        """
        paused, openings = ["s0", "s1", "s2"], self.log(name).count("(Exclusive)")
        self.pause(*paused)
        self.kill(name)
        self.start(name)
        self.wait(lambda: self.log(name).count("(Exclusive)") > openings)
        return paused

    def attach(self, name, g=0, *options):
        """Attaches a volume to the gateway with the number `g`, and returns its URI."""
        return self.sh("volume", "attach", name, "--node", f"g{g}", *options)

    def volume(self, name, size, *options, g=0):
        self.sh("volume", "create", name, "--size", size, *options)
        return self.attach(name, g)

    def metric(self, g, name):
        """The value of a metric without labels, at the gateway with the number `g`."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self._address(6 + g)}/metrics") as page:
            return float(re.search(rf"(?m)^stonework_gateway_{name} (.*)", page.read().decode())[1])

    def rss(self, name):
        """The node's resident memory, in MiB."""
        with open(f"/proc/{self.p[name].pid}/status") as file:
            return int(re.search(r"VmRSS:\s*(\d+)", file.read())[1]) >> 10


class Nbd:
    """One connection, whose socket is `s`. With `status`, it negotiates structured replies and base:allocation.

    Unless it `opens`, it only reads the greeting, and leaves the rest to `open`.
    """

    OPT_GO, OPT_STRUCTURED_REPLY, OPT_SET_META_CONTEXT = 7, 8, 10
    REP_ACK, REP_INFO = 1, 3

    def __init__(self, uri, status=False, timeout=60, opens=True):
        if found := re.match(r"nbd\+unix:///(\w+)\?socket=(.*)", uri):
            name, self.s = found[1], socket.socket(socket.AF_UNIX)
            self.s.connect(found[2])
        else:
            host, port, name = re.match(r"nbd://(.*):(\d+)/(.*)", uri).groups()
            self.s = socket.socket()
            self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.s.connect((host, int(port)))
        self.s.settimeout(timeout)

        self.get(18)
        self.name = name
        if opens:
            self.open(status)

    def open(self, status=False):
        self.s.sendall(struct.pack(">I", 3))
        named = struct.pack(">I", len(self.name)) + self.name.encode()
        if status:
            self._negotiate(self.OPT_STRUCTURED_REPLY, b"")
            self._negotiate(self.OPT_SET_META_CONTEXT, named + struct.pack(">II", 1, 15) + b"base:allocation")
        self._negotiate(self.OPT_GO, named + b"\0\0")

    def _negotiate(self, option, data):
        self.s.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)
        kind = None
        while kind != self.REP_ACK:
            kind, length = struct.unpack(">II", self.get(20)[12:])
            body = self.get(length)
            if kind >> 31:
                raise ConnectionRefusedError(body.decode())
            if kind == self.REP_INFO and body[:2] == b"\0\0":
                self.size = struct.unpack(">Q", body[2:10])[0]

    def get(self, length):
        received = bytearray()
        while len(received) < length:
            if not (part := self.s.recv(length - len(received))):
                raise EOFError
            received += part
        return bytes(received)

    @staticmethod
    def head(kind, offset, length, cookie=0):
        return struct.pack(">IHHQQI", 0x25609513, 0, kind, cookie, offset, length)

    def reply(self):
        """A simple reply's errno and cookie."""
        return struct.unpack(">IIQ", self.get(16))[1:]

    def write(self, offset, data):
        self.s.sendall(self.head(WRITE, offset, len(data)) + data)
        return self.reply()[0]

    def trim(self, offset, length):
        self.s.sendall(self.head(TRIM, offset, length))
        return self.reply()[0]

    def read(self, offset, length):
        self.s.sendall(self.head(READ, offset, length))
        if errno := self.reply()[0]:
            raise OSError(errno, "the read failed")
        return self.get(length)

    def write_many(self, offsets, data):
        for first in range(0, len(offsets), 256):
            batch = offsets[first : first + 256]
            self.s.sendall(b"".join(self.head(WRITE, offset, len(data)) + data for offset in batch))
            assert not any(self.reply()[0] for _ in batch)
