//! What a write or a trim had done when it failed.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// One run of the bytes that a failed change has left behind.
pub struct Effect {
    /// Its place in the volume.
    pub bytes: Range<u64>,
    /// A [digest](Self::digest) of the data, or `None` for a trim.
    pub digest: Option<u64>,
    is_void: AtomicBool,
}

impl Effect {
    /// An effect that a copy of its change may follow.
    pub fn new(bytes: Range<u64>, digest: Option<u64>) -> Self {
        let is_void = AtomicBool::new(false);
        Self {
            bytes,
            digest,
            is_void,
        }
    }

    /// The digest of all that the hasher has taken.
    pub fn digest(hasher: &blake3::Hasher) -> u64 {
        u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
    }

    /// Whether its writer has gone on, so that no later change is taken for a copy.
    pub fn is_void(&self) -> bool {
        self.is_void.load(Relaxed)
    }

    /// Makes that so.
    pub fn void(&self) {
        self.is_void.store(true, Relaxed);
    }
}
