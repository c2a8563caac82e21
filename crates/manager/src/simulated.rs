//! The manager's decisions for a simulator, which brings the clock and the network.
//!
//! A model of the manager would only share its author's beliefs about when a move is safe. So the
//! simulator runs this very state machine, over a database in memory.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_control::message::{Request, Response};
use stonework_map::{Group, NodeKey, PublicKey, Signed, Volume};
use stonework_steward::{StewardCommand, StewardReport};

use crate::manager::Manager;
use crate::registry::State;
use crate::settings::Settings;

/// What a simulator may choose about its manager.
#[derive(Clone, Copy, Debug)]
pub struct SimulatedSettings {
    /// How long a server may be down before it is replaced, and how much longer one may hold up its
    /// group.
    pub grace: Duration,
    /// How long a holder may be out of touch while it is needed.
    pub holder_grace: Duration,
    /// No group is founded on a server that has this many shards. A few keep a run short.
    pub shards_per_server: usize,
}

/// A manager without sockets, a clock or a disk. Its own key is also its admin's.
pub struct Simulated {
    manager: Manager,
    key: NodeKey,
    settings: SimulatedSettings,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Simulated {
    /// Starts with an empty database.
    pub fn new(key: NodeKey, settings: SimulatedSettings, now: Instant) -> Self {
        let rows = BTreeMap::new();
        Self {
            manager: start(&rows, key.clone(), settings, 0, now),
            key,
            settings,
            rows,
        }
    }

    /// Forgets all that is not committed, and every link. `seed` must be fresh.
    pub fn restart(&mut self, seed: u64, now: Instant) {
        self.manager = start(&self.rows, self.key.clone(), self.settings, seed, now);
    }

    /// Takes a request on a link that is owed no answer.
    pub fn handle_request(&mut self, link: u64, key: PublicKey, request: Request, now: Instant) {
        self.manager.handle_request(link, key, request, now);
    }

    /// The link has closed.
    pub fn handle_link_down(&mut self, link: u64, key: PublicKey, now: Instant) {
        self.manager.handle_link_down(link, key, now);
    }

    /// Does what joining with a token for a change of key does. A token is random, and a simulation
    /// must not be.
    pub fn change_key(&mut self, name: &str, key: PublicKey, now: Instant) -> Response {
        self.manager.change_key(name, key, now)
    }

    /// Does the work that is due, commits it, and returns the responses to send.
    pub fn advance(&mut self, now: Instant) -> Vec<(u64, Response)> {
        self.manager.advance(now);

        let (changes, responses) = self.manager.take_outputs();
        for (key, value) in changes {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
        responses
    }

    /// Names the steward's key. Until then, and again after each restart, there is no steward.
    pub fn set_steward(&mut self, key: PublicKey) {
        self.manager.set_steward(key);
    }

    /// What the steward is to do, after [`Simulated::advance`].
    pub fn take_steward_commands(&mut self) -> Vec<StewardCommand> {
        self.manager.take_steward_commands()
    }

    /// Takes what came of such an order.
    pub fn handle_steward_report(&mut self, report: StewardReport, now: Instant) {
        self.manager.handle_steward_report(report, now);
    }

    /// When to call [`Simulated::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Instant {
        self.manager.poll_timeout()
    }

    /// The newest record of each group.
    pub fn groups(&self) -> impl Iterator<Item = &Signed<Group>> {
        self.manager
            .registry()
            .groups
            .values()
            .map(|entry| &entry.record)
    }

    /// The newest record of each volume.
    pub fn volumes(&self) -> impl Iterator<Item = &Signed<Volume>> {
        self.manager
            .registry()
            .volumes
            .values()
            .map(|entry| &entry.record)
    }
}

fn start(
    rows: &BTreeMap<Vec<u8>, Vec<u8>>,
    key: NodeKey,
    given: SimulatedSettings,
    seed: u64,
    now: Instant,
) -> Manager {
    let rows: Vec<_> = rows.clone().into_iter().collect();
    let state = if rows.is_empty() {
        State::of_new_cluster(key.public())
    } else {
        State::load(&rows, key.public()).expect("the rows are this manager's own")
    };
    let settings = Settings {
        grace: given.grace,
        stall: given.grace,
        holder_grace: given.holder_grace,
        max_down: None,
        moves_per_server: 2,
        max_provisioned_percent: None,
        shards_per_server: given.shards_per_server,
    };
    let admins = [key.public()];

    Manager::new(state, key, &admins, settings, seed, now)
}
