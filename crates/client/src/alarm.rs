//! Waking an event loop from other threads, with one system call for all that they queue for a turn.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;

/// Interrupts a loop's poll.
pub struct Alarm {
    waker: mio::Waker,
    /// The loop has been woken, and has yet to read its queues. Further calls then need no system
    /// call.
    is_ringing: AtomicBool,
}

impl Alarm {
    /// An alarm that causes events with this token. It takes the place of the poll's one [`mio::Waker`].
    pub fn new(registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        Ok(Self {
            waker: mio::Waker::new(registry, token)?,
            is_ringing: AtomicBool::new(false),
        })
    }

    /// The loop calls this before it reads its queues, so that anything later wakes it again.
    pub fn acknowledge(&self) {
        // The swap, unlike a store, makes all that earlier senders have queued visible.
        self.is_ringing.swap(false, Ordering::AcqRel);
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_ringing.swap(true, Ordering::AcqRel) {
            // The wake fails only if the poll is gone, and then nobody waits.
            let _ = self.waker.wake();
        }
    }
}
