//! Correct clients.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Kind, Value};
use stonework_protocol::wire::RequestBody;

use crate::{DAY_SECONDS, SECOND};

#[test]
fn an_unwritten_block_reads_as_zeros() {
    assert_eq!(Group::new("4+2").read(), Value::Zeros);
}

#[test]
fn a_write_takes_two_rounds_and_a_read_one() {
    for code in ["4+2", "8+2", "8+4", "16+4"] {
        let mut group = Group::new(code);
        let host = group.attach(Access::Shared);
        let before = group.rounds(host);
        let value = group.write_as(host).unwrap();
        assert_eq!(group.rounds(host) - before, 2);
        assert_eq!(group.read_as(host), value);
        assert_eq!(group.rounds(host) - before, 3);
    }
}

#[test]
fn a_whole_write_does_not_wait_for_a_partial_write_that_has_yet_to_write() {
    let mut group = Group::new("4+2");
    let host = group.attach(Access::Exclusive);
    group.write_as(host).unwrap();
    let before = group.rounds(host);
    group.begin_partial_write(host);
    let value = group.write_as(host).unwrap();
    assert!(
        group.rounds(host) - before <= 3,
        "the partial write's read, and the write's two"
    );
    assert_eq!(group.read_as(host), value);
}

#[test]
fn a_silent_server_costs_no_round() {
    let mut group = Group::new("4+2");
    let host = group.attach(Access::Shared);
    group.silence(0);
    let before = group.rounds(host);
    let value = group.write_as(host).unwrap();
    assert_eq!(group.read_as(host), value);
    assert_eq!(group.rounds(host) - before, 3);
}

#[test]
fn a_writer_with_a_slow_clock_restamps_once() {
    let mut group = Group::new("4+2");
    group.write();
    let late = group.attach(Access::Shared);
    group.skew(late, -3600);
    let before = group.rounds(late);
    let new = group.write_as(late).unwrap();
    assert_eq!(
        (
            group.rounds(late) - before,
            group.count(Mark::RetriedWithHigherTimestamp)
        ),
        (3, 1)
    );
    assert_eq!(group.read(), new);
}

#[test]
fn a_holder_whose_clock_jumps_about_never_restamps() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    for days in [3, -3, 0] {
        group.skew(holder, days * DAY_SECONDS);
        let new = group.write_as(holder).unwrap();
        assert_eq!(group.read(), new);
    }
    assert_eq!(group.count(Mark::RetriedWithHigherTimestamp), 0);
}

#[test]
fn a_reader_finishes_the_write_of_a_dead_writer() {
    let mut group = Group::new("4+2");
    group.write();
    let new = group.start_write().commit_only_at([0, 1]).crash();
    group.silence(5);
    assert_eq!(group.read(), new);
    assert!(
        (0..5)
            .filter(|&server| group.committed(server) == group.committed(0))
            .count()
            >= 4
    );
}

#[test]
fn a_commit_collects_the_older_versions_at_once_if_nobody_is_reading() {
    let mut group = Group::new("4+2");
    group.write();
    group.start_write().commit_only_at([]).crash();
    group.write();
    group.wait(SECOND / 10);
    assert!((0..6).all(|server| group.pieces(server) == 1));
}

#[test]
fn a_commit_collects_the_older_versions() {
    let mut group = Group::new("4+2");
    group.write();
    group.read();
    group.start_write().commit_only_at([]).crash();
    group.write();
    group.wait(SECOND / 10);
    assert_eq!(
        (
            group.counters(0).pending_versions,
            group.counters(0).recent_versions
        ),
        (0, 2)
    );
    group.wait(2 * SECOND);
    assert!((0..6).all(|server| group.pieces(server) == 1));
}

#[test]
fn a_write_that_fewer_than_m_members_have_committed_is_not_acknowledged() {
    let mut group = Group::new("4+2");
    let writer = group.attach(Access::Shared);
    group.lose(|message| message.kind == Kind::Commit && message.server.0 >= 3);
    group.begin_write(writer);
    group.wait(SECOND);
    assert!(group.is_waiting(writer));

    group.heal();
    group.end(writer).unwrap();
}

/// With the second attempt's secret, a liar could otherwise commit the first too, and the write
/// would be seen twice.
#[test]
fn a_server_is_shown_another_lock_for_each_attempt_of_a_write() {
    let mut group = Group::new("4+2");
    group.write();
    let locks = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = locks.clone();
    group.play(5, move |request| {
        if let RequestBody::Prepare { version, .. } = &request.body {
            seen.borrow_mut().insert(version.secret_hash);
        }
        Vec::new()
    });

    let late = group.attach(Access::Shared);
    group.skew(late, -3600);
    group.write_as(late).unwrap();
    assert_eq!(
        (
            group.count(Mark::RetriedWithHigherTimestamp),
            locks.borrow().len()
        ),
        (1, 2)
    );
}

#[test]
fn reads_that_queue_for_the_disks_ask_only_m_members_and_still_pass_a_silent_one() {
    let mut group = Group::new("4+2");
    let host = group.attach(Access::Exclusive);
    group.write_as(host).unwrap();
    group.delay(SECOND / 200, |it| it.kind == Kind::Read && !it.is_request);
    (0..10).for_each(|_| _ = group.read_as(host));

    let asked = Rc::new(RefCell::new(Vec::new()));
    let noted = asked.clone();
    group.lose(move |it| {
        noted
            .borrow_mut()
            .extend((it.kind == Kind::Read && it.is_request).then_some(it.server.0));
        false
    });
    (0..20).for_each(|_| group.begin_read(host));
    group.end(host).unwrap();
    assert_eq!(asked.borrow().len(), 15 * 5 + 5 * 4);

    let last_asked = *asked.borrow().last().unwrap();
    group.silence(last_asked);
    (0..20).for_each(|_| group.begin_read(host));
    group.wait(SECOND * 18 / 1000);
    let first_requests = 2 * (15 * 5 + 5 * 4);
    assert_eq!(
        asked.borrow().len(),
        first_requests + 5 * 2,
        "it waited for the timer that repeats lost requests"
    );
    group.end(host).unwrap();
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "it waited for the timer")]
fn a_read_whose_first_members_are_late_soon_asks_the_rest() {
    read_beside_two_late_members(Access::Shared);
}

#[test]
fn a_holders_read_of_its_own_write_does() {
    read_beside_two_late_members(Access::Exclusive);
}

fn read_beside_two_late_members(access: Access) {
    let mut group = Group::new("4+2");
    let host = group.attach(access);
    let value = group.write_as(host).unwrap();
    group.wait(SECOND);

    group.silence(0);
    group.silence(1);
    group.begin_read(host);
    group.wait(SECOND / 200);
    assert!(
        !group.is_waiting(host),
        "it waited for the timer that repeats lost requests"
    );
    assert_eq!(group.read_as(host), value);
}
