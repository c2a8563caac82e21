//! Keys that were revoked after the copy that a manager starts on.

use std::time::Duration;

use stonework_control::message::{AdminRequest, Request, Response};
use stonework_control::{
    HeartbeatReport, Invitation, Purpose, RefusalKind, Revocation, Role, SignedRecord, TokenSecret,
};
use stonework_map::{Access, NodeKey, PublicKey, Signed};

use super::recovery::{
    change_key, forget, is_fenced, is_recovering, open, pause_all_but, pause_servers, resume,
};
use super::world::{GIB, GRACE, SECOND, World, key, manager_key, new_rows};
use crate::confirmation::check_revocation;
use crate::registry::{State, members};

const SECRET: TokenSecret = TokenSecret([1; 16]);

fn add(world: &mut World, name: &str, role: Role) {
    world
        .admin(AdminRequest::AddNode {
            name: name.into(),
            key: key(name),
            role,
        })
        .unwrap();
}

/// A copy from before the first volume refuses any other admin, whatever the servers say.
fn add_listed_thief(world: &mut World) {
    add(world, "thief", Role::Admin);
    world.listed_admins.push(key("thief"));
}

fn revoke(world: &mut World, who: &str) {
    world
        .admin(AdminRequest::Revoke {
            who: who.into(),
            force: false,
        })
        .unwrap();
}

fn is_refused(world: &World, name: &str) -> bool {
    world
        .manager
        .registry()
        .check_registered(&key(name))
        .is_err_and(|refusal| refusal.message.contains("revoked"))
}

#[test]
fn a_restore_brings_back_no_key_that_was_revoked_or_changed() {
    let mut world = World::with_volume(7);
    add(&mut world, "thief", Role::Admin);
    world
        .admin(AdminRequest::AddServer {
            name: "spare".into(),
            key: key("spare"),
            domain: "x".into(),
        })
        .unwrap();
    let many: Vec<_> = (0..2 * Revocation::PAGE)
        .map(|number| format!("n{number}"))
        .collect();
    many.iter()
        .for_each(|name| add(&mut world, name, Role::Client));
    world.attach("a", Access::Exclusive, false).unwrap();
    forget(&mut world, |world| {
        ["thief", "a", "spare"]
            .into_iter()
            .chain(many.iter().map(String::as_str))
            .for_each(|it| revoke(world, it));
        change_key(world, "b", "b2").unwrap();
    });
    world.restart_manager(SECOND);
    assert!(
        ["thief", "a", "spare", "b"]
            .into_iter()
            .chain(many.iter().map(String::as_str))
            .all(|it| is_refused(&world, it))
    );
    assert!(
        world.manager.registry().nodes.keys().eq(["c"])
            && world.manager.registry().attachments.is_empty()
    );
    assert_eq!(world.views().len(), 7);
}

#[test]
fn one_late_server_that_alone_heard_of_a_revocation_ends_the_keys_grant() {
    let mut world = World::with_volume(6);
    world.attach("a", Access::Exclusive, false).unwrap();
    let stolen = open(&mut world, "a").unwrap();
    let copy = world.copy_rows();
    world.add_server("rack-6");
    pause_servers(&mut world, true);
    world.run(3 * SECOND);
    revoke(&mut world, "a");
    let record = SignedRecord::Revocation(world.manager.registry().revocations_after(0).remove(0));

    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.manager.learn_from_records([&record]);
    world.run(SECOND);
    assert!(is_refused(&world, "a") && !is_fenced(&world, &stolen));
    world.restart_manager(SECOND);
    assert!(is_refused(&world, "a"));
    pause_servers(&mut world, false);
    world.run(GRACE);
    assert!(is_fenced(&world, &stolen) && !is_recovering(&world));
}

#[test]
fn a_revoked_admin_gains_nothing_by_calling_before_the_servers_do() {
    let accomplice = AdminRequest::AddNode {
        name: "friend".into(),
        key: key("friend"),
        role: Role::Admin,
    };
    for request in [accomplice, AdminRequest::Resume { force: true }] {
        let mut world = World::with_volume(6);
        add(&mut world, "thief", Role::Admin);
        let copy = world.copy_rows();
        revoke(&mut world, "thief");
        add(&mut world, "other", Role::Client);
        revoke(&mut world, "other");
        world.run(3 * SECOND);
        world.restart_manager_on(copy);
        assert!(world.call("thief", Request::Admin(request)).is_err());
        world.run(5 * SECOND);
        assert!(
            is_recovering(&world)
                && is_refused(&world, "thief")
                && world
                    .manager
                    .registry()
                    .check_registered(&key("friend"))
                    .is_err()
        );
    }
}

#[test]
fn a_forged_revocation_shuts_nobody_out() {
    let mut world = World::with_volume(6);
    let forged = Revocation {
        revision: u64::MAX,
        key: key("admin"),
        name: "admin".into(),
        server: None,
    };
    let newest = vec![SignedRecord::Revocation(Signed::new(
        forged,
        &NodeKey::from_seed([9; 32]),
    ))];
    let report = HeartbeatReport {
        address: "host:1".into(),
        newest,
        ..HeartbeatReport::default()
    };
    assert_eq!(
        world
            .call("unknown", Request::Heartbeat(Box::new(report)))
            .unwrap_err()
            .kind,
        RefusalKind::Unauthorized
    );
    assert!(!is_recovering(&world) && !is_refused(&world, "admin"));
}

#[test]
fn a_manager_without_a_database_obeys_no_admin_until_a_server_has_shown_its_records() {
    let mut world = World::with_volume(6);
    pause_servers(&mut world, true);
    world.restart_manager_on(Default::default());
    resume(&mut world, false).unwrap_err();
    resume(&mut world, true).unwrap_err();
    world.admin(AdminRequest::StartScrub).unwrap_err();

    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    assert_eq!(world.status().volumes, 1);
}

#[test]
fn a_key_that_a_restore_has_forgotten_can_be_revoked() {
    let mut world = World::with_volume(6);
    forget(&mut world, |world| add(world, "late", Role::Gateway));
    revoke(&mut world, &key("late").to_string());

    let revocations = world.manager.registry().revocations_after(0);
    assert!(is_refused(&world, "late") && revocations[0].claim().key == key("late"));
    let who = manager_key().public().to_string();
    world
        .admin(AdminRequest::Revoke { who, force: true })
        .unwrap_err();
}

#[test]
fn a_revocation_that_is_relearned_late_reaches_servers_that_have_a_later_one() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(3 * SECOND);
    revoke(&mut world, "a");
    let record = SignedRecord::Revocation(world.manager.registry().revocations_after(0).remove(0));
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    revoke(&mut world, "b");
    world.run(3 * SECOND);

    world.manager.learn_from_records([&record]);
    world.run(3 * SECOND);
    assert!(
        world
            .servers
            .iter()
            .all(|it| it.revocations.iter().count() == 2)
    );
}

#[test]
fn a_revocation_is_confirmed_only_when_no_old_copy_can_miss_it() {
    let mut world = World::with_volume(6);
    add(&mut world, "thief", Role::Admin);
    pause_all_but(&mut world, 0..3);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    revoke(&mut world, "thief");
    let refusal = |world: &mut World| {
        world.run(5 * SECOND);
        let response = world.admin(AdminRequest::CheckRevocation(key("thief")));
        response.err().map(|it| it.kind)
    };
    assert_eq!(refusal(&mut world), Some(RefusalKind::Unconfirmed));
    pause_all_but(&mut world, 0..4);
    assert_eq!(refusal(&mut world), None);

    // The first server lies, and says that it has no records.
    world.restart_manager_on(copy);
    pause_all_but(&mut world, 4..6);
    world.kill(0);
    world.start(0);
    assert_eq!(refusal(&mut world), Some(RefusalKind::Overtaken));
    assert!(!world.manager.registry().may_sign());
    world.servers[3].paused = false;
    world.run(SECOND);
    assert!(is_refused(&world, "thief"));
}

/// The manager starts on a copy from before an admin was revoked, while no server can report.
fn forget_a_thief(mut world: World) -> World {
    add_listed_thief(&mut world);
    let invitation = Invitation {
        name: "friend".into(),
        purpose: Purpose::Node(Role::Admin),
        hash: SECRET.hash(),
        lifetime_seconds: 60,
    };
    let invite = Request::Admin(AdminRequest::Invite(invitation));
    world.call("thief", invite).unwrap();
    let copy = world.copy_rows();
    revoke(&mut world, "thief");
    world.run(3 * SECOND);
    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    world
}

fn force_as_thief(world: &mut World) -> Response {
    let force = Request::Admin(AdminRequest::Resume { force: true });
    world.call("thief", force)
}

#[test]
fn a_revoked_admin_makes_no_other_admin_while_the_servers_are_away() {
    let mut world = forget_a_thief(World::with_volume(6));
    world.vouch_for("thief");
    force_as_thief(&mut world).unwrap();
    let invite = |name: &str, purpose| {
        AdminRequest::Invite(Invitation {
            name: name.into(),
            purpose,
            hash: [1; 32],
            lifetime_seconds: 60,
        })
    };
    for request in [
        AdminRequest::AddNode {
            name: "friend".into(),
            key: key("friend"),
            role: Role::Admin,
        },
        invite("friend", Purpose::Node(Role::Admin)),
        invite("thief", Purpose::NewKey),
    ] {
        let refusal = world.call("thief", Request::Admin(request)).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Unavailable);
    }

    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert!(is_refused(&world, "thief"));
    add(&mut world, "heir", Role::Admin);
}

#[test]
fn a_revoked_admin_cannot_force_a_manager_on_an_old_copy_that_hears_no_server() {
    let mut world = forget_a_thief(World::with_volume(6));
    let _ = world.call("thief", Request::Vouch(key("thief")));
    let _ = force_as_thief(&mut world);
    let delete = AdminRequest::DeleteVolume {
        name: "v".into(),
        force: true,
    };
    let response = world.call("thief", Request::Admin(delete));
    assert!(response.is_err(), "a revoked admin has deleted a volume");
}

/// What a thief could do harm with, though it signs nothing.
fn add_a_server() -> Request {
    Request::Admin(AdminRequest::AddServer {
        name: "own".into(),
        key: key("own"),
        domain: "own".into(),
    })
}

#[test]
fn a_revoked_admin_adds_no_server_to_an_old_copy() {
    for world in [World::with_volume(6), World::new(6)] {
        let mut world = forget_a_thief(world);
        world.call("thief", add_a_server()).unwrap_err();
    }
}

#[test]
fn a_revoked_admin_gains_nothing_when_a_true_one_forces_the_manager_on() {
    let mut world = forget_a_thief(World::with_volume(6));
    resume(&mut world, true).unwrap();
    let list = Request::Admin(AdminRequest::ListVolumes { after: None });
    for request in [add_a_server(), list] {
        let refusal = world.call("thief", request).unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Unavailable);
    }
    world.call("admin", add_a_server()).unwrap();
}

#[test]
fn a_revoked_admins_token_is_no_good_on_a_copy_from_before_the_first_volume() {
    let mut world = forget_a_thief(World::new(6));
    let (name, secret) = ("friend".into(), SECRET);
    let response = world.call("friend", Request::Join { name, secret });
    assert_eq!(response.unwrap_err().kind, RefusalKind::Unavailable);
}

#[test]
fn a_revoked_admin_adds_no_server_to_a_copy_from_before_the_first_server() {
    let mut world = forget_a_thief(World::new(0));
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

#[test]
fn a_cluster_whose_manager_restarts_before_the_first_server_goes_on_with_the_managers_key() {
    let mut world = World::new(0);
    world.restart_manager(SECOND);
    world.call("admin", add_a_server()).unwrap_err();
    resume(&mut world, true).unwrap();
    world.call("admin", add_a_server()).unwrap();
}

/// What is left of S2, a known issue. The admin is one of those in the manager's file.
#[test]
#[should_panic(expected = "a revoked admin has added a server")]
fn a_revoked_admin_adds_no_server_to_a_copy_from_before_the_first_change() {
    let mut world = World::new(6);
    add(&mut world, "heir", Role::Admin);
    let (who, force) = (key("admin").to_string(), false);
    let revoke = Request::Admin(AdminRequest::Revoke { who, force });
    world.call("heir", revoke).unwrap();
    world.run(3 * SECOND);
    pause_servers(&mut world, true);
    world.restart_manager_on(new_rows());
    let response = world.call("admin", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

/// A known issue, N1301.
#[test]
#[should_panic(expected = "a revoked admin has listed the volumes")]
fn a_revoked_admin_lists_no_volumes_on_an_old_copy() {
    let mut world = forget_a_thief(World::with_volume(6));
    let list = Request::Admin(AdminRequest::ListVolumes { after: None });
    let response = world.call("thief", list);
    assert!(response.is_err(), "a revoked admin has listed the volumes");
}

#[test]
fn a_revoked_admin_orders_no_scrub_on_an_old_copy() {
    let mut world = forget_a_thief(World::with_volume(6));
    let response = world.call("thief", Request::Admin(AdminRequest::StartScrub));
    assert!(response.is_err(), "a revoked admin has ordered a scrub");
}

/// The true admin forces the manager on, and adds servers that know of no revocation.
fn force_on_with_new_servers(world: World, count: usize) -> World {
    let mut world = forget_a_thief(world);
    resume(&mut world, true).unwrap();
    (0..count).for_each(|index| world.add_server(&format!("new-{index}")));
    world.run(5 * SECOND);
    world
}

/// N1311: the new servers' groups would be most of all groups.
#[test]
fn new_groups_do_not_help_a_revoked_admin() {
    let mut world = force_on_with_new_servers(World::with_volume(6), 12);
    let made: Vec<_> = (0..8)
        .map(|number| world.create(&format!("w{number}"), "4+2", 64 * GIB))
        .collect();
    world.run(5 * SECOND);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
    assert!(made.iter().all(Result::is_err));

    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert!(is_refused(&world, "thief"));
    world.create("w", "4+2", GIB).unwrap();
}

#[test]
fn a_cluster_goes_on_with_new_servers_once_the_absent_ones_are_removed() {
    let mut world = force_on_with_new_servers(World::with_volume(6), 6);
    for index in 0..6 {
        world.create("w", "4+2", GIB).unwrap_err();
        let (name, force) = (format!("s{index}"), true);
        (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
    }
    world.create("w", "4+2", GIB).unwrap();
}

/// The true admin tries all else that could give the new servers a group, also after a restart.
#[test]
fn no_other_request_makes_groups_that_help_a_revoked_admin() {
    let mut world = force_on_with_new_servers(World::with_volume(6), 12);
    for _ in 0..2 {
        let (name, size_bytes, force) = ("v".into(), 4096 * GIB, true);
        let resize = AdminRequest::ResizeVolume {
            name,
            size_bytes,
            force,
        };
        world.admin(resize).unwrap_err();
        for index in 0..6 {
            let name = format!("s{index}");
            let _ = change_key(&mut world, &name, &format!("new-{name}"));
            let _ = world.drain(index);
        }
        (0..5).for_each(|index| _ = world.remove(index, true));
        world.run(3 * GRACE);
        world.create("w", "4+2", GIB).unwrap_err();
        world.call("thief", add_a_server()).unwrap_err();

        world.restart_manager(SECOND);
        world.run(5 * SECOND);
        world.call("thief", add_a_server()).unwrap_err();
        resume(&mut world, true).unwrap();
    }
}

#[test]
fn volumes_and_scrubs_are_not_held_up_by_an_ordinary_restart_or_recovery() {
    let go_on = |world: &mut World, name| {
        world.admin(AdminRequest::StartScrub).unwrap();
        world.create(name, "4+2", GIB).unwrap();
        world.run(5 * SECOND);
    };
    let mut world = World::new(7);
    world.restart_manager(SECOND);
    go_on(&mut world, "v");

    let (name, force) = ("v".into(), true);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
    world.run(10 * SECOND);
    world.kill(0);
    world.restart_manager(SECOND);
    let copy = world.copy_rows();
    go_on(&mut world, "w");

    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    go_on(&mut world, "x");
    world.restart_manager(SECOND);
    go_on(&mut world, "y");
}

/// Seven servers of 13 confirm a revocation. The manager is then forced on, on a copy from before the
/// first volume, and hears only the six that were never told.
fn force_on_with_untold_servers() -> World {
    let mut world = World::new(13);
    add_listed_thief(&mut world);
    let copy = world.copy_rows();
    pause_all_but(&mut world, 0..7);
    world.run(5 * SECOND);
    revoke(&mut world, "thief");
    world.run(3 * SECOND);
    let views = world.manager.views();
    check_revocation(views.registry, views.liveness, &key("thief")).unwrap();

    pause_all_but(&mut world, 7..13);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    assert!(!is_refused(&world, "thief"));
    world
}

/// N1312: the groups of those six would be all groups.
#[test]
fn the_first_groups_do_not_help_a_revoked_admin() {
    let mut world = force_on_with_untold_servers();
    let made = world.create("v", "4+2", GIB);
    world.run(5 * SECOND);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
    made.unwrap_err();

    pause_all_but(&mut world, 6..13);
    resume(&mut world, true).unwrap();
    assert!(is_refused(&world, "thief"));
    world.create("v", "4+2", GIB).unwrap();
}

#[test]
fn a_cluster_gets_its_first_volume_once_the_absent_servers_are_removed() {
    let mut world = force_on_with_untold_servers();
    (0..7).for_each(|index| _ = world.remove(index, true).unwrap());
    world.create("v", "4+2", GIB).unwrap();
}

/// The servers join one by one, and the manager restarts after each. Up to two are then down.
#[test]
fn a_new_cluster_gets_its_first_volume_across_restarts_and_beside_dead_servers() {
    for (dead, is_vouched_for) in (0..3).flat_map(|dead| [(dead, false), (dead, true)]) {
        let mut world = World::new(1);
        for index in 1..8 {
            world.restart_manager(SECOND);
            world.add_server(&format!("rack-{index}"));
            world.run(SECOND);
        }
        // A server that has never reported is not waited for.
        world.call("admin", add_a_server()).unwrap();
        (0..dead).for_each(|index| world.kill(index));
        world.restart_manager(SECOND);
        if is_vouched_for {
            world.vouch_for("admin");
        }
        world.create("v", "4+2", GIB).unwrap();
    }
}

#[test]
fn a_manager_that_was_forced_on_before_the_first_server_creates_the_first_volume() {
    let mut world = World::new(0);
    world.restart_manager(SECOND);
    resume(&mut world, true).unwrap();
    (0..6).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(SECOND);
    world.create("v", "4+2", GIB).unwrap();
}

/// The manager starts on a copy that knows only `untold` servers, which were away during a revocation.
fn forget_the_told_servers(untold: usize, is_listed: bool) -> World {
    let mut world = World::new(untold);
    add(&mut world, "thief", Role::Admin);
    world.listed_admins.extend(is_listed.then(|| key("thief")));
    pause_servers(&mut world, true);
    world.run(5 * SECOND);
    let copy = world.copy_rows();
    (untold..4 * untold).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(5 * SECOND);
    revoke(&mut world, "thief");
    world.run(3 * SECOND);
    let views = world.manager.views();
    check_revocation(views.registry, views.liveness, &key("thief")).unwrap();

    pause_all_but(&mut world, 0..untold);
    world.restart_manager_on(copy);
    world
}

/// N1313.
#[test]
fn untold_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume() {
    let mut world = forget_the_told_servers(2, false);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

/// What is left of N1313, a known issue.
#[test]
#[should_panic(expected = "a revoked admin has added a server")]
fn untold_servers_do_not_help_a_revoked_admin_that_is_in_the_managers_file() {
    let mut world = forget_the_told_servers(2, true);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

/// What is left of N1313, a known issue.
#[test]
#[should_panic(expected = "a revoked admin has added a server")]
fn a_first_volume_on_untold_servers_does_not_help_a_revoked_admin() {
    let mut world = forget_the_told_servers(6, false);
    world.run(5 * SECOND);
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

#[test]
fn an_admin_that_has_joined_waits_only_between_a_restart_and_the_first_volume() {
    let mut world = World::new(6);
    add(&mut world, "ann", Role::Admin);
    let set_rate = |world: &mut World| {
        let bytes_per_second = None;
        let request = AdminRequest::SetRebuildRate { bytes_per_second };
        world.call("ann", Request::Admin(request))
    };
    let invitation = Invitation {
        name: "host".into(),
        purpose: Purpose::Node(Role::Gateway),
        hash: SECRET.hash(),
        lifetime_seconds: 600,
    };
    (world.call("ann", Request::Admin(AdminRequest::Invite(invitation)))).unwrap();
    let join = |world: &mut World| {
        let (name, secret) = ("host".into(), SECRET);
        world.call("host", Request::Join { name, secret })
    };

    world.restart_manager(SECOND);
    world.run(5 * SECOND);
    set_rate(&mut world).unwrap_err();
    join(&mut world).unwrap_err();
    (world.call("ann", Request::Admin(AdminRequest::ListServers))).unwrap();
    world.vouch_for("ann");
    set_rate(&mut world).unwrap();

    world.restart_manager(SECOND);
    world.create("v", "4+2", GIB).unwrap();
    set_rate(&mut world).unwrap();
    join(&mut world).unwrap();
}

/// N1314: the new servers would be most of all servers.
#[test]
fn new_servers_do_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume() {
    let mut world = force_on_with_new_servers(World::new(6), 7);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

/// N1311: the groups of the new servers are all groups.
#[test]
fn a_first_volume_on_new_servers_does_not_help_a_revoked_admin() {
    let mut world = force_on_with_new_servers(World::new(6), 7);
    let _ = world.create("v", "4+2", GIB);
    world.run(5 * SECOND);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

#[test]
fn nor_does_that_volume_help_after_a_restart() {
    for is_restored in [false, true] {
        let mut world = force_on_with_new_servers(World::new(6), 7);
        if is_restored {
            restore_and_resume(&mut world);
            world.vouch_for("admin");
        }
        world.create("v", "4+2", GIB).unwrap();
        world.run(5 * SECOND);
        world.restart_manager(SECOND);
        world.run(5 * SECOND);
        world.call("thief", add_a_server()).unwrap_err();

        pause_servers(&mut world, false);
        world.run(5 * SECOND);
        assert!(is_refused(&world, "thief"));
        resume(&mut world, false).unwrap();
        world.call("admin", add_a_server()).unwrap();
    }
}

/// The manager starts on a back-up of its present state, which always begins a recovery.
fn restore_and_resume(world: &mut World) {
    let mut back_up = world.copy_rows();
    let rows: Vec<_> = back_up.clone().into_iter().collect();
    let mut state = State::load(&rows, manager_key().public()).unwrap();
    state.begin_recovery();
    for (key, value) in state.take_changes(false) {
        match value {
            Some(value) => back_up.insert(key, value),
            None => back_up.remove(&key),
        };
    }
    world.restart_manager_on(back_up);
    resume(world, false).unwrap();
    world.run(5 * SECOND);
}

/// What is left of N1311, a known issue.
#[test]
#[should_panic(expected = "a revoked admin has added a server")]
fn a_first_volume_and_a_further_recovery_do_not_help_a_revoked_admin() {
    let mut world = force_on_with_new_servers(World::new(6), 7);
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    restore_and_resume(&mut world);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

/// Three servers of nine are dead as the first volume is made. One comes back, or is removed.
#[test]
fn a_cluster_needs_the_managers_key_only_while_three_servers_have_missed_its_first_volume() {
    for is_removed in [false, true] {
        let mut world = World::new(9);
        (0..3).for_each(|index| world.kill(index));
        world.restart_manager(SECOND);
        resume(&mut world, true).unwrap();
        world.create("v", "4+2", GIB).unwrap();
        world.restart_manager(SECOND);
        world.create("w", "4+2", GIB).unwrap_err();

        if is_removed {
            resume(&mut world, true).unwrap();
            world.remove(0, true).unwrap();
        } else {
            world.start(0);
        }
        world.run(5 * SECOND);
        world.restart_manager(SECOND);
        world.create("w", "4+2", GIB).unwrap();
    }
}

/// After a recovery, each new server is unheard for a moment.
#[test]
fn servers_that_join_at_once_hold_up_no_admin() {
    let mut world = World::new(6);
    restore_and_resume(&mut world);
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    for index in 6..10 {
        world.add_server(&format!("rack-{index}"));
        world.servers[index].paused = true;
    }
    pause_servers(&mut world, false);
    world.run(Duration::from_nanos(1));
    assert_eq!(world.manager.registry().unheard.len(), 4);
    add(&mut world, "d", Role::Client);
}

#[test]
fn idle_servers_that_miss_a_recovery_hold_up_no_admin() {
    let mut world = World::with_volume(6);
    world.manager.settings_mut().moves_per_server = 0;
    (6..10).for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(SECOND);
    (6..10).for_each(|index| world.kill(index));
    restore_and_resume(&mut world);
    assert_eq!(world.manager.registry().unheard.len(), 4);
    add(&mut world, "d", Role::Client);
}

/// One member of each of three groups opens a link as if it had no records, shows none, and falls silent.
#[test]
fn a_liar_in_each_of_three_groups_holds_up_no_admin() {
    let mut world = World::new(54);
    restore_and_resume(&mut world);
    world.create("v", "4+2", 3 * GIB).unwrap();
    world.run(5 * SECOND);
    let registry = world.manager.registry();
    let mut liars = Vec::new();
    for &id in registry.servers.keys() {
        let is_alone = |group| members(group).all(|it| !liars.contains(&it));
        if registry.shards_of(id).next().is_some() && registry.groups_of(id).all(is_alone) {
            liars.push(id);
        }
    }
    for index in liars[..3].iter().map(|id| id.0 as usize - 1) {
        world.kill(index);
        world.commands_at(&format!("s{index}"), Default::default());
    }
    assert_eq!(world.manager.registry().unheard.len(), 3);

    world.restart_manager(SECOND);
    world.run(5 * SECOND);
    add(&mut world, "d", Role::Client);
}

/// What is left of N1311, a known issue. A server's first report shows only its newest revocation.
#[test]
#[should_panic(expected = "a revoked admin has added a server")]
fn servers_that_return_do_not_help_a_revoked_admin_before_they_show_their_records() {
    let mut world = World::new(6);
    add(&mut world, "thief", Role::Admin);
    let copy = world.copy_rows();
    revoke(&mut world, "thief");
    revoke(&mut world, "a");
    world.run(3 * SECOND);
    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    restore_and_resume(&mut world);
    world.vouch_for("admin");
    (0..7).for_each(|index| world.add_server(&format!("new-{index}")));
    world.run(5 * SECOND);
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    world.call("thief", add_a_server()).unwrap_err();

    pause_servers(&mut world, false);
    world.run(Duration::from_nanos(1));
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

/// To add that admin was the only change, and signed nothing.
#[test]
fn a_revoked_admin_that_has_joined_is_refused_on_a_copy_from_before_the_first_server() {
    let mut world = World::new(0);
    add(&mut world, "thief", Role::Admin);
    let copy = world.copy_rows();
    revoke(&mut world, "thief");
    world.restart_manager_on(copy);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");
}

#[test]
fn an_admin_that_has_joined_needs_no_other_once_there_has_been_a_volume() {
    for is_restored in [false, true] {
        let mut world = World::new(6);
        add(&mut world, "ann", Role::Admin);
        let early = world.copy_rows();
        world.create("v", "4+2", GIB).unwrap();
        world.run(5 * SECOND);
        let (name, force) = ("v".into(), true);
        (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
        world.run(GRACE);

        world.listed_admins.clear();
        world.kill(0);
        if is_restored {
            world.restart_manager_on(early);
        } else {
            world.restart_manager(SECOND);
        }
        world.run(5 * SECOND);
        let resume = Request::Admin(AdminRequest::Resume { force: true });
        world.call("ann", resume).unwrap();
        world.run(5 * SECOND);
        world.call("ann", add_a_server()).unwrap();
    }
}

/// N1314: four servers of seven confirm a revocation. The manager starts on a copy, and hears the
/// other three and one that hides it.
#[test]
fn a_liar_does_not_help_a_revoked_admin_on_a_copy_from_before_the_first_volume() {
    let mut world = World::new(7);
    add_listed_thief(&mut world);
    let copy = world.copy_rows();
    pause_all_but(&mut world, 0..4);
    world.run(2 * SECOND);
    revoke(&mut world, "thief");
    world.run(3 * SECOND);
    let views = world.manager.views();
    check_revocation(views.registry, views.liveness, &key("thief")).unwrap();

    world.kill(3);
    world.start(3);
    pause_all_but(&mut world, 3..7);
    world.restart_manager_on(copy);
    world.run(5 * SECOND);
    let response = world.call("thief", add_a_server());
    assert!(response.is_err(), "a revoked admin has added a server");

    pause_all_but(&mut world, 2..7);
    world.run(5 * SECOND);
    assert!(is_refused(&world, "thief"));
}

#[test]
fn a_new_cluster_goes_on_beside_three_dead_servers_with_the_managers_key() {
    let mut world = World::new(9);
    (0..3).for_each(|index| world.kill(index));
    world.restart_manager(SECOND);
    world.create("v", "4+2", GIB).unwrap_err();
    resume(&mut world, true).unwrap();
    world.create("v", "4+2", GIB).unwrap();
}

/// N741: the fourth server confirms the revocation, and is replaced by one that lacks it. The first
/// lies, and the last two were never told.
#[test]
fn a_joiner_does_not_help_a_revoked_admin() {
    for is_forced_by_thief in [true, false] {
        let mut world = World::new(6);
        world.manager.settings_mut().shards_per_server = 1;
        world.create("v", "4+2", GIB).unwrap();
        world.run(5 * SECOND);
        add(&mut world, "thief", Role::Admin);
        world.add_server("rack-3");
        world.servers[6].stuck = true;
        world.run(SECOND);
        let copy = world.copy_rows();
        revoke(&mut world, "thief");
        world.drain(3).unwrap();
        world.run(2 * SECOND);

        for index in [0, 4, 5, 6] {
            world.servers[index].revocations = Default::default();
        }
        (1..4).for_each(|index| world.servers[index].paused = true);
        world.restart_manager_on(copy);
        world.run(5 * SECOND);
        if is_forced_by_thief {
            let _ = force_as_thief(&mut world);
        } else {
            resume(&mut world, true).unwrap();
            world.run(5 * SECOND);
            world.restart_manager(SECOND);
            world.run(5 * SECOND);
        }
        let response = world.call("thief", add_a_server());
        assert!(response.is_err(), "a revoked admin has added a server");
    }
}

/// N603: the servers have a later revocation, and are cut off when a liar shows the lost one.
#[test]
fn a_later_revocation_does_not_confirm_one_that_is_relearned() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    add(&mut world, "d", Role::Gateway);
    world.run(SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    revoke(&mut world, "a");
    let lost = SignedRecord::Revocation(world.manager.registry().revocations_after(0).remove(0));
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    revoke(&mut world, "b");
    world.run(3 * SECOND);

    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    world.manager.learn_from_records([&lost]);
    revoke(&mut world, &key("a").to_string());
    let check = AdminRequest::CheckRevocation(key("a"));
    world.admin(check.clone()).unwrap_err();

    pause_servers(&mut world, false);
    world.run(3 * SECOND);
    world.admin(check).unwrap();
}

/// N604: a report shows only its server's newest revocation, and the rest come in the next.
#[test]
fn a_revoked_admin_cannot_outrun_the_servers_of_a_cluster_without_volumes() {
    let mut world = World::new(6);
    add_listed_thief(&mut world);
    let copy = world.copy_rows();
    revoke(&mut world, "thief");
    revoke(&mut world, "a");
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    world.run(SECOND / 10);
    pause_servers(&mut world, true);

    let resume = Request::Admin(AdminRequest::Resume { force: false });
    let _ = world.call("thief", resume);
    world.call("thief", add_a_server()).unwrap_err();
}

#[test]
fn a_revocation_that_no_server_has_is_not_confirmed_in_a_cluster_without_volumes() {
    let mut world = World::new(6);
    add(&mut world, "thief", Role::Admin);
    pause_servers(&mut world, true);
    world.run(10 * SECOND);
    revoke(&mut world, "thief");
    let check = AdminRequest::CheckRevocation(key("thief"));
    world.admin(check.clone()).unwrap_err();

    pause_all_but(&mut world, 0..4);
    world.run(3 * SECOND);
    world.admin(check).unwrap();
}

#[test]
fn the_only_servers_change_of_key_does_not_wait_for_that_server() {
    let mut world = World::new(1);
    world.kill(0);
    change_key(&mut world, "s0", "new").unwrap();
    let check = AdminRequest::CheckRevocation(key("s0"));
    world.admin(check).unwrap();
}

/// N607: a state without groups has no server to wait for when it resumes.
#[test]
fn a_revoked_admin_gains_nothing_by_showing_a_group_to_a_back_up_without_any() {
    let mut world = World::new(6);
    add_listed_thief(&mut world);
    let mut back_up = world.copy_rows();
    let rows: Vec<_> = back_up.clone().into_iter().collect();
    let mut state = State::load(&rows, manager_key().public()).unwrap();
    state.begin_recovery();
    let changes = state.take_changes(false).into_iter();
    back_up.extend(changes.map(|(key, value)| (key, value.unwrap())));

    world.create("v", "4+2", GIB).unwrap();
    let group = world.manager.registry().groups.values().next().unwrap();
    let group = SignedRecord::Group(group.record.clone());
    revoke(&mut world, "thief");
    world.run(3 * SECOND);
    pause_servers(&mut world, true);
    world.restart_manager_on(back_up);

    let resume = Request::Admin(AdminRequest::Resume { force: false });
    let _ = world.call("thief", resume.clone());
    let report = HeartbeatReport {
        newest: vec![group],
        ..HeartbeatReport::default()
    };
    let _ = world.call("thief", Request::Heartbeat(Box::new(report)));
    let _ = world.call("thief", resume);
    world.call("thief", add_a_server()).unwrap_err();
}

/// N1044: no server has heard of a change of key, but for a liar. That shows a manager on an old copy
/// the group with the new key, and perhaps the revocation, in which the server has a later name.
#[test]
fn a_key_that_a_recovery_has_retired_is_not_confirmed_by_that() {
    for shows_revocation in [false, true] {
        let mut world = World::with_volume(6);
        let copy = world.copy_rows();
        pause_servers(&mut world, true);
        (world.manager.change_key("s5", key("new"), world.now)).unwrap();
        let registry = world.manager.registry();
        let revocation = Revocation {
            name: "recovered-server-6".into(),
            ..registry.revocations_after(0)[0].claim().clone()
        };
        let revocation = SignedRecord::Revocation(Signed::new(revocation, &manager_key()));
        let group = SignedRecord::Group(registry.groups.values().next().unwrap().record.clone());

        world.restart_manager_on(copy);
        let shown = [revocation, group];
        (world.manager).learn_from_records(&shown[usize::from(!shows_revocation)..]);
        let views = world.manager.views();
        let check = check_revocation(views.registry, views.liveness, &key("s5"));
        assert_eq!(check.unwrap_err().kind, RefusalKind::Unconfirmed);
    }
}

/// N1046: the servers have a lost revocation beneath a later one, and show it only in a recovery. That
/// leaves no trace on them, and the manager then starts on a copy from just before it.
#[test]
fn a_recovering_manager_confirms_no_revocation() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    revoke(&mut world, "a");
    let lost = world.manager.registry().revocations_after(0).remove(0);
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    revoke(&mut world, "b");
    world.run(3 * SECOND);

    let copy = world.copy_rows();
    (world.manager).learn_from_records([&SignedRecord::Revocation(lost)]);
    world.run(3 * SECOND);
    let check = world.admin(AdminRequest::CheckRevocation(key("a")));
    world.restart_manager_on(copy);
    world.run(5 * SECOND);
    let is_undone = check.is_ok() && !is_refused(&world, "a");
    assert!(!is_undone, "a confirmed revocation is undone");
}

/// N1050: only a liar has heard that a server is revoked. It shows a manager on an old copy the group's
/// record, and not the revocation. The admin runs the command again, as he is told to.
#[test]
fn a_server_that_a_recovery_has_found_revoked_is_not_confirmed_by_that() {
    let mut world = World::with_volume(6);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    revoke(&mut world, "s5");
    let groups = world.manager.registry().groups.values();
    let groups: Vec<_> = (groups.map(|it| SignedRecord::Group(it.record.clone()))).collect();

    world.restart_manager_on(copy);
    world.manager.learn_from_records(&groups);
    pause_all_but(&mut world, 0..5);
    world.run(5 * SECOND);
    world.vouch_for("admin");
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    world.admin(AdminRequest::Resume { force: true }).unwrap();

    let listed = world.views()[5].key;
    let check = |world: &mut World| world.admin(AdminRequest::CheckRevocation(listed));
    assert!(check(&mut world).is_err(), "no server has confirmed it");
    revoke(&mut world, "s5");
    assert!(check(&mut world).is_err(), "no server has confirmed it");

    pause_all_but(&mut world, 0..5);
    world.run(5 * SECOND);
    check(&mut world).unwrap();
    let old = AdminRequest::CheckRevocation(key("s5"));
    world.admin(old).unwrap();
}

/// N1055: as in N1050, but the copy is from before the server joined, so the manager never learns
/// which key was revoked.
#[test]
fn nor_if_the_manager_has_never_known_the_revoked_key() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.add_server("rack-5");
    world.drain(5).unwrap();
    world.run(20 * SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    revoke(&mut world, "s6");
    let groups = world.manager.registry().groups.values();
    let groups: Vec<_> = (groups.map(|it| SignedRecord::Group(it.record.clone()))).collect();

    world.restart_manager_on(copy);
    world.manager.learn_from_records(&groups);
    pause_all_but(&mut world, 0..5);
    world.run(5 * SECOND);
    world.vouch_for("admin");
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    world.admin(AdminRequest::Resume { force: true }).unwrap();

    let listed = world.views().pop().unwrap();
    revoke(&mut world, &listed.name);
    let check = |world: &mut World| world.admin(AdminRequest::CheckRevocation(listed.key));
    let has_old_key = |world: &World| {
        let mut shards = (world.servers[0].groups.values()).flat_map(|(it, _)| it.shards());
        shards.any(|it| it.endpoint.key == key("s6"))
    };
    assert!(has_old_key(&world));
    assert!(check(&mut world).is_err(), "no server has confirmed it");

    pause_all_but(&mut world, 0..5);
    world.run(5 * SECOND);
    check(&mut world).unwrap();
    assert!(!has_old_key(&world));
}

#[test]
fn the_first_change_of_a_members_key_in_a_term_makes_the_epoch_leap() {
    let mut world = World::with_volume(6);
    world.restart_manager(SECOND);
    revoke(&mut world, "s5");
    let mut groups = world.manager.registry().all_groups();
    assert!(groups.all(|it| it.epoch.0 > 1000));
}

/// N1456: a liar shows the record of one group in which the server is revoked, and keeps back those of
/// the others.
#[test]
fn a_server_that_is_found_revoked_in_one_group_is_revoked_in_all() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.servers[0].port += 1;
    world.run(3 * SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    revoke(&mut world, "s5");
    let shown = world.manager.registry().groups.values().next().unwrap();
    let shown = SignedRecord::Group(shown.record.clone());

    world.restart_manager_on(copy);
    world.manager.learn_from_records([&shown]);
    pause_all_but(&mut world, 0..5);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);

    let mut shards = (world.servers[0].groups.values()).flat_map(|(it, _)| &it.members);
    let is_member = shards.any(|it| it.endpoint.key == key("s5"));
    assert!(!is_member, "a revoked key is still a member");
}

fn signed_groups(world: &World) -> Vec<SignedRecord> {
    let groups = world.manager.registry().groups.values();
    (groups.map(|it| SignedRecord::Group(it.record.clone()))).collect()
}

/// The key by which each group names s5, as s0 sees it.
fn keys_of_s5(world: &World) -> Vec<PublicKey> {
    let s5 = world.manager.registry().find_server("s5").unwrap();
    let shards = (world.servers[0].groups.values()).flat_map(|(it, _)| it.shards());
    let own = shards.filter(|it| it.endpoint.server == s5);
    own.map(|it| it.endpoint.key).collect()
}

fn assert_groups_are_at_rest(world: &mut World) {
    let before = signed_groups(world);
    world.manager.learn_from_records(&before);
    world.run(20 * SECOND);
    world.restart_manager(SECOND);
    world.run(20 * SECOND);
    assert_eq!(signed_groups(world), before);
}

/// N1456: the liar shows the records from between the two changes first, last, or after the recovery.
#[test]
fn old_records_do_not_revoke_a_server_that_has_a_new_key() {
    for moment in 0..3 {
        let mut world = World::with_volume(6);
        let copy = world.copy_rows();
        revoke(&mut world, "s5");
        world.kill(5);
        let revoked = signed_groups(&world);
        change_key(&mut world, "s5", "new").unwrap();
        world.run(3 * SECOND);
        let keys = keys_of_s5(&world);
        assert!(keys.len() > 1 && keys.iter().all(|&it| it == key("new")));

        world.restart_manager_on(copy);
        for step in 0..3 {
            if step == moment {
                world.manager.learn_from_records(&revoked);
            }
            world.run(3 * SECOND);
            if step == 1 {
                resume(&mut world, true).unwrap();
            }
        }
        assert_eq!(keys_of_s5(&world), keys, "{moment}");
        assert!(world.manager.registry().is_registered(&key("new")));
        assert_groups_are_at_rest(&mut world);
    }
}

/// Plays a `change` that no correct server hears of, and recovers on an older copy. A liar shows the
/// first group's new record, and the revocation.
fn find_in_one_group(change: impl FnOnce(&mut World)) -> World {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.servers[0].port += 1;
    world.run(3 * SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    change(&mut world);
    let group = signed_groups(&world).remove(0);
    let revocation = world.manager.registry().revocations_after(0).remove(0);

    world.restart_manager_on(copy);
    let shown = [group, SignedRecord::Revocation(revocation)];
    world.manager.learn_from_records(&shown);
    pause_all_but(&mut world, 0..5);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    world
}

#[test]
fn a_revocation_that_is_found_in_part_is_completed_once() {
    let mut world = find_in_one_group(|world| revoke(world, "s5"));
    assert!(!keys_of_s5(&world).contains(&key("s5")));
    assert_groups_are_at_rest(&mut world);
}

fn find_a_new_key_in_one_group() -> World {
    find_in_one_group(|world| {
        (world.manager.change_key("s5", key("new"), world.now)).unwrap();
        world.run(SECOND);
    })
}

/// N1480.
#[test]
fn a_change_of_key_that_is_found_in_one_group_is_not_confirmed_without_the_others() {
    let mut world = find_a_new_key_in_one_group();
    let check = world.admin(AdminRequest::CheckRevocation(key("s5")));
    assert!(
        check.is_err() || !keys_of_s5(&world).contains(&key("s5")),
        "a key is confirmed as retired, but is still a member"
    );
}

#[test]
fn a_further_change_of_key_or_a_revocation_reaches_all_those_groups() {
    let mut world = find_a_new_key_in_one_group();
    change_key(&mut world, "s5", "newer").unwrap();
    world.run(3 * SECOND);
    assert!(keys_of_s5(&world).iter().all(|&it| it == key("newer")));

    let mut world = find_a_new_key_in_one_group();
    revoke(&mut world, "s5");
    world.run(3 * SECOND);
    let keys = keys_of_s5(&world);
    assert!(!keys.contains(&key("s5")) && !keys.contains(&key("new")));
}

/// N1480: a server that joins with its new key asks by its name.
#[test]
fn a_change_of_key_that_is_found_in_part_is_confirmed_only_after_its_cure() {
    let cures: [fn(&mut World); 2] = [
        |world| drop(change_key(world, "s5", "newer").unwrap()),
        |world| revoke(world, "s5"),
    ];
    for cure in cures {
        let mut world = find_a_new_key_in_one_group();
        let check = |world: &World| {
            let manager = &world.manager;
            crate::confirmation::check_old_keys(manager.registry(), manager.liveness(), "s5")
        };
        assert_eq!(check(&world).unwrap_err().kind, RefusalKind::Unconfirmed);

        cure(&mut world);
        world.run(3 * SECOND);
        check(&world).unwrap();
        let old_key = AdminRequest::CheckRevocation(key("s5"));
        world.admin(old_key).unwrap();
    }
}

/// What is left of N1480, a known issue.
#[test]
#[should_panic(expected = "a retired key is still a member")]
fn a_change_of_key_that_is_found_in_one_group_is_completed() {
    let world = find_a_new_key_in_one_group();
    let is_member = keys_of_s5(&world).contains(&key("s5"));
    assert!(!is_member, "a retired key is still a member");
}

/// N1480: this is why the manager does not give its key for a server to all the server's groups.
#[test]
fn the_managers_key_for_a_server_may_be_older_than_that_in_a_group() {
    let mut world = World::with_volume(10);
    let copy = world.copy_rows();
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    (world.manager.change_key("s5", key("new"), world.now)).unwrap();
    world.run(SECOND);
    let find_new_key = |world: &World| {
        let groups = world.manager.registry().groups.values();
        let mut records = groups.map(|it| it.record.clone());
        records.find(|it| it.claim().shards().any(|it| it.endpoint.key == key("new")))
    };
    let with_new_key = SignedRecord::Group(find_new_key(&world).unwrap());

    // A manager that knows nothing of the change signs later records with the old key.
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    world.create("w", "8+2", GIB).unwrap();
    world.run(3 * SECOND);

    world.manager.learn_from_records([&with_new_key]);
    assert!(world.manager.registry().is_registered(&key("s5")));
    assert!(find_new_key(&world).is_some());
}
