//! A manager on a copy of its state relearns data, and never a right that has ended since.

use std::ops::Range;

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{
    Attachment, HeartbeatReport, Invitation, Purpose, RefusalKind, Role, SignedRecord, TokenSecret,
};
use stonework_manager_core::DatabaseCopy;
use stonework_map::{Access, Signed};

use crate::world::*;

const COPIES: [Provenance; 2] = [Provenance::Copy, Provenance::Backup];
const SECRET: TokenSecret = TokenSecret([1; 16]);

/// Adds an admin who is also in the manager's file, and has made a token.
fn add_thief(world: &mut World) {
    let (name, key, role) = ("thief".into(), key("thief").public(), Role::Admin);
    world
        .admin(AdminRequest::AddNode { name, key, role })
        .unwrap();
    world.manager.list_admin(key);
    let invitation = Invitation {
        name: "friend".into(),
        purpose: Purpose::Node(Role::Admin),
        hash: SECRET.hash(),
        lifetime_seconds: 3600,
    };
    world
        .call("thief", Request::Admin(AdminRequest::Invite(invitation)))
        .unwrap();
}

fn revoke(world: &mut World, name: &str) {
    let (who, force) = (name.into(), false);
    world.admin(AdminRequest::Revoke { who, force }).unwrap();
    world.run_until(|world| {
        world
            .admin(AdminRequest::CheckRevocation(key(name).public()))
            .is_ok()
    });
}

fn add_servers(world: &mut World, indexes: Range<usize>) {
    indexes.for_each(|index| world.add_server(&format!("rack-{index}")));
    world.run(5 * SECOND);
}

/// The manager starts on a copy from before an admin was revoked, while every server is down.
pub fn forget_a_thief(mut world: World, provenance: Provenance) -> World {
    add_thief(&mut world);
    let copy = world.manager.copy();
    revoke(&mut world, "thief");
    // A server's first report shows only its newest revocation.
    revoke(&mut world, "b");
    (0..6).for_each(|index| world.kill(index));
    world.start_manager_on(copy, provenance);
    world
}

#[track_caller]
fn assert_thief_is_refused(world: &mut World) {
    assert_thief_is_not_obeyed(world);
    let status = Request::Admin(AdminRequest::Status { sync_check: 0 });
    assert!(
        world.call("thief", status).is_err(),
        "a revoked admin is told the health"
    );
}

#[track_caller]
pub fn assert_thief_is_not_obeyed(world: &mut World) {
    let (name, key, domain) = ("own".into(), key("own").public(), "own".into());
    for request in [
        AdminRequest::AddServer { name, key, domain },
        AdminRequest::Resume { force: true },
        AdminRequest::ListVolumes { after: None },
        AdminRequest::StartScrub,
    ] {
        let response = world.call("thief", Request::Admin(request));
        assert!(response.is_err(), "a revoked admin is obeyed");
    }
    let (name, secret) = ("friend".into(), SECRET);
    world
        .call("friend", Request::Join { name, secret })
        .unwrap_err();
}

fn force_on(world: &mut World) {
    world.vouch_for("manager");
    world.resume(true).unwrap();
}

/// The true admin goes on without the servers that know of the revocation.
fn make_a_first_volume_on_new_servers(provenance: Provenance) -> World {
    let mut world = forget_a_thief(World::new(6), provenance);
    force_on(&mut world);
    add_servers(&mut world, 6..13);
    world.create("v", MIB).unwrap();
    world.run(5 * SECOND);
    assert_thief_is_refused(&mut world);
    world
}

/// The copy knows only `untold` servers, which were away during a revocation.
fn forget_the_told_servers(untold: usize, provenance: Provenance) -> World {
    let mut world = World::new(untold);
    add_thief(&mut world);
    (0..untold).for_each(|index| world.kill(index));
    let copy = world.manager.copy();
    add_servers(&mut world, untold..4 * untold);
    revoke(&mut world, "thief");

    (untold..4 * untold).for_each(|index| world.kill(index));
    world.start_manager_on(copy, provenance);
    (0..untold).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    world
}

#[test]
fn a_revoked_admin_adds_no_server_to_a_copy_from_before_the_first_change() {
    COPIES
        .into_iter()
        .for_each(start_from_before_the_first_change);
}

pub fn start_from_before_the_first_change(provenance: Provenance) {
    let mut world = World::new(6);
    add_thief(&mut world);
    revoke(&mut world, "thief");
    (0..6).for_each(|index| world.kill(index));
    world.start_manager_on(world.first_copy.clone(), provenance);
    assert_thief_is_refused(&mut world);
}

#[test]
fn a_revoked_admin_lists_no_volumes_on_an_old_copy() {
    COPIES.into_iter().for_each(go_on_without_any_server);
}

pub fn go_on_without_any_server(provenance: Provenance) {
    let mut world = forget_a_thief(World::with_volume(6), provenance);
    assert_thief_is_refused(&mut world);
    world
        .call("thief", Request::Vouch(key("thief").public()))
        .unwrap_err();
    force_on(&mut world);
    world.restart_manager();
    assert_thief_is_refused(&mut world);
}

#[test]
fn a_first_volume_and_a_further_recovery_do_not_help_a_revoked_admin() {
    COPIES
        .into_iter()
        .for_each(recover_again_after_a_first_volume);
}

pub fn recover_again_after_a_first_volume(provenance: Provenance) {
    let mut world = make_a_first_volume_on_new_servers(provenance);
    world.start_manager_on(world.manager.copy(), Provenance::Backup);
    world.run(5 * SECOND);
    force_on(&mut world);
    assert_thief_is_refused(&mut world);
}

#[test]
fn servers_that_return_do_not_help_a_revoked_admin_before_they_show_their_records() {
    COPIES.into_iter().for_each(let_the_servers_return);
}

pub fn let_the_servers_return(provenance: Provenance) {
    let mut world = make_a_first_volume_on_new_servers(provenance);
    (0..6).for_each(|index| world.start(index));
    assert_thief_is_refused(&mut world);

    let mut world = forget_a_thief(World::with_volume(6), provenance);
    (0..6).for_each(|index| world.start(index));
    assert_thief_is_refused(&mut world);
    world.run_until(|world| world.resume(false).is_ok());
}

#[test]
fn untold_servers_do_not_help_a_revoked_admin_that_is_in_the_managers_file() {
    COPIES.into_iter().for_each(hear_only_untold_servers);
}

pub fn hear_only_untold_servers(provenance: Provenance) {
    assert_thief_is_refused(&mut forget_the_told_servers(2, provenance));
}

#[test]
fn a_first_volume_on_untold_servers_does_not_help_a_revoked_admin() {
    COPIES
        .into_iter()
        .for_each(make_a_first_volume_on_untold_servers);
}

pub fn make_a_first_volume_on_untold_servers(provenance: Provenance) {
    let mut world = forget_the_told_servers(6, provenance);
    force_on(&mut world);
    world.create("v", MIB).unwrap();
    world.run(5 * SECOND);
    assert_thief_is_refused(&mut world);
}

#[test]
fn two_untold_servers_and_a_liar_do_not_help_a_revoked_admin() {
    let mut world = World::with_volume(6);
    add_thief(&mut world);
    (0..2).for_each(|index| world.kill(index));
    let copy = world.manager.copy();
    revoke(&mut world, "thief");

    (3..6).for_each(|index| world.kill(index));
    world.start_manager_on(copy, Provenance::Copy);
    world.servers[2].revocations = Default::default();
    (0..2).for_each(|index| world.start(index));
    assert_thief_is_refused(&mut world);
}

#[test]
fn a_change_of_key_that_is_found_in_one_group_is_completed() {
    for does_server_return in [false, true] {
        let mut world = World::new(6);
        world.create_on(A, "v", 1024 * MIB);
        world.write(A, "v", 0, 4096, 1).unwrap();
        world.run(SECOND);
        let copy = world.manager.copy();
        (1..6).for_each(|index| world.kill(index));
        let now = world.now;
        world
            .manager
            .change_key("s5", key("new").public(), now)
            .unwrap();
        world.run(SECOND);

        // The one server that has heard of the change shows the revocation, and the first group's record.
        let group = world.manager.groups().next().unwrap().clone();
        let position = group.position_of(&key("s5").public());
        let changed = position.map_or((*group).clone(), |position| {
            let mut endpoint = group.members[usize::from(position)].endpoint.clone();
            endpoint.key = key("new").public();
            stonework_ledger::replace_member(&group, position, endpoint).unwrap()
        });
        world.start_manager_on(copy, Provenance::Snapshot);
        let shown = vec![SignedRecord::Group(Signed::new(changed, &key("manager")))];
        let report = HeartbeatReport {
            shown,
            ..Default::default()
        };
        world
            .call("s0", Request::Heartbeat(report.into()))
            .unwrap_err();

        world.servers[5].key = key("new");
        (1..5 + usize::from(does_server_return)).for_each(|index| world.start(index));
        world.run(5 * SECOND);
        world.resume(true).unwrap();
        assert!(world.manager.groups().count() > 1);
        world.run_until(|world| {
            world
                .manager
                .groups()
                .all(|it| it.position_of(&key("s5").public()).is_none())
        });
        world.run_until(|world| {
            world
                .admin(AdminRequest::CheckRevocation(key("s5").public()))
                .is_ok()
        });
        assert_eq!(world.read(A, "v", 0), Ok(1));
    }
}

/// Two managers, which share no server, each make a volume `v`. Returns the first one's state.
fn give_one_name_twice(world: &mut World) -> DatabaseCopy {
    let early = world.manager.copy();
    (7..13).for_each(|index| world.kill(index));
    world.create("v", MIB).unwrap();
    world.run(SECOND);
    let first = world.manager.copy();

    (0..7).for_each(|index| world.kill(index));
    world.start_manager_on(early, Provenance::Backup);
    (7..13).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    force_on(world);
    add_servers(world, 13..15);
    world.create("v", 2 * MIB).unwrap();
    world.run(SECOND);
    first
}

#[test]
fn a_name_waits_for_its_id_though_two_copies_share_no_server() {
    COPIES
        .into_iter()
        .for_each(start_on_the_first_of_two_copies);
}

pub fn start_on_the_first_of_two_copies(provenance: Provenance) {
    let mut world = World::new(13);
    let first = give_one_name_twice(&mut world);
    (7..15).for_each(|index| world.kill(index));
    world.start_manager_on(first, provenance);
    (0..7).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    world.vouch_for("manager");
    world.admin(AdminRequest::Resume { force: false }).unwrap();
    world.restart_manager();
    let attached = world.attach(A, "v", false);
    assert!(attached.is_err(), "a name in doubt is attached unconfirmed");
    assert_eq!(attached, Err(RefusalKind::Invalid));

    let (name, id) = ("v".into(), world.view("v").id);
    world.admin(AdminRequest::ConfirmName { name, id }).unwrap();
    world.attach(A, "v", false).unwrap();
}

#[test]
fn a_name_that_two_volumes_bear_means_neither() {
    let mut world = World::new(13);
    let first = give_one_name_twice(&mut world);
    world.start_manager_on(first, Provenance::Backup);
    (0..7).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    let Ok(Reply::Recovered(found)) = world.resume(false) else {
        panic!()
    };
    assert_eq!(found.unnamed_volumes.len(), 2);
    assert_eq!(world.attach(A, "v", false), Err(RefusalKind::NotFound));
}

fn share(world: &mut World, host: usize) -> Attachment {
    let (volume, node, access, force) =
        ("v".into(), ["a", "b"][host].into(), Access::Shared, false);
    world
        .admin(AdminRequest::Attach {
            volume,
            node,
            access,
            force,
        })
        .unwrap();
    world.find(host, "v").unwrap().attachment
}

fn is_kept(world: &mut World, host: &str, attachment: &Attachment) -> bool {
    let claim = Request::Node(NodeRequest::Claim(vec![attachment.clone()]));
    world.call(host, claim) == Ok(Reply::Kept(vec![attachment.id]))
}

#[test]
fn a_restore_gives_back_the_attachments_that_have_not_ended_and_no_others() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    let backup = world.manager.copy();
    let [kept, ended] = [A, B].map(|host| share(&mut world, host));
    let (volume, node) = ("v".into(), Some("b".into()));
    world.admin(AdminRequest::Detach { volume, node }).unwrap();
    world.hosts[A].is_cut_off = true;
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());

    let raised = Attachment {
        access: Access::Exclusive,
        ..kept.clone()
    };
    for (host, claim) in [("b", &ended), ("b", &kept), ("a", &raised)] {
        assert!(!is_kept(&mut world, host, claim));
    }
    assert!(is_kept(&mut world, "a", &kept));
    assert_eq!(
        world.find(A, "v").unwrap().attachment.access,
        Access::Shared
    );
    assert_eq!(world.view("v").attachments.len(), 1);
}

#[test]
fn a_detach_also_ends_an_attachment_that_has_yet_to_be_claimed() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    let backup = world.manager.copy();
    let forgotten = share(&mut world, A);
    world.hosts[A].is_cut_off = true;
    world.start_manager_on(backup.clone(), Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    world.detach("v");
    assert!(!is_kept(&mut world, "a", &forgotten));

    world.start_manager_on(backup, Provenance::Backup);
    world.run(5 * SECOND);
    assert!(!is_kept(&mut world, "a", &forgotten));
}

#[test]
fn a_token_that_has_been_used_admits_nobody_to_a_copy() {
    let mut world = World::with_volume(6);
    add_thief(&mut world);
    let copy = world.manager.copy();
    let (name, secret) = ("friend".into(), SECRET);
    let join = Request::Join { name, secret };
    world.call("friend", join.clone()).unwrap();
    world.start_manager_on(copy, Provenance::Copy);
    world.run(5 * SECOND);
    assert_eq!(world.call("foe", join), Err(RefusalKind::Unauthorized));
}

#[test]
fn an_admin_that_was_removed_is_not_obeyed_by_a_copy() {
    let mut world = World::with_volume(6);
    let (name, key, role) = ("gone".to_owned(), key("gone").public(), Role::Admin);
    let add = AdminRequest::AddNode {
        name: name.clone(),
        key,
        role,
    };
    world.admin(add).unwrap();
    let copy = world.manager.copy();
    let (force, revoke) = (false, true);
    let remove = AdminRequest::RemoveNode {
        name,
        force,
        revoke,
    };
    world.admin(remove).unwrap();
    world.run(SECOND);
    world.start_manager_on(copy, Provenance::Copy);
    world.run(5 * SECOND);
    let scrub = Request::Admin(AdminRequest::StartScrub);
    assert_eq!(world.call("gone", scrub), Err(RefusalKind::Unauthorized));
}

#[test]
fn a_token_that_was_used_replaced_or_revoked_admits_nobody_to_a_snapshot() {
    let (name, secret) = ("friend".to_owned(), SECRET);
    let replacement = AdminRequest::Invite(Invitation {
        name: name.clone(),
        purpose: Purpose::Node(Role::Gateway),
        hash: [0; 32],
        lifetime_seconds: 3600,
    });
    let (who, force) = (name.clone(), false);
    let join = Request::Join { name, secret };
    for (caller, end) in [
        ("friend", join.clone()),
        ("manager", Request::Admin(replacement)),
        (
            "manager",
            Request::Admin(AdminRequest::Revoke { who, force }),
        ),
    ] {
        let mut world = World::with_volume(6);
        add_thief(&mut world);
        let copy = world.manager.copy();
        world.call(caller, end).unwrap();
        world.run(SECOND);
        world.start_manager_on(copy, Provenance::Snapshot);
        world.run(5 * SECOND);
        world.call("foe", join.clone()).unwrap_err();
    }
}

/// An open bug. A host's `join` succeeds without the servers.
#[test]
#[should_panic(expected = "the token admits a second node")]
fn a_token_that_a_host_has_used_while_the_servers_were_away_admits_nobody_to_a_snapshot() {
    let mut world = World::with_volume(6);
    let (name, secret) = ("friend".to_owned(), SECRET);
    let invitation = Invitation {
        name: name.clone(),
        purpose: Purpose::Node(Role::Gateway),
        hash: secret.hash(),
        lifetime_seconds: 3600,
    };
    world.admin(AdminRequest::Invite(invitation)).unwrap();
    world.run(SECOND);
    let (copy, join) = (world.manager.copy(), Request::Join { name, secret });
    (0..6).for_each(|index| world.kill(index));
    world.call("friend", join.clone()).unwrap();

    world.start_manager_on(copy, Provenance::Snapshot);
    (0..6).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    let second = world.call("foe", join);
    assert!(second.is_err(), "the token admits a second node");
}

#[test]
fn the_end_of_a_right_is_confirmed_only_by_the_servers() {
    let (who, name, force, revoke) = ("friend".into(), "thief".into(), false, true);
    let removal = AdminRequest::RemoveNode {
        name,
        force,
        revoke,
    };
    for end in [AdminRequest::Revoke { who, force }, removal] {
        let mut world = World::with_volume(6);
        add_thief(&mut world);
        (0..3).for_each(|index| world.kill(index));
        let once @ Request::Once(stamp, _) = world.stamped(end) else {
            panic!()
        };
        world.call("thief", once).unwrap();
        world.run(5 * SECOND);
        let check = Request::Admin(AdminRequest::CheckChange(stamp.key));
        let answer = world.call("thief", check.clone());
        assert_eq!(answer, Err(RefusalKind::Unconfirmed));
        world.start(0);
        world.run(5 * SECOND);
        world.call("thief", check).unwrap();
    }
}

#[test]
fn servers_keep_only_the_newest_trace() {
    let mut world = World::with_volume(6);
    revoke(&mut world, "b");
    for _ in 0..3 {
        add_thief(&mut world);
        let (who, force) = ("friend".into(), false);
        world.admin(AdminRequest::Revoke { who, force }).unwrap();
        world.run(SECOND);
    }
    world.restart_manager();
    world.run(5 * SECOND);
    assert_eq!(world.servers[0].revocations.iter().count(), 2);
}

#[test]
fn a_node_whose_new_key_a_restore_has_lost_does_not_pass_for_revoked() {
    ["b", "s6"]
        .into_iter()
        .for_each(revoke_after_a_lost_change_of_key);
}

fn revoke_after_a_lost_change_of_key(name: &str) {
    let mut world = World::with_volume(6);
    world.add_server("rack-6");
    world.kill(6);
    let backup = world.manager.copy();
    (world.manager)
        .change_key(name, key("new").public(), world.now)
        .unwrap();
    world.run(SECOND);
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    world.run(10 * SECOND);

    let (who, force) = (name.into(), false);
    let request = world.stamped(AdminRequest::Revoke { who, force });
    let link = world.post("manager", request);
    assert!(world.response(link).is_err_and(|it| !it.is_done_already));
}

#[test]
fn servers_that_return_after_a_forced_resume_show_all_their_revocations() {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.wait_ok();
    let backup = world.manager.copy();
    revoke(&mut world, "b");
    world.restart_manager();
    world.run(5 * SECOND);

    (0..6).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    force_on(&mut world);
    world.restart_manager();
    (0..6).for_each(|index| world.start(index));
    world.run(5 * SECOND);
    assert_eq!(world.find(B, "v").err(), Some(RefusalKind::Unauthorized));
}
