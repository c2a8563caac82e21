//! L20: a server on an old copy of its disk helped a joining member to catch up, before it had caught
//! up itself. Beside one liar, or a second such disk, a read then returned an older value.
//!
//! That is f+1 faults. But without the move the same two faults only stall the read, and the
//! manager makes moves by itself, to rebalance.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::member::SyncState;

const SECOND: Duration = Duration::from_secs(1);

fn play(rolled_back: &[u32], is_first_write: bool) {
    play_with_joiners(rolled_back, is_first_write, &[6]);
}

/// The `joiners` get position 0 one after another, with no time to catch up but for the last.
fn play_with_joiners(rolled_back: &[u32], is_first_write: bool, joiners: &[u32]) {
    let mut group = Group::new("4+2");
    if !is_first_write {
        group.write();
    }
    group.wait(SECOND);
    let copies: Vec<_> = rolled_back.iter().map(|&it| group.snapshot(it)).collect();
    group.lose(|message| message.kind == Kind::Commit && message.server.0 >= 4);
    let acknowledged = group.write_at_m_members();
    group.wait(SECOND);
    group.heal();

    // Server 2 has the write, and is cut off for a while.
    group.silence(2);
    for (&server, copy) in rolled_back.iter().zip(copies) {
        group.swap_disk(server, Some(copy));
    }
    for &joiner in joiners {
        group.begin_move(0, joiner);
    }
    group.wait(2 * SECOND);
    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(2 * SECOND);
    group.heal();

    // The check of the history judges what this read returns.
    group.end(reader).unwrap();
    assert_eq!(group.read(), acknowledged);
}

#[test]
fn control_within_the_bound() {
    play(&[1], false);
    play(&[1], true);
}

#[test]
fn a_move_beside_two_old_disks_returns_no_older_value() {
    play(&[1, 3], false);
}

#[test]
fn a_move_beside_two_old_disks_returns_no_zeros() {
    play(&[1, 3], true);
}

#[test]
fn a_source_that_never_caught_up_is_no_witness() {
    play_with_joiners(&[1, 3], false, &[6, 7]);
    play_with_joiners(&[1, 3], true, &[6, 7]);
}

/// Server 6 acknowledges a write that server 0 never hears of, and is replaced before it has joined.
fn write_between_two_joiners(is_first_write: bool, silent: &[u32]) {
    let mut group = Group::new("4+2");
    if !is_first_write {
        group.write();
    }
    group.wait(SECOND);
    let copies = [1, 3].map(|it| (it, group.snapshot(it)));
    group.lose(|message| message.kind == Kind::ListDigests);
    group.lose(|message| message.kind == Kind::Commit && [4, 5].contains(&message.server.0));
    group.begin_move(0, 6);
    group.write_at_m_members();
    group.wait(SECOND);
    assert!(group.committed(6) > group.committed(4));

    group.begin_move(0, 7);
    group.heal();
    silent.iter().for_each(|&it| group.silence(it));
    for (server, copy) in copies {
        group.swap_disk(server, Some(copy));
    }
    let reader = group.attach(Access::ReadOnly);
    group.wait(2 * SECOND);
    group.begin_read(reader);
    group.wait(2 * SECOND);
    group.heal();

    // The check of the history judges what this read returns.
    group.end(reader).unwrap();
}

#[test]
fn an_earlier_source_is_no_witness_to_what_a_replaced_joiner_has_acknowledged() {
    for is_first_write in [false, true] {
        write_between_two_joiners(is_first_write, &[2]);
        write_between_two_joiners(is_first_write, &[2, 6]);
    }
}

/// N761 and N762. Only server 5 is faulty, and both sources are up.
#[test]
fn a_replaced_joiner_does_not_keep_its_successor_from_catching_up() {
    for is_write_unfinished in [false, true] {
        let mut group = Group::new("4+2");
        let value = group.write();
        if is_write_unfinished {
            group.start_write().commit_only_at([]).crash();
        }
        group.compromise(5);
        group.lose(|message| matches!(message.kind, Kind::ListDigests | Kind::ListVersions));
        group.begin_move(0, 6);
        group.begin_move(0, 7);
        group.restart(1);
        group.heal();

        group.wait(30 * SECOND);
        assert!(group.lacks_nothing(7), "the joiner has not caught up");
        assert!(group.lacks_nothing(1));
        assert_eq!(group.read(), value);
    }
}

/// A cure must not cost this: a power cut during a move, beside one silent liar.
#[test]
fn a_group_that_restarts_during_a_move_catches_up_beside_a_silent_member() {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.compromise(5);
    group.lose(|message| matches!(message.kind, Kind::ListDigests | Kind::ListVersions));
    group.begin_move(0, 6);
    [0, 1, 2, 3, 4, 6]
        .into_iter()
        .for_each(|it| group.restart(it));
    group.heal();
    group.wait_until_in_sync();
    assert_eq!(group.read(), value);
}

/// Server 0 is dead and being replaced, and server 5 is silent. No disk is old, and m servers that
/// have all the data are up.
fn replace_a_dead_server(restarts: bool) {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.wait(SECOND);
    group.silence(0);
    group.silence(5);
    group.lose(|message| message.kind == Kind::ListDigests);
    group.begin_move(0, 6);
    if restarts {
        group.restart(1);
    }
    group.heal();
    group.silence(0);
    group.silence(5);

    group.wait(300 * SECOND);
    assert!(
        group.lacks_nothing(6),
        "the joining member has not caught up"
    );
    assert_eq!(group.read(), value);
}

#[test]
fn control_without_a_restart() {
    replace_a_dead_server(false);
}

#[test]
fn a_member_restarts_while_a_dead_server_is_replaced_beside_a_silent_one() {
    replace_a_dead_server(true);
}

/// The same schedule, in a group of two extents. A write in one of them is unfinished.
fn read_beside_an_unfinished_write(extent: u32) {
    let mut group = Group::with_extents("4+2", 2);
    let value = group.write();
    group.lying_write_in(extent, group.rank_in(1), Flaws::default());
    group.lose(|message| message.kind == Kind::ListDigests);
    group.begin_move(0, 6);
    group.restart(1);
    group.heal();
    group.silence(0);
    group.silence(5);

    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(reader), "the read has waited ten minutes");
    assert_eq!(group.end_read(reader), value);
}

#[test]
fn an_unfinished_write_elsewhere_does_not_keep_them_waiting() {
    read_beside_an_unfinished_write(1);
}

/// A known issue. The joining member sees just what it sees in
/// [`a_move_beside_two_old_disks_returns_no_older_value`], if the source is slow there.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn nor_does_an_unfinished_write_keep_them_waiting() {
    read_beside_an_unfinished_write(0);
}

/// Of the four peers that answer, two are on old disks, server 5 has missed the write altogether,
/// and server 4 has missed its Commit.
#[test]
fn one_pending_piece_is_enough_to_hold_the_joiner_back() {
    for is_first_write in [false, true] {
        let mut group = Group::new("4+2");
        if !is_first_write {
            group.write();
        }
        group.wait(SECOND);
        let copies = [1, 3].map(|it| (it, group.snapshot(it)));
        group.lose(|it| it.server.0 == 5 || it.server.0 == 4 && it.kind == Kind::Commit);
        group.write_at_m_members();
        group.heal();

        group.silence(0);
        group.silence(2);
        for (server, copy) in copies {
            group.swap_disk(server, Some(copy));
        }
        group.begin_move(0, 6);
        let reader = group.attach(Access::ReadOnly);
        group.begin_read(reader);
        group.wait(60 * SECOND);
        assert!(group.is_waiting(reader));
        assert_eq!(group.sync_state(6), Some(SyncState::CatchingUp));
    }
}
