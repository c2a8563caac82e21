//! Tells where a guest's write may have begun, if QEMU has cut it into pieces.
//!
//! QEMU sends a long write as one request after the other. If a piece fails, `werror=stop` later
//! [repeats](crate::resends) them all, also those that have succeeded. NBD does not mark them, but each
//! piece except the last has a known length, and the next begins where it ends.

use std::collections::VecDeque;
use std::ops::Range;

use stonework_nbd::MAX_PAYLOAD_BYTES;

/// QEMU encrypts 1 MiB at a time, and cuts anything else to the longest request.
const PIECE_BYTES: [u64; 2] = [1 << 20, MAX_PAYLOAD_BYTES as u64];

/// QEMU takes no longer write from a guest.
const MAX_WRITE_BYTES: u64 = 2 << 30;

/// As many writes as a guest's queues hold may be between two of their pieces.
const MAX_RUNS: usize = 1024;

/// One connection's latest runs of whole pieces, the oldest first.
#[derive(Default)]
pub(crate) struct Pieces {
    runs: VecDeque<Range<u64>>,
}

impl Pieces {
    /// Takes note of a write. Returns the start of the run that it continues, if any.
    pub fn handle_write(&mut self, bytes: &Range<u64>) -> Option<u64> {
        let continued = self.runs.iter().filter(|run| run.end == bytes.start);
        let start = continued.map(|run| run.start).min();
        let origin = start.map(|it| it.max(bytes.end.saturating_sub(MAX_WRITE_BYTES)));

        if PIECE_BYTES.contains(&(bytes.end - bytes.start)) {
            if self.runs.len() == MAX_RUNS {
                self.runs.pop_front();
            }
            self.runs
                .push_back(origin.unwrap_or(bytes.start)..bytes.end);
        }
        origin
    }
}
