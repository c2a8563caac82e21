//! Whether to collect, and which segments.

use super::Tuning;
use super::disk::Disk;
use super::format::{Kind, SegmentId};
use super::ledger::Totals;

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
    fn threshold_bytes(self, totals: Totals, share: u64, disk: &Disk, tuning: &Tuning) -> u64 {
        match self {
            Self::Lazy => totals.live_bytes.max(4 * u64::from(tuning.segment_bytes)),
            Self::Tight => (disk.capacity_bytes() / 64).min(disk.room_bytes() / 2).max(NEGLIGIBLE_BYTES),
            Self::Thorough(_) => totals.live_bytes / share + NEGLIGIBLE_BYTES,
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

/// The segments to collect, if enough would be gained. Pieces and pages are judged apart, since moving pieces takes a
/// walk through every page, and leaves many pages dead in its turn.
pub(super) fn choose(disk: &Disk, tuning: &Tuning, urge: Urge) -> Vec<SegmentId> {
    let (mut chosen, mut copied_bytes) = (Vec::new(), 0);
    for (holds_pages, totals, share) in [(true, disk.ledger.pages, 16), (false, disk.ledger.pieces, 128)] {
        let threshold_bytes = urge.threshold_bytes(totals, share, disk, tuning);
        if totals.garbage_bytes() < threshold_bytes {
            continue;
        }
        let is_active =
            |segment: SegmentId| disk.stream(segment.kind()).active.is_some_and(|at| at.position.segment == segment);
        let mut candidates: Vec<_> = (disk.ledger.accounts())
            .filter(|&(segment, account)| (segment.kind() == Kind::Index) == holds_pages && account.written_bytes > 0)
            .filter(|&(segment, _)| urge != Urge::Lazy || !is_active(segment))
            .map(|(segment, account)| (u64::from(account.live_bytes), u64::from(account.written_bytes), segment))
            .collect();
        candidates.sort_unstable_by_key(|&(live, written, segment)| ((live << 16) / written, segment));

        let (chosen_before, copied_before, mut gained_bytes) = (chosen.len(), copied_bytes, 0);
        let mut cramped = false;
        for (live, written, segment) in candidates {
            cramped = live > 0 && copied_bytes + live > disk.workspace_bytes();
            if cramped || !urge.accepts(live, written, copied_bytes) {
                break;
            }
            chosen.push(segment);
            copied_bytes += live;
            gained_bytes += written - live;
        }
        if gained_bytes < threshold_bytes / 4 && !cramped {
            chosen.truncate(chosen_before);
            copied_bytes = copied_before;
        }
    }
    chosen
}
