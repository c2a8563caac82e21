#!/usr/bin/env python3
"""Makes the kit for an audit on separate machines: a directory that every host gets a copy of. See docs/AUDIT.md.

Several clusters share the machines, so that one fault of a machine is tried on each kind. The kit has what `init` made
for each, since several managers need one key. Every other node joins with a token, on its own machine.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import NamedTuple

ETCD_PORT, ETCD_PEER_PORT = 2379, 2380
MANAGER, SERVER, GATEWAY, PRIVATE, METRICS, WEB = range(6)


class Kind(NamedTuple):
    code: str
    on_etcd: bool
    lied_to: bool
    writes: str  # direct; or buffered or never-sync, as in buffered.c
    first_port: int

    @property
    def f(self):
        return int(self.code.split("+")[1]) // 2


KINDS = {
    "plain": Kind("4+2", False, False, "direct", 7400),
    "wide": Kind("8+4", True, False, "buffered", 7410),
    "lied": Kind("4+2", True, True, "buffered", 7420),
    "wide-lied": Kind("8+4", True, True, "buffered", 7430),
    "control": Kind("4+2", False, False, "never-sync", 7440),
}
AUDITED = [name for name in KINDS if name != "control"]
# One of each pair is among the first eight servers, which are all that 4+2 has.
LIARS, VICTIMS = ["s0", "s8"], ["s1", "s9"]


class Kit:
    def __init__(self, directory):
        self.directory = Path(directory).resolve()
        self.hosts = json.loads((self.directory / "hosts.json").read_text())

    def managers(self, kind):
        return self.hosts["managers"][: None if kind.on_etcd else 1]

    def gateways(self):
        return {f"g{i}": host for i, host in enumerate(self.hosts["gateways"])}

    def servers(self, kind):
        return {f"s{i}": host for i, host in enumerate(self.hosts["servers"][: 8 if kind.code == "4+2" else 14])}

    def admin(self, cluster):
        return self.directory / cluster / "admin.toml"


def init(kit, cluster, kind):
    directory, managers = kit.directory / cluster, kit.managers(kind)
    first, metrics, web = (kind.first_port + offset for offset in (MANAGER, METRICS, WEB))
    command = f"stonework init --address {managers[0]}:{first} --listen 0.0.0.0:{first} --metrics 0.0.0.0:{metrics}"
    subprocess.run(
        [*command.split(), "--web", f"127.0.0.1:{web}", "--dir", directory, "--data-dir", directory / "data"],
        check=True,
    )
    (directory / "data" / "new-cluster").unlink()
    (directory / "data").rmdir()
    manager, admin = directory / "manager.toml", kit.admin(cluster)
    settings = manager.read_text().replace(str(directory / "data"), "data")
    if kind.on_etcd:
        endpoints = json.dumps([f"http://{host}:{ETCD_PORT}" for host in managers])
        settings += f'\n[etcd]\nendpoints = {endpoints}\nprefix = "/{cluster}"\ncompact = false\n'
    manager.write_text(settings)
    addresses = json.dumps([f"{host}:{first}" for host in managers])
    admin.write_text(admin.read_text().replace(f'["{managers[0]}:{first}"]', addresses))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for role, count in ("managers", 3), ("gateways", 2), ("servers", 14):
        parser.add_argument(f"--{role}", nargs=count, required=True, metavar="HOST")
    hosts = vars(parser.parse_args())
    directory = hosts.pop("directory")
    directory.mkdir()
    (directory / "hosts.json").write_text(json.dumps(hosts))
    source = Path(__file__).with_name("buffered.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / "buffered.so", source], check=True)
    for cluster, kind in KINDS.items():
        init(Kit(directory), cluster, kind)


if __name__ == "__main__":
    main()
