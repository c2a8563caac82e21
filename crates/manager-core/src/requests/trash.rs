//! Listing, restoring and purging the volumes in the [trash](crate::trash).

use std::ops::Bound;

use stonework_control::{Refusal, RefusalKind, TrashView, tenant_of};
use stonework_map::VolumeId;

use super::volumes::name_is_taken;
use crate::audit::audit;
use crate::destruction::{Proof, destroy};
use crate::liveness::Liveness;
use crate::planner::Planner;
use crate::registry::Registry;
use crate::status::trashed_bytes;
use crate::trash::Trash;
use crate::{confirmation, names, trash};

/// It is more than a page of the HTTP API has, which therefore knows whether another follows.
const MAX_PAGE_ROWS: usize = 256;

/// A volume in the trash costs the manager and the servers as much as an idle one, and counts against no quota. So
/// a tenant keeps only so many for each that it may have.
const TRASHED_PER_VOLUME: u64 = 10;

pub(crate) fn list(
    registry: &Registry,
    (tenant, after): (Option<String>, Option<VolumeId>),
    times: (&Trash, u64),
) -> Vec<TrashView> {
    let rest = (
        after.map_or(Bound::Unbounded, Bound::Excluded),
        Bound::Unbounded,
    );
    let page = (registry.trash().range(rest))
        .filter(|id| tenant.is_none() || tenant_of(&registry.volumes[id].name) == tenant.as_deref())
        .take(MAX_PAGE_ROWS);
    page.flat_map(|&id| show(registry, id, times)).collect()
}

pub(crate) fn show(
    registry: &Registry,
    id: VolumeId,
    (trash, now_seconds): (&Trash, u64),
) -> Result<TrashView, Refusal> {
    check_is_trashed(registry, id)?;
    let entry = &registry.volumes[&id];
    Ok(TrashView {
        name: entry.name.clone(),
        id,
        size_bytes: entry.size_bytes,
        stored_bytes: trashed_bytes(&entry.record),
        snapshots: entry.record.snapshots().count() as u32,
        deleted_at_seconds: entry.trashed_at_seconds.unwrap_or(0),
        purge_at_seconds: trash.purge_at_seconds(id, now_seconds),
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

/// Refuses a purge by a name that only volumes in the trash have had. The one that is meant may be purged already, and a
/// restored manager may never have heard of it.
pub(crate) fn check_name_is_not_trashed(registry: &Registry, name: &str) -> Result<(), Refusal> {
    let bearers = (registry.trash().iter()).filter(|id| registry.volumes[id].name == name);
    let ids = Vec::from_iter(bearers.map(|id| format!("{name}={id}")));
    if ids.is_empty() {
        return Ok(());
    }
    let message = format!(
        "only the trash has a volume named {name}, and a name alone purges nothing from there"
    );
    Err(Refusal::new(RefusalKind::Exists, message).hint(format!(
        "give `stonework trash purge` the one that you mean: {}",
        names::list(ids.iter().map(String::as_str))
    )))
}

/// After a deletion, purges the tenant's oldest volume if it has more in the trash than it may. A restore may have
/// brought back a lower limit than the one under which earlier volumes were made, so those do not count.
pub(crate) fn limit(registry: &mut Registry, tenant: &str) {
    let Some(allowance) = registry.tenants.get(tenant) else {
        return;
    };
    let counted = (registry.trash_of(tenant)).filter(|id| id.0 >= registry.meta.resumed_at);
    let counted = trash::oldest_first(registry, counted);
    if counted.len() as u64 > allowance.max_volumes.saturating_mul(TRASHED_PER_VOLUME) {
        destroy(registry, Proof::TenantKeepsTooMany(counted[0]));
    }
}

/// Purges all that a tenant has in the trash, or the next tenant of its name would get that.
pub(crate) fn purge_all_of(registry: &mut Registry, tenant: &str) -> Result<(), Refusal> {
    let own = Vec::from_iter(registry.trash_of(tenant));
    (own.iter()).try_for_each(|&id| registry.check_relearned(id))?;
    for id in own {
        trash::purge(registry, id, "its tenant is removed");
    }
    Ok(())
}
