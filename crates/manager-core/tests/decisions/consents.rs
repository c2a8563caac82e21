//! An admin's consent to do without servers ends for good, whatever state a later manager starts on.

use stonework_control::ServerState;
use stonework_control::message::AdminRequest;
use stonework_manager_core::DatabaseCopy;

use crate::membership::{cancel, remove};
use crate::world::*;

const PROVENANCES: [Provenance; 3] = [Provenance::Backup, Provenance::Copy, Provenance::Snapshot];

/// The state while two running members of the log of `v` were given up. That has been called off since, and no
/// record has changed.
fn world_with_cancelled_removals() -> (World, DatabaseCopy) {
    let mut world = World::with_volume(6);
    world.wait_ok();
    for index in 0..2 {
        world.add_server(&format!("rack-{index}"));
        world.kill(6 + index);
    }
    world.run(10 * SECOND);
    (0..2).for_each(|index| drop(world.admin(remove(index, true)).unwrap()));
    let copy = world.manager.copy();
    (0..2).for_each(|index| drop(world.admin(cancel(index)).unwrap()));
    world.run(5 * SECOND);
    (world, copy)
}

fn check_no_member_is_lost(world: &mut World) {
    for _ in 0..60 {
        world.run(SECOND);
        assert!(
            (world.manager.records()).all(|it| it.log.lost_members.count() == 0),
            "a promise is broken: Lost: a log ends without members, by a consent that was withdrawn"
        );
    }
}

#[test]
fn no_old_state_revives_a_cancelled_removal() {
    for provenance in PROVENANCES {
        let (mut world, copy) = world_with_cancelled_removals();
        world.kill_host(A);
        (0..2).for_each(|index| world.kill(index));
        world.start_manager_on(copy, provenance);
        check_no_member_is_lost(&mut world);
        world.resume(true).unwrap();
        (6..8).for_each(|index| world.start(index));
        check_no_member_is_lost(&mut world);

        (0..2).for_each(|index| world.start(index));
        world.wait_ok();
        let views = world.server_views();
        assert_eq!(views.len(), 8);
        assert_eq!(views[0].state, ServerState::Drained);
        world.attach(B, "v", true).unwrap();
        world.open(B, "v");
        assert_eq!(world.read(B, "v", 0), Ok(1));
    }
}

#[test]
fn a_snapshot_uses_no_consent_before_the_servers_have_reported() {
    let (mut world, copy) = world_with_cancelled_removals();
    world.kill_host(A);
    (0..2).for_each(|index| world.kill(index));
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(120 * SECOND);
    check_no_member_is_lost(&mut world);
}

#[test]
fn no_old_state_revives_a_salvage_that_was_not_needed() {
    for provenance in PROVENANCES {
        let mut world = World::with_volume(6);
        world.kill_host(A);
        let disks = [0, 1].map(|index| world.servers[index].disk.after_crash(0));
        (0..2).for_each(|index| world.wipe(index));
        world.run(2 * SECOND);
        (0..6).for_each(|index| world.servers[index].is_deaf = true);
        let (name, force) = ("v".into(), true);
        (world.admin(AdminRequest::SalvageVolume { name, force })).unwrap();
        let copy = world.manager.copy();

        for (index, disk) in disks.into_iter().enumerate() {
            world.kill(index);
            world.servers[index].disk = disk.into();
            world.start(index);
        }
        world.run(5 * SECOND);
        (0..2).for_each(|index| world.kill(index));
        world.start_manager_on(copy, provenance);
        (0..6).for_each(|index| world.servers[index].is_deaf = false);
        check_no_member_is_lost(&mut world);
    }
}
