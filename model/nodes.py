"""The protocol for one block: correct servers, correct clients' calls, and liars of both kinds.

Cryptography is ideal. A piece is either sound or absent, a tag cannot be forged, and a version can be committed only
once it is in `World.revealed`. Each `world.without(...)` marks a rule, which the mutant of that name leaves out.
"""

import heapq
from collections import defaultdict, namedtuple
from itertools import permutations

# Versions are ordered as tuples. A value is the number of the call that wrote it. A closer's rewrite has timestamp 0.
Version = namedtuple("Version", "generation timestamp value")
# Each answer carries the sender's incarnation, and for each member the oldest one that the sender still believes.
Incarnations = namedtuple("Incarnations", "own oldest_believed")
Report = namedtuple("Report", "committed has_piece highest fence incarnations")
Disk = namedtuple("Disk", "committed held placeholder fence is_joining incarnation")

UNWRITTEN = Version(0, 0, 0)
# An incarnation or a timestamp above all real ones.
NEVER = 10**9
FAST_CLOCK = 10**5
FOREVER = float("inf")
EMPTY_DISK = Disk(UNWRITTEN, (), UNWRITTEN, 0, True, NEVER)


def believed(voters):
    """Counts the answers that can be believed. If one says that the sender of another has restarted since, one of the
    two is wrong, and neither counts.
    """
    voters = dict(voters)
    for a, b in permutations(list(voters), 2):
        if a in voters and b in voters and voters[a].oldest_believed[b] > voters[b].own:
            del voters[a], voters[b]
    return len(voters)


class Node:
    """Anything that sends and receives. A message of kind K is handled by the method on_K, and `tick` is a timeout."""

    crashed = done = False
    generation = position = None  # A correct client has a generation, and a server has a position.

    def __init__(self, world):
        self.world = world
        self.id = len(world.nodes)
        self.slow_link_chance = world.rng.choice([0, 0, 0.1, 0.1, 0.3, 0.7])
        self.served = defaultdict(set)
        self.links = {}
        self.enter(len(world.epochs) - 1)
        world.nodes.append(self)

    def enter(self, epoch):
        """Moves to an epoch. Nothing that was said in one epoch counts in the next."""
        self.epoch = epoch
        self.tags = defaultdict(dict)
        self.reports = {}

    def admits(self, src, epoch, kind):
        """Says whether a message is handled. Only pieces are accepted from another epoch."""
        if epoch > self.epoch:
            self.enter(epoch)
        return epoch == self.epoch or kind in ("fetch", "fetched")

    def send(self, to, *message):
        """Until the network becomes reliable, a message may be lost, and some links are very slow."""
        world = self.world
        rng = self.world.rng
        kind = message[0]
        if world.is_reliable:
            self.choose_slowness(to, kind)
            delay = 1
        elif rng.random() < world.loss_chance * (2 if kind in ("prepare", "commit") else 1):
            return
        else:
            slowness = self.choose_slowness(to, kind)
            is_cut_off = world.cut_off in (self, to) and self is not to
            delay = rng.expovariate(1) * (150 if is_cut_off else slowness)
        heapq.heappush(world.in_flight, (world.now + delay, next(world.clock), self, to, self.epoch, message))

    def choose_slowness(self, to, kind):
        """Each kind of message to each node keeps the slowness that it is first given."""
        rng = self.world.rng
        slowness = rng.choice([8, 60]) if rng.random() < self.slow_link_chance else 1
        return self.links.setdefault((to.id, kind), slowness)

    def broadcast(self, *message):
        """Sends to the members of this node's epoch and, if sources answer such a message, to the sources."""
        sources = self.world.sources if message[0] in ("fetch", "compare", "list") else []
        for server in self.world.epochs[self.epoch] + sources:
            self.send(server, *message)

    def is_member(self, server):
        return self.world.epochs[self.epoch][server.position] is server

    def on_fetched(self, src, version):
        if src in self.world.members or src in self.world.sources:
            self.served[version].add(src.position)

    def on_vouched(self, src, version, tag):
        self.tags[version][src.position] = tag
        if len(self.tags[version]) >= self.world.write_quorum:
            self.broadcast("commit", version, dict(self.tags[version]))


class Server(Node):
    """A correct server. Its disk is synced before each answer.

    It knows nothing of a close but the fence, and it drops a version only when it commits a higher one.
    """

    def __init__(self, world, position):
        super().__init__(world)
        self.committed = UNWRITTEN
        self.held = ()
        self.placeholder = UNWRITTEN
        self.fence = 0
        self.is_joining = False
        self.incarnation = 0
        self.position = position
        self.oldest_believed = [0] * world.n
        self.noticed_at = [0] * world.n
        self.peers_heard = set(range(world.n))
        self.knows_fence = self.caught_up = True
        self.recent = ()
        self.quarantined = ()
        self.old_disks = [self.disk()]
        self.slow_link_chance = self.slow_link_chance / 3

    def enter(self, epoch):
        super().enter(epoch)
        self.at_sources = {}
        self.last_compared = {}

    def disk(self):
        return Disk(self.committed, self.held, self.placeholder, self.fence, self.is_joining, self.incarnation)

    def admits(self, src, epoch, kind):
        if not super().admits(src, epoch, kind):
            return kind in ("prepare", "read", "list", "vouch", "compare") and self.send(src, "newer")
        if not self.is_member(self):
            return kind in ("fetch", "compare", "list")
        return not src.generation or self.honours(src.generation, src.is_reader)

    def honours(self, generation, is_reader=False):
        """Raises the fence to a generation, and says whether a client of that generation may be served."""
        world = self.world
        self.fence = max(self.fence, generation)
        is_fenced = generation < self.fence and not world.without("readers_not_fenced" if is_reader else "no_fence")
        return not is_fenced and (self.knows_fence or world.without("serves_before_fence"))

    def report(self):
        incarnations = Incarnations(
            self.incarnation,
            [
                incarnation if position in self.peers_heard else NEVER
                for position, incarnation in enumerate(self.oldest_believed)
            ],
        )
        return Report(self.committed, self.committed in self.held, self.highest(), self.fence, incarnations)

    def highest(self):
        """Returns the highest version that is committed or pending here, or that a placeholder stands for."""
        return max(self.committed, self.placeholder, *self.held)

    def keep(self, version):
        if version >= self.committed and version not in self.held:
            self.held += (version,)

    def give_tags(self, src, version):
        """A tag is the epoch, the incarnation, and the positions at which it verifies. It cannot be forged."""
        self.send(src, "vouched", version, (self.epoch, self.incarnation, range(self.world.n)))

    def on_prepare(self, src, version):
        if self.honours(version.generation):
            if self.caught_up:
                self.send(src, "rank", self.committed if self.world.without("pending_not_reported") else self.highest())
            self.keep(version)
            self.give_tags(src, version)

    def on_vouch(self, src, version):
        """Vouches for a revealed version. If it lacks the version, it first reconstructs its piece from m others."""
        if self.world.refuses(self, version):
            return
        if len(self.served[version]) >= self.world.m:
            self.keep(version)
        if version in self.held or version < self.committed or version == UNWRITTEN:
            self.give_tags(src, version)
        else:
            self.broadcast("fetch", version)

    def on_commit(self, src, version, tags):
        if version > self.committed:
            valid = [
                position
                for position, (epoch, incarnation, good) in tags.items()
                if epoch == self.epoch
                and self.position in good
                and position in self.peers_heard
                and incarnation >= self.oldest_believed[position]
            ]
            if (
                version not in self.world.revealed
                or len(valid) < self.world.write_quorum
                or self.world.refuses(self, version)
            ):
                return
            self.commit(version)
        if src.generation:
            self.send(src, "committed", version, self.report().incarnations)

    def commit(self, version):
        self.recent = self.recent + self.held
        self.committed = version
        self.held = tuple(it for it in self.held if it >= version)
        if version in self.quarantined:
            self.keep(version)
        self.check_caught_up()

    def on_read(self, src):
        if self.caught_up:
            self.send(src, "report", self.report())

    def on_fetch(self, src, version):
        if version in self.held or (version in self.recent and version < self.committed):
            self.send(src, "fetched", version)

    def on_list(self, src, number):
        since = src.generation - 1 if self.world.without("lists_last_generation") else 0
        self.send(
            src,
            "listed",
            any(it > self.committed and it.generation >= since for it in self.held),
            self.incarnation,
            number,
        )

    def compare(self):
        self.broadcast("compare", self.incarnation, next(self.world.clock))

    def note_incarnation(self, position, incarnation):
        if incarnation > self.oldest_believed[position]:
            self.oldest_believed[position] = incarnation
            self.noticed_at[position] = next(self.world.clock)

    def confirms(self, peer):
        """Says whether it has heard of the peer's start, and has found since that its own commit is not a lone one."""
        since = self.noticed_at[peer.position]
        at_or_above = 1 + sum(at > since and it >= self.committed for at, it in self.last_compared.values())
        has_heard = self.oldest_believed[peer.position] >= peer.incarnation
        return has_heard and self.caught_up and at_or_above >= self.world.m or self.world.without("no_confirmations")

    def on_compare(self, src, incarnation, asked_at):
        """Answers a peer. This one message stands for rejoining, announcing an incarnation, and anti-entropy."""
        if self.is_member(src) and src is not self:
            self.note_incarnation(src.position, incarnation)
            self.send(src, "compared", incarnation, asked_at, self.report(), self.is_joining)

    def on_compared(self, src, incarnation, asked_at, report, is_joining):
        if incarnation < self.incarnation:
            return
        if not self.is_member(src):
            self.at_sources[src.id] = UNWRITTEN if self.world.without("sources_not_asked") else report.committed
        else:
            self.peers_heard.add(src.position)
            self.note_incarnation(src.position, report.incarnations.own if isinstance(src, Server) else 0)
            if not is_joining:
                self.reports.setdefault(src.position, []).append(report)
                self.last_compared[src.position] = asked_at, report.committed
        self.fence = max(self.fence, 0 if self.world.without("fence_not_relearned") else report.fence)
        self.check_caught_up()

    def restart(self, disk=None):
        """Starts a new incarnation, on its own disk or on the given old or empty one."""
        if disk:
            self.oldest_believed = [0] * self.world.n
            self.quarantined = ()
            if disk.incarnation < self.incarnation and not self.world.without(
                "stale_disk_is_believed"
            ):  # Its peers would prove that the disk is stale.
                self.quarantined = disk.held
                disk = EMPTY_DISK
            self.committed, self.held, self.placeholder, self.fence, self.is_joining, _ = disk
        self.incarnation = self.oldest_believed[self.position] = next(self.world.clock)
        self.peers_heard = {self.position}
        self.recent = ()
        self.served = defaultdict(set)
        if self.is_member(self):
            self.knows_fence = self.caught_up = False
            self.enter(self.epoch)
            self.compare()

    def check_caught_up(self):
        world = self.world
        first = [its_reports[0].committed for its_reports in self.reports.values()]
        self.knows_fence |= len(first) >= world.m
        if sum(version <= self.committed for version in first) >= world.m:
            if not self.caught_up and not world.without("no_placeholders"):
                highest = sorted(its_reports[-1].highest for its_reports in self.reports.values())
                self.placeholder = max(self.placeholder, highest[-1 - world.f])
            self.caught_up = True
            self.is_joining = False

    def is_in_sync(self):
        """In sync means that it has caught up, holds its committed version, and m members are at or above that."""
        confirmations = 1 + sum(its_reports[-1].committed >= self.committed for its_reports in self.reports.values())
        is_confirmed = confirmations >= self.world.m or self.world.without("lone_commit_is_in_sync")
        return self.caught_up and (self.committed == UNWRITTEN or self.committed in self.held and is_confirmed)

    def tick(self):
        """Compares with the peers, follows 3f of them upwards, and finishes the versions that only a few have
        committed.
        """
        world = self.world
        self.recent = ()
        self.compare()
        theirs = [its_reports[-1].committed for its_reports in self.reports.values()]
        for version in sorted({*theirs, *self.at_sources.values(), self.committed} & world.revealed):
            if version > self.committed and theirs.count(version) > (
                world.f if world.without("follow_f_plus_1", "drop_when_closed") else 3 * world.f - 1
            ):
                self.commit(version)
            if version >= self.committed and version != UNWRITTEN and not self.is_in_sync():
                self.broadcast("vouch", version)
            elif version > self.committed and not self.caught_up:
                self.broadcast("vouch", version)
        self.held = tuple(it for it in self.held if not world.refuses(self, it))
        self.check_caught_up()


class LyingClient(Node):
    """Commits whatever it can, wherever it likes, with all the tags that any liar has been given."""

    def admits(self, src, epoch, kind):
        self.epoch = epoch
        return True

    def on_vouched(self, src, version, tag):
        world = self.world
        liars_tags = self.world.liars_tags[version, self.epoch]
        liars_tags[src.position] = tag
        for server in (
            world.rng.sample(world.epochs[self.epoch], world.rng.choice([0, 1, 1, 2, world.widest_commit]))
            if len(liars_tags) >= world.write_quorum
            else ()
        ):
            self.send(server, "commit", version, dict(liars_tags))

    def tick(self):
        if (
            self.world.liars_finish_writes
            and (version := self.world.rng.choice(self.world.versions[-3:])) in self.world.revealed
        ):
            self.epoch = len(self.world.epochs) - 1
            self.broadcast("vouch", version)

    def write(self, generation):
        """Uses any timestamp, even the highest, reveals its secret at once, and leaves members out."""
        world = self.world
        rng = self.world.rng
        version = world.new_version(generation, rng.choice([0, 1, 1, 2, 3, NEVER]), self.id)
        world.revealed.add(version)
        self.epoch = rng.choice([self.epoch, rng.randrange(self.epoch + 1)])
        for server in rng.sample(world.epochs[self.epoch], rng.randrange(2, world.n + 1)):
            self.send(server, "prepare", version)


class LyingServer(LyingClient):
    """Stores nothing, vouches for everything, and can also do all that a lying client can."""

    def __init__(self, world, position):
        super().__init__(world)
        self.position = position
        self.slow_link_chance = 0
        self.invention_rate = world.rng.choice([0, 0, 0.1, 0.5])
        self.serves_pieces = world.rng.random() < 0.7
        self.mimics = None

    def report(self):
        """Unless it invents, it repeats what some correct member has committed, and denies all that is pending."""
        world = self.world
        rng = self.world.rng
        committed = (self.mimics or rng.choice(world.correct)).committed
        oldest_believed = [0] * world.n
        if self.invention_rate:
            invented = Version(rng.randrange(world.generation + 2), rng.randrange(1, 99), -1)
            committed = (
                rng.choice([UNWRITTEN, invented, *world.versions[-4:]])
                if rng.random() < self.invention_rate
                else committed
            )
            oldest_believed = [NEVER if rng.random() < self.invention_rate / 8 else 0 for _ in range(world.n)]
        return Report(committed, self.serves_pieces, committed, 0, Incarnations(NEVER, oldest_believed))

    def on_vouch(self, src, version):
        good = (
            self.world.rng.sample(range(self.world.n), 2)
            if self.world.rng.random() < self.invention_rate
            else range(self.world.n)
        )
        self.send(src, "vouched", version, (self.epoch, NEVER, good))

    def on_prepare(self, src, version):
        self.send(src, "rank", self.report().highest)
        self.on_vouch(src, version)

    def on_commit(self, src, version, _tags):
        self.send(src, "committed", version, self.report().incarnations)

    def on_read(self, src):
        self.send(src, "report", self.report())

    def on_fetch(self, src, version):
        if self.serves_pieces:
            self.send(src, "fetched", version)

    def on_list(self, src, number):
        self.send(
            src,
            "listed",
            self.world.rng.random() < self.invention_rate / 4,
            self.world.rng.random() < self.invention_rate / 2,
            number,
        )

    def on_compare(self, src, incarnation, asked_at):
        self.send(src, "compared", incarnation, asked_at, self.report(), False)


class Operation(Node):
    """One call by a correct client."""

    is_reader = False

    def __init__(self, world, generation):
        super().__init__(world)
        self.generation = generation
        self.began = next(world.clock)
        self.has_timed_out = False

    def enter(self, epoch):
        super().enter(epoch)
        self.reached = {}

    def complete(self, version):
        """Says whether m members that can be believed are at or above a version."""
        voters = {position: incarnations for position, (at, incarnations) in self.reached.items() if at >= version}
        return len(voters) >= self.world.m and believed(voters) >= self.world.m

    def on_committed(self, src, version, incarnations):
        self.reached[src.position] = version, incarnations

    def advance(self):
        """Is called after each message, and ends the call if it can."""
        pass


class Write(Operation):
    """Prepare, and then Commit. A sharer's clock may be fast, and it prepares again if it is not above the floor."""

    def __init__(self, world, generation, rewrites=None):
        self.ended = FOREVER
        self.rewrites = rewrites
        self.is_sharer = world.writers[generation] == "sharers" and not rewrites
        self.is_revealed = False
        super().__init__(world, generation)
        self.revealed_before = set(world.revealed)
        timestamp = self.began + (self.is_sharer and not world.is_reliable and world.rng.choice([0, 0, FAST_CLOCK]))
        self.version = world.new_version(generation, *((0, rewrites.value) if rewrites else (timestamp, self.id)))
        is_partial = not world.is_reliable and world.rng.random() < world.client_death_chance / 3
        for server in world.rng.sample(
            world.members, world.rng.randrange(world.f + 1, world.n) if is_partial else world.n
        ):
            self.send(server, "prepare", self.version)
        if is_partial and world.rng.random() < 0.5:
            world.kill(generation)

    def enter(self, epoch):
        super().enter(epoch)
        self.ranks = {}

    def on_rank(self, src, highest):
        """Keeps each member's first report. One of this write's own attempts hides only what is below that."""
        self.ranks.setdefault(src.position, UNWRITTEN if highest.value == self.id else highest)
        if self.is_sharer and not self.is_revealed:
            self.commit_if_durable()

    def is_above_floor(self):
        """Says whether the attempt is above the m-th lowest report. If f+1 reports say that it is not, makes another."""
        world = self.world
        ranks = sorted(self.ranks.values())
        if len(ranks) < world.m or self.version > (floor := ranks[world.m - 1]):
            return len(ranks) >= world.m
        if sum(it >= floor for it in ranks) > world.f and floor.generation == self.generation:
            self.version = world.new_version(self.generation, floor.timestamp + 1, self.id)
            self.broadcast("prepare", self.version)
        return False

    def on_vouched(self, src, version, tag):
        self.tags[version][src.position] = tag
        self.commit_if_durable()

    def commit_if_durable(self):
        world = self.world
        if self.is_sharer and not self.is_revealed and not self.is_above_floor():
            return
        version = self.version
        if len(self.tags[version]) >= world.write_quorum and not self.crashed:
            self.is_revealed = True
            world.revealed.add(version)
            self.crashed = world.rng.random() < world.client_death_chance / 2 and not world.is_reliable
            for server in world.rng.sample(
                world.epochs[self.epoch], world.rng.choice([0, 1, 1, 2, 3]) if self.crashed else world.n
            ):
                self.send(server, "commit", version, dict(self.tags[version]))
        if self.crashed:
            world.kill(self.generation)

    def advance(self):
        if self.complete(self.version):
            self.done = True
            self.ended = next(self.world.clock)
            self.world.check_outranks_dead_writes(self)
            if self.rewrites:
                self.world.has_closed(self.generation)

    def tick(self):
        self.broadcast("prepare", self.version)


class Read(Operation):
    """A read by a reader, a holder or a closer. A closer goes on to write the same value again."""

    def __init__(self, world, generation, role):
        super().__init__(world, generation)
        self.role = role
        self.is_reader = role == "reader"
        self.candidates = set()
        self.finishing = set()
        for server in world.rng.sample(world.members, world.rng.choice([world.m, world.write_quorum, world.n])):
            self.send(server, "read")

    def on_report(self, src, report):
        self.reports.setdefault(src.position, []).append(report)
        self.candidates.update({report.committed} & self.world.revealed)
        if report.has_piece:
            self.on_fetched(src, report.committed)
        self.on_committed(src, report.committed, report.incarnations)

    def advance(self):
        """Returns a version at or above the floor, once m members have served it and m are at or above it."""
        world = self.world
        first = sorted(its_reports[0].committed for its_reports in self.reports.values())
        if len(first) < world.m:
            return
        floor = first[world.m - 1]
        for version in sorted(
            it for it in self.candidates if it >= floor and (it == UNWRITTEN or len(self.served[it]) >= world.m)
        ):
            if self.complete(version):
                return self.deliver(version)
            if version in world.revealed and version not in self.finishing and (version == floor or self.has_timed_out):
                self.finishing.add(version)
                self.broadcast("vouch", version)

    def deliver(self, version):
        world = self.world
        self.done = True
        assert version in world.versions, "a read returned a block that nobody wrote"
        if self.role == "closer":
            world.coverage.add("rewrite")
            return Write(world, self.generation, rewrites=version)
        if (
            self.role == "holder"
            and world.generation_of[version.value] < self.generation
            and version.generation <= self.generation
        ):
            assert (
                world.first_read_by_holder.setdefault(self.generation, version.value) == version.value
            ), "a block changed under its holder"
        world.reads.append((version, self.began, next(world.clock)))

    def tick(self):
        self.finishing = set()
        self.has_timed_out = self.world.is_reliable or self.world.rng.random() < 0.3
        self.broadcast("read")
        for version in sorted(it for it in self.candidates if len(self.served[it]) < self.world.m):
            self.broadcast("fetch", version)


class Close(Operation):
    """Fences the older generations, and asks twice for pending versions. If anyone lists the block, it is rewritten."""

    def __init__(self, world, generation):
        super().__init__(world, generation)
        self.listed_by = set()
        committed = sorted(it.committed for it in world.correct)
        world.coverage |= {"lone commit at a close"} if committed[-1] > committed[-2] else set()
        self.broadcast("list", None)

    def enter(self, epoch):
        super().enter(epoch)
        self.incarnations = {}
        self.second_rounds = []

    def are_enough(self, servers):
        """A round of lists needs m+f members, and all but f of the sources."""
        world = self.world
        unheard = [it for it in self.world.sources if it not in servers and not self.is_member(it)]
        are_members_enough = sum(map(self.is_member, servers)) >= (
            world.m if world.without("m_lists") else world.write_quorum
        )
        return are_members_enough and (len(unheard) <= world.f or world.without("sources_not_listed"))

    def on_listed(self, src, has_pending, incarnation, number):
        world = self.world
        is_new = src not in self.incarnations
        self.incarnations[src] = incarnation
        self.listed_by |= {src.id} if has_pending else set()
        before, again = self.second_rounds[number] if number is not None else ({}, [])
        if src in before and src not in again and (before[src] == incarnation or world.without("any_incarnation")):
            again.append(src)
        if self.are_enough(self.incarnations if world.without("one_list") else again):
            self.done = True
            if len(self.listed_by) > world.f * world.without("f_plus_1_must_list") and not world.without("no_rewrite"):
                Read(world, self.generation, "closer")
            else:
                world.has_closed(self.generation)
        elif is_new and self.are_enough(self.incarnations):
            self.tick()

    def tick(self):
        if self.are_enough(self.incarnations):
            self.second_rounds.append((dict(self.incarnations), []))
        self.broadcast("list", len(self.second_rounds) - 1 if self.second_rounds else None)
