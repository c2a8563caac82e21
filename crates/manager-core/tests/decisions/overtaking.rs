//! A sharer's request is not overtaken without end by later writes.

use std::time::Duration;

use stonework_volume::{Reply, Request};

use crate::world::*;

#[test]
fn a_large_write_that_takes_many_logs_ends_beside_a_stream_of_small_ones() {
    let mut world = World::new(6);
    world.create("v", 16 * MIB).unwrap();
    world.share(A, "v");
    world.share(B, "v");
    world.hosts[A].latency = SECOND / 500;
    let write = |world: &mut World, offset, bytes: u64| {
        let data = vec![7; bytes as usize].into();
        world.request(A, "v", Request::Write { offset, data })
    };
    let small =
        |world: &mut World, number: u64| write(world, 8 * MIB + number % 64 * MIB / 8, MIB / 8);

    let mut others = Vec::from_iter((0..15).map(|number| small(&mut world, number)));
    let (large, mut overtakers) = (write(&mut world, 0, 8 * MIB), 0);
    while !large.is_finished() {
        world.run(SECOND / 200);
        for other in others.iter_mut().filter(|it| it.is_finished()) {
            overtakers += 1;
            let ended = std::mem::replace(other, small(&mut world, 15 + overtakers));
            world.wait_for(ended).unwrap();
        }
        assert!(overtakers < 100, "the large write starves");
    }
    for write in others.into_iter().chain([large]) {
        world.wait_for(write).unwrap();
    }
}

/// Host `b` makes the request within the first 32 MiB, which are full of ones, while `a` fills one log after the
/// other beyond those. A log lasts for a third of a second.
fn beside_a_busy_sharer(latency: Duration, request: Request) -> Reply {
    let mut world = World::new(6);
    world.create_on(A, "v", 48 * MIB);
    world.fill(A, "v", 32, 1).unwrap();
    world.commit(A, "v");
    world.detach("v");
    world.share(A, "v");
    world.share(B, "v");
    world.run(5 * SECOND);
    (world.hosts[A].latency, world.hosts[B].latency) = (SECOND / 100, latency);

    let task = world.request(B, "v", request);
    let (mut log, mut closes, mut number) = (world.record("v").log.id, 0, 0);
    while !task.is_finished() {
        assert!(closes < 20, "a promise is broken: the request starves");
        let (offset, data) = (32 * MIB + number % 64 * MIB / 4, vec![7; 1 << 18].into());
        let write = world.request(A, "v", Request::Write { offset, data });
        world.wait_for(write).unwrap();
        let next = world.record("v").log.id;
        closes += u32::from(std::mem::replace(&mut log, next) != next);
        number += 1;
    }
    world.wait_for(task).unwrap()
}

fn read_beside_a_busy_sharer(latency: Duration, length: u64) {
    let request = Request::Read { offset: 0, length };
    let Reply::Read { data, .. } = beside_a_busy_sharer(latency, request) else {
        unreachable!("it is a read")
    };
    assert!(data.into_bytes() == vec![1; length as usize]);
}

#[test]
fn a_large_read_that_outlasts_each_log_ends() {
    read_beside_a_busy_sharer(SECOND * 8 / 100, 32 * MIB);
}

/// An open bug. Each close frees the index that the reader has begun to fetch.
#[test]
#[should_panic(expected = "the request starves")]
fn a_distant_sharer_reads_beside_a_busy_one() {
    read_beside_a_busy_sharer(SECOND / 2, 4096);
}

/// An open bug. Both rounds of a write must fall within one log.
#[test]
#[should_panic(expected = "the request starves")]
fn a_distant_sharer_writes_beside_a_busy_one() {
    let data = vec![2; 4096].into();
    beside_a_busy_sharer(SECOND / 2, Request::Write { offset: 0, data });
}
