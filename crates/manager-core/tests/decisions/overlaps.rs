//! A read of a shared log takes memory in proportion to its length, however its entries overlap.

use stonework_map::SECTOR_BYTES;
use stonework_volume::{Reply, Request};
use stonework_wire::{Ask, Body};

use crate::world::*;

/// Each write has 64 KiB, and begins one sector after the last.
#[test]
fn a_read_of_overlapping_entries_fetches_only_a_few_at_a_time() {
    const SECTOR: u64 = SECTOR_BYTES as u64;
    let mut world = World::new(6);
    world.create("v", 100 << 30).unwrap();
    world.share(A, "v");
    world.share(B, "v");
    world.run(5 * SECOND);
    for number in 0..128 {
        let (offset, data) = (number * SECTOR, vec![number as u8; 64 << 10].into());
        let write = world.request(A, "v", Request::Write { offset, data });
        world.wait_for(write).unwrap();
    }

    world.hosts[B].latency = SECOND / 1000;
    let (offset, length) = (0, 128 * SECTOR);
    let (read, mut most) = (world.request(B, "v", Request::Read { offset, length }), 0);
    while !read.is_finished() {
        world.run(SECOND / 2000);
        let bodies = world.hosts[B].in_transit.iter().map(|it| &it.2.body);
        let fetched = bodies.map(|body| match body {
            Body::Shared {
                ask: Ask::Fetch(it),
                ..
            } => it.sectors.end - it.sectors.start,
            _ => 0,
        });
        most = most.max(fetched.sum::<u64>() * SECTOR / 6);
    }
    assert!(
        (1..=3 * length).contains(&most),
        "a promise is broken: Memory: {most} bytes of entries were in flight"
    );

    let Ok(Reply::Read { data, .. }) = world.wait_for(read) else {
        panic!("the read has failed")
    };
    let expected = (0..128).flat_map(|number| [number; SECTOR_BYTES]);
    assert!(data.into_bytes().into_iter().eq(expected));
}
