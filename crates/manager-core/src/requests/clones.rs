//! Cloning a snapshot, flattening a clone, and rolling a volume back.

use stonework_control::message::{AdminRequest, Response, Stamp};
use stonework_control::{Cause, Placement, Refusal, RefusalKind, SnapshotName, VolumeSpec};
use stonework_ledger::next;
use stonework_map::{Ancestry, Code, Limits, Pin, Volume, VolumeId};
use stonework_mutant::mutant;

use super::attachments::check_detached;
use super::{image_copies, lineage, volumes};
use crate::audit::audit;
use crate::liveness::Liveness;
use crate::logs::LogPlacer;
use crate::names;
use crate::planner::Planner;
use crate::quotas::Quotas;
use crate::registry::{Registry, Target, log_members};
use crate::status::parent_of;

pub(crate) fn create(
    registry: &mut Registry,
    liveness: &Liveness,
    planner: &mut Planner,
    quotas: &Quotas,
    (source, name): (SnapshotName, String),
    placement: Placement,
) -> Result<VolumeId, Refusal> {
    names::check_volume(&name)?;
    let parent_id = registry.find_volume_to_change(&source.volume)?;
    let pin = registry
        .find_snapshot(&source)
        .map(|it| lineage::pin_to_inherit(registry, parent_id, it.1).clone());
    let limits = placement.limits.or(registry.tenants_limits(&name));
    let parents_code = registry.volume(parent_id).code;
    let code = volumes::chosen_code(registry, planner, &placement, parents_code);
    // The snapshot by which a volume is cloned loses its name once the clone exists.
    if let Some(id) = registry.volume_names().get(&name)
        && (pin.is_ok() || source.snapshot.starts_with(SnapshotName::FOR_CLONE_PREFIX))
    {
        let is_source = |origin| match &pin {
            Ok(pin) => pin.id == origin,
            Err(_) => parent_of(registry, *id, &registry.volume(*id).view)
                .is_some_and(|it| it.snapshot.is_none()),
        };
        let (entry, taken) = (&registry.volumes[id], volumes::name_is_taken(&name));
        let origin = entry.record.ancestry.ancestors.last();
        let origin = origin.map(|it| registry.source_of(it));
        let is_same = origin.is_some_and(|(volume, pin)| volume == parent_id && is_source(pin))
            && [placement.limits, limits].contains(&entry.limits)
            && volumes::has_code_as_asked(&entry.record, &placement, code)
            && volumes::is_as_plain_as_asked(&entry.record, &placement)
            && registry.find_volume_to_change(&name).is_ok();
        return Err(if is_same { taken.done_already() } else { taken });
    }
    let (pin, source) = (pin?, source.to_string());
    let (parent, pin) =
        match registry.is_public((parent_id, pin.id)) && !mutant!(clones_image_itself) {
            true => {
                let copy = registry.copy_of((parent_id, pin.id));
                let (copy, pin) = copy.ok_or_else(|| image_copies::not_yet(&source))?;
                (copy, pin.clone())
            }
            false => (parent_id, pin),
        };

    let (new, is_plain) = (
        New {
            name,
            code,
            limits,
            least_groups: 0,
        },
        placement.is_plain,
    );
    let placing = &mut Placing {
        liveness,
        planner,
        quotas,
    };
    let id = make(registry, placing, (&source, parent, &pin), new, placement)?;
    let volume = &registry.volumes[&id].name;
    audit!(INFO, volume, volume_id = id.0, snapshot = %source, encrypted = !is_plain, "cloned a snapshot");
    lineage::handle_new_clone(registry, id);
    Ok(id)
}

/// The parts of the manager that find a new volume its servers.
pub(crate) struct Placing<'a> {
    pub(crate) liveness: &'a Liveness,
    pub(crate) planner: &'a mut Planner,
    pub(crate) quotas: &'a Quotas,
}

/// What a clone does not take from its snapshot.
pub(super) struct New {
    pub(super) name: String,
    pub(super) code: Code,
    pub(super) limits: Limits,
    /// If it would get fewer groups, it also gets some of its parent's, which must have its code.
    pub(super) least_groups: usize,
}

/// Makes a clone of the parent's pin, which the admin knows as `source`.
pub(super) fn make(
    registry: &mut Registry,
    Placing {
        liveness,
        planner,
        quotas,
    }: &mut Placing,
    (source, parent, pin): (&str, VolumeId, &Pin),
    New {
        name,
        code,
        limits,
        least_groups,
    }: New,
    placement: Placement,
) -> Result<VolumeId, Refusal> {
    // An old copy of the state may have a snapshot whose blocks are long gone.
    if registry.unchecked().contains(&parent) {
        let message = format!("too few servers have confirmed that {source} still exists");
        return Err(
            Refusal::new(RefusalKind::Unconfirmed, message).hint("start the servers that are down")
        );
    }

    let parent = registry.volumes[&parent].record.clone();
    let ancestors = next::ancestors_of(&parent, pin);
    // Earlier releases took snapshots at the greatest depth, and those must be restorable too.
    if ancestors.len() > Ancestry::MAX_DEPTH + 1 {
        let (volume, most) = (names::volume_of(source), Ancestry::MAX_DEPTH + 1);
        let message = format!("{source} is a clone of clones {most} deep, which is the most");
        return Err(Refusal::new(RefusalKind::Invalid, message).hint(format!(
            "run `stonework volume flatten {volume}`, and clone a later snapshot"
        )));
    }

    let spec = VolumeSpec {
        name: name.clone(),
        size_bytes: pin.size_bytes,
        block_bytes: parent.block_bytes,
        code,
    };
    let is_plain = placement.is_plain;
    let (id, mut shares) = volumes::place(registry, liveness, planner, &spec, placement)?;
    for group in parent.shares.iter().map(|it| it.group) {
        if shares.len() < least_groups && shares.iter().all(|it| it.group != group) {
            shares.push(volumes::new_share(registry, group));
        }
    }
    let key = registry.new_volume_key(id, is_plain);

    let placer = LogPlacer {
        registry,
        liveness,
        quotas,
    };
    let first = next::clone_of(&parent, pin, (id, spec.name, key), (code, shares), |it| {
        placer.idle_plan(it)
    });
    registry.create_volume(name, Volume { limits, ..first });
    Ok(id)
}

/// Refuses a clone whose source's name has meant another volume since its sender looked. The source is no target of
/// the request, or clones of one snapshot would overtake each other.
pub(crate) fn check_source_is_same(
    registry: &Registry,
    stamp: Stamp,
    source: &str,
) -> Result<(), Refusal> {
    let (name, id) = (
        Target::Volume(source.into()),
        registry.find_volume(source).ok(),
    );
    let means_other = |targets: &[Target]| {
        let has_id = targets.iter().any(|it| matches!(it, Target::Id(_)));
        has_id
            && targets.contains(&name)
            && id.is_some_and(|id| !targets.contains(&Target::Id(id.0)))
    };
    let mut changes = registry.idempotency_keys.range(stamp.seen_changes..);
    if !changes.any(|(_, it)| means_other(&it.targets)) {
        return Ok(());
    }
    let message =
        format!("another volume has been named {source} meanwhile, so nothing was cloned");
    Err(Refusal::new(RefusalKind::Overtaken, message).hint("see `stonework volume list`"))
}

/// Whether the answer about a new clone must wait until [enough servers](Registry::may_have_heirs)
/// have its record. It is refused if too few are up for that.
pub(crate) fn awaits_witnesses(
    registry: &Registry,
    liveness: &Liveness,
    request: &AdminRequest,
    response: &Response,
) -> Result<bool, Refusal> {
    let is_made = response.as_ref().err().is_none_or(|it| it.is_done_already);
    let (AdminRequest::CloneVolume { name, .. }, true) = (request, is_made) else {
        return Ok(false);
    };
    mutant!(reports_no_heirs => return Ok(false));
    let clone = registry.volume(registry.find_volume(name)?);
    if registry.has_witnesses(clone, 2, |it| {
        liveness[it]
            .volume(clone.id)
            .is_some_and(|it| it.revision > 0)
    }) {
        return Ok(false);
    }
    if registry.has_witnesses(clone, 3, |it| liveness[it].is_up()) {
        return Ok(true);
    }
    let message =
        format!("{name} is made, but too few of its snapshot's servers have confirmed it");
    Err(Refusal::new(RefusalKind::Unconfirmed, message).hint("start the servers that are down"))
}

pub(crate) fn flatten(
    registry: &mut Registry,
    name: &str,
    cancel: bool,
) -> Result<VolumeId, Refusal> {
    let id = registry.find_volume_to_change(name)?;
    check_not_rolling_back(registry, id)?;
    if !registry.volume(id).view.inherits {
        let message = format!("{name} shares no blocks with a parent");
        return Err(Refusal::new(RefusalKind::NotFound, message)
            .hint("only a clone needs flattening")
            .done_already());
    }
    audit!(INFO, volume = name, cancel, "asked for a flattening");
    registry.want_flattening(id, !cancel);
    Ok(id)
}

pub(crate) fn roll_back(
    registry: &mut Registry,
    liveness: &Liveness,
    name: &SnapshotName,
) -> Result<VolumeId, Refusal> {
    let (volume, id) = (&name.volume, registry.find_volume_to_change(&name.volume)?);
    let pin = registry.find_snapshot(name)?.1.id;
    check_detached(volume, registry.attached(id)).map_err(|it| {
        it.hint(format!(
            "stop its guest, and run `stonework volume detach {volume}` first"
        ))
    })?;

    let entry = &registry.volumes[&id];
    if entry.wanted_rollback == Some(pin) {
        return Ok(id);
    }
    check_not_rolling_back(registry, id)?;
    if entry.demanded_pins().next().is_some() {
        let message = format!("a snapshot of what {volume} holds now is still being taken");
        return Err(Refusal::new(RefusalKind::InUse, message)
            .because(Cause::SnapshotPending)
            .hint(format!(
                "wait until `stonework snap ls {volume}` shows it as ready"
            )));
    }
    if would_strand_readers(registry, liveness, id) {
        let message = format!(
            "too few servers are up to roll {volume} back, and nobody could read it while that waits"
        );
        return Err(Refusal::new(RefusalKind::Unavailable, message)
            .hint(format!("start the servers that are down, or export {name}")));
    }
    audit!(
        INFO,
        volume,
        snapshot = name.snapshot,
        "rolled a volume back"
    );
    registry.want_rollback(id, pin);
    Ok(id)
}

/// Whether a rollback would wait for servers that the volume's readers do not need. A shared log without room
/// can be read beside 2f dead members, but only a quorum can replace it, and no rollback can be called off.
pub(crate) fn would_strand_readers(registry: &Registry, liveness: &Liveness, id: VolumeId) -> bool {
    let volume = registry.volume(id);
    let up = log_members(volume).filter(|&it| liveness.get(it).is_some_and(|it| it.is_up()));
    volume.log.sharing.is_some()
        && volume.log.quota_bytes == 0
        && up.count() < volume.closing_quorum()
}

/// Refuses what would mean the contents that a rollback is about to replace.
pub(crate) fn check_not_rolling_back(registry: &Registry, id: VolumeId) -> Result<(), Refusal> {
    let entry = &registry.volumes[&id];
    if entry.wanted_rollback.is_none() {
        return Ok(());
    }
    let message = format!("the rollback of {} waits for its servers", entry.name);
    Err(Refusal::new(RefusalKind::InUse, message)
        .because(Cause::RollingBack)
        .hint("see `stonework status`"))
}
