//! What each volume uses. Its space follows from its record, so nobody is asked and nothing is stored.

use std::cmp::Reverse;

use stonework_control::{VolumeLoad, VolumeUsage};
use stonework_map::{BLOCK_BYTES, MAX_PART_ROWS, Volume};
use stonework_volume::{committed_parts, live_blocks};

use crate::quotas::quota_parts;

const MAX_RANKED_VOLUMES: usize = 16;

/// A request costs the servers about as much as this much data does.
const REQUEST_COST_BYTES: u64 = 16 << 10;

pub(crate) fn usage_of(volume: &Volume) -> VolumeUsage {
    let part_bytes = (MAX_PART_ROWS * volume.code.data() * BLOCK_BYTES) as u64;
    let bytes = |parts: u64| parts.saturating_mul(part_bytes);
    VolumeUsage {
        used_bytes: live_blocks(volume) * BLOCK_BYTES as u64,
        stored_bytes: bytes(committed_parts(volume)),
        snapshot_bytes: bytes(volume.retained_parts()),
        reserved_bytes: bytes(quota_parts(volume)),
    }
}

/// The few volumes whose guests give the servers most work.
pub(super) fn busiest(volumes: &[VolumeLoad]) -> Vec<VolumeLoad> {
    highest(volumes, |volume| {
        let io = volume.io_per_second;
        (io.reads + io.writes) * REQUEST_COST_BYTES + io.read_bytes + io.written_bytes
    })
}

/// The few volumes that store most, with their snapshots.
pub(super) fn largest(volumes: &[VolumeLoad]) -> Vec<VolumeLoad> {
    highest(volumes, |VolumeLoad { usage, .. }| {
        usage.stored_bytes.saturating_add(usage.snapshot_bytes)
    })
}

fn highest(volumes: &[VolumeLoad], measure: fn(&VolumeLoad) -> u64) -> Vec<VolumeLoad> {
    let measured = volumes.iter().map(measure).map(Reverse).zip(0..);
    let mut ranks = Vec::from_iter(measured.filter(|(measure, _)| measure.0 > 0));
    ranks.sort_unstable();
    let first = ranks.into_iter().take(MAX_RANKED_VOLUMES);
    first
        .map(|(_, index): (_, usize)| volumes[index].clone())
        .collect()
}
