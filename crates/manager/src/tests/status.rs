//! When the cluster is `ok`.

use stonework_control::Health::{Degraded, Ok as Fine, Unavailable};
use stonework_control::message::{AdminRequest, NodeRequest, Reply};
use stonework_control::{Role, Serving, Traffic, Usage};
use stonework_map::Access::{Exclusive, ReadOnly};

use super::world::{SECOND, World, key};

fn number(world: &mut World, request: AdminRequest) -> u64 {
    let Ok(Reply::Number(number)) = world.admin(request) else {
        panic!()
    };
    number
}

#[test]
fn health_follows_the_members_and_names_the_cause() {
    let mut world = World::with_volume(6);
    assert_eq!(
        (world.status().health, world.status().reasons),
        (Fine, vec![])
    );
    world.kill(0);
    let status = world.status();
    assert_eq!(
        (status.health, status.volumes_affected),
        (Degraded, vec!["v".into()])
    );
    assert!(status.reasons[0].starts_with("s0 has been down"));
    world.servers[1].paused = true;
    world.run(6 * SECOND);
    assert_eq!(
        (
            world.status().health,
            world.status().volumes_unavailable_count
        ),
        (Unavailable, 1)
    );

    world.servers[1].paused = false;
    world.start(0);
    world.run(SECOND);
    assert_eq!(world.status().reasons, ["s0 is rebuilding in 8 groups"]);
    world.servers[2].usage.full = true;
    world.run(3 * SECOND);
    let status = world.status();
    assert!(status.health == Degraded && status.reasons[0].starts_with("s2 has a full disk"));
}

#[test]
fn a_peer_that_withholds_its_confirmation_is_named() {
    let mut world = World::with_volume(6);
    world.servers[0].unconfirmed_by = world.manager.registry().find_server("s3").ok();
    world.run(3 * SECOND);
    assert_eq!(
        world.status().reasons,
        [
            "s0 is waiting for all its peers to confirm its start in 8 groups, and says that s3 did not"
        ]
    );
}

#[test]
fn a_disk_that_hovers_at_its_limit_is_named_between_its_refusals_too() {
    let mut world = World::with_volume(6);
    world.servers[1].usage = Usage {
        used_bytes: 70 << 30,
        free_bytes: 30 << 30,
        ..Usage::default()
    };
    world.servers[2].usage = Usage {
        used_bytes: 89 << 30,
        free_bytes: 11 << 30,
        ..Usage::default()
    };
    world.run(3 * SECOND);
    let status = world.status();
    assert_eq!((status.health, status.notes.len()), (Fine, 1));
    assert!(status.notes[0].starts_with("s2 has a nearly full disk"));
}

#[test]
fn a_check_is_passed_only_by_reports_made_after_it_even_across_a_restart() {
    let mut world = World::with_volume(6);
    let first = number(&mut world, AdminRequest::StartSyncCheck);
    world.run(SECOND);
    assert_eq!(world.status_since(first).health, Fine);

    world.restart_manager(SECOND);
    let status = world.status();
    assert_eq!(
        (status.servers.up, status.health),
        (6, Degraded),
        "it waits for them, and they may have missed writes"
    );
    world.run(SECOND);
    world.servers[0].paused = true;
    let second = number(&mut world, AdminRequest::StartSyncCheck);
    world.run(SECOND);
    assert_eq!(
        (world.status().health, world.status_since(second).health),
        (Fine, Degraded)
    );
    world.servers[0].paused = false;
    world.run(SECOND);
    assert_eq!(world.status_since(second).health, Fine);
}

/// N1243. Whoever waits for the first scrub is shown the outcome of the second.
#[test]
fn a_scrub_that_replaces_an_unfinished_one_reports_what_that_has_found() {
    let mut world = World::with_volume(6);
    let first = number(&mut world, AdminRequest::StartScrub);
    world.servers[0].commands.scrub = Some(first);
    let report = world.report_of(0);
    world.send("s0", report);
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.damaged), (1, 1));

    // Each server finds one damaged piece in each scrub. The others end the first after this order.
    assert!((world.servers[1..].iter()).all(|it| it.commands.scrub == Some(first)));
    number(&mut world, AdminRequest::StartScrub);
    world.run(3 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!(scrub.finished, 6);
    assert_eq!(scrub.damaged, 12, "nobody hears of the first finding");
}

/// The first server says that it has finished this scrub, and has found one damaged piece.
fn report_end_of_scrub(world: &mut World, scrub: u64) {
    world.servers[0].commands.scrub = Some(scrub);
    let report = world.report_of(0);
    world.send("s0", report);
}

/// N1243. A liar can have only one such report saved for each order.
#[test]
fn the_end_of_a_replaced_scrub_counts_once_if_it_is_reported_late() {
    let mut world = World::with_volume(6);
    let [first, second, _] = [(); 3].map(|()| number(&mut world, AdminRequest::StartScrub));
    for scrub in [first, first, second, u64::MAX] {
        report_end_of_scrub(&mut world, scrub);
    }
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.damaged), (0, 1));

    // Each server ends one replaced scrub, and the last.
    world.restart_manager(SECOND);
    world.run(3 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.damaged), (6, 12));
}

#[test]
fn a_scrub_does_not_repeat_the_findings_of_one_that_has_ended_beside_a_dead_server() {
    let mut world = World::with_volume(6);
    world.kill(0);
    for _ in 0..2 {
        number(&mut world, AdminRequest::StartScrub);
        world.run(3 * SECOND);
        let scrub = world.status().scrub.unwrap();
        assert_eq!((scrub.finished, scrub.damaged), (5, 5));
    }
}

/// A scrub ends beside a dead server, which returns and is still making up for it at the next order.
/// Returns what that order reports beyond the one piece that each server finds in each scrub.
fn count_repeated_findings(does_manager_restart: bool) -> u64 {
    let mut world = World::with_volume(6);
    world.kill(0);
    number(&mut world, AdminRequest::StartScrub);
    world.run(3 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.damaged), (5, 5));

    if does_manager_restart {
        world.restart_manager(SECOND);
        world.run(10 * SECOND);
    }
    world.commands_at("s0", Default::default());
    number(&mut world, AdminRequest::StartScrub);
    world.start(0);
    world.run(3 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!(scrub.finished, 6);
    scrub.damaged - 6
}

/// N1386.
#[test]
fn a_scrub_does_not_repeat_the_findings_of_one_that_a_server_is_making_up_for() {
    assert_eq!(count_repeated_findings(false), 0);
}

/// A known issue, which is what is left of N1386.
#[test]
#[should_panic(expected = "old findings are reported again")]
fn nor_does_it_repeat_them_after_a_restart_of_the_manager() {
    let repeated = count_repeated_findings(true);
    assert_eq!(repeated, 0, "old findings are reported again");
}

/// A known issue, which is what is left of N1243. The command that waits for the first scrub asks for
/// the status only after the second order.
#[test]
#[should_panic(expected = "nobody hears of the first findings")]
fn a_scrubs_findings_outlast_an_order_that_comes_just_after_its_end() {
    let mut world = World::with_volume(6);
    number(&mut world, AdminRequest::StartScrub);
    world.run(3 * SECOND);
    number(&mut world, AdminRequest::StartScrub);
    world.run(3 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!(scrub.finished, 6);
    assert_eq!(scrub.damaged, 12, "nobody hears of the first findings");
}

/// A known issue, N1450. Each server finds one damaged piece in each scrub.
#[test]
#[should_panic(expected = "no command reports what the returning server has found")]
fn a_scrub_reports_what_a_server_has_found_in_making_up_for_the_last() {
    let mut world = World::with_volume(6);
    world.kill(0);
    number(&mut world, AdminRequest::StartScrub);
    world.run(3 * SECOND);
    let first = world.status().scrub.unwrap();
    assert_eq!((first.finished, first.damaged), (5, 5));

    // The first command has ended.
    world.start(0);
    world.run(3 * SECOND);
    let made_up = world.status().scrub.unwrap();
    assert_eq!((made_up.finished, made_up.damaged), (6, 6));

    number(&mut world, AdminRequest::StartScrub);
    world.run(3 * SECOND);
    let second = world.status().scrub.unwrap();
    assert_eq!(second.finished, 6);
    assert!(matches!(second.damaged, 6 | 7));
    assert_eq!(
        second.damaged, 7,
        "no command reports what the returning server has found"
    );
}

#[test]
fn a_scrub_reaches_each_server_once_and_the_throttle_outlives_a_restart() {
    let mut world = World::with_volume(6);
    world.kill(0);
    number(&mut world, AdminRequest::StartScrub);
    world
        .admin(AdminRequest::SetRebuildRate {
            bytes_per_second: Some(5),
        })
        .unwrap();
    world.run(2 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.down), (5, vec!["s0".into()]));

    world.restart_manager(SECOND);
    world.start(0);
    world.run(3 * SECOND);
    let scrub = world.status().scrub.unwrap();
    assert_eq!((scrub.finished, scrub.damaged), (6, 6));
    let mut commands = world.servers.iter().map(|server| &server.commands);
    assert!(
        commands.all(
            |commands| commands.scrub.is_none() && commands.rebuild_bytes_per_second == Some(5)
        )
    );
}

#[test]
fn a_volume_is_unavailable_while_a_request_hangs_at_its_gateway() {
    let mut world = World::with_volume(6);
    world.attach_and_open("a", Exclusive);
    for (oldest_request_ms, health) in [(9000, Fine), (10_000, Unavailable), (0, Fine)] {
        let traffic = Traffic {
            oldest_request_ms,
            ..Traffic::default()
        };
        world
            .node("a", NodeRequest::Traffic(traffic.into()))
            .unwrap();
        let status = world.status();
        assert_eq!(status.health, health);
        if health == Unavailable {
            assert_eq!(status.volumes_affected, ["v"]);
            assert!(status.reasons[0].starts_with("a says that a guest's request has waited"));
        }
    }
}

#[test]
fn a_volume_is_unavailable_while_a_gateway_that_is_up_does_not_serve_it() {
    let mut world = World::with_volume(6);
    let attachment = world.attach_and_open("a", Exclusive).attachment.id;
    let mut status_after = |seconds, serving: &[Serving]| {
        for _ in 0..seconds {
            let watch = NodeRequest::Watch {
                seen: 0,
                serving: serving.into(),
                max_volumes: None,
                wait_ms: 0,
            };
            world.node("a", watch).unwrap();
            world.run(SECOND);
        }
        world.status()
    };
    assert_eq!(status_after(5, &[]).health, Fine);

    let status = status_after(10, &[]);
    assert_eq!(
        (status.health, status.volumes_unavailable_count),
        (Unavailable, 1)
    );
    assert!(status.reasons[0].starts_with("a is up, but has not served v"));

    let uri = None;
    assert_eq!(
        status_after(
            1,
            &[Serving {
                attachment,
                revision: 2,
                uri
            }]
        )
        .health,
        Fine
    );
}

#[test]
fn a_volume_is_unavailable_while_a_close_keeps_its_readers_waiting() {
    let mut world = World::with_volume(6);
    world.stuck_volumes.insert(world.volume().id);
    world.attach_and_open("a", Exclusive);
    world.attach("b", ReadOnly, false).unwrap();
    world.detach("a");
    world.run(15 * SECOND);
    world.attachments("b", Vec::new());
    assert_eq!(world.status().health, Unavailable);

    world.stuck_volumes.clear();
    world.run(SECOND);
    assert_eq!(world.status().health, Fine);
}

/// The program has the volume open, and its host is then cut off from every other node.
#[test]
#[should_panic(expected = "a library's calls may hang, and the health is ok")]
fn a_volume_is_unavailable_while_a_program_that_has_it_open_is_cut_off() {
    let mut world = World::with_volume(6);
    let (name, key, role) = ("d".into(), key("d"), Role::Client);
    world
        .admin(AdminRequest::AddNode { name, key, role })
        .unwrap();
    world.attach_and_open("d", Exclusive);
    world.run(300 * SECOND);
    let health = world.status().health;
    assert!(
        health == Unavailable,
        "a library's calls may hang, and the health is {health}"
    );
}
