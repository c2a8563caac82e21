//! Load costs a holder time, and never its volume.

use std::time::Duration;

use crate::world::*;

fn set_disk_delay(world: &mut World, servers: std::ops::Range<usize>, delay: Duration) {
    servers.for_each(|it| world.servers[it].disk_delay = delay);
}

#[test]
fn a_holder_that_waits_for_slow_servers_is_not_deposed() {
    // Two are enough to be in every quorum.
    for (slow, seconds) in [(2, 6), (6, 6), (6, 20)] {
        let mut world = World::with_volume(6);
        let generation = world.record("v").generation;
        set_disk_delay(&mut world, 0..slow, seconds * SECOND);
        let time = world.snap("v@s");
        assert!(
            world.record("v").generation == generation,
            "a promise is broken: Stall: slow servers have deposed a holder"
        );
        assert!(time > 12 * SECOND, "{time:?} is within the usual deadline");
    }
}

#[test]
fn a_holder_whose_watch_waits_behind_a_managers_backlog_is_not_deposed() {
    let mut world = World::with_volume(6);
    let generation = world.record("v").generation;
    world.admin(create_snapshot("v@early")).unwrap();
    world.await_snapshots("v");

    world.manager.set_turn_time(SECOND / 5);
    world.hosts[A].is_cut_off = true;
    world.run(8 * SECOND);
    world.admin(create_snapshot("v@s")).unwrap();
    world.run(6 * SECOND);
    world.hosts[A].is_cut_off = false;
    world.hosts[A].seen = 0;
    world.await_snapshots("v");
    assert!(
        world.record("v").generation == generation,
        "a promise is broken: Stall: the manager's own backlog has deposed a holder"
    );
}

#[test]
fn a_server_that_claims_to_be_slow_shelters_no_holder() {
    let mut world = World::with_volume(6);
    world.servers[0].lie = |report, _| report.delay_ms = u32::MAX;
    world.hosts[A].is_deaf = true;
    world.admin(create_snapshot("v@s")).unwrap();
    world.run(15 * SECOND);
    assert!(
        !world.record("v").pins.is_empty(),
        "a promise is broken: Stall: one server has put a snapshot off"
    );
}

#[test]
fn no_load_shelters_a_deaf_holder_for_ever() {
    let mut world = World::with_volume(6);
    (world.servers.iter_mut()).for_each(|it| it.lie = |report, _| report.delay_ms = u32::MAX);
    world.manager.set_turn_time(SECOND);
    world.hosts[A].is_deaf = true;
    world.admin(create_snapshot("v@s")).unwrap();
    world.run(700 * SECOND);
    assert!(!world.record("v").pins.is_empty());
}

#[test]
fn slow_servers_do_not_put_off_the_close_of_a_dead_holders_log() {
    let mut world = World::with_volume(6);
    (world.servers.iter_mut()).for_each(|it| it.lie = |report, _| report.delay_ms = u32::MAX);
    world.kill_host(A);
    assert!(world.snap("v@s") < 15 * SECOND);
}
