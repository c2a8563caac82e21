//! Where the servers are, for all of a driver's sessions.
//!
//! An endpoint has no version, and a group's record keeps an old one until the planner has replaced it.
//! So the table goes by the source: the manager's registry comes before any record.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use rustc_hash::{FxHashMap, FxHashSet};
use stonework_map::{Credentials, Endpoint, ServerId};

use crate::crew::lock;

/// What all the drivers of a crew have learnt. Mirrors teach nothing, since they cannot tell an endpoint's source.
#[derive(Default)]
pub(crate) struct Directory {
    known: Mutex<FxHashMap<ServerId, Endpoint>>,
    version: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Endpoints {
    /// With the version that `known` has.
    directory: Option<(Arc<Directory>, u64)>,
    known: FxHashMap<ServerId, Endpoint>,
    /// The servers whose endpoints the driver's owner supplies, so that credentials do not change them.
    supplied: FxHashSet<ServerId>,
}

impl Endpoints {
    pub fn get(&self, server: ServerId) -> Option<&Endpoint> {
        self.known.get(&server)
    }

    pub fn share(&mut self, directory: Arc<Directory>) {
        self.directory = Some((directory, 0));
    }

    /// Takes what other drivers have learnt.
    pub fn catch_up(&mut self) {
        if let Some((directory, seen)) = &mut self.directory
            && let version = directory.version.load(Ordering::Acquire)
            && std::mem::replace(seen, version) != version
        {
            self.known.clone_from(&lock(&directory.known));
        }
    }

    pub fn supply(&mut self, endpoint: Endpoint) {
        self.supplied.insert(endpoint.server);
        self.insert(&endpoint);
    }

    /// Takes every endpoint from the manager's newest answer.
    pub fn learn_all(&mut self, credentials: &Credentials) {
        let seats = credentials.groups.iter().flat_map(|group| group.sources());
        let of_groups = seats.map(|(_, seat)| &seat.endpoint);
        self.learn(credentials.endpoints.iter().chain(of_groups));
    }

    /// Takes only the endpoints that the groups' records did not have before.
    pub fn learn_changes(&mut self, before: &Credentials, after: &Credentials) {
        self.learn(after.groups.iter().flat_map(|group| {
            let is_new = |endpoint: &&Endpoint| {
                (before.group(group.id))
                    .is_none_or(|old| old.sources().all(|(_, seat)| seat.endpoint != **endpoint))
            };
            (group.sources().map(|(_, seat)| &seat.endpoint)).filter(is_new)
        }));
    }

    /// The first endpoint of each server counts, since a former member may be a present one under its old key.
    fn learn<'a>(&mut self, endpoints: impl Iterator<Item = &'a Endpoint>) {
        let mut seen = FxHashSet::default();
        for endpoint in endpoints.filter(|it| seen.insert(it.server)) {
            if !self.supplied.contains(&endpoint.server) {
                self.insert(endpoint);
            }
        }
    }

    fn insert(&mut self, endpoint: &Endpoint) {
        self.known.insert(endpoint.server, endpoint.clone());
        if let Some((directory, _)) = &self.directory {
            let mut known = lock(&directory.known);
            if known.get(&endpoint.server) != Some(endpoint) {
                known.insert(endpoint.server, endpoint.clone());
                directory.version.fetch_add(1, Ordering::Release);
            }
        }
    }
}
