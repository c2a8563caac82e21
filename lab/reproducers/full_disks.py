#!/usr/bin/env python3
"""Schedules in which stores once filled their file systems to the last byte, and then stopped for good.

Each server has a tmpfs to itself. A tenant fills the cluster, and in the end a bystander must still read and overwrite.

    full_disks.py outage dies|lives [MIB [VOLUMES]]
                                            4+2, nobody lies: guests overwrite while two servers are stopped for a minute.
                                            With `dies`, the gateway is killed and restarted at the end of that minute
    full_disks.py trims [MIB]               4+2 with a small `capacity_bytes`: a guest trims its volume while two servers are stopped
    full_disks.py shared [CODE [MIB]]       no fault at all: all servers on ONE tmpfs, and a guest that fills it.
                                            The stores must not take the last byte

It needs root or unprivileged user namespaces, and takes `stonework` from PATH. It fails if an overwrite hangs at the end.
"""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

CANNOT_RUN = 77

if not os.environ.get("OWN_MOUNTS"):
    unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
    if subprocess.run([*unshare, "mount", "-t", "tmpfs", "probe", tempfile.gettempdir()], capture_output=True).returncode:
        print("disks of their own need a mount namespace, which is not allowed here")
        sys.exit(CANNOT_RUN)
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])
signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
M, PORT, BEGAN = 1 << 20, int(os.environ.get("PORT", 25700)), time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


class Nbd:
    def __init__(self, uri, seconds=60):
        address, name = uri[len("nbd://"):].split("/")
        self.socket = socket.create_connection(("127.0.0.1", int(address.split(":")[1])), seconds)
        self.get(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name.encode())
        self.get(10)

    def get(self, length):
        data = b""
        while len(data) < length:
            data += (part := self.socket.recv(length - len(data)))
            if not part:
                raise EOFError
        return data

    def send(self, kind, offset, length, data=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, 0, offset, length) + data)

    def reply(self):
        return struct.unpack(">IIQ", self.get(16))[1]

    def write(self, offset, data):
        self.send(1, offset, len(data), data)
        return self.reply()

    def read(self, offset, length):
        self.send(0, offset, length)
        return self.reply() or self.get(length)


class Cluster:
    def __init__(self, code, mib, capacity_mib=None):
        self.capacity_mib = capacity_mib
        self.code, self.top, self.processes, self.disks = code, tempfile.mkdtemp(prefix="full-"), {}, []
        self.servers, self.mib = [f"s{index}" for index in range(sum(map(int, code.split("+"))))], mib

    def __enter__(self):
        return self

    def install(self, is_shared=False):
        at = lambda number: f"127.0.0.1:{PORT + number}"
        self.do("init", "--address", at(0), "--metrics", at(1), "--web", at(2), "--data-dir", f"{self.top}/db", "--dir", self.top)
        self.start("manager")
        while not self.run("status").stdout:
            time.sleep(0.1)
        for index, name in enumerate(self.servers):
            if not (is_shared and self.disks):
                self.disks.append(disk := f"{self.top}/{name}")
                os.mkdir(disk)
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.mib}m", "disk", disk], check=True)
            token = self.do("token", "server", name, "--rack", name)
            self.do("join", token, "--dir", self.top, "--data-dir", f"{disk}/{name}", "--listen", at(10 + index), "--metrics", at(30 + index))
            if self.capacity_mib:
                with open(f"{self.top}/servers/{name}.toml", "a") as config:
                    config.write(f"\n[store]\ncapacity_bytes = {self.capacity_mib * M}\n")
        self.do("join", self.do("token", "gateway", "g"), "--dir", self.top, "--no-proxy", "--listen", at(3), "--metrics", at(4))
        config = Path(self.top, "gateway.toml")
        config.write_text("wait_for_room_seconds = 1\n" + config.read_text())
        self.start(*self.servers, "gateway")
        while not all(server["up"] for server in json.loads(self.do("server", "list", "--json"))):
            time.sleep(0.1)

    def __exit__(self, *_):
        self.stop(signal.SIGKILL, *list(self.processes))
        subprocess.run(["umount", *self.disks])
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.top)

    def run(self, *words):
        environment = {**os.environ, "STONEWORK_CONFIG": f"{self.top}/admin.toml"}
        return subprocess.run(["stonework", *map(str, words)], capture_output=True, text=True, env=environment)

    def do(self, *words):
        result = self.run(*words)
        assert result.returncode == 0, (words, result.stdout, result.stderr)
        return result.stdout.strip()

    def start(self, *names):
        for name in names:
            role, file = ("server", f"servers/{name}") if name in self.servers else (name, name)
            log = open(f"{self.top}/{name}.log", "a")
            self.processes[name] = subprocess.Popen(["stonework", role, "--config", f"{self.top}/{file}.toml"], stdout=log, stderr=log)

    def stop(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)
            self.processes.pop(name).wait()

    def volume(self, name, mib):
        self.do("volume", "create", name, "--size", f"{mib}M", "--code", self.code)
        return self.do("volume", "attach", name, "--node", "g")

    def free(self):
        return "KiB free: " + " ".join(str(os.statvfs(disk).f_bavail * 4) for disk in self.disks)

    def fill(self, uri):
        """An ordinary tenant writes until it is told that the cluster is full."""
        disk, data, offset = Nbd(uri), os.urandom(M), 0
        for _ in range(2):
            while disk.write(offset, data) == 0:
                offset += M
            time.sleep(4)
        say(f"the cluster is full after {offset // M} MiB;", self.free())

    def probe(self, when, uri, expected, seconds):
        """A bystander reads a block that it has written, and overwrites another. Returns whether both worked."""
        outcomes = []
        calls = {
            "read": lambda disk: disk.read(0, 4096) == expected[:4096],
            "overwrite": lambda disk: disk.write(8192, expected[8192:12288]) == 0,
        }
        for what, call in calls.items():
            try:
                # A connection that is left with a write would hold up later ones, so each is kept.
                self.kept = [*getattr(self, "kept", []), disk := Nbd(uri, seconds)]
                outcomes.append(f"{what} {'works' if call(disk) else 'FAILS'}")
            except TimeoutError:
                outcomes.append(f"{what} HANGS for {seconds} s")
            except EOFError:
                outcomes.append(f"{what} is REFUSED by the gateway")
        say(f"{when}: {', '.join(outcomes)};", self.free())
        return all("works" in outcome for outcome in outcomes)

    def show(self):
        lines = self.run("status").stdout.split("\n\n")[0].splitlines()
        print(*(line for line in lines if not line.strip().startswith("- s")), sep="\n", flush=True)

    def try_cures(self, uri, data, volumes):
        """What an admin would try, in the likely order."""
        self.show()
        self.stop(signal.SIGKILL, *self.servers, "gateway")
        self.start(*self.servers, "gateway")
        time.sleep(10)
        if self.probe("after restarting every server and the gateway", uri, data, 30):
            return
        for name in volumes:
            self.do("volume", "delete", name, "--force")
        time.sleep(30)
        if not self.probe(f"after deleting {' and '.join(volumes)} too", uri, data, 60):
            self.show()


def guests_go_on(writing, uris, data):
    """Whether the writes that waited for the outage succeed, and every guest can then overwrite and read its data."""
    try:
        errors = []
        for disk in writing:
            disk.socket.settimeout(240)
            errors.append(disk.reply())
        say("the writes that waited have ended with", errors)
        disks = [Nbd(uri, 240) for uri in uris]
        works = [disk.write(0, data) == 0 and disk.read(0, len(data)) == data for disk in disks]
    except TimeoutError:
        say("a guest's request HANGS for 240 s")
        return False
    say(f"{sum(works)} of {len(works)} guests have overwritten and read their data")
    return all(works) and not any(errors)


def outage(gateway="lives", mib=256, count=40):
    with Cluster("4+2", int(mib)) as cluster:
        cluster.install()
        data = os.urandom(2 * M)
        uris = [cluster.volume(f"vm{index}", 4) for index in range(int(count) + 1)]
        bystander, *guests = disks = [Nbd(uri) for uri in uris]
        assert not any(disk.write(0, data) for disk in disks)
        cluster.fill(cluster.volume("filler", 8 * int(mib)))
        assert cluster.probe("before", uris[0], data, 30)

        cluster.stop(signal.SIGTERM, "s0", "s1")
        say(f"two servers are stopped; each of {count} guests overwrites its 2 MiB")
        for disk in guests:
            disk.socket.settimeout(None)
            threading.Thread(target=disk.send, args=(1, 0, len(data), data), daemon=True).start()
        for _ in range(int(os.environ.get("OUTAGE_SECONDS", 60)) // 10):
            time.sleep(10)
            say(cluster.free())
        if gateway == "dies":
            cluster.stop(signal.SIGKILL, "gateway")
            cluster.start("gateway")
        cluster.start("s0", "s1")
        say("both are back")
        time.sleep(30)
        if cluster.probe("30 s later", uris[0], data, 120):
            return int(not guests_go_on(guests if gateway == "lives" else [], uris[1:], data))
        cluster.try_cures(uris[0], data, ["filler"])
        return 1


def trims(mib=48):
    with Cluster("4+2", 512, capacity_mib=int(mib)) as cluster:
        cluster.install()
        uri = cluster.volume("guest", 8 * int(mib))
        cluster.fill(uri)
        cluster.stop(signal.SIGTERM, "s0", "s1")
        say("two servers are stopped, and four connections trim the whole volume")
        disks, part = [Nbd(uri, 150) for _ in range(4)], int(mib) * M
        for index, disk in enumerate(disks):
            disk.send(4, index * part, part)
        time.sleep(8)
        cluster.start("s0", "s1")
        errors = [disk.reply() for disk in disks]
        say("the trims have ended with", errors)
        return int(any(errors) or Nbd(uri).read(0, M) != bytes(M))


def shared(code="16+4", mib=2048):
    with Cluster(code, int(mib)) as cluster:
        cluster.install(is_shared=True)
        data, uri = os.urandom(M), cluster.volume("bystander", 4)
        assert Nbd(uri).write(0, data) == 0
        filler = cluster.volume("filler", int(mib))

        def pour(first):
            disk = Nbd(filler, 30)
            try:
                ends.append(next(filter(None, (disk.write(offset * M, data) for offset in range(first, int(mib), 8)))))
            except TimeoutError:
                ends.append("hangs")

        ends, threads = [], [threading.Thread(target=pour, args=(first,)) for first in range(8)]
        for thread in threads:
            thread.start()
        least_pages = os.statvfs(cluster.disks[0]).f_bavail
        while any(thread.is_alive() for thread in threads):
            least_pages = min(least_pages, os.statvfs(cluster.disks[0]).f_bavail)
            time.sleep(0.01)
        say(f"a guest has written until it could not: {ends}; the least that was free is {least_pages * 4} KiB")
        if least_pages == 0:
            return 1
        time.sleep(10)

        # A store that is stuck takes writes until its journal is full.
        disk = Nbd(uri, 60)
        try:
            assert not any(disk.write(0, data) for _ in range(100))
            return say("the bystander has overwritten its MiB a hundred times;", cluster.free())
        except TimeoutError:
            say("an overwrite of the bystander's MiB has hung for 60 s")
        if cluster.probe("then", uri, data, 60):
            return 0
        cluster.try_cures(uri, data, ["filler"])
        return 1


sys.exit({"outage": outage, "trims": trims, "shared": shared}[sys.argv[1]](*sys.argv[2:]))
