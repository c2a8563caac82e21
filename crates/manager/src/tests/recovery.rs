//! A manager that starts on an old copy of its rows.

use std::ops::Range;
use std::time::Duration;

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request, Response};
use stonework_control::{
    AttachmentProof, Health, HeartbeatReport, Invitation, Purpose, RefusalKind, Role,
    SignedOpenAttachment, SignedRecord, TokenSecret,
};
use stonework_map::{Access, Group, GroupId, NodeKey, ServerId, Signed, Volume, VolumeId};

use super::deletions::{NEW_SERVERS, OLD_SERVERS, create_v, lose_the_new_v, sign_deletion_for};
use super::world::{GIB, GRACE, HOLDER_GRACE, SECOND, World, key, manager_key, new_rows};
use crate::registry::TERM_SPAN;

/// Resumes, and confirms every name as it stands.
pub fn resume(world: &mut World, force: bool) -> Response {
    let response = resume_without_confirming(world, force)?;
    confirm_names(world);
    Ok(response)
}

pub fn confirm_names(world: &mut World) {
    for (name, id) in world.manager.registry().volume_names().clone() {
        world.admin(AdminRequest::ConfirmName { name, id }).unwrap();
    }
}

pub fn resume_without_confirming(world: &mut World, force: bool) -> Response {
    world.run(5 * SECOND);
    if force {
        world.vouch_for("admin");
    }
    world.admin(AdminRequest::Resume { force })
}

pub fn open(world: &mut World, node: &str) -> Result<SignedOpenAttachment, RefusalKind> {
    match world.node(
        node,
        NodeRequest::Open {
            volume: "v".into(),
            seen_revision: u64::MAX,
        },
    ) {
        Ok(Reply::OpenAttachment(opened)) => Ok(*opened),
        other => Err(other.unwrap_err().kind),
    }
}

pub fn prove_attachment(world: &mut World, node: &str, opened: &SignedOpenAttachment) -> Response {
    let SignedOpenAttachment { volume, grant, .. } = opened.clone();
    let proof = AttachmentProof {
        role: Role::Gateway,
        volume,
        grant,
    };
    world.node(node, NodeRequest::ProveAttachment(Box::new(proof)))
}

pub fn change_key(world: &mut World, name: &str, new: &str) -> Response {
    let name = name.to_owned();
    let secret = TokenSecret([1; 16]);
    let token = Invitation {
        name: name.clone(),
        purpose: Purpose::NewKey,
        hash: secret.hash(),
        lifetime_seconds: 60,
    };
    world.admin(AdminRequest::Invite(token)).unwrap();
    world.call(new, Request::Join { name, secret })
}

fn grow(world: &mut World) {
    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * GIB,
            force: false,
        })
        .unwrap();
    world.run(3 * SECOND);
}

pub fn pause_servers(world: &mut World, paused: bool) {
    world
        .servers
        .iter_mut()
        .for_each(|server| server.paused = paused);
}

pub fn pause_all_but(world: &mut World, running: Range<usize>) {
    for (index, server) in world.servers.iter_mut().enumerate() {
        server.paused = !running.contains(&index);
    }
}

/// Plays `since`, and then recovers from a copy that was made before it.
pub fn forget<T>(world: &mut World, since: impl FnOnce(&mut World) -> T) -> T {
    let copy = world.copy_rows();
    let outcome = since(world);
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    assert!(is_recovering(world));
    resume(world, false).unwrap();
    outcome
}

pub fn is_fenced(world: &World, opened: &SignedOpenAttachment) -> bool {
    let grant = opened.grant.claim();
    world.volume().fence(grant.access) > grant.generation
}

pub fn is_recovering(world: &World) -> bool {
    world.manager.registry().meta.is_recovering
}

/// N1421. The servers wait 6 s for a leader that hangs, and then need some rounds of reports. The
/// old leader's last sign of life may have come a fifth of `takeover` before it hung.
#[test]
fn a_leader_that_takes_over_quickly_holds_requests_until_the_servers_have_left_the_old_one() {
    for takeover in [1, 2, 3, 4, 5].map(|seconds| seconds * SECOND) {
        let mut world = World::with_volume(6);
        world.attach("a", Access::Exclusive, false).unwrap();
        pause_servers(&mut world, true);
        world.restart_manager(SECOND);
        world.manager.allow_for_takeover(takeover);

        let (volume, seen_revision) = ("v".into(), u64::MAX);
        let open = NodeRequest::Open {
            volume,
            seen_revision,
        };
        let link = world.send("a", Request::Node(open));
        world.run(7 * SECOND - takeover * 4 / 5);
        assert_eq!(world.answer(link), None, "{takeover:?}");

        pause_servers(&mut world, false);
        world.run(SECOND);
        assert!(matches!(world.answer(link), Some(Ok(_))), "{takeover:?}");
    }
}

/// A caller that knows several managers waits 5 s for a response, and then asks again on a new link.
#[test]
fn a_request_that_such_a_leader_holds_too_long_has_no_effect_and_can_be_repeated() {
    let mut world = World::with_volume(6);
    pause_servers(&mut world, true);
    world.restart_manager(SECOND);
    world.manager.allow_for_takeover(SECOND);
    let resize = |size_bytes| {
        Request::Admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes,
            force: false,
        })
    };

    let abandoned = world.send("admin", resize(16 * GIB));
    world.run(5 * SECOND);
    assert_eq!(world.answer(abandoned), None);
    (world.manager).handle_link_down(abandoned, key("admin"), world.now);
    let link = world.send("admin", resize(8 * GIB));
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert!(matches!(world.answer(link), Some(Ok(_))));
    assert_eq!(world.volume().size_bytes, 8 * GIB);
}

#[test]
fn groups_that_have_moved_to_unknown_servers_are_found_and_nothing_is_signed_meanwhile() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    (6..12).for_each(|index| world.add_server(&format!("rack-{index}")));
    (0..6).for_each(|index| drop(world.drain(index).unwrap()));
    world.run(10 * GRACE);
    (0..6).for_each(|index| world.kill(index));
    world.create("w", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let records = |world: &World| {
        world
            .manager
            .registry()
            .groups
            .values()
            .map(|it| it.record.clone())
            .collect::<Vec<_>>()
    };
    let before = records(&world);

    world.servers[7].port += 1;
    world.restart_manager_on(copy);
    world.run(2 * GRACE);
    assert!(is_recovering(&world) && world.status().health != Health::Ok);
    assert_eq!(records(&world), before);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    let status = world.status();
    assert_eq!((status.health, status.volumes), (Health::Ok, 2));
    assert!(
        world
            .manager
            .registry()
            .all_groups()
            .flat_map(|it| it.shards())
            .any(|it| it.endpoint.address == "host-8:1")
    );
}

#[test]
fn a_change_that_signs_no_record_is_missed_too() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world
        .admin(AdminRequest::RemoveNode {
            name: "c".into(),
            force: false,
            revoke: false,
        })
        .unwrap();
    world.run(3 * SECOND);
    world.restart_manager(SECOND);
    world.run(3 * SECOND);
    assert!(!is_recovering(&world));
    world.restart_manager_on(copy);
    assert_eq!(
        world
            .attach("c", Access::Exclusive, false)
            .unwrap_err()
            .kind,
        RefusalKind::Unavailable
    );
}

#[test]
fn what_no_server_heard_of_is_leapt_over() {
    let mut world = World::with_volume(7);
    world.attach("a", Access::Exclusive, false).unwrap();
    open(&mut world, "a").unwrap();
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    world
        .servers
        .iter_mut()
        .for_each(|server| server.paused = true);
    world.run(2 * SECOND);
    let unheard = (0..5)
        .map(|_| open(&mut world, "a").unwrap())
        .last()
        .unwrap();
    let Ok(Reply::Volume(lost)) = world.create("lost", "4+2", GIB) else {
        panic!()
    };

    world.restart_manager_on(copy);
    world
        .servers
        .iter_mut()
        .for_each(|server| server.paused = false);
    resume(&mut world, false).unwrap();
    // A revision that moves no fence must not use the leap up.
    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * GIB,
            force: false,
        })
        .unwrap();
    let next = open(&mut world, "a").unwrap();
    assert!(next.volume.claim().revision > unheard.volume.claim().revision);
    assert!(next.grant.claim().generation > unheard.grant.claim().generation);
    assert!(next.grant.claim().id > unheard.grant.claim().id);
    assert_eq!(
        open(&mut world, "a").unwrap().grant.claim().generation.0,
        next.grant.claim().generation.0 + 1
    );
    let Ok(Reply::Volume(new)) = world.create("new", "4+2", GIB) else {
        panic!()
    };
    assert!(
        new.id > lost.id
            && new
                .groups
                .iter()
                .all(|id| !lost.groups.contains(id) || id.0 <= 16)
    );
    world.drain(0).unwrap();
    world.run(GRACE);
    assert!(
        world
            .manager
            .registry()
            .all_groups()
            .all(|group| group.epoch.0 == 1 || group.epoch.0 > 1000)
    );
}

#[test]
fn only_a_grant_that_is_still_good_brings_an_attachment_back_and_only_for_its_holder() {
    let mut world = World::with_volume(6);
    world.attach("a", Access::Exclusive, false).unwrap();
    let fenced = open(&mut world, "a").unwrap();
    let copy = world.copy_rows();
    world.attach("b", Access::Exclusive, true).unwrap();
    let holder = open(&mut world, "b").unwrap();
    world.run(3 * SECOND);

    world.restart_manager_on(copy);
    resume(&mut world, false).unwrap();
    assert_eq!(open(&mut world, "a"), Err(RefusalKind::NotAttached));
    assert!(
        prove_attachment(&mut world, "a", &fenced).is_err()
            && prove_attachment(&mut world, "c", &holder).is_err()
    );
    let refresh = NodeRequest::Refresh {
        attachment: holder.attachment.id,
        grant: holder.grant.claim().id,
        revision: 3,
    };
    assert_eq!(
        world.node("b", refresh.clone()).unwrap_err().kind,
        RefusalKind::Forgotten
    );
    prove_attachment(&mut world, "b", &holder).unwrap();
    // The groups' records have been signed anew, and differ in nothing but their revisions.
    let mut renewed = holder.clone();
    for group in &mut renewed.groups {
        let old = group.claim().clone();
        let revision = world.manager.registry().group(old.id).revision;
        renewed.attachment.revision += revision - old.revision;
        *group = Signed::new(Group { revision, ..old }, &manager_key());
    }
    assert_eq!(
        world.node("b", refresh),
        Ok(Reply::OpenAttachment(Box::new(renewed)))
    );

    world
        .admin(AdminRequest::Detach {
            volume: "v".into(),
            node: None,
        })
        .unwrap();
    assert_eq!(
        prove_attachment(&mut world, "b", &holder).unwrap_err().kind,
        RefusalKind::NotAttached
    );
}

#[test]
fn neither_a_forged_record_nor_an_old_one_starts_a_recovery() {
    let mut world = World::with_volume(6);
    let old = world.manager.registry().volumes[&world.volume().id]
        .record
        .clone();
    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * GIB,
            force: false,
        })
        .unwrap();
    let forged = Volume {
        revision: u64::MAX,
        deleted: true,
        ..old.claim().clone()
    };
    for record in [old, Signed::new(forged, &NodeKey::from_seed([9; 32]))] {
        let report = HeartbeatReport {
            address: "host:1".into(),
            newest: vec![SignedRecord::Volume(record)],
            ..HeartbeatReport::default()
        };
        assert!(
            world
                .call("unknown", Request::Heartbeat(Box::new(report)))
                .is_err()
        );
    }
    assert!(!is_recovering(&world) && !world.volume().deleted);
    assert!(
        world
            .manager
            .registry()
            .check_registered(&key("unknown"))
            .is_err()
    );
}

#[test]
fn a_server_that_withholds_its_records_can_only_delay_a_recovery() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    world.kill(2);
    let refusal = resume(&mut world, false).unwrap_err();
    assert!(refusal.message.contains("s2") && refusal.hint.unwrap().contains("enough others"));
    world.restart_manager(SECOND);
    assert!(is_recovering(&world));
    resume(&mut world, true).unwrap();
    world.start(2);
    world.run(10 * SECOND);
    let status = world.status();
    assert_eq!(
        (status.health, status.volumes, is_recovering(&world)),
        (Health::Ok, 2, false)
    );
}

#[test]
fn an_ephemeral_client_that_has_left_is_not_fenced_off_from_an_old_copy() {
    let mut world = World::with_volume(6);
    world
        .admin(AdminRequest::AddNode {
            name: "import".into(),
            key: key("import"),
            role: Role::Ephemeral,
        })
        .unwrap();
    world.attach("import", Access::Exclusive, false).unwrap();
    let visit = open(&mut world, "import").unwrap();
    let copy = world.copy_rows();
    grow(&mut world);

    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    world.run(GRACE);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    assert_eq!(
        (world.volume().size_bytes, is_fenced(&world, &visit)),
        (8 * GIB, false)
    );
    world.run(GRACE);
    assert!(is_fenced(&world, &visit));
}

#[test]
fn nothing_revises_a_volume_whose_servers_have_not_answered() {
    let mut world = World::with_volume(6);
    world
        .admin(AdminRequest::AddNode {
            name: "export".into(),
            key: key("export"),
            role: Role::Ephemeral,
        })
        .unwrap();
    world.attach("export", Access::ReadOnly, false).unwrap();
    world
        .admin(AdminRequest::AttachStandby {
            volume: "v".into(),
            node: "b".into(),
            force: false,
        })
        .unwrap();
    let standby = open(&mut world, "b").unwrap();
    let copy = world.copy_rows();
    grow(&mut world);

    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    let answers = [
        world.node(
            "b",
            NodeRequest::TakeOver {
                attachment: standby.attachment.id,
                grant: standby.grant.claim().id,
            },
        ),
        change_key(&mut world, "b", "b2"),
        world.admin(AdminRequest::Revoke {
            who: "b".into(),
            force: false,
        }),
        world.admin(AdminRequest::RemoveNode {
            name: "b".into(),
            force: true,
            revoke: false,
        }),
    ];
    assert_eq!(
        answers.map(|answer| answer.err().map(|it| it.kind)),
        [Some(RefusalKind::Unavailable); 4]
    );
    world.run(GRACE);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert_eq!(world.volume().size_bytes, 8 * GIB);
}

#[test]
fn a_restore_does_not_bring_back_an_attachment_that_was_ended_unopened() {
    let mut world = World::with_volume(6);
    world.attach("a", Access::Exclusive, false).unwrap();
    forget(&mut world, |world| {
        world.attach("b", Access::Shared, true).unwrap()
    });
    assert_eq!(open(&mut world, "a"), Err(RefusalKind::NotAttached));
}

/// The manager is lost during the close that follows the detach of `a`.
#[test]
fn a_sharer_that_a_fence_has_spared_keeps_its_attachment_through_a_restore() {
    for is_in_back_up in [false, true] {
        let mut world = World::with_volume(6);
        let id = world.volume().id;
        world.stuck_volumes.insert(id);
        let mut copy = world.copy_rows();
        let [detached, staying] = ["a", "b"].map(|it| world.attach_and_open(it, Access::Shared));
        if is_in_back_up {
            copy = world.copy_rows();
        }
        world.detach("a");
        world.run(3 * SECOND);
        world.restart_manager_on(copy);
        world.run(3 * SECOND);

        prove_attachment(&mut world, "a", &detached).unwrap_err();
        prove_attachment(&mut world, "b", &staying).unwrap();
        resume(&mut world, false).unwrap();
        assert!(!world.manager.registry().is_closed(id));
        assert!(world.volume().spares(staying.grant.claim()));

        world.stuck_volumes.clear();
        world.run(2 * HOLDER_GRACE);
        let renewed = world.refresh("b", &staying).unwrap();
        assert!(!is_fenced(&world, &renewed));
    }
}

#[test]
fn a_change_of_key_invalidates_a_grant_that_was_given_after_the_back_up() {
    let mut world = World::with_volume(6);
    world.attach("a", Access::Shared, false).unwrap();
    let stolen = forget(&mut world, |world| open(world, "a").unwrap());
    change_key(&mut world, "a", "a2").unwrap();
    assert!(is_fenced(&world, &stolen));
}

#[test]
fn a_forgotten_holder_is_fenced_by_the_next_writer_or_by_being_detached() {
    for detaches in [false, true] {
        let mut world = World::with_volume(6);
        let holder = forget(&mut world, |world| {
            world.attach("a", Access::Exclusive, false).unwrap();
            open(world, "a").unwrap()
        });
        match detaches {
            true => world
                .admin(AdminRequest::Detach {
                    volume: "v".into(),
                    node: Some("a".into()),
                })
                .unwrap(),
            false => world.attach("b", Access::Shared, false).unwrap(),
        };
        assert!(is_fenced(&world, &holder) && prove_attachment(&mut world, "a", &holder).is_err());
    }
}

#[test]
fn detaching_a_forgotten_reader_leaves_the_holder_alone() {
    let mut world = World::with_volume(6);
    world.attach("a", Access::Exclusive, false).unwrap();
    let holder = open(&mut world, "a").unwrap();
    world.report_close("a", &holder);
    let reader = forget(&mut world, |world| {
        world.attach("b", Access::ReadOnly, false).unwrap();
        open(world, "b").unwrap()
    });
    world
        .admin(AdminRequest::Detach {
            volume: "v".into(),
            node: Some("b".into()),
        })
        .unwrap();
    assert!(is_fenced(&world, &reader) && !is_fenced(&world, &holder));
}

#[test]
fn no_order_of_showing_records_gives_a_server_an_older_key_back() {
    let mut world = World::with_volume(6);
    let groups: Vec<_> = world.manager.registry().all_groups().cloned().collect();
    // The first server changes its key, and then leaves one group. A liar shows those records
    // before the other group's.
    for (group, revision, server, name) in [
        (0, 20, 1, "new"),
        (0, 30, 7, "s6"),
        (1, 10, 1, "s0"),
        (1, 21, 1, "new"),
    ] {
        let mut group = Group {
            revision: 1000 + revision,
            ..groups[group].clone()
        };
        let shard = group
            .members
            .iter_mut()
            .find(|shard| shard.endpoint.server == ServerId(1))
            .unwrap();
        (shard.endpoint.server, shard.endpoint.key) = (ServerId(server), key(name));
        assert!(
            world
                .manager
                .learn_from_records([&SignedRecord::Group(Signed::new(group, &manager_key()))])
        );
    }
    assert!(
        world
            .manager
            .registry()
            .check_registered(&key("new"))
            .is_ok()
            && world
                .manager
                .registry()
                .check_registered(&key("s0"))
                .is_err()
    );
}

#[test]
fn a_recovering_manager_that_was_left_running_beside_the_real_one_hears_every_server_again() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    let first = world.swap_manager(None);
    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    assert!(is_recovering(&world) && world.manager.registry().unheard.is_empty());

    let second = world.swap_manager(Some(first));
    world.run(3 * SECOND);
    grow(&mut world);
    world.create("newest", "4+2", GIB).unwrap();
    world.run(3 * SECOND);

    world.swap_manager(Some(second));
    world
        .admin(AdminRequest::Resume { force: false })
        .unwrap_err();
    resume(&mut world, false).unwrap();
    assert_eq!(world.volume().size_bytes, 8 * GIB);
}

/// The recovering manager misses a report from each server, which gives that call up and goes to the
/// real manager. The reports arrive in the end, just before the admin's request.
fn resume_after_reports_that_were_given_up(silence: Duration) {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    let first = world.swap_manager(None);
    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    assert!(is_recovering(&world) && world.manager.registry().unheard.is_empty());
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let late: Vec<_> = (0..6)
        .map(|index| (world.servers[index].link.unwrap(), world.report_of(index)))
        .collect();

    let second = world.swap_manager(Some(first));
    pause_servers(&mut world, false);
    world.run(3 * SECOND);
    grow(&mut world);
    world.run(3 * SECOND);

    world.swap_manager(Some(second));
    pause_servers(&mut world, true);
    world.run(silence);
    for (index, (link, report)) in late.into_iter().enumerate() {
        let server = key(&format!("s{index}"));
        (world.manager).handle_request(link, server, report, world.now);
    }
    let resumed = world.admin(AdminRequest::Resume { force: false });
    assert!(
        resumed.is_err(),
        "it has resumed with a volume of {} GiB",
        world.volume().size_bytes / GIB
    );

    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    assert_eq!(world.volume().size_bytes, 8 * GIB);
}

/// N1284.
#[test]
fn a_recovery_does_not_end_on_reports_that_a_partition_has_held_up() {
    resume_after_reports_that_were_given_up(10 * SECOND);
}

#[test]
fn nor_on_reports_that_have_waited_for_a_paused_manager() {
    resume_after_reports_that_were_given_up(Duration::ZERO);
}

/// Whether `resume` succeeds, if one server's report takes `delay`, gets no response, and the admin
/// asks `wait` after its arrival. The other servers report all the time.
fn resumes_after_a_late_report(delay: Duration, wait: Duration) -> bool {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    world.servers[0].paused = true;
    while world.servers[0].waiting {
        world.run(Duration::from_nanos(1));
    }
    let (link, report) = (world.servers[0].link.unwrap(), world.report_of(0));
    world.run(delay);
    (world.manager).handle_request(link, key("s0"), report, world.now);
    world.run(wait);
    world.admin(AdminRequest::Resume { force: false }).is_ok()
}

#[test]
fn resume_counts_a_server_only_until_it_would_give_its_call_up() {
    for delay in (0..15).map(|it| it * SECOND / 2) {
        for wait in (0..8).map(|it| it * SECOND / 2) {
            let has_resumed = resumes_after_a_late_report(delay, wait);
            assert_eq!(has_resumed, delay + wait < 6 * SECOND, "{delay:?} {wait:?}");
        }
    }
}

/// Each server's link is reset, and the recovering manager does not hear of that. It resumes without
/// the record that the servers have taken since.
#[test]
fn a_manager_that_has_resumed_on_links_that_were_reset_signs_nothing_without_the_servers() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    world.create("w", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    let first = world.swap_manager(None);
    world.restart_manager_on(copy);
    world.run(3 * SECOND);
    let reset_at = world.now;

    let second = world.swap_manager(Some(first));
    world.run(3 * SECOND);
    grow(&mut world);
    for index in 0..8 {
        world.create(&format!("newer-{index}"), "4+2", GIB).unwrap();
    }
    world.run(3 * SECOND);
    world.swap_manager(Some(second));
    pause_servers(&mut world, true);
    // Real servers need only a moment for all that.
    world.now = reset_at + SECOND;
    world.admin(AdminRequest::Resume { force: false }).unwrap();
    confirm_names(&mut world);
    assert_eq!(world.volume().size_bytes, 4 * GIB);
    let attach = |world: &mut World| world.attach("a", Access::Exclusive, false).is_ok();
    for _ in 0..20 {
        assert!(!attach(&mut world));
        world.run(SECOND);
    }

    pause_servers(&mut world, false);
    let is_attached = (0..100).any(|_| {
        world.run(SECOND / 10);
        attach(&mut world)
    });
    assert!(is_attached);
    assert_eq!(world.volume().size_bytes, 8 * GIB);
}

#[test]
fn a_revoked_node_that_is_given_its_name_back_stays_revoked() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    let add = AdminRequest::AddNode {
        name: "d".into(),
        key: key("d"),
        role: Role::Gateway,
    };
    world.admin(add).unwrap();
    world.attach("d", Access::Exclusive, false).unwrap();
    let stolen = open(&mut world, "d").unwrap();
    let (who, force) = ("d".into(), false);
    world.admin(AdminRequest::Revoke { who, force }).unwrap();
    world.run(3 * SECOND);

    // The thief is quicker than the servers.
    world.restart_manager_on(copy);
    prove_attachment(&mut world, "d", &stolen).unwrap();
    world.run(3 * SECOND);
    let rename = AdminRequest::Rename {
        old: format!("recovered-node-{:.16}", key("d").to_string()),
        new: "d".into(),
        domain: None,
    };
    world.admin(rename).unwrap();
    assert!(!world.manager.registry().is_registered(&key("d")));
}

#[test]
fn no_volume_takes_a_name_that_a_recovery_needs() {
    let mut world = World::with_volume(6);
    let refusal = world.create("recovered-volume-9", "4+2", GIB).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Invalid);

    forget(&mut world, |world| world.create("w", "4+2", GIB).unwrap());
    forget(&mut world, |world| world.create("w", "4+2", GIB).unwrap());
    assert_eq!(world.manager.registry().volume_names().len(), 3);
}

/// The manager is cut off from the servers while `since` is played. It then starts on a copy that
/// was made before, which no server can tell from the newest.
fn forget_unnoticed<T>(world: &mut World, since: impl FnOnce(&mut World) -> T) -> T {
    pause_servers(world, true);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    let outcome = since(world);
    world.restart_manager_on(copy);
    pause_servers(world, false);
    world.run(SECOND);
    assert!(world.manager.registry().may_sign());
    outcome
}

#[test]
fn an_old_copy_that_no_server_can_tell_makes_no_second_holder_of_a_generation() {
    let mut world = World::with_volume(6);
    // From the second time on, the lost generation is itself the result of a leap.
    for _ in 0..3 {
        world.restart_manager(SECOND);
        world.run(SECOND);
        let lost = forget_unnoticed(&mut world, |world| {
            world.attach("a", Access::Exclusive, true).unwrap();
            open(world, "a").unwrap()
        });
        world.attach("b", Access::Exclusive, true).unwrap();
        let holder = open(&mut world, "b").unwrap();
        assert!(is_fenced(&world, &lost) && holder.grant.claim().id > lost.grant.claim().id);
        world.run(SECOND);
    }
}

#[test]
fn an_old_copy_that_no_server_can_tell_still_detaches_a_sharer_that_it_lacks() {
    let mut world = World::with_volume(6);
    let sharer = forget_unnoticed(&mut world, |world| {
        world.attach("a", Access::Shared, false).unwrap();
        open(world, "a").unwrap()
    });
    let detach = AdminRequest::Detach {
        volume: "v".into(),
        node: None,
    };
    world.admin(detach).unwrap();
    assert!(is_fenced(&world, &sharer));
}

#[test]
fn no_attachment_that_an_old_copy_has_hides_a_sharer_that_it_lacks() {
    let attach = |node: &str, access, force| AdminRequest::Attach {
        volume: "v".into(),
        node: node.into(),
        access,
        force,
    };
    let detach = || AdminRequest::Detach {
        volume: "v".into(),
        node: Some("a".into()),
    };
    let holder = |force| attach("b", Access::Exclusive, force);
    let mut unfenced = Vec::new();
    for (before, after) in [
        (None, vec![holder(true)]),
        (None, vec![holder(false), detach()]),
        (Some(holder(false)), vec![detach()]),
        (Some(holder(false)), vec![holder(true)]),
        (Some(attach("a", Access::ReadOnly, false)), vec![detach()]),
    ] {
        let mut world = World::with_volume(6);
        if let Some(request) = before.clone() {
            world.admin(request).unwrap();
        }
        let sharer = forget_unnoticed(&mut world, |world| {
            world.attach("a", Access::Shared, true).unwrap();
            open(world, "a").unwrap()
        });
        for request in after.clone() {
            world.admin(request).unwrap();
        }
        if !is_fenced(&world, &sharer) {
            unfenced.push((before, after));
        }
    }
    assert_eq!(unfenced, []);
}

#[test]
fn an_old_copy_is_noticed_however_much_it_has_signed_and_the_lost_growth_is_kept() {
    let mut world = World::with_volume(6);
    let lost = forget_unnoticed(&mut world, |world| {
        grow(world);
        world.manager.registry().volumes[&world.volume().id]
            .record
            .clone()
    });
    world.attach("a", Access::Exclusive, false).unwrap();
    (0..20).for_each(|_| drop(open(&mut world, "a").unwrap()));
    world.restart_manager(SECOND);
    world.run(SECOND);

    world
        .manager
        .learn_from_records([&SignedRecord::Volume(lost)]);
    assert!(is_recovering(&world));
    resume(&mut world, false).unwrap();
    world.run(SECOND);
    let id = world.volume().id;
    assert!(
        world
            .servers
            .iter()
            .all(|it| it.volumes[&id].size_bytes == 8 * GIB)
    );
}

#[test]
fn a_start_needs_the_promises_of_m_members_and_no_admin() {
    let mut world = World::with_volume(6);
    world.kill(0);
    world.servers[1].withholds_promise = true;
    world.servers[2].withholds_promise = true;
    world.restart_manager(SECOND);
    world.run(10 * SECOND);
    assert!(!world.manager.registry().may_sign());

    world.servers[2].withholds_promise = false;
    world.run(3 * SECOND);
    world.attach("a", Access::Exclusive, false).unwrap();
    open(&mut world, "a").unwrap();
}

/// Whether the server would be told to destroy its key.
fn is_told_of_removal(world: &World, server: &str) -> bool {
    let answer = world.manager.registry().check_registered(&key(server));
    answer.is_err_and(|refusal| refusal.kind == RefusalKind::Removed)
}

#[test]
fn a_server_that_was_added_again_to_an_old_copy_keeps_its_key_and_its_shards() {
    let mut world = World::new(5);
    let copy = world.copy_rows();
    world.add_server("rack-5");
    world.run(5 * SECOND);
    world.create("v", "4+2", GIB).unwrap();
    world.run(5 * SECOND);

    pause_servers(&mut world, true);
    world.restart_manager_on(copy);
    world.run(5 * SECOND);
    world.vouch_for("admin");
    let add = AdminRequest::AddServer {
        name: "s5".into(),
        key: key("s5"),
        domain: "rack-5".into(),
    };
    world.admin(add).unwrap();
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert!(!is_told_of_removal(&world, "s5"));

    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(world.status().health, Health::Ok);
}

#[test]
fn servers_that_a_second_new_cluster_has_numbered_otherwise_keep_their_keys() {
    let mut world = World::with_volume(6);
    pause_servers(&mut world, true);
    world.restart_manager_on(new_rows());
    let names = ["s5", "s4", "s3", "s2", "s1", "s0"];
    for name in names {
        let add = AdminRequest::AddServer {
            name: name.into(),
            key: key(name),
            domain: name.into(),
        };
        world.admin(add).unwrap();
    }
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    assert_eq!(names.map(|it| is_told_of_removal(&world, it)), [false; 6]);

    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(world.status().health, Health::Ok);
}

fn delete(world: &mut World) {
    let (name, force) = ("v".into(), false);
    world
        .admin(AdminRequest::DeleteVolume { name, force })
        .unwrap();
}

pub fn delete_by_force(world: &mut World) {
    let (name, force) = ("v".into(), true);
    world
        .admin(AdminRequest::DeleteVolume { name, force })
        .unwrap();
}

pub fn count_discarding(world: &World, id: VolumeId) -> usize {
    let records = world.servers.iter().filter_map(|it| it.volumes.get(&id));
    records.filter(|volume| volume.is_discarded()).count()
}

#[test]
fn a_volume_whose_deletion_is_undone_has_all_its_data() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    pause_all_but(&mut world, 0..2);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    delete(&mut world);
    world.run(10 * SECOND);
    assert!(world.servers[0].volumes[&id].keeps_data);

    world.restart_manager_on(copy);
    pause_all_but(&mut world, 2..6);
    world.run(SECOND);
    grow(&mut world);
    assert_eq!(count_discarding(&world, id), 0, "a live volume lacks data");
}

#[test]
fn a_deleted_volume_is_discarded_once_enough_members_have_heard_or_are_gone_for_good() {
    for is_gone in [false, true] {
        let mut world = World::with_volume(6);
        let id = world.volume().id;
        (0..2).for_each(|index| world.kill(index));
        delete(&mut world);
        world.run(SECOND);
        world.restart_manager(SECOND);
        world.run(10 * SECOND);
        assert_eq!(count_discarding(&world, id), 0);

        if is_gone {
            world.add_server("rack-6");
            world.remove(0, true).unwrap();
        } else {
            world.start(0);
        }
        world.run(2 * SECOND);
        assert!(count_discarding(&world, id) >= 4);
    }
}

#[test]
fn a_deleted_volume_is_discarded_once_its_deletion_is_durable_or_the_stores_are_stuck() {
    for is_stuck in [false, true] {
        let mut world = World::with_volume(6);
        let (id, revision) = (world.volume().id, world.volume().revision);
        world.run(SECOND);
        for server in &mut world.servers {
            server.syncs_only_through = Some(revision);
        }
        delete(&mut world);
        world.run(3 * SECOND);
        assert_eq!(count_discarding(&world, id), 0);

        for server in &mut world.servers {
            server.syncs_only_through.take_if(|_| !is_stuck);
            server.saves_deletions = is_stuck;
        }
        world.run(SECOND);
        assert_eq!(count_discarding(&world, id), 6);
    }
}

/// N520: a power cut would undo the deletion, and a manager on an old copy would then have a volume
/// without its data.
#[test]
fn a_deletion_that_stuck_servers_have_only_in_memory_discards_nothing() {
    let mut world = World::with_volume(6);
    let (id, revision) = (world.volume().id, world.volume().revision);
    world.run(SECOND);
    for (number, server) in world.servers.iter_mut().enumerate() {
        server.syncs_only_through = Some(revision);
        server.saves_deletions = number < 4;
    }
    delete(&mut world);
    world.run(60 * SECOND);
    assert_eq!(count_discarding(&world, id), 0);
}

#[test]
fn a_volume_that_another_history_has_kept_does_not_take_the_name_of_its_successor() {
    let (mut world, _, opened) = lose_the_new_v(|_| {}, create_v);
    let (copy, successor) = (world.copy_rows(), opened.volume.claim().id);
    sign_deletion_for(&mut world, 0..0);
    pause_all_but(&mut world, NEW_SERVERS);
    world.run(5 * SECOND);
    prove_attachment(&mut world, "a", &opened).unwrap();
    assert_eq!(world.volume().id, successor);
    let unheard = world.copy_rows();

    world.restart_manager_on(copy);
    pause_all_but(&mut world, OLD_SERVERS);
    resume(&mut world, false).unwrap();
    grow(&mut world);

    world.restart_manager_on(unheard);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    assert_eq!(world.volume().id, successor);
    assert_eq!(world.manager.registry().volume_names().len(), 2);
}

/// Of the servers that say that they have the deletion, the first lies, and forgets it.
#[test]
fn a_deletion_that_only_an_absent_server_has_heard_of_is_not_undone() {
    for (code, width, faults) in [("4+2", 6, 1), ("8+4", 12, 2)] {
        for heard in 0..=width {
            let mut world = World::new(width);
            world.create("v", code, GIB).unwrap();
            world.run(5 * SECOND);
            let id = world.volume().id;
            pause_all_but(&mut world, 0..heard);
            world.run(2 * SECOND);
            let copy = world.copy_rows();
            delete(&mut world);
            world.run(5 * SECOND);
            let deletion = world.manager.registry().volumes[&id].record.clone();
            let confirmation = world.admin(AdminRequest::CheckDeletion(id));
            if heard <= 3 * faults {
                assert_eq!(confirmation.unwrap_err().kind, RefusalKind::Unconfirmed);
                continue;
            }
            confirmation.unwrap();

            world.restart_manager_on(copy);
            pause_all_but(&mut world, heard..width);
            for liar in 0..faults {
                world.kill(liar);
                world.start(liar);
            }
            resume(&mut world, true).unwrap();
            world.run(5 * SECOND);
            let _ = world.attach("a", Access::Exclusive, false);
            let _ = open(&mut world, "a");

            world
                .manager
                .learn_from_records([&SignedRecord::Volume(deletion)]);
            assert!(is_recovering(&world) || world.manager.registry().volume(id).deleted);
            resume(&mut world, true).unwrap();
            assert!(
                world.manager.registry().volume(id).deleted,
                "a deleted volume is back"
            );
        }
    }
}

#[test]
fn a_deletion_that_is_lost_before_it_is_confirmed_is_never_confirmed() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    forget_unnoticed(&mut world, delete);
    world.run(5 * SECOND);
    let refusal = world.admin(AdminRequest::CheckDeletion(id)).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Overtaken);
}

#[test]
fn servers_that_were_removed_by_force_cannot_bring_back_a_volume_without_its_data() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    pause_all_but(&mut world, 0..2);
    world.run(5 * SECOND);
    let copy = world.copy_rows();
    delete(&mut world);
    for index in 2..5 {
        world.add_server(&format!("rack-{index}"));
        world.run(SECOND);
        world.remove(index, true).unwrap();
    }
    world.run(10 * SECOND);

    world.restart_manager_on(copy);
    pause_all_but(&mut world, 2..6);
    world.run(SECOND);
    grow(&mut world);
    assert_eq!(count_discarding(&world, id), 0, "a live volume lacks data");
}

/// The servers have synced more than the fence's revision, but in another history.
#[test]
fn a_fence_that_no_server_has_does_not_hold_while_the_manager_recovers() {
    let mut world = World::with_volume(6);
    world.attach("a", Access::Exclusive, false).unwrap();
    open(&mut world, "a").unwrap();
    world.run(SECOND);
    let detached = forget_unnoticed(&mut world, |world| {
        let (volume, node) = ("v".into(), None);
        world.admin(AdminRequest::Detach { volume, node }).unwrap();
        world.copy_rows()
    });
    world.run(3 * SECOND);

    world.restart_manager_on(detached);
    for _ in 0..30 {
        world.run(SECOND / 10);
        let (id, generation) = (world.volume().id, world.volume().generation);
        let is_fenced = world.servers[0].volumes[&id].generation == generation;
        assert!(is_fenced || !world.manager.views().volume(id).fence_holds);
    }
}

/// At 8+4, seven members confirm a fence, but it takes eight to sign the volume's record anew.
#[test]
fn a_fence_does_not_hold_while_the_volumes_record_is_held_back() {
    let mut world = World::new(12);
    world.create("v", "8+4", GIB).unwrap();
    world.run(5 * SECOND);
    let id = world.volume().id;
    let lost = forget_unnoticed(&mut world, |world| {
        grow(world);
        world.manager.registry().volumes[&id].record.clone()
    });
    world.attach("a", Access::Exclusive, false).unwrap();
    open(&mut world, "a").unwrap();
    world.run(SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let (volume, node) = ("v".into(), None);
    world.admin(AdminRequest::Detach { volume, node }).unwrap();

    world.restart_manager(SECOND);
    world
        .manager
        .learn_from_records([&SignedRecord::Volume(lost)]);
    pause_all_but(&mut world, 0..7);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    assert!(world.servers[0].volumes[&id].generation < world.volume().generation);
    assert!(!world.manager.views().volume(id).fence_holds);
}

/// Begins to move the shards of the first server to the seventh, and returns a group that moves.
fn begin_a_move(world: &mut World) -> Group {
    world.add_server("rack-0");
    world.servers[6].stuck = true;
    world.drain(0).unwrap();
    world.run(SECOND);
    let mut groups = world.manager.registry().all_groups();
    groups.find(|it| !it.sources.is_empty()).unwrap().clone()
}

#[test]
fn a_replaced_manager_that_still_runs_hands_out_no_lost_move() {
    let mut world = World::with_volume(6);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    let copy = world.copy_rows();
    let lost = begin_a_move(&mut world);
    world.kill(6);

    let replaced = world.swap_manager(None);
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world.run(3 * SECOND);
    assert!(world.manager.registry().may_sign());
    let known = world.manager.registry().group(lost.id).clone();

    // The new manager would sign the group's next record from the one that it knows.
    world.swap_manager(Some(replaced));
    world.run(3 * SECOND);
    assert!(is_recovering(&world));
    for server in &world.servers[..6] {
        assert_eq!(server.groups[&lost.id].0.epoch, known.epoch);
    }
}

#[test]
fn a_move_that_a_recovery_has_found_is_not_undone_by_the_record_of_another_lost_manager() {
    let mut world = World::with_volume(6);
    let before: Vec<_> = world.manager.registry().all_groups().cloned().collect();
    let moving = forget(&mut world, begin_a_move);
    world.run(SECOND);

    // That manager knew nothing of the move, and only a liar has had its record.
    let rival = Group {
        revision: moving.revision + TERM_SPAN,
        ..before.into_iter().find(|it| it.id == moving.id).unwrap()
    };
    let rival = SignedRecord::Group(Signed::new(rival, &manager_key()));
    world.manager.learn_from_records([&rival]);
    let group = world.manager.registry().group(moving.id);
    assert_eq!(group.members, moving.members, "a member is forgotten");
    assert_eq!(world.servers[1].groups[&moving.id].0, *group);
}

/// A known issue, which is the price of the rule that a recovering manager sends no records.
#[test]
#[should_panic(expected = "the server waits for the admin")]
fn a_server_with_an_empty_disk_learns_its_groups_while_the_manager_recovers() {
    let mut world = World::with_volume(6);
    let copy = world.copy_rows();
    grow(&mut world);
    world.restart_manager_on(copy);
    world.kill(0);
    world.start(0);
    world.run(GRACE);
    assert!(is_recovering(&world));
    let has_groups = !world.servers[0].groups.is_empty();
    assert!(has_groups, "the server waits for the admin");
}

/// The manager dies as it resumes, and the servers then take a lost record from a liar. It is not
/// their newest, so only a page of all their records shows it.
#[test]
fn a_server_that_has_not_heard_the_end_of_a_recovery_shows_its_records_again() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    let copy = world.copy_rows();
    let record = |world: &World| world.manager.registry().volumes[&id].record.clone();
    let old = record(&world);
    grow(&mut world);
    let lost = record(&world);
    world.create("newest", "4+2", GIB).unwrap();
    world.run(3 * SECOND);
    (world.servers.iter_mut()).for_each(|server| server.take(old.clone()));

    world.restart_manager_on(copy);
    world.run(5 * SECOND);
    pause_servers(&mut world, true);
    world.run(2 * SECOND);
    world.admin(AdminRequest::Resume { force: false }).unwrap();
    confirm_names(&mut world);

    world.restart_manager(SECOND);
    (world.servers.iter_mut()).for_each(|server| server.take(lost.clone()));
    pause_servers(&mut world, false);
    world.attach("a", Access::Exclusive, false).unwrap();
    open(&mut world, "a").unwrap();
    assert_eq!(world.volume().size_bytes, 8 * GIB);
}

#[test]
fn a_deletion_that_a_recovery_has_found_is_not_confirmed_while_another_lost_record_can_undo_it() {
    let mut world = World::with_volume(6);
    let live = world.volume().clone();
    (0..2).for_each(|index| world.kill(index));
    let copy = world.copy_rows();
    delete(&mut world);
    world.run(SECOND);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    let is_confirmed = world.admin(AdminRequest::CheckDeletion(live.id)).is_ok();

    let (id, revision) = (live.id, live.revision + TERM_SPAN);
    let rival = Signed::new(Volume { revision, ..live }, &manager_key());
    world
        .manager
        .learn_from_records([&SignedRecord::Volume(rival)]);
    assert!(!is_confirmed || world.manager.registry().volume(id).deleted);
}

/// N601: only a liar has had the lost record, and shows it when it likes.
#[test]
fn a_lost_record_that_turns_up_late_ends_no_attachment_that_was_made_since() {
    for access in [Access::ReadOnly, Access::Shared] {
        for is_restored in [false, true] {
            let mut world = World::with_volume(6);
            let id = world.volume().id;
            let lost = forget_unnoticed(&mut world, |world| {
                world.attach_and_open("a", Access::Exclusive);
                world.manager.registry().volumes[&id].record.clone()
            });
            if is_restored {
                forget(&mut world, |it| it.create("w", "4+2", GIB).unwrap());
            }
            world.attach("b", access, false).unwrap();
            world.run(3 * SECOND);
            let opened = open(&mut world, "b").unwrap();

            (world.manager).learn_from_records([&SignedRecord::Volume(lost)]);
            resume(&mut world, false).unwrap();
            world.run(2 * HOLDER_GRACE);
            let renewed = world.refresh("b", &opened).unwrap();
            assert!(!is_fenced(&world, &renewed));
        }
    }
}

#[test]
fn a_lost_deletion_that_turns_up_late_destroys_nothing_that_a_new_sharer_has_written() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    let lost = forget_unnoticed(&mut world, |world| {
        delete(world);
        world.manager.registry().volumes[&id].record.clone()
    });
    world.attach_and_open("b", Access::Shared);

    (world.manager).learn_from_records([&SignedRecord::Volume(lost)]);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(count_discarding(&world, id), 0);
}

/// N602: no member's report follows that could have the group signed anew.
#[test]
fn a_lost_group_that_turns_up_after_the_recovery_reaches_its_members() {
    let mut world = World::with_volume(6);
    let known = world.manager.registry().all_groups().last().unwrap();
    let lost = Group {
        id: GroupId(known.id.0 + 1),
        revision: world.manager.registry().meta.last_revision + 100,
        ..known.clone()
    };
    forget(&mut world, grow);
    world.run(5 * SECOND);

    let (id, lost) = (lost.id, Signed::new(lost, &manager_key()));
    (world.manager).learn_from_records([&SignedRecord::Group(lost)]);
    world.run(GRACE);
    assert!(world.servers.iter().all(|it| it.groups.contains_key(&id)));
    assert_eq!(world.status().health, Health::Ok);
}

/// The deletion of `v`, of which no server has heard, and which the manager has lost.
fn lose_deletion(world: &mut World) -> Signed<Volume> {
    let (id, copy) = (world.volume().id, world.copy_rows());
    pause_servers(world, true);
    world.run(2 * SECOND);
    let (name, force) = ("v".into(), true);
    world
        .admin(AdminRequest::DeleteVolume { name, force })
        .unwrap();
    let lost = world.manager.registry().volumes[&id].record.clone();
    world.restart_manager_on(copy);
    lost
}

/// N700: the holder never opens the volume again, so no later record is signed.
#[test]
fn a_lost_deletion_that_turns_up_late_destroys_nothing_that_the_holder_has_written_since() {
    for (servers, code, faults) in [(6, "4+2", 1), (12, "8+4", 2)] {
        for is_restored in [false, true] {
            let mut world = World::new(servers);
            world.create("v", code, GIB).unwrap();
            world.attach_and_open("a", Access::Exclusive);
            world.run(5 * SECOND);
            let (id, copy) = (world.volume().id, world.copy_rows());
            let lost = lose_deletion(&mut world);
            pause_servers(&mut world, false);
            world.run(GRACE);
            let refusal = world.admin(AdminRequest::CheckDeletion(id)).unwrap_err();
            assert_eq!(refusal.kind, RefusalKind::Overtaken);

            if is_restored {
                world.restart_manager_on(copy);
            }
            (0..faults).for_each(|liar| world.servers[liar].take(lost.clone()));
            resume(&mut world, false).unwrap();
            world.run(5 * SECOND);
            assert_eq!(count_discarding(&world, id), 0);
            assert!(!is_recovering(&world));
            assert!(world.servers.iter().all(|it| !it.volumes[&id].deleted));
            open(&mut world, "a").unwrap();
        }
    }
}

/// N700: two correct servers serve the holder, but are cut off from the manager. They have promised
/// nothing, and so take the deletion when the liar hands it to them.
#[test]
fn nor_if_the_liar_hands_it_to_servers_that_have_not_heard_the_manager() {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Access::Exclusive);
    world.run(SECOND);
    let id = world.volume().id;
    let lost = lose_deletion(&mut world);
    pause_all_but(&mut world, 2..6);
    world.run(GRACE / 2);
    let refusal = world.admin(AdminRequest::CheckDeletion(id)).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Overtaken);

    (0..3).for_each(|index| world.servers[index].take(lost.clone()));
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(count_discarding(&world, id), 0);
}

/// N701: the sharer calls only after the admin has changed the volume.
#[test]
fn a_change_that_moves_no_fence_goes_on_sparing_a_sharer_that_has_yet_to_prove_its_attachment() {
    let mut world = World::with_volume(6);
    world.stuck_volumes.insert(world.volume().id);
    let staying = forget(&mut world, |world| {
        let [_, staying] = ["a", "b"].map(|it| world.attach_and_open(it, Access::Shared));
        world.detach("a");
        staying
    });
    grow(&mut world);
    prove_attachment(&mut world, "b", &staying).unwrap();
}

/// N702: the servers have reported all of this term before the record turns up.
#[test]
fn a_fence_that_turns_up_after_the_recovery_does_not_hold_before_the_servers_have_it() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    world.attach_and_open("a", Access::Exclusive);
    let lost = forget_unnoticed(&mut world, |world| {
        world.detach("a");
        world.manager.registry().volumes[&id].record.clone()
    });
    forget(&mut world, |it| it.create("w", "4+2", GIB).unwrap());
    world.run(5 * SECOND);

    let generation = lost.claim().generation;
    (world.manager).learn_from_records([&SignedRecord::Volume(lost)]);
    assert!(!world.manager.views().volume(id).fence_holds);
    world.run(5 * SECOND);
    assert!(world.manager.views().volume(id).fence_holds);
    assert!((world.servers.iter()).all(|it| it.volumes[&id].generation == generation));
}

/// N702: the command that has revoked `a` is still waiting, and so signs no second record.
#[test]
fn a_revocation_that_is_relearned_is_not_confirmed_before_the_servers_have_it() {
    let revoke = |world: &mut World, who: &str| {
        let (who, force) = (who.into(), false);
        world.admin(AdminRequest::Revoke { who, force }).unwrap();
        let revocations = &world.manager.registry().revocations;
        revocations.values().next_back().unwrap().clone()
    };
    for is_restored in [false, true] {
        let mut world = World::with_volume(6);
        let lost = forget_unnoticed(&mut world, |it| revoke(it, "a"));
        if is_restored {
            forget(&mut world, grow);
        }
        revoke(&mut world, "b");
        world.run(5 * SECOND);

        (world.manager).learn_from_records([&SignedRecord::Revocation(lost)]);
        let check = AdminRequest::CheckRevocation(key("a"));
        world.admin(check.clone()).unwrap_err();
        resume(&mut world, false).unwrap();
        world.run(5 * SECOND);
        world.admin(check).unwrap();
    }
}

/// N700: two correct servers have the lost deletion. The liar lacks it, and never promises.
#[test]
fn a_volume_whose_deletion_is_refuted_can_be_attached_beside_a_liar() {
    let mut world = World::with_volume(6);
    let id = world.volume().id;
    let lost = lose_deletion(&mut world);
    (1..3).for_each(|index| world.servers[index].take(lost.clone()));
    world.servers[0].withholds_promise = true;
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(GRACE);
    assert!(
        world.manager.registry().volume(id).deleted
            || world.attach("a", Access::Exclusive, false).is_ok(),
        "the volume is neither deleted nor usable"
    );
}

/// N700: the back-up is of the lost manager, and was made between the deletion and the loss.
#[test]
fn a_back_up_with_a_deletion_that_was_lost_destroys_nothing_that_was_written_since() {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Access::Exclusive);
    world.run(SECOND);
    let id = world.volume().id;
    let back_up = forget_unnoticed(&mut world, |world| {
        let (name, force) = ("v".into(), true);
        world
            .admin(AdminRequest::DeleteVolume { name, force })
            .unwrap();
        world.copy_rows()
    });
    world.run(GRACE);

    world.restart_manager_on(back_up);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    assert_eq!(
        count_discarding(&world, id),
        0,
        "the holder's data is discarded"
    );
}

/// N740: the replaced manager still runs. The new one finds the deletion, but restarts before
/// enough of those that lack it have promised. The deletion is not the newest record of its holders.
#[test]
fn a_restart_does_not_forget_who_holds_a_refuted_deletion() {
    let mut world = World::with_volume(6);
    let (id, copy) = (world.volume().id, world.copy_rows());
    let live = world.manager.registry().volumes[&id].record.clone();
    world.create("newest", "4+2", GIB).unwrap();
    sign_deletion_for(&mut world, 0..3);
    let (name, size_bytes, force) = ("newest".into(), 2 * GIB, false);
    let resize = AdminRequest::ResizeVolume {
        name,
        size_bytes,
        force,
    };
    world.admin(resize).unwrap();
    world.run(2 * SECOND);
    let replaced = world.swap_manager(None);

    // The first server lies. The last two are cut off before they hear of the recovery's end.
    world.servers[0].take(live);
    world.restart_manager_on(copy);
    pause_servers(&mut world, false);
    world.run(5 * SECOND);
    pause_all_but(&mut world, 0..4);
    (4..6).for_each(|index| world.servers[index].withholds_promise = true);
    world.admin(AdminRequest::Resume { force: false }).unwrap();
    world.run(5 * SECOND);
    world.restart_manager(SECOND);
    world.run(5 * SECOND);

    let current = world.swap_manager(Some(replaced));
    pause_all_but(&mut world, 4..6);
    world.run(5 * SECOND);
    // The first three have not spoken to it since these two have had the deletion.
    assert_eq!(count_discarding(&world, id), 0);

    world.swap_manager(Some(current));
    (4..6).for_each(|index| world.servers[index].withholds_promise = false);
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    let volume = world.manager.registry().volume(id);
    assert!(volume.deleted, "a discarded volume is back");
}

/// The fourth server confirms a deletion, and is replaced by one that has yet to hear of it. A
/// manager on an old copy is then forced on without the three correct servers that have it.
fn force_on_beside_a_joiner() -> (World, VolumeId) {
    let mut world = World::with_volume(6);
    world.create("w", "4+2", GIB).unwrap();
    world.run(5 * SECOND);
    let (id, copy) = (world.volume().id, world.copy_rows());
    let live = world.manager.registry().volumes[&id].record.clone();
    (4..6).for_each(|index| world.servers[index].syncs_only_through = Some(0));
    delete(&mut world);
    world.run(2 * SECOND);
    world.admin(AdminRequest::CheckDeletion(id)).unwrap();
    world.add_server("rack-3");
    world.servers[6].stuck = true;
    world.drain(3).unwrap();
    world.run(2 * SECOND);

    // The first server lies, and the last three lose power before they have synced the deletion.
    for index in [0, 4, 5, 6] {
        world.servers[index].take(live.clone());
    }
    (1..4).for_each(|index| world.servers[index].paused = true);
    world.restart_manager_on(copy);
    resume(&mut world, true).unwrap();
    world.run(5 * SECOND);
    (world, id)
}

fn replace_a_witness_of_a_deletion() -> (World, VolumeId) {
    let (mut world, id) = force_on_beside_a_joiner();

    // It catches up from members that are cut off only from the manager.
    world.servers[6].stuck = false;
    world.run(10 * SECOND);
    pause_servers(&mut world, false);
    (world, id)
}

#[test]
fn a_joiner_does_not_help_to_undo_a_confirmed_deletion() {
    let (mut world, id) = replace_a_witness_of_a_deletion();
    resume(&mut world, false).unwrap();
    let volume = world.manager.registry().volume(id);
    assert!(volume.deleted, "a deleted volume is back");
}

#[test]
fn a_joiner_whose_source_stays_away_does_not_help_to_undo_a_confirmed_deletion() {
    let (mut world, id) = replace_a_witness_of_a_deletion();
    world.servers[3].paused = true;
    resume(&mut world, true).unwrap();
    let volume = world.manager.registry().volume(id);
    assert!(volume.deleted, "a deleted volume is back");
}

/// The joiner cannot catch up without them, and a move needs m members that have.
#[test]
fn the_absent_witnesses_of_a_deletion_are_not_replaced() {
    let (mut world, id) = force_on_beside_a_joiner();
    for index in 1..4 {
        world.add_server(&format!("rack-{index}"));
        world.remove(index, true).unwrap();
    }
    world.run(10 * GRACE);
    let attached = world.attach("a", Access::Exclusive, false);
    assert!(attached.is_err(), "a deleted volume is back");

    pause_servers(&mut world, false);
    world.run(10 * SECOND);
    assert!(world.manager.registry().volume(id).deleted);
}

/// N742. The admin is told that the outcome is unknown, and the holder goes on
/// writing. The liar then hands it to two servers that have yet to hear the new manager.
#[test]
fn a_lost_deletion_that_too_few_members_lack_destroys_nothing() {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Access::Exclusive);
    world.run(SECOND);
    let id = world.volume().id;
    let lost = lose_deletion(&mut world);
    world.run(GRACE);
    let refusal = world.admin(AdminRequest::CheckDeletion(id)).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unconfirmed);

    (0..3).for_each(|index| world.servers[index].take(lost.clone()));
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    let discarding = count_discarding(&world, id);
    assert_eq!(discarding, 0, "the holder's data is discarded");
    let refusal = world.admin(AdminRequest::CheckDeletion(id)).unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Overtaken);
    open(&mut world, "a").unwrap();
}

/// N742. Only the liar has the deletion, and shows it while two servers are down.
#[test]
fn a_lost_deletion_that_a_forced_resume_leaves_unrefuted_destroys_nothing() {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Access::Exclusive);
    world.run(SECOND);
    let id = world.volume().id;
    let lost = lose_deletion(&mut world);
    pause_servers(&mut world, false);
    world.run(GRACE);

    pause_all_but(&mut world, 0..4);
    world.servers[0].take(lost);
    resume(&mut world, true).unwrap();
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    let discarding = count_discarding(&world, id);
    assert_eq!(discarding, 0, "the holder's data is discarded");
}

/// Only the liar has the deletion, and shows it before a forced `resume`. With `is_outgrown`, a lost
/// growth turns up too.
fn find_a_lost_deletion(is_outgrown: bool) -> (World, VolumeId) {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Access::Exclusive);
    world.run(SECOND);
    let live = world.volume().clone();
    let lost = lose_deletion(&mut world);
    pause_servers(&mut world, false);
    world.run(GRACE);

    pause_all_but(&mut world, 0..4);
    let id = live.id;
    if is_outgrown {
        let (revision, size_bytes) = (live.revision - 1, 2 * live.size_bytes);
        let larger = Volume {
            revision,
            size_bytes,
            ..live
        };
        let records = [lost.clone(), Signed::new(larger, &manager_key())];
        (world.manager).learn_from_records(&records.map(SignedRecord::Volume));
    }
    world.servers[0].take(lost);
    resume(&mut world, true).unwrap();
    pause_servers(&mut world, false);
    resume(&mut world, false).unwrap();
    world.run(5 * SECOND);
    (world, id)
}

#[test]
fn the_data_of_a_deletion_in_doubt_is_kept_until_the_admin_deletes_it_again() {
    for is_outgrown in [false, true] {
        let (mut world, id) = find_a_lost_deletion(is_outgrown);
        world.restart_manager(SECOND);
        world.run(GRACE);
        assert!(world.servers.iter().all(|it| !it.volumes[&id].deleted));
        world.admin(AdminRequest::CheckDeletion(id)).unwrap_err();
        open(&mut world, "a").unwrap();

        delete_by_force(&mut world);
        world.run(5 * SECOND);
        world.admin(AdminRequest::CheckDeletion(id)).unwrap();
        assert_eq!(count_discarding(&world, id), 6);
    }
}

/// N742.
#[test]
fn a_lost_deletion_does_not_take_a_volume_from_its_holder() {
    let (mut world, _) = find_a_lost_deletion(false);
    let opened = open(&mut world, "a");
    assert!(opened.is_ok(), "the holder's data cannot be read");
}

/// N743: the relearned revocation is not in the first response.
#[test]
fn a_relearned_revocation_is_not_confirmed_before_its_page_is_sent() {
    let revoke = |world: &mut World, name: &str| {
        let (who, force) = (key(name).to_string(), false);
        world.admin(AdminRequest::Revoke { who, force }).unwrap();
        let revocations = &world.manager.registry().revocations;
        revocations.values().next_back().unwrap().clone()
    };
    let mut world = World::with_volume(6);
    for index in 0..2 * stonework_control::Revocation::PAGE {
        revoke(&mut world, &format!("old-{index}"));
    }
    world.run(5 * SECOND);
    let lost = forget_unnoticed(&mut world, |it| revoke(it, "a"));
    forget(&mut world, grow);
    revoke(&mut world, "b");
    world.run(5 * SECOND);

    (world.manager).learn_from_records([&SignedRecord::Revocation(lost.clone())]);
    let check = AdminRequest::CheckRevocation(key("a"));
    let is_confirmed = (0..100).any(|_| {
        world.run(SECOND / 10);
        world.admin(check.clone()).is_ok()
    });
    assert!(is_confirmed);
    let having = (world.servers.iter()).filter(|it| it.revocations.contains(lost.claim()));
    assert!(having.count() > 3, "too few have a confirmed revocation");
}
