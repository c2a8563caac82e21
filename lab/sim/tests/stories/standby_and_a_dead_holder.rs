//! A standby reads A, takes over, and reads B, although the holder that wrote B had died before the
//! first read (L26).
//!
//! The controls show why no rule can prevent that, if reads are to end without the manager. In one,
//! the holder's Commits are lost, so the first read must return A. Until the Commits arrive, the
//! standby and the servers see the same as in that story. In the other, the holder is only slow, and
//! B is acknowledged. They see the same as in that story throughout, so the second read must return
//! B.

use stonework_lab_sim::story::{Access, Group, Kind, Value};

use crate::SECOND;

/// Returns A and B, and what the standby reads before and after its takeover.
fn story(holder_dies: bool) -> ([Value; 2], [Value; 2]) {
    let mut group = Group::with_two_blocks("4+2");
    let (holder, standby) = (group.attach(Access::Exclusive), group.attach_standby());
    let a = group.write_as(holder).unwrap();

    // The holder has sent its Commits, and they take a second to arrive.
    group.delay(SECOND, move |it| {
        it.requester.node == holder.node() && it.kind == Kind::Commit && it.is_request
    });
    let b = group.begin_write(holder);
    group.wait(SECOND / 100);
    if holder_dies {
        group.crash(holder);
    }

    let before = group.read_as(standby);
    group.wait(2 * SECOND);
    if !holder_dies {
        group.end(holder).unwrap();
    }
    group.begin_write_elsewhere(standby);
    group.answer_standby();
    group.end(standby).unwrap();
    ([a, b], [before, group.read_as(standby)])
}

#[test]
fn control_an_acknowledged_write_must_appear() {
    let (written, read) = story(false);
    assert_eq!(read, written);
}

#[test]
fn control_the_first_read_must_end_though_the_commits_never_come() {
    let mut group = Group::with_two_blocks("4+2");
    let (holder, standby) = (group.attach(Access::Exclusive), group.attach_standby());
    let a = group.write_as(holder).unwrap();

    group.lose(move |it| it.requester.node == holder.node() && it.kind == Kind::Commit);
    group.begin_write(holder);
    group.wait(SECOND / 100);
    group.crash(holder);
    assert_eq!(group.read_as(standby), a);
}

#[test]
#[should_panic(expected = "the dead holder's write has appeared")]
fn a_dead_holders_write_does_not_appear_over_what_the_standby_has_read() {
    let (_, [before, after]) = story(true);
    assert_eq!(before, after, "the dead holder's write has appeared");
}
