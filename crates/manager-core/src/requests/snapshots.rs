//! Asking for snapshots, and deleting them. Either is only a wish until a record has it.

use std::collections::BTreeSet;

use stonework_control::{Refusal, RefusalKind, Role, SnapshotName, is_unfinished_import};
use stonework_map::{PinId, VolumeId};

use super::attachments::check_detached;
use super::lineage;
use crate::audit::audit;
use crate::liveness::Liveness;
use crate::logs::LogPlacer;
use crate::quotas::Quotas;
use crate::registry::Registry;
use crate::{names, quotas};

/// The steward closes them side by side.
pub(crate) const MAX_SET_VOLUMES: usize = 32;

pub(crate) fn create(
    registry: &mut Registry,
    liveness: &Liveness,
    name: &SnapshotName,
    now_seconds: u64,
) -> Result<VolumeId, Refusal> {
    let volume = admit(registry, liveness, name)?;
    audit!(
        INFO,
        volume = name.volume,
        snapshot = name.snapshot,
        "asked for a snapshot"
    );
    registry.want_snapshot(volume, name.snapshot.clone(), now_seconds);
    Ok(volume)
}

/// Asks for a [set](crate::snapshot_sets).
pub(crate) fn create_set(
    registry: &mut Registry,
    (liveness, quotas): (&Liveness, &Quotas),
    names: &[SnapshotName],
    now_seconds: u64,
) -> Result<(), Refusal> {
    let volumes = BTreeSet::from_iter(names.iter().map(|it| &it.volume));
    if volumes.len() != names.len() || !(1..=MAX_SET_VOLUMES).contains(&names.len()) {
        let message =
            format!("a set has one snapshot each of 1 to {MAX_SET_VOLUMES} different volumes");
        return Err(Refusal::new(RefusalKind::Invalid, message));
    }
    if find_set(registry, names).is_some() {
        return Err(Refusal::new(
            RefusalKind::Exists,
            "these snapshots exist already, as one set",
        )
        .done_already());
    }

    let mut members = Vec::new();
    for name in names {
        // A snapshot that was taken by itself is not what a set asks for.
        let volume = admit(registry, liveness, name).map_err(|it| Refusal {
            is_done_already: false,
            ..it
        })?;
        super::clones::check_not_rolling_back(registry, volume)?;
        let placer = LogPlacer {
            registry,
            liveness,
            quotas,
        };
        if !placer.can_be_closed(registry.volume(volume)) || registry.unchecked().contains(&volume)
        {
            let message = format!(
                "too few servers of {} are up, and every guest of the set would wait for them",
                name.volume
            );
            return Err(Refusal::new(RefusalKind::Unavailable, message)
                .hint("start the servers that are down"));
        }
        members.push((volume, name.snapshot.clone()));
    }
    for name in names {
        audit!(
            INFO,
            volume = name.volume,
            snapshot = name.snapshot,
            set_of = names.len(),
            "asked for a snapshot"
        );
    }
    registry.want_snapshot_set(members, now_seconds);
    Ok(())
}

/// The snapshots with these names, if they all exist and belong to one set.
pub(crate) fn find_set(
    registry: &Registry,
    names: &[SnapshotName],
) -> Option<Vec<(VolumeId, PinId)>> {
    let find = |name: &SnapshotName| {
        let volume = registry.find_volume(&name.volume).ok()?;
        Some((volume, registry.snapshot_named(volume, &name.snapshot)?))
    };
    let members: Vec<_> = names.iter().map(find).collect::<Option<_>>()?;
    let set = registry.snapshot_sets.get(members.first()?)?;
    (members
        .iter()
        .all(|it| registry.snapshot_sets.get(it) == Some(set)))
    .then_some(members)
}

/// Judges a new snapshot, and returns its volume.
fn admit(
    registry: &mut Registry,
    liveness: &Liveness,
    name: &SnapshotName,
) -> Result<VolumeId, Refusal> {
    let volume = registry.find_volume_to_change(&name.volume)?;
    names::check("snapshot", &name.snapshot)?;
    if registry.is_abandoned(&name.snapshot) {
        let message =
            format!("{name} is named like a snapshot that a running command takes for itself");
        return Err(Refusal::new(RefusalKind::Invalid, message).hint("choose another name"));
    }
    if registry.snapshot_named(volume, &name.snapshot).is_some() {
        registry.find_snapshot(name)?;
        return Err(
            Refusal::new(RefusalKind::Exists, format!("{name} already exists"))
                .hint("choose another name, or delete that snapshot")
                .done_already(),
        );
    }
    if is_unfinished_import(&name.snapshot) {
        check_is_importers(registry, volume, name)?;
    } else {
        registry.check_is_whole(volume)?;
    }
    if !quotas::has_room_for_snapshot(registry, liveness, volume) {
        let message = format!(
            "the disks are full, and a snapshot would leave {} no room to trim",
            name.volume
        );
        let hint = "delete snapshots or volumes, or add servers";
        return Err(Refusal::new(RefusalKind::NoPlacement, message).hint(hint));
    }

    lineage::make_way_for_snapshot(registry, volume, name)?;
    Ok(volume)
}

/// Only the import that holds a volume can mark it as unfinished. So no guest ever writes a marked volume, and
/// a rollback to a mark undoes only the work of imports.
fn check_is_importers(
    registry: &Registry,
    volume: VolumeId,
    name: &SnapshotName,
) -> Result<(), Refusal> {
    let is_its_own = |node: &str| {
        is_importer(registry, node)
            && SnapshotName::of_unfinished_import(&name.volume, node).contains(name)
    };
    if registry
        .attached(volume)
        .any(|(_, it)| is_its_own(&it.node))
    {
        return Ok(());
    }
    let message = format!(
        "{name} is named like the snapshot of an import, and no such import has the volume"
    );
    Err(Refusal::new(RefusalKind::Invalid, message).hint("choose another name"))
}

/// Whether the node is the ephemeral client of an import.
pub(super) fn is_importer(registry: &Registry, node: &str) -> bool {
    let role = registry.nodes.get(node).map(|it| it.role);
    role == Some(Role::Ephemeral) && node.starts_with(SnapshotName::IMPORTER_PREFIX)
}

pub(crate) fn delete(
    registry: &mut Registry,
    name: &SnapshotName,
    force: bool,
) -> Result<VolumeId, Refusal> {
    let volume = registry.find_volume_to_change(&name.volume)?;
    let id = registry.snapshot_named(volume, &name.snapshot);
    let id = id.ok_or_else(|| names::no_snapshot(name))?;
    if !force {
        check_detached(&name.to_string(), registry.attached_to(volume, Some(id))).map_err(
            |it| {
                it.hint(format!(
                    "run `stonework volume detach {name}` first, or use --force"
                ))
            },
        )?;
    }

    audit!(
        INFO,
        volume = name.volume,
        snapshot = name.snapshot,
        force,
        "deleted a snapshot"
    );
    registry.want_snapshot_deleted(volume, id);
    Ok(volume)
}
