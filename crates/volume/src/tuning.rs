//! The sizes and times by which a holder works.

use std::time::Duration;

/// The sizes and times by which a holder works. The simulator and tests make them small.
///
/// Each size is an upper limit, which a small quota, log or memory budget lowers further. None of
/// them decides what a read returns.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The most blocks in one data entry, which must fit its payload.
    pub entry_blocks: u64,
    /// The most entries of small writes or trims that wait for their quorum. Further writes gather
    /// meanwhile, and share the next entry.
    pub entries_in_flight: usize,
    /// A write's whole parts go straight into a segment. So does the rest, if it nearly fills a part
    /// or has at least this many blocks.
    pub direct_blocks: u64,
    /// The buffer is packed when it has this many blocks.
    pub pack_blocks: u64,
    /// The buffer is packed when nothing has been written for this long.
    pub pack_when_idle: Duration,
    /// A commit begins when this many blocks have been written since the last one.
    pub commit_blocks: u64,
    /// A commit begins at the latest this long after a change, and the manager's delay for a fleet.
    pub commit_after: Duration,
    /// Once much has changed, a commit begins when nothing has been written for this long.
    pub commit_when_idle: Duration,
    /// The most blocks that one commit's cleaner copies.
    pub cleaning_blocks: u64,
    /// The cleaner copies ahead of its commits only if each of those then takes in this many blocks.
    pub min_lot_blocks: u64,
    /// The holder asks for room for at least this many more blocks than it has.
    pub growth_blocks: u64,
    /// The pause before a petition or a read is repeated. It doubles up to `patience`.
    pub retry: Duration,
    /// A request or a commit that has taken this long is stuck.
    pub patience: Duration,
    /// A stuck volume asks for news itself once its host's watch has had no answer for this long. A watch
    /// is held for at most 10 s.
    pub max_watch_silence: Duration,
    /// A commit that only a reader wants begins no sooner than this after the last one.
    pub barrier_interval: Duration,
}

impl Tuning {
    /// For volumes of about 1 MiB, in which a few dozen writes cause packs, commits and cleaning.
    pub fn tiny() -> Self {
        Self {
            entry_blocks: 8,
            entries_in_flight: 3,
            direct_blocks: 32,
            pack_blocks: 16,
            pack_when_idle: Duration::from_secs(1),
            commit_blocks: 128,
            commit_after: Duration::from_secs(3),
            commit_when_idle: Duration::from_secs(3),
            cleaning_blocks: 1024,
            min_lot_blocks: 1,
            growth_blocks: 16,
            retry: Duration::from_millis(20),
            patience: Duration::from_millis(500),
            max_watch_silence: Duration::from_millis(500),
            barrier_interval: Duration::from_millis(10),
        }
    }
}

impl Tuning {
    /// Whether so many changed blocks could much change the size on disk of a volume with so many.
    pub(crate) fn is_much(&self, changed_blocks: u64, live_blocks: u64) -> bool {
        changed_blocks >= (live_blocks / 64).max(self.pack_blocks / 4)
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            entry_blocks: 256,
            entries_in_flight: 8,
            direct_blocks: u64::MAX,
            pack_blocks: 4096,
            pack_when_idle: Duration::from_secs(20),
            commit_blocks: 1 << 18,
            commit_after: Duration::from_secs(60),
            commit_when_idle: Duration::from_secs(1),
            cleaning_blocks: 1 << 18,
            min_lot_blocks: 2048,
            growth_blocks: 4096,
            retry: Duration::from_millis(10),
            patience: Duration::from_secs(1),
            max_watch_silence: Duration::from_secs(15),
            barrier_interval: Duration::from_millis(250),
        }
    }
}
