//! Blank disks do not vouch for a group's record in a back-up.

use stonework_control::message::AdminRequest;
use stonework_manager_core::DatabaseCopy;

use crate::world::*;

/// The group moves to six new servers after a back-up, and those are away during the restore.
fn restore_beside_blank_leavers(has_leaver_moved: bool) {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    let backup = world.manager.copy();
    move_and_restore(
        world,
        (backup, Provenance::Backup),
        has_leaver_moved,
        |_| {},
    );
}

fn move_and_restore(
    mut world: World,
    (backup, provenance): (DatabaseCopy, Provenance),
    has_leaver_moved: bool,
    meanwhile: fn(&mut World),
) -> World {
    for index in 0..6 {
        world.add_server(&format!("rack-{}", index + 6));
        let (name, drain) = (format!("s{index}"), true);
        (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
        world.run(30 * SECOND);
        world.wait_ok();
    }
    (0..6).for_each(|index| world.kill(index));
    let epoch = world.credentials("v").groups[0].epoch;

    (6..12).for_each(|index| world.kill(index));
    world.start_manager_on(backup, provenance);
    if has_leaver_moved {
        world.servers[0].address = "s0:2".into();
    }
    (0..6).for_each(|index| world.wipe(index));
    world.run(10 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    world.accept_disks();
    world.run(5 * SECOND);
    meanwhile(&mut world);
    world.run(10 * SECOND);

    (6..12).for_each(|index| world.start(index));
    world.run(20 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    let found = world.credentials("v").groups[0].epoch;
    assert!(
        found >= epoch,
        "a promise is broken: Lost: the group has forked"
    );
    world
}

#[test]
fn a_group_is_found_again_after_a_restore_beside_its_blank_leavers() {
    restore_beside_blank_leavers(false);
}

#[test]
fn a_group_is_found_again_though_a_blank_leaver_has_a_new_address() {
    restore_beside_blank_leavers(true);
}

/// Returns the world, whose volume `v` has data, and a copy from before `v` had any.
fn fill_an_empty_group(has_volume: bool) -> (World, DatabaseCopy) {
    let mut world = World::new(6);
    // A new volume gets a new group until each server has twelve.
    let names = (0..12 * usize::from(!has_volume)).map(|it| format!("gone-{it}"));
    for name in names {
        world.create(&name, 4 * MIB).unwrap();
        (world.admin(AdminRequest::DeleteVolume { name, force: true })).unwrap();
    }
    if has_volume {
        world.create("v", 4 * MIB).unwrap();
    }
    world.wait_ok();
    let backup = world.manager.copy();
    if !has_volume {
        world.create("v", 4 * MIB).unwrap();
    }
    world.attach(A, "v", false).unwrap();
    world.open(A, "v");
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.detach("v");
    world.wait_ok();
    (world, backup)
}

fn restore_an_empty_group(has_volume: bool, meanwhile: fn(&mut World)) {
    let (world, backup) = fill_an_empty_group(has_volume);
    move_and_restore(world, (backup, Provenance::Backup), true, meanwhile);
}

#[test]
fn blank_leavers_do_not_vouch_for_a_group_that_was_empty_in_the_back_up() {
    restore_an_empty_group(true, |_| {});
    restore_an_empty_group(false, |_| {});
}

#[test]
fn blank_leavers_do_not_vouch_for_an_empty_group_after_a_restart() {
    restore_an_empty_group(false, World::restart_manager);
}

#[test]
fn a_new_volume_does_not_vouch_for_an_empty_group_of_blank_leavers() {
    restore_an_empty_group(false, |world| drop(world.create("w", MIB).unwrap()));
}

#[test]
fn blank_leavers_do_not_vouch_for_an_empty_group_on_a_copy_that_passes_for_a_restart() {
    let (world, copy) = fill_an_empty_group(false);
    let create = |world: &mut World| drop(world.create("w", MIB).unwrap());
    let mut world = move_and_restore(world, (copy, Provenance::Snapshot), true, create);
    assert_ne!(
        world.view("w").groups,
        world.view("v").groups,
        "a promise is broken: Lost: a new volume was stored on servers that have left its group"
    );
}

/// Gives `s0` up, which must end, though its groups cannot move.
fn replace_a_blank_server(world: &mut World) {
    world.add_server("rack-0");
    world.kill(0);
    let (name, force) = ("s0".into(), true);
    (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
    world.run_until(|world| world.server_views().iter().all(|it| it.name != "s0"));
}

#[test]
fn giving_up_blank_leavers_does_not_fork_an_empty_group() {
    restore_an_empty_group(false, replace_a_blank_server);
}

#[test]
fn new_groups_take_the_place_of_empty_ones_whose_disks_are_lost() {
    let (mut world, backup) = fill_an_empty_group(false);
    (0..6).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    (0..6).for_each(|index| world.wipe(index));
    world.run(10 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    world.accept_disks();
    world.run(5 * SECOND);

    world.create_on(A, "w", 4 * MIB);
    world.write(A, "w", 0, 4096, 2).unwrap();
    world.restart_manager();
    world.run(5 * SECOND);
    replace_a_blank_server(&mut world);
    world.restart_manager();
    world.run(5 * SECOND);
    world.wait_ok();
    assert_eq!(world.read(A, "w", 0), Ok(2));
}

/// The group has not moved. Its members are only away, and one of them is removed meanwhile.
#[test]
fn a_retired_group_comes_back_with_its_volume() {
    let (mut world, backup) = fill_an_empty_group(false);
    (0..6).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    world.run(10 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    replace_a_blank_server(&mut world);

    (1..6).for_each(|index| world.start(index));
    world.run(20 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    world.run(120 * SECOND);
    let group = world.credentials("v").groups.swap_remove(0);
    assert!(
        group
            .members
            .iter()
            .all(|it| it.endpoint.key != key("s0").public()),
        "a promise is broken: Stall: the group is never repaired"
    );
    world.attach(A, "v", false).unwrap();
    world.open(A, "v");
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

/// Two members are dead, a third has lost its disk, and the manager has restarted.
#[test]
fn a_group_is_repaired_though_its_log_cannot_answer() {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    world.wait_ok();
    world.kill_host(A);
    (0..2).for_each(|index| world.kill(index));
    world.wipe(2);
    world.restart_manager();
    world.run(5 * SECOND);
    for index in 0..2 {
        world.add_server(&format!("rack-{index}"));
        let (name, force) = (format!("s{index}"), true);
        (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
    }
    let (name, force) = ("v".into(), true);
    let salvage = AdminRequest::SalvageVolume { name, force };
    world.run_until(|world| {
        world.run(SECOND);
        world.admin(salvage.clone()).is_ok()
    });
}
