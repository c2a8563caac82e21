//! Telling whether a disk is stale: whether its server has run on another disk meanwhile.
//!
//! **The problem.** A stale disk may hold versions that a close has since found to be lost for good,
//! and they must not come back. Incarnations alone do not show it. They count from one again under a
//! new key. A start that was cut short may have taken the other disk's number or a higher one, and
//! its notice may arrive at any time. And the peers that recorded the missed start may have been
//! emptied or replaced since.
//!
//! **The rule.** Only a [`Start`] in which the member has rejoined counts. Its peers see that when it
//! asks them for digests or listings, and it serves no client until m have answered. Each member
//! keeps the latest such start of every member, through changes of key, and passes them all on. It
//! also learns the latest that f+1 peers have reached. Its disk is stale if f+1 peers know of a later
//! start of its own than the disk does.
//!
//! **A source's word.** A member that has lied sends a notice before it is correct again, which
//! withdraws its claims. A source that stands in sends none, so its old lie could add to those of the
//! next liars. It is therefore asked last, and its word counts only together with the claims that
//! were at hand before it was asked.
//!
//! **The invariant.** A correct member keeps no later start of a correct peer's than the last in
//! which that peer has durably rejoined.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use stonework_map::{Code, Position};
use stonework_mutant::mutant;

use crate::{Positions, Start};

pub(super) struct Starts {
    code: Code,
    position: Position,
    /// The latest known start of each member, this one included. The replica keeps them on disk.
    latest: Vec<Start>,
    /// What each peer has last passed on in this epoch.
    passed_on: Claims,
    /// What they had passed on when the member's source could first be asked.
    before_source: Option<Claims>,
}

type Claims = BTreeMap<Position, Vec<Start>>;

impl Starts {
    pub fn new(code: Code, position: Position, mut latest: Vec<Start>) -> Self {
        latest.resize(code.width(), Start::default());
        Self {
            code,
            position,
            latest,
            passed_on: BTreeMap::new(),
            before_source: None,
        }
    }

    pub fn latest(&self) -> &[Start] {
        &self.latest
    }

    /// Whether the member has ever rejoined on this disk.
    pub fn has_served(&self) -> bool {
        self.latest[usize::from(self.position)] != Start::default()
    }

    /// Whether a peer that has passed on these `starts` says that the member has rejoined on another
    /// disk, since it last did on this one.
    pub fn shows_another_disk(&self, starts: &[Start]) -> bool {
        let own = usize::from(self.position);
        (starts.get(own)).is_some_and(|start| start.is_after(&self.latest[own]))
    }

    /// Whether f+1 peers have passed on just this start as the `member`'s latest.
    pub fn is_passed_on_by_one_correct(&self, member: Position, start: Start) -> bool {
        let claims = self.passed_on.values();
        let same = claims.filter(|starts| starts[usize::from(member)] == start);
        same.count() >= self.code.one_correct_quorum()
    }

    /// Notes that m peers have recorded this member's start.
    pub fn finish(&mut self, start: Start) {
        self.latest[usize::from(self.position)] = start;
    }

    /// Stops counting what a peer has passed on, as at its new notice. Otherwise servers that lied
    /// at different times could add up to f+1.
    pub fn forget_claims_of(&mut self, peer: Position) {
        self.passed_on.remove(&peer);
        if let Some(claims) = &mut self.before_source {
            claims.remove(&peer);
        }
    }

    /// Notes that the source may be asked from now on, if it is the only server that is missing.
    pub fn turn_to_source(&mut self) {
        if self.passed_on.len() + 1 >= self.code.decision_quorum() {
            self.before_source
                .get_or_insert_with(|| self.passed_on.clone());
        }
    }

    pub fn has_turned_to_source(&self) -> bool {
        self.before_source.is_some()
    }

    /// Keeps a start in which a peer has rejoined, if it is the latest. Returns whether it was.
    #[must_use]
    pub fn record(&mut self, peer: Position, start: Start) -> bool {
        debug_assert_ne!(peer, self.position);
        let latest = &mut self.latest[usize::from(peer)];
        let is_news = start.is_after(latest);
        if is_news {
            *latest = start;
        }
        is_news
    }

    /// Learns the latest start of each peer's that f+1 have reached, now that one has passed on
    /// these `starts`. The member's own position stands for its source. Returns whether any was
    /// news, which the replica must then save.
    #[must_use]
    pub fn learn(&mut self, from: Position, starts: Vec<Start>) -> bool {
        if starts.len() != self.code.width() || mutant!(starts_are_not_passed_on) {
            return false;
        }
        let passed_on = if from != self.position || mutant!(claims_of_sources_are_kept) {
            self.passed_on.insert(from, starts);
            self.passed_on.clone()
        } else {
            let mut claims = self.before_source.clone().unwrap_or_default();
            mutant!(source_seconds_later_claims => claims.clone_from(&self.passed_on));
            claims.insert(from, starts);
            claims
        };

        let mut is_news = false;
        for peer in (Positions::all(self.code.width()) - Positions::only(self.position)).iter() {
            let of_peer = |starts: &Vec<Start>| starts[usize::from(peer)];
            let mut claims: Vec<_> = passed_on.values().map(of_peer).collect();
            claims.sort_by_key(|start| Reverse((start.epoch, start.incarnation)));
            if let Some(&start) = claims.get(self.code.faults()) {
                is_news |= self.record(peer, start);
            }
        }
        is_news
    }

    /// Forgets the members that a new epoch has `replaced`. A new key is no reason to.
    pub fn enter_epoch(&mut self, replaced: Positions) {
        for member in replaced.iter() {
            self.latest[usize::from(member)] = Start::default();
        }
        self.passed_on.clear();
        self.before_source = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;

    #[test]
    fn a_member_learns_the_latest_start_that_more_than_f_peers_have_reached() {
        let mut starts = Starts::new("4+2".parse().unwrap(), 0, Vec::new());
        for (peer, claimed, learned) in [(1, 99, 0), (2, 5, 5), (3, 7, 7), (4, 6, 7)] {
            let start = Start {
                incarnation: Incarnation(claimed),
                ..Start::default()
            };
            _ = starts.learn(peer, vec![start; 6]);
            assert_eq!(starts.latest()[5].incarnation, Incarnation(learned));
            assert!(!starts.has_served());
        }
    }
}
