//! Telling whether a disk is stale: whether its server has run on another disk meanwhile.
//!
//! **The problem.** A stale disk may hold versions that a close has since found to be lost for good,
//! and they must not come back. Incarnations alone do not show it. They count from one again under a
//! new key. Two disks may take the same number, if no peer heard of the first. And the peers that
//! recorded the missed start may have been emptied or replaced since.
//!
//! **The rule.** Each member keeps the latest [`Start`] of every member, through changes of key, and
//! passes them all on. It learns the start of a silent member from f+1 peers that agree. Of itself
//! it keeps the last start in which it rejoined, and the nonces of those that it has begun since.
//! Its disk is stale if f+1 peers know of a later start that is not among those.
//!
//! **The invariant.** A correct member keeps no start that the member in question has not signed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Code, Position};
use stonework_mutant::mutant;

use crate::{Positions, Start};

/// The most unfinished starts that are remembered. A forgotten one can only make a disk seem stale.
const MAX_UNFINISHED: usize = 64;

/// What the disk remembers of starts.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredStarts {
    /// The latest known start of each peer, and the last in which this member has rejoined.
    latest: Vec<Start>,
    /// The nonces of the starts that were begun on this disk since.
    unfinished: Vec<u64>,
}

pub(super) struct Starts {
    code: Code,
    position: Position,
    stored: StoredStarts,
    /// What each peer has last passed on in this epoch.
    passed_on: BTreeMap<Position, Vec<Start>>,
}

impl Starts {
    pub fn new(code: Code, position: Position, mut stored: StoredStarts) -> Self {
        stored.latest.resize(code.width(), Start::default());
        Self {
            code,
            position,
            stored,
            passed_on: BTreeMap::new(),
        }
    }

    pub fn stored(&self) -> &StoredStarts {
        &self.stored
    }

    pub fn latest(&self) -> &[Start] {
        &self.stored.latest
    }

    /// Whether the member has ever rejoined on this disk.
    pub fn has_served(&self) -> bool {
        self.latest()[usize::from(self.position)] != Start::default()
    }

    /// Whether a peer that has passed on these `starts` says that the member has begun one on
    /// another disk, since it last rejoined on this one.
    pub fn shows_another_disk(&self, starts: &[Start]) -> bool {
        let own = usize::from(self.position);
        starts.get(own).is_some_and(|start| {
            start.is_after(&self.latest()[own]) && !self.stored.unfinished.contains(&start.nonce)
        })
    }

    /// Notes a start of this member's, before any peer hears of it.
    pub fn begin(&mut self, start: Start) {
        if self.stored.unfinished.len() == MAX_UNFINISHED {
            self.stored.unfinished.remove(0);
        }
        self.stored.unfinished.push(start.nonce);
        mutant!(unheard_start_counts => self.finish(start));
    }

    /// Notes that m peers have recorded this member's start.
    pub fn finish(&mut self, start: Start) {
        self.stored.latest[usize::from(self.position)] = start;
        self.stored.unfinished.clear();
    }

    /// Keeps a start that a peer has announced itself. What it has passed on before no longer
    /// counts, or servers that lied at different times could add up to f+1.
    pub fn note_announced(&mut self, peer: Position, start: Start) {
        self.passed_on.remove(&peer);
        self.record(peer, start);
    }

    /// Keeps a peer's start if it is the latest, and returns whether it was.
    fn record(&mut self, peer: Position, start: Start) -> bool {
        debug_assert_ne!(peer, self.position);
        let latest = &mut self.stored.latest[usize::from(peer)];
        let is_news = start.is_after(latest);
        if is_news {
            *latest = start;
        }
        is_news
    }

    /// Learns the start of each `silent` member on which f+1 peers agree, now that one has passed
    /// on these `starts`. Returns whether any was news, which the replica must then save.
    #[must_use]
    pub fn learn(&mut self, from: Position, starts: Vec<Start>, silent: Positions) -> bool {
        if starts.len() != self.code.width() || mutant!(starts_are_not_passed_on) {
            return false;
        }
        self.passed_on.insert(from, starts);

        let mut is_news = false;
        for member in silent.iter() {
            let of_member = |starts: &Vec<Start>| starts[usize::from(member)];
            let start = of_member(&self.passed_on[&from]);
            let claims = self.passed_on.values().map(of_member);
            if claims.filter(|&other| other == start).count() >= self.code.one_correct_quorum() {
                is_news |= self.record(member, start);
            }
        }
        is_news
    }

    /// Forgets the members that a new epoch has `replaced`. A new key is no reason to.
    pub fn enter_epoch(&mut self, replaced: Positions) {
        for member in replaced.iter() {
            self.stored.latest[usize::from(member)] = Start::default();
        }
        self.passed_on.clear();
    }
}
