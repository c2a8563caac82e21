"""A hostile scheduler, and the checks that every run must pass.

Every run has lost and late messages, crashes, readers, and a series of generations. Each generation has a correct
holder, a lying one, sharers or no writer. Holders and closers die at any point, or run on after they have been fenced.
A run is of one of four kinds:

    plain    f servers lie or fall silent.
    move     As plain, and members are replaced, in epochs. They stay as sources for a while.
    amnesia  f-1 servers lie, and the others get old or empty disks, one at a time. Later one more begins to lie.
    excess   f servers lie besides those lost disks. The block may stall, but no answer may be wrong.
"""

import heapq
import random
from collections import defaultdict
from itertools import count, permutations

from nodes import (
    EMPTY_DISK,
    UNWRITTEN,
    Close,
    LyingClient,
    LyingServer,
    Operation,
    Read,
    Server,
    Version,
    Write,
)


class World:
    """One run. The seed chooses its kind, how hostile the network is, and every later event."""

    def __init__(self, seed, m, f, mutant, kind=None):
        self.rng = rng = random.Random(seed)
        self.m = m
        self.f = f
        self.n = m + 2 * f
        self.write_quorum = m + f
        self.mutant = mutant
        self.nodes = []
        self.in_flight = []
        self.now = 0.0
        self.is_reliable = False
        self.clock = count(1)
        self.coverage = set()
        self.versions = [UNWRITTEN]
        self.revealed = {UNWRITTEN}
        self.liars_tags = defaultdict(dict)
        self.reads = []
        self.generation_of = {0: 0}
        self.first_read_by_holder = {}
        self.generation = 0
        self.writers = {}
        self.granted = {}
        self.dead = set()
        self.closed = {}
        self.lying_generations = []
        self.readable = {}
        self.unfenced = {}
        self.last_to_lose_disk = None
        self.kind = kind or rng.choice(["plain", "move", "move", "amnesia", "amnesia", "excess"])
        self.liars_finish_writes = rng.random() < 0.5
        self.widest_commit = rng.choice([0, self.n])
        self.loss_chance = rng.choice([0, 0, 0.05, 0.2])
        self.client_death_chance = rng.choice([0, 0.2, 0.7])
        self.mean_delay = rng.choice([2, 5, 15])
        self.crash_chance, self.takeover_chance, self.write_chance = (
            rng.choice([0, 0.1, 0.3]) + least for least in (0, 0.03, 0.1)
        )
        self.cut_chance = rng.choice([0, 0.1, 0.4])
        self.cut_off = None
        self.epochs = [[]]
        self.sources = []
        honest = self.n - f + (self.kind == "amnesia")
        self.members.extend(
            (Server if position < honest else LyingServer)(self, position) for position in range(self.n)
        )
        self.classify_members()
        self.take_over(self.any_writer(), is_new=True)

    members = property(lambda self: self.epochs[-1])

    def classify_members(self):
        self.correct = [it for it in self.members if isinstance(it, Server)]
        self.liars = [it for it in self.members + self.sources if isinstance(it, LyingServer)]

    def without(self, *rules):
        """Says whether this run is a mutant that lacks one of these rules."""
        return self.mutant in rules

    def refuses(self, server, version):
        """Only the mutant `drop_when_closed` refuses, and drops, the pending versions of a closed generation."""
        return (
            self.without("drop_when_closed")
            and version > server.committed
            and any(version.generation < closed <= server.fence for closed in (*self.closed, *self.lying_generations))
        )

    def new_version(self, generation, timestamp, value):
        self.versions.append(Version(generation, timestamp, value))
        self.generation_of.setdefault(value, generation)
        return self.versions[-1]

    def run_for(self, span):
        """Delivers the messages that fall due within a span of time."""
        end = self.now + span
        while self.in_flight and self.in_flight[0][0] <= end:
            self.now, _, src, node, epoch, (kind, *arguments) = heapq.heappop(self.in_flight)
            if node.crashed or node.done or not node.admits(src, epoch, kind) or not hasattr(node, "on_" + kind):
                continue
            if isinstance(node, Server):
                before = node.committed, node.held, node.knows_fence, node.caught_up
                getattr(node, "on_" + kind)(src, *arguments)
                if before != (node.committed, node.held, node.knows_fence, node.caught_up):
                    self.check_invariants()
                continue
            if src.position is None or node.is_member(src) or kind in ("fetched", "listed"):
                getattr(node, "on_" + kind)(src, *arguments)
            if isinstance(node, Operation) and not node.done and not node.crashed:
                node.advance()
                if not self.is_reliable and (node.done or node.crashed) and self.rng.random() < self.crash_chance / 4:
                    for server in self.correct:  # The power fails just as a call ends.
                        server.restart()
        self.now = end

    def holders(self, version):
        """Counts the positions at which a correct member or source has a piece of the version."""
        return len({it.position for it in self.members + self.sources if version in getattr(it, "held", ())})

    def check_outranks_dead_writes(self, write):
        """A sharer's write that ends must be above each that was revealed before it began, and could yet be finished."""
        for version in write.revealed_before if write.is_sharer and self.kind != "excess" else ():
            assert (
                version < write.version or self.holders(version) + len(self.liars) < self.m
            ), "a dead write could replace a later one"

    def check_invariants(self):
        """Checks what must hold of the disks at every moment. It is called whenever a server changes."""
        servers = [it for it in self.members + self.sources if isinstance(it, Server)]
        top = max(server.committed for server in servers)
        if top != UNWRITTEN and self.kind != "excess":
            assert self.holders(top) >= self.m, "a committed version has too few holders"
        # After a close, whatever the liars and the fenced host do next, only one older version can ever be read.
        floors = [UNWRITTEN] * sum(it in self.members for it in self.liars) + sorted(
            it.committed for it in self.correct if it.caught_up
        )
        for generation, readable in self.readable.items():
            self.unfenced[generation] |= {
                it.position for it in self.correct if it.fence < generation and it.honours(it.fence)
            }
            assert len(self.unfenced[generation]) + self.f < self.m, "a fenced host could get a write in"
            readable |= {
                it
                for it in self.versions
                if len(floors) >= self.m
                and floors[self.m - 1] <= it
                and it.generation < generation
                and (it == UNWRITTEN or self.holders(it) + len(self.liars) >= self.m)
            }
            assert len(readable) <= 1, "a closed block could change"

    def check_history(self):
        """Checks linearizability by Gibbons and Korach's test: no two values must each come before the other.

        A rewrite does not count as a write. But a closer that lies may itself write any old value, so whatever it
        leaves unsettled is excused.
        """
        is_left_to_liar = lambda first: any(
            lie >= first and not any(first <= it < lie and at < self.granted[lie] for it, at in self.closed.items())
            for lie in self.lying_generations
        )
        calls = defaultdict(list, {0: [(0, 0)]})
        for write in (it for it in self.nodes if isinstance(it, Write) and not it.rewrites):
            calls[write.id].append((write.began, write.ended))
        bases = {it.version: it.rewrites for it in self.nodes if isinstance(it, Write) and it.rewrites}
        for version, began, ended in self.reads:
            while version in bases and not is_left_to_liar(version.generation):
                version = bases[version]
            calls[version if version in bases else version.value].append((began, ended))
        zones = [(min(end for _, end in them), max(began for began, _ in them)) for them in calls.values()]
        for (a_end, a_began), (b_end, b_began) in permutations(zones, 2):
            assert a_end > b_began or b_end > a_began, "the history is not linearizable"
        for (a, _, a_end), (b, b_began, _) in permutations(self.reads, 2):
            assert a <= b or b_began < a_end, "correct readers disagree"

    def calls(self):
        """Returns the calls of correct clients that are in progress."""
        return [node for node in self.nodes if isinstance(node, Operation) and not node.done and not node.crashed]

    def any_writer(self):
        """Chooses who writes in a generation."""
        return self.rng.choice(["holder"] * 6 + ["liar", "liar", "sharers", "none"])

    def kill(self, generation):
        """Crashes the writers of a generation."""
        self.dead.add(generation)
        for call in self.calls():
            call.crashed = call.generation == generation and not call.is_reader

    def take_over(self, writer, is_new=False):
        """Begins a generation. Half of the time the last writer is dead, and otherwise it runs on. A correct client
        then closes the generation, while a liar only says that it has.
        """
        if self.generation and self.generation not in (*self.closed, *self.lying_generations):
            self.coverage.add("close cut short")
        if self.rng.random() < 0.5:
            self.kill(self.generation)
        self.generation += 1
        self.writers[self.generation] = writer
        self.granted[self.generation] = next(self.clock)
        if is_new:
            self.closed[self.generation] = 0
        elif writer == "liar":
            self.lying_generations.append(self.generation)
            self.coverage.add("lying closer")
        else:
            return Close(self, self.generation)

    def has_closed(self, generation):
        self.closed[generation] = next(self.clock)
        self.readable[generation] = set()
        self.unfenced[generation] = set()
        self.check_invariants()

    def read_grants(self):
        """Returns the generations in which one may read. The manager admits readers after the close."""
        return [
            it
            for it in self.writers
            if it in self.closed or it in self.lying_generations or self.without("readers_during_close")
        ]

    def start_a_call(self):
        rng = self.rng
        writer = self.writers[generation := max(1, self.generation - (rng.random() < 0.25))]
        is_active = generation in self.closed and generation not in self.dead
        if (
            writer != "none"
            and (writer == "liar" or is_active)
            and (rng.random() < self.write_chance or len(self.versions) == 1)
        ):
            LyingClient(self).write(generation) if writer == "liar" else Write(self, generation)
        elif writer == "holder" and is_active and rng.random() < 0.6:
            Read(self, generation, "holder")
        elif grants := self.read_grants():
            Read(self, rng.choice(grants[-2:] + grants[-1:]), "reader")

    def is_healthy(self):
        return all(it.is_in_sync() and it.epoch == len(self.epochs) - 1 for it in self.correct)

    def replace(self, position):
        """Replaces a member in a new epoch. The member that leaves stays as a source of pieces."""
        leaver = self.members[position]
        self.epochs.append(list(self.members))
        self.sources.append(leaver)
        leaver.recent = ()
        self.members[position] = self.joiner = Server(self, position)
        self.classify_members()
        self.joiner.restart(EMPTY_DISK)
        self.coverage.add("replacement")

    def swap(self, position, kind):
        """A server begins to lie, or reforms."""
        old = self.members[position]
        new = kind(self, position)
        for members in self.epochs:
            members[position] = new if members[position] is old else members[position]
        old.crashed = True
        self.classify_members()
        self.check_invariants() if kind is LyingServer else None
        return new

    def has_recovered_from_lost_disk(self):
        """Says whether the last lost disk has stopped counting as one of the f. That is when its server is in sync,
        and every correct peer has confirmed its start. The next fault may follow at once.
        """
        last = self.last_to_lose_disk
        if last and last.is_in_sync() and all(it is last or it.confirms(last) for it in self.correct):
            self.last_to_lose_disk = None
        return not self.last_to_lose_disk

    def lose_disk(self, server, disk):
        if not self.has_recovered_from_lost_disk():
            self.kind = "excess"  # Only a story does this.
        self.last_to_lose_disk = server
        server.old_disks.append(server.disk())
        server.restart(disk)
        self.coverage.add("lost disk")

    def inject_faults(self):
        """Draws takeovers, cuts, lost disks, replacements and crashes, and lets some nodes time out."""
        rng = self.rng
        server = self.rng.choice(self.correct)
        if rng.random() < (0.4 if self.generation in self.dead else self.takeover_chance):
            self.take_over(self.any_writer())
        for liar in self.liars:
            liar.crashed ^= rng.random() < 0.04
        if rng.random() < self.cut_chance:
            self.cut_off = rng.choice([None, *self.correct])
        server.old_disks.append(server.disk())
        may_lose_disks = self.kind == "excess" or self.kind == "amnesia" and len(self.liars) < self.f
        if may_lose_disks and self.has_recovered_from_lost_disk() and rng.random() < 0.35:
            same_incarnation = [disk for disk in server.old_disks if disk.incarnation == server.incarnation]
            if self.kind == "amnesia" and rng.random() < 0.1:
                self.swap(server.position, LyingServer)
            else:
                self.lose_disk(
                    server, rng.choice([EMPTY_DISK, rng.choice(server.old_disks), rng.choice(same_incarnation)])
                )
        elif self.kind == "move" and rng.random() < 0.2 and (len(self.epochs) == 1 or self.joiner.is_in_sync()):
            if self.is_healthy() and len({it.committed for it in self.correct}) == 1 and rng.random() < 0.5:
                self.sources = []  # This stands in for the handover.
                for member in self.correct:
                    member.served.clear()
            self.replace(rng.randrange(self.n))
        elif rng.random() < self.crash_chance:
            for server in rng.choice([[server], [server], self.correct]):
                server.restart()
        tickers = [rng.choice(self.members), rng.choice(self.nodes[-4:]), rng.choice(self.calls() or self.nodes)]
        is_busy = lambda it: not it.is_in_sync() or self.last_to_lose_disk and not it.confirms(self.last_to_lose_disk)
        for node in tickers + [it for it in self.correct if is_busy(it) and rng.random() < 0.4]:
            if (
                not node.crashed
                and not node.done
                and node not in self.sources
                and (node.position is None or node in self.members)
            ):
                node.tick()
        self.check_invariants()

    def settle(self, is_over):
        """Runs, with timeouts, until `is_over`. Returns false if that does not come."""
        for _ in range(14):
            if is_over():
                return True
            for node in self.correct + self.calls():
                node.tick()
            self.run_for(20)
        return is_over()

    def expect(self, is_over, failure, liars_remain):
        """Fails unless `is_over` comes true, or there have been more than f faults."""
        if self.settle(is_over):
            return True
        if self.kind == "excess":
            self.coverage.add("stall beyond f" + ("" if liars_remain else ", for good"))
        else:
            raise AssertionError(failure + (" beside the liars" if liars_remain else " with no liar left"))
        return False

    def expect_progress(self, liars_remain):
        """Every member must get in sync, and a read, a takeover and a read by the new holder must end."""
        have_ended = lambda: all(call.generation < self.generation for call in self.calls())
        self.expect(lambda: all(it.is_in_sync() for it in self.correct), "a member never got in sync", liars_remain)
        if self.generation in self.read_grants():
            Read(self, self.generation, "reader")
            self.expect(have_ended, "a call never ended", liars_remain)
        self.kill(self.generation)
        self.take_over("holder")
        if self.expect(lambda: self.generation in self.closed, "a close never ended", liars_remain):
            Read(self, self.generation, "holder")
            self.expect(have_ended, "a call never ended", liars_remain)

    def run(self):
        rng = self.rng
        for _ in range(rng.randrange(2, rng.choice([10, 20, 50]))):
            if rng.random() < 0.7:
                self.start_a_call()
            self.inject_faults()
            self.run_for(rng.expovariate(1 / self.mean_delay))
        self.end()

    def end(self):
        """Makes the network reliable, and expects progress: first beside the liars, and then once they are gone."""
        rng = self.rng
        self.is_reliable = True
        is_silent = rng.random() < 0.6
        if rng.random() < 0.6:
            self.kill(self.generation)
        for call in self.calls():
            call.crashed = call.generation < self.generation and rng.random() < 0.8
        if self.kind == "amnesia" and len(self.liars) < self.f:
            assert self.settle(self.has_recovered_from_lost_disk), "a lost disk never recovered"
            self.swap(rng.choice(self.correct).position, LyingServer)
        for node in self.nodes:
            node.crashed |= isinstance(node, LyingClient) and is_silent
        self.expect_progress(liars_remain=True)
        for liar in [it for it in self.liars if it in self.members]:
            liar.crashed = True
            if self.kind == "excess" or rng.random() < 0.5:
                self.swap(liar.position, Server).restart(
                    rng.choice([EMPTY_DISK, EMPTY_DISK._replace(is_joining=False)])
                )
            else:
                self.replace(liar.position)
            self.settle(lambda: self.members[liar.position].is_in_sync())
        self.expect_progress(liars_remain=False)
        self.check_history()
