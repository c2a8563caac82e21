//! A checkpoint: what has changed in the table since the last one, and where a replay of the
//! journal starts.
//!
//! ```text
//! | header | deltas | zeros up to a whole page |
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::DiskId;
use stonework_protocol::Rank;
use stonework_protocol::storage::Summary;

use super::cell::{Cell, Spilled};
use super::encoding::{Span, parse_all, read_header, write_header};
use super::frame::FrameLink;
use super::keys::{ExtentKey, FrameNumber, PieceKey};
use crate::io::{Buffer, PAGE_BYTES};

pub(crate) const HEADER_BYTES: usize = 101;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// A random number that only this store knows, so that no tenant's bytes can pass for a header.
    pub nonce: u64,
    pub disk: DiskId,
    /// One more than that of the checkpoint whose table the deltas change.
    pub number: u64,
    /// Whether this checkpoint and those before it in its file hold the whole table.
    pub is_complete: bool,
    /// The oldest frame with a change that is nowhere else.
    pub tail: FrameNumber,
    /// The table includes the changes of all frames before this one, and of no other.
    pub head: FrameNumber,
    /// The link of the frame before `head`.
    pub link: FrameLink,
    /// Where the background scrub goes on, so that a server that restarts often still completes its
    /// passes.
    pub scrub_from: ExtentKey,
    pub deltas: Span,
}

impl Header {
    pub fn encode(mut self, deltas: &[u8]) -> Buffer {
        self.deltas = Span::of(deltas, HEADER_BYTES);
        let mut buffer = Buffer::zeroed(self.total_bytes());
        write_header(&self, &mut buffer, HEADER_BYTES);
        buffer[HEADER_BYTES..][..deltas.len()].copy_from_slice(deltas);
        buffer
    }

    pub fn parse(checkpoint: &[u8]) -> Option<Self> {
        read_header(checkpoint, HEADER_BYTES)
    }

    pub fn total_bytes(&self) -> usize {
        (HEADER_BYTES + self.deltas.length as usize).next_multiple_of(PAGE_BYTES)
    }
}

/// What one part of the table is now.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Delta {
    /// `cells` has one cell for each element of the set `indices`. The extent's other cells stay as
    /// they are.
    Extent {
        key: ExtentKey,
        salt: u32,
        max_rank: Rank,
        summary: Option<Summary>,
        /// Unused, since every cell must move after a start.
        must_move: u32,
        indices: u32,
        cells: Vec<Cell>,
    },
    RemoveExtent(ExtentKey),
    Metadata(Vec<u8>, Option<Vec<u8>>),
    Spilled(PieceKey, Option<Spilled>),
    Stamp {
        pages: u16,
        number: u64,
    },
    /// Unused, like the journal's entry of this name.
    WentBack,
}

pub(crate) fn parse_deltas(bytes: &[u8]) -> Option<Vec<Delta>> {
    parse_all(bytes)
}
