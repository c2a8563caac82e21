//! Creating, growing, limiting and deleting volumes.
//!
//! Volumes are thin, so their sizes may add up to more than the disks hold. A volume that grows gets
//! more groups. Its growth is refused if it would still fill a few servers while the others have room.

use std::collections::BTreeMap;

use stonework_control::{CodeChoice, Placement, Refusal, RefusalKind, Size, VolumeSpec, tenant_of};
use stonework_map::{
    Burst, Code, Generation, GroupId, Incarnation, Limits, Log, LogId, Mark, ServerId, Share, View,
    Volume, VolumeId,
};

use super::attachments::check_detached;
use crate::audit::audit;
use crate::confirmation;
use crate::liveness::Liveness;
use crate::logs::LogPlacer;
use crate::names;
use crate::planner::Planner;
use crate::planner::default_code::default_code;
use crate::quotas::Quotas;
use crate::registry::{Intent, Registry, members};

pub(crate) fn create(
    registry: &mut Registry,
    liveness: &Liveness,
    planner: &mut Planner,
    quotas: &Quotas,
    mut spec: VolumeSpec,
    placement: Placement,
) -> Result<VolumeId, Refusal> {
    spec.code = chosen_code(registry, planner, &placement, spec.code);
    let VolumeSpec {
        name,
        size_bytes,
        block_bytes,
        code,
    } = spec.clone();
    names::check_volume(&name)?;
    if !block_bytes.is_power_of_two() || !(4096..=65536).contains(&block_bytes) {
        let message = format!("a block size of {block_bytes} bytes is not offered");
        return Err(Refusal::new(RefusalKind::Invalid, message).hint("use 4K, 8K, 16K, 32K or 64K"));
    }
    check_size(size_bytes, block_bytes)?;
    let limits = placement.limits.or(registry.tenants_limits(&name));
    if let Some(&id) = registry.volume_names().get(&name) {
        let (entry, taken) = (&registry.volumes[&id], name_is_taken(&name));
        let is_same = entry.size_bytes == size_bytes
            && [placement.limits, limits].contains(&entry.limits)
            && entry.record.block_bytes == block_bytes
            && has_code_as_asked(&entry.record, &placement, code)
            && entry.record.ancestry.ancestors.is_empty()
            && is_as_plain_as_asked(&entry.record, &placement)
            && registry.find_volume_to_change(&name).is_ok();
        return Err(if is_same { taken.done_already() } else { taken });
    }
    let is_plain = placement.is_plain;
    let (id, shares) = place(registry, liveness, planner, &spec, placement)?;

    let generation = Generation(1);
    let mut volume = Volume {
        id,
        revision: 1,
        size_bytes,
        block_bytes,
        code,
        limits,
        generation,
        user: None,
        last_writer: Incarnation::default(),
        log: Log {
            id: LogId(1),
            members: Vec::new(),
            quota_bytes: 0,
            is_fenced: false,
            lost_members: Default::default(),
            reseating: Default::default(),
            sharing: None,
        },
        mark: Mark {
            generation,
            number: 0,
        },
        view: View::default(),
        pins: Vec::new(),
        shares,
        ancestry: Default::default(),
        is_deleted: false,
        trashed_at_seconds: None,
        grants: Default::default(),
        name: name.clone(),
        keys: Vec::from_iter(registry.new_volume_key(id, is_plain)),
    };
    volume.log = LogPlacer {
        registry,
        liveness,
        quotas,
    }
    .idle_plan(&volume)
    .into_log(1);
    registry.create_volume(name.clone(), volume);
    audit!(
        INFO, volume = name, volume_id = id.0, size_bytes, block_bytes, %code, encrypted = !is_plain,
        "created a volume"
    );
    Ok(id)
}

pub(super) fn chosen_code(
    registry: &Registry,
    planner: &Planner,
    placement: &Placement,
    implied: Code,
) -> Code {
    match placement.code {
        CodeChoice::Implied => implied,
        CodeChoice::ClusterDefault => default_code(registry, &planner.settings),
        CodeChoice::Named(code) => code,
    }
}

/// A request that names no code is done by a volume of any, since the cluster may have grown since.
pub(super) fn has_code_as_asked(volume: &Volume, placement: &Placement, chosen: Code) -> bool {
    placement.code == CodeChoice::ClusterDefault || volume.code == chosen
}

/// A request that makes no choice is done by a plain volume too. It may be the repeat of one that made that
/// volume in a release without encryption.
pub(super) fn is_as_plain_as_asked(volume: &Volume, placement: &Placement) -> bool {
    !(placement.is_plain && volume.is_encrypted())
}

/// The id and the shares of a new volume, whose name no other has.
pub(super) fn place(
    registry: &mut Registry,
    liveness: &Liveness,
    planner: &mut Planner,
    spec: &VolumeSpec,
    placement: Placement,
) -> Result<(VolumeId, Vec<Share>), Refusal> {
    let (code, size_bytes) = (spec.code, spec.size_bytes);
    check_limits(placement.limits)?;
    registry.check_name_is_released(&spec.name)?;
    check_most_servers_agree(registry, liveness)?;
    planner.check_overcommit(registry, liveness, code, size_bytes)?;

    let nearby = placement
        .near
        .map(|node| registry.groups_used_by(&node))
        .transpose()?;
    let groups = planner.place_volume(
        registry,
        liveness,
        code,
        size_bytes.max(placement.grow_to_bytes),
        nearby,
    )?;

    let id = registry.next_volume_id();
    if placement.grow_to_bytes <= size_bytes {
        planner.note_groups(id, size_bytes, groups.len());
    }
    let shares = groups.into_iter().map(|it| new_share(registry, it));
    Ok((id, shares.collect()))
}

pub(super) fn new_share(registry: &Registry, group: GroupId) -> Share {
    Share {
        group,
        epoch: registry.group(group).epoch,
        quota_parts: 0,
        pinned: Default::default(),
    }
}

pub(super) fn name_is_taken(name: &str) -> Refusal {
    let message = format!("a volume named {name} already exists");
    Refusal::new(RefusalKind::Exists, message).hint("choose another name, or delete that volume")
}

/// A volume's first record is proposed to no log, which would tell a manager on an old copy that the name
/// or the groups are taken. So the servers' reports must tell that, unless the admin has just resumed
/// without them.
fn check_most_servers_agree(registry: &Registry, liveness: &Liveness) -> Result<(), Refusal> {
    let known = registry
        .servers
        .iter()
        .filter(|(_, it)| it.address.is_some() && it.intent != Intent::Abandon);
    let (agreeing, others): (Vec<_>, Vec<_>) = known
        .partition(|&(&id, _)| liveness[id].has_reported() && liveness[id].ahead_in.is_empty());
    let has_resumed = registry.meta.resumed_at >= registry.meta.first_number.max(1);
    if has_resumed || others.is_empty() || agreeing.len() > others.len() {
        return Ok(());
    }
    let message =
        "too few servers have reported for the manager to know that its state is the newest";
    Err(Refusal::new(RefusalKind::Unavailable, message)
        .hint("start the servers, or remove those that are gone for good with --force"))
}

pub(crate) fn resize(
    registry: &mut Registry,
    liveness: &Liveness,
    planner: &mut Planner,
    name: &str,
    size_bytes: u64,
    force: bool,
) -> Result<VolumeId, Refusal> {
    let id = registry.find_volume_to_change(name)?;
    let volume = &registry.volumes[&id];
    check_size(size_bytes, volume.record.block_bytes)?;
    if size_bytes < volume.size_bytes {
        let message = format!(
            "{name} has {}, and a volume can only grow",
            Size(volume.size_bytes)
        );
        return Err(Refusal::new(RefusalKind::Invalid, message).hint("trim it to give space back"));
    }

    if size_bytes > volume.size_bytes {
        planner.check_overcommit(
            registry,
            liveness,
            volume.record.code,
            size_bytes - volume.size_bytes,
        )?;
        let added = planner.spread_volume(registry, liveness, id, size_bytes)?;
        if !force {
            check_room_to_grow(registry, liveness, id, size_bytes, &added)?;
        }
        audit!(INFO, volume = name, size_bytes, "resized a volume");
        registry.want_size(id, size_bytes, added);
    }
    Ok(id)
}

/// A new size does not wait for its groups, so a recovery may find the one without the others.
pub(crate) fn spread_grown(registry: &mut Registry, liveness: &Liveness, planner: &mut Planner) {
    for id in registry.take_grown() {
        let size_bytes = registry.volumes[&id].size_bytes;
        if !registry.is_deleted(id)
            && let Ok(added) = planner.spread_volume(registry, liveness, id, size_bytes)
        {
            registry.want_size(id, size_bytes, added);
        }
    }
}

/// A volume that is on every server may promise more than there is, as any thin volume may. A
/// volume that is on a few servers would fill those, and stop the writes of their other volumes,
/// while the rest have room.
fn check_room_to_grow(
    registry: &Registry,
    liveness: &Liveness,
    id: VolumeId,
    size_bytes: u64,
    added: &[GroupId],
) -> Result<(), Refusal> {
    let volume = registry.volume(id);
    let groups = [&registry.volumes[&id].placed_groups(), added].concat();
    let shard_bytes = (size_bytes - volume.size_bytes) / (groups.len() * volume.code.data()) as u64;
    let mut growth = BTreeMap::<_, u64>::new();
    for server in groups.iter().flat_map(|&it| members(registry.group(it))) {
        *growth.entry(server).or_default() += shard_bytes;
    }

    let is_left_out = |server: &ServerId| {
        liveness.can_take_shard(registry, *server) && !growth.contains_key(server)
    };
    let is_narrow = registry.servers.keys().any(is_left_out);
    let free_bytes = |server: ServerId| liveness[server].usage.free_bytes;
    let short = growth
        .iter()
        .find(|&(&server, &bytes)| liveness[server].is_up() && bytes > free_bytes(server));
    let Some((&server, &bytes)) = short.filter(|_| is_narrow) else {
        return Ok(());
    };

    let message = format!(
        "{} would be on {} servers, and at {} it could take {} more of {}, which has {} free",
        registry.volumes[&id].name,
        growth.len(),
        Size(size_bytes),
        Size(bytes).rounded(),
        registry.servers[&server].name,
        Size(free_bytes(server)).rounded(),
    );
    Err(Refusal::new(RefusalKind::NoPlacement, message)
        .hint("choose a smaller size, or use --force if it will stay mostly empty"))
}

pub(crate) fn set_limits(
    registry: &mut Registry,
    name: &str,
    limits: Limits,
) -> Result<VolumeId, Refusal> {
    let id = registry.find_volume_to_change(name)?;
    check_limits(limits)?;
    if limits != registry.volumes[&id].limits {
        audit!(
            INFO,
            volume = name,
            limits.iops,
            limits.bytes_per_second,
            limits.read_iops,
            limits.read_bytes_per_second,
            limits.write_iops,
            limits.write_bytes_per_second,
            burst = limits.burst.map(tracing::field::debug),
            "changed a volume's limits"
        );
        registry.want_limits(id, limits);
    }
    Ok(id)
}

/// The name is in the volume's signed record, from which a restored manager relearns it. Until the record
/// has the new name, the old one is not free. A further renaming must wait too: a manager that restarts
/// takes a proposal with a third name for a sign that its state is out of date.
pub(crate) fn rename(registry: &mut Registry, old: &str, new: String) -> Result<VolumeId, Refusal> {
    names::check_volume(&new)?;
    let id = registry.find_volume_to_change(old)?;
    confirmation::check_name(registry, old, id)?;
    if old == new {
        return Ok(id);
    }
    if registry.volume_names().contains_key(&new) {
        return Err(name_is_taken(&new));
    }
    registry.check_name_is_released(&new)?;

    // The tenant knows the addresses of the attachments, and could go on using the volume.
    let changes_tenant = tenant_of(old) != tenant_of(&new);
    let leaves_tenant = tenant_of(old).is_some() && changes_tenant;
    if leaves_tenant {
        check_detached(old, registry.all_attached(id)).map_err(|it| {
            it.hint("it can leave its tenant once it and its snapshots are detached")
        })?;
    }

    audit!(
        INFO,
        old,
        volume = new,
        volume_id = id.0,
        "renamed a volume"
    );
    if leaves_tenant {
        registry.end_unknown_attachments(id);
    }
    if changes_tenant {
        let limits = registry
            .tenants_limits(&new)
            .or(registry.volumes[&id].limits);
        registry.want_limits(id, limits);
    }
    registry.rename_volume(id, new);
    Ok(id)
}

/// The volume goes to the trash if it is given a time of deletion.
pub(crate) fn delete(
    registry: &mut Registry,
    name: &str,
    force: bool,
    trashed_at_seconds: Option<u64>,
) -> Result<VolumeId, Refusal> {
    let id = registry.find_volume_to_change(name)?;
    // The name would pass for free, while a proposal that gives it to this volume may be on its way.
    if !registry.volume(id).is_live() {
        let message = format!("too few servers have confirmed that {name} has left the trash");
        return Err(Refusal::new(RefusalKind::Unavailable, message).hint("see `stonework status`"));
    }
    if !force {
        check_detached(name, registry.all_attached(id)).map_err(|it| {
            it.hint(format!(
                "run `stonework volume detach {name}` first, or use --force"
            ))
        })?;
    }

    match trashed_at_seconds {
        Some(seconds) => registry.want_trashed(id, seconds),
        None => registry.want_deletion(id),
    }
    audit!(
        INFO,
        volume = name,
        volume_id = id.0,
        force,
        to_trash = trashed_at_seconds.is_some(),
        "deleted a volume"
    );
    if let Some(tenant) = tenant_of(name).filter(|_| trashed_at_seconds.is_some()) {
        super::trash::limit(registry, tenant);
    }
    Ok(id)
}

pub(super) fn check_limits(limits: Limits) -> Result<(), Refusal> {
    if limits.burst.is_none_or(Burst::is_valid) {
        return Ok(());
    }
    let message = format!(
        "a burst has 2 to {} times the rates, for a second to a day",
        Burst::MAX_FACTOR
    );
    Err(Refusal::new(RefusalKind::Invalid, message))
}

fn check_size(size_bytes: u64, block_bytes: u32) -> Result<(), Refusal> {
    let block_bytes = u64::from(block_bytes);
    if size_bytes > Volume::MAX_BYTES {
        let message = format!("a size of {size_bytes} bytes is too large");
        return Err(
            Refusal::new(RefusalKind::Invalid, message).hint("the largest volume has 8 PiB")
        );
    }
    if size_bytes == 0 || !size_bytes.is_multiple_of(block_bytes) {
        let message = format!(
            "a size of {size_bytes} bytes is not one or more whole blocks of {block_bytes}"
        );
        let nearest = size_bytes.max(1).next_multiple_of(block_bytes);
        return Err(Refusal::new(RefusalKind::Invalid, message).hint(format!(
            "use a size of {nearest}, or give a unit, as in 20G"
        )));
    }
    Ok(())
}
