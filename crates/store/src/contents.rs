//! What the store has, as its journal's records add up: every row's key and every piece's slots.
//!
//! Each item knows where its newest record lies. That record is *live*, and all others are garbage.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::BuildHasher;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::mpsc::sync_channel;

use rustc_hash::FxBuildHasher;
use stonework_map::{Digest, Parts, SegmentId};
use stonework_storage::Key;

use crate::arrivals::Arrivals;
use crate::io::File;
use crate::journal::{
    self, PAYLOAD_BYTES, Parsed, PieceRecord, Position, Record, Replay, SlotList,
};
use crate::slots::Slot;
use crate::table::Table;

/// The threads that build the table at a start, and how many records each is given at a time.
const BUILDERS: usize = 4;
const RECORDS_PER_BATCH: usize = 4096;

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

    /// What the row adds to [`Contents::rows_digest`]. No other record has its position. This mixes that
    /// well, since sums of the positions themselves would often be equal.
    fn digest(&self) -> u64 {
        let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mix(mix(mix(!self.at)))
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

#[derive(Clone, Debug, PartialEq, Eq)]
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

    fn absorb(&mut self, other: Self) {
        for (page, tally) in other.by_page {
            let sum = self.by_page.entry(page).or_default();
            sum.records += tally.records;
            sum.reach_pages = sum.reach_pages.max(tally.reach_pages);
        }
        self.bytes += other.bytes;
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
    rows_digest: u64,
    pieces: Table,
    /// They are few and end soon, so they are not counted among the live records.
    pub arrivals: Arrivals,
    live: Tally,
    chunk_pages: u64,
}

impl Contents {
    /// Replays a journal. Its pieces take most of the time, so they are divided among threads by their
    /// volumes and groups, which keeps each one's records in order.
    pub fn load(file: &dyn File, chunk_pages: u64) -> io::Result<(Self, Replay)> {
        std::thread::scope(|scope| {
            let mut builders: [_; BUILDERS] = std::array::from_fn(|_| {
                let (sender, batches) = sync_channel::<Vec<Parsed>>(4);
                let thread = scope.spawn(move || {
                    let mut built = Self::new(chunk_pages);
                    batches.iter().flatten().for_each(|it| built.replay(it));
                    built
                });
                (Vec::new(), sender, thread)
            });

            let mut contents = Self::new(chunk_pages);
            let mut last_agreement = None;
            let mut replay = journal::replay(file, chunk_pages, |parsed| {
                if parsed.record == Record::RowsDigest(contents.rows_digest) {
                    last_agreement = Some(parsed.at / PAGE_SPAN);
                }
                let (Record::Piece(PieceRecord { segment, .. })
                | Record::Arriving(PieceRecord { segment, .. })) = parsed.record
                else {
                    return contents.replay(parsed);
                };
                let hash = FxBuildHasher.hash_one((segment.volume, segment.group));
                let (batch, sender, _) = &mut builders[hash as usize % BUILDERS];
                batch.push(parsed);
                if batch.len() == RECORDS_PER_BATCH {
                    _ = sender.send(std::mem::take(batch));
                }
            })?;
            replay.next.has_lost_rows |= replay.page_after_loss > last_agreement;

            let threads = builders.map(|(batch, sender, thread)| {
                _ = sender.send(batch);
                thread
            });
            contents.pieces = Table::join(threads.map(|thread| {
                let built = thread.join().expect("building does not panic");
                contents.live.absorb(built.live);
                contents.arrivals.absorb(built.arrivals);
                built.pieces
            }));
            Ok((contents, replay))
        })
    }

    fn new(chunk_pages: u64) -> Self {
        Self {
            rows: BTreeMap::new(),
            rows_digest: 0,
            pieces: Table::default(),
            arrivals: Arrivals::default(),
            live: Tally::default(),
            chunk_pages,
        }
    }

    pub fn rows(&self) -> &BTreeMap<Key, Row> {
        &self.rows
    }

    /// Depends on just which records of rows are live.
    pub fn rows_digest(&self) -> u64 {
        self.rows_digest
    }

    pub fn pieces(&self) -> &Table {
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
    fn replay(&mut self, Parsed { at, record, value }: Parsed) {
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
                self.rows_digest ^= row.digest();
                if let Some(old) = self.rows.insert(key.into(), row) {
                    self.rows_digest ^= old.digest();
                    self.live.remove(old.at, old.record_bytes());
                }
            }
            Record::Remove(first, last) => self.remove_rows(first.into()..=last.into()),
            Record::Commit | Record::RowsDigest(_) => {}
            Record::Piece(record) => self.set_piece(at, record),
            Record::Arriving(record) => self.arrivals.announce(at, record),
        }
    }

    fn remove_rows(&mut self, range: RangeInclusive<Key>) {
        for (_, old) in self.rows.extract_if(range, |_, _| true) {
            self.rows_digest ^= old.digest();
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
        self.arrivals.end(segment, parts);
        let old = if parts.is_empty() {
            self.pieces.set(segment, None)
        } else {
            let piece = StoredPiece {
                at,
                descriptor,
                column,
                parts,
                slots,
            };
            self.live.add(at, piece.record_bytes());
            self.pieces.set(segment, Some(&piece))
        };
        if let Some(old) = old {
            self.live.remove(old.at, old.record_bytes());
        }
    }
}
