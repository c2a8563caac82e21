//! Which blocks of a shared log are *rough*. A block has the volume's block size here.
//!
//! **Problem.** A reader may return any entry that is high enough, and need not wait for the lower ones. But if a
//! lower one has other sectors, it could appear later beneath a write that was read without it. And two reads that
//! take each sector from another entry could each miss the write that the other has.
//!
//! **Rule.** A read of a block is rough if two of its writes in this log overlap and differ in extent, or if one has
//! an edge inside the read. Readers of a rough block wait until nobody is writing it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stonework_log::replica::whole_units;
use stonework_mutant::mutant;

pub struct Shapes {
    unit: u64,
    /// The ends of the writes that fill only part of a block, by their starts. None overlaps another.
    parts: BTreeMap<u64, u64>,
    /// The first sectors of the blocks in which two writes overlap and differ. These blocks have no `parts`.
    tangled: BTreeSet<u64>,
    /// The most that both may have together.
    max_items: usize,
}

impl Shapes {
    pub fn new(unit_sectors: u64, max_items: usize) -> Self {
        Self {
            unit: unit_sectors,
            parts: BTreeMap::new(),
            tangled: BTreeSet::new(),
            max_items,
        }
    }

    /// Whether a write of these sectors can be noted. A shape outlasts its entry, so a log that collects its
    /// entries could otherwise have any number.
    pub fn has_room_for(&self, sectors: &Range<u64>) -> bool {
        self.parts.len() + self.tangled.len() < self.max_items
            || self.parts_of(sectors).all(|part| self.knows(&part))
    }

    /// Notes a write. `is_written` says whether any of some sectors has had an earlier one.
    pub fn note(&mut self, sectors: &Range<u64>, is_written: impl Fn(Range<u64>) -> bool) {
        for part in self.parts_of(sectors) {
            if self.knows(&part) {
                continue;
            }
            match is_written(part.clone()) {
                true => self.tangle(part.start),
                false => _ = self.parts.insert(part.start, part.end),
            }
        }

        let (start, end) = self.filled(sectors);
        while let Some((&sector, _)) = self.parts.range(start..end.max(start)).next() {
            self.tangle(sector);
        }
    }

    /// The first sector of each block of which a read of these sectors is rough, in ascending order. It stops after
    /// so many blocks.
    pub fn rough(&self, sectors: &Range<u64>, max_blocks: usize) -> Vec<u64> {
        let blocks = whole_units(sectors, self.unit);
        let is_inside = |edge: u64| {
            sectors.start < edge && edge < sectors.end && !edge.is_multiple_of(self.unit)
        };
        let mut last = None;
        let split = (self.parts.range(blocks.clone()))
            .filter(|&(&start, &end)| {
                (is_inside(start) || is_inside(end)) && !mutant!(edges_are_plain)
            })
            .map(|(start, _)| start - start % self.unit)
            .filter(|&block| last.replace(block) != Some(block));
        let tangled =
            (self.tangled.range(blocks).copied()).filter(|_| !mutant!(overlaps_are_plain));

        let mut rough = Vec::from_iter(split.take(max_blocks).chain(tangled.take(max_blocks)));
        rough.sort_unstable();
        rough.truncate(max_blocks);
        rough
    }

    fn knows(&self, part: &Range<u64>) -> bool {
        self.parts.get(&part.start) == Some(&part.end)
            || self
                .tangled
                .contains(&(part.start - part.start % self.unit))
    }

    fn tangle(&mut self, sector: u64) {
        let block = whole_units(&(sector..sector + 1), self.unit);
        self.tangled.insert(block.start);
        self.parts.extract_if(block, |_, _| true).for_each(drop);
    }

    /// The bounds of the blocks that the sectors fill. They are reversed if the sectors lie inside one block.
    fn filled(&self, sectors: &Range<u64>) -> (u64, u64) {
        let end = sectors.end - sectors.end % self.unit;
        (sectors.start.next_multiple_of(self.unit), end)
    }

    /// What the sectors have of each block that they do not fill.
    fn parts_of(&self, sectors: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        let (start, end) = self.filled(sectors);
        let head = sectors.start..start.min(sectors.end);
        let tail = end.max(head.end)..sectors.end;
        [head, tail].into_iter().filter(|part| !part.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_three_writes_agree_with_the_definition() {
        const UNIT: u64 = 3;
        let ranges = Vec::from_iter((0..6).flat_map(|a| (a + 1..=6).map(move |b| a..b)));
        let mask = |range: &Range<u64>, block: u64| -> u8 {
            let own = range.clone().filter(|sector| sector / UNIT == block);
            own.map(|sector| 1 << (sector % UNIT)).sum()
        };

        for choice in 0..ranges.len().pow(3) {
            let writes = [0, 1, 2].map(|at| &ranges[choice / ranges.len().pow(at) % ranges.len()]);
            let mut shapes = Shapes::new(UNIT, usize::MAX);
            for (count, write) in writes.iter().enumerate() {
                let is_written = |sector| writes[..count].iter().any(|it| it.contains(&sector));
                shapes.note(write, |mut sectors| sectors.any(is_written));
            }

            for read in &ranges {
                let is_rough = |&block: &u64| {
                    let (read, masks) = (mask(read, block), writes.map(|it| mask(it, block)));
                    let differs = |a: u8| masks.iter().any(|&b| a != b && a & b != 0);
                    let splits = |a: u8| a & read != 0 && a & read != read;
                    read != 0 && masks.iter().any(|&it| differs(it) || splits(it))
                };
                let rough = Vec::from_iter((0..2).filter(is_rough).map(|block| block * UNIT));
                assert_eq!(shapes.rough(read, 2), rough, "{writes:?} {read:?}");
            }
        }
    }

    #[test]
    fn a_full_table_takes_only_whole_blocks_and_the_shapes_that_it_has() {
        let mut shapes = Shapes::new(8, 1);
        shapes.note(&(1..2), |_| false);
        let fits = [1..2, 8..24, 2..3, 8..17].map(|it| shapes.has_room_for(&it));
        assert_eq!(fits, [true, true, false, false]);
    }
}
