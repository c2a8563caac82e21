//! The servers whose disks are too small to limit their groups.
//!
//! Quotas must fit every member, so one server that claimed a tiny disk could stop all new blocks in its
//! groups. But a group that outgrows a correct member loses its margin, and must then have all the
//! others to overwrite anything. So a cluster is full when its servers are, except for at most f servers
//! that each have less than half the disk of every other. Their groups write past them, as they would past
//! dead ones, and are degraded until the planner has moved the shards.
//!
//! The f are counted in the whole cluster, and not in each group. Otherwise groups with one small member
//! would fill two of them, and stop the group that has both.

use stonework_map::ServerId;

use crate::registry::{Registry, ServerEntry};

/// Whether the server's groups may be promised more than it has.
pub(crate) fn is_undersized(registry: &Registry, server: ServerId) -> bool {
    is_least(registry, server, |entry| entry.capacity.slots)
}

/// Whether the smallest of logs may be promised more than the server has.
pub(crate) fn is_undersized_for_logs(registry: &Registry, server: ServerId) -> bool {
    is_least(registry, server, |entry| entry.capacity.row_bytes)
}

fn is_least(registry: &Registry, server: ServerId, size: fn(&ServerEntry) -> u64) -> bool {
    let faults = registry.groups_of(server).map(|group| group.code.faults());
    let faults = faults.min().unwrap_or(0);
    let own_size = size(&registry.servers[&server]);

    let reported = (registry.servers.values()).filter(|entry| entry.address.is_some());
    let mut small = reported.filter(|entry| size(entry) / 2 <= own_size);
    small.nth(faults).is_none()
}
