"""Schedules that random search seldom finds, because they need several rare events in one order."""

from itertools import product

from nodes import EMPTY_DISK, FAST_CLOCK, NEVER, LyingServer, Node, Operation, Read, Write
from world import World


class Story(World):
    """Fixed schedules at 4+2, each named after the mutant that it catches.

    Each begins with an acknowledged write of A. Member 5 lies, except in the stories of the kind `amnesia`.
    """

    def __init__(self, mutant, story):
        kinds = dict(
            any_incarnation="amnesia",
            stale_disk_is_believed="amnesia",
            follow_f_plus_1="amnesia",
            no_confirmations="amnesia",
            own_disk_returns="excess",
            drop_when_closed="excess",
        )
        super().__init__(0, 4, 1, mutant, kinds.get(story, "plain"))
        self.is_reliable = True
        self.writers[1] = "holder"
        for liar in self.liars:
            liar.invention_rate = 0
            liar.serves_pieces = True
            liar.mimics = self.members[4]
        Write(self, 1)
        self.deliver_all()
        getattr(self, story)()
        assert self.settle(
            lambda: all(call.generation < self.generation for call in self.calls())
        ), "a call never ended"
        Read(self, self.generation, "holder" if self.generation in self.closed else "reader")
        assert self.settle(
            lambda: all(call.generation < self.generation for call in self.calls())
        ), "a read never ended"
        self.check_history()

    def deliver_all(self, is_held=lambda src, dst, kind: False, ticks=()):
        """Delivers every message, and all that follow from it, but those that are held."""
        held = []
        for node in [None, *ticks]:
            node and node.tick()
            while self.in_flight:
                held += [it for it in self.in_flight if is_held(it[2], it[3], it[5][0])]
                self.in_flight = sorted(
                    (self.now, *it[1:]) for it in self.in_flight if not is_held(it[2], it[3], it[5][0])
                )
                self.run_for(0)
        self.in_flight = sorted(held)

    def dead_write(self, positions, commit_at=(), skew=0):
        """Plays a write whose client dies, once it is prepared at `positions` and committed at `commit_at`."""
        version = self.new_version(1, next(self.clock) + skew, Node(self).id)
        self.nodes[-1].crashed = True
        self.revealed.add(version)
        for position in positions:
            self.members[position].on_prepare(self.nodes[-1], version)
        self.commit_at(version, commit_at)
        return version

    def commit_at(self, version, positions):
        tags = {
            it.position: (it.epoch, getattr(it, "incarnation", NEVER), range(6))
            for it in self.members
            if version in getattr(it, "held", [version])
        }
        for position in positions:
            self.members[position].on_commit(self.nodes[version.value], version, tags)
            assert self.members[position].committed == version, "the story has not reached the state that it is about"

    def wipe(self, position, is_held=lambda *_: False, disk=EMPTY_DISK):
        self.lose_disk(server := self.members[position], disk)
        self.deliver_all(is_held, [server] * 4)
        assert server.is_in_sync(), "the story has not reached the state that it is about"

    def readers_during_close(self):
        """The closer reads A. B surfaces, and a reader sees it. Then the rewrite of A lands."""
        b = self.dead_write([0, 1, 2, 3, 4])
        self.take_over("holder")
        self.deliver_all(is_rewrite := lambda src, dst, kind: kind == "prepare", self.calls()[-1:] * 2)
        self.deliver_all(is_rewrite, self.calls() * 2)
        self.commit_at(b, range(5))
        self.deliver_all(is_rewrite, [Read(self, self.read_grants()[-1], "reader")])

    def one_list(self):
        """Member 3 says that nothing is pending, and then reconstructs B. Members 0 and 1 commit B, and then say the
        same.
        """
        b = self.dead_write([0, 1, 2])
        self.take_over("holder")
        for _ in range(2):
            self.members[3].on_vouch(self.nodes[b.value], b)
            self.deliver_all(lambda src, dst, kind: kind == "list" and dst.position < 3)
        self.commit_at(b, [0, 1])
        self.deliver_all(lambda src, dst, kind: dst.position == 2)

    def m_lists(self):
        self.dead_write([0, 1, 2, 3], commit_at=[0, 1])
        self.take_over("holder")
        self.deliver_all(lambda src, dst, kind: dst.position in (2, 3))

    def any_incarnation(self):
        """Each member in turn answers, and loses its disk before the next has heard of the fence."""
        self.take_over("holder")
        for position in [*range(5)] * 2:
            self.deliver_all(lambda src, dst, kind: kind == "list" and dst.position != position)
            self.wipe(position, lambda src, dst, kind: kind == "list")

    def sources_not_listed(self):
        """B is at two sources, a slow member and the liar."""
        self.dead_write([0, 1, 2])
        for position in (0, 1):
            self.replace(position)
            self.deliver_all(ticks=[self.joiner] * 4)
        self.take_over("holder")
        self.deliver_all(lambda src, dst, kind: dst.position == 2 or dst in self.sources)

    def stale_disk_is_believed(self):
        """Three of B's four holders run on empty disks, in turn. The close misses the fourth. Then the disks come
        back.
        """
        self.dead_write([0, 1, 2, 3])
        disks = [self.members[position].disk() for position in range(3)]
        for position in range(3):
            self.wipe(position)
        self.take_over("holder")
        self.deliver_all(lambda src, dst, kind: kind == "list" and dst.position == 3)
        for position in range(3):
            self.wipe(position, disk=disks[position])

    def follow_f_plus_1(self):
        """Member 0 commits B and is cut off, while two disks are lost in turn. Later a liar confirms B."""
        self.dead_write([0, 1, 2, 3, 4], commit_at=[0])
        for position in (1, 2):
            self.wipe(position, lambda src, dst, kind: dst.position == 0)
        self.confirm_and_fall_silent(self.swap(5, LyingServer))

    def confirm_and_fall_silent(self, liar):
        liar.invention_rate = 0
        liar.serves_pieces = False
        liar.mimics = self.members[0]
        self.deliver_all(ticks=self.correct * 3)
        liar.crashed = True

    def drop_when_closed(self):
        """Member 0 commits B. A liar says that it has closed, so the others drop B. Another confirms B, and all drop
        A.
        """
        self.dead_write([0, 1, 2, 3], commit_at=[0])
        self.take_over("liar")
        self.deliver_all(ticks=[Read(self, 2, "reader")], is_held=lambda src, dst, kind: kind == "vouch")
        self.confirm_and_fall_silent(self.liars[0])

    def sources_not_asked(self):
        """B is committed at member 1. C is committed at member 0 alone, which drops B and is then replaced."""
        self.commit_at(self.dead_write([0, 1, 2, 3]), [1])
        self.dead_write([0, 1, 2, 3], commit_at=[0])
        self.liars[0].crashed = True
        self.replace(0)
        assert self.settle(self.is_healthy), "a member never got in sync"

    def no_confirmations(self):
        """Member 3 commits B. Two of B's five holders lose their disks, the second as soon as the first has recovered."""
        self.dead_write([0, 1, 2, 3, 4], commit_at=[3])
        self.wipe(0, lambda src, dst, kind: dst.position == 3)
        assert self.settle(self.has_recovered_from_lost_disk), "the story has not reached the state that it is about"
        self.wipe(1)

    def write_without_hearing(self, positions):
        """A sharer writes, and hears these members only when it has the others' reports."""
        self.writers[1] = "sharers"
        Write(self, 1)
        self.deliver_all(lambda src, dst, kind: kind == "prepare" and dst.position in positions)
        self.deliver_all(ticks=self.calls())

    def pending_not_reported(self):
        """B, from a fast clock, is revealed and committed nowhere. Then another sharer writes."""
        self.dead_write([0, 1, 2, 3], skew=FAST_CLOCK)
        self.write_without_hearing([2, 3])

    def no_placeholders(self):
        """The same, but two of B's holders are replaced first, and stay as sources."""
        self.dead_write([0, 1, 2, 3], skew=FAST_CLOCK)
        for position in (0, 1):
            self.replace(position)
            self.deliver_all(ticks=[self.joiner] * 4)
        self.write_without_hearing([2, 3])

    def own_disk_returns(self):
        """B is committed at member 0 alone, which runs on an empty disk and then on its own. A liar confirms B."""
        self.dead_write([0, 1, 2, 3], commit_at=[0])
        disk = self.members[0].disk()
        self.wipe(0)
        self.wipe(0, disk=disk)
        self.confirm_and_fall_silent(self.liars[0])

    def close_beside_silent_member(self):
        """A write reached three members, another restarts, and one is silent. The close must end all the same."""
        self.dead_write([0, 1, 2])
        self.liars[0].crashed = True
        self.members[4].restart()
        self.take_over("holder")
        assert self.settle(lambda: 2 in self.closed), "a close never ended"


class ScriptedAttack(Story):
    """Random stories that are aimed at the close.

    Dead writes reach just enough or just too few servers, and are reconstructed and committed between the
    close's answers.
    """

    def __init__(self, *arguments):
        World.__init__(self, *arguments)
        self.is_reliable = True
        self.writers[1] = "holder"
        self.dead_writes = []
        self.away = []
        self.slow = []
        Write(self, 1)
        self.deliver_all(ticks=self.calls() * 2)

    def deliver_to(self, ticks=(), hears=()):
        """Delivers the messages between members that are not away, and those from clients to the servers in `hears`."""
        is_lost = (
            lambda src, dst: src is not dst
            and None not in (src.position, dst.position)
            and (src in self.away or dst in self.away)
        )
        self.deliver_all(
            lambda src, dst, kind: is_lost(src, dst) or isinstance(src, Operation) and dst not in hears, ticks
        )
        self.in_flight = [it for it in self.in_flight if not is_lost(it[2], it[3])]

    def collect_tags(self):
        for version, it in product(self.dead_writes, self.members):
            if it in self.liars or version in it.held or version < it.committed:
                epoch = len(self.epochs) - 1 if it in self.liars else it.epoch
                self.liars_tags[version, epoch][it.position] = epoch, getattr(it, "incarnation", NEVER), range(self.n)

    def run(self):
        rng = self.rng
        m = self.m
        f = self.f
        some = lambda servers, *counts: rng.sample(servers, min(len(servers), rng.choice(counts)))
        moves = {"plain": [], "move": ["replace"]}.get(self.kind, ["lose", "lose"]) + [
            "reconstruct",
            "commit",
            "commit",
            "tick",
            "partition",
            "restart",
        ]
        script = [
            "dead write",
            "partition",
            *rng.choices([*moves, "dead write"], k=rng.randrange(8)),
            "close",
            "partition",
        ]
        for move in script + rng.choices(
            [*moves, "dead write", "close", "call"] + ["answer"] * rng.choice([3, 8, 20]), k=rng.randrange(30)
        ):
            server = rng.choice(self.correct)
            version = rng.choice(self.dead_writes[-2:] or [None])
            if move == "dead write":
                self.dead_writes.append(self.new_version(1, next(self.clock), (host := Node(self)).id))
                host.crashed = True
                self.revealed.add(self.dead_writes[-1])
                for it in some(self.correct, m - 2 * f, m - f, m - f, m, m, m + f):
                    it.on_prepare(host, self.dead_writes[-1])
            elif move == "reconstruct":
                for it in some(self.correct, 1, f + 1) * 2:
                    it.on_vouch(self.nodes[version.value], version)
                    self.deliver_to()
            elif move == "commit":
                for it in some(
                    rng.choice([self.correct, [it for it in self.correct if version in it.held]]), 1, f + 1, 2 * f
                ):
                    it.on_commit(self.nodes[version.value], version, self.liars_tags[version, it.epoch])
            elif move == "partition":
                self.away = some(self.correct, 0, f, f, 2 * f - 1)
                self.slow = some([it for it in self.correct if version in it.held or rng.random() < 0.3], f, f, 2 * f)
                for liar in self.liars:
                    liar.mimics = rng.choice(self.correct)
            elif move == "close" and (self.generation == 1 or rng.random() < 0.3):
                self.take_over(rng.choice(["holder"] * 5 + ["sharers", "liar"]))
            elif move == "answer":
                awake = [it for it in self.members + self.sources[rng.randrange(3) :] if it not in self.slow]
                self.deliver_to(some(self.calls(), 0, 0, 1), hears=some(awake, 1, 2, m, 99))
            elif move == "call":
                self.start_a_call()
            elif move == "tick":
                self.deliver_to(some(self.correct, 1, 1, 99) * rng.choice([1, 3]))
            elif move == "restart":
                server.restart()
                self.deliver_to()
            elif (
                move == "lose"
                and (self.kind == "excess" or len(self.liars) < f)
                and self.has_recovered_from_lost_disk()
            ):
                server.old_disks.append(server.disk())
                self.lose_disk(server, rng.choice([EMPTY_DISK, *server.old_disks[:1], *server.old_disks[:-1]]))
                self.deliver_to([server] * rng.choice([0, 4, 4]))
            elif move == "replace" and (len(self.epochs) == 1 or self.joiner.is_in_sync()):
                self.replace(rng.randrange(self.n))
                self.deliver_to([self.joiner] * rng.choice([0, 4, 4]))
            self.collect_tags()
            self.check_invariants()
        self.end()
