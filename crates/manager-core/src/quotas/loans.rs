//! How much a volume may borrow beyond its charge.

use stonework_map::{ServerId, Share, Volume};

use super::disks::{Purpose, is_binding, needed_parts, usable_parts};
use crate::needs::{Needs, parts_for};
use crate::registry::{Registry, members};

/// The holders on one server are given room for at least this many bytes of writes between them, ahead
/// of their need, so that their guests do not notice a manager's restart.
const MIN_AHEAD_BYTES: u64 = 512 << 20;

/// A large disk gives this fraction of itself instead, but no holder gets more than these bytes.
const AHEAD_FRACTION: u64 = 256;
const MAX_AHEAD_BYTES: u64 = 8 << 30;

/// No holder gets less, or the first writes of a whole fleet would wait for the manager, one after another.
pub(super) const FIRST_WRITES_BYTES: u64 = 2 << 20;

/// The room that the volume's holder is given beyond its need, if there is plenty.
pub(super) fn ahead_parts(registry: &Registry, volume: &Volume) -> u64 {
    let servers = volume
        .shares
        .iter()
        .flat_map(|it| members(registry.group(it.group)));
    let at = |server| {
        let present = registry.volume(volume.id);
        let is_counted = !present.is_idle() && present.log.seat_of(server).is_some();
        let holders = registry.logs_on(server).in_use + u64::from(!is_counted);
        let parts = usable_parts(registry, server) / AHEAD_FRACTION;
        // The earlier holders keep what they have, so later ones get less than an equal share.
        parts.max(parts_for(volume, MIN_AHEAD_BYTES)) / (2 * holders - 1)
    };
    servers
        .map(at)
        .fold(parts_for(volume, MAX_AHEAD_BYTES), u64::min)
        .max(parts_for(volume, FIRST_WRITES_BYTES))
}

/// The sum of quotas up to which a volume's wishes are granted: its need, and its share of the spare
/// space at the tightest member of each group.
///
/// Where all volumes would fit if they were written in full, that space is not spare, so none can take
/// what another will need. Elsewhere half of what the data leaves is shared equally. On disks so full that
/// cleaning is costly, nearly all is shared in proportion to the data, and won back when data needs it.
pub(super) fn fair_parts(registry: &Registry, volume: &Volume, asked_parts: u64) -> u64 {
    let at = |server: ServerId, share: &Share| {
        let groups = || {
            registry
                .groups_of(server)
                .map(|it| registry.volumes_in(it.id))
        };
        let (usable_parts, needs) = (usable_parts(registry, server), Needs::of(volume, share));
        let full_need_parts: u128 = groups().map(|it| it.full_need_parts).sum();
        if let Some(spare_parts) = u128::from(usable_parts).checked_sub(full_need_parts) {
            return needs.full_parts
                + (spare_parts * u128::from(needs.full_parts) / full_need_parts) as u64;
        }

        let spare_parts = usable_parts.saturating_sub(needed_parts(registry, server));
        let shares = groups().map(|it| it.in_use).sum::<u64>() + 1;
        let own_parts = needs
            .present_parts
            .max(asked_parts / volume.shares.len() as u64);
        let by_data = u128::from(spare_parts - spare_parts.div_ceil(16))
            * u128::from(needs.present_parts)
            / u128::from(needed_parts(registry, server).max(1));
        let for_garbage = by_data.min(needs.present_parts.into()) as u64;
        own_parts + for_garbage.max(spare_parts / 2 / shares)
    };
    let of_share = |share: &Share| {
        let kept = members(registry.group(share.group))
            .filter(|&it| is_binding(registry, it, Purpose::Wish));
        kept.map(|server| at(server, share)).min().unwrap_or(0)
    };
    volume.shares.iter().map(of_share).sum()
}
