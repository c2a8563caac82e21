//! The files that hold cells and spilled pieces, and which of their allocations are free.
//!
//! **Problem.** Cells have many sizes. One file for all of them would fragment, until a large cell
//! found no room on a disk with plenty of free space.
//!
//! **Rule.** Each size has a file of its own, `cells-PAGES`, in which any free allocation serves.
//! An allocation that is given up is first *released*, then *spare*, and becomes a *hole* unless it
//! is soon taken again. Through holes, space passes from one size to another, and back to the file
//! system.
//!
//! **Invariant.** An allocation is taken again only when the frame that released it is durable, and
//! no write to it is in flight. Before that, a crash could leave a table that still names it. The
//! one exception is [the data of a deleted volume](Allocator::free_deleted), which may be lost.

use std::collections::{BTreeMap, VecDeque, btree_map};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;

use crate::format::stamp::STAMPS_BYTES;
use crate::format::{Allocation, FrameNumber};
use crate::io::{Disk, Durability, File, Owner, Task};

pub(crate) const FILE_PREFIX: &str = "cells-";

/// A file is locked while a hole is punched in it, so one task punches only so much.
const MAX_PUNCHED_RANGES: usize = 256;
const MAX_PUNCHED_BYTES: u64 = 64 << 20;

/// A set of indices, as ranges that neither touch nor overlap.
#[derive(Default)]
struct Ranges(BTreeMap<u32, u32>);

impl Ranges {
    fn insert(&mut self, range: Range<u32>) {
        debug_assert!(
            self.0
                .range(..range.end)
                .next_back()
                .is_none_or(|(_, &end)| end <= range.start),
            "nothing is freed twice"
        );

        let end = self.0.remove(&range.end).unwrap_or(range.end);
        match self.0.range_mut(..range.start).next_back() {
            Some((_, before)) if *before == range.start => *before = end,
            _ => _ = self.0.insert(range.start, end),
        }
    }

    /// Takes up to `limit` neighbouring indices, the lowest first.
    fn take(&mut self, limit: u32) -> Option<Range<u32>> {
        let (start, end) = self.0.pop_first()?;
        let cut = end.min(start.saturating_add(limit));
        if cut < end {
            self.0.insert(cut, end);
        }
        Some(start..cut)
    }
}

/// The allocations of one size.
struct SizeClass {
    file: Arc<dyn File>,
    /// Free allocations that still take space in the file system. They are reused first.
    spare: Ranges,
    /// Free allocations that take no space.
    holes: Ranges,
    /// All allocations from this index on are free.
    end: u32,
    /// Whether the file system has been seen to give the [stamps](crate::stamps) their pages.
    has_room_for_stamps: bool,
}

#[derive(Default)]
pub(crate) struct Allocator {
    classes: BTreeMap<u16, SizeClass>,
    /// The allocations that have been given up, each with the frame that says so.
    released: VecDeque<(FrameNumber, Allocation)>,
    /// The same for allocations that held the data of a deleted volume, or that no frame has named.
    worthless: VecDeque<(FrameNumber, Allocation)>,
    /// The allocations that a write-back in flight may yet use.
    locked: HashSet<Allocation>,
    punching: Vec<(u16, Range<u32>)>,
    /// Whether a file may have been made since the directory was last synced.
    has_new_file: bool,
    used_bytes: u64,
    released_bytes: u64,
    spare_bytes: u64,
}

fn file_name(pages: u16) -> String {
    format!("{FILE_PREFIX}{pages}")
}

fn bytes_of(pages: u16, range: &Range<u32>) -> u64 {
    range.len() as u64 * Allocation { pages, index: 0 }.bytes() as u64
}

impl Allocator {
    /// Opens the files, given every allocation that is in use. Also returns whether a file is too
    /// short for its allocations, which means that data has been lost.
    pub fn open(disk: &Disk, used: impl Iterator<Item = Allocation>) -> io::Result<(Self, bool)> {
        let mut bitmaps = BTreeMap::<u16, Vec<u64>>::new();
        for name in disk.files.list()? {
            let pages = name
                .strip_prefix(FILE_PREFIX)
                .and_then(|pages| pages.parse().ok());
            bitmaps.extend(
                pages
                    .filter(|&pages| pages > 0 && name == file_name(pages))
                    .map(|pages| (pages, vec![])),
            );
        }

        let mut allocator = Self {
            has_new_file: true,
            ..Self::default()
        };
        for allocation in used {
            let bitmap = bitmaps.entry(allocation.pages).or_default();
            let word = allocation.index as usize / 64;
            bitmap.resize(bitmap.len().max(word + 1), 0);
            bitmap[word] |= 1 << (allocation.index % 64);
            allocator.used_bytes += allocation.bytes() as u64;
        }

        let mut is_cut_short = false;
        for (pages, bitmap) in bitmaps {
            let file = disk.files.open(&file_name(pages), Durability::OnSync)?;
            let in_file = file
                .length()?
                .saturating_sub(STAMPS_BYTES as u64)
                .div_ceil(bytes_of(pages, &(0..1))) as u32;
            let in_use = bitmap
                .last()
                .map_or(0, |last| bitmap.len() as u32 * 64 - last.leading_zeros());
            is_cut_short |= in_file < in_use;

            // Nothing records which free allocations are holes already, so all of them count as
            // spare and are punched again.
            let mut class = SizeClass {
                file,
                spare: Ranges::default(),
                holes: Ranges::default(),
                end: in_file.max(in_use),
                has_room_for_stamps: false,
            };
            let is_used = |index: u32| {
                bitmap
                    .get(index as usize / 64)
                    .is_some_and(|word| word >> (index % 64) & 1 == 1)
            };
            let mut start = 0;
            for index in (0..class.end)
                .filter(|&index| is_used(index))
                .chain([class.end])
            {
                if start < index {
                    class.spare.insert(start..index);
                    allocator.spare_bytes += bytes_of(pages, &(start..index));
                }
                start = index + 1;
            }
            allocator.classes.insert(pages, class);
        }
        Ok((allocator, is_cut_short))
    }

    /// Opens the files afresh by their names, so that a file that was deleted or replaced looks as
    /// it would after a restart.
    pub fn reopen(&mut self, disk: &Disk) -> io::Result<()> {
        self.has_new_file = true;
        for (&pages, class) in &mut self.classes {
            class.file = disk.files.open(&file_name(pages), Durability::OnSync)?;
        }
        Ok(())
    }

    pub fn file(&self, allocation: Allocation) -> Arc<dyn File> {
        self.classes[&allocation.pages].file.clone()
    }

    /// Each file, with the pages of its allocations.
    pub fn files(&self) -> impl Iterator<Item = (u16, &Arc<dyn File>)> {
        (self.classes.iter()).map(|(&pages, class)| (pages, &class.file))
    }

    /// The space that the files' [stamps](crate::stamps) take.
    pub fn stamps_bytes(&self) -> u64 {
        (self.classes.len() * STAMPS_BYTES) as u64
    }

    /// Returns whether the directory must be synced before anything in the files counts as durable.
    /// The caller must then sync it.
    pub fn take_new_file(&mut self) -> bool {
        std::mem::take(&mut self.has_new_file)
    }

    /// The size of the allocations that are in use.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// The size of the allocations that have been given up, and cannot be reused yet.
    pub fn released_bytes(&self) -> u64 {
        self.released_bytes
    }

    pub fn is_idle(&self) -> bool {
        self.released_bytes == 0 && self.spare_bytes == 0 && self.punching.is_empty()
    }

    /// Takes the lowest spare allocation, or else the lowest hole, or else one at the end of the
    /// file. Cells that are written in order thus lie in order, and one read can fetch several.
    pub fn allocate(&mut self, disk: &Disk, pages: u16) -> io::Result<Allocation> {
        if let btree_map::Entry::Vacant(vacant) = self.classes.entry(pages) {
            let file = disk.files.open(&file_name(pages), Durability::OnSync)?;
            vacant.insert(SizeClass {
                file,
                spare: Ranges::default(),
                holes: Ranges::default(),
                end: 0,
                has_room_for_stamps: false,
            });
            self.has_new_file = true;
        }
        let class = self
            .classes
            .get_mut(&pages)
            .expect("the class has just been made");

        // Cells count only with a stamp, so they must not take the last room before it does. If the
        // room is refused, so is the stamp, and the cells are tried again.
        if !class.has_room_for_stamps {
            class.has_room_for_stamps = class.file.allocate(0, STAMPS_BYTES as u64).is_ok();
        }

        let spare = class
            .spare
            .take(1)
            .inspect(|range| self.spare_bytes -= bytes_of(pages, range));
        let index = spare
            .or_else(|| class.holes.take(1))
            .map_or(class.end, |range| range.start);
        class.end = class
            .end
            .max(index.checked_add(1).ok_or(io::ErrorKind::StorageFull)?);

        let allocation = Allocation { pages, index };
        self.used_bytes += allocation.bytes() as u64;
        Ok(allocation)
    }

    /// Gives up an allocation. It becomes free when `frame` is durable.
    pub fn release(&mut self, allocation: Allocation, frame: FrameNumber) {
        self.used_bytes -= allocation.bytes() as u64;
        self.released_bytes += allocation.bytes() as u64;
        self.released.push_back((frame, allocation));
    }

    /// As [`Allocator::release`], for an allocation whose contents nobody will ask for, even after
    /// a crash.
    pub fn release_worthless(&mut self, allocation: Allocation, frame: FrameNumber) {
        self.used_bytes -= allocation.bytes() as u64;
        self.released_bytes += allocation.bytes() as u64;
        self.worthless.push_back((frame, allocation));
    }

    /// Keeps an allocation from being reused while a write-back works on it, even if its extent is
    /// removed meanwhile.
    pub fn lock(&mut self, allocation: Allocation) {
        let is_first = self.locked.insert(allocation);
        debug_assert!(is_first, "a cell has one write-back at a time");
    }

    pub fn unlock(&mut self, allocation: Allocation) {
        let was_locked = self.locked.remove(&allocation);
        debug_assert!(was_locked);
    }

    /// Frees what the frames before `durable` have given up.
    pub fn handle_durable(&mut self, durable: FrameNumber) {
        self.free(durable, durable);
    }

    /// Frees the worthless allocations without waiting for their frames. A frame that the file
    /// system has refused would otherwise wait for the space that only its own deletion can free.
    pub fn free_deleted(&mut self) {
        self.free(0, FrameNumber::MAX);
    }

    fn free(&mut self, released_before: FrameNumber, worthless_before: FrameNumber) {
        for (queue, before) in [
            (&mut self.released, released_before),
            (&mut self.worthless, worthless_before),
        ] {
            let is_free = |(frame, allocation): &mut (FrameNumber, Allocation)| {
                *frame < before && !self.locked.contains(allocation)
            };
            while let Some((_, allocation)) = queue.pop_front_if(is_free) {
                let class = self
                    .classes
                    .get_mut(&allocation.pages)
                    .expect("an allocation that was in use has a class");
                class.spare.insert(allocation.index..allocation.index + 1);
                self.released_bytes -= allocation.bytes() as u64;
                self.spare_bytes += allocation.bytes() as u64;
            }
        }
    }

    /// Starts to turn spare allocations into holes, if they take more than `allowance_bytes`.
    pub fn punch(&mut self, disk: &mut Disk, allowance_bytes: u64) {
        if !self.punching.is_empty() || self.spare_bytes <= allowance_bytes {
            return;
        }

        let mut left_bytes = (self.spare_bytes - allowance_bytes / 2).min(MAX_PUNCHED_BYTES);
        let mut holes = Vec::new();
        for (&pages, class) in &mut self.classes {
            while left_bytes > 0
                && holes.len() < MAX_PUNCHED_RANGES
                && let Some(range) = class
                    .spare
                    .take(left_bytes.div_ceil(bytes_of(pages, &(0..1))) as u32)
            {
                let bytes = bytes_of(pages, &range);
                left_bytes = left_bytes.saturating_sub(bytes);
                self.spare_bytes -= bytes;

                let index = range.start;
                let offset = Allocation { pages, index }.offset();
                holes.push((class.file.clone(), offset, bytes));
                self.punching.push((pages, range));
            }
        }

        let punch = move || {
            holes
                .into_iter()
                .try_for_each(|(file, offset, bytes)| file.punch(offset, bytes))
        };
        disk.submit(Task::blocking(Owner::Punch, punch));
    }

    /// Makes the punched allocations available again. A failure to punch is ignored, since it only
    /// means that the file system does not get the space back.
    pub fn handle_punched(&mut self) {
        for (pages, range) in self.punching.drain(..) {
            self.classes
                .get_mut(&pages)
                .expect("classes are never removed")
                .holes
                .insert(range);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_touch_are_merged_and_the_lowest_indices_are_taken_first() {
        let mut ranges = Ranges::default();
        for range in [8..9, 4..6, 0..2, 2..4] {
            ranges.insert(range);
        }

        let taken: Vec<_> = std::iter::from_fn(|| ranges.take(5)).collect();
        assert_eq!(taken, [0..5, 5..6, 8..9]);
    }
}
