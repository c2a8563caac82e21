//! The journal: an endless stream of records, on a file of recycled chunks.
//!
//! ```text
//! records  | Put key value | Commit | Piece | Put key va lue | Commit |
//! pages    | header  payload...           0 | header payload | header payload  0 |
//! chunks   | 256 pages, at any free place in the file                            ...
//! ```
//!
//! Every page has its number and a checksum, and is written once in its life. So a torn write never
//! harms an earlier one, and rot costs only the records in its own page. A write ends with its last
//! page, whose rest stays unused.
//!
//! The journal is the only home of its records. A start replays it from its *tail* on, and the
//! cleaner advances the tail by copying what is still live to the end.

mod chunks;
mod page;
mod record;
mod replay;
mod writer;

pub(crate) use page::{Header, PAYLOAD_BYTES};
pub(crate) use record::{Parsed, Parser, PieceRecord, Record, SlotList};
pub(crate) use replay::{Replay, replay};
pub(crate) use writer::{Fence, Journal};

pub(crate) const FILE_NAME: &str = "journal";

/// A place in the stream: the number of a page times [`PAYLOAD_BYTES`], plus an offset in its payload.
pub(crate) type Position = u64;

pub(crate) fn page_of(position: Position) -> u64 {
    position / PAYLOAD_BYTES as u64
}

pub(crate) fn start_of(page: u64) -> Position {
    page * PAYLOAD_BYTES as u64
}
