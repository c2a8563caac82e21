//! The accepted links that are in their handshakes, by the address that they come from.
//!
//! A peer shows its key only at the end of a handshake. Until then, its address is all that tells a
//! host which floods the port from the hosts that it would keep out.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;

use crate::link_table::LinkId;

#[derive(Default)]
pub(crate) struct Sources {
    crowd_handshakes: usize,
    by_address: HashMap<IpAddr, BTreeSet<LinkId>>,
    crowds: BTreeSet<IpAddr>,
    count: usize,
}

impl Sources {
    pub(crate) fn new(crowd_handshakes: usize) -> Self {
        Self {
            crowd_handshakes,
            ..Self::default()
        }
    }

    /// The number of handshakes.
    pub(crate) fn count(&self) -> usize {
        self.count
    }

    pub(crate) fn insert(&mut self, address: IpAddr, link: LinkId) {
        let links = self.by_address.entry(address).or_default();
        self.count += usize::from(links.insert(link));
        if links.len() > self.crowd_handshakes {
            self.crowds.insert(address);
        }
    }

    pub(crate) fn remove(&mut self, address: IpAddr, link: LinkId) {
        let Some(links) = self.by_address.get_mut(&address) else {
            return;
        };
        self.count -= usize::from(links.remove(&link));
        if links.len() <= self.crowd_handshakes {
            self.crowds.remove(&address);
        }
        if links.is_empty() {
            self.by_address.remove(&address);
        }
    }

    pub(crate) fn is_crowd(&self, address: IpAddr) -> bool {
        self.crowds.contains(&address)
    }

    /// The newest link of the largest crowd, on which the least work has been spent.
    pub(crate) fn newest_of_a_crowd(&self) -> Option<LinkId> {
        let crowds = self.crowds.iter().map(|address| &self.by_address[address]);
        crowds.max_by_key(|links| links.len())?.last().copied()
    }
}
