//! When a deleted volume is purged.
//!
//! A deletion puts a volume into the *trash*. Its record says so, and is otherwise that of a detached volume: it
//! has its key, its contents and its snapshots, and is closed, repaired and moved as any other. So a restored manager
//! relearns the trash with the records. Only a *purge* makes the record that lets the servers discard the volume.
//!
//! **Rule.** The trash must never cost anybody a write. So the oldest volumes are purged before their time from
//! a server that is nearly full, or that lacks room for a need which no loan can meet.

use std::collections::BTreeSet;
use std::time::Duration;

use stonework_map::{Group, ServerId, VolumeId};

use crate::audit::audit;
use crate::quotas;
use crate::registry::{Registry, members};

/// Purges the volumes whose time is up, and those whose space is needed. `starved` are the servers that lack room
/// for a need.
pub(crate) fn review(
    registry: &mut Registry,
    starved: BTreeSet<ServerId>,
    (keep_time, now_seconds): (Duration, u64),
) {
    let is_due = |&id: &VolumeId| purge_at_seconds(registry, id, keep_time) <= now_seconds;
    for id in Vec::from_iter(registry.purgeable().filter(is_due)) {
        purge(registry, id, "its time is up");
    }
    if registry.trash().is_empty() {
        return;
    }

    let groups = registry.all_groups().filter(|it| is_given_up(registry, it));
    let lost = BTreeSet::from_iter(groups.flat_map(|it| registry.volumes_in(it.id).readers()));
    for id in Vec::from_iter(registry.purgeable().filter(|id| lost.contains(id))) {
        purge(registry, id, "an admin has given its servers up");
    }

    for server in Vec::from_iter(registry.servers.keys().copied()) {
        let excess_parts = quotas::excess_parts(registry, server);
        let wanted_parts = excess_parts.max(starved.contains(&server).into());
        if wanted_parts > 0 {
            make_room(registry, server, wanted_parts);
        }
    }
}

/// Whether an admin has given up more members than the group can be read without. Those cannot be removed while the
/// group has a volume.
fn is_given_up(registry: &Registry, group: &Group) -> bool {
    let kept = members(group).filter(|it| !registry.servers[it].is_given_up);
    kept.count() < group.code.data()
}

fn make_room(registry: &mut Registry, server: ServerId, wanted_parts: u64) {
    let coming = (registry.purges()).filter_map(|id| registry.freed_by_purge(id, server));
    let mut freed_parts: u64 = coming.sum();
    for id in oldest_first(registry, registry.purgeable()) {
        if freed_parts >= wanted_parts {
            return;
        }
        if let Some(parts) = registry.freed_by_purge(id, server) {
            freed_parts += parts;
            purge(registry, id, "its space is needed");
        }
    }
}

pub(crate) fn oldest_first(
    registry: &Registry,
    ids: impl Iterator<Item = VolumeId>,
) -> Vec<VolumeId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_by_key(|id| registry.volumes[id].trashed_at_seconds);
    ids
}

pub(crate) fn purge_at_seconds(registry: &Registry, id: VolumeId, keep_time: Duration) -> u64 {
    let deleted_at = registry.volumes[&id].trashed_at_seconds.unwrap_or(0);
    deleted_at.saturating_add(keep_time.as_secs())
}

pub(crate) fn purge(registry: &mut Registry, id: VolumeId, reason: &str) {
    let volume = &registry.volumes[&id].name;
    audit!(
        INFO,
        volume,
        volume_id = id.0,
        reason,
        "purged a volume from the trash"
    );
    registry.want_purge(id);
}
