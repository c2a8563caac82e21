//! The journal's frames, and the entries in them.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{BlockId, ExtentId};
use stonework_protocol::{Opened, Version};

use super::coder::{Coder, put_bytes, take_bytes};
use super::{Place, Position, checksum, scan_sectors};
use crate::log::io::Buffer;

pub(crate) const HEADER_BYTES: usize = 48;

const PIECE: u8 = 0;
const RECORD: u8 = 1;
const SWEPT_RECORD: u8 = 2;
const REMOVE_EXTENT: u8 = 3;
const NOTE: u8 = 4;
const REMOVE_PIECE: u8 = 5;

/// One change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Entry<'a> {
    Piece(BlockId, Version, Place),
    /// If `derived`, the lock is the hash of the secret, and is not stored.
    Record {
        block: BlockId,
        committed: Opened,
        derived: bool,
        swept: Option<Version>,
    },
    RemovePiece(BlockId, Version),
    RemoveExtent(ExtentId),
    Note(&'a [u8], Option<&'a [u8]>),
}

#[derive(Default)]
pub(crate) struct EntryWriter {
    pub bytes: Vec<u8>,
    coder: Coder,
}

impl EntryWriter {
    pub fn push(&mut self, entry: &Entry) {
        let Self { bytes: out, coder } = self;
        match entry {
            Entry::Piece(block, version, place) => {
                out.push(PIECE);
                coder.put_block(out, *block);
                coder.put_version(out, version);
                coder.put_place(out, *place);
            }
            Entry::Record { block, committed, derived, swept } => {
                out.push(if swept.is_some() { SWEPT_RECORD } else { RECORD });
                coder.put_block(out, *block);
                coder.put_opened(out, committed, *derived);
                swept.iter().for_each(|swept| coder.put_version(out, swept));
            }
            Entry::RemovePiece(block, version) => {
                out.push(REMOVE_PIECE);
                coder.put_block(out, *block);
                coder.put_version(out, version);
            }
            Entry::RemoveExtent(extent) => {
                out.push(REMOVE_EXTENT);
                coder.put_block(out, extent.block(0));
            }
            Entry::Note(key, value) => {
                out.push(NOTE);
                put_bytes(out, Some(key));
                put_bytes(out, *value);
            }
        }
    }

    /// Starts afresh in `spent`'s memory, and leaves the entries so far in `spent`.
    pub fn restart(&mut self, spent: &mut Vec<u8>) {
        std::mem::swap(&mut self.bytes, spent);
        self.bytes.clear();
        self.coder = Coder::default();
    }
}

pub(crate) fn entries(mut input: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut coder = Coder::default();
    std::iter::from_fn(move || {
        let input = &mut input;
        Some(match *input.split_off_first()? {
            PIECE => Entry::Piece(coder.take_block(input)?, coder.take_version(input)?, coder.take_place(input)?),
            kind @ (RECORD | SWEPT_RECORD) => {
                let (block, (committed, derived)) = (coder.take_block(input)?, coder.take_opened(input)?);
                let swept = if kind == SWEPT_RECORD { Some(coder.take_version(input)?) } else { None };
                Entry::Record { block, committed, derived, swept }
            }
            REMOVE_PIECE => Entry::RemovePiece(coder.take_block(input)?, coder.take_version(input)?),
            REMOVE_EXTENT => Entry::RemoveExtent(coder.take_block(input)?.extent),
            NOTE => Entry::Note(take_bytes(input)??, take_bytes(input)?),
            _ => return None,
        })
    })
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    /// Secret and random for each store, so that no client can pass off a piece as a frame.
    pub salt: u64,
    /// Tells it from a frame of the file's earlier life as another segment.
    pub position: Position,
    pub number: u64,
    /// All frames below this were durable when this one was made: a flaw in them is rot, and not a torn write.
    pub durable_below: u64,
}

/// One write to the journal.
///
/// ```text
/// | header | 3 lengths | checksum | pieces | entries | echo | zeros, to the end of the sector |
///     32        12          4
/// ```
///
/// The checksum covers all but the pieces, each of which has its own in its entry. The echo is a copy of the entries of
/// the frame before, so that the loss of a whole frame costs only its pieces.
pub(crate) struct Frame<'a> {
    pub header: Header,
    pub entries: &'a [u8],
    pub echo: &'a [u8],
    pub length: usize,
}

fn frame_checksum(head: &[u8], tail: &[u8]) -> u32 {
    checksum(head).rotate_left(1) ^ checksum(tail)
}

/// Finishes a frame in `buffer`, which holds room for the header and then the pieces.
pub(crate) fn finish(buffer: &mut Buffer, header: Header, entries: &[u8], echo: &[u8]) {
    let tail_start = buffer.len();
    let lengths = [tail_start - HEADER_BYTES, entries.len(), echo.len()].map(|length| length as u32);
    buffer.extend(entries);
    buffer.extend(echo);
    (header, lengths).serialize(&mut &mut buffer[..]).expect("the buffer starts with room for the header");
    let sum = frame_checksum(&buffer[..HEADER_BYTES - 4], &buffer[tail_start..]);
    buffer[HEADER_BYTES - 4..HEADER_BYTES].copy_from_slice(&sum.to_le_bytes());
}

/// The sound frames in `bytes`, which were read from `start`.
pub(crate) fn scan(bytes: &[u8], salt: u64, start: Position) -> Vec<Frame<'_>> {
    scan_sectors(bytes, |offset, bytes| {
        let (head, body) = bytes.split_at_checked(HEADER_BYTES)?;
        let (header, lengths, sum): (Header, [u32; 3], u32) = borsh::from_slice(head).ok()?;
        let here = Position { offset: start.offset.checked_add(offset.try_into().ok()?)?, ..start };
        if header.salt != salt || header.position != here {
            return None;
        }
        let [pieces, entries, echo] = lengths.map(|length| length as usize);
        let tail = body.get(pieces..)?.get(..entries + echo)?;
        let length = HEADER_BYTES + pieces + tail.len();
        let (entries, echo) = tail.split_at(entries);
        let frame = Frame { header, entries, echo, length };
        (sum == frame_checksum(&head[..HEADER_BYTES - 4], tail)).then_some((frame, length))
    })
}
