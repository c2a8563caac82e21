//! What must hold in every run, and the violations that end one.
//!
//! There are three kinds of check. `history` judges what the clients saw, as a user could, and
//! `dead_writes` adds what they are promised beyond linearizability. `disks`
//! judges whether the servers' disks can still give back every committed version. `rules` judges
//! the single steps on which the protocol's proof rests, so that a broken rule is caught without
//! the bad luck that a wrong answer would take.

mod dead_writes;
mod disks;
mod history;
mod rules;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use stonework_client::disk::Error;
use stonework_lab_history::{Action, Value};
use stonework_map::{BlockId, Generation, Grant, ServerId, VolumeId};
use stonework_protocol::{Accusation, Misbehaviour, Suspect, Version};

use crate::marks::Mark;
use crate::network::Node;
use crate::world::World;

/// Why a run failed.
#[derive(Clone, Debug)]
pub enum Violation {
    /// What the clients saw breaks a promise.
    History(stonework_lab_history::Violation),
    /// What one exclusive holder saw cannot be explained by its own writes.
    ChangedUnderHolder(stonework_lab_history::Violation),
    /// A write that was never acknowledged took effect later than it may.
    DeadWriteAppeared(stonework_lab_history::Violation),
    /// A write that began after its host was fenced was acknowledged.
    FencedWrite(Node),
    /// A read returned a write whose secret was never shown.
    UnrevealedRead(u64),
    /// The newest committed version is one whose secret no writer showed.
    UnrevealedCommit(ServerId, BlockId),
    /// A correct writer revealed the secrets of two versions of one write.
    TwoSecretsShown(Node),
    /// The design's invariant is broken.
    TooFewHolders(BlockId),
    /// A correct node was accused of something that only a faulty one can do.
    FalseAccusation(Node, Accusation),
    /// After a close, a read could return either of these versions.
    ClosedBlockCouldChange(BlockId, Vec<String>),
    /// A server that started after a fence took a write from before it.
    ForgotFence(ServerId),
    /// A member passed a check with a version that fewer than m members had reached.
    InSyncWithLoneCommit(ServerId, BlockId),
    /// A node went back to a key that a server had given up.
    RetiredKey(Node, ServerId),
    /// A call that was in order failed.
    Refused(Node, Error),
    /// The network healed, and a call did not end.
    CallNeverEnded(Node),
    /// The network healed, and the group did not.
    NeverHealed(String),
    /// Messages or timers went on without end.
    Runaway,
    /// The code under test panicked.
    Panic(String),
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let place = |block: &BlockId| format!("block {}", crate::trace::block(block));
        match self {
            Self::History(violation) => write!(out, "{violation}"),
            Self::ChangedUnderHolder(violation) => {
                write!(out, "a block changed under its holder: {violation}")
            }
            Self::DeadWriteAppeared(violation) => {
                write!(out, "a dead write appeared too late: {violation}")
            }
            Self::FencedWrite(host) => write!(
                out,
                "{host} began a write after it was fenced, and it was acknowledged"
            ),
            Self::UnrevealedRead(number) => write!(
                out,
                "a read returned write {number}, whose secret was never shown"
            ),
            Self::UnrevealedCommit(server, block) => {
                write!(
                    out,
                    "server {server} committed a version of {} that no writer revealed",
                    place(block)
                )
            }
            Self::TwoSecretsShown(host) => write!(out, "{host} revealed two versions of one write"),
            Self::TooFewHolders(block) => {
                write!(
                    out,
                    "the newest committed version of {} has fewer than m correct holders",
                    place(block)
                )
            }
            Self::FalseAccusation(
                reporter,
                Accusation {
                    suspect,
                    misbehaviour,
                },
            ) => {
                write!(
                    out,
                    "{reporter} says that {suspect:?}, which is correct, {misbehaviour}"
                )
            }
            Self::ClosedBlockCouldChange(block, versions) => {
                write!(
                    out,
                    "after a close, {} could read as any of {versions:?}",
                    place(block)
                )
            }
            Self::ForgotFence(server) => {
                write!(
                    out,
                    "server {server} started after a fence, and took a fenced host's write"
                )
            }
            Self::InSyncWithLoneCommit(server, block) => {
                write!(
                    out,
                    "server {server} is in sync with a lone commit of {}",
                    place(block)
                )
            }
            Self::RetiredKey(node, server) => {
                write!(out, "{node} went back to a retired key of server {server}")
            }
            Self::Refused(host, error) => {
                write!(out, "a call of {host} failed for no reason: {error}")
            }
            Self::CallNeverEnded(host) => write!(out, "a call of {host} never ended"),
            Self::NeverHealed(reason) => write!(out, "the group never healed: {reason}"),
            Self::Runaway => write!(out, "messages or timers went on without end"),
            Self::Panic(message) => write!(out, "panic: {message}"),
        }
    }
}

/// What one call did to one block.
#[derive(Clone)]
pub struct HistoryEntry {
    pub block: BlockId,
    pub halves: Range<u8>,
    pub host: usize,
    pub is_exclusive: bool,
    /// When the call began, as counted by [`CheckerState::tick`].
    pub invoked: u64,
    pub ended: u64,
    /// When the call ended, as far as its own host can see.
    pub ended_for_host: u64,
    pub action: Action,
}

/// What the checks remember.
#[derive(Default)]
pub struct CheckerState {
    ticks: u64,
    last_number: u64,
    pub history: Vec<HistoryEntry>,
    /// For each volume, the generations below this one are fenced.
    pub fences: BTreeMap<VolumeId, Generation>,
    /// The numbers of writes whose hosts crashed, and of those that lied.
    pub orphans: BTreeSet<u64>,
    pub lies: BTreeSet<u64>,
    pub accusations: BTreeSet<Accusation>,
    /// The newest key that each life of a node has taken for a server's, by the number of changes.
    pub known_keys: BTreeMap<(u64, ServerId), usize>,
    /// The versions that restate what their blocks held.
    rewrites: Vec<(BlockId, Version)>,
    /// The lying client's writes in a later generation than its grant's. Each enters the history only
    /// if a record of that generation spares the grant.
    pub writes_if_spared: Vec<(Grant, Generation, HistoryEntry)>,
    false_closes: Vec<history::FalseClose>,
    pub dead_writes: dead_writes::DeadWrites,
    pub rules: rules::RuleChecker,
    pub has_filled_disks: bool,
}

impl CheckerState {
    /// Orders the beginnings and ends of calls, with no ties.
    pub fn tick(&mut self) -> u64 {
        self.ticks += 1;
        self.ticks
    }

    /// The first of `count` numbers that no write has had.
    pub fn take_numbers(&mut self, count: usize) -> u64 {
        self.last_number += count as u64;
        self.last_number + 1 - count as u64
    }
}

impl World {
    pub fn check_accusation(&mut self, reporter: Node, accusation: Accusation) {
        self.note(|_| {
            format!(
                "{reporter} accuses {:?}: {}",
                accusation.suspect, accusation.misbehaviour
            )
        });
        let is_liar = match accusation.suspect {
            Suspect::Server(server) => self.liars.have_held(server),
            Suspect::Caller(key) => self.is_liars_key(&key),
        };
        self.marks.note_if(is_liar, Mark::LiarAccused);
        self.checker.accusations.insert(accusation);
        // Only a lie or a loss of data explains these two. A version that more than f faults have
        // destroyed cannot be told from an invented one. Outside the plan, that excuses only the
        // servers that have committed it.
        let is_contradiction = match accusation.misbehaviour {
            Misbehaviour::Forgot => !matches!(
                accusation.suspect,
                Suspect::Server(server) if self.faults.ever_forgetful.contains(&server)
            ),
            Misbehaviour::Invented => {
                let is_destroyed = |block| self.faults.ever_destroyed.contains(block);
                !self.plan.blocks.iter().any(is_destroyed)
                    && !matches!(
                        accusation.suspect,
                        Suspect::Server(server) if self.faults.keepers_of_destroyed.contains(&server)
                    )
            }
            _ => false,
        };
        if !is_liar && (accusation.misbehaviour.is_certain() || is_contradiction) {
            self.fail(Violation::FalseAccusation(reporter, accusation));
        }
    }

    pub fn check_value(&mut self, value: Value) {
        let Value::Written(number) = value else {
            return;
        };
        self.marks
            .note_if(self.checker.orphans.contains(&number), Mark::DeadWriteRead);
        self.marks
            .note_if(self.checker.lies.contains(&number), Mark::LyingWriteRead);
        if !self.message_log.revealed_numbers.contains(&number)
            && !self.checker.lies.contains(&number)
        {
            self.fail(Violation::UnrevealedRead(number));
        }
    }
}
