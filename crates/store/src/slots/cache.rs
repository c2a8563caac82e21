//! The proof pages that were used last, so that a small read takes one disk operation and not two.
//!
//! Once the cache is half full, it abridges the proofs that it takes. It then holds nearly half as many again, and
//! each hit hashes for a fraction of the time that a miss would take.

use bytes::Bytes;
use lru::LruCache;
use rustc_hash::FxBuildHasher;
use stonework_seal::AbridgedProof;

use super::{ProofPage, Slot};

/// What an entry takes beside its proof, with the table's and the allocator's share.
const ENTRY_BYTES: u64 = 192;
/// What a whole proof adds to that, since its readers share it.
const SHARING_BYTES: u64 = 64;

enum Proof {
    Whole(Bytes),
    Abridged(AbridgedProof),
}

pub(crate) struct ProofCache {
    pages: LruCache<Slot, ProofPage<Proof>, FxBuildHasher>,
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
        let page = self.pages.get(&slot)?;
        Some(page.with_proof(match &page.proof {
            Proof::Whole(proof) => proof.clone(),
            Proof::Abridged(proof) => proof.restore(),
        }))
    }

    pub fn insert(&mut self, slot: Slot, page: ProofPage) {
        let is_crowded = self.bytes > self.max_bytes / 2;
        let page = page.with_proof(match is_crowded.then(|| AbridgedProof::new(&page.proof)) {
            Some(Some(abridged)) => Proof::Abridged(abridged),
            _ => Proof::Whole(page.proof.clone()),
        });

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

fn weight(page: &ProofPage<Proof>) -> u64 {
    match &page.proof {
        Proof::Whole(proof) => ENTRY_BYTES + SHARING_BYTES + proof.len() as u64,
        Proof::Abridged(proof) => ENTRY_BYTES + proof.bytes() as u64,
    }
}

#[cfg(test)]
mod tests {
    use stonework_map::{BLOCK_BYTES, Code, MAX_PART_ROWS, Shape};
    use stonework_seal::{PartImage, SealedSegment};

    use super::*;

    /// A column of three whole parts, and of one with so many rows.
    fn images(last_rows: usize) -> Vec<PartImage> {
        let code = Code::ALL[0];
        let blocks = (3 * MAX_PART_ROWS + last_rows) * code.data();
        let shape = Shape::new(code, MAX_PART_ROWS, blocks).unwrap();
        let data = Bytes::from_iter((0..blocks * BLOCK_BYTES).map(|at| (at % 251) as u8));
        let column = SealedSegment::new(b"", shape, &[data]).columns.remove(1);
        column.check(b"", shape, 1).unwrap().parts
    }

    #[test]
    fn a_crowded_cache_holds_two_fifths_more_and_gives_each_proof_back_unchanged() {
        let page = ProofPage::of(&images(1)[0]);
        let mut cache =
            ProofCache::new(100 * weight(&page.with_proof(Proof::Whole(page.proof.clone()))));
        (0..1000).for_each(|slot| cache.insert(slot, page.clone()));
        assert!(cache.pages.len() >= 140);

        for image in (1..=MAX_PART_ROWS).flat_map(images) {
            let mut changed = image.proof.to_vec();
            *changed.last_mut().unwrap() ^= 1;
            for proof in [image.proof.clone(), changed.into(), image.proof.slice(..9)] {
                cache.insert(0, ProofPage::of(&image).with_proof(proof.clone()));
                assert_eq!(cache.get(0).unwrap().proof, proof);
            }
        }
    }
}
