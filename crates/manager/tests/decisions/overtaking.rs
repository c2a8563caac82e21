//! A sharer's large write is not overtaken without end by its later small ones.

use stonework_volume::Request;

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
