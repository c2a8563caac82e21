//! Keeps a refused write's traces for its attachment's later connections, also through a crash of the gateway.
//!
//! **Problem.** A QEMU that has stopped at a [refusal](crate::resends) may lose its connection again, and then send
//! the write in other [pieces](crate::pieces). Those are at no place that the ledger has an entry for.
//!
//! **Rule.** The ledger's file also has each refusal's bytes, origin and sectors' hashes. Once a flush on any
//! connection has followed the refusal, it forbids other connections what looks like a piece of its write.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use stonework_client::Request;

use crate::ledger::{ROW_BYTES, Row, decode, encode, overlap};
use crate::pieces::{SectorHashes, is_whole_piece};

/// QEMU stops its guest before that has made this many writes since a refusal.
pub(crate) const MAX_WRITES_AFTER_REFUSAL: u64 = 1024;

/// How many sectors of one connection's refused writes have their hashes kept.
pub(crate) const MAX_HASHED_SECTORS: usize = 16 << 10;

/// Each write makes one refusal at most, so its number chooses a record that no live refusal has.
const RECORDS: u64 = MAX_WRITES_AFTER_REFUSAL + 1;
const RECORD_BYTES: usize = 2 * ROW_BYTES;

/// A connection's refusals may renew those of an earlier one, so the file has room for the hashes of both.
const SLOTS: usize = 2 * MAX_HASHED_SECTORS;
const SLOTS_OFFSET: usize = RECORDS as usize * RECORD_BYTES;

/// A refused write whose error may not have reached the guest.
#[derive(Clone)]
pub(crate) struct Refusal {
    /// The number of its entry.
    pub number: u64,
    pub bytes: Range<u64>,
    /// Where the guest's write may have begun.
    pub origin: u64,
    pub sectors: Option<SectorHashes>,
    pub stands: bool,
}

impl Refusal {
    /// Whether this stands, and a write of these bytes on its own connection may repeat some of the guest's.
    pub fn forbids(&self, bytes: &Range<u64>, request: &Request) -> bool {
        let is_covered = bytes.start <= self.bytes.start && self.bytes.end <= bytes.end;
        self.stands && (is_covered || self.has_piece(bytes, request))
    }

    /// Whether the guest has gone on, as shown by the write with this number.
    pub fn has_expired(&self, number: u64) -> bool {
        self.number + MAX_WRITES_AFTER_REFUSAL < number
    }

    fn has_piece(&self, bytes: &Range<u64>, request: &Request) -> bool {
        let common = self.bytes.start.max(bytes.start)..self.bytes.end.min(bytes.end);
        let earlier = self.origin..self.bytes.start;
        is_whole_piece(bytes) && !earlier.is_empty() && overlap(&earlier, bytes)
            || (self.sectors.as_ref()).is_some_and(|it| it.may_be_repeated_by(request, common))
    }
}

struct Record {
    refusal: Refusal,
    /// The number of the refusal's connection, or 0 for one of an earlier process.
    connection: u64,
    slots: Range<usize>,
}

impl Record {
    fn offset(&self) -> usize {
        (self.refusal.number % RECORDS) as usize * RECORD_BYTES
    }

    fn to_rows(&self) -> [Row; 2] {
        let Self { refusal, slots, .. } = self;
        let Range { start, end } = refusal.bytes;
        let [has_data, stands] = [refusal.sectors.is_some(), refusal.stands].map(u64::from);
        [
            [refusal.number, start, end, refusal.origin],
            [slots.start as u64, slots.end as u64, has_data, stands],
        ]
    }
}

/// The refusals of all of an attachment's connections. They take the end of the ledger's file, which earlier
/// releases neither read nor change.
///
/// ```text
///   RECORDS pairs of rows  the entry's number, or 0 if the pair is free | start | end | origin
///                          the first slot | the end of the slots | 0 for a trim | 1 if it stands
///   SLOTS of `u32`         the hashes of the refusals' sectors
/// ```
///
/// The rows exist from the file's opening on. If one still cannot be written, this process goes by its memory.
pub(crate) struct Refusals {
    /// Where they begin in the file.
    offset: usize,
    /// In the order of their slots.
    records: Vec<Record>,
}

impl Refusals {
    pub const FILE_BYTES: usize = SLOTS_OFFSET + SLOTS * size_of::<u32>();

    /// Reads them from all the bytes of a file, which has them at this offset.
    pub fn decode(file: &[u8], offset: usize) -> Self {
        let (records, hashes) = file[offset..].split_at(SLOTS_OFFSET);
        let record = |rows: &[u8]| {
            let [number, start, end, origin] = decode(rows);
            let [first, last, has_data, stands] = decode(&rows[ROW_BYTES..]);
            let slots = first as usize..last as usize;
            let hashes = hashes.as_chunks().0.get(slots.clone())?;
            let hashes = hashes.iter().map(|it| u32::from_le_bytes(*it)).collect();
            let refusal = Refusal {
                number,
                bytes: start..end,
                origin,
                sectors: (has_data != 0).then_some(SectorHashes::new(start, hashes)),
                stands: stands != 0,
            };
            (number != 0).then_some(Record {
                refusal,
                connection: 0,
                slots,
            })
        };
        let mut records = Vec::from_iter(records.chunks(RECORD_BYTES).filter_map(record));
        records.sort_by_key(|it| (it.slots.start, it.slots.end));
        Self { offset, records }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Refusal> {
        self.records.iter().map(|it| &it.refusal)
    }

    /// Whether a write on this connection looks like a piece of one whose refusal on another stands.
    pub fn forbid(&self, connection: u64, bytes: &Range<u64>, request: &Request) -> bool {
        let others = self.records.iter().filter(|it| it.connection != connection);
        (others.map(|it| &it.refusal)).any(|it| it.stands && it.has_piece(bytes, request))
    }

    pub fn add(&mut self, file: Option<&File>, mut refusal: Refusal, connection: u64) {
        // Only a refusal that has expired can have the same record.
        self.end(file, |it| it.number % RECORDS == refusal.number % RECORDS);
        let (index, slots) = self.free_slots(refusal.sectors.as_ref().map_or(0, SectorHashes::len));
        if let Some(sectors) = &mut refusal.sectors {
            sectors.truncate(slots.len());
            let offset = SLOTS_OFFSET + slots.start * size_of::<u32>();
            self.write(file, offset, &sectors.to_bytes());
        }
        let record = Record {
            refusal,
            connection,
            slots,
        };
        self.write_record(file, &record);
        self.records.insert(index, record);
    }

    pub fn handle_flush(&mut self, file: Option<&File>) {
        for index in 0..self.records.len() {
            if !std::mem::replace(&mut self.records[index].refusal.stands, true) {
                self.write_record(file, &self.records[index]);
            }
        }
    }

    pub fn end(&mut self, file: Option<&File>, is_over: impl Fn(&Refusal) -> bool) {
        for record in Vec::from_iter(self.records.extract_if(.., |it| is_over(&it.refusal))) {
            self.write(file, record.offset(), &[0; ROW_BYTES]);
        }
    }

    /// The first run of so many free slots, or else the longest; and the index of a record that takes it.
    fn free_slots(&self, count: usize) -> (usize, Range<usize>) {
        let taken = || self.records.iter().map(|it| &it.slots);
        let starts = [0].into_iter().chain(taken().map(|it| it.end));
        let gaps = starts.zip(taken().map(|it| it.start).chain([SLOTS]));
        let runs = gaps.map(|(start, end)| start..end.clamp(start, start + count));
        (runs.enumerate())
            .min_by_key(|(_, run)| count - run.len())
            .expect("there is a last gap")
    }

    /// The first row makes the record count, so it is written last.
    fn write_record(&self, file: Option<&File>, record: &Record) {
        for (index, row) in record.to_rows().into_iter().enumerate().rev() {
            let offset = record.offset() + index * ROW_BYTES;
            self.write(file, offset, encode(row).as_flattened());
        }
    }

    fn write(&self, file: Option<&File>, offset: usize, bytes: &[u8]) {
        let _ = file.map(|it| it.write_all_at(bytes, (self.offset + offset) as u64));
    }
}
