//! What may happen while a group's next record waits for its members. The simulator has the stories of the ballots
//! themselves.

use std::time::Duration;

use stonework_control::message::AdminRequest;
use stonework_control::{ServerState, VolumeSpec};
use stonework_map::{Code, MemberReport};

use crate::membership::{after_a_wide_volume, check_data, delete_wide_volume};
use crate::world::*;

/// The members store proposals, and the manager does not hear so.
fn keep_stores_quiet(report: &mut MemberReport, _: Duration) {
    report.ballots.retain(|it| it.proposal.is_none());
}

fn set_lies(world: &mut World, lie: fn(&mut MemberReport, Duration)) {
    world.servers.iter_mut().for_each(|it| it.lie = lie);
}

fn drain(world: &mut World, index: usize, drain: bool) {
    let name = format!("s{index}");
    (world.admin(AdminRequest::DrainServer { name, drain })).unwrap();
    world.run(5 * SECOND);
}

fn wide() -> Code {
    "8+2".parse().unwrap()
}

fn create_wide_volume(world: &mut World) -> bool {
    let spec = VolumeSpec {
        name: "later".into(),
        size_bytes: 8 * MIB,
        block_bytes: 4096,
        code: wide(),
    };
    world.admin(AdminRequest::CreateVolume(spec)).is_ok()
}

/// The members have stored a narrower code for the wide group, and nobody wants that any more.
fn with_a_proposed_narrowing() -> World {
    let mut world = after_a_wide_volume();
    delete_wide_volume(&mut world);
    set_lies(&mut world, keep_stores_quiet);
    drain(&mut world, 9, true);
    drain(&mut world, 9, false);
    assert!(!world.servers[0].report.member.group_proposals.is_empty());
    world
}

#[test]
fn a_joiner_keeps_its_room_while_the_members_are_asked() {
    let mut world = World::with_disks(7, 600, 1 << 30);
    world.kill(6);
    world.run(5 * SECOND);
    world.create_on(A, "v", 256 * MIB);
    world.fill(A, "v", 2, 1).unwrap();
    world.commit(A, "v");

    let slots = world.promised_parts(0) * 3 / 2;
    world.servers[6].usage.slots = slots;
    set_lies(&mut world, keep_stores_quiet);
    world.start(6);
    drain(&mut world, 0, true);
    assert!(!world.servers[1].report.member.group_proposals.is_empty());
    assert_eq!(world.promised_parts(6), 0);

    let _ = world.fill(A, "v", 64, 2);
    assert!(
        world.promised_parts(1) <= slots,
        "a promise is broken: Stall: the shard has outgrown its joiner"
    );
    set_lies(&mut world, |_, _| {});
    world.run_until(|world| world.server_views()[0].state == ServerState::Drained);
}

#[test]
fn no_volume_is_placed_on_a_group_that_a_lost_manager_may_have_narrowed() {
    let mut world = with_a_proposed_narrowing();
    let groups = Vec::from_iter(world.manager.groups().map(|it| it.id));
    world.restart_manager();
    world.run(5 * SECOND);
    assert!(
        !create_wide_volume(&mut world)
            || (world.record("later").shares.iter()).all(|it| !groups.contains(&it.group)),
        "a promise is broken: Fork: the volume's group may have another code"
    );

    set_lies(&mut world, |_, _| {});
    world.run(5 * SECOND);
    let mut old = world.manager.groups().filter(|it| groups.contains(&it.id));
    assert!(old.all(|it| it.code != wide()));
    drop(old);
    world.wait_ok();
    check_data(&mut world);
}

#[test]
fn a_narrowing_that_turns_up_late_does_not_take_a_volumes_group() {
    let mut world = with_a_proposed_narrowing();
    set_lies(&mut world, |report, _| {
        report.ballots.clear();
        report.group_proposals.clear();
    });
    world.restart_manager();
    world.run(5 * SECOND);
    assert!(create_wide_volume(&mut world));
    let group = world.credentials("later").groups.remove(0);

    set_lies(&mut world, |_, _| {});
    world.run_until(|world| world.credentials("later").groups[0].revision > group.revision);
    assert!(
        world.credentials("later").groups[0].code == wide(),
        "a promise is broken: Lost: the volume's group has another code"
    );
    world.wait_ok();
    assert!((world.servers.iter()).all(|it| it.report.member.group_proposals.is_empty()));
}

#[test]
fn a_proposal_whose_joiner_has_been_removed_since_is_signed_and_undone() {
    let mut world = crate::membership::with_data(6);
    set_lies(&mut world, keep_stores_quiet);
    world.add_server("rack-6");
    drain(&mut world, 0, true);
    drain(&mut world, 0, false);

    set_lies(&mut world, |report, _| {
        report.ballots.clear();
        report.group_proposals.clear();
    });
    world.kill(6);
    world.restart_manager();
    world.run(GRACE);
    let (name, force) = ("s6".into(), true);
    (world.admin(AdminRequest::RemoveServer { name, force })).unwrap();
    world.run_until(|world| world.server_views().len() == 6);

    set_lies(&mut world, |_, _| {});
    world.run_until(|world| world.server_views().len() == 7);
    world.run_until(|world| world.server_views().len() == 6);
    world.wait_ok();
    check_data(&mut world);
}
