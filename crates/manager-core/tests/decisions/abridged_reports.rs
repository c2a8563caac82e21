//! Reports that list only changes. The world compares the manager's picture of a server with that server's
//! whole report at every response.

use stonework_control::RefusalKind::{Forgotten, NotFound};
use stonework_control::message::{AdminRequest, Request};
use stonework_control::{Health, HeartbeatReport};
use stonework_map::VolumeId;

use crate::world::*;

fn with_volumes(count: usize) -> World {
    let mut world = World::with_volume(6);
    for index in 1..count {
        world.create(&format!("idle-{index}"), MIB).unwrap();
    }
    world.wait_ok();
    world.run(5 * SECOND);
    world
}

#[test]
fn a_report_lists_only_the_volumes_that_have_changed() {
    let mut world = with_volumes(40);
    let before = world.servers[0].sent_statuses;
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.commit(A, "v");
    world.run(10 * SECOND);
    assert!((1..40).contains(&(world.servers[0].sent_statuses - before)));
}

#[test]
fn a_server_looks_only_at_the_volumes_that_have_changed() {
    let mut world = with_volumes(100);
    assert!(world.take_volume_reviews(0) >= 100);
    world.run(10 * SECOND);
    assert_eq!(world.take_volume_reviews(0), 0);

    world.write(A, "v", 0, 4096, 2).unwrap();
    world.commit(A, "v");
    world.run(10 * SECOND);
    assert!((1..20).contains(&world.take_volume_reviews(0)));
}

#[test]
fn a_deleted_volume_leaves_the_managers_picture_of_a_server() {
    let mut world = with_volumes(2);
    let (name, force) = ("v".into(), true);
    (world.admin(AdminRequest::DeleteVolume { name, force })).unwrap();
    world.run(10 * SECOND);
    assert_eq!(world.servers[0].report.member.volumes.len(), 1);
}

#[test]
fn a_report_is_whole_after_a_lost_response_or_a_restart_of_either_side() {
    let faults: [fn(&mut World); 5] = [
        |it| it.delay_heartbeats(SECOND),
        |it| it.hold_heartbeats(10 * SECOND),
        |it| it.restart_manager(),
        |it| it.restart(0),
        |it| it.wipe(0),
    ];
    let mut world = with_volumes(40);
    for fault in faults {
        let before = world.servers[0].sent_statuses;
        fault(&mut world);
        world.wait_ok();
        assert!(world.servers[0].sent_statuses - before >= 40);
    }
}

/// The server has had a response, and its connection breaks before its next report.
#[test]
fn changes_on_another_link_are_refused() {
    let mut world = with_volumes(2);
    let mut changes = world.servers[0].report.clone();
    changes.member.volumes.clear();
    changes.dropped_volumes = Some(Vec::new());

    let faults: [fn(&mut World); 3] = [|_| {}, |it| it.kill(0), World::restart_manager];
    for fault in faults {
        fault(&mut world);
        for (sender, refusal) in [("s0", NotFound), ("a", NotFound), ("stranger", Forgotten)] {
            assert_eq!(
                world.call(sender, Request::Heartbeat(changes.clone().into())),
                Err(refusal),
                "a promise is broken: Wrong: changes are applied to another report than their own"
            );
        }
    }
}

#[test]
fn a_late_report_does_not_hide_that_a_server_lacks_a_commit() {
    let mut world = with_volumes(2);
    world.fill(A, "v", 1, 2).unwrap();
    world.commit(A, "v");
    world.wait_ok();
    let late = world.servers[0].report.clone();
    world.servers[0].whole_at_most = 0;
    world.run(5 * SECOND);

    world.post("s0", Request::Heartbeat(late.into()));
    world.run(2 * SECOND);
    assert_eq!(world.status().health, Health::Degraded);
}

#[test]
fn an_old_state_hears_of_all_the_volumes_that_it_lacks_though_none_changes() {
    let mut world = with_volumes(1);
    let copy = world.manager.copy();
    for index in 0..40 {
        world.create(&format!("new-{index}"), MIB).unwrap();
    }
    world.run(5 * SECOND);

    world.start_manager_on(copy, Provenance::Snapshot);
    world.run(10 * SECOND);
    world.resume(false).unwrap();
    assert_eq!(world.status().volumes, 41);
}

#[test]
fn a_liar_drops_only_its_own_volumes() {
    let mut world = with_volumes(2);
    world.fill(A, "v", 1, 2).unwrap();
    world.commit(A, "v");
    world.wait_ok();
    let (whole, id) = (world.servers[0].report.clone(), world.view("v").id);
    world.kill(0);

    let link = world.post("s0", Request::Heartbeat(whole.clone().into()));
    world.answer(link).unwrap();
    let mut lie = HeartbeatReport {
        dropped_volumes: Some(vec![id, id, VolumeId(u64::MAX)]),
        ..whole
    };
    lie.member.volumes.clear();
    world.post_on(link, "s0", Request::Heartbeat(lie.into()));
    world.answer(link).unwrap();

    let views = world.server_views();
    let counts = views.iter().map(|it| world.manager.reported(it.id).len());
    assert_eq!(Vec::from_iter(counts), [1, 2, 2, 2, 2, 2]);
    assert_eq!(world.status().health, Health::Degraded);
    assert_eq!(world.read(A, "v", 0), Ok(2));
}
