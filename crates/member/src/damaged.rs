//! The parts that a member held until its disk damaged them.
//!
//! A full server also lacks parts that it never had. If it spent the freed slots on those, rot would cost
//! a segment a column that it had for good. So the slots are kept for the damaged parts.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;

use stonework_map::{Parts, SegmentId};

#[derive(Default)]
pub struct DamagedParts {
    by_segment: RefCell<BTreeMap<SegmentId, Parts>>,
    count: Cell<u64>,
}

impl DamagedParts {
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
        let before = self.of(segment);
        (self.count).update(|count| count + parts.len() as u64 - before.len() as u64);
        match parts.is_empty() {
            true => self.by_segment.borrow_mut().remove(&segment),
            false => self.by_segment.borrow_mut().insert(segment, parts),
        };
    }
}
