//! Attacks that need five or six unlucky things in a row, which a storm would bring about once in a million runs.
//!
//! Each holds chosen messages back on a calm network. Who plays which part, and which variant it is, are drawn. The
//! ambushes assert nothing themselves: the usual checks judge them, and the usual storms follow.

use std::time::Duration;

use stonework_map::{Access, BlockId, Generation, Position, ServerId};
use stonework_protocol::member::Standing;
use stonework_protocol::wire::Ask;
use stonework_protocol::{Rank, RunVersion};

use crate::disk::Disk;
use crate::faults::Faults;
use crate::hosts::{Call, Verb};
use crate::liars::writer::Flaws;
use crate::marks::Mark;
use crate::network::{Envelope, Kind, Node};
use crate::world::{Event, World};

/// The correct members, in two camps.
#[derive(Clone)]
struct Cast {
    block: BlockId,
    /// With the liars, these are just enough for a quorum.
    few: Vec<ServerId>,
    rest: Vec<ServerId>,
}

impl World {
    /// It comes first in a run, while the volume is shared and the group is whole.
    pub fn ambush(&mut self, faults: &mut Faults) {
        self.liars.keep_a_straight_face();
        self.marks.note(Mark::Ambush);
        let mut few = self.dice.shuffled(self.correct_members());
        let rest = few.split_off(few.len() - 2 * self.plan.code.faults());
        let cast = Cast { block: self.dice.pick(&self.plan.blocks), few, rest };
        self.note(|_| format!("an ambush begins: the few are {:?}", cast.few));
        if self.dice.chance(0.6) {
            self.call_anew(Access::Shared, Verb::Write, cast.block);
        }
        match self.dice.below(9) {
            0 | 1 => self.lose_a_witness(&cast, faults),
            2 | 3 => self.surface_late(&cast, faults),
            4..7 => self.race_a_write_back(&cast, faults),
            7 => self.roll_all_back(&cast, faults),
            _ => self.replace_behind_a_clients_back(&cast),
        }
        self.release();
        self.pause();
    }

    /// A write is committed at a bare quorum, of which one member forgets it, before or after the others have it. The
    /// next call hears only from that member, the liars and those that the write never reached.
    fn lose_a_witness(&mut self, Cast { block, few, rest }: &Cast, faults: &mut Faults) {
        let (witness, others) = (few[0], few[1..].to_vec());
        let snapshot = self.snapshot(witness);
        if self.dice.chance(0.5) {
            self.crash_server(witness);
            self.start_server(witness);
            self.pause();
        }
        let unreached = if self.dice.chance(0.5) { [&others[..], rest].concat() } else { rest.clone() };
        self.hold(move |it| it.kind == Kind::Commit && it.is_request && unreached.contains(&it.server));
        self.call_anew(Access::Shared, Verb::Write, *block);
        if self.dice.chance(0.4) {
            let (asker, others) = (Node::Server(witness), others.clone());
            self.hold(move |it| it.asker.node == asker && it.kind != Kind::Void && others.contains(&it.server));
        }
        match self.dice.below(5) {
            0 => {}
            1 => self.lose_record(witness, *block, faults),
            2 => self.forget(witness, None, faults),
            _ => self.forget(witness, snapshot, faults),
        }
        self.let_through(|it| it.kind == Kind::Commit && others.contains(&it.server));
        let verb = self.dice.pick(&[Verb::Read, Verb::Read, Verb::Status, Verb::Write]);
        let host = self.add_host(Access::Shared);
        self.hosts[host].skew_ns -= 1 << 40;
        // A write needs more tags than that, but takes its floor from the first answers.
        let (unheard, asker) = (others[usize::from(verb == Verb::Write)..].to_vec(), Node::Host(host));
        self.hold(move |it| {
            it.asker.node == asker && !matches!(it.kind, Kind::Show | Kind::Commit) && unheard.contains(&it.server)
        });
        self.start_call(host, Call::on(verb, *block));
        self.outwait_a_client();
    }

    /// A pending write is handed on to a member, slowly, while others sweep it or lose it. A new holder hears only from
    /// those. Then the liars finish the write, perhaps while the holder is still writing the block back.
    fn surface_late(&mut self, Cast { block, few, rest }: &Cast, faults: &mut Faults) {
        let (receiver, forgetful, variant) = (few[0], few[1], self.dice.below(3));
        let snapshot = self.snapshot(forgetful);
        self.hold(|it| it.is_sweep && !it.is_request);
        let skipped = few.iter().filter(|&&server| server == receiver || variant == 0 && server != forgetful);
        let version = self.lie_to_all_but(*block, &skipped.copied().collect::<Vec<_>>());
        if variant == 1 {
            self.run_for(self.plan.settings.sweep_after + self.plan.settings.tick * 8);
        }
        self.hold(move |it| it.kind == Kind::Fetch && !it.is_request && it.asker.node == Node::Server(receiver));
        self.vouch_as_liar(&version, &[receiver]);
        match variant {
            0 => self.forget(forgetful, snapshot, faults),
            1 => self.let_through(|it| it.is_sweep && few.iter().any(|&one| it.asker.node == Node::Server(one))),
            _ => {}
        }
        let (holder, rest) = (self.take_over(), rest.clone());
        self.hold(move |it| it.asker.node == Node::Host(holder) && it.kind == Kind::Read && rest.contains(&it.server));
        let is_write_back = move |it: &Envelope| it.asker.node == Node::Host(holder) && it.kind == Kind::Prepare;
        let is_slow = self.dice.chance(0.3);
        self.hold(move |it| is_slow && is_write_back(it));
        let verb = self.dice.pick(&[Verb::Read, Verb::Read, Verb::Status]);
        self.start_call(holder, Call::on(verb, *block));
        (0..2).for_each(|_| self.outwait_a_client());
        self.filters.clear();
        self.hold(move |it| is_slow && is_write_back(it));
        self.let_through(|it| !it.is_sweep && !is_write_back(it));
        self.finish_as_liar(&version);
        self.start_call(holder, Call::on(Verb::Read, *block));
        self.pause();
    }

    /// A lying write surfaces at some members after a new holder has read the block, before or after its write-back is
    /// prepared. The holder may die before it commits, and members may sweep the write-back or lose it. A reader looks on.
    fn race_a_write_back(&mut self, Cast { block, few, rest }: &Cast, faults: &mut Faults) {
        let version = self.lie_to_all_but(*block, &[]);
        let (holder, onlooker) = (self.take_over(), self.add_host(Access::ReadOnly));
        let (asker, snapshots) = (Node::Host(holder), few.iter().map(|&it| self.snapshot(it)).collect::<Vec<_>>());
        let unprepared = self.dice.pick(&[[&few[..], rest].concat(), rest[..rest.len() / 2].to_vec(), Vec::new()]);
        self.hold(move |it| it.asker.node == asker && it.kind == Kind::Prepare && unprepared.contains(&it.server));
        let is_commit = move |it: &Envelope| it.asker.node == asker && it.kind == Kind::Commit;
        self.hold(is_commit);
        let call = Call::on(Verb::Read, *block);
        let call = self.dice.pick(&[call.clone(), call.clone(), Call { verb: Verb::Write, half: Some(0), ..call }]);
        self.start_call(holder, call);
        (0..2).for_each(|_| self.outwait_a_client());
        if self.dice.chance(0.5) {
            self.crash_host(holder);
        }
        let spared = self.dice.below(2 * self.plan.code.faults() + 2);
        let spared = self.dice.shuffled(self.correct_members())[..spared].to_vec();
        let accomplice = self.accomplice();
        self.hold(move |it| it.asker.node == accomplice && it.kind == Kind::Commit && spared.contains(&it.server));
        self.liars.second_the_newest();
        self.finish_as_liar(&version);
        match self.dice.below(4) {
            0 => self.run_for(self.plan.settings.sweep_after + self.plan.settings.tick * 8),
            1 => {
                for (&server, snapshot) in few.iter().zip(snapshots) {
                    self.forget(server, snapshot, faults);
                    self.order_check(faults);
                    if !self.run_until(self.plan.unit * 200, |world| world.is_healthy(faults)) {
                        break;
                    }
                }
            }
            _ => {}
        }
        self.start_call(onlooker, Call::on(Verb::Read, *block));
        (0..2).for_each(|_| self.outwait_a_client());
        self.liars.keep_a_straight_face();
        self.filters.clear();
        let is_lost = self.dice.chance(0.3) && !self.hosts[holder].is_alive();
        self.held.retain(|packet| !(is_lost && is_commit(&packet.envelope)));
        self.release();
        (0..2).for_each(|_| self.outwait_a_client());
        self.start_call(onlooker, Call::on(Verb::Read, *block));
    }

    fn finish_as_liar(&mut self, version: &RunVersion) {
        self.vouch_as_liar(version, &self.correct_members());
        self.commit_as_liar(version);
    }

    /// Every member in turn goes back to before a lying write was prepared, and perhaps before a takeover. Then the
    /// write's tags are used, and the old host writes.
    fn roll_all_back(&mut self, Cast { block, few, rest }: &Cast, faults: &mut Faults) {
        let members = [&few[..], rest].concat();
        let snapshots: Vec<_> = members.iter().map(|&server| self.snapshot(server)).collect();
        let old_host = self.add_host(Access::Shared);
        let version = self.lie_to_all_but(*block, &[]);
        if self.dice.chance(0.5) {
            self.take_over();
            self.pause();
        }
        for (server, snapshot) in members.into_iter().zip(snapshots) {
            self.forget(server, snapshot, faults);
            self.order_check(faults);
            if !self.run_until(self.plan.unit * 200, |world| world.is_healthy(faults)) {
                return;
            }
        }
        self.commit_as_liar(&version);
        self.start_call(old_host, Call::on(Verb::Write, *block));
    }

    /// Members that hold a write with no slack are replaced. Either they are dropped as soon as the rules allow, while
    /// the liars serve nothing; or they never hear of it, and a client with the old map hears only from them, the liars
    /// and a member that missed the next write.
    fn replace_behind_a_clients_back(&mut self, Cast { block, few, rest }: &Cast) {
        let (old_host, laggards) = (self.add_host(Access::ReadOnly), few[..self.plan.liars].to_vec());
        self.hold(move |it| matches!(it.kind, Kind::Prepare | Kind::Commit) && laggards.contains(&it.server));
        self.call_anew(Access::Shared, Verb::Write, *block);
        (self.filters, self.held) = (Vec::new(), Vec::new());
        let is_tidy = self.dice.chance(0.5);
        if is_tidy {
            self.liars.withhold_pieces();
        }
        for &leaver in rest.iter().take(2) {
            let (position, newcomer) = (self.position_of(leaver), self.manager.spares[0]);
            self.manager.replace(position, newcomer);
            for member in self.manager.members() {
                self.schedule(Duration::ZERO, Event::Group(member, self.manager.group().clone()));
            }
            let is_whole = |world: &mut Self| {
                if is_tidy {
                    world.manage();
                }
                world.has_reached(newcomer, Standing::Whole)
            };
            if !self.run_until(self.plan.unit * 100, is_whole) {
                return;
            }
            self.manager.newcomer = None;
        }
        let (laggard, informed) = (few[0], few[1..].to_vec());
        self.hold(move |it| it.kind == Kind::Commit && it.server == laggard);
        self.call_anew(Access::Shared, Verb::Write, *block);
        self.hold(move |it| {
            it.asker.node == Node::Host(old_host) && (it.kind == Kind::Refusal || informed.contains(&it.server))
        });
        self.start_call(old_host, Call::on(Verb::Read, *block));
        self.outwait_a_client();
    }

    /// Long enough for a dozen round trips.
    fn pause(&mut self) {
        self.run_for(self.plan.unit * 12);
    }

    /// Long enough for a client to give up on the members that it asked first, and to hear from the others.
    fn outwait_a_client(&mut self) {
        self.run_for(Duration::from_millis(25) + self.plan.unit * 8);
    }

    fn hold(&mut self, is_held: impl Fn(&Envelope) -> bool + 'static) {
        self.filters.push(Box::new(is_held));
    }

    /// Delivers some of the messages that are held now.
    fn let_through(&mut self, is_let_through: impl Fn(&Envelope) -> bool) {
        for packet in self.held.extract_if(.., |packet| is_let_through(&packet.envelope)).collect::<Vec<_>>() {
            self.schedule(Duration::ZERO, Event::Deliver(packet));
        }
        self.run_for(self.plan.unit * 2);
    }

    fn release(&mut self) {
        self.filters.clear();
        self.let_through(|_| true);
    }

    fn call_anew(&mut self, access: Access, verb: Verb, block: BlockId) {
        let host = self.add_host(access);
        self.start_call(host, Call::on(verb, block));
        self.run_for(self.plan.unit * 6);
    }

    fn position_of(&self, server: ServerId) -> Position {
        self.manager.group().position_of(server).expect("the cast are members")
    }

    fn snapshot(&mut self, server: ServerId) -> Option<Disk> {
        self.server(server).disk().map(|disk| disk.snapshot())
    }

    fn forget(&mut self, server: ServerId, snapshot: Option<Disk>, faults: &mut Faults) {
        self.note_loss(server, faults);
        self.swap_disk(server, snapshot);
        self.start_server(server);
        self.schedule(Duration::ZERO, Event::Group(server, self.manager.group().clone()));
        self.pause();
    }

    fn lose_record(&mut self, server: ServerId, block: BlockId, faults: &mut Faults) {
        self.note_loss(server, faults);
        self.ledger.has_lost_data = true;
        self.server(server).disk().into_iter().for_each(|disk| disk.rot_record(block));
        self.scrub(server);
        self.pause();
    }

    fn lie_to_all_but(&mut self, block: BlockId, skipped: &[ServerId]) -> RunVersion {
        let committed = self.correct_members().into_iter().filter_map(|server| self.holding(server, block).0).max();
        let rank = Rank { generation: Generation(1), stamp: committed.map_or(0, |version| version.rank.stamp) + 1 };
        let skipped = skipped.iter().map(|&server| self.position_of(server)).collect();
        let (version, _) = self.lying_write(block, rank, Flaws { skipped, ..Flaws::default() });
        self.run_for(self.plan.unit * 2);
        version
    }

    /// A lying server, whom no takeover fences, if there is one.
    fn accomplice(&self) -> Node {
        let seated = self.liars.servers.iter().find(|&&liar| self.manager.group().position_of(liar).is_some());
        seated.map_or(Node::LyingWriter, |&liar| Node::Server(liar))
    }

    fn vouch_as_liar(&mut self, version: &RunVersion, members: &[ServerId]) {
        let secret = self.lore.secret(version.lock).expect("the lying writer tells its secrets");
        for &member in members {
            let vouch = Ask::Vouch { version: version.clone(), secret };
            self.ask_as_liar(self.accomplice(), member, self.manager.group().epoch, vouch);
        }
        self.run_for(self.plan.unit * 3);
    }

    fn commit_as_liar(&mut self, version: &RunVersion) {
        let group = self.manager.group().clone();
        if self.accomplice() == Node::LyingWriter {
            self.show_lying_pass();
        }
        for member in self.correct_members() {
            let commit = self.commit_with_tags(version.clone(), &group, member, true);
            self.ask_as_liar(self.accomplice(), member, group.epoch, commit);
        }
        self.run_for(self.plan.unit * 2);
    }
}
