//! What is no proof that a volume in the trash may be purged, and whose volumes go first.

use stonework_control::message::AdminRequest;
use stonework_control::{Allowance, Health, RefusalKind, TenancyRequest, TrashRequest};
use stonework_map::Petition;

use crate::clones::{clone, open};
use crate::membership::{cancel, remove};
use crate::tenants::allow;
use crate::trash::{TRASH_TIME, delete, trash};
use crate::world::*;

fn fill_and_delete(world: &mut World, name: &str, mebibytes: u64) {
    world.create_on(A, name, mebibytes * MIB);
    world.fill(A, name, mebibytes, 1).unwrap();
    delete(world, name);
    world.run(2 * SECOND);
}

/// The disks are nearly empty, and `old` is in the trash.
fn world_with_trash() -> World {
    let mut world = World::with_disks(6, 4096, 1 << 30).with_trash(TRASH_TIME);
    fill_and_delete(&mut world, "old", 8);
    world
}

#[track_caller]
fn check_is_kept(world: &mut World, name: &str) {
    world.run(10 * SECOND);
    assert!(
        trash(world).iter().any(|it| it == name),
        "a promise is broken: Lost: {name} is purged"
    );
}

#[test]
fn a_server_whose_size_is_unknown_purges_nothing_and_refuses_no_write() {
    let mut world = World::with_disks(0, 4096, 1 << 30).with_trash(TRASH_TIME);
    let copy = world.manager.copy();
    (0..6).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(5 * SECOND);
    fill_and_delete(&mut world, "old", 8);
    world.kill(0);
    world.start_manager_on(copy, Provenance::Backup);
    world.run(20 * SECOND);
    world.resume(true).unwrap();
    check_is_kept(&mut world, "old");
    let reasons = world.status().reasons;
    assert!(!reasons.iter().any(|it| it.contains("full")), "{reasons:?}");
}

#[test]
fn two_servers_whose_sizes_are_unknown_leave_their_groups_room() {
    let mut world = World::with_disks(0, 4096, 1 << 30);
    let copy = world.manager.copy();
    for name in ["first", "v"] {
        for _ in 0..6 {
            world.add_server(&format!("rack-{}", world.servers.len()));
        }
        world.run(5 * SECOND);
        world.create(name, 8 * MIB).unwrap();
    }
    world.wait_ok();
    let group = world.group_of("v");
    let other = world
        .group_of("first")
        .into_iter()
        .find(|it| !group.contains(it));
    [group[0], other.unwrap()]
        .into_iter()
        .for_each(|it| world.kill(it));
    world.start_manager_on(copy, Provenance::Backup);
    world.run(20 * SECOND);
    world.resume(true).unwrap();
    open(&mut world, A, "v");
    world.fill(A, "v", 8, 1).unwrap();
}

#[test]
fn one_servers_word_on_its_disk_purges_nothing() {
    for slots in [0, 16, 64] {
        let mut world = world_with_trash();
        (world.servers[0].usage.slots, world.servers[0].is_faulty) = (slots, true);
        world.restart(0);
        world.run(70 * SECOND);
        check_is_kept(&mut world, "old");
    }
}

#[test]
fn one_hosts_word_on_its_need_purges_nothing() {
    let mut world = world_with_trash();
    world.create("own", 1 << 40).unwrap();
    world.attach(B, "own", false).unwrap();
    world.open(B, "own");
    let attachment = world.find(B, "own").unwrap().attachment;
    for _ in 0..5 {
        let (quota_parts, wished_parts) = (1 << 40, 1 << 40);
        let petition = Petition::Room {
            quota_parts,
            wished_parts,
        };
        let _ = world.petition(B, &attachment, petition);
        world.run(2 * SECOND);
    }
    check_is_kept(&mut world, "old");
}

#[test]
fn a_write_gets_the_trashs_space_on_a_server_that_alone_is_full() {
    let mut world = World::with_disks(6, 1900, 1 << 30).with_trash(TRASH_TIME);
    world.servers[0].usage.slots = 1024;
    world.restart(0);
    world.run(5 * SECOND);
    world.admin(cancel(0)).unwrap();
    fill_and_delete(&mut world, "old", 96);
    check_is_kept(&mut world, "old");
    world.create_on(B, "new", 160 * MIB);
    world.fill(B, "new", 160, 2).unwrap();
    assert!(trash(&mut world).is_empty());
}

#[test]
fn space_that_a_write_would_get_from_the_trash_leaves_the_health_ok() {
    let mut world = World::with_disks(6, 1900, 1 << 30).with_trash(TRASH_TIME);
    world.servers[0].usage.slots = 1024;
    world.restart(0);
    world.run(5 * SECOND);
    world.admin(cancel(0)).unwrap();
    world.create_on(B, "live", 512 * MIB);
    world.fill(B, "live", 64, 2).unwrap();
    world.commit(B, "live");
    world.create_on(A, "old", 512 * MIB);
    world.fill(A, "old", 512, 1).unwrap_err();
    world.commit(A, "old");
    world.run(5 * SECOND);
    assert_ne!(world.status().health, Health::Ok);

    delete(&mut world, "old");
    world.wait_ok();
    check_is_kept(&mut world, "old");
    world.fill(B, "live", 96, 3).unwrap();
}

/// The groups have written past s0, which is tiny, and all that fills it is in the trash.
fn world_with_trash_on_a_tiny_server() -> World {
    let mut world = World::with_disks(6, 1024, 1 << 30).with_trash(TRASH_TIME);
    (world.servers[0].usage.slots, world.servers[0].is_faulty) = (150, true);
    world.restart(0);
    world.run(5 * SECOND);
    world.create_on(B, "live", 8 * MIB);
    fill_and_delete(&mut world, "old", 48);
    world
}

#[test]
#[should_panic(expected = "only the trash keeps the group from writing")]
fn the_trash_gives_way_on_a_tiny_server_that_its_group_needs() {
    let mut world = world_with_trash_on_a_tiny_server();
    world.kill(5);
    world.run(10 * SECOND);
    let is_purged = trash(&mut world).is_empty();
    assert!(is_purged, "only the trash keeps the group from writing");
}

#[test]
fn the_status_advises_a_purge_when_the_trash_fills_a_tiny_server() {
    let mut world = world_with_trash_on_a_tiny_server();
    let reasons = world.status().reasons;
    let advises = |it: &String| it.starts_with("s0 ") && it.contains("`stonework trash purge`");
    assert!(reasons.iter().any(advises), "{reasons:?}");
}

#[test]
fn servers_that_are_given_up_purge_the_trash_only_while_they_are_down() {
    let mut world = world_with_trash();
    for index in 0..3 {
        world.add_server(&format!("rack-{index}"));
        world.kill(6 + index);
    }
    (0..3).for_each(|index| drop(world.admin(remove(index, true)).unwrap()));
    check_is_kept(&mut world, "old");
    (6..9).for_each(|index| world.start(index));
    (0..3).for_each(|index| world.kill(index));
    world.run_until(|it| trash(it).is_empty());
}

#[test]
fn a_clock_that_jumps_ahead_purges_nothing() {
    let mut world = world_with_trash();
    world.manager.reset_wall_clock(world.now - 10 * TRASH_TIME);
    world.status();
    check_is_kept(&mut world, "old");
    world.restart_manager();
    check_is_kept(&mut world, "old");
    world.run(TRASH_TIME);
    assert!(trash(&mut world).is_empty());
}

#[test]
fn a_limit_that_an_old_state_brings_back_purges_nothing() {
    let allowance = |max_volumes| Allowance {
        max_volumes,
        ..Allowance::new(1 << 30)
    };
    let churn = |world: &mut World, names: std::ops::Range<u64>| {
        for name in names.map(|it| format!("t:{it}")) {
            world.create(&name, MIB).unwrap();
            delete(world, &name);
        }
    };
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    allow(&mut world, allowance(1));
    let copy = world.manager.copy();
    allow(&mut world, allowance(100));
    churn(&mut world, 0..15);
    world.start_manager_on(copy, Provenance::Backup);
    world.run(20 * SECOND);
    world.resume(false).unwrap();

    churn(&mut world, 15..27);
    let kept = Vec::from_iter((0..15).chain(17..27).map(|it| format!("t:{it}")));
    assert_eq!(trash(&mut world), kept);
}

#[test]
fn a_tenant_that_fills_the_trash_makes_room_itself() {
    let mut world = World::with_disks(6, 1024, 1 << 30).with_trash(TRASH_TIME);
    for (name, quota_bytes) in [("t", 8 * MIB), ("other", 1 << 30)] {
        let (name, allowance) = (name.into(), Allowance::new(quota_bytes));
        (world.admin(TenancyRequest::SetTenant { name, allowance }.into())).unwrap();
    }
    fill_and_delete(&mut world, "other:v", 64);
    (0..16).for_each(|index| fill_and_delete(&mut world, &format!("t:{index}"), 8));
    check_is_kept(&mut world, "other:v");
    assert!(!trash(&mut world).contains(&"t:0".into()));
}

#[test]
fn a_parent_whose_clone_keeps_its_data_is_not_purged_for_the_fill() {
    let mut world = World::with_disks(6, 1024, 1 << 30).with_trash(TRASH_TIME);
    world.create_on(A, "image", 32 * MIB);
    world.fill(A, "image", 32, 1).unwrap();
    world.snap("image@1");
    clone(&mut world, "image@1", "clone").unwrap();
    delete(&mut world, "image");
    world.run(2 * SECOND);
    fill_and_delete(&mut world, "plain", 32);

    world.create_on(B, "busy", 256 * MIB);
    let mut offsets = (0..256).map(|it| it * MIB);
    while trash(&mut world).len() == 2 {
        world
            .write(B, "busy", offsets.next().unwrap(), MIB, 2)
            .unwrap();
        world.commit(B, "busy");
        world.run(SECOND);
    }
    assert_eq!(trash(&mut world), ["image"]);
}

#[test]
fn a_name_alone_purges_nothing_from_the_trash_and_never_passes_for_done() {
    let purge = |world: &mut World| {
        let (name, force) = ("v".into(), true);
        let request = world.stamped(AdminRequest::PurgeVolume { name, force });
        let link = world.post("manager", request);
        (world.response(link).map(drop)).map_err(|it| (it.kind, it.is_done_already))
    };
    let mut world = World::with_volume(6).with_trash(TRASH_TIME);
    let older = delete(&mut world, "v");
    world.create("v", MIB).unwrap();
    let newer = delete(&mut world, "v");
    for id in [older, newer] {
        assert_eq!(purge(&mut world), Err((RefusalKind::Exists, false)));
        world.admin(TrashRequest::Purge(id).into()).unwrap();
        world.run(5 * SECOND);
    }
    assert_eq!(purge(&mut world), Err((RefusalKind::NotFound, true)));
}
