//! Copies raw disk images and differences into volumes and out of them, with an admin's key and no gateway.
//!
//! An admin's key is never given a grant. So a copy makes a key of its own, registers it as an
//! ephemeral client, attaches the volume to that, and talks to the servers through the client
//! library.

mod apply;
mod attachment;
mod command;
mod export;
mod export_diff;
mod extent;
mod format;
mod import;
mod import_diff;
mod origin;
mod parts;
mod sink;
mod source;
mod unfinished;

use std::ops::Range;

pub(crate) use attachment::{CopyMonitor, EphemeralAttachment, ProgressCounters};
pub(crate) use command::with_monitor;
pub use command::{ExportArguments, ImportArguments, export, export_diff, import, import_diff};
pub use export_diff::ExportDiff;
pub(crate) use export_diff::write_difference;
pub use import::{NewVolume, OpenedImport, is_unfinished_name, unfinished_name};
pub use import_diff::ImportDiff;
pub(crate) use origin::identity;

/// The size of one request, which is a whole number of blocks at every block size.
const CHUNK_BYTES: u64 = 1 << 20;

/// Returns the ranges of `data` that are not all zeros. Each range consists of whole units, except
/// at the end of `data`.
fn stretches_with_data(data: &[u8], unit_len: usize) -> Vec<Range<usize>> {
    let mut stretches: Vec<Range<usize>> = Vec::new();
    for (start, unit) in (0..).step_by(unit_len).zip(data.chunks(unit_len)) {
        let end = start + unit.len();
        match stretches.last_mut() {
            // Without an early exit, this compiles to vector code.
            _ if unit.iter().fold(0, |any, byte| any | byte) == 0 => {}
            Some(last) if last.end == start => last.end = end,
            _ => stretches.push(start..end),
        }
    }
    stretches
}
