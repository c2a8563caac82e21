//! One page of the journal: a checksum, a header, and a stretch of the stream of records.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::checksum;
use crate::io::PAGE_BYTES;

const CHECKSUM_BYTES: usize = 4;
const PAYLOAD_START: usize = 64;

/// The bytes of the stream that a page has room for.
pub(crate) const PAYLOAD_BYTES: usize = PAGE_BYTES - PAYLOAD_START;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// The page's place in the stream.
    pub number: u64,
    /// Counts the openings of the store, from 1. A crash may leave whole pages behind a torn one,
    /// and the next run's higher number disowns them.
    pub run: u64,
    /// The pages below this were durable when this one was sent to the disk. If one of those is bad,
    /// it has rotted and was not torn.
    pub durable: u64,
    /// The first chunk that is not obsolete.
    pub tail: u64,
    /// The number of batches that end in this page or before it.
    pub batches: u64,
    /// The number of records about rows that begin before this page, which tells whether bad pages
    /// had any.
    pub row_records: u64,
    /// The length of the payload.
    pub length: u16,
    /// How much of the payload belongs to a record that began in an earlier page.
    pub continued: u16,
    /// Whether a start has found rows missing, and no batch has ended since.
    pub has_lost_rows: bool,
}

impl Header {
    /// Completes a page whose payload is in place.
    pub fn seal(&self, page: &mut [u8]) {
        self.serialize(&mut &mut page[CHECKSUM_BYTES..PAYLOAD_START])
            .expect("the header has room");
        let sum = checksum(&page[CHECKSUM_BYTES..]);
        page[..CHECKSUM_BYTES].copy_from_slice(&sum.to_le_bytes());
    }

    /// The header of a page, which may be any bytes at all, if the page is sound.
    pub fn parse(page: &[u8]) -> Option<Self> {
        let (sum, mut rest) = page.split_first_chunk()?;
        if page.len() != PAGE_BYTES || u32::from_le_bytes(*sum) != checksum(rest) {
            return None;
        }
        let header = Self::deserialize(&mut rest).ok()?;
        let counts = [
            header.number,
            header.run,
            header.batches,
            header.row_records,
        ];
        let is_sane = header.continued <= header.length
            && usize::from(header.length) <= PAYLOAD_BYTES
            && header.tail <= header.durable
            && header.durable <= header.number
            && counts.iter().all(|&count| count < 1 << 50);
        is_sane.then_some(header)
    }

    pub fn payload<'a>(&self, page: &'a [u8]) -> &'a [u8] {
        &page[PAYLOAD_START..][..self.length.into()]
    }

    pub fn payload_mut(page: &mut [u8]) -> &mut [u8] {
        &mut page[PAYLOAD_START..]
    }
}
