//! When a server that is smaller than the others limits its groups.

use stonework_control::message::AdminRequest;
use stonework_control::{Health, RefusalKind};
use stonework_volume::Error;

use crate::checks::blockers;
use crate::world::*;

/// Six servers of 400 slots, of which the first have since shrunk to these sizes.
fn shrunk_to(sizes: &[u64]) -> World {
    let mut world = World::with_disks(6, 400, 8 * MIB);
    world.create("first", MIB).unwrap();
    for (server, &slots) in world.servers.iter_mut().zip(sizes) {
        server.usage.slots = slots;
        server.disk.limit(slots);
    }
    world.run(5 * SECOND);
    world
}

fn is_noted(world: &mut World) -> bool {
    let notes = world.status().notes;
    notes.iter().any(|it| it.contains("claims a smaller disk"))
}

fn assert_keeps_its_margin_when_full(mut world: World) {
    assert!(!is_noted(&mut world));
    world.create_on(A, "v", 1024 * MIB);
    assert_eq!(world.fill(A, "v", 64, 1), Err(Error::Full));
    assert!(world.promised_parts(0) <= world.servers[0].usage.slots);
    world.kill(5);
    world.fill(A, "v", 16, 2).unwrap();
}

#[test]
fn a_server_that_was_always_smaller_is_believed_even_after_an_absurd_claim() {
    let mut world = World::with_disks(6, 240, 8 * MIB);
    (1..6).for_each(|index| world.servers[index].usage.slots = 400);
    for slots in [1 << 40, 240] {
        world.servers[0].usage.slots = slots;
        world.run(5 * SECOND);
    }
    assert_keeps_its_margin_when_full(world);
}

#[test]
fn a_server_that_was_always_smaller_is_named_once_it_limits_its_groups() {
    let mut world = World::with_disks(6, 240, 8 * MIB);
    (1..6).for_each(|index| world.servers[index].usage.slots = 400);
    let named = |world: &mut World| {
        let notes = world.status().notes.into_iter();
        Vec::from_iter(notes.filter(|it| it.contains("set-size")))
    };
    world.create_on(A, "v", 1024 * MIB);
    assert_eq!(named(&mut world), [""; 0]);

    assert_eq!(world.fill(A, "v", 64, 1), Err(Error::Full));
    world.commit(A, "v");
    assert!(matches!(&named(&mut world)[..], [note] if note.starts_with("s0 ")));
}

#[test]
fn more_than_f_servers_that_shrink_are_believed() {
    assert_keeps_its_margin_when_full(shrunk_to(&[240, 320]));
}

#[test]
fn a_size_that_an_admin_has_accepted_is_believed() {
    let mut world = shrunk_to(&[240]);
    assert!(is_noted(&mut world));
    let (name, drain) = ("s0".into(), false);
    (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
    assert_keeps_its_margin_when_full(world);
}

#[test]
fn a_server_that_has_its_stated_size_is_believed() {
    let mut world = shrunk_to(&[240]);
    let mut state = |size_bytes| {
        let names = vec!["s0".into()];
        (world.admin(AdminRequest::StateSize { names, size_bytes })).map(drop)
    };
    assert_eq!(state(24), Err(RefusalKind::Invalid));
    state(u64::MAX).unwrap();
    state(19 * MIB).unwrap();
    assert_keeps_its_margin_when_full(world);
}

#[test]
fn groups_that_outgrow_a_shrunk_server_are_degraded() {
    let mut world = shrunk_to(&[360]);
    for slots in [330, 300, 270, 240] {
        world.restart_manager();
        world.servers[0].usage.slots = slots;
        world.run(5 * SECOND);
    }
    let small = &mut world.servers[0];
    small.is_faulty = true;
    small.disk.limit(240);
    small.disk.set_overflowing(true);

    world.create_on(A, "v", 1024 * MIB);
    world.fill(A, "v", 16, 1).unwrap();
    world.wait_ok();
    world.fill(A, "v", 64, 2).unwrap();
    world.commit(A, "v");
    assert_eq!(world.status().health, Health::Degraded);
    assert!(is_noted(&mut world));
    world.kill(5);
    assert_eq!(world.read(A, "v", 63 * MIB), Ok(2));
}

#[test]
fn two_tiny_members_of_a_group_are_believed_even_in_one_rack() {
    let mut world = shrunk_to(&[150, 150]);
    let (names, domain) = (vec!["s0".into(), "s1".into()], "rack-9".into());
    (world.admin(AdminRequest::MoveServers { names, domain })).unwrap();
    let (name, size_bytes, force) = ("first".into(), 1024 * MIB, true);
    (world.admin(AdminRequest::ResizeVolume {
        name,
        size_bytes,
        force,
    }))
    .unwrap();
    world.attach(A, "first", false).unwrap();
    world.open(A, "first");
    assert_eq!(world.fill(A, "first", 64, 1), Err(Error::Full));
    world.fill(A, "first", 8, 2).unwrap();
}

#[test]
fn no_server_is_stopped_or_revoked_beside_a_full_one_that_its_groups_write_past() {
    let mut world = shrunk_to(&[150]);
    world.servers[0].is_faulty = true;
    world.create_on(A, "v", 1024 * MIB);
    world.fill(A, "v", 4, 1).unwrap();
    world.wait_ok();
    assert_eq!(blockers(&mut world, "s1"), [""; 0]);

    // Its disk takes more than it claims, so it lacks nothing.
    world.servers[0].disk.limit(400);
    world.fill(A, "v", 48, 2).unwrap();
    world.commit(A, "v");
    world.run(5 * SECOND);
    assert_eq!(blockers(&mut world, "s1"), ["s0 has a full disk"]);
    assert_eq!(blockers(&mut world, "s0"), [""; 0]);
    let (who, force) = ("s1".into(), false);
    let revocation = world.admin(AdminRequest::Revoke { who, force });
    assert_eq!(revocation, Err(RefusalKind::InUse));
}
