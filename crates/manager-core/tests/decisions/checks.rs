//! What an admin asks before stopping servers: `status --wait-ok` and `server can-stop`.

use stonework_control::Health;
use stonework_control::message::{AdminRequest, Reply};
use stonework_task::Task;
use stonework_volume::Request;

use crate::world::*;

/// s0 keeps reporting, and misses a segment that no commit has.
fn with_missed_write() -> World {
    let mut world = World::with_volume(6);
    world.wait_ok();
    world.servers[0].is_deaf = true;
    world.write(A, "v", MIB, MIB, 2).unwrap();
    world.run(SECOND / 1000);
    world.servers[0].is_deaf = false;
    assert!(world.stored_parts(0) < world.stored_parts(1));
    world
}

pub fn blockers(world: &mut World, server: &str) -> Vec<String> {
    let (servers, within_ms) = (vec![server.into()], 3000);
    match world.admin(AdminRequest::CanStop { servers, within_ms }) {
        Ok(Reply::Blockers(blockers)) => blockers,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_check_goes_on_under_the_next_manager() {
    let mut world = with_missed_write();
    let check = world.start_check();
    world.restart_manager();
    world.await_check(check);
    assert_eq!(world.stored_parts(0), world.stored_parts(1));
}

#[test]
fn a_check_waits_for_the_servers_that_have_yet_to_find_a_new_manager() {
    let mut world = with_missed_write();
    world.restart_manager();
    world.hold_heartbeats(SECOND);
    world.wait_ok();
    assert_eq!(world.stored_parts(0), world.stored_parts(1));
}

#[test]
fn a_server_that_a_new_manager_has_found_down_has_been_away() {
    let mut world = with_missed_write();
    world.restart_manager();
    world.hold_heartbeats(10 * SECOND);
    world.run(6 * SECOND);
    world.run_until(|world| world.status().health == Health::Ok);
    assert_eq!(world.stored_parts(0), world.stored_parts(1));
}

#[test]
fn a_check_waits_for_the_close_of_a_detached_volume() {
    let mut world = with_missed_write();
    world.servers[1].disk_delay = SECOND / 2;
    world.kill_host(A);
    world.detach("v");
    world.wait_ok();
    assert!(world.record("v").is_idle());
    assert!((0..6).all(|index| world.is_whole(index)));
}

/// Sharers keep filling the logs of some volumes, so that one of those is nearly always being closed.
#[test]
fn routine_closes_hold_up_neither_a_check_nor_a_stop_and_leave_the_health_ok() {
    const NAMES: [&str; 4] = ["a", "b", "c", "d"];
    let mut world = World::new(6);
    for name in NAMES {
        world.create(name, 4 * MIB).unwrap();
        world.share(A, name);
        world.share(B, name);
    }
    (world.servers.iter_mut()).for_each(|it| it.disk_delay = SECOND / 50);

    let (mut check, mut writes, mut closes) = (0, NAMES.map(|_| None::<Task<_>>), 0);
    for round in 0..400 {
        for ((name, write), units) in NAMES.iter().zip(&mut writes).zip(3..) {
            if write.as_ref().is_none_or(Task::is_finished) {
                let (offset, data) = (round % 4 * MIB, vec![round as u8; units << 16].into());
                *write = Some(world.request(A, name, Request::Write { offset, data }));
            }
        }
        world.run(SECOND / 100);

        if round == 100 {
            check = world.start_check();
        } else if round >= 250 {
            closes += u32::from(world.record("d").log.is_fenced);
            assert_eq!(world.status_since(check).reasons, [""; 0]);
            assert_eq!(world.status().reasons, [""; 0]);
            assert_eq!(blockers(&mut world, "s0"), [""; 0]);
        } else if round > 100 {
            world.status_since(check);
        }
    }
    assert!(closes > 0);
}

/// Each of the member's reports falls between a commit and the arrival of its last part.
#[test]
fn a_check_ends_beside_a_member_that_always_lacks_the_latest_part() {
    let mut world = with_missed_write();
    world.servers[0].lie = |report, _| {
        let shares = report.volumes.iter_mut().flat_map(|it| &mut it.shares);
        shares.for_each(|it| it.lacking_parts += 1);
    };
    world.wait_ok();
    assert_eq!(world.stored_parts(0), world.stored_parts(1));
}

#[test]
fn a_check_covers_a_close_that_ends_before_its_first_answer() {
    let mut world = with_missed_write();
    let (bytes_per_second, deadline) = (Some(1), world.now + 30 * SECOND);
    (world.admin(AdminRequest::SetRebuildRate { bytes_per_second })).unwrap();
    world.servers[0].is_deaf = true;
    world.fill(A, "v", 4, 3).unwrap();
    world.servers[0].is_deaf = false;

    let check = world.start_check();
    world.kill_host(A);
    world.detach("v");
    world.run_until(|world| world.record("v").is_idle());
    while world.now < deadline {
        assert_eq!(world.status_since(check).health, Health::Degraded);
        world.run(SECOND);
    }
}

/// The admin replaces each disk as soon as the last check has passed.
#[test]
fn a_disk_that_has_passed_a_check_counts_as_blank_no_more() {
    let mut world = with_missed_write();
    for index in 0..6 {
        world.wipe(index);
        let check = world.start_check();
        let deadline = world.now + 60 * SECOND;
        while let status = world.status_since(check)
            && status.health != Health::Ok
        {
            assert!(world.now < deadline, "{:?}", status.reasons);
            world.run(SECOND / 1000);
        }
    }
}
