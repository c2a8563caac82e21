//! Keeps clones from using up what their volumes' snapshots need.
//!
//! **Problem.** A record has room for 256 pins and about 16 ancestors. Each clone of a volume as it is now keeps a
//! pin of that volume, and each restore from a snapshot adds an ancestor. A platform does both without end, and its
//! users can neither see these numbers nor flatten anything.
//!
//! **Rules.** Clones of the same contents share one pin. The manager flattens clones by itself, well before either
//! limit is reached. A snapshot that would pass a limit all the same waits for those flattenings.
//!
//! A clone in the trash is not copied in advance, since those copies would fill the disks. It keeps its pin until the
//! limit is reached, and is then purged, unless it is another tenant's.

use std::collections::BTreeMap;

use stonework_control::{
    Cause, Refusal, RefusalKind, SnapshotName, is_backup_snapshot_name, is_temporary_snapshot_name,
    is_unfinished_import, tenant_of,
};
use stonework_map::{Ancestry, Pin, PinId, VolumeId};
use stonework_mutant::mutant;
use stonework_volume::read_alike;

use crate::audit::audit;
use crate::destruction::{Proof, destroy};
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
        || is_backup_snapshot_name(snapshot)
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
    let beyond_limit = match is_for_clones(snapshot) {
        true => (unnamed + 1).saturating_sub(MAX_CLONES_PINS),
        false => 0,
    };
    let lacking = beyond_limit.max(is_full.into());
    let Released { copied, purged } = release_pins(registry, id, unnamed, lacking);
    // A purge takes only a moment, so a clone need not wait for one while the record has room.
    if copied > 0 && purged < lacking || is_full && purged > 0 {
        return not_yet(format!(
            "{volume} keeps too many of its earlier states for clones, some of which are being flattened or purged"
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

/// How many of a volume's pins are about to go, by flattenings and by purges.
#[derive(Default)]
struct Released {
    copied: usize,
    purged: usize,
}

/// Flattens the live heirs of the unnamed pins that are more than ample, of those with the fewest. The trash gives way
/// only as far as that leaves pins `lacking`.
fn release_pins(registry: &mut Registry, id: VolumeId, unnamed: usize, lacking: usize) -> Released {
    if unnamed <= AMPLE_CLONES_PINS && lacking == 0 {
        return Released::default();
    }
    let is_deleted = |heir: &VolumeId| registry.is_deleted(*heir);
    let (mut dead, mut live): (Vec<_>, Vec<_>) = (heirs_of_unneeded_pins(registry, id).into_iter())
        .partition(|it| it.iter().all(is_deleted));
    let surplus = (unnamed - dead.len()).saturating_sub(AMPLE_CLONES_PINS);

    live.iter_mut()
        .for_each(|set| set.retain(|it| !is_deleted(it)));
    live.retain(|set| set.iter().all(|&it| can_leave(registry, it)));
    let has_pins = |set: &[VolumeId]| set.iter().any(|&it| !registry.volume(it).pins.is_empty());
    live.sort_by_key(|set| (has_pins(set), set.len()));
    live.truncate(surplus.max(usize::from(lacking > 0 && unnamed < MAX_CLONES_PINS)));

    let tenant = |it: &VolumeId| tenant_of(&registry.volumes[it].name);
    let is_strangers = |heir: &VolumeId| tenant(heir) != tenant(&id);
    dead.iter_mut()
        .for_each(|set| set.retain(|it| registry.trash().contains(it)));
    dead.retain(|set| match set.iter().any(is_strangers) {
        true => set.iter().all(|&it| can_leave(registry, it)),
        false => set.iter().all(|&it| registry.is_purgeable(it)),
    });
    // The pins whose heirs are purged already come first.
    dead.sort_by_key(|set| (set.iter().map(|it| registry.volumes[it].trashed_at_seconds)).max());
    dead.truncate(lacking.saturating_sub(live.len()));
    let (strangers, own): (Vec<_>, Vec<_>) =
        (dead.into_iter()).partition(|set| set.iter().any(is_strangers));
    live.extend(strangers);

    for &heir in live.iter().flatten() {
        flatten(registry, heir);
    }
    for &heir in own.iter().flatten() {
        destroy(registry, Proof::PinIsNeeded(heir));
    }
    Released {
        copied: live.len(),
        purged: own.len(),
    }
}

/// The heirs of each pin that the volume keeps only for them.
fn heirs_of_unneeded_pins(registry: &Registry, id: VolumeId) -> Vec<Vec<VolumeId>> {
    let mut heirs = BTreeMap::<PinId, Vec<VolumeId>>::new();
    for &heir in registry.kept_volumes() {
        let ancestors = registry.volume(heir).ancestors().iter();
        for ancestor in ancestors.filter(|it| it.volume == id) {
            heirs.entry(ancestor.pin).or_default().push(heir);
        }
    }
    let volume = registry.volume(id);
    let unneeded = (volume.pins.iter()).filter(|it| it.name.is_empty() && !volume.is_fork(it));
    Vec::from_iter(unneeded.map(|it| heirs.remove(&it.id).unwrap_or_default()))
}

/// Whether a flattening ends the clone's need of its ancestors. A pin of its own would go on inheriting, but a back-up's
/// is deleted when the flattening ends.
fn can_leave(registry: &Registry, heir: VolumeId) -> bool {
    let mut pins = registry.volume(heir).pins.iter();
    pins.all(|it| !it.view.inherits || is_backup_snapshot_name(&it.name))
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
