//! What a host asks while its volumes are stuck.

use stonework_task::Task;
use stonework_volume::{Error, Reply, Request};

use crate::membership::remove;
use crate::world::*;

const VOLUMES: usize = 8;

/// Every server is dead, and each of the host's volumes has a write that waits.
fn stuck() -> (World, Vec<Task<Result<Reply, Error>>>) {
    let mut world = World::new(6);
    let names = Vec::from_iter((0..VOLUMES).map(|it| format!("v{it}")));
    names.iter().for_each(|it| world.create_on(A, it, MIB));
    (0..6).for_each(|it| world.kill(it));
    let write = || Request::Write {
        offset: 0,
        data: vec![1; 4096].into(),
    };
    let writes = Vec::from_iter(names.iter().map(|it| world.request(A, it, write())));
    (world, writes)
}

fn questions(world: &World) -> (usize, usize) {
    (world.hosts[A].refreshes, world.hosts[A].records_requests)
}

#[test]
fn stuck_volumes_ask_nobody_while_their_hosts_watch_is_answered() {
    let (mut world, writes) = stuck();
    world.run(50 * SECOND);
    let asked = questions(&world);
    assert!(
        asked == (0, 0),
        "a promise is broken: Stall: a waiting host asks {asked:?} times"
    );

    // The watch alone tells where the servers are now.
    for index in 0..6 {
        world.servers[index].address = format!("elsewhere:{index}");
        world.start(index);
    }
    world.run(5 * SECOND);
    assert!(writes.iter().all(Task::is_finished));
}

#[test]
fn without_a_manager_they_begin_to_ask_after_a_while_and_then_seldom() {
    let (mut world, _writes) = stuck();
    world.hosts[A].is_cut_off = true;
    world.run(10 * SECOND);
    assert_eq!(questions(&world), (0, 0));

    world.run(40 * SECOND);
    let (refreshes, records_requests) = questions(&world);
    assert_eq!(refreshes, 3 * VOLUMES);
    assert!(records_requests >= 6 * refreshes);
}

#[test]
fn a_volume_that_stays_stuck_beside_a_watch_asks_once_a_minute() {
    let (mut world, _writes) = stuck();
    world.run(130 * SECOND);
    assert_eq!(questions(&world), (2 * VOLUMES, 0));
}

#[test]
fn the_watch_tells_a_stuck_closer_that_members_have_been_given_up() {
    let mut world = World::with_volume(8);
    let dead = Vec::from_iter(world.log_of("v").into_iter().take(2));
    world.kill_host(A);
    world.attach(B, "v", true).unwrap();
    world.run(SECOND);

    // The host has its generation, and two members die before it has their lists.
    world.hosts[B].latency = SECOND;
    world.start_holder(B, "v");
    world.run(SECOND / 2);
    dead.iter().for_each(|&it| world.kill(it));
    world.hosts[B].latency = Default::default();
    world.run(10 * SECOND);
    assert!(world.record("v").log.is_fenced);

    for &index in &dead {
        world.admin(remove(index, true)).unwrap();
    }
    world.run(20 * SECOND);
    assert!(!world.record("v").log.is_fenced, "{}", world.describe());
    assert_eq!(world.read(B, "v", 0), Ok(1));
}
