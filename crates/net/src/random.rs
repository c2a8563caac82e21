//! Seeds each thread's generator of random numbers, unless the process is exiting.
//!
//! **Problem.** AWS-LC seeds a thread's generator at its first use, from a global one which it frees
//! when the process exits. A thread that begins its first handshake after that aborts the process,
//! and a command that has succeeded seems to have failed. Such threads cannot all be joined first,
//! since they may wait for a peer that is away.
//!
//! **Rule.** A thread is seeded before its first handshake, under a lock that the exit takes for good.

use std::cell::Cell;
use std::sync::{Mutex, Once};

static SEEDING: Mutex<()> = Mutex::new(());

thread_local! {
    static IS_SEEDED: Cell<bool> = const { Cell::new(false) };
}

/// In a process that is exiting, this may never return.
pub(crate) fn seed_this_thread() {
    static REGISTRATION: Once = Once::new();
    if IS_SEEDED.replace(true) {
        return;
    }
    // SAFETY: the handler does not unwind, and uses only a static.
    REGISTRATION.call_once(|| _ = unsafe { libc::atexit(end_seeding) });
    let _seeding = SEEDING.lock();
    aws_lc_rs::rand::fill(&mut [0]).expect("AWS-LC aborts if it has no entropy");
}

/// The handlers of `atexit` run before the destructors of libraries.
extern "C" fn end_seeding() {
    // A later handler may still make a connection on this thread, and must not wait for itself.
    IS_SEEDED.set(true);
    std::mem::forget(SEEDING.lock());
}
