//! The bytes on disk, as pure functions. docs/STORE.md draws the layouts.
//!
//! A disk may return anything, so no parser here trusts its input or panics on it. The order of the
//! fields and variants of each Borsh type is part of the format, which `tests/format.rs` pins.

mod cell;
pub(crate) mod checkpoint;
mod encoding;
pub(crate) mod frame;
mod keys;
pub(crate) mod saved_page;
mod shape;
mod slot;
pub(crate) mod stamp;

pub(crate) use cell::{Allocation, Cell, CellLocation, Counters, MAX_COUNTER, Spilled, Trim};
#[cfg(test)]
pub(crate) use encoding::checksum;
pub(crate) use encoding::{Span, append};
pub(crate) use keys::{
    CELL_BLOCKS, CELLS_IN_EXTENT, CellKey, ExtentKey, FrameNumber, PieceKey, bits_below, set_bits,
};
pub(crate) use shape::{CellShape, Contents, SecretHashes, compact_bytes};
pub(crate) use slot::CellIdentity;

/// Runs every parser on `bytes`, and returns how many accepted them. Entries, deltas and slots are
/// parsed as if their checksums were good. This is for fuzzing.
pub fn parse_disk_records(bytes: &[u8]) -> usize {
    let accepted = [
        frame::Header::parse(bytes).is_some(),
        frame::parse_entries(bytes).is_some(),
        checkpoint::Header::parse(bytes).is_some(),
        checkpoint::parse_deltas(bytes).is_some(),
        saved_page::parse_batch(0, bytes).is_some(),
        slot::parse_general(bytes).is_some(),
        stamp::Stamp::parse(bytes).is_some(),
    ];
    accepted
        .into_iter()
        .filter(|&is_accepted| is_accepted)
        .count()
}
