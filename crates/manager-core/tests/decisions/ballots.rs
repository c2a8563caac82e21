//! What may happen while a group's next record waits for its members. The simulator has the stories of the ballots
//! themselves.

use std::collections::BTreeSet;
use std::time::Duration;

use stonework_control::message::AdminRequest;
use stonework_control::{ServerState, VolumeSpec};
use stonework_map::{Code, GroupId, MemberReport};

use crate::membership::{after_a_wide_volume, check_data, delete_wide_volume, with_data};
use crate::world::*;

/// The members store proposals, and the manager does not hear so.
fn keep_stores_quiet(report: &mut MemberReport, _: Duration) {
    report.ballots.retain(|it| it.proposal.is_none());
}

/// As if the only members that have a proposal were away.
fn hide_proposals(report: &mut MemberReport, _: Duration) {
    report.ballots.clear();
    report.group_proposals.clear();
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

/// Creates enough volumes to use every wide group that takes any, and returns their groups.
fn create_wide_volumes(world: &mut World) -> BTreeSet<GroupId> {
    let mut groups = BTreeSet::new();
    for name in (0..12).map(|index| format!("later-{index}")) {
        let spec = VolumeSpec {
            name: name.clone(),
            size_bytes: 8 * MIB,
            block_bytes: 4096,
            code: wide(),
        };
        world.admin(AdminRequest::CreateVolume(spec)).unwrap();
        groups.extend(world.record(&name).groups());
    }
    groups
}

fn wide_groups(world: &World) -> BTreeSet<GroupId> {
    let groups = world.manager.groups().filter(|it| it.code == wide());
    groups.map(|it| it.id).collect()
}

/// The members have stored a narrower code for these groups, and nobody wants that any more.
fn with_a_proposed_narrowing() -> (World, BTreeSet<GroupId>) {
    let mut world = after_a_wide_volume();
    delete_wide_volume(&mut world);
    set_lies(&mut world, keep_stores_quiet);
    drain(&mut world, 9, true);
    drain(&mut world, 9, false);

    let proposals = world.servers[0].report.member.group_proposals.iter();
    let narrowed = wide_groups(&world);
    assert!(narrowed.is_subset(&proposals.map(|it| it.claim().group.id).collect()));
    (world, narrowed)
}

#[test]
fn a_joiner_keeps_its_room_while_the_members_are_asked() {
    let mut world = World::with_volume(6);
    let slots = world.promised_parts(0) * 9 / 8;
    set_lies(&mut world, keep_stores_quiet);
    world.add_server("rack-6");
    world.servers[6].usage.slots = slots;
    drain(&mut world, 0, true);
    assert!(!world.servers[1].report.member.group_proposals.is_empty());
    assert_eq!(world.promised_parts(6), 0);

    // The new volume's group has all the servers that stay.
    world.create_on(B, "w", 4 * MIB);
    world.write(B, "w", 0, 4096, 1).unwrap();
    assert!(world.group_of("w").contains(&6));
    assert!(
        world.promised_parts(1) <= slots,
        "a promise is broken: Stall: the joiner's room is promised twice"
    );
    set_lies(&mut world, |_, _| {});
    world.run_until(|world| world.server_views()[0].state == ServerState::Drained);
}

#[test]
fn no_volume_is_placed_on_a_group_that_a_lost_manager_may_have_narrowed() {
    let (mut world, narrowed) = with_a_proposed_narrowing();
    world.restart_manager();
    world.run(5 * SECOND);
    assert!(
        create_wide_volumes(&mut world).is_disjoint(&narrowed),
        "a promise is broken: Fork: a volume's group may have another code"
    );

    set_lies(&mut world, |_, _| {});
    world.run_until(|world| wide_groups(world).is_disjoint(&narrowed));
    world.wait_ok();
    check_data(&mut world);
}

#[test]
fn a_narrowing_that_turns_up_late_does_not_take_a_volumes_group() {
    let (mut world, narrowed) = with_a_proposed_narrowing();
    set_lies(&mut world, hide_proposals);
    world.restart_manager();
    world.run(5 * SECOND);
    let used = create_wide_volumes(&mut world);
    assert!(!used.is_disjoint(&narrowed));

    set_lies(&mut world, |_, _| {});
    world.run(5 * SECOND);
    assert!(
        used.is_subset(&wide_groups(&world)),
        "a promise is broken: Wrong: a volume's group has another code"
    );
    world.wait_ok();
    assert!((world.servers.iter()).all(|it| it.report.member.group_proposals.is_empty()));
}

#[test]
fn a_proposal_whose_joiner_has_been_removed_since_is_signed_and_undone() {
    let mut world = with_data(6);
    set_lies(&mut world, keep_stores_quiet);
    world.add_server("rack-6");
    drain(&mut world, 0, true);
    drain(&mut world, 0, false);

    set_lies(&mut world, hide_proposals);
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
