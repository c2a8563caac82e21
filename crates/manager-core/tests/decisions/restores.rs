//! Managers on back-ups and old copies. The world checks that no revision is ever signed twice.

use stonework_control::message::{AdminRequest, Reply, Request};
use stonework_control::{HeartbeatReport, RefusalKind, SignedRecord};
use stonework_map::{Incarnation, Petition, Signed};
use stonework_volume::Error;

use crate::world::*;

pub fn is_recovering(world: &mut World) -> bool {
    world.vouch_for("manager");
    world
        .status()
        .reasons
        .iter()
        .any(|it| it.contains("while it recovers"))
}

#[test]
fn a_restored_manager_serves_commits_and_changes_nothing_else_until_it_resumes() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    world.fill(A, "v", 1, 2).unwrap();
    world.commit(A, "v");
    world.start_manager_on(backup, Provenance::Backup);

    world.write(A, "v", MIB, 4096, 3).unwrap();
    world.commit(A, "v");
    assert_eq!(world.create("w", MIB), Err(RefusalKind::Unavailable));
    assert_eq!(world.attach(B, "v", true), Err(RefusalKind::Unavailable));

    world.run_until(|world| world.resume(false).is_ok());
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    assert_eq!(
        [0, MIB].map(|offset| world.read(B, "v", offset)),
        [Ok(2), Ok(3)]
    );
    world.wait_ok();
}

#[test]
fn a_restore_gives_no_volume_back_to_a_host_that_has_lost_it() {
    for provenance in [Provenance::Backup, Provenance::Copy, Provenance::Snapshot] {
        let mut world = World::with_volume(6);
        let (backup, lost) = (world.manager.copy(), world.find(A, "v").unwrap().attachment);
        world.attach(B, "v", true).unwrap();
        world.open(B, "v");
        let (present, generation) = (
            world.find(B, "v").unwrap().attachment,
            world.record("v").generation,
        );
        let old_generation = stonework_map::Generation(2);
        world.start_manager_on(backup, provenance);

        for after in [old_generation, generation] {
            assert!(
                world
                    .petition(
                        A,
                        &lost,
                        Petition::Open {
                            incarnation: Incarnation(9),
                            after
                        }
                    )
                    .is_err()
            );
        }
        world.run(5 * SECOND);
        assert!(is_recovering(&mut world));
        world.resume(false).unwrap();
        assert_eq!(
            world.find(B, "v").unwrap().attachment.capability,
            present.capability
        );
        assert_eq!(world.record("v").generation, generation);
        world.write(B, "v", 0, 4096, 2).unwrap();
        assert_eq!(world.read(A, "v", 0), Err(Error::Fenced));
    }
}

#[test]
fn an_old_copy_that_no_heartbeat_reaches_is_told_by_the_log() {
    let mut world = World::with_volume(6);
    let copy = world.manager.copy();
    world.commit(A, "v");
    world.run(SECOND);
    let revision = world.record("v").revision;
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(10 * SECOND);

    world.run(SECOND);
    world.vouch_for("manager");
    let (name, size_bytes, force) = ("v".into(), 8 * MIB, false);
    let resize = AdminRequest::ResizeVolume {
        name,
        size_bytes,
        force,
    };
    assert_eq!(world.admin(resize), Err(RefusalKind::Unavailable));
    // The recovery has used up one revision.
    assert_eq!(
        (world.record("v").revision, world.record("v").size_bytes),
        (revision + 1, 4 * MIB)
    );
    assert!(is_recovering(&mut world));
}

#[test]
fn an_old_copy_does_not_replace_a_record_of_which_the_log_has_only_the_proposal() {
    let mut world = World::with_volume(6);
    let copy = world.manager.copy();
    world.commit(A, "v");
    let lost = world.record("v");
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(10 * SECOND);

    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * MIB,
            force: false,
        })
        .unwrap();
    // The change has had its notice.
    let record = world.record("v");
    assert_eq!(
        (record.revision, &record.view),
        (lost.revision + 2, &lost.view)
    );
}

#[test]
fn an_old_copy_recovers_when_it_finds_the_proposal_of_a_fence_that_it_lacks() {
    let mut world = World::with_volume(6);
    let (copy, lost) = (world.manager.copy(), world.find(A, "v").unwrap().attachment);
    let after = world.record("v").generation;
    world.hosts[A].is_cut_off = true;
    world.hold_heartbeats(10 * SECOND);
    world.attach(B, "v", true).unwrap();
    world.start_manager_on(copy, Provenance::Snapshot);
    world.hold_heartbeats(10 * SECOND);

    assert!(
        world
            .petition(
                A,
                &lost,
                Petition::Open {
                    incarnation: Incarnation(9),
                    after
                }
            )
            .is_err()
    );
    assert!(is_recovering(&mut world) && world.record("v").user.is_none());
}

#[test]
fn a_crash_between_a_proposal_and_its_record_begins_no_recovery() {
    let mut world = World::with_volume(6);
    (0..4).for_each(|index| world.servers[index].is_deaf = true);
    world.attach(B, "v", true).unwrap();
    world.restart_manager();
    (0..4).for_each(|index| world.servers[index].is_deaf = false);
    world.open(B, "v");
    assert_eq!(world.read(B, "v", 0), Ok(1));
}

#[test]
fn a_proposal_that_the_lost_manager_may_have_signed_is_signed_again() {
    let mut world = World::with_volume(6);
    let (backup, revision) = (world.manager.copy(), world.record("v").revision);
    world.hold_heartbeats(10 * SECOND);
    world.hosts[A].is_cut_off = true;
    world
        .admin(AdminRequest::ResizeVolume {
            name: "v".into(),
            size_bytes: 8 * MIB,
            force: false,
        })
        .unwrap();
    world.start_manager_on(backup, Provenance::Backup);

    world.run_until(|world| world.resume(false).is_ok());
    // The change has had its notice, and the recovery has used up one more revision.
    assert_eq!(
        (world.record("v").revision, world.view("v").size_bytes),
        (revision + 3, 8 * MIB)
    );
}

#[test]
fn a_name_does_not_go_back_to_a_deleted_volume_and_later_volumes_are_found() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    world
        .admin(AdminRequest::DeleteVolume {
            name: "v".into(),
            force: true,
        })
        .unwrap();
    world.add_server("rack-6");
    world.run(SECOND);
    world.create_on(B, "v", MIB);
    world.write(B, "v", 0, 4096, 2).unwrap();
    let id = world.view("v").id;
    world.start_manager_on(backup, Provenance::Backup);

    world.run(5 * SECOND);
    let Ok(Reply::Recovered(found)) = world.resume(false) else {
        panic!()
    };
    assert_eq!(found, Default::default());
    assert_eq!(world.view("v").id, id);
    assert_eq!(world.server_views()[6].domain, "rack-6");
    assert_eq!(world.attach(A, "v", false), Err(RefusalKind::InUse));
    assert_eq!(world.read(B, "v", 0), Ok(2));
    world.create("w", MIB).unwrap();
    assert!(world.view("w").id > id);
}

#[test]
fn a_revocation_outlasts_a_restore() {
    for provenance in [Provenance::Backup, Provenance::Copy, Provenance::Snapshot] {
        let mut world = World::with_volume(6);
        let backup = world.manager.copy();
        for who in ["b".to_owned(), key("stranger").public().to_string()] {
            world
                .admin(AdminRequest::Revoke { who, force: false })
                .unwrap();
        }
        world.run(SECOND);
        world.start_manager_on(backup, provenance);
        world.run(5 * SECOND);
        world.resume(false).unwrap();
        assert_eq!(world.attach(B, "v", true), Err(RefusalKind::NotFound));
        assert_eq!(world.find(B, "v").unwrap_err(), RefusalKind::Unauthorized);
    }
}

#[test]
fn not_even_force_signs_for_a_volume_whose_log_has_not_answered() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    world.commit(A, "v");
    (0..2).for_each(|index| world.kill(index));
    world.start_manager_on(backup, Provenance::Backup);
    world.run(10 * SECOND);
    assert_eq!(world.resume(false), Err(RefusalKind::Unavailable));
    world.resume(true).unwrap();
    assert_eq!(world.attach(B, "v", true), Err(RefusalKind::Unavailable));

    world.start(0);
    world.run_until(|world| world.attach(B, "v", true).is_ok());
}

#[test]
fn an_empty_database_resumes_only_once_the_servers_have_told_of_the_cluster() {
    let mut world = World::with_volume(6);
    let attachment = world.find(A, "v").unwrap().attachment;
    world.run(SECOND);
    world.start_manager_on(Default::default(), Provenance::Snapshot);
    world.hold_heartbeats(20 * SECOND);
    world.run(10 * SECOND);
    world.vouch_for("manager");
    for force in [false, true] {
        assert_eq!(world.resume(force), Err(RefusalKind::Unavailable));
    }
    assert_eq!(world.create("w", MIB), Err(RefusalKind::Unavailable));

    world.restart_manager();
    world.run(10 * SECOND);
    assert_eq!(
        world.resume(false),
        Ok(Reply::Recovered(Default::default()))
    );
    assert_eq!(world.find(A, "v").unwrap().attachment, attachment);
    world.commit(A, "v");
    assert_eq!(world.read(A, "v", 0), Ok(1));
    world.wait_ok();
}

#[test]
fn a_forged_record_begins_no_recovery() {
    let mut world = World::with_volume(6);
    let mut forged = (*world.record("v")).clone();
    forged.revision += 1;
    let shown = vec![SignedRecord::Volume(Signed::new(forged, &key("s0")).into())];
    let _ = world.call(
        "stranger",
        Request::Heartbeat(
            HeartbeatReport {
                shown,
                ..Default::default()
            }
            .into(),
        ),
    );
    assert!(!is_recovering(&mut world));
}

#[test]
fn an_empty_disk_is_rebuilt_while_the_manager_recovers() {
    let mut world = World::with_volume(6);
    let backup = world.manager.copy();
    world.fill(A, "v", 2, 2).unwrap();
    world.commit(A, "v");
    world.start_manager_on(backup, Provenance::Backup);
    world.wipe(0);
    world.run_until(|world| world.stored_parts(0) > 0 && world.is_whole(0));
}

#[test]
fn a_record_whose_groups_a_liar_withholds_begins_no_further_recovery() {
    let mut world = World::new(6);
    let backup = world.manager.copy();
    world.delay_heartbeats(3 * SECOND);
    world.create("v", MIB).unwrap();
    let shown = vec![SignedRecord::Volume(
        world.record("v").signed().clone().into(),
    )];
    world.start_manager_on(backup, Provenance::Backup);
    world.vouch_for("manager");
    world.run_until(|world| world.resume(false).is_ok());

    let report = HeartbeatReport {
        shown,
        ..Default::default()
    };
    let _ = world.call("stranger", Request::Heartbeat(report.into()));
    assert!(!is_recovering(&mut world));
}

#[test]
fn a_restore_relearns_the_members_of_a_group_that_has_no_volume() {
    let mut world = World::with_volume(6);
    let (name, force) = ("v".into(), true);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
    let backup = world.manager.copy();
    for index in 0..3 {
        world.add_server(&format!("rack-{index}"));
        world.kill(index);
        let name = format!("s{index}");
        (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
        world.wait_ok();
    }
    world.run(SECOND);
    world.start_manager_on(backup, Provenance::Backup);
    world.vouch_for("manager");
    world.run_until(|world| world.resume(false).is_ok());
    world.wait_ok();
}

#[test]
fn a_volume_that_came_and_went_after_the_back_up_causes_no_second_recovery() {
    let mut world = World::new(6);
    world.add_server("rack-6");
    world.run(5 * SECOND);
    let backup = world.manager.copy();
    world.create("gone", MIB).unwrap();
    let group = world.group_of("gone");
    let drain = |world: &mut World, index: usize| {
        for drain in [true, false] {
            let name = format!("s{index}");
            _ = world.admin(AdminRequest::DrainServer { name, drain });
            world.run(if drain { 30 * SECOND } else { SECOND / 1000 });
        }
    };

    // The leaver keeps the volume's record, and nobody tells it of the deletion.
    world.run(SECOND);
    drain(&mut world, group[0]);
    let (name, force) = ("gone".into(), false);
    world
        .admin(AdminRequest::DeleteVolume { name, force })
        .unwrap();
    world.run(5 * SECOND);
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());

    drain(&mut world, group[1]);
    assert!(!is_recovering(&mut world), "the manager recovers again");
}

#[test]
fn a_fleet_takes_a_new_volume_in_the_moment_of_its_resumption() {
    let mut world = World::new(33);
    world.create("old", MIB).unwrap();
    world.run(5 * SECOND);
    world.start_manager_on(world.manager.copy(), Provenance::Backup);
    world.run(10 * SECOND + SECOND / 10);
    world.resume(false).unwrap();
    world.create_on(A, "v", MIB);
    assert_eq!(world.write(A, "v", 0, 4096, 1), Ok(()));
}
