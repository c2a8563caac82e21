//! A manager on a snapshot of its disk or of etcd, which it cannot tell from a restart.

use stonework_control::message::{AdminRequest, Request};
use stonework_control::{RefusalKind, Role};

use crate::restores::is_recovering;
use crate::rights::*;
use crate::world::*;

const SCRUB: Request = Request::Admin(AdminRequest::StartScrub);

fn with_a_second_admin() -> World {
    let mut world = World::with_volume(6);
    let (name, key, role) = ("second".into(), key("second").public(), Role::Admin);
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    world
}

#[test]
fn a_revoked_admin_lists_no_volumes_on_a_snapshot() {
    for world in [World::with_volume(6), World::new(6)] {
        let mut world = forget_a_thief(world, Provenance::Snapshot);
        assert_thief_is_not_obeyed(&mut world);
        world.restart_manager();
        for index in 0..6 {
            assert_thief_is_not_obeyed(&mut world);
            world.start(index);
        }
        world.vouch_for("manager");
        world.run_until(|world| world.resume(false).is_ok());
        assert_thief_is_not_obeyed(&mut world);
    }
}

#[test]
fn a_snapshot_obeys_no_revoked_admin_beside_two_untold_servers_and_a_liar() {
    let mut world = forget_a_thief(World::with_volume(6), Provenance::Snapshot);
    for index in 0..3 {
        world.servers[index].revocations = Default::default();
        world.start(index);
    }
    assert_thief_is_not_obeyed(&mut world);
}

#[test]
fn a_snapshot_obeys_no_admin_that_was_only_removed() {
    let mut world = with_a_second_admin();
    let snapshot = world.manager.copy();
    let (name, force, revoke) = ("second".into(), false, true);
    (world.admin(AdminRequest::RemoveNode {
        name,
        force,
        revoke,
    }))
    .unwrap();
    world.run(SECOND);
    world.start_manager_on(snapshot, Provenance::Snapshot);
    world.call("second", SCRUB).unwrap_err();
    world.run_until(|world| world.resume(false).is_ok());
    assert_eq!(world.call("second", SCRUB), Err(RefusalKind::Unauthorized));
}

#[test]
fn after_a_restart_an_admin_needs_the_servers_or_the_managers_key() {
    for is_vouched_for in [false, true] {
        let mut world = with_a_second_admin();
        (0..3).for_each(|index| world.kill(index));
        world.restart_manager();
        let status = Request::Admin(AdminRequest::Status { sync_check: 0 });
        world.call("second", status).unwrap();
        assert_eq!(world.call("second", SCRUB), Err(RefusalKind::Unavailable));

        match is_vouched_for {
            true => world.vouch_for("second"),
            false => world.start(0),
        }
        world.call("second", SCRUB).unwrap();
        assert!(!is_recovering(&mut world));
    }
}

// Open bugs. These histories hold on a copy that the manager notices.

#[test]
#[should_panic(expected = "a revoked admin is told the health")]
fn a_snapshot_without_servers_tells_a_revoked_admin_nothing() {
    go_on_without_any_server(Provenance::Snapshot);
}

#[test]
#[should_panic(expected = "a revoked admin is told the health")]
fn a_snapshot_with_a_first_volume_tells_a_revoked_admin_nothing() {
    recover_again_after_a_first_volume(Provenance::Snapshot);
}

#[test]
#[should_panic(expected = "a revoked admin is told the health")]
fn a_snapshot_whose_servers_return_tells_a_revoked_admin_nothing() {
    let_the_servers_return(Provenance::Snapshot);
}

#[test]
#[should_panic(expected = "a revoked admin is obeyed")]
fn a_snapshot_from_before_the_first_server_obeys_no_revoked_admin() {
    start_from_before_the_first_change(Provenance::Snapshot);
}

#[test]
#[should_panic(expected = "a revoked admin is obeyed")]
fn a_snapshot_that_knows_only_untold_servers_obeys_no_revoked_admin() {
    hear_only_untold_servers(Provenance::Snapshot);
}

#[test]
#[should_panic(expected = "a revoked admin is obeyed")]
fn a_snapshot_with_a_first_volume_on_untold_servers_obeys_no_revoked_admin() {
    make_a_first_volume_on_untold_servers(Provenance::Snapshot);
}

#[test]
#[should_panic(expected = "a name in doubt is attached unconfirmed")]
fn a_name_waits_for_its_id_on_a_snapshot() {
    start_on_the_first_of_two_copies(Provenance::Snapshot);
}

/// Two managers go on from one snapshot, and each gives the name `v` to a volume on servers that the other does
/// not hear. The first then returns. `is_told` says whether the second has used any server that the first knows.
fn attach_a_name_that_was_given_twice(is_told: bool) {
    let mut world = World::new(6);
    world.create("other", MIB).unwrap();
    let root = world.manager.copy();
    let create_on_new_servers = |world: &mut World| {
        world.run(5 * SECOND);
        (0..6).for_each(|index| world.kill(index));
        (0..7).for_each(|_| world.add_server(&format!("rack-{}", world.servers.len())));
        world.run(5 * SECOND);
        world.create("v", 64 * MIB).unwrap();
    };
    create_on_new_servers(&mut world);
    let older = world.manager.copy();

    (6..13).for_each(|index| world.kill(index));
    world.start_manager_on(root, Provenance::Snapshot);
    (0..6).for_each(|index| world.start(index));
    match is_told {
        true => drop(world.create("v", MIB).unwrap()),
        false => create_on_new_servers(&mut world),
    }

    (0..world.servers.len()).for_each(|index| world.kill(index));
    world.start_manager_on(older, Provenance::Snapshot);
    (6 * usize::from(is_told)..13).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    world.vouch_for("manager");
    assert!(
        world.attach(A, "v", false).is_err(),
        "the name means the older volume"
    );
}

/// An open bug.
#[test]
#[should_panic(expected = "the name means the older volume")]
fn a_name_that_was_given_again_on_servers_that_are_away_is_refused() {
    attach_a_name_that_was_given_twice(true);
}

/// An open bug. In the end every server that the manager knows is up, and has heard of no other manager.
#[test]
#[should_panic(expected = "the name means the older volume")]
fn a_name_that_was_given_again_unknown_to_all_its_servers_is_refused() {
    let mut world = World::new(6);
    let root = world.manager.copy();
    world.create("v", MIB).unwrap();
    world.wait_ok();
    let older = world.manager.copy();

    (0..6).for_each(|index| world.kill(index));
    world.start_manager_on(root, Provenance::Snapshot);
    world.vouch_for("manager");
    (6..13).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(5 * SECOND);
    world.resume(true).unwrap();
    world.run(5 * SECOND);
    world.create("v", MIB).unwrap();

    (6..13).for_each(|index| world.kill(index));
    world.start_manager_on(older, Provenance::Snapshot);
    (0..6).for_each(|index| world.start(index));
    world.wait_ok();
    let attached = world.attach(A, "v", false);
    assert!(attached.is_err(), "the name means the older volume");
}

#[test]
fn a_name_that_was_given_again_on_unknown_servers_is_refused() {
    attach_a_name_that_was_given_twice(false);
}
