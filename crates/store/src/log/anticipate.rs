//! Having the processor fetch what requests will look at. A server's records and pieces are rarely in its caches.

use std::ops::Range;

use stonework_protocol::Run;
use stonework_seal::prefetch;

use super::Log;
use super::format::page::{PAGE_BLOCKS, Page, PageKey};

/// Further on in a run, the processor sees the pattern by itself.
const MOST_RECORDS: usize = 16;
const MOST_PIECES: usize = 4;

impl Log {
    /// The page of the run's first block, if it is in memory, and the run's first slots there.
    fn first_slots(&self, run: Run, most: usize) -> Option<(&Page, Range<usize>)> {
        let (key, at) = PageKey::of(run.first);
        let end = PAGE_BLOCKS.min(at + most.min(run.count.into()));
        Some((&self.index.pages.cache.pages.get(&key)?.page, at..end))
    }

    /// Each step needs the address that the last has fetched. So all runs take one step, and their waits overlap.
    pub fn anticipate_records(&self, runs: &[(Run, bool)]) {
        runs.iter().for_each(|(run, _)| self.index.pages.cache.pages.anticipate(&PageKey::of(run.first).0));
        runs.iter().for_each(|&(run, _)| self.anticipate_slots(run));
        // Whole pieces would fill the processor's queue. Their ends are enough to have their addresses translated.
        for &(run, _) in runs.iter().filter(|(_, with_pieces)| *with_pieces) {
            for piece in self.first_pieces(run) {
                [piece.first(), piece.last()].into_iter().flatten().for_each(prefetch);
            }
        }
    }

    fn anticipate_slots(&self, run: Run) {
        let Some((page, slots)) = self.first_slots(run, MOST_RECORDS) else { return };
        let mut is_packed = false;
        for at in slots {
            match page.open_slot(at) {
                Some(slot) => prefetch(slot),
                None => is_packed = true,
            }
        }
        if is_packed {
            prefetch(page.packed_start());
        }
    }

    fn first_pieces(&self, run: Run) -> impl Iterator<Item = &[u8]> {
        let slots = self.first_slots(run, MOST_PIECES).into_iter();
        slots.flat_map(|(page, slots)| slots.filter_map(|at| page.open_slot(at)?.piece.cached.as_deref()))
    }

    pub fn anticipate_pieces(&self, run: Run) {
        self.first_pieces(run).for_each(prefetch);
    }
}
