//! Checks that a write which was never acknowledged does not take effect too late.
//!
//! Linearizability lets such a write take effect at any time. Two promises set it an end.
//!
//! - Once m members have fenced its generation, no read that begins may return an older value and
//!   be followed by that write. That is when `volume detach` returns.
//! - Once its holder has died, the same holds for the reads of a standby.

use std::collections::{BTreeMap, BTreeSet};

use stonework_lab_history::{Action, NEVER};
use stonework_map::{BlockId, Generation};
use stonework_protocol::RunVersion;
use stonework_protocol::storage::Storage;

use super::history::first_violation;
use super::{HistoryEntry, Violation};
use crate::network::Node;
use crate::world::World;

/// The times are those of [`CheckerState::tick`](super::CheckerState::tick).
#[derive(Default)]
pub struct DeadWrites {
    /// When a call began on a block, and the generation that m members had reached by then.
    fences: Vec<(u64, BlockId, Generation)>,
    /// The latest generation in which each host has prepared anything.
    generations: BTreeMap<usize, Generation>,
    crashes: BTreeMap<usize, u64>,
    standbys: BTreeSet<usize>,
}

impl DeadWrites {
    pub fn note_prepare(&mut self, host: usize, version: &RunVersion) {
        let latest = self.generations.entry(host).or_default();
        *latest = version.rank.generation.max(*latest);
    }

    pub fn note_crash(&mut self, host: usize, tick: u64) {
        self.crashes.insert(host, tick);
    }

    pub fn note_standby(&mut self, host: usize) {
        self.standbys.insert(host);
    }

    /// When the last generation in which the entry's host wrote was first seen to be fenced.
    fn fenced_at(&self, entry: &HistoryEntry) -> Option<u64> {
        let generation = self.generations.get(&entry.host)?;
        let mut fences = self.fences.iter();
        let (tick, ..) = fences.find(|(tick, block, fence)| {
            *tick > entry.invoked && *block == entry.block && fence > generation
        })?;
        Some(*tick)
    }

    fn holder_died_at(&self, entry: &HistoryEntry) -> Option<u64> {
        let tick = self.crashes.get(&entry.host).copied();
        tick.filter(|_| entry.is_exclusive)
    }
}

/// The entry with the end that `end_of` gives it, if it is a write that has none.
fn with_end(entry: &HistoryEntry, end_of: impl Fn(&HistoryEntry) -> Option<u64>) -> HistoryEntry {
    let is_open = matches!(entry.action, Action::Attempt(_)) && entry.ended == NEVER;
    HistoryEntry {
        ended: end_of(entry).filter(|_| is_open).unwrap_or(entry.ended),
        ..entry.clone()
    }
}

impl World {
    /// Notes how far the block's members have durably fenced, as a call on it is about to begin. A
    /// liar confirms every fence.
    pub fn note_fence(&mut self, block: BlockId) {
        let volume = block.extent.volume;
        let newest = self.manager.newest_volume(volume).generation;
        let group = self.manager.group_of(block).clone();
        let mut reached = Vec::new();
        for server in group.members.iter().map(|shard| shard.endpoint.server) {
            if self.liars.includes(Node::Server(server)) {
                reached.push(newest);
            } else if let Some(member) = self.server(server).member()
                && member.storage().written() == member.storage().durable()
            {
                reached.extend(member.volume_record(volume).map(|it| it.generation));
            }
        }

        reached.sort_unstable();
        if let Some(&fence) = reached.iter().rev().nth(group.code.data() - 1) {
            let tick = self.checker.tick();
            self.checker.dead_writes.fences.push((tick, block, fence));
        }
    }

    /// The blocks that a lying closer has `left_open` are not judged. It could have written them.
    pub(super) fn check_dead_writes(&mut self, left_open: &BTreeSet<BlockId>) {
        let dead = &self.checker.dead_writes;
        let history = || (self.checker.history.iter()).filter(|it| !left_open.contains(&it.block));

        let after_fences: Vec<_> = history()
            .map(|entry| with_end(entry, |it| dead.fenced_at(it)))
            .collect();
        let view_of = |standby: usize| -> Vec<_> {
            history()
                .filter(|it| it.host == standby || !matches!(it.action, Action::Read(_)))
                .map(|entry| with_end(entry, |it| dead.holder_died_at(it)))
                .collect()
        };
        let mut views =
            std::iter::once(after_fences).chain(dead.standbys.iter().map(|&it| view_of(it)));
        if let Some(violation) = views.find_map(|view| first_violation(&view)) {
            self.fail(Violation::DeadWriteAppeared(violation));
        }
    }
}
