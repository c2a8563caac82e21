//! A manager on an old state, whose clock is behind that of the lost manager.

use std::mem::take;

use stonework_control::ServerState;
use stonework_manager_core::DatabaseCopy;
use stonework_map::Term;

use crate::world::*;

fn go_back(world: &mut World, copy: DatabaseCopy, provenance: Provenance) {
    world.manager.reset_wall_clock(world.now);
    world.start_manager_on(copy, provenance);
}

/// The lost manager's last term begins long after the copy, and makes the volume's log. After a power cut, four
/// servers start without their disks. The last two follow, and one of those may hide the term.
fn read_after_blank_disks(provenance: Provenance, has_group: bool, has_liar: bool) -> u8 {
    let mut world = World::new(6);
    if provenance != Provenance::Backup {
        world.run(10 * SECOND);
    }
    let early = world.manager.copy();
    world.create("v", 4 * MIB).unwrap();
    world.wait_ok();
    let copy = if has_group {
        world.manager.copy()
    } else {
        early
    };
    world.now += 3600 * SECOND;
    world.restart_manager();
    world.wait_ok();
    world.attach(A, "v", false).unwrap();
    world.open(A, "v");
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.kill_host(A);

    (0..6).for_each(|index| world.kill(index));
    go_back(&mut world, copy, provenance);
    let disks = Vec::from_iter((0..4).map(|index| {
        let server = &mut world.servers[index];
        let disk = (take(&mut server.disk), take(&mut server.revocations));
        world.start(index);
        disk
    }));
    world.run(3 * SECOND);
    if !has_group {
        world.vouch_for("manager");
        world.resume(false).unwrap();
        world.run(3 * SECOND);
    }
    if has_liar {
        world.servers[5].revocations = Default::default();
        world.servers[5].lie = |report, _| report.promised = Term(0);
    }
    (4..6).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    for server in &world.servers[..4] {
        let member = &server.report.member;
        let is_early = member.promised < Term(3_600_000);
        assert!(!(member.is_admitted && is_early), "a blank disk votes");
    }

    for (index, disk) in disks.into_iter().enumerate() {
        world.kill(index);
        (world.servers[index].disk, world.servers[index].revocations) = disk;
        world.start(index);
    }
    world.run(10 * SECOND);
    world.vouch_for("manager");
    world.resume(false).unwrap();
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    world.read(B, "v", 0).unwrap()
}

#[test]
fn blank_disks_are_not_admitted_in_too_low_a_term() {
    for provenance in [Provenance::Backup, Provenance::Copy, Provenance::Snapshot] {
        for (has_group, has_liar) in [(true, false), (true, true), (false, false)] {
            println!("{provenance:?}, {has_group}, {has_liar}");
            assert_eq!(read_after_blank_disks(provenance, has_group, has_liar), 1);
        }
    }
}

#[test]
fn an_admin_can_have_blank_disks_admitted() {
    let mut world = World::with_volume(6);
    (0..4).for_each(|index| world.wipe(index));
    world.restart_manager();
    let count_down = |world: &mut World| {
        world.run(5 * SECOND);
        let views = world.server_views().into_iter();
        views
            .filter(|it| !it.up && it.state == ServerState::Active)
            .count()
    };
    assert_eq!(count_down(&mut world), 4);
    world.resume(true).unwrap();
    assert_eq!(count_down(&mut world), 4);
    world.accept_disks();
    assert_eq!(count_down(&mut world), 0);
}

/// The lost manager's last start reaches only s0, and s0 may never reach that manager.
fn restore_after_a_start_beside_one_server(has_reported: bool) {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    (1..6).for_each(|index| world.kill(index));
    world.now += 3600 * SECOND;
    world.restart_manager();
    if !has_reported {
        world.hold_heartbeats(60 * SECOND);
    }
    world.run(3 * SECOND);

    go_back(&mut world, backup, Provenance::Backup);
    (1..6).for_each(|index| world.start(index));
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();
    world.kill(5);
    world.attach(B, "v", true).unwrap();
    world.start_holder(B, "v");
    let opening = world.begin(B, "v", stonework_volume::Holder::ready);
    world.run(60 * SECOND);
    assert!(opening.is_finished(), "one server refuses the manager");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn a_term_that_has_reached_one_server_is_outbid() {
    restore_after_a_start_beside_one_server(true);
}

/// An open bug.
#[test]
#[should_panic(expected = "one server refuses the manager")]
fn a_term_that_one_server_has_promised_without_its_trace_is_outbid() {
    restore_after_a_start_beside_one_server(false);
}
