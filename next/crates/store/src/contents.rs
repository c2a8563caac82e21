//! What the store has, as its journal's records add up: every row's key and every piece's slots.
//!
//! Each item knows where its newest record lies. That record is *live*, and all others are garbage.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Range, RangeInclusive};

use stonework_map::{Digest, Parts, SegmentId};
use stonework_storage::Key;

use crate::journal::{PAYLOAD_BYTES, Parsed, PieceRecord, Position, Record, SlotList};
use crate::slots::Slot;

/// The positions in one page of the journal.
const PAGE_SPAN: u64 = PAYLOAD_BYTES as u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub at: Position,
    pub length: u32,
    pub is_damaged: bool,
}

impl Row {
    pub fn end(&self) -> Position {
        self.at + self.record_bytes()
    }

    fn record_bytes(&self) -> u64 {
        Record::ROW_BYTES
            + if self.is_damaged {
                0
            } else {
                self.length.into()
            }
    }
}

/// A large disk has millions of these in memory.
pub(crate) struct StoredPiece {
    pub at: Position,
    pub descriptor: Digest,
    pub column: u8,
    pub parts: Parts,
    pub slots: SlotList,
}

impl StoredPiece {
    pub fn slot_of(&self, part: u8) -> Option<Slot> {
        self.parts
            .contains(part)
            .then(|| self.slots.slot_of(part, self.parts))
    }

    pub fn placed(&self) -> impl Iterator<Item = (u8, Slot)> {
        self.slots.placed(self.parts)
    }

    pub fn record(&self, segment: SegmentId) -> PieceRecord {
        PieceRecord {
            segment,
            descriptor: self.descriptor,
            column: self.column,
            parts: self.parts,
            slots: self.slots.clone(),
        }
    }

    fn record_bytes(&self) -> u64 {
        const FIXED_BYTES: u64 = 81;
        match &self.slots {
            SlotList::Run(_) => FIXED_BYTES,
            SlotList::Scattered(slots) => FIXED_BYTES + size_of_val(&**slots) as u64,
        }
    }
}

/// Counts the live records.
#[derive(Default)]
struct Tally {
    /// The pages in which any begin.
    by_page: BTreeMap<u64, PageTally>,
    bytes: u64,
}

#[derive(Default)]
struct PageTally {
    records: u32,
    /// At least the pages that those take, from this one on.
    reach_pages: u32,
}

impl Tally {
    fn add(&mut self, at: Position, bytes: u64) {
        let page = self.by_page.entry(at / PAGE_SPAN).or_default();
        let reach_pages = (at % PAGE_SPAN + bytes).div_ceil(PAGE_SPAN);
        page.records += 1;
        page.reach_pages = page.reach_pages.max(reach_pages as u32);
        self.bytes += bytes;
    }

    fn remove(&mut self, at: Position, bytes: u64) {
        let Entry::Occupied(mut page) = self.by_page.entry(at / PAGE_SPAN) else {
            unreachable!("every live record is counted");
        };
        page.get_mut().records -= 1;
        if page.get().records == 0 {
            page.remove();
        }
        self.bytes -= bytes;
    }
}

pub(crate) struct Contents {
    rows: BTreeMap<Key, Row>,
    pieces: BTreeMap<SegmentId, StoredPiece>,
    live: Tally,
    chunk_pages: u64,
}

impl Contents {
    pub fn new(chunk_pages: u64) -> Self {
        Self {
            rows: BTreeMap::new(),
            pieces: BTreeMap::new(),
            live: Tally::default(),
            chunk_pages,
        }
    }

    pub fn rows(&self) -> &BTreeMap<Key, Row> {
        &self.rows
    }

    pub fn pieces(&self) -> &BTreeMap<SegmentId, StoredPiece> {
        &self.pieces
    }

    /// The length of all live records.
    pub fn live_bytes(&self) -> u64 {
        self.live.bytes
    }

    /// Whether a live record begins in this chunk.
    pub fn has_live(&self, chunk: u64) -> bool {
        self.live_pages(chunk).next().is_some()
    }

    /// Runs of pages that hold all the live records which begin in this chunk. They may overlap, and
    /// their starts ascend.
    pub fn live_pages(&self, chunk: u64) -> impl Iterator<Item = Range<u64>> {
        let pages = self.live.by_page.range(self.pages_of(chunk));
        pages.map(|(&page, tally)| page..page + u64::from(tally.reach_pages))
    }

    fn pages_of(&self, chunk: u64) -> Range<u64> {
        chunk * self.chunk_pages..(chunk + 1) * self.chunk_pages
    }

    pub fn span_of(&self, chunk: u64) -> Range<Position> {
        let pages = self.pages_of(chunk);
        pages.start * PAGE_SPAN..pages.end * PAGE_SPAN
    }

    /// Takes a record that a start has found.
    pub fn replay(&mut self, Parsed { at, record, value }: Parsed) {
        match record {
            Record::Put(key, length) | Record::Moved(key, length) if value.is_none() => {
                // The original of a copy may still be there.
                if matches!(record, Record::Put(..)) || !self.rows.contains_key(&key.into()) {
                    self.apply(at, Record::Damaged(key, length));
                }
            }
            record => self.apply(at, record),
        }
    }

    pub fn apply(&mut self, at: Position, record: Record) {
        match record {
            Record::Put(key, length)
            | Record::Moved(key, length)
            | Record::Damaged(key, length) => {
                let is_damaged = matches!(record, Record::Damaged(..));
                let row = Row {
                    at,
                    length,
                    is_damaged,
                };
                self.live.add(at, row.record_bytes());
                if let Some(old) = self.rows.insert(key.into(), row) {
                    self.live.remove(old.at, old.record_bytes());
                }
            }
            Record::Remove(first, last) => self.remove_rows(first.into()..=last.into()),
            Record::Commit => {}
            Record::Piece(record) => self.set_piece(at, record),
        }
    }

    fn remove_rows(&mut self, range: RangeInclusive<Key>) {
        for (_, old) in self.rows.extract_if(range, |_, _| true) {
            self.live.remove(old.at, old.record_bytes());
        }
    }

    fn set_piece(&mut self, at: Position, record: PieceRecord) {
        let PieceRecord {
            segment,
            descriptor,
            column,
            parts,
            slots,
        } = record;
        let old = if parts.is_empty() {
            self.pieces.remove(&segment)
        } else {
            let piece = StoredPiece {
                at,
                descriptor,
                column,
                parts,
                slots,
            };
            self.live.add(at, piece.record_bytes());
            self.pieces.insert(segment, piece)
        };
        if let Some(old) = old {
            self.live.remove(old.at, old.record_bytes());
        }
    }
}
