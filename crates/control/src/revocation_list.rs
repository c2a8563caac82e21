//! The revocations that one server keeps for the manager.
//!
//! A manager that is restored from a back-up would accept a key that was revoked after the back-up
//! was taken. So every server keeps every revocation, and shows them to a recovering manager before
//! any other record.

use std::collections::BTreeMap;
use std::ops::Bound;

use stonework_map::{Signed, Verified};

use crate::{HeartbeatReport, RecordId, Revocation, SignedRecord};

/// By revision.
#[derive(Clone, Debug, Default)]
pub struct Revocations(BTreeMap<u64, Verified<Revocation>>);

impl Revocations {
    /// Keeps a revocation for good.
    pub fn insert(&mut self, revocation: Verified<Revocation>) {
        self.0.insert(revocation.revision, revocation);
    }

    /// Whether the revocation is kept already.
    pub fn contains(&self, revocation: &Revocation) -> bool {
        self.0.contains_key(&revocation.revision)
    }

    /// All the revocations, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Signed<Revocation>> {
        self.0.values().map(Verified::signed)
    }

    /// The same, for the server's own use.
    pub fn verified(&self) -> impl Iterator<Item = &Verified<Revocation>> {
        self.0.values()
    }

    /// Adds the newest revocation to a report. In a recovery, the revocations also take the place
    /// of the report's page of records, until all have been shown.
    pub fn show_in(&self, report: &mut HeartbeatReport) {
        report.revoked_through = self.0.keys().next_back().copied().unwrap_or(0);
        report.newest.extend(
            self.iter()
                .next_back()
                .cloned()
                .map(SignedRecord::Revocation),
        );
        if let Some(page) = &mut report.record_page
            && let RecordId::Revocation(after) = page.after
            && let mut rest = self
                .0
                .range((Bound::Excluded(after), Bound::Unbounded))
                .peekable()
            && rest.peek().is_some()
        {
            page.records = rest
                .take(Revocation::PAGE)
                .map(|(_, it)| SignedRecord::Revocation(it.signed().clone()))
                .collect();
        }
    }
}
