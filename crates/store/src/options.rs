//! A store's settings, and the statistics that it reports.

use std::time::Duration;

/// A store's limits and intervals.
#[derive(Clone, Debug)]
pub struct Options {
    /// The most that the store may take of its file system.
    pub capacity_bytes: Option<u64>,
    /// The most memory for cached pieces and records. It is taken as it is needed.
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

/// Space, and traffic since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// What the store's files take.
    pub used_bytes: u64,
    /// The most that the files may take: the limit, or less if the file system has less.
    pub capacity_bytes: u64,
    /// The part of `used_bytes` that goes with the data when it moves: all but the fixed costs.
    pub data_bytes: u64,
    /// What `data_bytes` can reach before new blocks are refused.
    pub data_capacity_bytes: u64,
    /// The bytes that have been sent to the disk.
    pub written_bytes: u64,
    /// The bytes that have been read from the disk.
    pub read_bytes: u64,
    /// The number of reads of the disk.
    pub reads: u64,
    /// The number of reads for which the store's own thread had to wait.
    pub waiting_reads: u64,
    /// The number of reads that the disk failed.
    pub read_errors: u64,
    /// The number of frames that have been written to the journal, each with one sync.
    pub syncs: u64,
}

/// How far scrubbing has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubProgress {
    /// Whole passes since the store was opened.
    pub passes: u64,
    /// Whether a pass that was asked for is under way.
    pub running: bool,
    /// How far the current pass has come, in thousandths.
    pub permille: u16,
}

/// Sizes that tests shrink, so that a few changes meet every boundary.
#[derive(Clone, Copy)]
pub(crate) struct Tuning {
    /// The least length of the journal's ring, and of the reserve.
    pub min_ring_bytes: u64,
    /// The memory that the journal's contents may take, however small the cache is.
    pub min_journaled_bytes: u64,
    /// How much of the table one checkpoint copies into a new edition of the catalog.
    pub catalog_slice_bytes: usize,
    /// The length of the double-write file on a small disk, unless that is over a 64th of it.
    pub small_double_write_bytes: u64,
    /// The most of the capacity that is set aside for spilled trims.
    pub max_trim_room_bytes: u64,
    /// The most that a store with a file system of its own keeps from new blocks.
    pub max_own_headroom_bytes: u64,
    /// The most of the capacity that is set aside for loans.
    pub max_loan_room_bytes: u64,
}

impl Tuning {
    pub const USUAL: Self = Self {
        min_ring_bytes: 1 << 20,
        min_journaled_bytes: 4 << 20,
        catalog_slice_bytes: 256 << 10,
        small_double_write_bytes: 2 << 20,
        max_trim_room_bytes: 16 << 20,
        max_own_headroom_bytes: 4 << 20,
        max_loan_room_bytes: 6 << 20,
    };
}
