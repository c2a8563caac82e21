//! A store's settings, and the statistics that it reports.

use std::io;
use std::path::Path;
use std::time::Duration;

use crate::journal;

/// Below this, the shortest journal of the usual chunks takes more than a sixteenth of the disk.
const MIN_USUAL_CAPACITY_BYTES: u64 = 384 << 20;

/// A store's limits and intervals.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most that the store may take of its file system.
    pub capacity_bytes: Option<u64>,
    /// The most memory for cached proofs. It is taken as it is needed.
    pub cache_bytes: u64,
    /// The time over which a scrub in the background spreads its reading of everything.
    pub scrub_interval: Duration,
    /// Whether to use io_uring where the kernel allows it. Otherwise threads do the reading and
    /// writing.
    pub io_uring: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            capacity_bytes: None,
            cache_bytes: 2 << 30,
            scrub_interval: Duration::from_secs(7 * 24 * 60 * 60),
            io_uring: true,
        }
    }
}

/// How large a store is, and how full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// What the parts and the live records take.
    pub used_bytes: u64,
    /// The most that the files may take: the limit, or less if the file system has less.
    pub capacity_bytes: u64,
    /// The number of parts that may be promised in all.
    pub slots: u64,
    /// The number of slots that are in use.
    pub used_slots: u64,
    /// The bytes of rows that may be promised in all.
    pub row_bytes: u64,
}

/// What the store has asked of the disk since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// The number of writes.
    pub writes: u64,
    /// Their size.
    pub written_bytes: u64,
    /// The number of reads.
    pub reads: u64,
    /// Their size.
    pub read_bytes: u64,
    /// The number of reads that the disk failed.
    pub read_errors: u64,
}

/// How far scrubbing has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubProgress {
    /// Whether a pass that was asked for is under way.
    pub running: bool,
    /// How far the current pass has come, in thousandths.
    pub permille: u16,
    /// The parts and rows that reads and scrubs have found damaged since the store was opened.
    pub damaged: u64,
}

/// Sizes that small disks shrink. So do tests, so that a few changes meet every boundary.
#[derive(Clone, Copy)]
pub(crate) struct Tuning {
    /// The journal's file, whose name tells the size of its chunks.
    pub journal_name: &'static str,
    /// The pages in a chunk of the journal. It is part of the format.
    pub chunk_pages: u64,
    /// The slots in one file. It is part of the format, and a multiple of 64.
    pub file_slots: u32,
    /// The fewest free slots that are kept allocated ahead of the writes.
    pub spare_slots: u64,
    /// Decides which parts a start reads, and where its scrub begins.
    pub scrub_seed: u64,
}

impl Tuning {
    pub const USUAL: Self = Self {
        journal_name: journal::FILE_NAME,
        chunk_pages: 256,
        // ext4 has no file above 16 TiB.
        file_slots: 1 << 27,
        spare_slots: 256,
        scrub_seed: 0,
    };

    /// The shortest journal of the usual chunks would take too much of a small disk.
    pub const SMALL: Self = Self {
        journal_name: "journal-small",
        chunk_pages: 32,
        ..Self::USUAL
    };

    /// A store keeps the chunks with which it was made, whatever its capacity becomes.
    pub fn of_store(path: &Path, options: &Options) -> io::Result<Self> {
        for tuning in [Self::USUAL, Self::SMALL] {
            if path.join(tuning.journal_name).try_exists()? {
                return Ok(tuning);
            }
        }
        Ok(match options.capacity_bytes {
            Some(..MIN_USUAL_CAPACITY_BYTES) => Self::SMALL,
            _ => Self::USUAL,
        })
    }
}
