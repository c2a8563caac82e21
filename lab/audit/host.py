#!/usr/bin/env python3
"""Runs one machine's part of an audit on separate machines. See kit.py.

up          installs what is missing, and starts what does not run: at first, after a power cut, and on a new machine
down        kills it all
keep-disk   kills the servers, copies their disks, and starts them
old-disk    kills the servers, and starts them on those copies
report      fails if a node has died by itself or panicked, or if buffered.c had no effect
"""

import argparse
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import kit
from cluster import GATEWAY_SETTINGS
from faults import SERVER_LIES

SECONDS_FOR_EACH_LIE = 3
PORTS_FOR_EACH_SLOT = 100
# Notes every end but a kill, which is the audit's own doing.
WATCHED = '"$@"; code=$?; [ $code = 137 ] || echo "died by itself with $code"'


class Host:
    """A machine that the kit names for several servers has a slot for each, with its own ports and directories."""

    def __init__(self, arguments, slot):
        self.kit, self.name, self.slot = kit.Kit(arguments.kit), arguments.host, slot
        self.data, self.logs = (path.resolve() / str(slot) for path in (arguments.data, arguments.logs))
        shifted = lambda kind: kind._replace(first_port=kind.first_port + PORTS_FOR_EACH_SLOT * slot)
        self.clusters = {name: shifted(kit.KINDS[name]) for name in arguments.clusters}
        self.data.mkdir(parents=True, exist_ok=True)
        self.logs.mkdir(parents=True, exist_ok=True)

    def pid(self, name):
        with suppress(OSError):
            pid = int((self.logs / f"{name}.pid").read_text())
            if name.encode() in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                return pid

    def start(self, name, *command):
        if not self.pid(name):
            with open(self.logs / f"{name}.log", "a") as log:
                words = ["sh", "-c", WATCHED, name, *map(str, command)]
                process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
            (self.logs / f"{name}.pid").write_text(str(process.pid))

    def kill(self, name):
        if pid := self.pid(name):
            os.killpg(pid, signal.SIGKILL)

    def own(self, nodes):
        return [node for node, host in nodes.items() if host == self.name][self.slot : self.slot + 1]

    def join(self, cluster, role, node, *options):
        """A node that the manager knows already has lost its machine, and so its key."""
        admin = ["--config", self.kit.admin(cluster)]
        rack = ["--rack", f"rack-{node}"] if role == "server" else []
        token = subprocess.run(["stonework", "token", role, node, *rack, *admin], capture_output=True).stdout
        token = token or subprocess.check_output(["stonework", "token", "new-key", node, *admin])
        port = self.clusters[cluster].first_port
        command = ["stonework", "join", "-", "--dir", self.data / cluster, "--metrics", f"0.0.0.0:{port + kit.METRICS}"]
        subprocess.run([*command, *options, "--wait", "0"], input=token, stdout=subprocess.DEVNULL, check=True)

    def list_managers(self, cluster, file):
        addresses = re.search("(?m)^addresses = .*", self.kit.admin(cluster).read_text())[0]
        if addresses not in file.read_text():
            write_durably(file, re.sub("(?m)^addresses = .*", addresses, file.read_text()).encode())

    def etcd(self):
        hosts = self.kit.hosts["managers"]
        peers = ",".join(f"{host}=http://{host}:{kit.ETCD_PEER_PORT}" for host in hosts)
        command = f"""etcd --name {self.name} --data-dir {self.data}/etcd --initial-cluster {peers}
            --listen-client-urls http://0.0.0.0:{kit.ETCD_PORT} --listen-peer-urls http://0.0.0.0:{kit.ETCD_PEER_PORT}
            --advertise-client-urls http://{self.name}:{kit.ETCD_PORT}
            --initial-advertise-peer-urls http://{self.name}:{kit.ETCD_PEER_PORT}"""
        self.start("etcd-member", *command.split())

    def manager(self, cluster):
        directory = self.data / cluster
        if not directory.exists():
            (directory / "data").mkdir(parents=True)
            write_durably(directory / "data" / "new-cluster", b"")
            for file in "manager.key", "manager.toml":
                write_durably(directory / file, (self.kit.directory / cluster / file).read_bytes())
        self.start(f"{cluster}-manager", "stonework", "manager", "--config", directory / "manager.toml")

    def gateway(self, cluster, kind, node):
        file = self.data / cluster / "gateway.toml"
        if not file.exists():
            self.join(cluster, "gateway", node, "--no-proxy", "--listen", f"0.0.0.0:{kind.first_port + kit.GATEWAY}")
            self.list_managers(cluster, file)
            file.write_text(GATEWAY_SETTINGS + file.read_text())
        self.start(f"{cluster}-gateway", "stonework", "gateway", "--config", file)

    def server(self, cluster, kind, node):
        file, lies = self.data / cluster / f"servers/{node}.toml", kind.lied_to and node in kit.LIARS
        public, private = kind.first_port + kit.SERVER, f"127.0.0.1:{kind.first_port + kit.PRIVATE}"
        if not file.exists():
            addresses = ["--address", f"{self.name}:{public}", "--listen", private if lies else f"0.0.0.0:{public}"]
            self.join(cluster, "server", node, "--data-dir", self.data / cluster / "disk", *addresses)
            self.list_managers(cluster, file)
        settings = [] if kind.writes == "direct" else [f"LD_PRELOAD={self.kit.directory}/buffered.so"]
        settings += ["NEVER_SYNC=1"] * (kind.writes == "never-sync")
        self.start(f"{cluster}-server", "env", *settings, "stonework", "server", "--config", file)
        if lies:
            proxy = f"stonework-lab lie --key {file.with_suffix('.key')} --listen {socket.gethostbyname(self.name)}:{public}"
            self.start(f"{cluster}-proxy", *proxy.split(), "--upstream", private, "random")
            # Shuffled, or else the lie that meets a power cut's aftermath would always be the same.
            turns = (
                f"for lie in $(shuf -e {' '.join(SERVER_LIES)}); do {proxy} $lie; sleep {SECONDS_FOR_EACH_LIE}; done"
            )
            self.start(f"{cluster}-lies", "sh", "-c", f"sleep 0.3; while :; do {turns}; done")

    def up(self):
        if self.name in self.kit.hosts["managers"] and any(kind.on_etcd for kind in self.clusters.values()):
            self.etcd()
        for cluster, kind in self.clusters.items():
            if self.name in self.kit.managers(kind):
                self.manager(cluster)
            for node in self.own(self.kit.gateways()):
                self.gateway(cluster, kind, node)
            for node in self.own(self.kit.servers(kind)):
                self.server(cluster, kind, node)

    def down(self):
        for file in self.logs.glob("*.pid"):
            self.kill(file.stem)

    def stopped_disks(self):
        for cluster in self.clusters:
            self.kill(f"{cluster}-server")
        time.sleep(0.5)
        return [disk for cluster in self.clusters if (disk := self.data / cluster / "disk").exists()]

    def keep_disk(self):
        for disk in self.stopped_disks():
            subprocess.run(["cp", "-aT", disk, disk.with_name("old")], check=True)
        os.sync()
        self.up()

    def old_disk(self):
        for disk in self.stopped_disks():
            shutil.rmtree(disk)
            disk.with_name("old").rename(disk)
        self.up()

    def writes_directly(self, cluster):
        pid = self.pid(f"{cluster}-server")
        server = Path(f"/proc/{pid}/task/{pid}/children").read_text().strip()
        for file in Path(f"/proc/{server}/fdinfo").iterdir():
            with suppress(OSError):
                if int(re.search(r"flags:\s*(\d+)", file.read_text())[1], 8) & os.O_DIRECT:
                    return True
        return False

    def report(self):
        complaints = [
            f"{log.name}: {line}"
            for log in self.logs.glob("*.log")
            for line in log.read_text(errors="replace").splitlines()
            if "panicked" in line or "died by itself" in line
        ]
        for cluster, kind in self.clusters.items():
            if self.own(self.kit.servers(kind)) and kind.writes != "direct" and self.writes_directly(cluster):
                complaints.append(f"{cluster} still writes with O_DIRECT")
        if complaints:
            sys.exit("\n".join(complaints))


def write_durably(path, contents):
    with open(path, "wb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["up", "down", "keep-disk", "old-disk", "report"])
    parser.add_argument("--kit", required=True)
    parser.add_argument("--host", required=True, help="this machine, as the kit names it")
    parser.add_argument("--data", type=Path, required=True, help="on the disk that loses power")
    parser.add_argument("--logs", type=Path, required=True)
    parser.add_argument("--clusters", nargs="+", choices=kit.KINDS, default=kit.AUDITED)
    arguments = parser.parse_args()
    slots = range(kit.Kit(arguments.kit).hosts["servers"].count(arguments.host) or 1)
    with ThreadPoolExecutor(len(slots)) as pool:
        list(pool.map(lambda slot: getattr(Host(arguments, slot), arguments.action.replace("-", "_"))(), slots))


if __name__ == "__main__":
    main()
