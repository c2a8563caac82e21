//! Rows, whose values lie in the journal and whose keys are in memory.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, ready};
use stonework_storage::{Change, Damage, Key, MAX_ROW_BYTES, Pending, Unreadable};

use crate::contents::{Contents, Row};
use crate::io::{Disk, Lane, PAGE_BYTES, REREADS};
use crate::journal::{Journal, Parsed, Parser, Position, Record, page_of};
use crate::removals::Removals;
use crate::scrub::Findings;

/// How many other pages are tried before a disk is taken to fail all its reads.
pub(crate) const PROBES: u64 = 8;

/// What some pages of the journal hold.
pub(crate) struct Pages {
    /// The records whose heads are in them.
    pub records: Vec<Parsed>,
    pub are_all_sound: bool,
    /// Whether the device has failed to read some.
    has_failed: bool,
}

pub(crate) struct Rows {
    disk: Rc<Disk>,
    journal: Rc<Journal>,
    contents: Rc<RefCell<Contents>>,
    findings: Rc<Findings>,
    /// The values that are not yet durable, and so cannot be read from the disk, in order.
    unsynced: RefCell<VecDeque<(Row, Vec<u8>, Bytes)>>,
    /// The end of each batch that is not yet durable.
    batch_ends: RefCell<VecDeque<Position>>,
    durable_batches: Cell<u64>,
    removals: RefCell<Removals>,
}

impl Rows {
    pub fn new(
        disk: Rc<Disk>,
        journal: Rc<Journal>,
        contents: Rc<RefCell<Contents>>,
        findings: Rc<Findings>,
        batches: u64,
    ) -> Self {
        for (&key, _) in contents
            .borrow()
            .rows()
            .iter()
            .filter(|(_, row)| row.is_damaged)
        {
            findings.report(Damage::Row(key));
        }
        Self {
            disk,
            journal,
            contents,
            findings,
            unsynced: RefCell::default(),
            batch_ends: RefCell::default(),
            durable_batches: batches.into(),
            removals: RefCell::default(),
        }
    }

    pub fn apply(&self, batch: Vec<Change>) {
        let mut removals = self.removals.borrow_mut();
        let is_durable = |end| self.journal.is_durable(end);
        let repeats = removals.take_repeats(is_durable, self.contents.borrow().rows());
        repeats.into_iter().for_each(|range| self.remove(range));

        for change in batch {
            match change {
                Change::Put(key, head, tail) => {
                    let length = head.len() + tail.len();
                    assert!(length <= MAX_ROW_BYTES);
                    self.put(Record::Put(key.into(), length as u32), head, tail);
                }
                Change::Remove(range) if range.is_empty() => {}
                Change::Remove(range) => {
                    let keys = Vec::from_iter(
                        self.contents
                            .borrow()
                            .rows()
                            .range(range.clone())
                            .map(|(&key, _)| key),
                    );
                    self.remove(range);
                    removals.push(self.journal.end(), keys);
                }
            }
        }
        self.record(Record::Commit, &[]);
        self.record_digest();
        self.batch_ends.borrow_mut().push_back(self.journal.end());
    }

    /// Lets a start tell whether rot in the journal so far has hit only garbage.
    pub fn record_digest(&self) {
        let digest = self.contents.borrow().rows_digest();
        self.record(Record::RowsDigest(digest), &[]);
    }

    /// Copies a row to the journal's end.
    pub fn rewrite(&self, key: Key, value: Bytes) {
        self.put(
            Record::Moved(key.into(), value.len() as u32),
            Vec::new(),
            value,
        );
    }

    /// Records that a row's value is lost.
    pub fn rewrite_damaged(&self, key: Key, row: Row) {
        self.record(Record::Damaged(key.into(), row.length), &[]);
        if !row.is_damaged {
            self.findings.report(Damage::Row(key));
        }
    }

    fn remove(&self, range: RangeInclusive<Key>) {
        let (first, last) = range.into_inner();
        self.record(Record::Remove(first.into(), last.into()), &[]);
    }

    fn put(&self, record: Record, head: Vec<u8>, tail: Bytes) {
        let length = (head.len() + tail.len()) as u32;
        let at = self.record(record, &[&head, &tail]);
        let row = Row {
            at,
            length,
            is_damaged: false,
        };
        assert_eq!(row.end(), self.journal.end());
        self.unsynced.borrow_mut().push_back((row, head, tail));
    }

    fn record(&self, record: Record, value: &[&[u8]]) -> Position {
        let at = self.journal.append(&record, value);
        self.contents.borrow_mut().apply(at, record);
        at
    }

    pub fn sync(&self) -> Pending<()> {
        let end = self.batch_ends.borrow().back().copied().unwrap_or(0);
        self.journal.until_durable(end).boxed_local()
    }

    pub fn durable_batches(&self) -> u64 {
        self.durable_batches.get()
    }

    pub fn unsynced_batches(&self) -> u64 {
        self.batch_ends.borrow().len() as u64
    }

    /// Forgets what has become durable.
    pub fn settle(&self) {
        let (mut unsynced, mut ends) = (self.unsynced.borrow_mut(), self.batch_ends.borrow_mut());
        while unsynced
            .pop_front_if(|(row, ..)| self.journal.is_durable(row.end()))
            .is_some()
        {}
        while ends
            .pop_front_if(|end| self.journal.is_durable(*end))
            .is_some()
        {
            self.durable_batches.update(|count| count + 1);
        }
    }

    pub fn find(&self, key: Key) -> Option<Row> {
        self.contents.borrow().rows().get(&key).copied()
    }

    pub fn read(self: &Rc<Self>, key: Key) -> Pending<Result<Bytes, Unreadable>> {
        let row = match self.find(key) {
            None => return ready(Err(Unreadable::Absent)).boxed_local(),
            Some(row) if row.is_damaged => return ready(Err(Unreadable::Damaged)).boxed_local(),
            Some(row) => row,
        };
        let unsynced = self.unsynced.borrow();
        if let Ok(index) = unsynced.binary_search_by_key(&row.at, |(row, ..)| row.at) {
            let (_, head, tail) = &unsynced[index];
            return ready(Ok([head, &tail[..]].concat().into())).boxed_local();
        }

        let span = page_of(row.at)..page_of(row.end() - 1) + 1;
        let (rows, read) = (self.clone(), self.read_pages(Lane::Prompt, span.clone()));
        async move {
            let mut pages = read.await;
            for _ in 0..REREADS {
                let has_value = |it: &Parsed| it.at == row.at && it.value.is_some();
                if pages.records.iter().any(has_value) || rows.find(key) != Some(row) {
                    break;
                }
                pages = rows.read_pages(Lane::Prompt, span.clone()).await;
                if pages.has_failed {
                    rows.require_reads().await;
                }
            }

            let record = pages.records.into_iter().find(|record| record.at == row.at);
            let value = record.and_then(|record| record.value);
            if value.is_none() {
                rows.findings
                    .note_rot(page_of(row.end() - 1) / rows.journal.chunk_pages);
                if rows.find(key) == Some(row) {
                    rows.rewrite_damaged(key, row);
                }
            }
            value.map(Bytes::from).ok_or(Unreadable::Damaged)
        }
        .boxed_local()
    }

    /// Reads durable pages. Their chunks are not recycled before the read has ended.
    pub fn read_pages(&self, lane: Lane, pages: Range<u64>) -> impl Future<Output = Pages> + use<> {
        assert!(pages.end <= self.journal.durable_pages());
        let chunk_pages = self.journal.chunk_pages;
        let chunks = pages.start / chunk_pages..pages.end.div_ceil(chunk_pages);
        let reads = join_all(chunks.map(|chunk| {
            let within =
                pages.start.max(chunk * chunk_pages)..pages.end.min((chunk + 1) * chunk_pages);
            let bytes = (within.end - within.start) as usize * PAGE_BYTES;
            let place = self.journal.place_of(within.start);
            let read = place.map(|place| self.disk.read(lane, place, bytes));
            async {
                match read {
                    Some(read) => (within, read.await),
                    None => (within, Default::default()),
                }
            }
        }));

        let journal = self.journal.clone();
        async move {
            let mut found = Pages {
                records: Vec::new(),
                are_all_sound: true,
                has_failed: false,
            };
            let mut parser = Parser::keeping_values();
            for (numbers, (bytes, has_failed)) in reads.await {
                found.has_failed |= has_failed;
                let mut pages = bytes.chunks(PAGE_BYTES);
                for number in numbers {
                    let page = pages
                        .next()
                        .and_then(|page| Some((journal.check(number, page)?, page)));
                    found.are_all_sound &= page.is_some();
                    parser.feed(page, &mut |record| found.records.push(record));
                }
            }
            found.records.extend(parser.into_unfinished());
            found
        }
    }

    /// Faults the store unless some page of the journal can be read steadily. It cannot work without its
    /// rows, and must not give them up for lost.
    async fn require_reads(&self) {
        let first = self.journal.chunks().start * self.journal.chunk_pages;
        let span = self.journal.durable_pages() - 1 - first;
        let pages = (0..PROBES).map(|probe| first + span * probe / (PROBES - 1));
        let places = pages
            .filter_map(|page| self.journal.place_of(page))
            .collect();
        if !self.disk.reads_steadily(places).await {
            self.disk.fail("reads of its journal".into()).await
        }
    }
}
