//! A log that can have no entries keeps nobody from a volume beside 2f dead servers.

use crate::world::*;

/// The steward has begun to count what the deletion of a snapshot frees, and two servers die.
fn interrupt_the_steward(has_reader: bool) -> World {
    let mut world = World::with_volume(6);
    world.detach("v");
    world.snap("v@a");
    world.snap("v@b");
    if has_reader {
        world.open_reader(B, "v");
        check(&mut world);
    }
    world.wait_ok();

    (0..2).for_each(|index| world.servers[index].is_deaf = true);
    let deletion = world.stamped(delete_snapshot("v@a", false));
    world.post("manager", deletion);
    world.run_until(|world| world.record("v").user.is_some());
    (0..2).for_each(|index| world.kill(index));
    world
}

fn check(world: &mut World) {
    crate::clones::check(world, B, "v", &[1]);
}

fn heal(world: &mut World) {
    for index in 0..2 {
        world.servers[index].is_deaf = false;
        world.start(index);
    }
    world.run_until(|world| !world.record("v").is_overcounted());
    check(world);
}

#[test]
fn a_reader_gets_a_volume_back_from_a_steward_that_cannot_commit() {
    for has_reader in [false, true] {
        let mut world = interrupt_the_steward(has_reader);
        if !has_reader {
            world.open_reader(B, "v");
        }
        check(&mut world);
        heal(&mut world);
    }
}

#[test]
fn a_holder_gets_a_volume_back_from_a_steward_that_cannot_commit() {
    for force in [false, true] {
        let mut world = interrupt_the_steward(false);
        world.attach(B, "v", force).unwrap();
        world.open(B, "v");
        check(&mut world);
        heal(&mut world);
    }
}
