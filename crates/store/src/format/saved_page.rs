//! A batch of the double-write file: pages of cells, as they were before a write in place.
//!
//! ```text
//! | header | a description of each page | zeros up to a whole page | page | page | ...
//! ```

use borsh::{BorshDeserialize, BorshSerialize};

use super::cell::CellLocation;
use super::encoding::{Span, append, parse_all, read_header, write_header};
use super::frame::FrameMark;
use super::keys::{CellKey, FrameNumber};
use crate::io::{Buffer, PAGE_BYTES};

const HEADER_BYTES: usize = 24;

/// The descriptions of this many pages fit the first page of a batch.
pub(crate) const MAX_BATCH_PAGES: usize = 63;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    /// A random number that only this store knows, so that no tenant's bytes can pass for a header.
    nonce: u64,
    descriptions: Span,
}

/// Where a saved page belongs, and how long it is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedPage {
    pub key: CellKey,
    pub placement: u32,
    pub location: CellLocation,
    /// The page's number within the cell.
    pub page: u16,
    /// The slots that the journal could not restore.
    pub neighbours: u32,
    /// The first frame that was not durable. A record from here on is newer than the page.
    pub frame: FrameNumber,
    /// The frame before that one.
    pub follows: FrameMark,
}

pub(crate) fn encode_batch(nonce: u64, pages: &[(SavedPage, &[u8])]) -> Buffer {
    let mut buffer = Buffer::with_capacity((1 + pages.len()) * PAGE_BYTES);
    buffer.resize(PAGE_BYTES);
    let mut descriptions = Vec::new();
    for (saved, bytes) in pages {
        append(&(saved, Span::of(bytes, buffer.len())), &mut descriptions);
        buffer.extend(bytes);
    }

    buffer[HEADER_BYTES..PAGE_BYTES][..descriptions.len()].copy_from_slice(&descriptions);
    let header = Header {
        nonce,
        descriptions: Span::of(&descriptions, HEADER_BYTES),
    };
    write_header(&header, &mut buffer, HEADER_BYTES);
    buffer
}

/// The intact pages of the batch with which `bytes` begin, if they begin with one.
pub(crate) fn parse_batch(nonce: u64, bytes: &[u8]) -> Option<Vec<(SavedPage, &[u8])>> {
    let header = read_header::<Header>(bytes, HEADER_BYTES).filter(|it| it.nonce == nonce)?;
    let descriptions: Vec<(SavedPage, Span)> = parse_all(header.descriptions.read(bytes)?)?;
    let intact = descriptions
        .into_iter()
        .filter_map(|(saved, span)| Some((saved, span.read(bytes)?)))
        .filter(|(_, page)| page.len() == PAGE_BYTES);
    Some(intact.collect())
}
