//! Reports that are too long for one request. The world's pages are short, so most tests send some.

use stonework_control::RefusalKind::NotFound;
use stonework_control::message::{Reply, Request};

use crate::clones;
use crate::world::*;

fn create_idle(world: &mut World, count: usize) {
    for index in 0..count {
        world.create(&format!("idle-{index}"), MIB).unwrap();
    }
    world.run(5 * SECOND);
}

#[test]
fn a_page_without_those_before_it_is_refused() {
    let mut world = World::new(6);
    create_idle(&mut world, 48);
    let pages = (world.servers[0].report.clone()).into_pages(REPORT_PAGE_BYTES);
    assert!(pages.len() > 2);
    let page = |number: usize| Request::Heartbeat(pages[number].clone().into());
    world.kill(0);

    for (is_same_link, number) in [(false, 1), (true, 2)] {
        let link = world.post("s0", page(0));
        assert_eq!(world.answer(link), Ok(Reply::Done));
        let answer = match is_same_link {
            true => {
                world.post_on(link, "s0", page(number));
                world.answer(link)
            }
            false => world.call("s0", page(number)),
        };
        assert!(
            answer == Err(NotFound),
            "a promise is broken: Wrong: the manager takes a part of a report for the whole"
        );
    }
    assert_eq!(world.status().servers.up, 5);
}

/// The clone is made before the other volumes, so the reports of the snapshot's servers list it early.
#[test]
fn a_clone_on_an_early_page_keeps_its_blocks_beside_a_manager_that_has_forgotten_it() {
    let mut world = World::with_volume(6);
    world.snap("v@s");
    let copy = world.manager.copy();
    clones::clone(&mut world, "v@s", "c").unwrap();
    create_idle(&mut world, 48);

    world.start_manager_on(copy, Provenance::Snapshot);
    world.run(10 * SECOND);
    world.resume(false).unwrap();
    assert!(
        world.status().volumes == 50,
        "a promise is broken: Wrong: the manager has not heard of a clone"
    );
    world.admin(delete_snapshot("v@s", true)).unwrap();
    world.write(A, "v", 0, 4096, 2).unwrap();
    world.commit(A, "v");
    clones::open(&mut world, B, "c");
    assert_eq!(world.read(B, "c", 0), Ok(1));
}
