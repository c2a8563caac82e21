//! Keys that were changed or removed after a back-up, in whatever order their owners call the restored manager.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{Attachment, HeartbeatReport, RefusalKind, Role, SignedRecord};
use stonework_map::Seat;

use crate::joiners::{begin_drain, stores_nothing};
use crate::world::*;

fn remove_server(world: &mut World, index: usize) {
    world.kill(index);
    let (name, force) = (format!("s{index}"), true);
    (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
    world.run_until(|world| name_of(world, index).is_none());
    world.wait_ok();
}

fn name_of(world: &mut World, index: usize) -> Option<String> {
    let key = world.servers[index].key.public();
    let mut views = world.server_views().into_iter();
    views.find(|it| it.key == key).map(|it| it.name)
}

fn change_key(world: &mut World, name: &str, new: &str) {
    let (key, now) = (key(new).public(), world.now);
    world.manager.change_key(name, key, now).unwrap();
}

#[test]
fn a_removed_server_is_not_let_in_again() {
    let mut world = World::with_volume(7);
    let backup = world.manager.copy();
    remove_server(&mut world, 6);
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());

    world.start(6);
    world.run(5 * SECOND);
    assert_eq!(name_of(&mut world, 6), None);
}

/// The server with the index 7 succeeds s0 under that name.
fn use_a_name_again(world: &mut World) {
    remove_server(world, 0);
    world.add_server_named("s0", "rack-7");
    world.run(5 * SECOND);
    world.wait_ok();
}

#[test]
fn a_successor_gets_its_name_back() {
    for is_first_to_call in [false, true] {
        let mut world = World::with_volume(7);
        let backup = world.manager.copy();
        use_a_name_again(&mut world);
        // The removal is then not the newest revocation, which alone is shown unasked.
        change_key(&mut world, "b", "b again");
        world.run(5 * SECOND);

        let late = 1..if is_first_to_call { 7 } else { 1 };
        late.clone().for_each(|index| world.kill(index));
        world.start_manager_on(backup, Provenance::Backup);
        world.run(SECOND);
        late.for_each(|index| world.start(index));
        world.run_until(|world| world.resume(false).is_ok());
        assert_eq!(name_of(&mut world, 7).unwrap(), "s0");
    }
}

#[test]
fn a_name_that_two_servers_with_good_keys_bear_means_neither() {
    let mut world = World::with_volume(7);
    let backup = world.manager.copy();
    use_a_name_again(&mut world);
    world.start_manager_on(backup, Provenance::Backup);
    // Earlier releases signed no removal.
    (world.servers.iter_mut()).for_each(|it| it.revocations = Default::default());
    world.run_until(|world| world.resume(false).is_ok());

    let (who, force) = ("s0".into(), false);
    let revoked = world.admin(AdminRequest::Revoke { who, force });
    assert_eq!(revoked, Err(RefusalKind::NotFound));

    let (old, new, domain) = (name_of(&mut world, 7).unwrap(), "s0".into(), None);
    (world.admin(AdminRequest::Rename { old, new, domain })).unwrap();
    world.run(5 * SECOND);
    let named = world.server_views().into_iter().find(|it| it.name == "s0");
    assert_eq!(named.unwrap().domain, "rack-7");
}

#[test]
fn a_restore_ends_after_a_rotation_of_all_keys() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    for index in 0..6 {
        let new = format!("s{index} again");
        world.kill(index);
        change_key(&mut world, &format!("s{index}"), &new);
        world.servers[index].key = key(&new);
        world.start(index);
        world.run(SECOND);
        world.wait_ok();
    }
    change_key(&mut world, "b", "b again");
    world.run(5 * SECOND);

    world.start_manager_on(backup, Provenance::Backup);
    world.vouch_for("manager");
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

fn come_back_with_a_new_key(world: &mut World, index: usize) {
    let new = format!("s{index} again");
    world.kill(index);
    change_key(world, &format!("s{index}"), &new);
    world.servers[index].key = key(&new);
    world.start(index);
    world.run(SECOND);
}

#[test]
fn a_server_that_has_returned_from_its_revocation_is_not_revoked_again() {
    for provenance in [Provenance::Backup, Provenance::Snapshot] {
        let mut world = World::with_volume(6);
        let (who, force) = ("s0".into(), false);
        world.admin(AdminRequest::Revoke { who, force }).unwrap();
        world.run(5 * SECOND);
        let backup = world.manager.copy();
        come_back_with_a_new_key(&mut world, 0);
        world.admin(crate::membership::cancel(0)).unwrap();
        world.wait_ok();

        world.start_manager_on(backup, provenance);
        world.run(20 * SECOND);
        world.resume(false).unwrap();
        assert_eq!(name_of(&mut world, 0).unwrap(), "s0");
        world.wait_ok();
    }
}

#[test]
fn a_server_that_is_only_revoked_keeps_the_last_column_of_a_write() {
    for is_by_recovery in [false, true] {
        let mut world = World::with_volume(6);
        let backup = world.manager.copy();
        if is_by_recovery {
            come_back_with_a_new_key(&mut world, 1);
            world.wait_ok();
        }
        world.commit(A, "v");
        world.wait_ok();
        world.servers[2].is_deaf = true;
        world.write(A, "v", MIB, MIB, 2).unwrap();
        world.kill_host(A);
        (0..2).for_each(|index| world.kill(index));
        world.servers[2].is_deaf = false;

        if is_by_recovery {
            // A group's record gives a new key only once the old one is known as revoked.
            let groups = world.manager.groups().map(|it| it.signed().clone());
            let report = HeartbeatReport {
                shown: groups.map(SignedRecord::Group).collect(),
                ..Default::default()
            };
            world.start_manager_on(backup, Provenance::Backup);
            _ = world.call("s0", Request::Heartbeat(report.into()));
            world.run_until(|world| world.resume(true).is_ok());
        }
        world.add_server("rack-0");
        world.admin(crate::membership::remove(0, true)).unwrap();
        world.run(10 * SECOND);
        world.add_server("rack-1");
        if !is_by_recovery {
            let (who, force) = ("s1".into(), true);
            world.admin(AdminRequest::Revoke { who, force }).unwrap();
        }
        world.run(2 * GRACE);

        let id = world
            .server_views()
            .iter()
            .find(|it| it.name == "s1")
            .unwrap()
            .id;
        let is_s1 = |(_, seat): (_, &Seat)| seat.endpoint.server == id;
        assert!(
            (world.manager.groups()).all(|it| it.sources().any(is_s1) || !it.signers().any(is_s1)),
            "a promise is broken: Lost: a member that nobody has given up is dropped with its copy"
        );

        match is_by_recovery {
            true => world.start(1),
            false => come_back_with_a_new_key(&mut world, 1),
        }
        world.run_until(|it| it.attach(B, "v", true).is_ok());
        world.open(B, "v");
        assert_eq!(world.read(B, "v", MIB), Ok(2));
    }
}

/// A drain of s0 that cannot end while its joiner, s6, stores nothing.
fn world_in_a_move() -> World {
    let mut world = World::with_volume(6);
    world.commit(A, "v");
    begin_drain(&mut world, stores_nothing);
    world
}

#[test]
fn a_new_key_gets_its_seats_while_a_member_is_being_replaced() {
    for index in [1, 6] {
        let mut world = world_in_a_move();
        come_back_with_a_new_key(&mut world, index);
        world.run(5 * SECOND);
        let new = world.servers[index].key.public();
        assert!(
            (world.manager.groups()).all(|it| it.position_of(&new).is_some()),
            "a promise is broken: Stuck: a seat keeps its old key"
        );
        let joiner = &mut world.servers[6];
        joiner.disk.limit(joiner.usage.slots);
        world.wait_ok();
        world.kill(3);
        assert_eq!(world.read(A, "v", 0), Ok(1));
    }
}

#[test]
fn a_revoked_key_loses_its_seats_during_a_replacement_and_its_server_only_once_given_up() {
    let mut world = world_in_a_move();
    world.add_server("rack-1");
    let (who, force) = ("s1".into(), true);
    world.admin(AdminRequest::Revoke { who, force }).unwrap();
    world.run(5 * SECOND);
    let old = world.servers[1].key.public();
    assert!((world.manager.groups()).all(|it| it.position_of(&old).is_none()));
    assert!(world.group_of("v").contains(&1));

    let notes = world.status().notes;
    let advises = |it: &String| it.contains("`stonework server remove s1 --force`");
    assert!(notes.iter().any(advises), "{notes:?}");
    world.admin(crate::membership::remove(1, true)).unwrap();
    world.run_until(|it| it.manager.groups().all(|it| it.abandoned.len() == 2));
    assert!(!world.group_of("v").contains(&1));
}

fn find(world: &mut World, caller: &str, volume: &str) -> Attachment {
    let volume = volume.into();
    match world.call(caller, Request::Node(NodeRequest::Find { volume })) {
        Ok(Reply::Attachment(found)) => found.attachment,
        answer => panic!("the node lacks its volume: {answer:?}"),
    }
}

#[test]
fn a_node_with_a_new_key_keeps_its_volumes_if_it_calls_before_the_servers() {
    call_once_with_a_new_key(&["old", "new"]);
    call_once_with_a_new_key(&["old"]);
}

/// Only the first of the volumes is attached in the back-up.
fn call_once_with_a_new_key(volumes: &[&str]) {
    let mut world = World::new(6);
    let (name, key, role) = ("c".into(), key("c").public(), Role::Client);
    (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    for volume in volumes {
        world.create(volume, MIB).unwrap();
    }
    world.admin(attach("old", "c", false)).unwrap();
    let backup = world.manager.copy();
    change_key(&mut world, "c", "c again");
    for volume in &volumes[1..] {
        world.admin(attach(volume, "c", false)).unwrap();
    }
    world.run(5 * SECOND);
    let claims = Vec::from_iter(volumes.iter().map(|it| find(&mut world, "c again", it)));

    world.start_manager_on(backup, Provenance::Backup);
    world.hold_heartbeats(3 * SECOND);
    world.run(2 * SECOND);
    let claim = NodeRequest::Claim(claims.clone());
    _ = world.call("c again", Request::Node(claim));
    world.run(5 * SECOND);
    world.resume(false).unwrap();

    for (volume, claim) in volumes.iter().zip(claims) {
        assert_eq!(find(&mut world, "c again", volume).id, claim.id);
        assert_eq!(world.view(volume).attachments[0].node, "c");
    }
}

#[test]
fn a_sharers_revocation_is_confirmed_only_once_its_grant_is_void() {
    let mut world = World::new(6);
    world.create("v", 4 * MIB).unwrap();
    world.share(A, "v");
    world.share(B, "v");
    let (offset, data) = (0, vec![1; 4096].into());
    let write = world.request(B, "v", stonework_volume::Request::Write { offset, data });
    world.wait_for(write).unwrap();
    let grant = world.find(B, "v").unwrap().credentials.grant.unwrap();

    // The servers hear of the revocation, but store no proposal.
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    let (who, force) = ("b".into(), false);
    world.admin(AdminRequest::Revoke { who, force }).unwrap();
    world.run(5 * SECOND);
    let check = AdminRequest::CheckRevocation(key("b").public());
    assert!(world.record("v").honours(grant.claim()));
    assert_eq!(world.admin(check.clone()), Err(RefusalKind::Unconfirmed));

    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.run_until(|world| world.admin(check.clone()).is_ok());
    assert!(!world.record("v").honours(grant.claim()));
}

#[test]
fn a_change_of_key_voids_no_other_nodes_grant() {
    let mut world = World::with_volume(6);
    world.snap("v@a");
    let id = world.open_snapshot(B, "v@a");
    world.hosts[B].is_cut_off = true;
    change_key(&mut world, "a", "a again");
    world.run(5 * SECOND);

    let (offset, length) = (0, 4096);
    let read = world.request_of_snapshot(B, id, stonework_volume::Request::Read { offset, length });
    let Ok(stonework_volume::Reply::Read { data, .. }) = world.wait_for(read) else {
        panic!()
    };
    assert_eq!(data.into_bytes()[0], 1);
}
