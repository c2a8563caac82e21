//! The one way by which the manager destroys what nobody has asked it to destroy.
//!
//! **Problem.** A purge and the deletion of a snapshot cannot be undone, and much of what the manager has is only a
//! guess: a back-up's limits, its own clock, a capacity that it has never been told, or the word of one server or host.
//!
//! **Rule.** It destroys only by [`destroy`], on one of the [`Proof`]s, and only what the volume's log has vouched for.
//! While it has no proof it waits, or refuses whoever wants the room.

use stonework_map::{PinId, VolumeId};

use crate::audit::audit;
use crate::registry::Registry;

/// What the caller has established, and of what.
#[derive(Clone, Copy)]
pub(crate) enum Proof {
    /// This process has seen the volume in the trash for all its time, by a clock that cannot be set.
    TimeIsUp(VolumeId),
    /// The servers without which the volume cannot be read are given up, and are down.
    DataIsLost(VolumeId),
    /// A credible write lacks room, or more than f servers say that they do, and the purge frees some there.
    SpaceIsNeeded(VolumeId),
    /// The tenant has made and deleted more volumes than it may keep, all under limits that no restore has set.
    TenantKeepsTooMany(VolumeId),
    /// The deleted clone keeps a pin of its own tenant's volume, which can have no more.
    PinIsNeeded(VolumeId),
    /// The manager has made the volume to copy a public image, and has its pin, or the image is private again.
    DraftIsNeedless(VolumeId),
    /// Nobody can have been told that the snapshot's set is taken.
    SetIsIncomplete(VolumeId, PinId),
    /// The snapshot is yet to be taken, and would leave its volume no room to trim.
    DisksHaveFilled(VolumeId, PinId),
    /// A command has taken the snapshot for itself, and a credible write to its volume lacks room.
    WriteNeedsRoom(VolumeId, PinId),
    /// A command has taken the snapshot for itself, and is gone.
    CommandIsGone(VolumeId, PinId),
    /// A back-up has taken the snapshot, which inherits what its volume has since copied.
    VolumeIsFlat(VolumeId, PinId),
}

pub(crate) fn destroy(registry: &mut Registry, proof: Proof) {
    use Proof::*;
    let (id, pin, reason) = match proof {
        TimeIsUp(id) => (id, None, "its time is up"),
        DataIsLost(id) => (id, None, "an admin has given its servers up"),
        SpaceIsNeeded(id) => (id, None, "its space is needed"),
        TenantKeepsTooMany(id) => (id, None, "its tenant may keep no more"),
        PinIsNeeded(id) => (id, None, "its parent can keep no more for clones"),
        DraftIsNeedless(id) => (id, None, "the copy of a public image is done or called off"),
        SetIsIncomplete(id, pin) => (id, Some(pin), "its set cannot be taken whole"),
        DisksHaveFilled(id, pin) => (id, Some(pin), "the disks have filled"),
        WriteNeedsRoom(id, pin) => (id, Some(pin), "its volume has no room for writes"),
        VolumeIsFlat(id, pin) => (id, Some(pin), "its volume has been flattened"),
        CommandIsGone(id, pin) => (id, Some(pin), "the command that took it is gone"),
    };
    let entry = &registry.volumes[&id];
    let is_vouched_for = !entry.needs_relearning || stonework_mutant::mutant!(calls_off_taken_sets);
    match pin {
        None if matches!(proof, DraftIsNeedless(_)) && !entry.needs_relearning => {
            audit!(INFO, volume = entry.name, reason, "deleted a volume");
            registry.want_deletion(id);
        }
        None if registry.is_purgeable(id) => crate::trash::purge(registry, id, reason),
        Some(pin) if is_vouched_for || entry.record.snapshot(pin).is_none() => {
            audit!(
                WARN,
                volume = entry.name,
                snapshot_id = pin.0,
                reason,
                "the manager deletes a snapshot"
            );
            registry.want_snapshot_deleted(id, pin);
        }
        _ => {}
    }
}
