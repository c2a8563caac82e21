//! The proof pages that were used last, so that a small read takes one disk operation and not two.

use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::{ProofPage, Slot};

/// What an entry takes beside its proof, with the table's and the allocator's share.
const ENTRY_BYTES: u64 = 256;

pub(crate) struct ProofCache {
    pages: LruCache<Slot, ProofPage, FxBuildHasher>,
    bytes: u64,
    max_bytes: u64,
}

impl ProofCache {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            pages: LruCache::unbounded_with_hasher(FxBuildHasher),
            bytes: 0,
            max_bytes,
        }
    }

    pub fn get(&mut self, slot: Slot) -> Option<ProofPage> {
        self.pages.get(&slot).cloned()
    }

    pub fn insert(&mut self, slot: Slot, page: ProofPage) {
        self.bytes += weight(&page);
        self.bytes -= self.pages.put(slot, page).as_ref().map_or(0, weight);
        while self.bytes > self.max_bytes {
            let (_, oldest) = self
                .pages
                .pop_lru()
                .expect("the bytes are those of the pages");
            self.bytes -= weight(&oldest);
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        self.bytes -= self.pages.pop(&slot).as_ref().map_or(0, weight);
    }
}

fn weight(page: &ProofPage) -> u64 {
    ENTRY_BYTES + page.proof.len() as u64
}
