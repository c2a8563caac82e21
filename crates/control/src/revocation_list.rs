//! The revocations that one server keeps for the manager.
//!
//! A manager that is restored from a back-up would accept a key that was revoked after the back-up
//! was taken. So every server keeps every revocation, and shows them to a manager that lacks some.

use std::collections::BTreeMap;
use std::ops::Bound;

use stonework_map::{Signed, Verified};

use crate::{HeartbeatReport, Revocation, SignedRecord};

/// So many former keys of a server are shown unasked. The manager must not take them for a full page.
const MAX_OWN: usize = Revocation::PAGE / 2;

/// By revision.
#[derive(Clone, Debug, Default)]
pub struct Revocations(BTreeMap<u64, Verified<Revocation>>);

impl Revocations {
    /// Keeps a revocation for good, and a [trace](Revocation::is_trace) until there is a later one.
    pub fn insert(&mut self, revocation: Verified<Revocation>) {
        self.0.insert(revocation.revision, revocation);
        let before_last = self.0.iter().nth_back(1);
        if let Some((&revision, _)) = before_last.filter(|(_, it)| it.is_trace()) {
            self.0.remove(&revision);
        }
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

    /// Adds the newest revocation to a report, after the page that the manager has
    /// [asked for](crate::ManagerCommands::wanted_revocations_after).
    ///
    /// Those of the former keys of the server in the report's enrolment follow. A manager that knows the
    /// server by such a key would otherwise never come to ask it for anything.
    pub fn show_in(&self, report: &mut HeartbeatReport, wanted_after: Option<u64>) {
        report.revoked_through = self.0.keys().next_back().copied().unwrap_or(0);
        let page = wanted_after.into_iter().flat_map(|after| {
            let rest = self.0.range((Bound::Excluded(after), Bound::Unbounded));
            rest.take(Revocation::PAGE).map(|(_, it)| it.signed())
        });
        let server = report.enrolment.as_ref().map(|it| it.claim().server);
        let own = (self.iter().rev().skip(1))
            .filter(|it| server.is_some() && it.claim().server == server)
            .take(MAX_OWN);
        let shown = page.chain(self.iter().next_back()).chain(own).cloned();
        report.shown.extend(shown.map(SignedRecord::Revocation));
    }
}
