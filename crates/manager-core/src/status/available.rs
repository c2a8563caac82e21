//! How much more guests can write.
//!
//! The sum of the free disks says too much, since a group stops growing when its fullest member does. The
//! sum of what no quota has says too little, since spare quota is won back when data needs it. So this
//! plays the filling through, from what the volumes need for the data that they have.

use std::collections::{BTreeMap, BTreeSet};

use stonework_control::Available;
use stonework_map::{BLOCK_BYTES, Code, ServerId};
use stonework_volume::least_quota_parts;

use crate::needs::Needs;
use crate::planner::default_code::{default_code, largest, spread_parts};
use crate::planner::placement::FLEET_SHARDS_PER_SERVER;
use crate::quotas::room_parts;
use crate::registry::{Intent, Registry, members};
use crate::settings::Settings;

/// Guests do not fill all groups alike, and moves even the disks out only to within a tenth. So where groups
/// differ in their servers, this fraction of the room is not counted on.
const STRANDED_FRACTION: u64 = 8;

/// The parts that each server has left. A server that limits no group is missing.
type Rooms = BTreeMap<ServerId, u64>;

/// For the default code, and then for each other code that is in use.
pub(super) fn available(registry: &Registry, settings: &Settings) -> Vec<Available> {
    let shards_per_server = settings.shards_per_server;
    let room = |&server| Some((server, room_parts(registry, server)?));
    let mut rooms: Rooms = registry.servers.keys().filter_map(room).collect();
    for volume in registry.trash().iter().map(|&id| registry.volume(id)) {
        // The trash gives way, but clones would go on keeping what they inherit.
        let is_inherited =
            (volume.pins.iter()).any(|it| registry.count_heirs(volume.id, it.id) > 0);
        for share in volume.shares.iter().filter(|_| !is_inherited) {
            let parts = Needs::of(volume, share).present_parts;
            for server in members(registry.group(share.group)) {
                rooms.entry(server).and_modify(|it| *it += parts);
            }
        }
    }
    let of_code = |code: Code| {
        let mut left = rooms.clone();
        let in_groups = fill_groups(registry, code, &mut left);
        let in_new_groups = |rooms| fill_new_groups(registry, code, rooms, shards_per_server);
        // The few groups of a young cluster would strand the servers that they leave out.
        let parts = (in_groups + in_new_groups(&left)).max(in_new_groups(&rooms));
        let has_choice = registry.servers.len() > code.width();
        let parts = parts - u64::from(has_choice) * (parts / STRANDED_FRACTION);
        let blocks = largest(|blocks| least_quota_parts(code, blocks) <= parts);
        let bytes = blocks * BLOCK_BYTES as u64;
        Available { code, bytes }
    };

    let codes = registry.all_groups().map(|group| group.code);
    let default = default_code(registry, settings);
    let others = BTreeSet::from_iter(codes.filter(|&it| it != default));
    [default].into_iter().chain(others).map(of_code).collect()
}

/// Lets all groups grow alike, as quotas do, until each has a full member. Returns the parts that they take.
fn fill_groups(registry: &Registry, code: Code, rooms: &mut Rooms) -> u64 {
    let groups = registry.all_groups().filter(|group| group.code == code);
    let (mut growing, mut shards) = (BTreeSet::new(), BTreeMap::<ServerId, u64>::new());
    for group in groups {
        for server in members(group).filter(|it| rooms.contains_key(it)) {
            growing.insert(group.id);
            *shards.entry(server).or_default() += 1;
        }
    }

    let mut parts = 0;
    while let Some((step_parts, fullest)) = (shards.iter())
        .filter_map(|(&server, &count)| Some((rooms[&server].checked_div(count)?, server)))
        .min()
    {
        parts += step_parts * growing.len() as u64;
        for (&server, count) in &shards {
            rooms
                .entry(server)
                .and_modify(|it| *it -= step_parts * count);
        }
        let stopped = registry
            .shards_of(fullest)
            .filter(|it| growing.remove(&it.id));
        for server in stopped.flat_map(members) {
            shards.entry(server).and_modify(|count| *count -= 1);
        }
    }
    parts
}

/// The parts that the groups of later volumes can take. Each part needs room in n failure domains.
fn fill_new_groups(registry: &Registry, code: Code, rooms: &Rooms, max_shards: usize) -> u64 {
    let mut domains = BTreeMap::<&str, u64>::new();
    for (&server, room_parts) in rooms {
        let entry = &registry.servers[&server];
        let shards = registry.shards_of(server).filter(|it| it.code == code);
        if entry.intent == Intent::Keep && shards.count() < max_shards.min(FLEET_SHARDS_PER_SERVER)
        {
            *domains.entry(&entry.domain).or_default() += room_parts;
        }
    }
    spread_parts(&Vec::from_iter(domains.into_values()), code)
}
