//! Memory for the censuses of large volumes.
//!
//! A census walks the whole index however few victims it can remember. With a fixed memory, the fetches for
//! each copied block would grow with the volume. So a large volume that has to be cleaned reserves memory in
//! step with what it stores, beside its thread's cache, and keeps that until it is closed.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use stonework_map::VolumeId;

use crate::PageCache;
use crate::cleaner::Limits;

/// This is 96 MiB for a TiB. Half of it holds the victims of a census, which are about a fortieth of the volume.
/// A quarter holds the counts of the next census, and a quarter the victims that are left when that begins.
const BYTES_PER_1024_BLOCKS: u64 = 384;

/// The memory that a process has left for the censuses of its large volumes. Cheap to clone.
#[derive(Clone, Default)]
pub struct CensusMemory(pub(crate) Arc<AtomicUsize>);

impl CensusMemory {
    /// Nothing is allocated until a volume needs it.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(bytes.into()))
    }

    /// Takes as many of these bytes as are left.
    fn take(&self, bytes: usize) -> usize {
        let left = self
            .0
            .fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(bytes)));
        left.expect("the update has a value").min(bytes)
    }
}

/// One volume's part of the [`CensusMemory`].
pub(crate) struct Reservation {
    volume: VolumeId,
    cache: PageCache,
    bytes: usize,
    has_warned: bool,
}

impl Reservation {
    pub fn new(volume: VolumeId, cache: &PageCache) -> Self {
        Self {
            volume,
            cache: cache.clone(),
            bytes: 0,
            has_warned: false,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Reserves what so many stored blocks need, unless the usual limits do.
    pub fn grow(&mut self, stored_blocks: u64, usual: Limits) {
        let needed = (stored_blocks / 1024 * BYTES_PER_1024_BLOCKS) as usize;
        if needed / 2 <= usual.victim_bytes {
            return;
        }
        self.bytes += self
            .cache
            .census_memory()
            .take(needed.saturating_sub(self.bytes));
        let is_starved = self.limits(usual).victim_bytes < needed / 8;
        if is_starved && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                volume = %self.volume,
                lacking_mib = (needed - self.bytes) >> 20,
                "this volume is cleaned slowly; on a gateway, raise `memory_bytes` by seven times what it lacks"
            );
        }
    }

    /// The usual limits, raised by what is reserved.
    pub fn limits(&self, usual: Limits) -> Limits {
        Limits {
            victim_bytes: usual.victim_bytes.max(self.bytes / 2),
            window_bytes: usual.window_bytes.max(self.bytes / 4),
            ..usual
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.cache.forget_census(self.volume);
            self.cache.census_memory().0.fetch_add(self.bytes, Relaxed);
        }
    }
}
