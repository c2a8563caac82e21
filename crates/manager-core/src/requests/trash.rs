//! Listing, restoring and purging the volumes in the [trash](crate::trash).

use std::ops::Bound;
use std::time::Duration;

use stonework_control::{Refusal, RefusalKind, TrashView, tenant_of};
use stonework_map::VolumeId;

use super::volumes::name_is_taken;
use crate::audit::audit;
use crate::liveness::Liveness;
use crate::planner::Planner;
use crate::registry::Registry;
use crate::status::trashed_bytes;
use crate::{confirmation, names, trash};

/// It is more than a page of the HTTP API has, which therefore knows whether another follows.
const MAX_PAGE_ROWS: usize = 256;

/// A volume in the trash costs the manager and the servers as much as an idle one, and counts against no quota. So
/// a tenant keeps only so many for each that it may have.
const TRASHED_PER_VOLUME: u64 = 10;

pub(crate) fn list(
    registry: &Registry,
    (tenant, after): (Option<String>, Option<VolumeId>),
    keep_time: Duration,
) -> Vec<TrashView> {
    let rest = (
        after.map_or(Bound::Unbounded, Bound::Excluded),
        Bound::Unbounded,
    );
    let page = (registry.trash().range(rest))
        .filter(|id| tenant.is_none() || tenant_of(&registry.volumes[id].name) == tenant.as_deref())
        .take(MAX_PAGE_ROWS);
    page.flat_map(|&id| show(registry, id, keep_time)).collect()
}

pub(crate) fn show(
    registry: &Registry,
    id: VolumeId,
    keep_time: Duration,
) -> Result<TrashView, Refusal> {
    check_is_trashed(registry, id)?;
    let entry = &registry.volumes[&id];
    Ok(TrashView {
        name: entry.name.clone(),
        id,
        size_bytes: entry.size_bytes,
        stored_bytes: trashed_bytes(&entry.record),
        snapshots: entry.record.snapshots().count() as u32,
        deleted_at_seconds: trash::purge_at_seconds(registry, id, Duration::ZERO),
        purge_at_seconds: trash::purge_at_seconds(registry, id, keep_time),
    })
}

pub(crate) fn not_in_trash(id: VolumeId) -> Refusal {
    let message = format!("the trash has no volume with the id {id}");
    Refusal::new(RefusalKind::NotFound, message).hint("`stonework trash list` shows them all")
}

fn check_is_trashed(registry: &Registry, id: VolumeId) -> Result<(), Refusal> {
    (registry.trash().contains(&id).then_some(())).ok_or_else(|| not_in_trash(id))
}

pub(crate) fn restore(
    registry: &mut Registry,
    liveness: &Liveness,
    planner: &mut Planner,
    (id, name): (VolumeId, String),
) -> Result<VolumeId, Refusal> {
    names::check_volume(&name)?;
    if registry.volume_names().get(&name) == Some(&id) {
        confirmation::check_name(registry, &name, id)?;
        return Err(name_is_taken(&name).done_already());
    }
    check_is_trashed(registry, id)?;
    registry.check_relearned(id)?;
    if registry.volume_names().contains_key(&name) {
        return Err(name_is_taken(&name).hint("restore it under another name, with --as"));
    }

    // A manager that restarts takes a proposal which its wishes do not explain for a sign of an old state.
    let entry = &registry.volumes[&id];
    if entry.is_ahead_of_record() || registry.unchecked().contains(&id) {
        let message = "too few servers have confirmed that the volume is in the trash";
        return Err(
            Refusal::new(RefusalKind::Unconfirmed, message).hint("start the servers that are down")
        );
    }
    registry.check_name_is_released(&name)?;
    planner.check_overcommit(registry, liveness, entry.record.code, entry.size_bytes)?;

    audit!(
        INFO,
        volume = name,
        volume_id = id.0,
        "restored a volume from the trash"
    );
    if tenant_of(&entry.name) != tenant_of(&name) {
        registry.want_limits(id, registry.tenants_limits(&name).or(entry.limits));
    }
    registry.want_restored(id, name);
    Ok(id)
}

pub(crate) fn purge(
    registry: &mut Registry,
    liveness: &Liveness,
    id: VolumeId,
) -> Result<(), Refusal> {
    if !registry.trash().contains(&id)
        && (registry.volumes.get(&id)).is_some_and(|it| it.is_deleted)
    {
        confirmation::check_deletion(registry, liveness, id)?;
        return Err(not_in_trash(id).done_already());
    }
    check_is_trashed(registry, id)?;
    registry.check_relearned(id)?;
    trash::purge(registry, id, "that was asked for");
    Ok(())
}

/// The volume that last had this name, if none has it now and that one is in the trash.
pub(crate) fn last_bearer(registry: &Registry, name: &str) -> Option<VolumeId> {
    let is_free = !registry.volume_names().contains_key(name);
    let id = is_free.then(|| registry.last_deleted(name)).flatten();
    id.filter(|id| registry.trash().contains(id))
}

/// Purges the tenant's oldest volumes, until it has no more in the trash than it may. One that has been removed
/// may have none, or the next tenant of its name would get them.
pub(crate) fn limit(registry: &mut Registry, tenant: &str) {
    let max_volumes = registry.tenants.get(tenant).map_or(0, |it| it.max_volumes);
    let own = registry.trash().iter().copied();
    let own = own.filter(|id| tenant_of(&registry.volumes[id].name) == Some(tenant));
    let own = trash::oldest_first(registry, own);
    let excess = (own.len() as u64).saturating_sub(max_volumes.saturating_mul(TRASHED_PER_VOLUME));
    for id in own.into_iter().take(excess as usize) {
        trash::purge(registry, id, "its tenant may keep no more");
    }
}
