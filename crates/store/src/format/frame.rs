//! A frame: the changes that one write of the journal makes durable.
//!
//! ```text
//! | header | pieces | entries | the entries of the frame before | zeros up to a whole page |
//! ```
//!
//! Each frame repeats its predecessor's entries, so the rot of one frame costs only its pieces.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::MAX_BLOCKS_IN_EXTENT;
use stonework_protocol::storage::Summary;
use stonework_protocol::{Secret, Version};
use stonework_seal::SealDigest;

use super::cell::{Cell, Spilled};
use super::encoding::{Span, checksum, parse_all, read_header, write_header};
use super::keys::{CellKey, ExtentKey, FrameNumber, PieceKey};

pub(crate) const HEADER_BYTES: usize = 92;

/// Where a frame lies in the journal's file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Region {
    pub offset: u64,
    pub length: u32,
}

impl Region {
    pub fn end(self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// A checksum of all the entries that the store has had up to the end of a frame. A store that has lost
/// frames uses their numbers again, and perhaps their boots, so only this tells two histories apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameMark(u32);

impl FrameMark {
    /// The mark of the next frame, which has these entries.
    pub fn then(self, entries: Span) -> Self {
        let sums = [self.0, entries.checksum].map(u32::to_le_bytes);
        Self(checksum(sums.as_flattened()))
    }
}

/// What a frame needs to know of the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameLink {
    /// Rises with each start of the store, and after each refused write. A frame that a crash left
    /// behind thus has a lower number than any frame that replaces it.
    pub boot: u32,
    pub region: Region,
    /// Where the ring goes on. The next frame lies here, or at the start of the file, or directly
    /// after a frame that is still needed.
    pub ring_head: u64,
    pub mark: FrameMark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// A random number that only this store knows, so that no tenant's bytes can pass for a header.
    pub nonce: u64,
    pub number: FrameNumber,
    pub link: FrameLink,
    pub entries: Span,
    pub previous_boot: u32,
    pub previous_region: Region,
    pub previous_mark: FrameMark,
    /// The copy of the entries of the frame before. It is empty if no replay needs that frame.
    pub previous_entries: Span,
}

impl Header {
    pub fn write(&self, frame: &mut [u8]) {
        write_header(self, frame, HEADER_BYTES);
    }

    pub fn parse(frame: &[u8]) -> Option<Self> {
        read_header(frame, HEADER_BYTES)
    }
}

/// One step of a change. An entry says what something is now, and never how it differs, so
/// replaying it twice does no harm.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    /// A piece in this frame. It is noncurrent until a record names it.
    Piece(PieceKey, Span),
    /// A committed version, which takes the noncurrent piece of that version.
    Record {
        key: PieceKey,
        secret: Secret,
        counter: u8,
        is_held: bool,
    },
    RemovePiece(PieceKey),
    RemoveExtent(ExtentKey),
    Metadata(Vec<u8>, Option<Vec<u8>>),
    /// The latest records of `blocks` are durable in the cell, which is now as `cell` says.
    WrittenBack {
        key: CellKey,
        cell: Cell,
        blocks: u32,
    },
    /// A noncurrent piece is durable outside the journal.
    Spilled(PieceKey, Spilled),
    /// Short for the `Piece` before it, but for the next block. Its bytes have the same length, and
    /// follow those of that piece.
    NextPiece {
        digest: SealDigest,
        checksum: u32,
    },
    /// Short for the `Record` before it, but for the next block.
    NextRecord {
        digest: SealDigest,
        counter: u8,
    },
    /// An extent's summary, which holds until the next record in that extent.
    Summary(ExtentKey, Option<Summary>),
    /// The file `cells-PAGES` durably has this stamp.
    Stamp {
        pages: u16,
        number: u64,
    },
    /// Unused. Earlier builds wrote it where they had cells move, as every start now does.
    WentBack,
}

impl Entry {
    /// The short form of this entry after `previous`, if it has one. All but the first block of a
    /// run do.
    pub fn abbreviate(&self, previous: &Self) -> Option<Self> {
        let short = match *self {
            Self::Piece(key, span) => Self::NextPiece {
                digest: key.version.digest,
                checksum: span.checksum,
            },
            Self::Record { key, counter, .. } => Self::NextRecord {
                digest: key.version.digest,
                counter,
            },
            _ => return None,
        };
        (short.expand(previous).as_ref() == Some(self)).then_some(short)
    }

    /// What a short entry stands for after `previous`.
    fn expand(&self, previous: &Self) -> Option<Self> {
        let next = |PieceKey { block, version }: PieceKey, digest| {
            let is_inside = usize::from(block.index) + 1 < MAX_BLOCKS_IN_EXTENT;
            is_inside.then(|| PieceKey {
                block: block.extent.block(block.index + 1),
                version: Version { digest, ..version },
            })
        };
        match (self, previous) {
            (
                &Self::NextPiece { digest, checksum },
                &Self::Piece(key, Span { offset, length, .. }),
            ) => Some(Self::Piece(
                next(key, digest)?,
                Span {
                    offset: offset.checked_add(length)?,
                    length,
                    checksum,
                },
            )),
            (
                &Self::NextRecord { digest, counter },
                &Self::Record {
                    key,
                    secret,
                    is_held,
                    ..
                },
            ) => Some(Self::Record {
                key: next(key, digest)?,
                secret,
                counter,
                is_held,
            }),
            _ => None,
        }
    }
}

/// Parses a frame's entries, and expands those that are in a short form.
pub(crate) fn parse_entries(bytes: &[u8]) -> Option<Vec<Entry>> {
    let mut entries: Vec<Entry> = parse_all(bytes)?;
    for index in 0..entries.len() {
        if matches!(
            entries[index],
            Entry::NextPiece { .. } | Entry::NextRecord { .. }
        ) {
            entries[index] = entries[index].expand(&entries[index.checked_sub(1)?])?;
        }
    }
    Some(entries)
}
