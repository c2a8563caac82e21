//! What a session shares with its mirrors.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use stonework_map::{Credentials, Verified, Volume};

use super::lock;
use crate::Signal;

/// Only the first session changes the credentials. What servers say may come from any mirror.
#[derive(Clone)]
pub(crate) struct Notes {
    pub credentials: Arc<Credentials>,
    pub newest: Verified<Volume>,
    pub is_revoked: bool,
    /// Whether the first session has gone.
    pub is_closed: bool,
}

pub(crate) struct Board {
    notes: Mutex<Notes>,
    /// Counts the changes, so that an errand needs no lock to see that its mirror is current.
    version: AtomicU64,
    pub has_progressed: AtomicBool,
    pub changed: Signal,
}

impl Board {
    pub fn new(notes: Notes) -> Arc<Self> {
        Arc::new(Self {
            notes: notes.into(),
            version: AtomicU64::new(0),
            has_progressed: AtomicBool::new(false),
            changed: Signal::default(),
        })
    }

    pub fn amend(&self, change: impl FnOnce(&mut Notes)) {
        let mut notes = lock(&self.notes);
        change(&mut notes);
        self.version.fetch_add(1, Ordering::Release);
        drop(notes);
        self.changed.notify();
    }

    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    /// The notes, and their version.
    pub fn read(&self) -> (Notes, u64) {
        let notes = lock(&self.notes);
        (notes.clone(), self.version())
    }
}
