//! What each volume uses. Its space follows from its record, so nobody is asked and nothing is stored.

use std::cmp::Reverse;

use stonework_control::{VolumeLoad, VolumeUsage};
use stonework_map::{BLOCK_BYTES, MAX_PART_ROWS, Volume, VolumeId};
use stonework_volume::{committed_parts, live_blocks};

use crate::quotas::quota_parts;
use crate::registry::Registry;

const MAX_RANKED_VOLUMES: usize = 16;

/// A request costs the servers about as much as this much data does.
const REQUEST_COST_BYTES: u64 = 16 << 10;

/// What a volume is billed for. A deleted ancestor is billed to nobody, so what it keeps for the volume counts
/// with the volume's snapshots. So do the copies of its public images, which their clones do not pay for.
pub(crate) fn billed_usage(registry: &Registry, id: VolumeId) -> VolumeUsage {
    let volume = registry.volume(id);
    let ancestors = (volume.ancestors().iter()).filter(|it| !registry.is_copy(it.volume, it.pin));
    let deleted =
        ancestors.filter_map(|it| registry.volumes.get(&it.volume).filter(|it| it.is_deleted));
    let shares = deleted.map(|it| share_of(registry, id, &it.record));
    let copies = registry
        .copies_of(id)
        .map(|it| trashed_bytes(registry.volume(it)));

    let usage = usage_of(volume);
    VolumeUsage {
        snapshot_bytes: shares
            .chain(copies)
            .fold(usage.snapshot_bytes, u64::saturating_add),
        ..usage
    }
}

/// A tenant's clones share what a deleted ancestor keeps for them. Each tenant pays for all that it needs, since
/// a smaller share would show what other tenants have cloned.
fn share_of(registry: &Registry, clone: VolumeId, ancestor: &Volume) -> u64 {
    let (mut parts, mut clones) = (0u64, 0);
    for (pin, count) in registry.pins_inherited_beside(clone, ancestor.id) {
        let pins = ancestor.pins.iter().filter(|it| it.id == pin);
        let catalogs = pins.flat_map(|it| &it.view.catalogs);
        parts = catalogs.fold(parts, |sum, (_, root)| sum.saturating_add(root.parts));
        clones += count;
    }
    // Pins have most of their parts in common.
    let kept_parts = committed_parts(ancestor).saturating_add(ancestor.retained_parts());
    bytes_of(ancestor, parts.min(kept_parts)).div_ceil(clones.max(1))
}

fn bytes_of(volume: &Volume, parts: u64) -> u64 {
    parts.saturating_mul((MAX_PART_ROWS * volume.code.data() * BLOCK_BYTES) as u64)
}

/// What the volume itself stores.
pub(super) fn usage_of(volume: &Volume) -> VolumeUsage {
    let bytes = |parts| bytes_of(volume, parts);
    VolumeUsage {
        used_bytes: live_blocks(volume) * BLOCK_BYTES as u64,
        stored_bytes: bytes(committed_parts(volume)),
        snapshot_bytes: bytes(volume.retained_parts()),
        reserved_bytes: bytes(quota_parts(volume)),
    }
}

/// What a volume in the trash keeps, with its snapshots.
pub(crate) fn trashed_bytes(volume: &Volume) -> u64 {
    let usage = usage_of(volume);
    usage.stored_bytes.saturating_add(usage.snapshot_bytes)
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
