//! Runs of blocks, each with the number of the change that wrote it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use smallvec::SmallVec;
use stonework_map::{BLOCK_BYTES, Line, Volume};

/// Where the contents of a run of blocks are.
#[derive(Clone, Debug, PartialEq)]
pub enum Place {
    /// Nowhere, since the blocks are a hole.
    Zeros,
    /// Here.
    Memory(Bytes),
    /// In consecutive blocks of a segment, from `first` on.
    Stored { line: Rc<Line>, first: u16 },
    /// Nowhere, since a lying holder has left an invalid pointer. Only the index says this.
    Invalid,
}

impl Place {
    /// Whether a pin or an ancestor keeps the blocks, even once they are overwritten.
    pub fn is_kept(&self, volume: &Volume) -> bool {
        matches!(self, Self::Stored { line, .. } if Some(line.segment.mark) <= volume.kept_through())
            && !stonework_mutant::mutant!(overwrites_pinned_freely)
    }
}

/// A run of blocks that one change wrote.
#[derive(Clone, Debug, PartialEq)]
pub struct Extent {
    pub blocks: Range<u64>,
    /// The change's number, or 0 for what is older than every change.
    pub number: u64,
    pub place: Place,
}

impl Extent {
    pub fn len(&self) -> u64 {
        self.blocks.end - self.blocks.start
    }

    pub fn overlaps(&self, blocks: &Range<u64>) -> bool {
        self.blocks.start < blocks.end && blocks.start < self.blocks.end
    }

    /// How many of these blocks the extent makes holes.
    pub fn zeros_in(&self, blocks: &Range<u64>) -> u64 {
        match self.overlaps(blocks) && self.place == Place::Zeros {
            true => self.clip(blocks).len(),
            false => 0,
        }
    }

    /// The piece that lies within `blocks`, which must overlap the extent.
    pub fn clip(&self, blocks: &Range<u64>) -> Self {
        let blocks = blocks.start.max(self.blocks.start)..blocks.end.min(self.blocks.end);
        assert!(!blocks.is_empty());

        let offset = |block: u64| (block - self.blocks.start) as usize;
        let place = match &self.place {
            Place::Memory(data) => Place::Memory(
                data.slice(offset(blocks.start) * BLOCK_BYTES..offset(blocks.end) * BLOCK_BYTES),
            ),
            Place::Stored { line, first } => Place::Stored {
                line: line.clone(),
                first: first + offset(blocks.start) as u16,
            },
            uniform => uniform.clone(),
        };
        Self {
            blocks,
            number: self.number,
            place,
        }
    }

    /// The bytes of an extent that is in memory.
    pub fn data(&self) -> &Bytes {
        match &self.place {
            Place::Memory(data) => data,
            _ => panic!("the extent is not in memory"),
        }
    }
}

/// Extents that do not overlap. Each block has the highest-numbered change that was inserted for it,
/// so the order of insertion matters only among equal numbers, where the last one wins.
#[derive(Clone, Debug, Default)]
pub struct Extents {
    by_start: BTreeMap<u64, Extent>,
    blocks: u64,
}

impl Extents {
    /// What one extent takes in memory, with its share of a node that is not full.
    pub const EXTENT_BYTES: usize = 2 * size_of::<Extent>();

    /// The number of extents.
    pub fn len(&self) -> usize {
        self.by_start.len()
    }

    /// The number of blocks.
    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    /// All extents, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = &Extent> {
        self.by_start.values()
    }

    /// The whole extents that overlap `blocks`, in ascending order.
    pub fn overlapping(&self, blocks: &Range<u64>) -> impl Iterator<Item = &Extent> + use<'_> {
        let before = self.by_start.range(..blocks.start).next_back();
        let before = before.filter(|(_, extent)| extent.overlaps(blocks));
        let within = self.by_start.range(blocks.clone());
        before.into_iter().chain(within).map(|(_, extent)| extent)
    }

    /// How many of `blocks` are here.
    pub fn blocks_in(&self, blocks: &Range<u64>) -> u64 {
        let within =
            |one: &Extent| one.blocks.end.min(blocks.end) - one.blocks.start.max(blocks.start);
        self.overlapping(blocks).map(within).sum()
    }

    /// Gives the extent those of its blocks that have no higher number.
    pub fn insert(&mut self, extent: Extent) {
        assert!(!extent.blocks.is_empty());
        if self.remove_through(&extent.blocks, extent.number) {
            return self.add(extent);
        }

        let newer = self.overlapping(&extent.blocks);
        let newer: SmallVec<[_; 2]> = newer.map(|newer| newer.blocks.clone()).collect();
        let mut next = extent.blocks.start;
        let end = extent.blocks.end..extent.blocks.end;
        for taken in newer.into_iter().chain([end]) {
            if next < taken.start {
                self.add(extent.clip(&(next..taken.start)));
            }
            next = taken.end;
        }
    }

    /// Forgets those of `blocks` that have this number or a lower one, and says whether none is left.
    pub fn remove_through(&mut self, blocks: &Range<u64>, number: u64) -> bool {
        // Going down from the end takes one search of the tree, and every write comes here several times.
        let below = self.by_start.range(..blocks.end).rev();
        let (mut starts, mut is_clear) = (SmallVec::<[u64; 2]>::new(), true);
        for (&start, old) in below.take_while(|(_, old)| old.overlaps(blocks)) {
            match old.number <= number {
                true => starts.push(start),
                false => is_clear = false,
            }
        }
        for start in starts {
            let old = self.by_start.remove(&start).expect("it was just found");
            self.blocks -= old.len();
            for rest in [old.blocks.start..blocks.start, blocks.end..old.blocks.end] {
                if !rest.is_empty() {
                    self.add(old.clip(&rest));
                }
            }
        }
        is_clear
    }

    fn add(&mut self, extent: Extent) {
        self.blocks += extent.len();
        let replaced = self.by_start.insert(extent.blocks.start, extent);
        assert!(replaced.is_none());
    }
}

impl Extend<Extent> for Extents {
    fn extend<I: IntoIterator<Item = Extent>>(&mut self, extents: I) {
        extents.into_iter().for_each(|extent| self.insert(extent));
    }
}

impl IntoIterator for Extents {
    type Item = Extent;
    type IntoIter = std::collections::btree_map::IntoValues<u64, Extent>;

    fn into_iter(self) -> Self::IntoIter {
        self.by_start.into_values()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const BLOCKS: usize = 24;

    /// Each block's bytes tell the block and the step that wrote it.
    fn extent(blocks: Range<u64>, number: u64, step: u8) -> Extent {
        let bytes = |block| [block as u8, step].repeat(BLOCK_BYTES / 2);
        let data: Vec<u8> = blocks.clone().flat_map(bytes).collect();
        let place = Place::Memory(data.into());
        Extent {
            blocks,
            number,
            place,
        }
    }

    #[test]
    fn each_block_has_its_highest_number_in_any_order_of_insertion() {
        for seed in 0..200 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut extents, mut model) = (Extents::default(), [None; BLOCKS]);
            for step in 0..30 {
                let start = rng.random_range(0..BLOCKS);
                let (end, number) = (rng.random_range(start..BLOCKS) + 1, rng.random_range(0..12));
                let (blocks, is_insertion) = (start as u64..end as u64, rng.random_ratio(3, 4));
                match is_insertion {
                    true => extents.insert(extent(blocks.clone(), number, step)),
                    false => _ = extents.remove_through(&blocks, number),
                }
                for old in &mut model[start..end] {
                    if old.is_none_or(|(old, _)| old <= number) {
                        *old = is_insertion.then_some((number, step));
                    }
                }

                for (block, expected) in (0..).zip(model) {
                    let one = block..block + 1;
                    let found = extents
                        .overlapping(&one)
                        .next()
                        .map(|found| found.clip(&one));
                    assert!(found == expected.map(|(number, step)| extent(one, number, step)));
                }
                let count = |model: &[Option<_>]| model.iter().flatten().count() as u64;
                assert_eq!(extents.blocks(), count(&model));
                assert_eq!(extents.blocks_in(&blocks), count(&model[start..end]));
            }
        }
    }
}
