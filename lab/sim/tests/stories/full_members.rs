//! Writes that full members refuse, and what they leave at the members that have room.

use stonework_lab_sim::story::{Access, Error, Group, Host, Value, Verb};

use crate::SECOND;

/// A holder that has heard from every member, in a group whose first members have no room even for
/// a record.
fn holder_beside_full(members: u32) -> (Group, Host) {
    let mut group = Group::new("4+2");
    group.allow_refusals();
    (0..members).for_each(|server| group.overfill(server));
    let holder = group.attach(Access::Exclusive);
    group.read_as(holder);
    group.wait(SECOND);
    (group, holder)
}

fn assert_that_the_next_holder_reads(group: &mut Group, holder: Host) {
    group.wait(SECOND);
    group.crash(holder);
    let heir = group.attach(Access::Exclusive);
    group.begin_read(heir);
    group.wait(60 * SECOND);
    assert!(!group.is_waiting(heir), "the new holder's read hangs");
}

#[test]
fn a_holders_first_refused_write_leaves_nothing_to_collect() {
    let (mut group, holder) = holder_beside_full(2);
    group.begin_write(holder);
    assert_that_the_next_holder_reads(&mut group, holder);
}

#[test]
fn a_write_beside_a_full_member_and_a_dead_one_leaves_nothing_to_collect() {
    let (mut group, holder) = holder_beside_full(1);
    group.silence(5);
    group.tell_of_link(holder, 5, false);
    group.begin_write(holder);
    assert_that_the_next_holder_reads(&mut group, holder);
}

/// H9: the writer cannot know yet that the members are full.
#[test]
#[should_panic(expected = "the new holder's read hangs")]
fn a_block_is_read_whose_write_was_in_flight_as_the_disks_ran_out() {
    let (mut group, holder) = holder_beside_full(0);
    (0..2).for_each(|server| group.overfill(server));
    group.begin_write(holder);
    assert_that_the_next_holder_reads(&mut group, holder);
}

/// H8: the writer cannot know yet that the member is dead.
#[test]
#[should_panic(expected = "the new holder's read hangs")]
fn a_block_is_read_whose_write_was_in_flight_as_a_member_died_beside_a_full_one() {
    let (mut group, holder) = holder_beside_full(1);
    group.silence(5);
    group.begin_write(holder);
    assert_that_the_next_holder_reads(&mut group, holder);
}

/// H8: only m members are left that have room for the block, and a write needs m+f.
#[test]
#[should_panic(expected = "the overwrite hangs")]
fn a_block_that_was_written_past_a_full_member_is_overwritten_beside_a_dead_one() {
    let (mut group, holder) = holder_beside_full(1);
    group.write_as(holder).unwrap();
    group.silence(5);
    group.begin_write(holder);
    group.wait(60 * SECOND);
    assert!(!group.is_waiting(holder), "the overwrite hangs");
}

/// A holder trims a block of which two members without room for a record have refused a write.
fn trim_that_finds_no_room() -> (Group, Host) {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    group.allow_refusals();
    (0..2).for_each(|server| group.overfill(server));
    group.write_as(holder).unwrap_err();

    group.let_wait_for_room(holder, 20 * SECOND);
    group.begin_trim(holder);
    group.wait(2 * SECOND);
    (group, holder)
}

/// N682: a server has no room for a moment whenever its file system has refused a write.
#[test]
fn a_trim_waits_out_a_passing_lack_of_room() {
    let (mut group, holder) = trim_that_finds_no_room();
    (0..2).for_each(|server| group.set_full(server, false));
    group.end(holder).expect("the trim has not waited");
}

#[test]
fn a_trim_waits_for_room_no_longer_than_a_write() {
    let (mut group, holder) = trim_that_finds_no_room();
    group.wait(20 * SECOND);
    assert!(!group.is_waiting(holder) && group.end(holder).is_err());
}

/// N682: the trim holds no lock while it waits, so a later write and a read overtake it.
#[test]
fn a_trim_that_has_waited_for_room_takes_effect_once() {
    let (mut group, holder) = trim_that_finds_no_room();
    (0..2).for_each(|server| group.set_full(server, false));
    group.begin_write(holder);
    group.begin_read(holder);
    group.wait(5 * SECOND);
    assert!(!group.is_waiting(holder));

    let value = group.write_as(holder).unwrap();
    group.wait(30 * SECOND);
    assert_eq!(group.read_as(holder), value);
}

/// N682: the room comes only after the volume has changed hands.
#[test]
fn a_trim_that_waits_for_room_does_not_zero_the_next_holders_write() {
    let (mut group, holder) = trim_that_finds_no_room();
    group.lose(move |message| message.requester.node == holder.node());
    (0..2).for_each(|server| group.set_full(server, false));
    let heir = group.attach(Access::Exclusive);
    let value = group.write_as(heir).unwrap();

    group.heal();
    group.wait(30 * SECOND);
    assert!(!group.is_waiting(holder) && group.end(holder).is_err());
    assert_eq!(group.read_as(heir), value);
}

/// A holder on full disks, whose writes wait for room for an hour.
fn patient_holder() -> (Group, Host) {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    group.fill_all_disks();
    group.let_wait_for_room(holder, 3600 * SECOND);
    (group, holder)
}

/// N1140.
#[test]
fn a_write_that_has_stopped_waiting_for_room_fails_and_never_takes_effect() {
    let (mut group, holder) = patient_holder();
    group.begin_write(holder);
    group.wait(2 * SECOND);
    group.stop_waiting_for_room(holder);
    assert_eq!(group.end(holder), Err(Error::Full));

    (0..6).for_each(|server| group.set_full(server, false));
    group.wait(30 * SECOND);
    assert_eq!(group.read_as(holder), Value::Zeros);
}

/// N1140: the two may come from different connections, and be merged or share a read-modify-write.
#[test]
fn a_write_that_stops_waiting_for_room_leaves_its_neighbour_waiting() {
    for is_merged in [false, true] {
        let (mut group, holder) = patient_holder();
        if is_merged {
            group.begin_write_in_halves(holder);
        } else {
            group.begin_on_half(holder, Verb::Write, 1);
            group.begin_on_half(holder, Verb::Write, 0);
        }
        group.wait(2 * SECOND);
        assert_eq!(group.open_calls(holder), 2);
        group.stop_waiting_for_room(holder);
        group.wait(5 * SECOND);
        assert_eq!(group.open_calls(holder), 1);

        (0..6).for_each(|server| group.set_full(server, false));
        group.end(holder).expect("the neighbour has not waited");
        // The checker knows that the failed half must read as zeros.
        group.read_as(holder);
    }
}
