//! Stories in which release 0.1 stalled.

use std::time::Duration;

use stonework_control::{Health, RefusalKind, ServerState};
use stonework_map::PinId;
use stonework_volume::Request;

use crate::membership::{drain, remove};
use crate::world::*;

#[test]
fn a_server_takes_an_earlier_terms_fence_from_a_host_after_the_manager_has_died() {
    let mut world = World::with_volume(6);
    world.delay_heartbeats(3600 * SECOND);
    world.servers[0].is_deaf = true;
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    world.servers[0].is_deaf = false;

    // The next manager has the servers' promises, and sends them no record.
    world.restart_manager();
    world.hold_heartbeats(3600 * SECOND);
    world.hosts.iter_mut().for_each(|it| it.is_cut_off = true);
    world.run(SECOND);
    world.kill(1);
    world.write(B, "v", 0, 4096, 2).unwrap();
    assert_eq!(world.read(B, "v", 0).unwrap(), 2);
}

/// A write waits for only the five quick servers, and s0 also has to fetch what it has missed.
#[test]
fn a_server_that_is_slower_than_the_guest_gets_in_sync_under_its_load() {
    let mut world = World::with_volume(6);
    world.kill(0);
    world.fill(A, "v", 4, 2).unwrap();
    world.servers[0].disk_delay = SECOND / 2;
    world.start(0);

    let (check, began) = (world.start_check(), world.now);
    while world.status_since(check).health != Health::Ok {
        assert!(world.now < began + 30 * SECOND, "it is still rebuilding");
        world.fill(A, "v", 4, 3).unwrap();
        world.run(SECOND / 10);
    }
}

/// The second host reads a snapshot for so long, and is then cut off while all its servers are drained.
fn drained_behind_a_reader(reading: Duration) -> (World, PinId) {
    let mut world = World::with_volume(6);
    world.fill(A, "v", 4, 2).unwrap();
    world.snap("v@s");
    let pin = world.open_snapshot(B, "v@s");
    world.run(reading);
    world.hosts[B].is_cut_off = true;

    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    (0..6).for_each(|index| drop(world.admin(drain(index)).unwrap()));
    world.run_until(|world| {
        let views = world.server_views();
        views[..6].iter().all(|it| it.state == ServerState::Drained)
    });
    (world, pin)
}

/// An open bug. The host has yet to say in a watch that it serves the snapshot.
#[test]
#[should_panic(expected = "a reader's member is removed")]
fn no_server_is_removed_behind_a_host_that_was_cut_off_as_it_opened_a_snapshot() {
    let (mut world, _) = drained_behind_a_reader(Duration::ZERO);
    let removal = world.admin(remove(0, false));
    assert!(removal.is_err(), "a reader's member is removed");
}

/// An open bug.
#[test]
#[should_panic(expected = "the read waits for the manager")]
fn a_host_reads_without_the_manager_though_no_member_of_its_record_is_left() {
    let (mut world, pin) = drained_behind_a_reader(5 * SECOND);
    assert_eq!(world.admin(remove(0, false)), Err(RefusalKind::OldRecords));
    (0..6).for_each(|index| world.kill(index));

    let (offset, length) = (0, 4096);
    let read = world.request_of_snapshot(B, pin, Request::Read { offset, length });
    world.run(60 * SECOND);
    assert!(read.is_finished(), "the read waits for the manager");
}

#[test]
fn a_liar_that_shows_a_volume_without_its_groups_takes_no_name() {
    let mut world = World::new(6);
    let backup = world.manager.copy();
    world.create_on(A, "v", 4 * MIB);
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.kill_host(A);
    (1..6).for_each(|index| world.wipe(index));
    world.servers[0].hides_groups = true;

    world.start_manager_on(backup, Provenance::Backup);
    world.run(10 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    // The name is free at once. Servers with blank disks count as up from their next reports on.
    assert_eq!(world.create("v", 4 * MIB), Err(RefusalKind::NoPlacement));
    world.run(SECOND);
    world.create_on(B, "v", 4 * MIB);
    world.write(B, "v", 0, 4096, 2).unwrap();
}
