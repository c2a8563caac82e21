//! Takes a large set of volumes a few at a time, so that no turn of the manager visits them all.

use std::collections::BTreeSet;
use std::ops::Bound;

use stonework_map::VolumeId;

/// A place in a set, which may change between two calls.
#[derive(Default)]
pub(crate) struct Rota {
    last: VolumeId,
}

impl Rota {
    /// Up to `count` different volumes. None comes again before all the others have had their turn.
    pub(crate) fn next(&mut self, volumes: &BTreeSet<VolumeId>, count: usize) -> Vec<VolumeId> {
        let later = volumes.range((Bound::Excluded(self.last), Bound::Unbounded));
        let next = Vec::from_iter(
            later
                .chain(volumes.range(..=self.last))
                .take(count)
                .copied(),
        );
        self.last = next.last().copied().unwrap_or(self.last);
        next
    }
}
