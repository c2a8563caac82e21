//! The entries that a read of a shared log has found.
//!
//! **Problem.** Each sector may be that of another entry, and an entry comes whole, from every member. A read of 1 MiB
//! that fetched all its entries at once, or kept them, could take hundreds of MiB.
//!
//! **Rule.** A read has no more entries in flight than it would need if none overlapped. Of each it keeps only the
//! sectors that it returns.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use stonework_map::{LogCode, SECTOR_BYTES};
use stonework_mutant::mutant;
use stonework_task::{Lane, Room, Window};
use stonework_wire::{Named, Sectors};

/// What a shared log says about the first of some sectors.
pub struct Reading {
    /// It covers the sectors below this, which are at least [`MAX_RUNS`](stonework_wire::Ask::MAX_RUNS) from the
    /// start of their first block, or all.
    pub end: u64,
    /// The ascending runs that entries have changed. The other sectors are as in the last commit.
    ///
    /// A trim has no bytes. Nor has a write if no data were wanted, and it may then never take effect.
    pub runs: Vec<(Sectors, Bytes)>,
    /// The round trips that it has taken.
    pub rounds: u32,
    /// What the runs are charged to.
    pub room: Option<Room>,
}

pub(crate) struct Findings {
    code: LogCode,
    sectors: Range<u64>,
    in_flight: Rc<Lane>,
    /// By their starts.
    runs: RefCell<BTreeMap<u64, (Sectors, Bytes)>>,
}

impl Findings {
    pub fn new(code: LogCode, sectors: Range<u64>) -> Self {
        // A lane takes half of its window.
        let window_bytes = 2 * max_fetched_bytes(code, &sectors);
        mutant!(fetches_all_at_once => let window_bytes = usize::MAX);
        Self {
            code,
            sectors,
            in_flight: Window::new(window_bytes).lane(),
            runs: RefCell::default(),
        }
    }

    /// The memory that the read needs to fetch these entries.
    pub fn needed_bytes(&self, entries: &[Named]) -> usize {
        let all: usize = entries.iter().map(|it| self.fetched_bytes(it)).sum();
        match all.min(max_fetched_bytes(self.code, &self.sectors)) {
            0 => 0,
            in_flight => {
                in_flight + (self.sectors.end - self.sectors.start) as usize * SECTOR_BYTES
            }
        }
    }

    /// Waits until the entry may be in flight, which it is until the result is dropped.
    pub async fn turn_of(&self, named: &Named) -> Room {
        self.in_flight.take(self.fetched_bytes(named)).await
    }

    /// Gives a run the contents of an entry of these sectors, which cover it.
    pub fn add(&self, run: Range<u64>, entry: Sectors, payload: &Bytes) {
        let offset = |sector: u64| (sector - entry.start) as usize * SECTOR_BYTES;
        let data = match entry.is_trim || entry.range() == run {
            true => payload.clone(),
            false => Bytes::copy_from_slice(&payload[offset(run.start)..offset(run.end)]),
        };
        self.insert(run, entry.is_trim, data);
    }

    /// Notes a run that needs no bytes.
    pub fn add_unread(&self, run: Range<u64>, is_trim: bool) {
        self.insert(run, is_trim, Bytes::new());
    }

    /// Drops the runs that begin in these sectors.
    pub fn forget(&self, sectors: Range<u64>) {
        let mut runs = self.runs.borrow_mut();
        runs.extract_if(sectors, |_, _| true).for_each(drop);
    }

    pub fn into_reading(self, end: u64, rounds: u32, room: Option<Room>) -> Reading {
        let mut runs = Vec::from_iter(self.runs.into_inner().into_values());
        runs.dedup_by(|(next, _), (last, _)| {
            let is_one_trim = last.is_trim && next.is_trim && last.end == next.start;
            if is_one_trim {
                last.end = next.end;
            }
            is_one_trim
        });
        Reading {
            end,
            runs,
            rounds,
            room,
        }
    }

    fn insert(&self, Range { start, end }: Range<u64>, is_trim: bool, data: Bytes) {
        let sectors = Sectors {
            start,
            end,
            is_trim,
        };
        self.runs.borrow_mut().insert(start, (sectors, data));
    }

    /// The name may be a liar's.
    fn fetched_bytes(&self, Named { sectors, .. }: &Named) -> usize {
        let written = sectors
            .end
            .saturating_sub(sectors.start)
            .min(Sectors::MAX_WRITTEN);
        with_fragments(self.code, if sectors.is_trim { 0 } else { written })
    }
}

/// What the sectors take in entries that do not overlap, with the largest one reaching beyond each end.
fn max_fetched_bytes(code: LogCode, sectors: &Range<u64>) -> usize {
    with_fragments(code, sectors.end - sectors.start + 2 * Sectors::MAX_WRITTEN)
}

/// So many sectors, and every member's fragment of them.
fn with_fragments(code: LogCode, sectors: u64) -> usize {
    sectors as usize * SECTOR_BYTES * (code.width() + code.data()) / code.data()
}
