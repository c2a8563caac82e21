//! A standby: the target of a live migration.
//!
//! **Problem.** While a VM migrates, the old host and the new one both have its volume open. The
//! new host must be able to read, but must not fence the old one before the VM has moved.
//!
//! **Rule.** A standby reads beside the holder, under a grant to read. Its first write shows that
//! the VM has moved. That write asks the manager for the next generation, and waits for it. From
//! then on the standby is a holder like any other, and begins by closing the generation.
//!
//! The old host may die with a write in flight, which must not appear over what the new one has
//! read. So a standby's read of a block waits for the writes that are pending there.
//!
//! **Invariant.** A standby keeps no data and no map of holes, so nothing that it read before the
//! takeover can be stale afterwards. It asks for the takeover at most once.

use std::sync::Mutex;

use crate::mutex::lock;

/// Asks the manager for the volume without waiting for the response. Its argument is the attachment
/// that is to get the exclusive grant.
type TakeoverRequest<A> = Box<dyn FnOnce(&A) + Send>;

/// What the threads of one standby share: the takeover request, until the first write makes it.
pub(super) struct Standby<A>(Mutex<Option<TakeoverRequest<A>>>);

impl<A> Standby<A> {
    pub fn new(request: TakeoverRequest<A>) -> Self {
        Self(Mutex::new(Some(request)))
    }

    /// Asks for the volume, unless some thread has already.
    pub fn request_takeover(&self, attachment: &A) {
        let request = lock(&self.0).take();
        if let Some(request) = request {
            request(attachment);
        }
    }
}
