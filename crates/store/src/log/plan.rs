//! Whether to collect, and which segments.

use super::Tuning;
use super::disk::Disk;
use super::format::SegmentId;
use super::ledger::Pool;

/// Less garbage than this is never worth a walk.
const NEGLIGIBLE_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urge {
    /// Under load: garbage may equal what is live, so that little is copied.
    Lazy,
    /// Nearly full.
    Tight,
    /// At rest: nearly all garbage goes, as far as this many bytes of copying reach.
    Thorough(u64),
}

impl Urge {
    /// The garbage that calls for a collection.
    fn threshold_bytes(self, pool: Pool, disk: &Disk, tuning: &Tuning) -> u64 {
        let live_bytes = disk.ledger.totals(pool).live_bytes;
        match self {
            Self::Lazy => live_bytes.max(4 * u64::from(tuning.segment_bytes)),
            Self::Tight => (disk.capacity_bytes() / 64).min(disk.room_bytes() / 2).max(NEGLIGIBLE_BYTES),
            Self::Thorough(_) if pool == Pool::Pages => live_bytes / 16 + NEGLIGIBLE_BYTES,
            Self::Thorough(_) => live_bytes / 128 + NEGLIGIBLE_BYTES,
        }
    }

    /// Whether a segment is worth copying out of, when `copied_bytes` are to be copied already.
    fn accepts(self, live_bytes: u64, written_bytes: u64, copied_bytes: u64) -> bool {
        match self {
            _ if 2 * live_bytes <= written_bytes => true,
            Self::Lazy => false,
            Self::Tight => 32 * live_bytes <= 31 * written_bytes,
            Self::Thorough(credit_bytes) => copied_bytes < credit_bytes && 256 * live_bytes <= 255 * written_bytes,
        }
    }
}

/// Whether collection matters more than the length of its steps.
pub(super) fn is_behind(disk: &Disk, tuning: &Tuning, pool: Pool) -> bool {
    let garbage_bytes = disk.ledger.totals(pool).garbage_bytes();
    disk.is_full() || garbage_bytes > disk.room_bytes().min(2 * Urge::Lazy.threshold_bytes(pool, disk, tuning))
}

/// The segments to collect, if enough would be gained.
pub(super) fn choose(disk: &Disk, tuning: &Tuning, pool: Pool, urge: Urge) -> Vec<SegmentId> {
    let threshold_bytes = urge.threshold_bytes(pool, disk, tuning);
    if disk.ledger.totals(pool).garbage_bytes() < threshold_bytes {
        return Vec::new();
    }
    let mut candidates: Vec<_> = (disk.ledger.accounts())
        .filter(|&(segment, account)| Pool::of(segment) == pool && account.written_bytes > 0)
        .filter(|&(segment, _)| urge != Urge::Lazy || disk.stream(segment.kind()).segment() != Some(segment))
        .map(|(segment, account)| (u64::from(account.live_bytes), u64::from(account.written_bytes), segment))
        .collect();
    candidates.sort_unstable_by_key(|&(live, written, segment)| ((live << 16) / written, segment));

    let (mut chosen, mut copied_bytes, mut gained_bytes) = (Vec::new(), 0, 0);
    for (live, written, segment) in candidates {
        if !urge.accepts(live, written, copied_bytes) {
            break;
        }
        if live > 0 && copied_bytes + live > disk.workspace_bytes() {
            // However little this gains, it makes room for the next.
            return chosen;
        }
        chosen.push(segment);
        copied_bytes += live;
        gained_bytes += written - live;
    }
    if gained_bytes >= threshold_bytes / 4 { chosen } else { Vec::new() }
}
