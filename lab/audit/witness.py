#!/usr/bin/env python3
"""The clients' side of an audit on separate machines, on one machine that never fails. See kit.py.

begin           makes the volumes, and starts the recorded load and an admin who creates a volume now and then
before FAULT    waits until all is whole, reads everything, sees that the load is steady, and announces FAULT
during          while that fault is in force: marks what must hold, and plays the operator's part
halt            stops the load
stop            as `before`; then stops the load, and checks what the admin was told
read            reads everything
check           checks the histories, and lists the claims that failed
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import sys
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Callable, NamedTuple

import check
import faults
import kit
import record
from cluster import VOLUMES, Cluster

EXCLUSIVE = [volume for volume, (*_, access) in VOLUMES.items() if access == "exclusive"]
CALM_SECONDS = 3


class Remote(Cluster):
    """A cluster whose nodes host.py runs. Each command is a new process, so all that it knows is in the marks."""

    # The recorder's connections come from another machine, and a remote sharer may have only one.
    volumes = {name: VOLUMES[name] for name in EXCLUSIVE}

    def __init__(self, the_kit, directory, name):
        self.kit, self.name, self.kind = the_kit, name, kit.KINDS[name]
        self.directory, self.code, self.admin = directory / name, self.kind.code, the_kit.admin(name)
        self.history = self.directory / "history"
        self.addresses = {g: f"{host}:{self.kind.first_port + kit.GATEWAY}" for g, host in the_kit.gateways().items()}
        self.holders = dict.fromkeys(self.volumes, "g0")
        record.mark(self.history, "witness")
        gateways = {address: gateway for gateway, address in self.addresses.items()}
        self.holders |= {volume: gateways[address] for volume, address in self.noted("holder")}

    def noted(self, what):
        return [mark[2:] for mark in record.marks(self.history) if mark[1] == what]

    def expect(self, holds, claim):
        record.mark(self.history, "claim", bool(holds), claim)
        if not holds:
            print(self.name, "FAILS:", claim, flush=True)

    def background(self, *command):
        with open(self.directory / "load.log", "a") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, process_group=0)
        record.mark(self.history, "process", process.pid)

    def leader(self):
        for host in self.kit.managers(self.kind):
            with suppress(OSError):
                page = urllib.request.urlopen(f"http://{host}:{self.kind.first_port + kit.METRICS}/metrics", timeout=1)
                if b"\nstonework_manager_leads 1" in page.read():
                    return host

    def move(self, volume, heir, manner):
        with self.moving(volume, heir):
            self.do("volume", "attach", volume, "--node", heir, manner)
            holders = lambda: [(a["node"], a["standby"]) for a in self.ask("volume", "show", volume)["attachments"]]
            self.expect_soon(lambda: holders() == [(heir, False)], f"{heir} alone holds {volume}")
        record.mark(self.history, "generation", volume, self.ask("volume", "show", volume)["generation"])


def take_over(c):
    began = time.monotonic()
    for volume in EXCLUSIVE:
        c.move(volume, "g1", "--force")
    print(f"{c.name}: taken over in {time.monotonic() - began:.1f} s")


def fail_over(c):
    if c.kind.on_etcd:
        take_over(c)


def sees_servers_down(c):
    c.expect_soon(lambda: c.health() in ("degraded", "unavailable"), "health is not ok with servers away")


def gives_up(c):
    sees_servers_down(c)
    # None is forgotten while another member of its groups is down, so all are given up at once.
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: c.do("server", "remove", name, "--force", "--wait"), kit.VICTIMS[: c.kind.f]))
    c.expect_soon(lambda: c.health() == "ok", "health is ok without them")


def lying_clients(c):
    (c.directory / "keys").mkdir()
    for mode in [] if c.kind.lied_to else faults.CLIENT_LIES:
        faults.lie_as_client(c, mode)


class Fault(NamedTuple):
    edges: str  # what must hold as it comes and goes, in the words of check.py
    meanwhile: str
    operator: Callable = lambda _: None
    uses_slack: bool = False  # beside f liars it is too much for any promise of progress


FAULTS = {
    "servers-away": Fault("steady", "steady", sees_servers_down, uses_slack=True),  # f at most
    "servers-slow": Fault("steady", "steady", uses_slack=True),  # or back with old or empty disks
    "servers-lost": Fault("steady", "steady", gives_up, uses_slack=True),
    "no-servers": Fault("patient", "no-answers"),
    "no-quorum": Fault("patient", "no-writes"),
    "holder-away": Fault("handover", "heir", take_over),  # g0
    "manager-away": Fault("handover", "heir", fail_over),
    "storm": Fault("patient", "patient"),  # any number of any faults, at random
    "nuisance": Fault("steady", "steady"),  # no managers, a bad network, wrong clocks
    "lying-clients": Fault("steady", "steady", lying_clients),
}


def mark_phase(c, name, fault, expectation):
    excused = fault.uses_slack and c.kind.lied_to
    record.mark(c.history, "phase", name, "patient" if excused else expectation)


def begin(c, rate):
    c.expect_soon(lambda: all_are_up(c), "all servers are up")
    c.make_volumes()
    c.background(sys.executable, record.__file__, "load", c.history, *c.uris(), "--rate", rate)
    create = (
        f"stonework volume create --config {c.admin} --size 4M --code {c.code} v$i && echo v$i >>{c.directory}/created"
    )
    c.background("sh", "-c", f"for i in $(seq 9999); do {create}; sleep 2; done")


def all_are_up(c):
    status = json.loads(c.attempt("status", "--json").stdout or "null")
    return status and status["servers"]["up"] == len(c.kit.servers(c.kind))


def settle(c):
    began = time.monotonic()
    c.expect_soon(lambda: all_are_up(c), "all servers are up", 120)
    if c.kind.lied_to:
        # Comparing with a liar proves nothing, so only the health is waited for.
        c.expect_soon(lambda: c.health() == "ok", "health is ok again", 120)
    else:
        c.do("status", "--wait-ok", 120)
    whole = time.monotonic() - began
    c.record("read-all")
    for volume in EXCLUSIVE:
        if c.holders[volume] != "g0":
            c.move(volume, "g0", "--standby")
    time.sleep(1)
    charged = faults.charges(c)
    record.mark(c.history, "charged", *charged)
    liars = kit.LIARS if c.kind.lied_to else []
    gateways_and_servers = {*c.kit.servers(c.kind), *c.kit.gateways()} - {*liars}
    c.expect(not (wronged := [x for x in charged if x[0] in gateways_and_servers]), f"only liars are charged {wronged}")
    print(f"{c.name}: whole after {whole:.1f} s; {c.leader()} leads\n", end="")


def calm(c):
    record.mark(c.history, "phase", "calm", "steady")
    time.sleep(CALM_SECONDS)


def during(c, seconds):
    name, fault = c.noted("fault")[-1]
    fault = FAULTS[fault]
    if fault.meanwhile == "heir":
        fault.operator(c)
    mark_phase(c, f"{name}: in force", fault, fault.meanwhile)
    ends = time.monotonic() + seconds
    if fault.meanwhile != "heir":
        fault.operator(c)
    time.sleep(max(ends - time.monotonic(), 0))
    mark_phase(c, f"{name}: ends", fault, fault.edges)


def halt(c):
    record.mark(c.history, "phase", "the end", "patient")
    for (pid,) in c.noted("process"):
        os.killpg(pid, signal.SIGTERM)


def stop(c):
    halt(c)
    ids = {volume["name"]: volume["id"] for volume in c.ask("volume", "list")}
    created = (c.directory / "created").read_text().split()
    c.expect(set(created) <= set(ids), f"all {len(created)} confirmed volumes exist")
    in_order = [ids[name] for name in created if name in ids]
    c.expect(in_order == sorted(set(in_order)), "their ids only rise")
    c.expect("already" not in (c.directory / "load.log").read_text(), "no request acted twice")
    for volume in EXCLUSIVE:
        generations = [generation for name, generation in c.noted("generation") if name == volume]
        c.expect(generations == sorted(set(generations)), f"{len(generations)} generations of {volume} only rise")
    if c.kind.lied_to:
        named = {name for name, _ in itertools.chain(*c.noted("charged"))}
        c.expect(named >= set(kit.LIARS[: c.kind.f]), f"the liars were named: {named}")


def verdict(c):
    print(f"--- {c.name}")
    clean, claims = check.passes(c.history), c.noted("claim")
    failed = [claim for holds, claim in claims if not holds]
    print(f"{len(failed)} of {len(claims)} claims failed", *failed, sep="\n    ")
    return clean and not failed


def on_each(clusters, step):
    def guarded(c):
        try:
            step(c)
        except Exception:
            c.expect(False, traceback.format_exc(limit=-2))

    with ThreadPoolExecutor(len(clusters)) as pool:
        list(pool.map(guarded, clusters))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["begin", "before", "during", "halt", "stop", "read", "check"])
    parser.add_argument("fault", nargs="?", choices=FAULTS)
    parser.add_argument("name", nargs="?", help="what will be done to bring that about")
    parser.add_argument("--rate", default=50, help="for begin: as in record.py")
    parser.add_argument("--seconds", type=float, default=6, help="for during")
    parser.add_argument("--kit", required=True)
    parser.add_argument("--records", type=Path, required=True)
    parser.add_argument("--clusters", nargs="+", choices=kit.KINDS, default=kit.AUDITED)
    arguments = parser.parse_args()
    clusters = [Remote(kit.Kit(arguments.kit), arguments.records.resolve(), name) for name in arguments.clusters]

    def announce(c):
        name, fault = arguments.name or arguments.fault, FAULTS[arguments.fault]
        record.mark(c.history, "fault", name, arguments.fault)
        mark_phase(c, f"{name}: begins", fault, fault.edges)

    if arguments.action == "check":
        sys.exit(not all([verdict(c) for c in clusters]))
    steps = {
        "begin": [lambda c: begin(c, arguments.rate)],
        "before": [settle, calm, announce],
        "during": [lambda c: during(c, arguments.seconds)],
        "halt": [halt],
        "stop": [settle, calm, stop],
        "read": [lambda c: c.record("read-all")],
    }
    for step in steps[arguments.action]:
        on_each(clusters, step)


if __name__ == "__main__":
    main()
