//! How far one export has come on its way from one process to the next.

use std::sync::atomic::{AtomicU8, Ordering};

#[derive(Clone, Copy)]
pub(super) enum Stage {
    Staying,
    /// Its connections begin no further request.
    Pausing,
    /// Its connections have left, and so will any that opens it later.
    Moved,
    /// It has come from another process. No client may open it before its connections are back in their places.
    Arriving,
}

/// Workers read this for each request.
#[derive(Default)]
pub(crate) struct Departure(AtomicU8);

impl Departure {
    pub fn has_begun(&self) -> bool {
        self.is(Stage::Pausing) || self.is(Stage::Moved)
    }

    pub fn has_moved(&self) -> bool {
        self.is(Stage::Moved)
    }

    pub fn is_arriving(&self) -> bool {
        self.is(Stage::Arriving)
    }

    pub(super) fn enter(&self, stage: Stage) {
        self.0.store(stage as u8, Ordering::SeqCst);
    }

    fn is(&self, stage: Stage) -> bool {
        self.0.load(Ordering::SeqCst) == stage as u8
    }
}
