//! Roles, tokens, late requests, scrubs and suspects.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{Health, Invitation, Purpose, RefusalKind, Role, TokenSecret, Traffic};
use stonework_map::{Accusation, Misbehaviour, ServerId, Suspect};

use crate::world::*;

fn delete() -> AdminRequest {
    AdminRequest::DeleteVolume {
        name: "v".into(),
        force: true,
    }
}

fn invite(world: &mut World, name: &str, role: Role) -> Request {
    let secret = TokenSecret([1; 16]);
    let invitation = Invitation {
        name: name.into(),
        purpose: Purpose::Node(role),
        hash: secret.hash(),
        lifetime_seconds: 60,
    };
    world.admin(AdminRequest::Invite(invitation)).unwrap();
    Request::Join {
        name: name.into(),
        secret,
    }
}

#[test]
fn a_key_may_ask_only_what_its_role_allows() {
    let mut world = World::with_volume(6);
    let requests = [
        ("manager", Request::Admin(AdminRequest::ListServers)),
        ("a", Request::Node(NodeRequest::Find { volume: "v".into() })),
        ("s0", Request::Heartbeat(Box::default())),
    ];
    for (owner, request) in requests {
        for caller in ["manager", "a", "s0", "stranger"]
            .into_iter()
            .filter(|&it| it != owner)
        {
            assert_eq!(
                world.call(caller, request.clone()),
                Err(RefusalKind::Unauthorized)
            );
        }
    }
}

#[test]
fn bad_names_and_sizes_are_refused() {
    let mut world = World::new(6);
    for (name, size_bytes) in [
        ("", MIB),
        ("a b", MIB),
        ("recovered-1", MIB),
        ("v", 0),
        ("v", 4097),
        ("v", 1 << 54),
    ] {
        assert_eq!(world.create(name, size_bytes), Err(RefusalKind::Invalid));
    }
    world.create("v", 1 << 53).unwrap();
    assert_eq!(world.create("v", MIB), Err(RefusalKind::Exists));
    let shrink = AdminRequest::ResizeVolume {
        name: "v".into(),
        size_bytes: MIB,
        force: true,
    };
    assert_eq!(world.admin(shrink), Err(RefusalKind::Invalid));
}

#[test]
fn a_late_or_repeated_delete_spares_the_next_volume_of_that_name() {
    let mut world = World::with_volume(6);
    let [late, repeated] = [(); 2].map(|()| world.stamped(delete()));
    let first = world.call("manager", repeated.clone()).unwrap();
    world.restart_manager();
    world.create("v", MIB).unwrap();

    assert_eq!(world.call("manager", repeated), Ok(first));
    assert_eq!(world.call("manager", late), Err(RefusalKind::Overtaken));
    assert_eq!(world.view("v").size_bytes, MIB);
}

#[test]
fn a_repeated_takeover_does_not_take_the_volume_back() {
    let mut world = World::with_volume(6);
    let takeover = world.stamped(attach("v", "b", true));
    world.call("manager", takeover.clone()).unwrap();
    world.attach(A, "v", true).unwrap();
    world.call("manager", takeover).unwrap();
    assert_eq!(world.view("v").attachments[0].node, "a");
}

#[test]
fn a_change_outlasts_restarts_of_the_manager_and_changes_to_other_things() {
    let mut world = World::with_volume(6);
    let late = world.stamped(delete());
    world.restart_manager();
    world.create("w", MIB).unwrap();
    world.restart_manager();
    world.call("manager", late).unwrap();
}

#[test]
fn a_late_delete_is_refused_though_an_old_copy_has_set_the_count_back() {
    let mut world = World::with_volume(6);
    let copy = world.manager.copy();
    world
        .admin(AdminRequest::SetRebuildRate {
            bytes_per_second: None,
        })
        .unwrap();
    let late = world.stamped(delete());
    world.start_manager_on(copy, Provenance::Snapshot);
    assert_eq!(world.call("manager", late), Err(RefusalKind::Overtaken));
}

#[test]
fn a_late_resume_does_not_end_a_later_recovery() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    world.start_manager_on(backup.clone(), Provenance::Backup);
    let late = world.stamped(AdminRequest::Resume { force: true });
    world.start_manager_on(backup, Provenance::Backup);
    assert!(world.call("manager", late).is_err());
}

#[test]
fn a_token_admits_one_key_before_it_expires() {
    let mut world = World::new(6);
    let join = invite(&mut world, "c", Role::Client);
    world.call("c", join.clone()).unwrap();
    world.call("c", join.clone()).unwrap();
    assert_eq!(world.call("thief", join), Err(RefusalKind::Unauthorized));

    let join = invite(&mut world, "d", Role::Client);
    world.run(61 * SECOND);
    assert_eq!(world.call("d", join), Err(RefusalKind::Unauthorized));
}

#[test]
fn a_restore_voids_tokens_and_the_admins_that_have_joined() {
    let mut world = World::with_volume(6);
    let join = invite(&mut world, "second", Role::Admin);
    world.call("second", join).unwrap();
    let join = invite(&mut world, "c", Role::Client);
    world.start_manager_on(world.manager.copy(), Provenance::Backup);

    let list = Request::Admin(AdminRequest::ListServers);
    assert_eq!(
        world.call("second", list.clone()),
        Err(RefusalKind::Unauthorized)
    );
    world.run_until(|world| world.admin(AdminRequest::Resume { force: false }).is_ok());
    assert_eq!(world.call("second", list), Err(RefusalKind::Unauthorized));
    assert_eq!(world.call("c", join), Err(RefusalKind::Unauthorized));
}

#[test]
fn a_revoked_host_is_fenced_and_that_is_confirmed_by_four_of_six() {
    let mut world = World::with_volume(6);
    (0..3).for_each(|index| world.kill(index));
    world
        .admin(AdminRequest::Revoke {
            who: "a".into(),
            force: false,
        })
        .unwrap();
    let check = AdminRequest::CheckRevocation(key("a").public());
    world.run(5 * SECOND);
    assert_eq!(world.admin(check.clone()), Err(RefusalKind::Unconfirmed));
    world.start(0);
    world.run(SECOND);
    world.admin(check).unwrap();
    assert!(world.view("v").fence_holds && world.view("v").attachments.is_empty());
}

#[test]
fn an_ephemeral_client_is_removed_with_its_attachment_when_it_is_gone() {
    let mut world = World::new(6);
    world
        .admin(AdminRequest::AddNode {
            name: "e".into(),
            key: key("e").public(),
            role: Role::Ephemeral,
        })
        .unwrap();
    world.create("v", MIB).unwrap();
    world.admin(attach("v", "e", false)).unwrap();
    world.run_until(|world| world.view("v").attachments.is_empty());
}

#[test]
fn a_scrub_reaches_each_server_once_also_one_that_was_down() {
    let mut world = World::with_volume(6);
    world.kill(0);
    let Ok(Reply::Number(number)) = world.admin(AdminRequest::StartScrub) else {
        panic!()
    };
    world.run(SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!(
        (scrub.number, scrub.finished, scrub.damaged, scrub.down),
        (number, 5, 5, vec!["s0".into()])
    );

    world.restart_manager();
    world.start(0);
    world.run(5 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.damaged), (6, 6));
}

#[test]
fn accusations_are_shown_and_move_nothing() {
    let mut world = World::with_volume(7);
    let before = world.record("v");
    let accusation = Accusation {
        suspect: Suspect::Server(ServerId(1)),
        misbehaviour: Misbehaviour::FalseFragment,
    };
    for host in ["a", "b"] {
        world
            .call(host, Request::Node(NodeRequest::Accuse(vec![accusation])))
            .unwrap();
    }
    world.run(10 * SECOND);
    let status = world.status();
    assert_eq!(
        (
            status.suspects[0].name.as_str(),
            status.suspects[0].accuser_count,
            status.health
        ),
        ("s0", 2, Health::Ok)
    );
    assert_eq!(world.record("v"), before);
}

#[test]
fn a_volume_is_unavailable_while_a_request_hangs_at_its_gateway() {
    let mut world = World::with_volume(6);
    let traffic = Traffic {
        span_ms: 1000,
        oldest_request_ms: 20_000,
        ..Traffic::default()
    };
    world
        .call("a", Request::Node(NodeRequest::Traffic(traffic.into())))
        .unwrap();
    assert_eq!(world.status().volumes_unavailable_count, 1);
    world.run(5 * SECOND);
    assert_eq!(world.status().health, Health::Ok);
}
