//! What a server can do to the cluster's room by what it reports.

use stonework_control::message::AdminRequest;
use stonework_volume::Error;

use crate::neighbours::small_world;
use crate::world::*;

fn claim(world: &mut World, index: usize, slots: u64) {
    let liar = &mut world.servers[index];
    (liar.is_faulty, liar.usage.slots) = (true, slots);
    world.run(10 * SECOND);
}

#[test]
fn new_servers_get_shards_beside_a_member_that_is_never_whole() {
    let mut world = small_world();
    world.servers[5].whole_at_most = 0;
    claim(&mut world, 5, 1600);
    world.create_on(A, "v", 1024 * MIB);
    assert_eq!(world.fill(A, "v", 128, 1), Err(Error::Full));

    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(1800 * SECOND);
    let has_moved = world.server_views()[6..].iter().any(|it| it.groups > 0);
    assert!(has_moved, "the new servers have no shard");
    world.fill(A, "v", 128, 1).unwrap();
}

#[test]
fn two_servers_of_one_rack_that_claim_no_slots_stop_no_write() {
    let mut world = small_world();
    world.add_server("rack-0");
    claim(&mut world, 0, 0);
    claim(&mut world, 6, 0);
    world.create_on(A, "v", 4 * MIB);

    let outcome = world.write(A, "v", 0, 4096, 1);
    assert_ne!(outcome, Err(Error::Full), "an empty cluster is full");
    outcome.unwrap();
}

#[test]
fn a_server_that_has_lost_shards_by_claiming_less_gets_none_back_within_the_hour() {
    let mut world = World::with_disks(8, 8000, 8 * MIB);
    world.create_on(A, "v", 64 * MIB);
    world.fill(A, "v", 4, 1).unwrap();
    world.wait_ok();

    let [before, shrunk, grown] = [8000, 2000, 8000].map(|slots| {
        claim(&mut world, 5, slots);
        world.run(60 * SECOND);
        world.server_views()[5].groups
    });
    assert!(shrunk < before);
    assert!(grown <= shrunk, "the liar has got shards back");
}

/// Only the admin knows that the server is not correct, with a smaller disk.
#[test]
fn a_server_that_has_always_claimed_half_a_disk_does_not_halve_the_cluster() {
    let mut world = World::with_disks(6, 200, 8 * MIB);
    (1..6).for_each(|index| world.servers[index].usage.slots = 400);
    claim(&mut world, 0, 200);
    let (names, size_bytes) = (vec!["s0".into()], 30 * MIB);
    (world.admin(AdminRequest::StateSize { names, size_bytes })).unwrap();
    world.restart_manager();
    claim(&mut world, 0, 200);
    world.create_on(A, "v", 1024 * MIB);

    let outcome = world.fill(A, "v", 64, 1);
    assert_ne!(
        outcome,
        Err(Error::Full),
        "one server has halved the cluster"
    );
    outcome.unwrap();
}
