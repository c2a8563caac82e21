//! A member's limits and intervals. They decide when it works and what it refuses, but never which
//! version it reports.

use std::time::Duration;

/// A member's limits and intervals.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How often the member retransmits requests and expires versions, while it has any such work.
    pub tick: Duration,
    /// How long a recent version can still be fetched.
    pub retention: Duration,
    /// The bytes of recent versions that are kept for one volume.
    pub recent_bytes: u64,
    /// The pending bytes that one caller may have on one volume. The volume may have twice as many
    /// in all.
    pub quota_bytes: u64,
    /// The pending bytes of all volumes together. One caller may have half of them.
    pub total_pending_bytes: u64,
    /// The age at which a pending version counts as abandoned, unless the peers have committed it.
    pub abandoned_after: Duration,
    /// The pause between routine cycles of anti-entropy. It grows in proportion for a server with
    /// more than 100,000 extents.
    pub anti_entropy_interval: Duration,
    /// How long routine cycles rest for each block that anti-entropy has had to read. It is long,
    /// since a record on disk can be read only with its piece.
    pub rest_per_block: Duration,
    /// The throttle on rebuilding in the background; `None` for no limit.
    pub rebuild_bytes_per_second: Option<u64>,
    /// The most grants that are remembered. A client whose grant was forgotten shows it again.
    pub remembered_grants: usize,
    /// Whether a volume is surveyed before its close. No server's configuration can turn this off.
    /// Some stories do, to test the older rules that a survey would hide.
    pub surveys: bool,
    /// The most committed blocks that one survey lists. The closer rewrites each of them.
    pub unsettled_blocks: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(100),
            retention: Duration::from_secs(1),
            recent_bytes: 64 << 20,
            quota_bytes: 256 << 20,
            total_pending_bytes: 1 << 30,
            abandoned_after: Duration::from_secs(15),
            anti_entropy_interval: Duration::from_secs(120),
            rest_per_block: Duration::from_micros(192),
            rebuild_bytes_per_second: Some(64 << 20),
            remembered_grants: 1 << 17,
            surveys: true,
            unsettled_blocks: 4096,
        }
    }
}
