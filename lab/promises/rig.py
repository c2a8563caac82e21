"""lab/audit's cluster, with as many servers as a story wants, real URIs, and a verdict for each promise."""

import asyncio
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

import guest  # It puts lab/audit on the path.
import judge
import one_guest
import record
import storms
from cluster import Broken
from guest import READ, WRITE, Attachment, Guest

MIB = 1 << 20
# A call has stalled once nothing at all has been answered for so long. No fault is undone before that.
PATIENCE_SECONDS = int(os.environ.get("PATIENCE_SECONDS", 40))
# How long a member may take to get in sync, or a move to end. The volumes have tens of megabytes.
REPAIR_SECONDS = max(150, PATIENCE_SECONDS)
PIECE_BYTES = 256 << 10

CERTAIN = "false_fragment forgery malformed inconsistent_write invalid_hash unauthorized".split()
LIKELY = "forgot invented bad_tags forged_tags over_quota flooding".split()
# OPERATING.md allows "a single case" of a likely misbehaviour.
AGAIN_AND_AGAIN = 3


class Rig(storms.RelayedCluster):
    def __init__(self, directory, port, code, seconds):
        super().__init__(directory, port, code)
        self.n, self.seconds = self.m + 2 * self.f, seconds
        self.volumes, self.gateways, self.attached = {}, [], []
        self.verdicts, self.faulty, self.numbers = [], set(), itertools.count(1)
        self.is_relayed, self.store_settings, self.violations = False, "", judge.violations

    def say(self, *words):
        print(time.strftime("%T"), *words, flush=True)

    def verdict(self, promises, holds, claim):
        self.say("holds: " if holds else "BROKEN:", promises, claim)
        self.verdicts += [[promise, bool(holds), claim] for promise in promises.split()]
        return holds

    def expect(self, holds, claim):
        """What lab/audit's cluster expects by itself: that no process dies, and that none panics."""
        self.verdict("P60", holds, claim)

    def soon(self, test, seconds=PATIENCE_SECONDS):
        deadline = time.monotonic() + seconds
        while not (holds := test()) and time.monotonic() < deadline:
            time.sleep(0.3)
        return holds

    def rounds(self, share=1):
        return storms.rounds(self, share)

    # The cluster

    def advertise(self, name):
        return super().advertise(name) if self.is_relayed else self.addresses[name]

    def nodes(self):
        return [*self.servers, *self.gateways, "manager"]

    def set_up(self, servers, gateways=2, gateway_settings="", store=lambda index: ""):
        listen = self.addresses["manager"] = self.address()
        addresses = "--address", self.advertise("manager"), "--listen", listen, "--metrics", self.address()
        self.do("init", *addresses, "--web", self.address(), "--dir", "manager", "--data-dir", self.disk("manager"))
        self.commands["manager"] = ["stonework", "manager", "--config", "manager/manager.toml"]
        self.start("manager")
        for index in range(servers):
            self.store_settings = store(index)
            self.join("server", f"s{index}")
        for name in (f"g{index}" for index in range(gateways)):
            self.metrics[name] = self.address()
            self.do("join", self.do("token", "gateway", name), "--dir", name, "--metrics", self.metrics[name])
            self.edit(f"{name}/gateway.toml", "^", f"workers = 2\n{gateway_settings}")
            self.commands[name] = ["stonework", "gateway", "--config", f"{name}/gateway.toml"]
            self.gateways.append(name)
            self.start(name)
        self.soon(lambda: self.status()["servers"]["up"] == servers)
        self.heal()

    def crash(self, *names):
        """Kills all at one moment, as nearly as signals can."""
        self.signal(signal.SIGSTOP, *names)
        self.kill(*names)

    def pause(self, *names):
        self.signal(signal.SIGSTOP, *names)

    def resume(self, *names):
        self.signal(signal.SIGCONT, *names)

    def status(self):
        """A command that fails prints an error in place of the status."""
        return {"health": None, "reasons": [], "notes": []} | json.loads(self.attempt("status", "--json").stdout or "{}")

    def are_groups_ok(self):
        """What plain `status` says of the servers. The health as a whole is never ok while a volume's gateway is down."""
        status = self.status()
        return bool(status["health"]) and status["groups_ok"] == status["groups"]

    def is_ok_within(self, seconds):
        return not self.attempt("status", "--wait-ok", seconds).returncode

    def heal(self):
        if not self.is_ok_within(REPAIR_SECONDS):
            self.verdict("P24", False, f"not ok {REPAIR_SECONDS} s after all faults had ended: {self.status()['reasons']}")
            raise Broken("the cluster does not heal")

    def metric(self, node, name):
        text = self.run("curl", "-s", f"{self.metrics[node]}/metrics").stdout
        if not (lines := [line for line in text.splitlines() if line.startswith(f"stonework_{name}")]):
            raise Broken(f"{node} serves no metric {name}")
        return sum(float(line.split()[-1]) for line in lines)

    def depositions(self):
        """How often the steward has taken a volume from its holder."""
        return (self.directory / "manager.log").read_text().count("the steward deposes")

    # Volumes

    def create(self, volume, unit=4096, block=4096, access="exclusive", size=8 * MIB, code=None, fill=0.75, writers=None):
        flags = "--size", size, "--code", code or self.code, "--block-size", block
        self.do("volume", "create", volume, *flags)
        self.declare(volume, unit, block, access, size)
        writers = [self.give(volume, gateway, access) for gateway in writers or self.gateways[: 1 + (access == "shared")]]
        if self.hung(self.pieces(writers[:1], WRITE, 0, fill)):
            raise Broken(f"{volume} cannot be filled")

    def declare(self, volume, unit=4096, block=4096, access="exclusive", size=8 * MIB):
        """Has the judge check a volume that is still empty, or notes the new size of one that it checks already."""
        if volume not in self.volumes:
            record.mark(self.history, "volume", volume, unit, block, access)
        self.volumes[volume] = unit, block, access, size

    def give(self, volume, gateway, role, *flags):
        how = ["--standby"] if role == "standby" else ["--mode", role]
        uri = self.do("volume", "attach", volume, "--node", gateway, *how, *flags)
        attachment = Attachment(volume, f"{gateway}#{next(self.numbers)}", uri, self.volumes[volume][0], role)
        self.attached.append(attachment)
        return attachment

    def retire(self, attachment):
        record.mark(self.history, "ending", attachment.who)
        self.attached.remove(attachment)

    def detach(self, attachment):
        self.retire(attachment)
        self.do("volume", "detach", attachment.volume, "--node", gateway_of(attachment))

    def holder(self, volume):
        return next(each for each in self.attached if (each.volume, each.role) == (volume, "exclusive"))

    def sole_writers(self):
        return [each for each in self.attached if each.role == "exclusive"]

    def sharers(self):
        return [each for each in self.attached if each.role == "shared"]

    def hand_over(self, volume, standby=None):
        """Gives the volume to the other gateway, by force or by a standby's first write. Returns what hangs."""
        old = self.holder(volume)
        self.retire(old)
        if standby:
            heir = self.attached[self.attached.index(standby)] = standby._replace(role="exclusive")
        else:
            heir = self.give(volume, "g1" if gateway_of(old) == "g0" else "g0", "exclusive", "--force")
        hung = self.hung([(heir, WRITE, 0, 1)]) if standby else []
        if not hung:
            record.mark(self.history, "heir", volume, heir.who)
        return hung

    # Calls

    def load(self, attachments=None, **settings):
        name = f"load{next(self.numbers)}"
        settings = {"history": str(self.history), "attachments": attachments or self.attached, "patience": PATIENCE_SECONDS} | settings
        with open(self.directory / "load.log", "a") as log:
            command = [sys.executable, guest.__file__, json.dumps(settings)]
            self.processes[name] = one_guest.start_load(command, stdout=subprocess.PIPE, stderr=log)
        self.processes[name].stdout.readline()
        return name

    def unload(self, *names):
        """Returns whether all the loads' calls have ended."""
        codes = self.end(signal.SIGTERM, *names)
        if set(codes) - {0, 3}:
            raise Broken(f"a load failed, see load.log: {codes}")
        return not any(codes)

    def pieces(self, attachments, command=READ, begin=0, end=1):
        calls = []
        for each in attachments:
            size, count = self.volumes[each.volume][3], PIECE_BYTES // each.unit
            firsts = range(int(size * begin) // each.unit, int(size * end) // each.unit, count)
            calls += [(each, command, first, count) for first in firsts]
        return calls

    def some_writes(self, attachments, count=24, share=0.75):
        writers = [each for each in attachments if each.role in ("exclusive", "shared")]
        units = lambda each: int(self.volumes[each.volume][3] * share) // each.unit
        return [(each, WRITE, random.randrange(units(each) - 2), 2) for each in writers for _ in range(count)]

    def hung(self, calls, patience=PATIENCE_SECONDS, at_stall=lambda: None, width=4):
        """Makes recorded calls, on one connection for each attachment, and returns those that do not end well.

        A call whose connection is lost is made again, as QEMU would. `at_stall` runs while the calls still hang.
        """

        async def make(log):
            guests, links = {each: Guest(log, each) for each, *_ in calls}, {}
            turns = {each: asyncio.Semaphore(width) for each in guests}

            async def until_answered(each, *call):
                while True:
                    link = links[each] = links.get(each) or asyncio.create_task(guests[each].connect())
                    outcome = await guests[each].call(await asyncio.shield(link), *call)
                    if outcome != "lost":
                        return outcome
                    if links.get(each) is link:
                        del links[each]

            async def in_turn(each, *call):
                # A call that hangs gives up its turn, so that it hides nothing behind it.
                async with turns[each]:
                    task = asyncio.create_task(until_answered(each, *call))
                    tasks[each, *call] = task
                    await asyncio.wait([task], timeout=0.5)
                await asyncio.shield(task)

            tasks = {}
            waiters = [asyncio.create_task(in_turn(*call)) for call in calls]
            if not await guest.wait_while_answered(waiters, patience):
                await asyncio.to_thread(at_stall)
            is_good = lambda task: task and task.done() and task.result() == "ok"
            bad = [call for call in calls if not is_good(tasks.get(call))]

            for link in links.values():
                if link.done():
                    link.result().close()
            rest = asyncio.all_tasks() - {asyncio.current_task()}
            for task in rest:
                task.cancel()
            await asyncio.gather(*rest, return_exceptions=True)
            return bad

        calls = list(dict.fromkeys(calls))
        with record.open_log(self.history) as log:
            return asyncio.run(make(log))

    def note_stall(self):
        self.stall_status = self.status()
        for name in {*self.servers, *map(gateway_of, self.attached)} & set(self.processes):
            self.run("curl", "-s", "--max-time", 1, "-o", f"{name}-at-stall.metrics", f"{self.metrics[name]}/metrics")

    def must_end(self, promises, claim, calls=None, patience=PATIENCE_SECONDS):
        """By default reads every block through every attachment, and then writes some. Returns what hangs."""
        began, self.stall_status = time.monotonic(), None
        hung = self.hung(calls or self.pieces(self.attached), patience, self.note_stall)
        hung = hung or ([] if calls else self.hung(self.some_writes(self.attached), patience, self.note_stall))
        if not hung:
            self.verdict(promises, True, f"{claim} ({time.monotonic() - began:.1f} s)")
            return []

        kinds = Counter(f"{'reads' if command == READ else 'writes'} of {each.volume}" for each, command, *_ in hung)
        what = ", ".join(f"{count} {kind}" for kind, count in kinds.items())
        self.verdict(promises, False, f"{claim}: {what} " + (f"hang for {patience} s" if self.stall_status else "fail"))
        if self.stall_status and (health := self.stall_status["health"]):
            said = self.stall_status["reasons"] + self.stall_status["notes"]
            self.say("status:", health, said)
            self.verdict("P29", health == "unavailable", f"while guests hang, the health is `{health}` ({claim})")
        return hung

    def holders_must_read(self, promises, claim, begin=0, end=1):
        """For when 2f servers are down. Sharers may then wait, but the judge sees any answer that they get. Returns what hangs."""
        hung = self.must_end(promises, claim, self.pieces(self.sole_writers(), READ, begin, end))
        self.hung(self.pieces(self.sharers(), READ, begin, end), patience=3, width=64)
        return hung

    def a_reader_must_read(self, promises, claim, volume, gateway, reads=None):
        """Returns whether it hangs."""
        try:
            reader = self.give(volume, gateway, "read-only", "--wait", PATIENCE_SECONDS)
        except Broken:
            self.verdict(promises, False, f"{claim}; a reader is not let in for {PATIENCE_SECONDS} s")
            self.say("status:", self.status()["reasons"], self.status()["notes"])
            self.do("volume", "detach", volume, "--node", gateway)
            return True
        calls = [(reader, *call[1:]) for call in reads] if reads else self.pieces([reader])
        hung = self.must_end(promises, f"{claim}; a reader is attached", calls)
        self.detach(reader)
        return bool(hung)

    # The end

    def accusations(self):
        """How often correct nodes were accused of dishonesty, by suspect and kind. The log has only each first time."""
        text = (self.directory / "manager.log").read_text(errors="replace")
        logged = re.findall(r'accuser="([^"]+)" suspect="([^"]+)" kind="([^"]+)"', text)
        counts = Counter((suspect, kind) for accuser, suspect, kind in logged if accuser not in self.faulty)
        for suspect in self.status().get("suspects", []):
            # A liar that has been removed is listed under its key.
            key = suspect["name"].removesuffix(" (old key)"), suspect["kind"]
            if not self.faulty & set(suspect["accusers"]):
                counts[key] = max(counts[key], suspect["count"])
        return {key: count for key, count in counts.items() if key[1] in CERTAIN + LIKELY}

    def finish(self, also):
        """Stops everything, and judges the record. `also` are the further promises that a clean record shows."""
        self.say("faults:", dict(self.faults))
        if "manager" in self.processes:
            self.signal(signal.SIGCONT, *self.processes)
            accused = {key: count for key, count in self.accusations().items() if key[0] not in self.faulty}
            certain = {key: count for key, count in accused.items() if key[1] in CERTAIN}
            likely = {key: count for key, count in accused.items() if key[1] in LIKELY}
            self.verdict("P33", not certain, f"correct nodes accused with `certain`: {certain or 'none'}")
            self.verdict("P34", max(likely.values(), default=0) < AGAIN_AND_AGAIN, f"with `likely`: {likely or 'none'}")

        self.kill(*(name for name in self.processes if not name.startswith("load")))
        self.signal(signal.SIGCONT, *self.processes)
        self.unload(*self.processes)
        self.close()

        calls, marks = judge.read(self.history)
        found = {}
        for promise, text in self.violations(calls, marks):
            found.setdefault(promise, []).append(text)
        for promise, texts in found.items():
            self.verdict(promise, False, f"{len(texts)} violations in the record, such as {texts[0][:900]}")
        if not any(call.kind == "read" and call.outcome == "ok" and any(call.value) for call in calls):
            raise Broken("no read returned data, so nothing was checked")
        proxies = "".join(log.read_text() for log in self.directory.glob("*-proxy.log"))
        if "now: corrupt" in proxies and "lied about" not in proxies:
            raise Broken("the liars told no lie, so they were not checked")
        dead = sum(call.kind == "write" and call.outcome != "ok" for call in calls)
        clean = " ".join(promise for promise in f"P1 P2 P3 P4 P22 {also}".split() if promise not in found)
        self.verdict(clean, True, f"the record has {len(calls)} calls, {dead} of them writes without an acknowledgement")


def gateway_of(attachment):
    return attachment.who.split("#")[0]


def is_opened(fifo):
    """Returns a descriptor for writing, if somebody is waiting to read the pipe."""
    try:
        return os.open(fifo, os.O_WRONLY | os.O_NONBLOCK)
    except OSError:
        return None
