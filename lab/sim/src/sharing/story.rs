//! The steps of stories about shared mode. Members are named by their servers, as in other stories.

use std::ops::Range;

use stonework_map::{Position, ServerId};
use stonework_volume::Role;
use stonework_wire::{Announcement, Ask, EntryName, Named, Sectors};

use super::FalseWrite;
use crate::{Action, Call, NodeId, Servers, Story, Verdict};

impl crate::World {
    /// Puts a host's wall clock ahead of all others by so much.
    pub fn skew_clock(&mut self, node: NodeId, lead: std::time::Duration) -> Option<()> {
        let clock = self.now + lead;
        self.turn(node, |it| it.driver.context().set_wall_clock(clock))
    }
}

impl Story {
    /// Attaches the volume to one more host, and tells the others.
    pub fn join(&mut self, role: Role) -> NodeId {
        let node = self.world.join(role).expect("a manager is up");
        self.step(Action::Notify);
        node
    }

    /// Attaches the volume to so many writers, and waits until they all have a log with room.
    pub fn writers<const N: usize>(&mut self) -> [NodeId; N] {
        let nodes = [(); N].map(|()| self.world.join(Role::Sharer).expect("a manager is up"));
        self.step(Action::Notify);
        for node in nodes {
            self.ready(node);
        }
        self.step(Action::Notify);
        nodes
    }

    /// Waits until the host's requests need no manager.
    pub fn ready(&mut self, node: NodeId) {
        let handle = self.world.handle_of(node).expect("the host has a handle");
        self.world.turn(node, |_| drop(handle.ready()));
        self.wait(1);
    }

    /// Gives one host the manager's news.
    pub fn tell_only(&mut self, node: NodeId) {
        let handle = self.world.handle_of(node).expect("the host has a handle");
        let credentials = self
            .world
            .credentials_of(self.world.nodes[&node].attachment.expect("it is a host"));
        (self.world).turn(node, |_| {
            handle.update(credentials.expect("a manager is up"))
        });
        self.then(());
    }

    /// Has the holder that a host's handle runs begin a commit.
    pub fn commit_by_handle(&mut self, node: NodeId) {
        let holder = self.world.handle_of(node).and_then(|it| it.holder());
        let commit = holder.expect("the host holds the volume").commit();
        (self.world).turn(node, |node| node.driver.context().spawn(commit).detach());
        self.then(());
    }

    /// Attaches the volume to a lying host, beside the others.
    pub fn join_lying(&mut self, role: Role) -> NodeId {
        self.world.join_lying(role).expect("a manager is up")
    }

    /// Ends a host's attachment, and lets the manager do what follows from that.
    pub fn detach(&mut self, node: NodeId) {
        self.world.detach(node);
        (0..3).for_each(|_| self.step(Action::Notify));
    }

    /// Kills a host without detaching it, as a cluster file system does. Its writes have taken effect by now, or
    /// never will.
    pub fn power_off(&mut self, node: NodeId) {
        self.world.kill(node);
        (self.world.judge.borrow_mut().history).end_attempts(|it| it == node);
    }

    /// Has a lying sharer send an entry.
    pub fn write_falsely(&mut self, liar: NodeId, write: FalseWrite) {
        (self.world.write_falsely(liar, write)).expect("the host is a liar");
        self.then(());
    }

    /// Has a lying sharer tell these members of a write with this number, which it never sends.
    pub fn announce_falsely(
        &mut self,
        liar: NodeId,
        sectors: Range<u64>,
        number: u64,
        members: impl Servers,
    ) {
        let (name, Range { start, end }) = (
            EntryName {
                number,
                ..Default::default()
            },
            sectors,
        );
        let sectors = Sectors {
            start,
            end,
            is_trim: false,
        };
        let ask = Ask::Announce(Announcement {
            writer: start,
            serial: number,
            named: Named { name, sectors },
        });
        let (positions, asks) = (self.positions(members), vec![(ask, Default::default())]);
        (self.world.ask_falsely(liar, &positions, asks)).expect("the host is a liar");
        self.then(());
    }

    /// A promise is broken if the call has succeeded.
    pub fn must_not_succeed(&mut self, call: Call) {
        if call.is_done() {
            let evidence = "a host that has no right to is served".into();
            (self.world.judge.borrow_mut()).convict(Verdict::Wrong, evidence);
        }
    }

    /// The positions that these servers have in the newest log.
    pub fn positions(&self, servers: impl Servers) -> Vec<Position> {
        let position =
            |server: ServerId| self.record().log.seat_of(server).expect("it is a member").0;
        servers.ids().into_iter().map(position).collect()
    }
}
