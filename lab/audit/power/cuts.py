#!/usr/bin/env python3
"""Cuts the power of a loaded cluster again and again, and checks every answer. It fails unless:

- the history of all calls breaks no promise, and every byte can be read after each cut;
- no process ends by itself, and the cluster becomes `ok` after each cut;
- no store calls itself damaged, new or failed, since a power cut is none of these;
- the manager knows each volume whose creation it has acknowledged, and none whose deletion it has;
- at the end a scrub finds nothing, and every byte is read with 2f servers down.
"""

import argparse
import errno
import json
import random
import signal
import subprocess
import sys
import threading
import time

from rig import Broken, Rig, enter_own_namespace, first_port, say, wait_for

# Where a cut lands: during the Nth change that matches, for a random N up to the limit.
FUSES = [("*", 30000), ("*", 30000), ("*", 3000), ("dsync:journal", 3000), ("write:slots", 300), ("sync:slots", 60)]
FUSES += [("sync:slots", 6), ("allocate:", 6), ("punch:", 6), ("write:manager", 200), ("sync:manager", 30)]
GARBLING_FUSES = [("write:slots", 100), ("sync:slots", 6), ("dsync:journal", 1000), ("dsync:journal", 60), ("write:manager", 200)]
BAD_NEWS = ["panicked", "damaged", "starting afresh"]
# The calls that --errors makes fail.
FAILING = ["dsync:journal", "write:slots", "sync:slots", "allocate:", "syncdir:", "sync:journal"]


class Admin(threading.Thread):
    """Creates and deletes volumes, and remembers what the manager has acknowledged."""

    def __init__(self, rig, code, number, purges):
        super().__init__(daemon=True)
        self.how = ["--purge"] * purges
        self.rig, self.code, self.number, self.present, self.absent = rig, code, number, set(), set()
        self.ending = threading.Event()

    def run(self):
        for index in range(1000):
            name = f"r{self.number}-{index}"
            if self.ending.wait(0.2) or self.rig.attempt("volume", "create", name, "--size", "1M", "--code", self.code).returncode:
                return
            if index % 4 == 0:
                self.present.add(name)
            elif self.rig.attempt("volume", "delete", name, *self.how, "--wait", "0").returncode == 0:
                self.absent.add(name)

    def check(self):
        names = {volume["name"] for volume in json.loads(self.rig.do("volume", "list", "--json"))}
        if self.present - names or self.absent & names:
            raise Broken(f"the manager has forgotten {self.present - names}, and brought back {self.absent & names}")


def run(options):
    chance = random.Random(options.seed)
    m, parity = map(int, options.code.split("+"))
    with Rig(options.port, options.seed) as rig:
        settings = lambda: dict(
            capacity_bytes=chance.choice([64, 96, 256, 4096]) << 20,
            cache_bytes=chance.choice([0, 1, 4, 64]) << 20,
            scrub_every_seconds=chance.choice([2, 10, 604800]),
        )
        rig.install(m + parity + options.moves, **settings())
        flags = {"small": [], "mid": ["--block-size", "16K"], "large": ["--block-size", "64K"]}
        uris = {name: rig.volume(name, "16M", "--code", options.code, *more) for name, more in flags.items()}
        rig.power("ignore", options.ignore)
        rig.power("garble", int(options.garble))
        if options.preload:
            rig.wrapper = ["env", f"LD_PRELOAD={options.preload}"]
            rig.kill(*rig.servers, number=signal.SIGTERM)
            rig.start(*rig.servers)
        histories = []

        def load(*words):
            loads = []
            for name, uri in uris.items():
                histories.append(rig.directory / f"{len(histories)}.history")
                command = ["stonework-lab", "load", uri, "--volume", name, "--span", "16M", "--out", histories[-1]]
                loads.append(rig.spawn(f"load{len(histories) - 1}", [*command, "--patience", 180, *words]))
                loads[-1].name, loads[-1].is_interrupted = f"load{len(histories) - 1}", False
                # A load catches SIGINT before it creates its history.
                wait_for(lambda: histories[-1].exists() or loads[-1].poll() is not None, 240, "the load starts")
            return loads

        def finish(loads):
            try:
                wait_for(lambda: rig.check_alive() or all(one.poll() is not None for one in loads), 240, "the load ends")
            finally:
                for one in loads:
                    one.kill()
            for one in loads:
                # A cut may come before a connection's first call has ended.
                if one.returncode and not (one.is_interrupted and "error: no call succeeded" in rig.log(one.name)):
                    raise Broken(f"{one.name} failed:\n{rig.log(one.name)[-1500:]}")

        def check_history():
            result = subprocess.run(["stonework-lab", "check", *histories], capture_output=True, text=True)
            if result.returncode:
                raise Broken(f"the history:\n{(result.stdout + result.stderr)[:3000]}")
            return result.stdout

        def check_stores():
            for name in rig.servers:
                news = [bad for bad in BAD_NEWS if bad in rig.log(name) and not (options.errors and "afresh" in bad)]
                if news or rig.log(name).count("new or emptied") > 1 or rig.metric(name, "server_damaged_total"):
                    raise Broken(f"{name} has lost something: {news}, {rig.metric(name, 'server_damaged_total')} damaged")

        def burn(machines, pattern, limit, seconds):
            rig.power("fuse", chance.randint(1, limit), pattern, *machines)
            deadline = time.monotonic() + seconds
            while not rig.report()["fired"] and time.monotonic() < deadline:
                time.sleep(0.005)
            rig.check_alive() if not rig.report()["fired"] else None
            fired = rig.report()["fired"]
            rig.power("fuse", 0, "*")
            return fired or "no change"

        finish(load("--duration", 0, "--fill"))
        drained = None
        for number in range(options.cuts):
            everything = [*rig.servers, "manager", "gateway"]
            some = chance.sample(everything, chance.randint(1, len(everything)))
            machines = chance.choice([everything, everything, rig.servers, some])
            loads = load("--duration", 600, "--spread", "--rate", chance.choice([20, 200, 1000]))
            if chance.random() < 0.3:
                loads += load("--duration", 600, "--rate", 200)
            if options.moves:
                if drained:
                    rig.do("server", "drain", drained, "--cancel")
                rig.do("server", "drain", drained := chance.choice(rig.servers), "--no-wait")
            admin = Admin(rig, options.code, number, options.purge)
            admin.start()
            try:
                time.sleep(chance.uniform(0.2, 2))
                # A process that is killed leaves writes that are visible and not durable.
                if chance.random() < 0.3:
                    rig.kill(*rig.servers)
                    rig.start(*rig.servers)
                for _ in range(chance.randint(1, 3) if options.errors else 0):
                    # An error during a start ends the process, as it should.
                    wait_for(lambda: rig.check_alive() or all(map(rig.is_listening, rig.servers)), 60, "the servers start")
                    rig.power("fail", chance.choice([errno.EIO, errno.ENOSPC]), chance.choice(FAILING), *rig.servers)
                    time.sleep(chance.uniform(0.2, 2))
                    rig.power("fail", 0, "*", *rig.servers)
                fired = [burn(machines, *chance.choice(GARBLING_FUSES if options.garble else FUSES), 8)]
            finally:
                # Later writes would hide what the cut has lost.
                admin.ending.set()
                for one in loads:
                    one.is_interrupted = True
                    one.send_signal(signal.SIGINT)
            rig.cut(machines)

            # The power may fail again while the nodes start, replay their journals and catch up.
            while chance.random() < 0.4:
                rig.start(*machines)
                fired.append(burn(machines, "*", chance.choice([5, 40, 400]), 3))
                rig.cut(machines)
            for name in set(machines) & set(rig.servers):
                rig.configure_store(name, **settings())
            rig.start(*machines)

            if not options.only_answers:
                wait_for(lambda: rig.check_alive() or all(map(rig.is_listening, rig.servers)), 60, "the servers start")
                check_stores()
            finish(loads)
            admin.join()
            finish(load("--duration", 0, "--read-all"))
            if options.ignore != "nothing" or options.preload:
                check_history()
            rig.do("status", "--wait-ok", 180)
            admin.check()
            if not options.only_answers:
                check_stores()
            say(f"cut {number}: {len(machines)} machines, during {', '.join(fired)}")

        rig.do("scrub")
        if not options.only_answers:
            time.sleep(2)
            check_stores()
        rig.do("status", "--wait-ok", 180)
        rig.kill(*chance.sample(rig.servers, parity))
        finish(load("--duration", 0, "--read-all"))
        say(check_history())
        say({key: value for key, value in rig.report().items() if key.startswith(("undone", "garbled"))})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cuts", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--code", default="4+2")
    parser.add_argument("--port", type=int, default=first_port(25000), help="the first of about 50")
    parser.add_argument("--moves", action="store_true", help="there is one server more, and each cut comes during a drain")
    parser.add_argument("--errors", action="store_true", help="before each cut, writes and syncs fail at all servers at once")
    parser.add_argument("--garble", action="store_true", help="a cut leaves noise in some of the sectors that were being written")
    parser.add_argument("--purge", action="store_true", help="the admin's deletions skip the trash")
    parser.add_argument("--ignore", default="nothing", help="a control: syncs that match do nothing, e.g. dsync:journal")
    parser.add_argument("--preload", help="a control: LD_PRELOAD for the nodes, e.g. buffered.so with NEVER_SYNC=1")
    parser.add_argument("--only-answers", action="store_true", help="let stores report damage")
    options = parser.parse_args()
    enter_own_namespace()
    try:
        run(options)
    except Broken as failure:
        sys.exit(f"FAILED: {failure}")
    say("passed")
