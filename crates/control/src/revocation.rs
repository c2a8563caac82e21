//! Revoked keys, which every server remembers for the manager, so that no restore makes one good again.

use std::collections::BTreeMap;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{PublicKey, Record, ServerId, Signed, Verified};

use crate::{Exhibit, RecordId, Report};

/// The manager's word that a key is no good, for ever.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    /// From the one counter that all records take their revisions from.
    pub revision: u64,
    /// The key, which was revoked or changed for another.
    pub key: PublicKey,
    /// Whose it was.
    pub name: String,
    /// Its server, if it was one's.
    pub server: Option<ServerId>,
}

impl Revocation {
    /// So many go in one message.
    pub const PAGE: usize = 256;
}

impl Record for Revocation {
    const DOMAIN: &'static str = "stonework 1 revocation";

    fn is_well_formed(&self) -> bool {
        true
    }
}

/// Those that one server keeps. It is sent them in order, so its newest tells the manager which it lacks.
#[derive(Clone, Debug, Default)]
pub struct Revocations(BTreeMap<u64, Verified<Revocation>>);

impl Revocations {
    /// Keeps one.
    pub fn insert(&mut self, revocation: Verified<Revocation>) {
        self.0.insert(revocation.revision, revocation);
    }

    /// All of them, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Signed<Revocation>> {
        self.0.values().map(Verified::signed)
    }

    /// Adds the newest to a report. In a recovery they are all shown before any other record.
    pub fn show_in(&self, report: &mut Report) {
        report.newest.extend(self.iter().next_back().cloned().map(Exhibit::Revocation));
        if let Some(page) = &mut report.recalled
            && let RecordId::Revocation(after) = page.after
            && let mut rest = self.0.range((Bound::Excluded(after), Bound::Unbounded)).peekable()
            && rest.peek().is_some()
        {
            page.records =
                rest.take(Revocation::PAGE).map(|(_, it)| Exhibit::Revocation(it.signed().clone())).collect();
        }
    }
}
