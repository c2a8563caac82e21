//! Which records a server takes from its peers and clients, and which only from the manager.
//!
//! **Problem.** A manager that was lost may have signed a record that only a liar holds. The next
//! manager knows nothing of it, and signs another from the record before. If the liar could hand
//! the lost record round just before that, a group would work with a member that its next record
//! forgets, or a guest would write beyond a size that is then taken back.
//!
//! **Rule.** Each start of a manager begins a *term*, whose revisions are above all earlier ones.
//! Once a server has heard of the term, it takes no earlier record from anyone but the manager. It
//! shows the manager what it is offered, and the manager sends that back unless it has signed a
//! later one. The manager signs for a group only after m members have made this promise, and the
//! rest are too few to let a record take effect.
//!
//! A server may have taken a lost record just before its promise. So whenever the manager sends an
//! older record than the server's own, the server shows the manager its own.
//!
//! The manager signs for a volume once it has heard one of its groups, so another group may hold a
//! lost record, and data beyond the old size or of a later generation. Its members take no smaller
//! size and no lower fence, not even from the manager. They show it their record, and it signs one
//! that undoes neither.

use std::collections::VecDeque;

use stonework_map::{BadRecord, Group, PublicKey, Signed, Volume};
use stonework_mutant::mutant;

/// Any more are dropped, and whoever has them offers them again.
const MAX_WITHHELD: usize = 64;

/// A true record that the manager may lack.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Withheld {
    Group(Signed<Group>),
    Volume(Signed<Volume>),
}

#[derive(Default)]
pub(super) struct Relay {
    /// The lowest revision that is taken from anyone.
    pub floor: u64,
    withheld: VecDeque<Withheld>,
}

impl Relay {
    pub fn accepts(&self, revision: u64) -> bool {
        revision >= self.floor || mutant!(lost_records_are_relayed)
    }

    /// Keeps a record for the manager to see, if it has signed it.
    pub fn withhold(&mut self, record: Withheld, manager: &PublicKey) -> Result<(), BadRecord> {
        if self.withheld.len() == MAX_WITHHELD || self.withheld.contains(&record) {
            return Ok(());
        }
        match record.clone() {
            Withheld::Group(group) => drop(group.verify(manager)?),
            Withheld::Volume(volume) => drop(volume.verify(manager)?),
        }
        self.withheld.push_back(record);
        Ok(())
    }

    /// Keeps a record of the server's own, which the manager seems to lack. It goes
    /// first, since the manager acts on the promise in the very next report.
    pub fn show(&mut self, record: Withheld) {
        mutant!(lost_records_stay_hidden => return);
        self.withheld.retain(|other| *other != record);
        self.withheld.truncate(MAX_WITHHELD - 1);
        self.withheld.push_front(record);
    }

    pub fn poll_withheld(&mut self) -> Option<Withheld> {
        self.withheld.pop_front()
    }
}
