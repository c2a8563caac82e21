//! One fault must not destroy an acknowledged write, after the manager has given a source another
//! shard (L4).
//!
//! The manager first has the members that *stay* pass a sync check. The member that leaves is not
//! asked. It may have committed a version that still needs the source's piece, so it must not give
//! tags for lower versions, which it does not store, on the strength of that one.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::member::SyncState;

use crate::SECOND;

fn is_in_sync(group: &mut Group, server: u32) -> bool {
    group.sync_state(server) > Some(SyncState::Rebuilding)
}

/// The one fault is that server 4 falls silent for good, at the very end. It may be a liar, or its
/// disk may die. No other server loses anything, and no client lies.
///
/// A write that begins after the dead one outranks it. So to be lower, it must have `begun_early`.
fn play(target: u32, begun_early: bool) {
    let mut group = Group::new("4+2");
    group.write();

    // Server 5 is slow, and no write waits for it. A sharer whose clock is ahead dies, and only
    // server 1 has its Commit.
    group.lose(|it| it.server.0 == 5 && matches!(it.requester.node, Node::Host(_)));
    let is_held_up = Rc::new(Cell::new(true));
    let early = begun_early.then(|| {
        let (writer, is_held_up) = (group.attach(Access::Shared), is_held_up.clone());
        group.lose(move |it| {
            it.requester.node == writer.node() && it.kind == Kind::Commit && is_held_up.get()
        });
        let written = group.begin_write(writer);
        group.wait(SECOND / 100);
        (writer, written)
    });
    let ahead = group.attach(Access::Shared);
    group.skew(ahead, 60);
    group.lose(move |it| {
        it.requester.node == ahead.node() && it.kind == Kind::Commit && it.server.0 != 1
    });
    let dead = group.begin_write(ahead);
    group.wait(SECOND / 100);
    group.crash(ahead);

    // A move. Server 1 is slow with its handover, so the source stays.
    group.lose(|it| it.requester.node == Node::Server(ServerId(1)) && it.kind == Kind::ListDigests);
    group.begin_move(0, 6);
    group.wait(3 * SECOND);
    group.drop_sources();

    // Server 1 is to leave, as drained or as stalled. This is all that `check_source_is_spare` asks.
    let staying = [6, 2, 3, 4, 5];
    assert!(staying.iter().all(|&it| is_in_sync(&mut group, it)) && !is_in_sync(&mut group, 1));
    group.order_sync_check();
    group.wait(3 * SECOND);

    is_held_up.set(false);
    let (writer, written) = early.unwrap_or_else(|| {
        let writer = group.attach(Access::Shared);
        (writer, group.begin_write(writer))
    });
    // The early write goes on only when it next retransmits.
    let patience = if begun_early {
        6 * SECOND
    } else {
        SECOND / 100
    };
    group.wait(patience);
    if group.is_waiting(writer) {
        group.heal();
    }
    group.end(writer).unwrap();
    group.wait(SECOND);
    assert!(staying.iter().all(|&it| is_in_sync(&mut group, it)));
    assert!(staying.iter().all(|&it| group.has_passed_sync_check(it)));

    group.compromise(4);
    group.heal();
    group.begin_move(1, target);
    group.wait(600 * SECOND);
    assert!([written, dead].contains(&group.read()));
}

#[test]
fn control_with_a_spare_as_the_target() {
    play(7, false);
    play(7, true);
}

#[test]
fn a_source_that_takes_another_shard_takes_no_acknowledged_write_with_it() {
    play(0, false);
}

#[test]
fn nor_one_that_was_under_way_before_the_move() {
    play(0, true);
}

/// A handover of a whole disk can take long, and a sharer with a slow clock must not wait for it.
#[test]
fn a_write_below_the_committed_version_does_not_wait_for_the_whole_handover() {
    let mut group = Group::new("4+2");
    let ahead = group.attach(Access::Shared);
    group.skew(ahead, 3600);
    group.write_as(ahead).unwrap();

    group.lose(|it| it.kind == Kind::ListDigests && it.requester.node != Node::Server(ServerId(6)));
    group.begin_move(0, 6);
    group.wait(3 * SECOND);
    group.compromise(5);

    let writer = group.attach(Access::Shared);
    let written = group.write_as(writer).unwrap();
    assert!(!is_in_sync(&mut group, 1));
    assert_eq!(group.read(), written);
}
