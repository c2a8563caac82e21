//! Full disks on which pending versions have taken all the room that is kept for them.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Host, Kind};

use crate::SECOND;

/// The members lend nothing, as if their disks were tiny or a liar had borrowed it all. Only the
/// client's rules then keep writes from waiting for each other.
fn without_loans(group: &mut Group) {
    (0..6).for_each(|server| group.use_up_loans(server));
}

#[test]
fn a_write_that_crowded_members_refuse_leaves_the_room_of_the_others_to_the_write_that_they_hold() {
    two_writes_across_an_outage(without_loans);
}

#[test]
fn so_it_does_with_loans() {
    two_writes_across_an_outage(|_| {});
}

fn two_writes_across_an_outage(set_up: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    set_up(&mut group);
    let [first, second] = [Access::Shared; 2].map(|access| group.attach(access));
    group.write_as(first).unwrap();
    group.wait(10 * SECOND);
    (0..6).for_each(|server| group.crowd(server, 1));

    group.silence(0);
    group.silence(1);
    group.begin_write(first);
    group.wait(SECOND);
    group.begin_write(second);
    group.wait(SECOND);

    // The second writer is the first to reach the two members that come back.
    group.heal();
    group.lose(move |message| message.requester.node == first.node());
    group.wait(5 * SECOND);
    group.heal();
    group.wait(5 * SECOND);
    assert!(!group.is_waiting(first) && !group.is_waiting(second));
}

#[test]
fn a_holder_asks_for_the_steward_only_if_its_own_write_is_in_the_way() {
    let mut group = Group::new("4+2");
    without_loans(&mut group);
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);

    (0..6).for_each(|server| group.crowd(server, 0));
    group.begin_write(holder);
    group.wait(60 * SECOND);
    assert!(group.is_waiting(holder) && group.count(Mark::Exhausted) == 0);

    (0..4).for_each(|server| group.crowd(server, 1));
    group.wait(40 * SECOND);
    assert_eq!(group.count(Mark::Exhausted), 1);
}

/// With loans, a write that is in the way ends instead.
#[test]
fn with_loans_it_does_not_ask_at_all() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);

    (0..6).for_each(|server| group.crowd(server, 0));
    group.begin_write(holder);
    group.wait(60 * SECOND);
    assert!(group.is_waiting(holder));

    (0..4).for_each(|server| group.crowd(server, 1));
    group.wait(40 * SECOND);
    assert!(!group.is_waiting(holder) && group.count(Mark::Exhausted) == 0);
}

/// N351: the write has waited for the two members, and not for room.
#[test]
fn an_outage_does_not_count_as_a_wait_for_room() {
    outage_beside_crowded_members(without_loans);
}

#[test]
fn nor_does_it_with_loans() {
    outage_beside_crowded_members(|_| {});
}

fn outage_beside_crowded_members(set_up: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    set_up(&mut group);
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);

    group.silence(0);
    group.silence(1);
    group.crowd(2, 0);
    group.begin_write(holder);
    group.wait(5 * SECOND);
    group.crowd(2, 1);
    group.wait(60 * SECOND);

    // Other guests' writes are the first to reach the members that come back.
    (0..2).for_each(|server| group.crowd(server, 0));
    group.heal();
    group.wait(15 * SECOND);
    (0..2).for_each(|server| group.crowd(server, 1));
    group.end(holder).unwrap();
    assert_eq!(group.count(Mark::Exhausted), 0);
}

/// H5: the manager fences no tenant on the word of f members, so such a member stays crowded.
#[test]
#[should_panic(expected = "the overwrite hangs")]
fn a_member_that_another_tenant_has_crowded_does_not_stop_overwrites_beside_a_dead_one() {
    let mut group = Group::new("4+2");
    without_loans(&mut group);
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);

    group.crowd(0, 0);
    group.silence(5);
    group.begin_write(holder);
    group.wait(20 * SECOND);
    assert!(!group.is_waiting(holder), "the overwrite hangs");
}

/// The tenant has taken the member's room, but not what the member can lend.
#[test]
fn a_crowded_member_lends_room_to_an_overwrite_beside_a_dead_one() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);

    group.crowd(0, 0);
    group.silence(5);
    group.begin_write(holder);
    group.wait(20 * SECOND);
    assert!(!group.is_waiting(holder), "the overwrite hangs");
}

/// N684: the four members that stayed up hold a dead holder's writes, and have no room for the
/// rewrites that would retire those.
#[test]
fn a_new_holder_closes_beside_members_that_its_predecessors_writes_have_crowded() {
    let (mut group, holder) = holder_beside_full_disks(4);
    (0..2).for_each(|server| group.silence(server));
    (0..4).for_each(|extent| group.begin_write_in(holder, extent));
    group.wait(SECOND);
    group.crash(holder);

    (2..6).for_each(|server| group.crowd(server, 4));
    group.heal();
    let heir = group.attach(Access::Exclusive);
    group.wait(25 * SECOND);
    assert!(group.has_closed_generation(heir), "the rewrites wait");
    assert_eq!(group.count(Mark::Exhausted), 0);
}

/// N684: if the writer died, its successor would find the loans gone.
#[test]
fn a_write_borrows_nothing_in_an_outage() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);
    for server in 0..2 {
        group.silence(server);
        group.tell_of_link(holder, server, false);
    }
    group.crowd(2, 0);
    let before = group.pieces(2);
    group.begin_write(holder);
    group.wait(10 * SECOND);
    assert_eq!(group.pieces(2), before);

    group.heal();
    (0..2).for_each(|server| group.tell_of_link(holder, server, true));
    group.end(holder).unwrap();
}

/// H5: each write has taken the last room of three members.
#[test]
fn two_writes_that_each_reach_half_of_the_crowded_members_first_both_succeed() {
    two_writes_split_the_room(|_| {});
}

/// What is left of H5.
#[test]
#[should_panic(expected = "the writes wait for each other")]
fn two_writes_that_split_the_room_succeed_without_loans() {
    two_writes_split_the_room(without_loans);
}

fn two_writes_split_the_room(set_up: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    set_up(&mut group);
    let [first, second] = [Access::Shared; 2].map(|access| group.attach(access));
    group.write_as(first).unwrap();
    group.wait(10 * SECOND);
    (0..6).for_each(|server| group.crowd(server, 1));

    for (host, others) in [(first, 3..6), (second, 0..3)] {
        group.lose(move |message| {
            message.requester.node == host.node() && others.contains(&message.server.0)
        });
        group.begin_write(host);
    }
    group.wait(SECOND);
    group.heal();
    group.wait(20 * SECOND);
    assert!(
        !group.is_waiting(first) && !group.is_waiting(second),
        "the writes wait for each other"
    );
}

/// A holder that has met a full server, and has written the blocks of so many extents.
fn holder_beside_full_disks(extents: u32) -> (Group, Host) {
    let mut group = Group::with_extents("4+2", extents);
    let holder = group.attach(Access::Exclusive);
    group.fill_disk(0);
    for extent in 0..extents as usize {
        group.begin_write_in(holder, extent);
        group.end(holder).unwrap();
        group.wait(SECOND);
        group.set_full(0, false);
    }
    group.wait(10 * SECOND);
    (group, holder)
}

/// N522: each member gets room for one write at another time.
#[test]
fn one_holders_waiting_writes_do_not_split_the_room_that_comes_free() {
    room_comes_free(without_loans);
}

#[test]
fn nor_do_they_with_loans() {
    room_comes_free(|_| {});
}

fn room_comes_free(set_up: fn(&mut Group)) {
    let (mut group, holder) = holder_beside_full_disks(8);
    set_up(&mut group);
    (0..6).for_each(|server| group.crowd(server, 0));
    (0..8).for_each(|extent| group.begin_write_in(holder, extent));
    group.wait(2 * SECOND);

    let before = group.committed(0);
    for server in 0..6 {
        group.crowd(server, 1);
        group.wait(SECOND / 2);
    }
    group.wait(3 * SECOND);
    assert_ne!(group.committed(0), before, "the writes wait for each other");
}

/// N680: the older write has no room until the younger one has ended.
#[test]
fn a_write_that_lacks_one_tag_does_not_yield_to_an_older_one_that_waits_for_its_room() {
    younger_write_holds_the_room(without_loans);
}

#[test]
fn nor_does_it_yield_with_loans() {
    younger_write_holds_the_room(|_| {});
}

fn younger_write_holds_the_room(set_up: fn(&mut Group)) {
    let (mut group, holder) = holder_beside_full_disks(2);
    set_up(&mut group);
    (0..6).for_each(|server| group.crowd(server, 0));
    group.begin_write_in(holder, 1);
    group.wait(2 * SECOND);

    // The younger write is the first at four members, and then at the two others.
    let before = group.committed(0);
    (0..4).for_each(|server| group.crowd(server, 1));
    group.begin_write_in(holder, 0);
    group.wait(SECOND);
    (4..6).for_each(|server| group.crowd(server, 2));
    group.wait(3 * SECOND);
    assert_ne!(group.committed(0), before, "it holds the room and yields");
}

/// N522: the new write begins just as the three members for which the older one waits have room.
#[test]
fn a_new_write_leaves_the_room_to_an_older_one_that_holds_some() {
    new_write_meets_an_older_one(|_| {});
}

/// What is left of H5.
#[test]
#[should_panic(expected = "the writes wait for each other")]
fn a_new_write_leaves_the_room_to_an_older_one_without_loans() {
    new_write_meets_an_older_one(without_loans);
}

fn new_write_meets_an_older_one(set_up: fn(&mut Group)) {
    let (mut group, holder) = holder_beside_full_disks(2);
    set_up(&mut group);
    (0..6).for_each(|server| group.crowd(server, usize::from(server < 3)));
    let before = group.committed(0);
    group.begin_write_in(holder, 0);
    group.wait(2 * SECOND);

    (3..6).for_each(|server| group.crowd(server, 1));
    group.begin_write_in(holder, 1);
    group.wait(3 * SECOND);
    assert_ne!(group.committed(0), before, "the writes wait for each other");
}

/// A holder that has written 128 blocks, and has last heard that all members are full.
fn holder_of_long_writes() -> (Group, Host) {
    let mut group = Group::with_blocks("4+2", 128);
    let holder = group.attach(Access::Exclusive);
    for is_full in [false, true] {
        (0..6)
            .filter(|_| is_full)
            .for_each(|it| group.fill_disk(it));
        group.begin_write_of(holder, 0..128);
        group.end(holder).unwrap();
        group.wait(10 * SECOND);
    }
    (0..6).for_each(|server| group.set_full(server, false));
    (group, holder)
}

/// N683: each member has room for one of them, and the first is slow on its way to three members.
#[test]
fn two_long_writes_of_one_holder_do_not_split_the_room_of_full_members() {
    two_long_writes(without_loans);
}

#[test]
fn nor_do_two_long_writes_with_loans() {
    two_long_writes(|_| {});
}

fn two_long_writes(set_up: fn(&mut Group)) {
    let (mut group, holder) = holder_of_long_writes();
    set_up(&mut group);
    (0..6).for_each(|server| group.crowd(server, 64));
    let is_early = std::rc::Rc::new(std::cell::Cell::new(true));
    let seen = is_early.clone();
    group.delay(SECOND / 10, move |it| {
        seen.get() && it.kind == Kind::Prepare && it.server.0 < 3
    });

    group.begin_write_of(holder, 0..64);
    is_early.set(false);
    group.begin_write_of(holder, 64..128);
    group.wait(20 * SECOND);
    assert!(!group.is_waiting(holder), "the writes wait for each other");
}

/// The first write never has its tags. The second is short of them too, but must be sent.
#[test]
fn a_long_write_does_not_wait_for_the_turn_of_one_that_an_outage_holds_up() {
    let (mut group, holder) = holder_of_long_writes();
    (0..6).for_each(|server| group.fill_disk(server));
    (4..6).for_each(|server| group.silence(server));
    let before = group.pieces(0);
    group.begin_write_of(holder, 64..128);
    group.begin_write_of(holder, 0..64);
    group.wait(4 * SECOND);
    assert_eq!(group.pieces(0), before + 128);
}
