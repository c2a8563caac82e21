//! What snapshots do to a volume's charge.
//!
//! A snapshot freezes the index and the garbage that the reserves had room for. A trim between two snapshots frees
//! nothing, and stores the index anew. So on full disks either must fail in the end, and that is the snapshot.

use stonework_control::is_temporary_snapshot_name;
use stonework_ledger::next;
use stonework_map::{PinId, ServerId, Volume, VolumeId};
use stonework_mutant::mutant;
use stonework_volume::{quota_parts, rewrite_parts};

use super::disks::Purpose;
use super::promises::{Promises, fits_beside_charges};
use super::stored_parts;
use crate::destruction::{Proof, destroy};
use crate::liveness::Liveness;
use crate::needs::{held_parts, trim_charge};
use crate::registry::Registry;

/// Whether the volume has room for trims after a snapshot. That freezes the next commit, which may have all
/// that the members store, another pack and a new index.
pub(crate) fn has_room_for_snapshot(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
) -> bool {
    let volume = registry.volume(id);
    let mut pinned = volume.clone();
    next::pin(&mut pinned, PinId::default());
    if !volume.is_idle() {
        let uncommitted =
            stored_parts(registry, liveness, volume).saturating_sub(held_parts(volume));
        pinned.shares[0].pinned.parts += uncommitted + 1 + rewrite_parts(volume);
    }
    let charge_parts = trim_charge(&pinned, registry.mode(id));
    !may_judge_snapshots(registry, volume)
        || charge_parts <= quota_parts(volume)
        || fits_beside_charges(registry, volume, charge_parts)
        || mutant!(snapshots_take_the_reserves)
}

/// A snapshot of a volume that has stored nothing freezes nothing.
fn may_judge_snapshots(registry: &Registry, volume: &Volume) -> bool {
    held_parts(volume) > 0 && registry.is_current() && registry.overrides.quota.is_none()
}

/// Raises the quotas in a record that adds pins, and returns the servers on which loans must make way.
///
/// A snapshot that would leave no room for trims is called off, before anybody is told that it is taken.
/// [`has_room_for_snapshot`] has refused nearly all such.
pub(super) fn charge_pins(
    registry: &mut Registry,
    promises: &Promises,
    next: &mut Volume,
) -> Vec<ServerId> {
    let volume = registry.volume(next.id);
    let added = (next.pins.iter()).filter(|pin| volume.pins.iter().all(|it| it.id != pin.id));
    let added = Vec::from_iter(added.map(|it| it.id));
    if added.is_empty() || !may_judge_snapshots(registry, next) {
        return Vec::new();
    }

    let charge_parts = trim_charge(next, registry.mode(next.id));
    let short = promises.raise(registry, next, charge_parts, Purpose::Need);
    if short.is_empty()
        || fits_beside_charges(registry, volume, charge_parts)
        || mutant!(snapshots_take_the_reserves)
    {
        return short;
    }
    for id in added {
        if !registry.volumes[&next.id].deleted_snapshots.contains(&id) {
            destroy(registry, Proof::DisksHaveFilled(next.id, id));
        }
    }
    Vec::new()
}

/// A snapshot makes overwrites need new space. Nobody has chosen that for one that a command has taken for
/// itself, so the command fails rather than the guest.
pub(super) fn delete_temporary(registry: &mut Registry, volume: VolumeId) {
    let Some(entry) = registry.volumes.get(&volume).filter(|it| !it.is_deleted) else {
        return;
    };
    let temporary = (entry.record.snapshots()).filter(|it| {
        is_temporary_snapshot_name(&it.name) || stonework_control::is_backup_snapshot_name(&it.name)
    });
    for id in Vec::from_iter(temporary.filter_map(|it| registry.snapshot_named(volume, &it.name))) {
        destroy(registry, Proof::WriteNeedsRoom(volume, id));
    }
}
