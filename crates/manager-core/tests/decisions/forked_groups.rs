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
    move_and_restore(world, backup, has_leaver_moved, |_| {});
}

fn move_and_restore(
    mut world: World,
    backup: DatabaseCopy,
    has_leaver_moved: bool,
    meanwhile: fn(&mut World),
) {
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
    world.start_manager_on(backup, Provenance::Backup);
    if has_leaver_moved {
        world.servers[0].address = "s0:2".into();
    }
    (0..6).for_each(|index| world.wipe(index));
    world.run(10 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    world.run(5 * SECOND);
    meanwhile(&mut world);
    world.run(10 * SECOND);

    (6..12).for_each(|index| world.start(index));
    world.run(20 * SECOND);
    world.vouch_for("manager");
    world.resume(true).unwrap();
    let found = world.credentials("v").groups[0].epoch;
    assert!(found >= epoch, "the group has forked");
}

#[test]
fn a_group_is_found_again_after_a_restore_beside_its_blank_leavers() {
    restore_beside_blank_leavers(false);
}

#[test]
fn a_group_is_found_again_though_a_blank_leaver_has_a_new_address() {
    restore_beside_blank_leavers(true);
}

fn restore_an_empty_group(has_volume: bool, meanwhile: fn(&mut World)) {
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
    move_and_restore(world, backup, true, meanwhile);
}

#[test]
fn blank_leavers_do_not_vouch_for_a_group_that_was_empty_in_the_back_up() {
    restore_an_empty_group(true, |_| {});
    restore_an_empty_group(false, |_| {});
}

/// An open bug.
#[test]
#[should_panic(expected = "the group has forked")]
fn blank_leavers_do_not_vouch_for_an_empty_group_after_a_restart() {
    restore_an_empty_group(false, World::restart_manager);
}

/// An open bug.
#[test]
#[should_panic(expected = "the group has forked")]
fn a_new_volume_does_not_vouch_for_an_empty_group_of_blank_leavers() {
    restore_an_empty_group(false, |world| drop(world.create("w", MIB).unwrap()));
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
