//! Among so many volumes that each has its turn for a review only now and then, nobody waits for that turn.

use std::time::Duration;

use stonework_control::Role;
use stonework_control::message::AdminRequest;
use stonework_volume::Request;

use crate::world::*;

const ROUND: Duration = Duration::from_secs(60);

/// With `v`, which `a` holds, among idle volumes.
fn crowded() -> World {
    let mut world = World::with_reviews(6, 1 << 20, 1 << 30, 2);
    for index in 1..4 * ROUND.as_secs() {
        world.create(&format!("idle-{index}"), MIB).unwrap();
    }
    world.create_on(A, "v", 4 * MIB);
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.run(ROUND);
    world
}

/// Of several tries, at most one can meet the volume's turn by luck.
#[test]
fn the_snapshot_of_a_dead_holder_does_not_wait_for_its_turn() {
    let mut world = crowded();
    for index in 0..3 {
        world.kill_host(A);
        let time = world.snap(&format!("v@s{index}"));
        assert!(
            time < ROUND / 5,
            "a promise is broken: Stall: a snapshot takes {time:?}"
        );

        world.hosts[A].is_cut_off = false;
        world.open(A, "v");
        world.write(A, "v", 0, 4096, 2).unwrap();
    }
}

#[test]
fn a_new_leader_sends_no_record_that_a_server_has_and_speaks_for() {
    let mut world = World::new(12);
    world.create_on(A, "v", 1024 * MIB);
    world.run(10 * SECOND);
    world
        .servers
        .iter_mut()
        .for_each(|it| it.received_records = 0);

    world.restart_manager();
    world.run(10 * SECOND);
    assert!(world.servers.iter().all(|it| it.received_records == 0));
    world.write(A, "v", 0, 4096, 1).unwrap();
    world.wait_ok();
}

#[test]
fn a_detached_volume_is_closed_at_once() {
    let mut world = crowded();
    world.detach("v");
    world.run(SECOND);
    assert!(world.record("v").is_idle());
}

#[test]
fn the_time_between_two_reviews_does_not_count_as_a_holders_silence() {
    let mut world = crowded();
    let generation = world.record("v").generation;
    // Each silence begins at another point of the round.
    for _ in 0..4 {
        world.hosts[A].is_cut_off = true;
        world.run(HOLDER_GRACE - 5 * SECOND);
        world.hosts[A].is_cut_off = false;
        world.run(ROUND + ROUND / 3);
    }
    assert_eq!(world.record("v").generation, generation);

    world.kill_host(A);
    world.run(HOLDER_GRACE + 2 * ROUND + 10 * SECOND);
    assert!(world.record("v").is_idle());
}

#[test]
fn a_server_that_reaches_a_new_manager_late_among_thousands_of_hosts_keeps_its_logs() {
    let mut world = World::with_volume(12);
    for name in (0..4000).map(|number| format!("host-{number}")) {
        let (key, role) = (key(&name).public(), Role::Gateway);
        (world.admin(AdminRequest::AddNode { name, key, role })).unwrap();
    }
    let (log, late) = (
        world.record("v").log.id,
        world.log_of("v").pop_first().unwrap(),
    );
    world.restart_manager();
    world.kill(late);
    world.run(10 * SECOND);
    assert_eq!(world.record("v").log.id, log);
    world.run(10 * SECOND);
    assert!(!world.log_of("v").contains(&late));
}

/// No sharer asks for this close. Of several tries, at most one can meet the volume's turn by luck.
#[test]
fn an_old_shared_log_does_not_wait_for_its_turn() {
    let mut world = crowded();
    world.create("shared", 4 * MIB).unwrap();
    world.share(B, "shared");
    // All the volumes in its logs are then awaited.
    world.kill(5);
    for byte in 1..4 {
        let data = vec![byte; 4096].into();
        let write = world.request(B, "shared", Request::Write { offset: 0, data });
        world.wait_for(write).unwrap();
        let log = world.record("shared").log.id;
        world.run(35 * SECOND);
        assert!(
            world.record("shared").log.id != log,
            "a promise is broken: Stall: a shared log waits for its turn"
        );
    }
}

#[test]
fn a_manager_that_is_behind_reviews_fewer_volumes() {
    let mut world = World::with_reviews(6, 1 << 20, 1 << 30, 64);
    for index in 0..128 {
        world.create(&format!("idle-{index}"), MIB).unwrap();
    }
    let [calm, behind] = [Duration::ZERO, SECOND / 5].map(|turn_time| {
        world.manager.set_turn_time(turn_time);
        world.run(10 * SECOND);
        world.manager.take_lookups();
        world.run(10 * SECOND);
        world.manager.take_lookups()
    });
    assert!(
        behind < calm * 3 / 4,
        "a promise is broken: Stall: {behind} lookups while it is behind, and {calm} otherwise"
    );
}
