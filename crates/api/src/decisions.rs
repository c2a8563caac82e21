//! Keeps a late attach or detach from undoing one that was decided on after it.
//!
//! **Problem.** A caller repeats a request under its idempotency key until it has an answer. But a caller that is
//! replaced takes its key along, and its request may still arrive after its successor has detached and attached.
//!
//! **Rule.** Each response shows this process's clock. A request may say when, by that clock, its caller decided on it.
//! It is refused if the same token has since decided on the opposite change of that attachment, and has made it.
//! So no caller's clock matters.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::UNIX_EPOCH;

/// The response's header with the clock, in milliseconds.
pub const CLOCK: &str = "Stonework-Clock";
/// The request's header with the time of its decision.
pub const DECIDED_AT: &str = "Stonework-Decided-At";

const MAX_DECISIONS: usize = 65_536;

/// A token, an attachment and a kind of change.
pub(crate) type Change = [u8; 32];

pub(crate) fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// When each change that has been made was last decided on.
#[derive(Default)]
pub(crate) struct Decisions(Mutex<HashMap<Change, u64>>);

impl Decisions {
    pub(crate) fn note(&self, change: Change, decided_at_ms: u64) {
        let mut times = self.0.lock().expect("nothing panics under this lock");
        if times.len() >= MAX_DECISIONS {
            let mut all = Vec::from_iter(times.values().copied());
            let (_, &mut median, _) = all.select_nth_unstable(MAX_DECISIONS / 2);
            times.retain(|_, it| *it > median);
        }
        let last = times.entry(change).or_default();
        // A time in the future is from before the clock was set back.
        *last = decided_at_ms.max(if *last <= now_ms() { *last } else { 0 });
    }

    pub(crate) fn has_later(&self, change: &Change, decided_at_ms: u64) -> bool {
        let times = self.0.lock().expect("nothing panics under this lock");
        (times.get(change)).is_some_and(|&it| decided_at_ms < it && it <= now_ms())
    }
}
