//! Keeps a bridge's waiting writes from taking all its threads.
//!
//! On full disks a write to a new block waits in the gateway, while reads, overwrites and trims must go on.
//! So only [`MAX_INLINE`] changes run on the threads that take the kernel's requests. A further one waits
//! for those. If none has ended for a while, it gets a thread of its own. The kernel bounds their number.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// Each thread has one request in flight, on a connection of its own. Some are kept for reads.
pub(crate) const THREADS: usize = MAX_INLINE + 4;

const MAX_INLINE: usize = 16;

const PATIENCE: Duration = Duration::from_millis(500);

/// The changes that run on the bridge's own threads.
#[derive(Default)]
pub(crate) struct InlineChanges {
    /// Their number, and when the last of them began.
    state: Mutex<(usize, Option<Instant>)>,
    has_room: Condvar,
}

/// Counts as one of them until it is dropped.
pub(crate) struct Permit<'a>(&'a InlineChanges);

impl InlineChanges {
    /// Waits for a place, unless all are taken by changes that have stalled.
    pub fn enter(&self) -> Option<Permit<'_>> {
        let mut state = self.state.lock().unwrap();
        while let (MAX_INLINE, Some(began_at)) = *state {
            let patience = PATIENCE.checked_sub(began_at.elapsed())?;
            state = self.has_room.wait_timeout(state, patience).unwrap().0;
        }
        *state = (state.0 + 1, Some(Instant::now()));
        Some(Permit(self))
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().0 -= 1;
        self.0.has_room.notify_one();
    }
}
