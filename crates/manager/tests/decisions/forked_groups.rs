//! Blank disks do not vouch for a group's record in a back-up.

use stonework_control::message::AdminRequest;

use crate::world::*;

/// The group moves to six new servers after a back-up, and those are away during the restore.
fn restore_beside_blank_leavers(has_leaver_moved: bool) {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    let backup = world.manager.copy();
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
