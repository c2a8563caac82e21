//! Lets a read or a block status end, however often the shared log is closed.
//!
//! **Problem.** A close interrupts every read. Writers that fill each log faster than a read can end would starve it,
//! and so would a liar that leaves an entry in doubt in each log.
//!
//! **Rule.** A request that has once found a log open reads no later log. Every later log is younger than the
//! request, so its initial value was the volume's at a moment during the request. That value is in a commit, and
//! reading a commit needs no open log.

use std::cell::Cell;

use stonework_map::LogId;
use stonework_mutant::mutant;

use crate::SharedLog;

/// What one read or block status remembers from one log to the next.
#[derive(Default)]
pub struct Lookout {
    has_begun: Cell<bool>,
    /// A log that was open after the request began.
    open_log: Cell<Option<LogId>>,
}

impl Lookout {
    /// Whether the request may return the initial value of this log, or of any later one.
    pub fn is_older_than(&self, log: &SharedLog) -> bool {
        mutant!(trusts_any_later_commit => return self.has_begun.get());
        (self.open_log.get()).is_some_and(|it| it < log.volume().log.id)
            && !mutant!(reads_every_log)
    }

    /// Ends when the request may read this log. If an earlier attempt was interrupted before its answers had come,
    /// this one first asks a question whose answers are short and need no room.
    pub async fn enter(&self, log: &SharedLog) {
        if self.has_begun.replace(true) {
            log.confirm_open().await;
            self.note_open(log);
        }
    }

    /// So many members have answered in this log that no later one had begun when they were asked.
    pub(crate) fn note_open(&self, log: &SharedLog) {
        self.open_log.set(Some(log.volume().log.id));
    }
}
