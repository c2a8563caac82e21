//! What each server can be promised, and how much of that the volumes' charges take.

use std::collections::BTreeSet;

use stonework_map::{ServerId, Share, Volume};
use stonework_volume::quota_parts;

use crate::needs::full_need;
use crate::registry::{Intent, Registry, members};
use crate::small_disks::is_undersized;

/// So many parts of a disk are not promised to holders, within these shares. Only the steward may borrow them.
const CLOSERS_PARTS: u64 = 384;
const MIN_PROMISED_PERCENT: u64 = 97;
const MAX_PROMISED_PERCENT: u64 = 99;

const MIN_ROW_BYTES: u64 = 512 << 10;

/// A server with less room than this refuses a large write.
pub(super) const FULL_MARGIN_PARTS: u64 = 16;

/// What a quota is raised for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Wish,
    Need,
    Close,
}

/// Whether quotas must fit the server. One that is given up may be gone, and must not hold up the others. Nor
/// does one whose size is unknown. No wish overfills a server that still has room for the data.
pub(super) fn is_binding(registry: &Registry, server: ServerId, purpose: Purpose) -> bool {
    limit_parts(registry, server, purpose).is_some()
}

/// The parts of the server that may be promised for this purpose, if it is binding.
pub(super) fn limit_parts(registry: &Registry, server: ServerId, purpose: Purpose) -> Option<u64> {
    let (entry, usable_parts) = (&registry.servers[&server], usable_parts(registry, server)?);
    let may_overflow =
        || purpose != Purpose::Wish || needed_parts(registry, server) >= usable_parts;
    match purpose {
        _ if entry.intent == Intent::Abandon => None,
        _ if is_undersized(registry, server) && may_overflow() => None,
        Purpose::Close => entry.slots(),
        Purpose::Need | Purpose::Wish => Some(usable_parts),
    }
}

/// The parts of the server that holders may be promised, if its size is known.
pub(crate) fn usable_parts(registry: &Registry, server: ServerId) -> Option<u64> {
    let slots = registry.servers[&server].slots()?;
    Some((slots.saturating_sub(CLOSERS_PARTS)).clamp(
        slots * MIN_PROMISED_PERCENT / 100,
        slots * MAX_PROMISED_PERCENT / 100,
    ))
}

/// The bytes of the server's rows that logs may be promised. Records and catalogs need the rest.
pub(crate) fn usable_log_bytes(registry: &Registry, server: ServerId) -> u64 {
    match registry.servers[&server].capacity.map(|it| it.row_bytes) {
        // No store has so little. A liar must not shrink the logs that it is in.
        None | Some(..MIN_ROW_BYTES) => u64::MAX / 4,
        Some(row_bytes) => row_bytes / 4 * 3,
    }
}

/// What the server's volumes need for the data that they have.
pub(super) fn needed_parts(registry: &Registry, server: ServerId) -> u64 {
    let groups = registry.groups_of(server);
    groups
        .map(|it| registry.volumes_in(it.id).present_need_parts)
        .sum()
}

/// The parts that the volumes' data leaves for new blocks, unless the server's groups write past it.
pub(crate) fn room_parts(registry: &Registry, server: ServerId) -> Option<u64> {
    let limit_parts = limit_parts(registry, server, Purpose::Need)?;
    Some(limit_parts.saturating_sub(needed_parts(registry, server)))
}

/// Whether the volumes' data leaves less than a fifth of the server.
pub(crate) fn is_nearly_full(registry: &Registry, server: ServerId) -> bool {
    excess_parts(registry, server) > 0
}

/// By how many parts that is so.
pub(crate) fn excess_parts(registry: &Registry, server: ServerId) -> u64 {
    excess_parts_with(registry, server, 0)
}

/// By how many it would be so with these parts more.
pub(crate) fn excess_parts_with(registry: &Registry, server: ServerId, more_parts: u64) -> u64 {
    let needed_parts = || needed_parts(registry, server).saturating_add(more_parts);
    let excess = |usable_parts| needed_parts().saturating_sub(usable_parts / 5 * 4);
    usable_parts(registry, server).map_or(0, excess)
}

/// Whether the volumes' data leaves the server next to no room for new blocks.
pub(crate) fn is_full(registry: &Registry, server: ServerId) -> bool {
    is_filled_by(registry, server, needed_parts(registry, server))
}

/// Whether it is full, and stays so when a write asks for the trash's space. None asks an undersized server for that.
pub(crate) fn refuses_blocks(registry: &Registry, server: ServerId) -> bool {
    let live_parts = || needed_parts(registry, server).saturating_sub(registry.trash_parts(server));
    is_full(registry, server)
        && (is_undersized(registry, server) || is_filled_by(registry, server, live_parts()))
}

fn is_filled_by(registry: &Registry, server: ServerId, parts: u64) -> bool {
    let is_short = |usable: u64| parts + (usable / 100).max(FULL_MARGIN_PARTS) >= usable;
    parts > 0 && usable_parts(registry, server).is_some_and(is_short)
}

/// Whether the server is full, and its groups write past it. It then helps them to no quorum.
pub(crate) fn is_outgrown(registry: &Registry, server: ServerId) -> bool {
    is_full(registry, server) && is_undersized(registry, server)
}

/// Whether the volume needs more room to be written in full, and each of its groups has one of the `full` servers.
pub(crate) fn is_out_of_room(
    registry: &Registry,
    volume: &Volume,
    full: &BTreeSet<ServerId>,
) -> bool {
    let is_closed = |share: &Share| {
        members(registry.group(share.group))
            .any(|it| full.contains(&it) && is_binding(registry, it, Purpose::Need))
    };
    !full.is_empty()
        && quota_parts(volume) < full_need(volume)
        && volume.shares.iter().all(is_closed)
}
