//! What the admin is told of scrubs, and of hosts that are cut off.

use stonework_control::message::{AdminRequest, NodeRequest, Reply, Request};
use stonework_control::{Health, Role};
use stonework_map::{Incarnation, Petition};

use crate::world::*;

/// Each server finds one damaged part in each scrub. Returns how many the status shows at the end.
fn scrub(world: &mut World) -> u64 {
    world.admin(AdminRequest::StartScrub).unwrap();
    world.run(5 * SECOND);
    world.status().scrub.unwrap().damaged
}

/// An open bug. The command that waits for the first scrub looks only after the second order.
#[test]
#[should_panic(expected = "nobody hears of the first findings")]
fn a_scrubs_findings_outlast_an_order_that_comes_just_after_its_end() {
    let mut world = World::with_volume(6);
    world.admin(AdminRequest::StartScrub).unwrap();
    world.run(5 * SECOND);
    assert_eq!(scrub(&mut world), 12, "nobody hears of the first findings");
}

/// An open bug.
#[test]
#[should_panic(expected = "nobody hears of the late findings")]
fn a_scrub_reports_what_a_server_has_found_in_making_up_for_the_last() {
    let mut world = World::with_volume(6);
    world.kill(0);
    assert_eq!(scrub(&mut world), 5);
    world.start(0);
    world.run(5 * SECOND);
    assert_eq!(scrub(&mut world), 7, "nobody hears of the late findings");
}

/// An open bug.
#[test]
#[should_panic(expected = "a program's calls may hang")]
fn a_volume_is_unavailable_while_a_program_that_has_it_open_is_cut_off() {
    let mut world = World::new(6);
    let (name, role) = ("d".into(), Role::Client);
    world
        .admin(AdminRequest::AddNode {
            name,
            key: key("d").public(),
            role,
        })
        .unwrap();
    world.create("v", MIB).unwrap();
    world.admin(attach("v", "d", false)).unwrap();
    let find = NodeRequest::Find { volume: "v".into() };
    let Ok(Reply::Attachment(found)) = world.call("d", Request::Node(find)) else {
        panic!()
    };
    let (incarnation, after) = (Incarnation(rand::random()), world.record("v").generation);
    let open = NodeRequest::Petition {
        attachment: found.attachment.id,
        volume: found.attachment.volume,
        petition: Petition::Open { incarnation, after },
    };
    world.call("d", Request::Node(open)).unwrap();

    world.run(300 * SECOND);
    assert_eq!(
        world.status().health,
        Health::Unavailable,
        "a program's calls may hang"
    );
}
