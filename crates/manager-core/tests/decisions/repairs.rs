//! A restart, and a member that is dead, drained, wiped or slow, cost a held volume one commit and no new log.

use stonework_control::Health;
use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_manager_core::Overrides;
use stonework_map::{Accusation, Log, Misbehaviour, Suspect};

use crate::demands::busy;
use crate::world::*;

fn log(world: &mut World) -> Log {
    world.record("v").log.clone()
}

fn exposed(world: &World) -> usize {
    let volumes = world.manager.records();
    volumes.filter(|it| world.manager.is_exposed(it.id)).count()
}

fn commits(world: &World) -> u64 {
    world.manager.records().map(|it| it.view.commit).sum()
}

/// The host says that the log's first member is slow.
fn complain(world: &mut World, host: &str) {
    let accusation = Accusation {
        suspect: Suspect::Server(log(world).members[0].server),
        misbehaviour: Misbehaviour::Slow,
    };
    (world.call(host, Request::Node(NodeRequest::Accuse(vec![accusation])))).unwrap();
    world.run(2 * SECOND);
}

#[test]
fn a_small_cluster_is_whole_soon_after_a_restart_and_keeps_its_logs() {
    let mut world = World::with_volume(6);
    let before = log(&mut world);
    world.restart(0);
    world.run(2 * SECOND);
    assert!(
        log(&mut world) == before,
        "a promise is broken: Stall: a guest pauses for a new log after a restart"
    );
    assert_eq!((commits(&world), world.status().health), (1, Health::Ok));
}

#[test]
fn a_rolling_restart_costs_many_volumes_few_commits() {
    let mut world = busy(6, [50, 50]);
    for index in 0..6 {
        world.restart(index);
        world.run(SECOND);
    }
    let made = commits(&world);
    assert!(
        made < 100,
        "a promise is broken: Stall: six restarts have cost 100 volumes {made} commits"
    );
    world.run(61 * SECOND);
    assert_eq!((exposed(&world), world.status().health), (0, Health::Ok));
}

#[test]
fn an_admin_who_waits_has_all_exposed_volumes_commit_at_once() {
    let can_stop = |world: &mut World| {
        let (servers, within_ms) = (vec!["s1".into()], 3000);
        world.admin(AdminRequest::CanStop { servers, within_ms }) == Ok(Reply::Blockers(Vec::new()))
    };
    let mut world = busy(6, [50, 50]);
    world.restart(0);
    world.run(SECOND);
    assert!(exposed(&world) > 60 && !can_stop(&mut world));
    world.run(2 * SECOND);
    assert_eq!(exposed(&world), 0);
    world.run_until(can_stop);

    world.restart(1);
    world.run(SECOND);
    assert!(exposed(&world) > 60 && world.wait_ok() < 4 * SECOND);
}

/// The held volume's record is in the server's last page.
#[test]
fn a_server_keeps_its_seats_while_it_waits_for_its_records() {
    let mut world = World::new(6);
    world.manager.set_overrides(&Overrides {
        page_bytes: Some(1),
        ..Overrides::default()
    });
    for index in 0..8 {
        world.create(&format!("idle-{index}"), MIB).unwrap();
    }
    world.create_on(A, "v", MIB);
    world.run(2 * SECOND);
    let before = log(&mut world);
    let incarnation = world.servers[0].report.member.incarnation;
    world.restart(0);
    world.run_until(|world| {
        let report = &world.servers[0].report.member;
        report.incarnation != incarnation && report.is_admitted
    });
    assert_eq!(
        world.servers[0].report.member.volumes.last().unwrap().log,
        None
    );
    world.delay_heartbeats(2 * SECOND);
    world.wait_ok();
    assert!(
        log(&mut world) == before,
        "a promise is broken: Stall: a sound member has lost its seat"
    );
}

#[test]
fn a_dead_drained_or_wiped_member_loses_only_its_seat() {
    let faults: [fn(&mut World, usize); 3] = [World::kill, World::wipe, |world, index| {
        let (name, drain) = (format!("s{index}"), true);
        (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
    }];
    for fault in faults {
        let mut world = World::with_volume(8);
        let (before, leaver) = (log(&mut world), world.log_of("v").pop_first().unwrap());
        fault(&mut world, leaver);
        world.run(4 * SECOND);

        let after = log(&mut world);
        let kept = (after.members.iter().zip(&before.members)).filter(|(a, b)| a == b);
        assert!(
            (after.id, kept.count()) == (before.id, 5),
            "a promise is broken: Stall: a guest pauses for a new log, though one seat would do"
        );

        // The joiner takes the place of a second member that dies.
        let stayer = world.log_of("v").into_iter().find(|&it| it != leaver);
        world.hosts[A].is_cut_off = true;
        world.kill(stayer.unwrap());
        world.write(A, "v", 4096, 4096, 2).unwrap();
        assert_eq!(world.read(A, "v", 0), Ok(1));
    }
}

#[test]
fn more_than_f_members_that_are_lost_at_once_take_a_new_log() {
    let mut world = World::with_volume(6);
    let before = log(&mut world);
    // A manager that has just started admits neither before the other.
    (0..2).for_each(|index| world.wipe(index));
    world.restart_manager();
    world.accept_disks();
    world.wait_ok();
    assert_ne!(log(&mut world).id, before.id);
    assert_eq!(world.read(A, "v", 0), Ok(1));
}

#[test]
fn a_joiner_that_has_only_an_older_record_of_the_log_is_not_taken_for_mute() {
    let mut world = World::with_volume(7);
    let (leaver, members) = (world.log_of("v").pop_first().unwrap(), world.log_of("v"));
    let joiner = (0..7).find(|it| !members.contains(it)).unwrap();
    let reseat = |world: &mut World, leaver: usize| {
        world.kill(leaver);
        world.run_until(|world| !world.log_of("v").contains(&leaver));
    };
    reseat(&mut world, leaver);
    world.start(leaver);
    world.wait_ok();

    world.hold_heartbeats(3 * SECOND);
    reseat(&mut world, joiner);
    let seats = log(&mut world);
    world.run(10 * SECOND);
    assert!(world.log_of("v").contains(&leaver));
    assert_eq!(log(&mut world), seats);
}

#[test]
fn a_slow_member_leaves_the_logs_of_the_host_that_complains_and_no_others() {
    let mut world = World::with_volume(7);
    world.run(10 * SECOND);
    let before = log(&mut world);
    complain(&mut world, "b");
    assert_eq!(log(&mut world), before);

    complain(&mut world, "a");
    let after = log(&mut world);
    assert!(after.id == before.id && after.seat_of(before.members[0].server).is_none());

    // No server is left of which the host has not complained.
    let made = commits(&world);
    complain(&mut world, "a");
    world.run(20 * SECOND);
    assert_eq!((log(&mut world), commits(&world)), (after, made));
}
