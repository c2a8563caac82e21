//! Recycling the journal, by copying the live records of its oldest chunk to its end.
//!
//! Chunks go strictly in order. A record that removes something is therefore never needed once its
//! chunk is the oldest, and never copied. Pieces are copied from memory, so the cleaner is also what
//! checkpoints their table, a little at a time.
//!
//! Most rows are entries of logs, which die young. The longer the journal is, the less is copied,
//! but a start reads all of it.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use stonework_map::SegmentId;
use stonework_storage::Key;
use stonework_task::Signal;

use crate::contents::Contents;
use crate::io::Lane;
use crate::journal::{Journal, PAYLOAD_BYTES, Parsed, Record};
use crate::rows::Rows;
use crate::scrub::Findings;

/// The journal is let grow to this many times its live records, if it has the room. A row that lives
/// for good then adds a third to the bytes that are written.
const LAP_PER_LIVE_BYTE: u64 = 4;
/// It is always let grow to this many chunks, if it has the room.
const MIN_LAP_CHUNKS: u64 = 32;
/// The journal's limit leaves this many chunks beyond the length at which cleaning begins. Half are
/// for batches that arrive meanwhile, and half for the copies.
pub(crate) const RESERVE_CHUNKS: u64 = 6;
/// The chunks at either end of the journal may hold next to nothing that cleaning could win.
pub(crate) const END_CHUNKS: u64 = 3;
/// Live records are read in one operation, unless more than this many pages of garbage lie between.
const MAX_SKIPPED_PAGES: u64 = 4;

pub(crate) struct Cleaner {
    journal: Rc<Journal>,
    contents: Rc<RefCell<Contents>>,
    rows: Rc<Rows>,
    findings: Rc<Findings>,
    /// The oldest chunk that has not been cleaned.
    next: Cell<u64>,
    wanted: Signal,
}

impl Cleaner {
    pub fn new(
        journal: Rc<Journal>,
        contents: Rc<RefCell<Contents>>,
        rows: Rc<Rows>,
        findings: Rc<Findings>,
    ) -> Self {
        let next = journal.chunks().start.into();
        Self {
            journal,
            contents,
            rows,
            findings,
            next,
            wanted: Signal::default(),
        }
    }

    /// The length at which cleaning begins. With more live records than were promised it is above the
    /// limit, since cleaning would win nothing.
    pub fn lap_chunks(&self) -> u64 {
        let chunk_span = self.journal.chunk_pages * PAYLOAD_BYTES as u64;
        let live = self.contents.borrow().live_bytes().div_ceil(chunk_span);
        let limit = self.journal.room_chunks();
        let wished = (LAP_PER_LIVE_BYTE * live).max(MIN_LAP_CHUNKS);

        // The cleaner wins nothing while it crosses a stretch that is all live, and batches must have
        // room meanwhile.
        wished
            .min(limit.saturating_sub(RESERVE_CHUNKS + live / 4))
            .max(live + live / 4 + END_CHUNKS)
    }

    /// Whether batches have outrun the cleaner, and more should wait.
    pub fn is_behind(&self) -> bool {
        let chunks = self.journal.chunks();
        let room = self.journal.room_chunks();
        let room = room.max(self.lap_chunks() + RESERVE_CHUNKS);
        chunks.end - chunks.start > room - RESERVE_CHUNKS / 2
    }

    pub fn is_due(&self) -> bool {
        let is_durable =
            (self.next.get() + 1) * self.journal.chunk_pages <= self.journal.durable_pages();
        let is_long = || self.journal.chunks().end - self.next.get() > self.lap_chunks();
        is_durable && (self.has_rot_ahead() || is_long())
    }

    /// A start would lose the records in a rotten page, and memory still has them.
    fn has_rot_ahead(&self) -> bool {
        self.findings.rotten_chunk() >= Some(self.next.get())
    }

    pub fn wake_if_due(&self) {
        if self.findings.rotten_chunk() >= Some(self.journal.chunks().end - 1) {
            self.journal.end_chunk();
        }
        if self.is_due() {
            self.wanted.notify();
        }
    }

    pub async fn run(self: Rc<Self>) {
        let mut earlier_copies = 0;
        loop {
            self.wanted.until(|| self.is_due()).await;
            let chunk = self.next.get();
            if self.contents.borrow().has_live(chunk) {
                self.copy_live(chunk).await;
                self.rows.record_digest();
                let copies = std::mem::replace(&mut earlier_copies, self.journal.end());
                self.journal.until_durable(copies).await;
            }
            assert!(!self.contents.borrow().has_live(chunk));
            self.copy_arrivals(chunk);
            self.next.set(chunk + 1);
            self.journal.advance_tail(chunk + 1);
        }
    }

    /// The pages to read for the chunk's live records. Nearly every chunk has a few, among dead entries
    /// of logs, so reading it whole would double the disk's work for those.
    fn pages_to_read(&self, chunk: u64) -> Vec<Range<u64>> {
        // The head of the last record may reach into the next chunk's first page.
        let limit = (chunk + 1) * self.journal.chunk_pages + 1;
        let limit = limit.min(self.journal.durable_pages());

        let mut runs: Vec<Range<u64>> = Vec::new();
        for pages in self.contents.borrow().live_pages(chunk) {
            let end = pages.end.min(limit);
            match runs.last_mut() {
                Some(run) if pages.start <= run.end + MAX_SKIPPED_PAGES => {
                    run.end = run.end.max(end)
                }
                _ => runs.push(pages.start..end),
            }
        }
        runs
    }

    async fn copy_live(&self, chunk: u64) {
        let span = self.contents.borrow().span_of(chunk);
        let runs = self.pages_to_read(chunk).into_iter();
        let found = join_all(runs.map(|pages| self.rows.read_pages(Lane::Journal, pages))).await;
        let mut unread = Vec::new();
        for Parsed { at, record, value } in found
            .into_iter()
            .flat_map(|found| found.records)
            .filter(|found| span.contains(&found.at))
        {
            match record {
                Record::Put(key, _) | Record::Moved(key, _) | Record::Damaged(key, _) => {
                    let key = Key::from(key);
                    match (self.rows.find(key).filter(|row| row.at == at), value) {
                        (Some(row), Some(value)) if !row.is_damaged => {
                            self.rows.rewrite(key, value.into())
                        }
                        (Some(_), _) => unread.push(key),
                        (None, _) => {}
                    }
                }
                Record::Piece(piece) => self.copy_piece(piece.segment, |own| own == at),
                Record::Remove(..)
                | Record::Commit
                | Record::RowsDigest(_)
                | Record::Arriving(_) => {}
            }
        }
        self.copy_rows(unread, chunk).await;

        // Only after rot is there anything that the pages have not named.
        if self.contents.borrow().has_live(chunk) {
            let (keys, segments): (Vec<_>, Vec<_>) = {
                let contents = self.contents.borrow();
                let rows = contents
                    .rows()
                    .iter()
                    .filter(|(_, row)| span.contains(&row.at));
                let pieces = contents
                    .pieces()
                    .iter()
                    .filter(|(_, piece)| span.contains(&piece.at));
                (
                    rows.map(|(key, _)| *key).collect(),
                    pieces.map(|(id, _)| id).collect(),
                )
            };
            segments
                .into_iter()
                .for_each(|segment| self.copy_piece(segment, |_| true));
            self.copy_rows(keys, chunk).await;
        }
    }

    fn copy_piece(&self, segment: SegmentId, is_wanted_at: impl Fn(u64) -> bool) {
        let mut contents = self.contents.borrow_mut();
        if let Some(piece) = contents
            .pieces()
            .get(segment)
            .filter(|piece| is_wanted_at(piece.at))
        {
            let record = Record::Piece(piece.record(segment));
            contents.apply(self.journal.append(&record, &[]), record);
        }
    }

    /// A slot's write may take as long as a lap of the journal.
    fn copy_arrivals(&self, chunk: u64) {
        let mut contents = self.contents.borrow_mut();
        for announced in contents.arrivals.before(contents.span_of(chunk).end) {
            let record = Record::Arriving(announced);
            contents.apply(self.journal.append(&record, &[]), record);
        }
    }

    /// Copies those of the rows that still begin in the chunk, reading each by itself.
    async fn copy_rows(&self, keys: Vec<Key>, chunk: u64) {
        let span = self.contents.borrow().span_of(chunk);
        for key in keys {
            let value = self.rows.read(key).await;
            match (
                self.rows.find(key).filter(|row| span.contains(&row.at)),
                value,
            ) {
                (Some(_), Ok(value)) => self.rows.rewrite(key, value),
                (Some(row), Err(_)) => self.rows.rewrite_damaged(key, row),
                (None, _) => {}
            }
        }
    }
}
