//! Blocks that a full member has missed, which the surveys list beside silent members (N1270). The first story of that
//! bug is in `surveys`.

use std::ops::Range;

use stonework_lab_sim::story::{Access, Group, Host, Kind, Node, Value};
use stonework_protocol::member::Settings;

use crate::SECOND;
use crate::half_committed::is_a_hosts_read;
use crate::hidden_writes::plant;
use crate::takeover::{hiding, try_to_surface};

fn must_read(group: &mut Group, host: Host) -> Value {
    group.begin_read(host);
    group.wait(60 * SECOND);
    assert!(!group.is_waiting(host), "the read has waited a minute");
    group.end_read(host)
}

fn miss_and_die(code: &str, full: Range<u32>, dead: Range<u32>) -> (Group, Value) {
    let mut group = Group::new(code);
    full.for_each(|server| group.overfill(server));
    let value = group.write();
    group.wait(SECOND);
    dead.for_each(|server| group.silence(server));
    (group, value)
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn the_close_ends_beside_f_full_members_and_f_dead_ones() {
    for (code, full, dead) in [("4+2", 0..1, 5..6), ("8+4", 0..2, 10..12)] {
        let (mut group, value) = miss_and_die(code, full, dead);
        let holder = group.attach(Access::Exclusive);
        assert_eq!(must_read(&mut group, holder), value);
        assert!(group.has_closed_generation(holder));
    }
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the close never ended")]
fn so_does_the_stewards() {
    let (mut group, value) = miss_and_die("4+2", 0..1, 5..6);
    group.close_by_steward();
    let reader = group.attach(Access::ReadOnly);
    assert_eq!(must_read(&mut group, reader), value);
}

/// Server 0 has had no room for a block of each extent, and server 5 is dead.
fn miss_more_than_a_survey_lists() -> (Group, Host) {
    let settings = Settings {
        unsettled_blocks: 4,
        ..Settings::default()
    };
    let mut group = Group::with_extents_and("4+2", 8, settings);
    group.overfill(0);
    let writer = group.attach(Access::Shared);
    for extent in 0..8 {
        group.begin_write_in(writer, extent);
        group.end(writer).unwrap();
    }
    group.wait(SECOND);
    group.crash(writer);
    group.silence(5);
    let holder = group.attach(Access::Exclusive);
    (group, holder)
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn more_such_blocks_than_a_survey_lists_are_read() {
    let (mut group, holder) = miss_more_than_a_survey_lists();
    assert_ne!(must_read(&mut group, holder), Value::Zeros);
}

/// A known issue, N1370.
#[test]
#[should_panic(expected = "the close has waited a minute")]
fn their_volume_is_opened_for_writing() {
    let (mut group, holder) = miss_more_than_a_survey_lists();
    group.wait(60 * SECOND);
    assert!(group.has_all_lists(holder), "the close has waited a minute");
}

/// A known issue, N1370.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn such_a_block_is_read_during_a_move() {
    let (mut group, value) = miss_and_die("4+2", 0..1, 0..0);
    group.begin_move(1, 6);
    group.wait(10 * SECOND);
    group.silence(5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(must_read(&mut group, holder), value);
}

/// A known issue, N1370. The full member cannot catch up on the block, and so says nothing of it.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn such_a_block_is_read_after_the_full_member_has_restarted() {
    let (mut group, value) = miss_and_die("4+2", 0..1, 0..0);
    group.restart(0);
    group.wait(10 * SECOND);
    group.silence(5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(must_read(&mut group, holder), value);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn such_a_block_is_read_after_a_move_has_ended() {
    let mut group = Group::new("4+2");
    group.replace(1, 6);
    group.overfill(0);
    let value = group.write();
    group.wait(SECOND);
    group.silence(5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(must_read(&mut group, holder), value);
}

/// The close has not rewritten the block. Server 0 still lacks it when a holder loses its disk.
/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn such_a_block_outlasts_an_empty_disk_and_an_old_one() {
    for is_empty in [false, true] {
        let mut group = Group::new("4+2");
        let copy = Some(group.snapshot(1)).filter(|_| !is_empty);
        group.overfill(0);
        let value = group.write();
        group.wait(SECOND);
        group.silence(5);
        let holder = group.attach(Access::Exclusive);
        assert_eq!(must_read(&mut group, holder), value);
        group.heal();
        group.swap_disk(1, copy);
        group.wait(30 * SECOND);
        group.silence(2);
        assert_eq!(must_read(&mut group, holder), value);
    }
}

/// Server 0 has missed the second block, and alone holds a dead write of the first, which is trimmed and so needs no room.
/// The closer's first read does not hear it.
/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "group.has_closed_generation(holder)")]
fn a_leftover_at_the_full_member_holds_up_no_other_block() {
    close_beside_a_leftover_at_the_full_member(|group| group.silence(5));
}

#[test]
fn nor_if_the_silent_member_answers_reads() {
    close_beside_a_leftover_at_the_full_member(|group| answer_only_reads(group, 5));
}

/// The server gives no list and no tag, and does not count in a check.
pub fn answer_only_reads(group: &mut Group, server: u32) {
    group.lose(move |it| {
        it.server.0 == server && !is_a_hosts_read(it) && it.kind != Kind::Authorize
    });
    group.lose(move |it| it.server.0 == server && it.kind == Kind::Authorize && !it.is_request);
}

#[test]
fn a_member_that_has_missed_a_block_is_a_witness_in_its_check() {
    let (mut group, value) = miss_and_die("4+2", 0..1, 0..0);
    answer_only_reads(&mut group, 5);
    let holder = group.attach(Access::Exclusive);
    group.wait(10 * SECOND);
    assert!(group.has_closed_generation(holder));
    group.heal();
    assert_eq!(must_read(&mut group, holder), value);
}

fn close_beside_a_leftover_at_the_full_member(silence_5: fn(&mut Group)) {
    let mut group = Group::with_blocks("4+2", 2);
    let writer = group.attach(Access::Shared);
    group.write_as(writer).unwrap();
    group.begin_trim(writer);
    group.end(writer).unwrap();
    group.wait(SECOND);
    group.lose(|it| it.kind == Kind::Prepare && it.server.0 != 0);
    group.begin_write(writer);
    group.wait(SECOND);
    group.crash(writer);
    group.heal();
    group.overfill(0);
    let writer = group.attach(Access::Shared);
    group.begin_write_of(writer, 1..2);
    group.end(writer).unwrap();
    silence_5(&mut group);
    group.delay(SECOND / 10, |it| is_a_hosts_read(it) && it.server.0 == 0);

    let holder = group.attach(Access::Exclusive);
    group.wait(10 * SECOND);
    assert!(group.has_closed_generation(holder));
}

/// The holder has read the old value, and its check waits for the members that have the write pending.
#[test]
fn a_write_that_is_committed_during_the_check_is_not_missed() {
    let (mut group, _, version) = plant("4+2", 0..5);
    group.lose(|it| it.kind == Kind::ListPending);
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(SECOND / 2);
    let liar = group.compromise(5);
    (0..5).for_each(|server| _ = group.commit_as(&liar, &version, server));
    group.wait(10 * SECOND);
    group.heal();
    let first = group.end_read(holder);
    assert_eq!(group.read_as(holder), first, "the block has changed");
}

/// Servers 0 to 2 have committed a dead write that the full server 5 has missed. Server 3 hides it from the lists,
/// and server 2 from the reads, which hear neither server 0 nor server 1.
#[test]
fn a_half_committed_write_that_the_full_member_has_missed_is_still_rewritten() {
    let (mut group, _, version) = plant("4+2", 0..5);
    group.set_full(5, true);
    let [at_read, at_close] = [2, 3].map(|liar| hiding(&mut group, liar, &version));
    group.lose(|it| {
        let is_member = matches!(it.requester.node, Node::Server(_));
        is_member && matches!(it.kind, Kind::ListDigests | Kind::ListVersions)
    });
    (0..3).for_each(|server| _ = group.lying_commit(&version, server));
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 4);
    group.lose(|it| is_a_hosts_read(it) && it.server.0 < 3);
    let holder = group.play_briefly(3, at_close, |group| {
        let holder = group.attach(Access::Exclusive);
        group.wait(2 * SECOND);
        assert!(group.has_all_lists(holder));
        holder
    });
    group.heal();
    group.lose(|it| it.kind == Kind::ListDigests || is_a_hosts_read(it) && it.server.0 < 2);
    let liar = group.compromise(2);
    group.play(2, at_read);
    group.begin_read(holder);
    group.wait(10 * SECOND);
    group.heal();
    group.set_full(5, false);
    let first = group.end_read(holder);
    try_to_surface(&mut group, &liar, &version, &[0, 1, 3, 4, 5]);
    assert_eq!(group.read_as(holder), first, "the block has changed");
}
