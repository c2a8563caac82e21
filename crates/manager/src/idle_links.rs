//! Which links go when the manager runs short of descriptors.
//!
//! A host keeps the links that a burst of its calls has made, so a fleet that opens its volumes leaves tens
//! of thousands. A manager at its limit could then take no new link, not even a server's or an admin's. A
//! caller whose idle link is closed loses only a handshake, so those that have been idle longest make way.

use std::collections::{BTreeMap, HashMap};

use rustix::process::{Resource, getrlimit};
use stonework_net::LinkId;

fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// A quarter of the descriptors are left for handshakes, the steward's links and files.
pub(crate) fn max_links() -> u64 {
    descriptors() / 4 * 3
}

/// The links and the handshakes together. A fleet's handshakes could otherwise take all that is left, and a manager
/// that cannot dial etcd loses the lead.
pub(crate) fn max_connections() -> usize {
    (descriptors() / 8 * 7).try_into().unwrap_or(usize::MAX)
}

/// The links that have had their response, and have not asked again.
#[derive(Default)]
pub(crate) struct IdleLinks {
    by_age: BTreeMap<u64, LinkId>,
    ages: HashMap<LinkId, u64>,
    last_age: u64,
}

impl IdleLinks {
    pub(crate) fn insert(&mut self, link: LinkId) {
        self.remove(link);
        self.last_age += 1;
        self.ages.insert(link, self.last_age);
        self.by_age.insert(self.last_age, link);
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        if let Some(age) = self.ages.remove(&link) {
            self.by_age.remove(&age);
        }
    }

    /// Those that must go, if the manager has so many links in all.
    pub(crate) fn excess(&self, links: usize) -> Vec<LinkId> {
        let excess = (links as u64).saturating_sub(max_links());
        Vec::from_iter(self.by_age.values().copied().take(excess as usize))
    }
}
