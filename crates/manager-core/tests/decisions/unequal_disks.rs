//! Clusters whose servers differ fourfold in size.

use stonework_volume::Error;

use crate::world::*;

const SMALL_SLOTS: u64 = 600;

/// Writes volumes until none takes more. Returns the share of each server's slots that then hold parts, in percent.
fn fill_percent(large: usize, small: usize, volumes: usize) -> Vec<u64> {
    let mut world = World::with_disks(large + small, SMALL_SLOTS, 8 * MIB);
    for server in &mut world.servers[..large] {
        server.usage.slots = 4 * SMALL_SLOTS;
        server.disk.limit(4 * SMALL_SLOTS);
    }
    world.run(5 * SECOND);

    let names = Vec::from_iter((0..volumes).map(|number| format!("v{number}")));
    (names.iter()).for_each(|name| world.create_on(A, name, 1024 * MIB));
    let (mut growing, mut offset) = (names, 0);
    while !growing.is_empty() {
        growing.retain(|name| world.write(A, name, offset, MIB, 1) != Err(Error::Full));
        offset += MIB;
        world.run(SECOND);
    }

    let percent = |index| world.stored_parts(index) * 100 / world.servers[index].usage.slots;
    (0..large + small).map(percent).collect()
}

/// Equal disks of this size end 81% full.
#[test]
fn servers_are_used_in_proportion_to_their_sizes() {
    for (large, small) in [(8, 4), (2, 16)] {
        let fills = fill_percent(large, small, 4);
        assert!(fills.iter().all(|&it| it >= 65), "{fills:?}");
    }
}
