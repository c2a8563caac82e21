//! When the servers are full, a guest can still read. But a closer must rewrite a listed block
//! before it reads that block, and very full disks refuse the record of an unwritten block. So one
//! liar's list must not be enough, or it could make the reads of any holes wait for ever (H10).

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node, Value};
use stonework_protocol::Incarnation;
use stonework_protocol::wire::{BlockAddress, RequestBody, ResponseBody};

use crate::SECOND;
use crate::takeover::{hide, try_to_surface};

fn story(is_listed: bool, full: std::ops::Range<u32>) {
    story_in(Group::new("4+2"), is_listed, full);
}

fn story_in(mut group: Group, is_listed: bool, full: std::ops::Range<u32>) {
    group.allow_refusals();
    full.for_each(|server| group.overfill(server));

    let block = BlockAddress {
        extent: 0,
        index: 0,
    };
    group.play(0, move |request| {
        let answer = ResponseBody::Pending {
            incarnation: Incarnation(1),
            blocks: Vec::from_iter(is_listed.then_some(block)),
            has_handed_over: true,
            compared_starts: Vec::new(),
        };
        let is_asked = matches!(request.body, RequestBody::ListPending { .. });
        Vec::from_iter(is_asked.then_some((request.id, answer)))
    });

    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(holder), "the read has waited ten minutes");
    group.end(holder).unwrap();
    assert_eq!(group.read_as(holder), Value::Zeros);
    assert!(
        group.has_closed_generation(holder),
        "the close has not ended"
    );
}

#[test]
fn control_with_room_or_without_the_lie() {
    story(true, 0..0);
    story(false, 1..6);
}

#[test]
fn a_false_list_stops_no_read_on_full_disks() {
    story(true, 1..6);
}

#[test]
fn nor_beside_one_full_disk() {
    story(true, 5..6);
}

/// The closer cannot tell a slow member from a dead one, so it goes on with the liar's list.
#[test]
fn nor_if_a_correct_list_is_a_second_late() {
    let mut group = Group::new("4+2");
    group.delay(SECOND, |it| {
        it.server.0 == 1 && it.kind == Kind::ListPending
    });
    story_in(group, true, 1..6);
}

/// Only server 3 shows the write to the closer's first read. The liar hides it, and two others that
/// hold it answer no Read for a while.
#[test]
fn a_doubtful_block_is_rewritten_if_its_check_fails() {
    let mut group = Group::new("4+2");
    let flaws = Flaws {
        skipped: [4, 5].into_iter().collect(),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(1), flaws);
    let liar = hide(&mut group, 0, &dead);
    group.set_full(5, true);
    group.lose(|it| it.kind == Kind::Read && [1, 2].contains(&it.server.0));

    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), Value::Zeros);
    group.heal();
    group.set_full(5, false);
    try_to_surface(&mut group, &liar, &dead, &[1, 2, 3, 4, 5]);
    assert_eq!(group.read_as(holder), Value::Zeros);
}

/// What is left of H10: the check of a doubtful block allows for every source.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn nor_during_a_move() {
    let mut group = Group::new("4+2");
    group.begin_move(5, 6);
    group.wait(10 * SECOND);
    group.delay(5 * SECOND, |it| {
        it.server.0 == 1 && matches!(it.requester.node, Node::Host(_))
    });
    story_in(group, true, 1..7);
}
