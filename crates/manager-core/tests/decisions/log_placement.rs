//! Which servers the logs of several hosts go to.

use stonework_volume::Request;

use crate::world::*;

#[test]
fn a_shared_volume_does_not_draw_the_logs_of_its_hosts_together() {
    let mut world = World::new(36);
    world.create("shared", 16 * MIB).unwrap();
    for host in [A, B] {
        world.share(host, "shared");
        let data = vec![1; 4096].into();
        let write = world.request(host, "shared", Request::Write { offset: 0, data });
        world.wait_for(write).unwrap();
    }
    for (host, name) in [(A, "a"), (B, "b"), (B, "c")] {
        world.create_on(host, name, 16 * MIB);
        world.write(host, name, 0, 4096, 1).unwrap();
    }

    assert_ne!(world.log_of("a"), world.log_of("b"));
    assert_eq!(world.log_of("b"), world.log_of("c"));
}
