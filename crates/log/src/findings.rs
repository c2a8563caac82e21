//! The entries that a read of a shared log has found.
//!
//! **Problem.** Each sector may be that of another entry, and an entry comes whole, from every member. A read of 1 MiB
//! that fetched all its entries at once, or kept them, could take hundreds of MiB.
//!
//! **Rule.** A read has no more entries in flight than it would need if none overlapped. Of each it keeps only the
//! sectors that it was asked for, and for which no higher entry is known.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use stonework_map::{LogCode, SECTOR_BYTES};
use stonework_mutant::mutant;
use stonework_task::{Lane, Room, Window};
use stonework_wire::{Named, Sectors};

use crate::Tops;

/// What a shared log says about the first of some sectors.
pub struct Reading {
    /// It covers the sectors below this, which are at least [`MAX_RUNS`](stonework_wire::Ask::MAX_RUNS) or all.
    pub end: u64,
    /// Each sector has the highest of these that covers it, or else the contents of the last commit. An
    /// entry that was found for one sector applies to the others too, so no write is seen in part.
    ///
    /// If no data were wanted, the entries that write may never take effect.
    pub entries: BTreeSet<Named>,
    /// What those entries make of the sectors, if data were wanted. The runs ascend, and a trim has no bytes.
    pub runs: Vec<(Sectors, Bytes)>,
    /// The round trips that it has taken.
    pub rounds: u32,
    /// What the runs are charged to.
    pub room: Room,
}

pub(crate) struct Findings {
    code: LogCode,
    sectors: Range<u64>,
    wants_data: bool,
    in_flight: Rc<Lane>,
    entries: RefCell<BTreeSet<Named>>,
    tops: RefCell<Tops<Named>>,
    /// All the sectors, once an entry has written any.
    contents: RefCell<Vec<u8>>,
}

impl Findings {
    pub fn new(code: LogCode, sectors: Range<u64>, wants_data: bool) -> Self {
        // A lane takes half of its window.
        let window_bytes = 2 * max_fetched_bytes(code, &sectors);
        mutant!(fetches_all_at_once => let window_bytes = usize::MAX);
        Self {
            code,
            sectors,
            wants_data,
            in_flight: Window::new(window_bytes).lane(),
            entries: RefCell::default(),
            tops: RefCell::default(),
            contents: RefCell::default(),
        }
    }

    /// What these entries take if they are all in flight at once.
    pub fn fetched_bytes<'a>(&self, entries: impl IntoIterator<Item = &'a Named>) -> usize {
        let written =
            (entries.into_iter().map(|it| it.sectors)).filter(|it| self.wants_data && !it.is_trim);
        let sectors = written.map(|it| it.end.saturating_sub(it.start).min(Sectors::MAX_WRITTEN));
        with_fragments(self.code, sectors.sum())
    }

    /// The memory that the read needs for entries of so many [fetched bytes](Self::fetched_bytes).
    pub fn needed_bytes(&self, fetched_bytes: usize) -> usize {
        match fetched_bytes.min(max_fetched_bytes(self.code, &self.sectors)) {
            0 => 0,
            in_flight => in_flight + self.offset(self.sectors.end),
        }
    }

    /// Waits until the entry may be in flight, which it is until the result is dropped.
    pub async fn turn_of(&self, named: &Named) -> Room {
        self.in_flight.take(self.fetched_bytes([named])).await
    }

    /// Adds an entry that counts. It needs its payload only if data are wanted.
    pub fn add(&self, named: Named, payload: &[u8]) {
        self.entries.borrow_mut().insert(named);
        if !self.wants_data {
            return;
        }
        let (mut tops, mut contents) = (self.tops.borrow_mut(), self.contents.borrow_mut());
        let Sectors { start, end, .. } = named.sectors;
        let asked = start.max(self.sectors.start)..end.min(self.sectors.end);
        if asked.is_empty() {
            return;
        }
        tops.raise(asked.clone(), named);

        let written = (tops.runs(asked)).filter(|(_, top)| **top == named && !top.sectors.is_trim);
        for (run, _) in written {
            contents.resize(self.offset(self.sectors.end), 0);
            let target = &mut contents[self.offset(run.start)..self.offset(run.end)];
            let source = &payload[(run.start - start) as usize * SECTOR_BYTES..];
            target.copy_from_slice(&source[..target.len()]);
        }
    }

    pub fn into_reading(self, end: u64, rounds: u32, room: Room) -> Reading {
        let (tops, contents) = (self.tops.take(), Bytes::from(self.contents.take()));
        let runs = tops.runs(self.sectors.clone()).map(|(run, top)| {
            let (Range { start, end }, is_trim) = (run, top.sectors.is_trim);
            let data = match is_trim {
                true => Bytes::new(),
                false => contents.slice(self.offset(start)..self.offset(end)),
            };
            (
                Sectors {
                    start,
                    end,
                    is_trim,
                },
                data,
            )
        });
        Reading {
            end,
            runs: runs.collect(),
            entries: self.entries.take(),
            rounds,
            room,
        }
    }

    fn offset(&self, sector: u64) -> usize {
        (sector - self.sectors.start) as usize * SECTOR_BYTES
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
