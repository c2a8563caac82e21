//! The parts that a member held until its disk damaged them.
//!
//! A full server also lacks parts that it never had. If it spent the freed slots on those, rot would cost
//! a segment a column that it had for good. So the slots are kept for the damaged parts, also after a restart.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;

use stonework_map::{Digest, GroupId, Mark, Parts, SegmentId, VolumeId};
use stonework_storage::{Key, Storage};

use crate::rows;

pub struct DamagedParts {
    storage: Rc<dyn Storage>,
    by_segment: RefCell<BTreeMap<SegmentId, Parts>>,
    count: Cell<u64>,
}

/// What a row's key has in place of a hash: the segment's mark and counter, its damaged parts, and padding.
type Note = (Mark, u32, u64, [u8; 4]);

fn key(volume: VolumeId, group: GroupId, digest: Digest) -> Key {
    Key {
        volume,
        table: rows::DAMAGED_PARTS,
        number: group.0.into(),
        digest,
    }
}

fn key_of(segment: SegmentId, parts: Parts) -> Option<Key> {
    let note: Note = (segment.mark, segment.counter, parts.0, [0; 4]);
    let digest = Digest(
        rows::encode(&note)
            .try_into()
            .expect("a note is as long as a hash"),
    );
    (!parts.is_empty()).then(|| key(segment.volume, segment.group, digest))
}

impl DamagedParts {
    pub fn new(storage: &Rc<dyn Storage>) -> Self {
        Self {
            storage: storage.clone(),
            by_segment: RefCell::default(),
            count: Cell::default(),
        }
    }

    /// Takes in what earlier runs have noted about one share, and returns the segments.
    pub fn load(&self, volume: VolumeId, group: GroupId) -> Vec<SegmentId> {
        let range = key(volume, group, Digest::default())..=key(volume, group, Digest::HIGHEST);
        let load = |(key, _): (Key, u32)| {
            let (mark, counter, parts, _): Note = borsh::from_slice(&key.digest.0).ok()?;
            let segment = SegmentId {
                volume,
                group,
                mark,
                counter,
            };
            // Rot may have revived an earlier row of the segment.
            let other = self.replace(segment, Parts(parts));
            if let Some(stale) = key_of(segment, other).filter(|&it| it != key) {
                self.storage.apply(vec![rows::remove(stale)]);
            }
            Some(segment)
        };
        (self.storage.keys(range, usize::MAX).into_iter())
            .filter_map(load)
            .collect()
    }

    pub fn count(&self) -> u64 {
        self.count.get()
    }

    pub fn of(&self, segment: SegmentId) -> Parts {
        (self.by_segment.borrow().get(&segment).copied()).unwrap_or_default()
    }

    /// The first `limit` wanted segments from this bound on that have damaged parts.
    pub fn segments(
        &self,
        from: Bound<SegmentId>,
        is_wanted: impl Fn(&SegmentId) -> bool,
        limit: usize,
    ) -> Vec<SegmentId> {
        let by_segment = self.by_segment.borrow();
        let later = by_segment.range((from, Bound::Unbounded));
        (later.map(|(&segment, _)| segment))
            .filter(is_wanted)
            .take(limit)
            .collect()
    }

    pub fn insert(&self, segment: SegmentId, part: u8) {
        self.set(segment, self.of(segment).union(Parts::from_iter([part])));
    }

    /// Forgets those of the segment's parts that are no longer lacking.
    pub fn retain(&self, segment: SegmentId, lacking: Parts) {
        self.set(segment, Parts(self.of(segment).0 & lacking.0));
    }

    fn set(&self, segment: SegmentId, parts: Parts) {
        let before = self.replace(segment, parts);
        if before != parts {
            let old = key_of(segment, before).map(rows::remove);
            let new = key_of(segment, parts).map(|key| rows::put(key, &()));
            self.storage.apply(old.into_iter().chain(new).collect());
        }
    }

    /// Changes only the memory, and returns what that had.
    fn replace(&self, segment: SegmentId, parts: Parts) -> Parts {
        let before = self.of(segment);
        (self.count).update(|count| count + parts.len() as u64 - before.len() as u64);
        match parts.is_empty() {
            true => self.by_segment.borrow_mut().remove(&segment),
            false => self.by_segment.borrow_mut().insert(segment, parts),
        };
        before
    }
}
