//! The servers whose disks are too small to limit their groups.
//!
//! Quotas must fit every member, so one server that claimed a tiny disk could stop all new blocks in its
//! groups. But a group that outgrows a correct member loses its margin, and must then have all the
//! others to overwrite anything. So a cluster is full when its servers are, except for at most f servers
//! that each have less than half the disk of every other. Their groups write past them, as they would past
//! dead ones, and are degraded until the planner has moved the shards.
//!
//! A server that has always been somewhat smaller than the others cannot be told from a liar by what it says.
//! So its size is what an admin has stated, or else the most that it has claimed, and it has *shrunk* if it
//! claims an eighth less. The groups also write past at most f servers that have shrunk, and are that much
//! smaller than every other, until an admin accepts their size. If more than f have shrunk, one of them is
//! correct, and all are believed.
//!
//! The f are counted in the whole cluster, and not in each group. Otherwise groups with one small member
//! would fill two of them, and stop the group that has both. Those of one failure domain count once, unless a
//! group has two of them, as it may after `server move`.

use std::collections::BTreeSet;

use stonework_control::{Refusal, RefusalKind, Size};
use stonework_map::{Group, SLOT_BYTES, ServerId};

use crate::audit::audit;
use crate::registry::{Capacity, Registry, ServerEntry, members};
use crate::requests::servers::find_all;

/// No server starts with less.
const MIN_SIZE_BYTES: u64 = 16 << 20;

/// A store keeps about a 24th of its disk for its journal, and a small store at least so much.
const JOURNAL_FRACTION: u64 = 24;
const MIN_JOURNAL_BYTES: u64 = 3 << 20;

/// An admin says how much disk each of these servers has been given.
pub(crate) fn state_size(
    registry: &mut Registry,
    names: &[String],
    size_bytes: u64,
) -> Result<(), Refusal> {
    if size_bytes < MIN_SIZE_BYTES {
        let message = format!("no server is as small as {}", Size(size_bytes));
        return Err(Refusal::new(RefusalKind::Invalid, message).hint("give a unit, as in 3.6T"));
    }
    let journal_bytes = (size_bytes / JOURNAL_FRACTION).max(MIN_JOURNAL_BYTES);
    for id in find_all(registry, names)? {
        let server = registry.server_name(id);
        audit!(INFO, server, size_bytes, "stated a server's size");
        registry.expect_slots(id, (size_bytes - journal_bytes) / SLOT_BYTES);
    }
    Ok(())
}

/// Whether the server's groups may be promised more than it has.
pub(crate) fn is_undersized(registry: &Registry, server: ServerId) -> bool {
    is_tiny(registry, server, |it| it.slots) || has_shrunk_alone(registry, server)
}

/// Whether the smallest of logs may be promised more than the server has.
pub(crate) fn is_undersized_for_logs(registry: &Registry, server: ServerId) -> bool {
    is_tiny(registry, server, |it| it.row_bytes)
}

/// Whether the server is undersized only until an admin accepts its size.
pub(crate) fn awaits_acceptance(registry: &Registry, server: ServerId) -> bool {
    has_shrunk_alone(registry, server) && !is_tiny(registry, server, |it| it.slots)
}

/// Whether the server limits its groups by a size that is well below every other's. A liar's claim looks the same,
/// and only an admin can tell the two apart.
pub(crate) fn is_believed_smaller(registry: &Registry, server: ServerId) -> bool {
    let Some(own) = registry.servers[&server].slots() else {
        return false;
    };
    !is_undersized(registry, server)
        && are_few(registry, server, |_, it| !is_well_below(own, it.slots))
}

fn is_well_below(own_slots: u64, slots: u64) -> bool {
    own_slots < slots - slots / 8
}

fn has_shrunk_alone(registry: &Registry, server: ServerId) -> bool {
    let entry = &registry.servers[&server];
    entry.slots().is_some_and(|own| {
        is_well_below(own, entry.peak_slots)
            && are_few(registry, server, |entry, it| {
                is_well_below(it.slots, entry.peak_slots) || !is_well_below(own, it.slots)
            })
    })
}

fn is_tiny(registry: &Registry, server: ServerId, size: fn(Capacity) -> u64) -> bool {
    let own = registry.servers[&server].capacity;
    own.is_some_and(|own| are_few(registry, server, |_, it| size(it) / 2 <= size(own)))
}

/// Whether each of the server's groups could spare all the servers that are known to be like it.
fn are_few(
    registry: &Registry,
    server: ServerId,
    is_alike: impl Fn(&ServerEntry, Capacity) -> bool,
) -> bool {
    let is_alike = |entry: &ServerEntry| entry.capacity.is_some_and(|it| is_alike(entry, it));
    let can_spare = |faults: usize| {
        let mut domains = BTreeSet::new();
        (registry.servers.values())
            .filter(|entry| is_alike(entry) && domains.insert(&entry.domain))
            .nth(faults)
            .is_none()
    };
    let mut faults = registry.groups_of(server).map(|group| group.code.faults());
    let has_few = |group: &Group| {
        let alike = members(group).filter(|it| is_alike(&registry.servers[it]));
        alike.count() <= group.code.faults()
    };
    can_spare(faults.next().unwrap_or(0))
        && faults.all(can_spare)
        && registry.groups_of(server).all(has_few)
}
