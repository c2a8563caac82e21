//! Keeps clones from using up what their volumes' snapshots need.
//!
//! **Problem.** A record has room for 256 pins and about 16 ancestors. Each clone of a volume as it is now keeps a
//! pin of that volume, and each restore from a snapshot adds an ancestor. A platform does both without end, and its
//! users can neither see these numbers nor flatten anything.
//!
//! **Rules.** Clones of the same contents share one pin. The manager flattens clones by itself, well before either
//! limit is reached. A snapshot that would pass a limit all the same waits for those flattenings.

use std::collections::BTreeMap;

use stonework_control::{
    Cause, Refusal, RefusalKind, SnapshotName, is_temporary_snapshot_name, is_unfinished_import,
};
use stonework_map::{Ancestry, Pin, PinId, VolumeId};
use stonework_mutant::mutant;
use stonework_volume::read_alike;

use crate::audit::audit;
use crate::registry::Registry;

/// From this depth on, a snapshot has its volume flattened. A clone that gets no snapshot ends its chain anyway.
const FLATTENING_DEPTH: usize = 12;

/// The pins that a volume keeps for its clones alone before some of those are flattened, and before a further clone
/// waits for that. The rest are left to snapshots.
const AMPLE_CLONES_PINS: usize = Pin::MAX / 2;
const MAX_CLONES_PINS: usize = Pin::MAX / 4 * 3;

/// The pin from which a new clone of this one inherits. In place of a snapshot that was taken only for the clone,
/// it is the oldest such with the same contents. That must have an heir, or a proposal might be dropping it.
pub(super) fn pin_to_inherit<'a>(registry: &'a Registry, id: VolumeId, pin: &'a Pin) -> &'a Pin {
    let is_alike =
        |it: &Pin| it.size_bytes == pin.size_bytes && read_alike(id, &it.view, &pin.view);
    let is_twin = |it: &&'a Pin| {
        is_for_clones(&it.name)
            && registry.count_heirs(id, it.id) > 0
            && (is_alike(it) || mutant!(clones_any_pin))
    };
    let twin = registry.volume(id).pins.iter().find(is_twin);
    twin.filter(|_| is_for_clones(&pin.name)).unwrap_or(pin)
}

fn is_for_clones(pin_name: &str) -> bool {
    pin_name.is_empty() || pin_name.starts_with(SnapshotName::FOR_CLONE_PREFIX)
}

/// The first snapshot of a clone at the greatest depth would wait for a whole flattening, so that begins at once.
pub(super) fn handle_new_clone(registry: &mut Registry, id: VolumeId) {
    if depth(registry, id) >= Ancestry::MAX_DEPTH {
        flatten(registry, id);
    }
}

/// Begins the flattenings that a new snapshot calls for, and refuses that snapshot if it must wait for them.
pub(super) fn make_way_for_snapshot(
    registry: &mut Registry,
    id: VolumeId,
    SnapshotName { volume, snapshot }: &SnapshotName,
) -> Result<(), Refusal> {
    let not_yet = |message| {
        let refusal = Refusal::new(RefusalKind::Unavailable, message).because(Cause::Flattening);
        Err(refusal.hint("repeat this later; the copy waits while the disks are full"))
    };

    // These last as long as one command, and nobody restores them.
    let is_fleeting = is_temporary_snapshot_name(snapshot)
        || stonework_control::is_backup_snapshot_name(snapshot)
        || is_unfinished_import(snapshot);
    let depth = if is_fleeting { 0 } else { depth(registry, id) };
    if depth >= FLATTENING_DEPTH {
        flatten(registry, id);
    }
    if depth >= Ancestry::MAX_DEPTH {
        return not_yet(format!(
            "{volume} is a clone of clones {depth} deep, and can have a snapshot once it has been flattened"
        ));
    }

    let entry = &registry.volumes[&id];
    let pins = entry.record.pins.len() + entry.wanted_snapshots.len();
    let unnamed = entry.record.pins.len() - entry.record.snapshots().count();
    let is_full = pins >= Pin::MAX;
    let surplus = unnamed.saturating_sub(AMPLE_CLONES_PINS);
    let is_room_coming = release_pins(registry, id, surplus.max(is_full.into()));
    if is_room_coming && (is_full || is_for_clones(snapshot) && unnamed >= MAX_CLONES_PINS) {
        return not_yet(format!(
            "{volume} keeps too many of its earlier states for clones, some of which are being flattened"
        ));
    }
    if is_full {
        let message = format!(
            "{volume} has {} snapshots, which is the most; a deleted one counts while the snapshot of a clone \
             needs it, or one that a rollback to it has passed",
            Pin::MAX
        );
        let refusal = Refusal::new(RefusalKind::InUse, message).because(Cause::SnapshotLimit);
        return Err(refusal.hint("delete some first"));
    }
    Ok(())
}

fn depth(registry: &Registry, id: VolumeId) -> usize {
    let volume = registry.volume(id);
    usize::from(volume.view.inherits) * volume.ancestors().len()
}

/// Flattens the heirs of so many of the volume's unnamed pins, of those with the fewest. Returns whether there are
/// any. A pin that an heir's own pin needs would stay all the same.
fn release_pins(registry: &mut Registry, id: VolumeId, count: usize) -> bool {
    if count == 0 {
        return false;
    }
    let mut heirs = BTreeMap::<PinId, Vec<VolumeId>>::new();
    for &heir in registry.kept_volumes() {
        let ancestors = registry.volume(heir).ancestors().iter();
        for ancestor in ancestors.filter(|it| it.volume == id) {
            heirs.entry(ancestor.pin).or_default().push(heir);
        }
    }

    let volume = registry.volume(id);
    let can_leave = |&heir: &VolumeId| {
        registry
            .volume(heir)
            .pins
            .iter()
            .all(|it| !it.view.inherits)
    };
    let unneeded = (volume.pins.iter()).filter(|it| it.name.is_empty() && !volume.is_fork(it));
    let mut sets = Vec::from_iter(unneeded.filter_map(|it| heirs.remove(&it.id)));
    sets.retain(|set| set.iter().all(can_leave));
    sets.sort_by_key(Vec::len);
    for &heir in sets.iter().take(count).flatten() {
        flatten(registry, heir);
    }
    !sets.is_empty()
}

fn flatten(registry: &mut Registry, id: VolumeId) {
    let entry = &registry.volumes[&id];
    let is_flattening = (entry.wanted_flattening).unwrap_or(entry.record.is_flattening());
    let is_settled =
        !entry.needs_relearning && entry.wanted_rollback.is_none() && !entry.needs_deletion();
    if is_settled && entry.record.view.inherits && !is_flattening {
        audit!(
            INFO,
            volume = entry.name,
            "began a flattening, to make room for snapshots"
        );
        registry.want_flattening(id, true);
    }
}
