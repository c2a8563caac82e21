//! Which slots are free, and which of those to take next.
//!
//! A slot is *used*, or *ready* if it is free and the file system has given it space, or else
//! *bare*. Only ready slots are handed out. Slots come in regions of 64, which is the most parts of a
//! segment, and the regions are sorted by their longest run of ready slots. So a segment gets one run
//! if any region has one, and otherwise the fewest runs.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Slot;

const REGION_SLOTS: u32 = u64::BITS;

#[derive(Clone, Copy, Default)]
struct Region {
    used: u64,
    ready: u64,
}

#[derive(Default)]
pub(crate) struct Allocator {
    regions: Vec<Region>,
    /// Each region that has a ready slot: the length of its longest run, and its index.
    by_longest_run: BTreeSet<(u8, u32)>,
    used: u64,
    ready: u64,
    /// No slot below this region is bare.
    first_bare: u32,
}

impl Allocator {
    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn ready(&self) -> u64 {
        self.ready
    }

    /// Marks a slot as used at a start. Returns false if it already is.
    pub fn claim(&mut self, slot: Slot) -> bool {
        let (index, bit) = locate(slot);
        let region = self.region(index);
        let was_free = region.used & bit == 0;
        if region.ready & bit == 0 {
            region.used |= bit;
            self.used += u64::from(was_free);
        } else {
            // The longest runs change too. That is rare, and a start claims millions of slots.
            self.update(index, |region| {
                (region.used, region.ready) = (region.used | bit, region.ready & !bit)
            });
        }
        was_free
    }

    /// Takes so many ready slots, if there are enough.
    pub fn take(&mut self, count: usize) -> Option<Vec<Slot>> {
        if self.ready < count as u64 {
            return None;
        }
        let mut slots = Vec::with_capacity(count);
        while slots.len() < count {
            let wanted = (count - slots.len()).min(REGION_SLOTS as usize) as u8;
            let fitting = self.by_longest_run.range((wanted, 0)..).next();
            let &(longest, index) = fitting
                .or(self.by_longest_run.last())
                .expect("enough slots are ready");

            let length = u32::from(wanted.min(longest));
            let fitting =
                runs(self.regions[index as usize].ready).filter(|run| run.len() as u32 >= length);
            let start = fitting
                .min_by_key(Range::len)
                .expect("the region has such a run")
                .start;
            let bits = mask(start..start + length);
            self.update(index, |region| {
                (region.used, region.ready) = (region.used | bits, region.ready & !bits)
            });
            slots.extend((start..start + length).map(|slot| index * REGION_SLOTS + slot));
        }
        Some(slots)
    }

    pub fn release(&mut self, slot: Slot) {
        let (index, bit) = locate(slot);
        self.update(index, |region| {
            assert!(region.used & bit != 0, "a slot is freed once");
            (region.used, region.ready) = (region.used & !bit, region.ready | bit);
        });
    }

    /// The lowest bare slots in the regions that this range touches, up to `count` of them, in runs.
    pub fn bare_runs(&mut self, mut count: u64, within: Range<u64>) -> Vec<Range<Slot>> {
        let mut found = Vec::new();
        let mut index = self
            .first_bare
            .max((within.start / u64::from(REGION_SLOTS)) as u32);
        while count > 0 && u64::from(index * REGION_SLOTS) < within.end {
            let region = *self.region(index);
            for run in runs(!(region.used | region.ready)) {
                let length = count.min(run.len() as u64) as u32;
                let start = index * REGION_SLOTS + run.start;
                found.extend((length > 0).then_some(start..start + length));
                count -= u64::from(length);
            }
            if found.is_empty() && index == self.first_bare {
                self.first_bare += 1;
            }
            index += 1;
        }
        found
    }

    /// Notes that runs from [`Allocator::bare_runs`] have been given space.
    pub fn make_ready(&mut self, runs: &[Range<Slot>]) {
        for run in runs {
            let start = run.start % REGION_SLOTS;
            let bits = mask(start..start + run.len() as u32);
            self.update(run.start / REGION_SLOTS, |region| region.ready |= bits);
        }
    }

    /// Makes bare the highest free slots below `end`, about `count` of them, and returns them in
    /// runs, in order.
    pub fn strip(&mut self, end: u64, count: u64) -> Vec<Range<Slot>> {
        let (mut found, mut stripped) = (Vec::new(), 0);
        for index in (0..end.div_ceil(REGION_SLOTS.into()) as u32).rev() {
            if stripped >= count {
                break;
            }
            let free = !self.region(index).used;
            self.update(index, |region| region.ready = 0);
            self.first_bare = self.first_bare.min(index);
            stripped += u64::from(free.count_ones());
            let base = index * REGION_SLOTS;
            found.extend(runs(free).map(|run| base + run.start..base + run.end));
        }
        found.sort_by_key(|run| run.start);
        found
    }

    /// The first slot of this one's region.
    pub fn region_start(slot: Slot) -> Slot {
        slot - slot % REGION_SLOTS
    }

    /// The number of slots up to the end of the last region that has been used or ready.
    pub fn extent(&self) -> u64 {
        self.regions.len() as u64 * u64::from(REGION_SLOTS)
    }

    /// Up to `count` used slots, from all over the disk.
    pub fn sample(&self, count: u64) -> Vec<Slot> {
        let mut sample: Vec<_> = (0..count)
            .filter_map(|step| {
                let from = (self.extent() * step / count) as Slot;
                let (index, bit) = locate(from);
                let regions = (index..).zip(self.regions.get(index as usize..)?);
                regions
                    .map(|(at, region)| {
                        (at, region.used & if at == index { !(bit - 1) } else { !0 })
                    })
                    .find(|&(_, used)| used != 0)
                    .map(|(at, used)| at * REGION_SLOTS + used.trailing_zeros())
            })
            .collect();
        sample.dedup();
        sample
    }

    fn region(&mut self, index: u32) -> &mut Region {
        if self.regions.len() <= index as usize {
            self.regions.resize(index as usize + 1, Region::default());
        }
        &mut self.regions[index as usize]
    }

    fn update(&mut self, index: u32, change: impl FnOnce(&mut Region)) {
        let region = self.region(index);
        let old = *region;
        change(region);
        let new = *region;
        assert_eq!(new.used & new.ready, 0);

        self.used = self.used + u64::from(new.used.count_ones()) - u64::from(old.used.count_ones());
        self.ready =
            self.ready + u64::from(new.ready.count_ones()) - u64::from(old.ready.count_ones());
        let longest = |region: Region| runs(region.ready).map(|run| run.len() as u8).max();
        if longest(old) != longest(new) {
            longest(old).inspect(|&length| _ = self.by_longest_run.remove(&(length, index)));
            self.by_longest_run
                .extend(longest(new).map(|length| (length, index)));
        }
    }
}

/// A slot's region, and its bit there.
fn locate(slot: Slot) -> (u32, u64) {
    (slot / REGION_SLOTS, 1 << (slot % REGION_SLOTS))
}

fn mask(run: Range<u32>) -> u64 {
    u64::MAX >> (REGION_SLOTS - run.len() as u32) << run.start
}

/// The runs of set bits, from the lowest on.
fn runs(mut bits: u64) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let run = start..start + (bits >> start).trailing_ones();
        bits &= !mask(run.clone());
        Some(run)
    })
}
