//! A dead write must not escape a close, whatever moves and lost disks come before and after it.
//!
//! Each story plants a write that a few members commit, and then mixes moves, returning servers,
//! dormant and dropped sources, new keys, broken links and one damaged disk at a time. The liars begin
//! at the close. The simulator's check of the disks judges whether the block could still change.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use stonework_lab_sim::story::{Access, Disk, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Incarnation, RunVersion};

use crate::losses_after_recovery::Choices;

const SECOND: Duration = Duration::from_secs(1);
const SPARES: u32 = 4;

struct Story {
    group: Group,
    choices: Choices,
    f: usize,
    dead: RunVersion,
    copies: Vec<(u32, Disk)>,
    /// The server that has lost data, and has yet to say that it is in sync.
    damaged: Option<u32>,
    /// The member that has yet to get in sync after its move.
    joiner: Option<u32>,
    liars: Vec<u32>,
}

impl Story {
    fn members(&self) -> Vec<u32> {
        let record = self.group.record();
        Vec::from_iter(record.members.iter().map(|it| it.endpoint.server.0))
    }

    fn sources(&self) -> Vec<u32> {
        let record = self.group.record();
        Vec::from_iter(record.sources.iter().map(|it| it.endpoint.server.0))
    }

    fn correct_member(&mut self) -> u32 {
        let mut members = self.members();
        members.retain(|it| !self.liars.contains(it));
        self.choices.some_of(&members, 1)[0]
    }

    /// The members that the manager takes to be in sync.
    fn in_sync(&mut self) -> Vec<u32> {
        let mut members = self.members();
        members.retain(|&it| self.liars.contains(&it) || self.group.lacks_nothing(it));
        members
    }

    fn pass_time(&mut self) {
        let span = [SECOND / 50, SECOND, 3 * SECOND, 3 * SECOND][self.choices.below(4)];
        self.group.wait(span);
        self.damaged.take_if(|it| self.group.is_in_sync(*it));
        self.joiner.take_if(|it| self.group.lacks_nothing(*it));
    }

    /// The servers that have committed the write mostly stay away, so that nobody finishes it.
    fn break_links(&mut self) {
        self.group.heal();
        let dead = self.dead.versions().next().map(|it| it.1);
        for server in [self.members(), self.sources()].concat() {
            let has_committed = self.group.committed(server) == dead;
            if self.choices.below(16) < if has_committed { 15 } else { 1 } {
                self.group.silence(server);
            }
        }
    }

    fn make_a_move(&mut self) {
        let (members, sources) = (self.members(), self.sources());
        let dead = self.dead.versions().next().map(|it| it.1);
        let mut leaver = self.correct_member();
        for _ in 0..self.choices.below(8) {
            if self.group.committed(leaver) != dead {
                leaver = self.correct_member();
            }
        }
        let leaver = self.joiner.unwrap_or(leaver);
        let mut others = Vec::from_iter(0..members.len() as u32 + SPARES);
        others.retain(|it| !members.contains(it));
        let target = self.choices.some_of(&others, 1)[0];
        if self.damaged == Some(leaver) || self.liars.contains(&leaver) {
            return;
        }

        if sources.contains(&target) {
            let staying = Vec::from_iter(members.iter().copied().filter(|&it| it != leaver));
            let in_sync = self.in_sync();
            if !staying.iter().all(|it| in_sync.contains(it)) {
                return;
            }
            self.group.order_sync_check();
            self.group.wait(2 * SECOND);
            let has_passed = |&it: &u32| {
                self.liars.contains(&it)
                    || self.group.has_passed_sync_check(it) && self.group.lacks_nothing(it)
            };
            if !staying.iter().all(has_passed) {
                return;
            }
            if sources.len() > self.f {
                self.group.make_sources_dormant();
            }
        }
        let position = self.group.record().position_of(ServerId(leaver)).unwrap();
        self.group.begin_further_move(position, target);
        self.joiner = Some(target);
    }

    fn damage_a_disk(&mut self) {
        let server = self.correct_member();
        if self.damaged.is_some() || !self.liars.is_empty() {
            return;
        }
        self.damaged = Some(server);
        let now = self.group.snapshot(server);
        let own = Vec::from_iter(self.copies.iter().filter(|it| it.0 == server));
        match own.get(self.choices.below(own.len() + 2)) {
            Some((_, copy)) => self.group.swap_disk(server, Some(copy.clone())),
            None if self.choices.below(2) == 0 => self.group.swap_disk(server, None),
            None => self.group.rot_noncurrent_pieces(server),
        }
        self.copies.push((server, now));
    }

    fn step(&mut self) {
        let (server, width) = (self.correct_member(), self.members().len());
        let client = self.group.ephemeral(Access::ReadOnly);
        let has_sources = !self.sources().is_empty();
        match self.choices.below(20) {
            0..=6 => self.make_a_move(),
            7..=10 => self.damage_a_disk(),
            11 if has_sources && self.in_sync().len() >= width - self.f => {
                self.group.make_sources_dormant()
            }
            12 if has_sources && self.in_sync().len() == width => self.group.drop_sources(),
            13 => self.group.restart_cleanly(server),
            14 if self.group.record().epoch.0 < 3 => {
                self.group.change_key(server);
                self.group.restart_cleanly(server);
            }
            15 => {
                _ = self
                    .group
                    .try_to_ask(&client, server, self.group.vouch(&self.dead))
            }
            16 => self.group.send_lying_commits(&self.dead, &[server]),
            17 => self.break_links(),
            _ => {}
        }
        self.pass_time();
    }

    fn close(&mut self) {
        self.group.heal();
        if self.damaged.is_none() && self.choices.below(4) > 0 {
            let mut members = self.members();
            members.retain(|&it| Some(it) != self.joiner);
            self.liars = self.choices.some_of(&members, self.f);
        }
        for &liar in &self.liars {
            self.group.play(liar, |request| {
                let nothing = ResponseBody::Pending {
                    incarnation: Incarnation(1),
                    blocks: Vec::new(),
                    has_handed_over: true,
                    compared_starts: Vec::new(),
                };
                let is_asked = matches!(request.body, RequestBody::ListPending { .. });
                Vec::from_iter(is_asked.then_some((request.id, nothing)))
            });
        }

        // The closer misses the servers that would list the write, as far as it may.
        let mut listers = [self.members(), self.sources()].concat();
        listers.retain(|&it| !self.liars.contains(&it) && self.group.pieces(it) > 1);
        let unheard = Rc::new(RefCell::new(self.choices.some_of(&listers, listers.len())));
        let still = unheard.clone();
        self.group.lose(move |it| match it.kind {
            Kind::ListPending => still.borrow().contains(&it.server.0),
            Kind::Vouch => matches!(it.requester.node, Node::Server(_)),
            _ => false,
        });
        let holder = self.group.attach(Access::Exclusive);
        self.group.wait(SECOND / 5);
        while !self.group.has_closed_generation(holder) && unheard.borrow_mut().pop().is_some() {
            self.group.wait(SECOND);
        }
        self.group.heal();
    }
}

fn play(code: &str, f: usize, number: u64) {
    let mut choices = Choices(number);
    let mut group = Group::with_spares(code, SPARES as usize);
    let members = Vec::from_iter(0..group.record().members.len() as u32);
    group.write();
    group.wait(SECOND);
    let copies = Vec::from_iter(members.iter().map(|&it| (it, group.snapshot(it))));

    let [skipped, committers] = [
        [f, f, f, 2 * f, 3 * f][choices.below(5)],
        choices.below(2 * f + 1),
    ];
    let servers = choices.some_of(&members, skipped + committers);
    let flaws = Flaws {
        skipped: servers[..skipped].iter().map(|&it| it as u8).collect(),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(1), flaws);
    group.send_lying_commits(&dead, &servers[skipped..]);
    group.wait(SECOND / 100);

    let mut story = Story {
        group,
        choices,
        f,
        dead,
        copies,
        damaged: None,
        joiner: None,
        liars: Vec::new(),
    };
    story.break_links();
    println!("story {number}");
    (0..story.choices.below(12)).for_each(|_| story.step());
    story.close();
    (0..story.choices.below(10)).for_each(|_| story.step());
}

#[test]
fn no_dead_write_escapes_at_4_2() {
    (0..1000).for_each(|number| play("4+2", 1, number));
}

#[test]
fn nor_at_8_4() {
    (0..100).for_each(|number| play("8+4", 2, number));
}
