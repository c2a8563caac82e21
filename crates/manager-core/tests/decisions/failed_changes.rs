//! An admin's change that has reached only one server, when the manager is rolled back and later restored.

use stonework_control::message::AdminRequest;
use stonework_manager_core::DatabaseCopy;
use stonework_map::{Limits, Proposal, Signed, Term, Volume};

use crate::restores::is_recovering;
use crate::snapshot_sets::{set_of, world_with_two};
use crate::world::*;

fn set_limits(limits: Limits) -> AdminRequest {
    let name = "v".into();
    AdminRequest::LimitVolume { name, limits }
}

fn few_requests() -> Limits {
    Limits {
        iops: 100.try_into().ok(),
        ..Limits::default()
    }
}

fn rename() -> AdminRequest {
    let (old, new) = ("v".into(), "w".into());
    AdminRequest::RenameVolume { old, new }
}

/// The volume's record, but for its revision.
fn contents(world: &World) -> Volume {
    let volume = world.manager.volumes().next().unwrap().volume;
    Volume {
        revision: 0,
        ..(*volume).clone()
    }
}

/// Only s0 hears the change's proposals, but for the first if `has_notice`.
fn fail_to_change(world: &mut World, change: AdminRequest, has_notice: bool) {
    let revision = |world: &World| world.manager.volumes().next().unwrap().volume.revision;
    let before = revision(world);
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 2);
    world.hosts[A].is_cut_off = true;
    let request = world.stamped(change);
    if has_notice {
        world.post("manager", request.clone());
        world.run(SECOND / 5);
    }
    (world.servers[1..].iter_mut()).for_each(|it| it.is_deaf = true);
    if !has_notice {
        world.post("manager", request);
    }
    world.hold_heartbeats(3 * SECOND);
    world.run(2 * SECOND);
    assert_eq!(revision(world), before + u64::from(has_notice));
}

/// Starts the manager on a snapshot while s0 is away, and then on a back-up while s5 is.
fn assert_a_restore_changes_nothing(world: &mut World, snapshot: DatabaseCopy) {
    // A commit would use the revision up.
    world.hosts[A].is_cut_off = true;
    world.kill(0);
    world.start_manager_on(snapshot.clone(), Provenance::Snapshot);
    world.run(5 * SECOND);
    world.start(0);
    world.run_until(|it| it.resume(false).is_ok());
    world.run(5 * SECOND);
    let before = contents(world);

    world.kill(5);
    world.start_manager_on(snapshot, Provenance::Backup);
    world.run(10 * SECOND);
    world.resume(true).unwrap();
    assert_eq!(contents(world), before);
}

#[test]
fn no_failed_change_takes_effect_after_a_rollback_and_a_restore() {
    let (name, force) = (|| "v".to_owned(), true);
    let changes = [
        rename(),
        set_limits(few_requests()),
        AdminRequest::ResizeVolume {
            name: name(),
            size_bytes: 8 * MIB,
            force,
        },
        AdminRequest::Detach {
            volume: name(),
            node: None,
        },
        AdminRequest::DeleteVolume {
            name: name(),
            force,
        },
    ];
    for (change, has_notice) in changes.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::with_volume(6);
        world.run(5 * SECOND);
        let snapshot = world.manager.copy();

        fail_to_change(&mut world, change.clone(), has_notice);
        world.servers.iter_mut().for_each(|it| it.is_deaf = false);
        assert_a_restore_changes_nothing(&mut world, snapshot);
    }
}

#[test]
fn a_deletion_that_an_earlier_release_has_left_on_a_server_takes_no_effect() {
    let mut world = World::with_volume(6);
    world.run(5 * SECOND);
    let volume = stonework_ledger::next::delete(&world.record("v"));
    let term = world.record("v").log.term().max(Term(1));
    world.deliver_proposal(0, Signed::new(Proposal { term, volume }, &key("manager")));

    let upgraded = (world.manager.copy()).of_earlier_release(key("manager").public());
    assert_a_restore_changes_nothing(&mut world, upgraded);
}

#[test]
fn a_restart_knows_the_notice_of_a_change_that_was_taken_back() {
    let mut world = World::with_volume(6);
    (0..4).for_each(|index| world.servers[index].is_deaf = true);
    for limits in [few_requests(), Limits::default()] {
        world.admin(set_limits(limits)).unwrap();
    }
    world.restart_manager();
    (0..4).for_each(|index| world.servers[index].is_deaf = false);
    world.run(10 * SECOND);
    assert!(!is_recovering(&mut world));
}

#[test]
fn the_notice_of_a_change_that_was_taken_back_serves_no_later_one() {
    // The set keeps a petition of the host waiting, and with it all that the manager has noted of the volume.
    let (mut world, only_ws) = world_with_two();
    (only_ws.iter()).for_each(|&it| world.servers[it].is_deaf = true);
    world.admin(set_of(&["v@s", "w@s"])).unwrap();
    world.run(SECOND);
    world.hold(A, "v");
    world.run(SECOND);

    (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 10);
    for limits in [few_requests(), Limits::default()] {
        let request = world.stamped(set_limits(limits));
        world.post("manager", request);
        world.run(SECOND / 50);
    }
    world.run(SECOND / 2);
    let before = world.record("v").revision;
    let (old, new) = ("v".into(), "x".into());
    world
        .admin(AdminRequest::RenameVolume { old, new })
        .unwrap();
    world.run_until(|it| it.record("x").name == "x");
    assert_eq!(world.record("x").revision, before + 2);
}

/// The notice is signed, but the limit itself reaches only s0.
fn take_back_a_limit_that_one_server_has(world: &mut World) {
    fail_to_change(world, set_limits(few_requests()), true);
    world.admin(set_limits(Limits::default())).unwrap();
    assert_eq!(world.record("v").limits, Limits::default());
}

#[test]
fn a_limit_that_was_taken_back_does_not_return_after_a_restart_and_a_restore() {
    let mut world = World::with_volume(6);
    world.run(5 * SECOND);
    let backup = world.manager.copy();
    take_back_a_limit_that_one_server_has(&mut world);

    world.kill(0);
    world.restart_manager();
    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run(5 * SECOND);
    world.start(0);
    world.run(5 * SECOND);

    world.kill(5);
    world.start_manager_on(backup, Provenance::Backup);
    world.run(10 * SECOND);
    world.resume(true).unwrap();
    assert_eq!(contents(&world).limits, Limits::default());
}

#[test]
fn taking_a_limit_back_is_not_confirmed_while_its_proposal_is_on_its_way() {
    let mut world = World::with_volume(6);
    world.run(5 * SECOND);
    let check = AdminRequest::CheckSettings {
        id: world.record("v").id,
        at_every_gateway: false,
        name: "v".into(),
    };
    take_back_a_limit_that_one_server_has(&mut world);
    world.run(15 * SECOND);
    assert!(world.admin(check.clone()).is_err());

    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run_until(|it| it.admin(check.clone()).is_ok());
    assert_eq!(contents(&world).limits, Limits::default());
}
