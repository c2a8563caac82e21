//! A volume as a block device: its holder, and its closer.
#![allow(unused_variables)]

mod counters;
mod request;
mod tuning;

use stonework_map::{Credentials, PublicKey};
use stonework_task::Context;

pub use counters::Counters;
pub use request::{Data, Error, Reply, Request, Span};
pub use tuning::Tuning;

/// What all the volumes of one thread share: caches, and a budget for unpacked writes. Cheap to clone.
#[derive(Clone)]
pub struct Resources {}

impl Resources {
    /// The volumes take at most about this much memory, beside the requests in flight.
    pub fn new(context: &Context, memory_bytes: usize) -> Self {
        unimplemented!()
    }
}

/// The one process that reads and writes a volume in sole mode. Dropping it is like a crash.
///
/// It opens the volume, and closes the log first if that needs it. If the steward deposes it, it opens
/// the volume again and repeats its unacknowledged writes, unless another writer has had the volume.
pub struct Holder {}

impl Holder {
    /// Begins to open the volume, as the node with this key.
    pub fn start(
        resources: &Resources,
        tuning: Tuning,
        key: PublicKey,
        credentials: Credentials,
    ) -> Self {
        unimplemented!()
    }

    /// Ends once the volume is open, or with the reason why it never will be.
    pub fn ready(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        async { unimplemented!() }
    }

    /// Begins a request, which goes on even if the future is dropped. The caller bounds their number.
    pub fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Error>> + use<> {
        async { unimplemented!() }
    }

    /// Takes credentials that have come without a petition.
    pub fn update(&self, credentials: Credentials) {
        unimplemented!()
    }

    /// Begins to pack the writes that are only in the log.
    pub fn pack(&self) {
        unimplemented!()
    }

    /// Commits all that is acknowledged, as the holder does by itself from time to time.
    pub fn commit(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        async { unimplemented!() }
    }

    /// Commits and leaves the volume idle, so that the next user needs no close. Later requests fail.
    pub fn release(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        async { unimplemented!() }
    }

    /// Fails every request with this error, from now on. The attachment has ended.
    pub fn end(&self, error: Error) {
        unimplemented!()
    }

    /// Why the holder has ended, if it has.
    pub fn ending(&self) -> Option<Error> {
        unimplemented!()
    }

    /// What has been done so far.
    pub fn counters(&self) -> Counters {
        unimplemented!()
    }
}

/// The steward's work: opens the volume in the generation after that of these credentials, closes its
/// log if that needs it, commits and releases it. It ends early if somebody else gets the volume.
pub async fn settle(resources: Resources, tuning: Tuning, credentials: Credentials) {
    unimplemented!()
}
