//! A value for every block, kept as runs of equal values.
//!
//! A long trim gives half a million blocks a record and an empty piece. The simulator walks every
//! disk after each sync, and keeps many copies of it, so neither may cost something for each block.

use std::collections::BTreeMap;
use std::ops::Range;

use stonework_map::{BlockId, ExtentId};

/// It may lie beyond its extent's end, where every disk has it unwritten.
pub fn next_block(block: BlockId) -> BlockId {
    BlockId {
        index: block.index + 1,
        ..block
    }
}

/// The blocks of a run, which lies in one extent.
pub fn blocks(Range { start, end }: Range<BlockId>) -> impl Iterator<Item = BlockId> {
    (start.index..end.index).map(move |index| BlockId { index, ..start })
}

/// A map from blocks to values.
#[derive(Clone)]
pub struct Runs<T> {
    /// Each block that differs from the block before it. So the last entry of an extent is `None`.
    steps: BTreeMap<BlockId, Option<T>>,
}

impl<T> Default for Runs<T> {
    fn default() -> Self {
        let steps = BTreeMap::new();
        Self { steps }
    }
}

impl<T: Clone + PartialEq> Runs<T> {
    pub fn get(&self, block: BlockId) -> Option<&T> {
        self.steps.range(..=block).next_back()?.1.as_ref()
    }

    pub fn set(&mut self, block: BlockId, value: Option<T>) {
        let next = next_block(block);
        let after = self.get(next).cloned();
        self.set_step(block, value);
        self.set_step(next, after);
    }

    fn set_step(&mut self, block: BlockId, value: Option<T>) {
        self.steps.remove(&block);
        if self.get(block) != value.as_ref() {
            self.steps.insert(block, value);
        }
    }

    pub fn remove_extent(&mut self, extent: ExtentId) {
        self.steps.retain(|block, _| block.extent != extent);
    }

    /// The first block of each run, and the block after its last.
    pub fn boundaries(&self) -> impl Iterator<Item = BlockId> {
        self.steps.keys().copied()
    }

    /// Whether all these blocks lie in one run, or in one gap.
    pub fn is_uniform(&self, Range { start, end }: Range<BlockId>) -> bool {
        self.steps.range(next_block(start)..end).next().is_none()
    }

    pub fn runs(&self) -> impl Iterator<Item = (Range<BlockId>, &T)> {
        runs_between(self.steps.iter())
    }

    pub fn in_extent(&self, extent: ExtentId) -> impl Iterator<Item = (BlockId, &T)> {
        let steps = self.steps.range(extent.block(0)..);
        runs_between(steps.take_while(move |(block, _)| block.extent == extent))
            .flat_map(|(run, value)| blocks(run).map(move |block| (block, value)))
    }

    /// The first extent with a value, from this one on.
    pub fn next_extent(&self, from: ExtentId) -> Option<ExtentId> {
        Some(self.steps.range(from.block(0)..).next()?.0.extent)
    }
}

fn runs_between<'a, T: 'a>(
    steps: impl Iterator<Item = (&'a BlockId, &'a Option<T>)> + Clone,
) -> impl Iterator<Item = (Range<BlockId>, &'a T)> {
    let pairs = steps.clone().zip(steps.skip(1));
    pairs.filter_map(|((&start, value), (&end, _))| Some((start..end, value.as_ref()?)))
}

#[cfg(test)]
mod tests {
    use stonework_map::VolumeId;

    use super::*;
    use crate::rng::SimRng;

    #[test]
    fn runs_agree_with_a_plain_map_and_are_as_few_as_possible() {
        let volume = VolumeId(1);
        let extents = [0, 1, 5].map(|index| ExtentId { volume, index });
        let indexes = [0, 1, 2, 3, 1022, 1023];
        let (mut runs, mut map) = (Runs::default(), BTreeMap::new());
        let mut rng = SimRng::new(0);

        for _ in 0..10_000 {
            let block = rng.pick(&extents).block(rng.pick(&indexes));
            let value = rng.pick(&[None, Some(1), Some(1), Some(2)]);
            runs.set(block, value);
            map.remove(&block);
            map.extend(value.map(|value| (block, value)));
            if rng.chance(0.02) {
                runs.remove_extent(block.extent);
                map.retain(|it, _| it.extent != block.extent);
            }

            assert_eq!(runs.get(block), map.get(&block));
            let listed = extents.iter().flat_map(|&extent| runs.in_extent(extent));
            assert!(listed.eq(map.iter().map(|(&block, value)| (block, value))));
            assert!(runs.steps.values().is_sorted_by(|a, b| a != b));
        }
    }

    /// The checks pass over a block that is no boundary, and over a run that is uniform.
    #[test]
    fn no_difference_between_neighbours_is_hidden() {
        let volume = VolumeId(1);
        let extents = [0, 1].map(|index| ExtentId { volume, index });
        let all = Vec::from_iter((extents.iter()).flat_map(|it| (0..5).map(|at| it.block(at))));
        let settable = Vec::from_iter(all.iter().copied().filter(|it| it.index < 4));

        for pattern in 0..3_u32.pow(8) {
            let (mut runs, mut map) = (Runs::default(), BTreeMap::new());
            settable.iter().for_each(|&block| runs.set(block, Some(1)));
            for (digit, &block) in (0..).zip(&settable) {
                let value = Some(pattern / 3_u32.pow(digit) % 3).filter(|&it| it > 0);
                runs.set(block, value);
                map.extend(value.map(|value| (block, value)));
            }

            let before = |block: &BlockId| {
                let index = block.index.checked_sub(1)?;
                map.get(&block.extent.block(index))
            };
            let differing = all.iter().filter(|it| map.get(it) != before(it));
            assert!(runs.boundaries().eq(differing.copied()));
            assert!(all.iter().all(|it| runs.get(*it) == map.get(it)));
            let listed = runs.runs().flat_map(|(run, _)| blocks(run));
            assert!(listed.eq(map.keys().copied()));
            for &start in &settable {
                for end in (start.index + 1..5).map(|index| start.extent.block(index)) {
                    let is_uniform = blocks(start..end).all(|it| map.get(&it) == map.get(&start));
                    assert_eq!(runs.is_uniform(start..end), is_uniform);
                }
            }
            for extent in extents {
                let next = map.range(extent.block(0)..).next().map(|it| it.0.extent);
                assert_eq!(runs.next_extent(extent), next);
            }
        }
    }
}
