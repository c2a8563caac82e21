//! Knows the pieces of a guest's write, which QEMU may cut anew when it repeats that.
//!
//! QEMU sends a long write as one request after the other. If a piece fails, `werror=stop` later
//! [repeats](crate::resends) them all, also those that have succeeded. NBD does not mark them, but each
//! piece except the last has a known length, and the next begins where it ends.
//!
//! QEMU also merges adjacent writes, in other groups each time. Only their data tell such a piece from a new write.

use std::collections::VecDeque;
use std::ops::Range;

use stonework_client::Request;
use stonework_map::SECTOR_BYTES;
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

        if is_whole_piece(bytes) {
            if self.runs.len() == MAX_RUNS {
                self.runs.pop_front();
            }
            self.runs
                .push_back(origin.unwrap_or(bytes.start)..bytes.end);
        }
        origin
    }
}

pub(crate) fn is_whole_piece(bytes: &Range<u64>) -> bool {
    PIECE_BYTES.contains(&(bytes.end - bytes.start))
}

/// A hash of each of a write's first sectors.
#[derive(Clone)]
pub(crate) struct SectorHashes {
    offset: u64,
    hashes: Vec<u32>,
}

impl SectorHashes {
    pub fn new(offset: u64, hashes: Vec<u32>) -> Self {
        Self { offset, hashes }
    }

    /// QEMU merges no trims, so those have none.
    pub fn of(request: &Request, max_sectors: usize) -> Option<Self> {
        let Request::Write { offset, data } = request else {
            return None;
        };
        let sectors = data.chunks(SECTOR_BYTES).take(max_sectors);
        Some(Self::new(*offset, sectors.map(hash_of).collect()))
    }

    pub fn len(&self) -> usize {
        self.hashes.len()
    }

    pub fn truncate(&mut self, max_sectors: usize) {
        self.hashes.truncate(max_sectors);
        self.hashes.shrink_to_fit();
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.hashes.iter().flat_map(|it| it.to_le_bytes()).collect()
    }

    /// Whether the request may repeat any of the sectors in `common`, which both writes cover. One that has no hash
    /// counts as equal. Zeros do not, since new writes have them as well.
    pub fn may_be_repeated_by(&self, request: &Request, common: Range<u64>) -> bool {
        let Request::Write { offset, data } = request else {
            return false;
        };
        common.step_by(SECTOR_BYTES).any(|at| {
            let hash = self.hashes.get((at - self.offset) as usize / SECTOR_BYTES);
            let start = (at - offset) as usize;
            let sector = data.get(start..start + SECTOR_BYTES);
            (hash.zip(sector))
                .is_none_or(|(&hash, it)| it != [0; SECTOR_BYTES] && hash == hash_of(it))
        })
    }
}

fn hash_of(sector: &[u8]) -> u32 {
    bytes::Buf::get_u32(&mut &blake3::hash(sector).as_bytes()[..])
}
