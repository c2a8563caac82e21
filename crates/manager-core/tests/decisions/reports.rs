//! What the admin is told of scrubs, of logs that cannot store a record, and of hosts that are cut off.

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

/// The command that waits for the first scrub looks only after the second order.
#[test]
fn a_scrubs_findings_outlast_an_order_that_comes_just_after_its_end() {
    let mut world = World::with_volume(6);
    world.admin(AdminRequest::StartScrub).unwrap();
    world.run(5 * SECOND);
    assert_eq!(scrub(&mut world), 12, "nobody hears of the first findings");
}

#[test]
fn a_scrub_reports_what_a_server_has_found_in_making_up_for_the_last() {
    let mut world = World::with_volume(6);
    world.kill(0);
    assert_eq!(scrub(&mut world), 5);
    world.start(0);
    world.run(5 * SECOND);
    assert_eq!(scrub(&mut world), 7, "nobody hears of the late findings");
}

#[test]
fn a_restart_of_the_manager_drops_no_findings_that_nobody_has_seen() {
    let mut world = World::with_volume(6);
    world.admin(AdminRequest::StartScrub).unwrap();
    world.run(5 * SECOND);
    world.restart_manager();
    world.run(5 * SECOND);
    assert_eq!(scrub(&mut world), 12, "nobody hears of the first findings");
}

#[test]
fn a_scrub_repeats_no_findings_after_a_restart_of_the_manager() {
    let mut world = World::with_volume(6);
    world.kill(0);
    assert_eq!(scrub(&mut world), 5);
    world.restart_manager();
    world.run(5 * SECOND);
    world.admin(AdminRequest::StartScrub).unwrap();
    world.run(5 * SECOND);
    let damaged = world.status().scrub.unwrap().damaged;
    assert_eq!(damaged, 5, "the first findings are repeated");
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
    let (incarnation, after) = (Incarnation(77), world.record("v").generation);
    let open = NodeRequest::Petition {
        attachment: found.attachment.id,
        volume: found.attachment.volume,
        petition: Petition::Open { incarnation, after },
    };
    world.call("d", Request::Node(open)).unwrap();

    assert_eq!(world.status().health, Health::Ok);
    world.run(300 * SECOND);
    assert_eq!(
        world.status().health,
        Health::Unavailable,
        "a program's calls may hang"
    );
}

#[test]
fn an_idle_log_that_cannot_spare_a_member_is_not_ok() {
    let mut world = World::new(12);
    world.create("v", MIB).unwrap();
    let group = world.group_of("v");
    group[..2].iter().for_each(|&index| world.kill(index));
    world.run(40 * SECOND);
    group[..2].iter().for_each(|&index| world.start(index));
    world.wait_ok();

    let mut outsiders = world.log_of("v");
    outsiders.retain(|index| !group.contains(index));
    assert_eq!(outsiders.len(), 2);
    outsiders.iter().for_each(|&index| world.kill(index));
    assert_eq!(world.status().health, Health::Degraded);
    assert!(has_reason(&mut world, "the log of v"));
    world.wait_ok();
}

fn has_reason(world: &mut World, words: &str) -> bool {
    world.status().reasons.iter().any(|it| it.contains(words))
}

#[test]
fn the_health_tells_of_a_steward_that_cannot_reach_the_servers() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    world.servers.iter_mut().for_each(|it| it.is_deaf = true);
    world.restart_manager();
    world.run(15 * SECOND);
    assert_eq!(world.status().health, Health::Unavailable);
    assert!(has_reason(&mut world, "cannot reach"));

    world.servers.iter_mut().for_each(|it| it.is_deaf = false);
    world.wait_ok();
}

#[test]
fn a_restored_manager_whose_clock_is_behind_needs_no_restart() {
    let mut world = World::new(6);
    world.create("v", MIB).unwrap();
    world.attach(A, "v", false).unwrap();
    let backup = world.manager.copy();
    world.run(60 * SECOND);
    world.restart_manager();
    world.run(5 * SECOND);

    world.manager.reset_wall_clock(world.now);
    world.start_manager_on(backup, Provenance::Backup);
    world.run_until(|world| world.resume(false).is_ok());
    world.attach(B, "v", true).unwrap();
    world.open(B, "v");
    world.wait_ok();
}
