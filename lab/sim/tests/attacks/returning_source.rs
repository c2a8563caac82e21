//! The manager gave a source its shard again while the joining member still lacked a piece. The
//! source started empty, and a version that owed it a piece was gone, after it had retired the
//! acknowledged one.
//!
//! The manager now waits for every member that stays to be in sync, which its own tests show. A
//! version that 2f+1 members have committed would survive even if it did not. One that fewer have
//! committed would not, so those must not say that they are in sync.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Group, Kind, Node, Value};
use stonework_protocol::member::SyncState;

const SECOND: Duration = Duration::from_secs(1);

/// Server 4 is the one liar. Nobody else is ever more than slow or cut off, and no disk loses
/// anything.
fn play(does_source_return: bool) {
    let mut group = Group::new("4+2");
    group.write();
    group.lose(|message| message.kind == Kind::Prepare && message.server.0 == 5);
    let new = group.start_write().commit_only_at([1, 2, 3, 4]).crash();
    group.heal();

    // A rebalance. The joining member commits the version, on the liar's word too. Then the liar falls
    // silent, and the only correct holders are 1, 2, 3 and the source.
    group.lose(|message| message.kind == Kind::Fetch);
    group.begin_move(0, 6);
    group.wait(6 * SECOND);
    group.compromise(4);
    assert_eq!(
        (group.sync_state(6), group.committed(6)),
        (Some(SyncState::Rebuilding), group.committed(1))
    );

    // The joining member is cut off past its grace, or removed with --force.
    group.begin_move(0, if does_source_return { 0 } else { 7 });
    group.heal();
    group.wait(60 * SECOND);
    assert_eq!(group.read(), new);
}

#[test]
fn control_with_any_other_target() {
    play(false);
}

#[test]
fn a_source_that_returns_takes_no_needed_piece_with_it() {
    play(true);
}

/// The liar is silent from the start, so nobody adopts the version before the last move.
fn play_without_an_adoption(target: u32) {
    let mut group = Group::new("4+2");
    group.write();
    group.lose(|message| message.kind == Kind::Prepare && message.server.0 == 5);
    let new = group.start_write().commit_only_at([1, 2, 3]).crash();
    move_twice_and_read(group, target, new);
}

fn move_twice_and_read(mut group: Group, target: u32, new: Value) {
    group.heal();
    group.compromise(4);

    group.lose(|message| message.kind == Kind::Fetch);
    group.begin_move(0, 6);
    group.wait(6 * SECOND);
    assert!(!group.is_in_sync(5));
    group.begin_move(0, target);
    group.heal();

    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(120 * SECOND);
    assert!(!group.is_waiting(reader), "the read has waited two minutes");
    assert_eq!(group.end_read(reader), new);
}

#[test]
fn control_with_any_other_target_and_no_adoption() {
    play_without_an_adoption(7);
}

/// N1339 in a group's first move, which is a price of N1335.
#[test]
#[should_panic(expected = "the read has waited two minutes")]
fn nor_if_the_liar_is_silent_from_the_start() {
    play_without_an_adoption(0);
}

/// A known issue, N1339, which is a price of N1333. Server 5 is not in sync, so the manager should not
/// make the last move.
#[test]
#[should_panic(expected = "the read has waited two minutes")]
fn nor_in_a_group_that_has_ended_a_move() {
    let mut group = Group::new("4+2");
    group.write();
    group.shard(3, 8);
    group.drop_sources_untold();
    group.lose(|message| message.kind == Kind::Prepare && message.server.0 == 5);
    let new = group.start_write().commit_only_at([1, 2, 8]).crash();
    move_twice_and_read(group, 0, new);
}

#[test]
fn members_are_not_whole_while_a_version_that_few_have_committed_needs_the_source() {
    for committers in [&[1][..], &[1, 2]] {
        let mut group = Group::new("4+2");
        group.write();
        group.lose(|message| message.kind == Kind::Prepare && message.server.0 == 5);
        group
            .start_write()
            .commit_only_at(committers.iter().copied())
            .crash();
        group.heal();
        group.compromise(4);

        group.lose(|message| message.kind == Kind::Fetch);
        group.begin_move(0, 6);
        for _ in 0..600 {
            group.wait(SECOND / 10);
            assert!(committers.iter().all(|&server| !group.is_in_sync(server)));
        }
    }
}

/// Its disk counts as stale until it has caught up. A restart before then made it quarantine what it
/// had just committed.
#[test]
fn a_source_that_returns_and_restarts_keeps_what_it_has_committed_in_its_new_shard() {
    let mut group = Group::new("4+2");
    group.write();
    group.shard(0, 6);
    group.lose(|message| {
        matches!(message.requester.node, Node::Server(id) if id.0 == 0)
            && message.kind == Kind::ListDigests
    });
    group.begin_move(0, 0);
    group.write();
    group.wait(SECOND);

    group.lose(|message| message.kind == Kind::Vouch);
    group.start_write().commit_only_at([0, 1]).crash();
    let new = group.committed(1);
    assert_eq!(
        (group.committed(0), group.sync_state(0)),
        (new, Some(SyncState::CatchingUp))
    );
    assert_ne!(group.committed(2), new);

    group.restart(0);
    group.wait(SECOND);
    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(SECOND);
    assert_eq!(group.committed(0), new);
}
