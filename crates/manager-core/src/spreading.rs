//! How the groups that a growing volume has been given enter its record.
//!
//! **Problem.** A group may have been made for this volume. If a proposal named it at once, and the manager's
//! database were then lost, the volume's log would have a record whose group nobody knows. And a group that
//! cannot take writes would stall a guest that was doing well without it.
//!
//! **Rule.** A group waits in [`wanted_groups`](crate::registry::VolumeEntry::wanted_groups) until n − f of
//! its members are up and have its record, and while it is frozen. The new size does not wait for that.
//!
//! No data is copied. The lowest quotas are raised first, so new segments go to the new groups.

use stonework_ledger::next;
use stonework_map::{Group, Volume, VolumeId};
use stonework_mutant::mutant;

use crate::heartbeats::Heartbeats;
use crate::liveness::Liveness;
use crate::registry::{Registry, members};

/// The volume's next record, if any of its wanted groups is ready.
pub(crate) fn next_record(
    registry: &Registry,
    liveness: &Liveness,
    heartbeats: &Heartbeats,
    id: VolumeId,
) -> Option<Volume> {
    let entry = &registry.volumes[&id];
    // A closer has worked its room out from the shares that it began with.
    if entry.record.log.is_fenced || entry.is_deleted || !registry.is_current() {
        return None;
    }

    let wanted = entry.wanted_groups.iter().map(|&it| registry.group(it));
    let ready = wanted.filter(|it| is_ready(registry, liveness, heartbeats, it));
    next::spread(&entry.record, &Vec::from_iter(ready))
}

pub(crate) fn is_ready(
    registry: &Registry,
    liveness: &Liveness,
    heartbeats: &Heartbeats,
    group: &Group,
) -> bool {
    let ready =
        members(group).filter(|&it| liveness[it].is_up() && heartbeats.has_group(it, group.id));
    ready.count() >= group.code.quorum() && !registry.is_frozen(group.id)
        || mutant!(spreads_at_once)
}
