//! A server's side of the protocol, in all of its groups.
#![allow(unused_variables)]

mod settings;
mod status;

pub use settings::Settings;
pub use status::{Counters, GroupStatus, Standing};
use stonework_map::{Endpoint, Group, NodeKey, PublicKey, ServerId, Verified, Volume};

use crate::storage::Storage;
use crate::wire::{Request, Response};
use crate::{Accusation, Clock, Time};

/// Who sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The key that the network checked.
    pub key: PublicKey,
    /// Whatever the driver needs to find the connection again.
    pub link: u64,
}

/// What a member wants done. It comes out only once all that it rests on is durable.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Send this on the caller's link, if that is still open.
    Respond(u64, Response),
    /// Send this to a peer. It may be dropped if the peer is away or its queue is full.
    Ask(ServerId, Request),
    /// Log this, and tell the manager.
    Accused(Accusation),
}

/// One server. It knows its seats in groups by its key.
///
/// Give it every input at hand, call [`Member::advance`] once, have the store sync, and drain its outputs; drain them
/// again whenever the store's `durable` moves.
pub struct Member<S> {
    storage: S,
}

impl<S: Storage> Member<S> {
    /// Starts on a disk that may be its own, an old one or an empty one. `seed` must be fresh for each start.
    pub fn new(storage: S, key: NodeKey, manager: PublicKey, settings: Settings, seed: [u8; 32], clock: Clock) -> Self {
        unimplemented!()
    }

    /// Takes a request.
    pub fn handle_request(&mut self, caller: Caller, request: Request, clock: Clock) {
        unimplemented!()
    }

    /// Takes a response from a peer whose key the network has checked.
    pub fn handle_response(&mut self, from: ServerId, response: Response, clock: Clock) {
        unimplemented!()
    }

    /// Takes a group's record from the manager. One that names this server nowhere makes it give up the group's data.
    pub fn handle_group(&mut self, group: Verified<Group>, clock: Clock) {
        unimplemented!()
    }

    /// Takes a volume's record from the manager. One that says `deleted` makes it give up the volume's data.
    pub fn handle_volume(&mut self, volume: Verified<Volume>, clock: Clock) {
        unimplemented!()
    }

    /// Compares everything with the peers now. [`GroupStatus::checked`] takes `number`, which should not fall, once a
    /// comparison that began after this call has left nothing lacking.
    pub fn check(&mut self, number: u64, clock: Clock) {
        unimplemented!()
    }

    /// Changes the throttle on rebuilding.
    pub fn set_rebuild_rate(&mut self, bytes_per_second: Option<u64>) {
        unimplemented!()
    }

    /// Does a bounded share of the work that is due.
    pub fn advance(&mut self, clock: Clock) {
        unimplemented!()
    }

    /// When to call [`Member::advance`] if nothing else happens.
    pub fn poll_timeout(&self) -> Option<Time> {
        unimplemented!()
    }

    /// The next output.
    pub fn poll_output(&mut self) -> Option<Output> {
        unimplemented!()
    }

    /// Where a peer is, by the newest record that names it.
    pub fn endpoint(&self, server: ServerId) -> Option<&Endpoint> {
        unimplemented!()
    }

    /// Whether `key` is a peer's or has shown a grant. The driver owes a stranger very little.
    pub fn knows(&self, key: &PublicKey) -> bool {
        unimplemented!()
    }

    /// Its state in each group that it is a member of.
    pub fn groups(&self) -> Vec<GroupStatus> {
        unimplemented!()
    }

    /// Its counts.
    pub fn counters(&self) -> Counters {
        unimplemented!()
    }

    /// The store, for the driver to sync, scrub and read ahead with.
    pub fn storage(&mut self) -> &mut S {
        &mut self.storage
    }

    /// Stops, as in a crash.
    pub fn into_storage(self) -> S {
        self.storage
    }
}
