//! A move must not leave a group worse off than it was, if other members fail meanwhile.

use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::Positions;
use stonework_protocol::member::SyncState;
use stonework_protocol::wire::{RequestBody, ResponseBody};

use crate::SECOND;

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn a_move_beside_2f_dead_members_stops_no_read() {
    for (code, data, width) in [("4+2", 4, 6), ("8+2", 8, 10), ("8+4", 8, 12)] {
        let mut group = Group::new(code);
        let value = group.write();
        group.wait(SECOND);
        (data..width).for_each(|server| group.silence(server));

        group.begin_move(0, width);
        assert_eq!(group.read(), value, "{code}");
        group.wait(10 * SECOND);
        assert!(group.lacks_nothing(width), "{code}");
    }
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn nor_does_one_whose_joining_member_had_begun_to_catch_up() {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.wait(SECOND);
    group.lose(|message| message.kind == Kind::ListVersions);
    group.begin_move(0, 6);
    group.wait(SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::CatchingUp));

    group.heal();
    (4..6).for_each(|server| group.silence(server));
    assert_eq!(group.read(), value);
}

/// Server 0 comes back on an old disk, and is replaced before it has caught up.
#[test]
fn a_source_on_an_old_disk_does_not_stand_in() {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let old_disk = group.snapshot(0);
    group.write();
    group.wait(SECOND);

    (4..6).for_each(|server| group.silence(server));
    group.swap_disk(0, Some(old_disk));
    group.begin_move(0, 6);
    group.wait(10 * SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::Starting));
}

#[test]
fn a_source_does_not_stand_in_for_a_successor_that_has_lost_its_disk() {
    let mut group = Group::new("4+2");
    group.write();
    group.begin_move(0, 6);
    group.wait(10 * SECOND);
    group.write();

    (4..6).for_each(|server| group.silence(server));
    group.swap_disk(6, None);
    group.wait(10 * SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::Starting));
}

/// Only m − 1 peers record such a first start, which are too few to show a disk from before it to be
/// stale. But that disk says itself that its member is joining.
#[test]
fn a_disk_from_before_a_start_that_a_source_stood_in_for_is_not_believed() {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    group.lose(|message| message.kind == Kind::AnnounceIncarnation);
    group.begin_move(0, 6);
    group.wait(SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::Starting));
    let early_copy = group.snapshot(6);

    group.heal();
    (4..6).for_each(|server| group.silence(server));
    group.wait(10 * SECOND);
    assert!(group.lacks_nothing(6));

    // Of the peers that answer the copy, only servers 1 and 2 know of that start, and one may lie.
    group.heal();
    group.silence(3);
    group.lose(|message| {
        matches!(message.kind, Kind::ListDigests | Kind::ListVersions) && message.server.0 != 6
    });
    group.swap_disk(6, Some(early_copy));
    group.wait(5 * SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::CatchingUp));

    let request = RequestBody::ListVersions {
        notice: group.notice(2, 9),
        extent: group.block().extent,
    };
    let peer = group.compromise(2);
    let ResponseBody::Versions(listing) = group.ask(&peer, 6, request) else {
        panic!("the member has not listed the extent");
    };
    assert!(listing.lost.contains(group.block().index) && !listing.knows_fence);

    let notice = Default::default();
    let answer = group.ask(&peer, 6, RequestBody::AnnounceIncarnation { notice });
    let ResponseBody::IncarnationRecorded { mine, .. } = answer else {
        panic!("{answer:?}")
    };
    assert_eq!(mine.map(|it| it.incarnation.0), Some(2));
}

/// Server 4 is silent and server 5 dead, and there is no other spare than the source.
#[test]
fn a_superseded_source_takes_the_place_of_a_dead_member_and_writes_go_on() {
    let mut group = Group::with_extents("4+2", 3);
    let value = group.write();
    group.wait(SECOND);
    (4..6).for_each(|server| group.silence(server));
    group.begin_move(0, 6);
    group.wait(10 * SECOND);
    group.order_sync_check();
    group.wait(10 * SECOND);
    assert!(group.has_superseded_source(6));

    group.begin_further_move(5, 0);
    assert_eq!(group.read(), value);
    group.wait(10 * SECOND);
    group.make_sources_dormant();
    let holder = group.attach(Access::Exclusive);
    let value = group.write_as(holder).unwrap();
    assert_eq!(group.read_as(holder), value);
}

#[test]
fn a_write_that_was_stalled_before_the_move_does_not_keep_the_source_from_being_superseded() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(SECOND);
    (4..6).for_each(|server| group.silence(server));
    let value = group.begin_write(holder);
    group.wait(SECOND);

    group.begin_move(0, 6);
    group.wait(10 * SECOND);
    group.order_sync_check();
    group.wait(30 * SECOND);
    assert!(group.has_superseded_source(6));

    group.begin_further_move(5, 0);
    group.end(holder).unwrap();
    assert_eq!(group.read_as(holder), value);
}

/// Only server 1 has committed the write, and the joining member does not hear that server.
#[test]
fn a_source_is_not_superseded_while_it_alone_holds_a_piece_for_its_position() {
    let mut group = Group::new("4+2");
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    group.lying_commit(&version, 1);
    group.silence(1);
    group.begin_move(0, 6);
    group.wait(5 * SECOND);
    group.order_sync_check();
    group.wait(5 * SECOND);
    assert!(group.lacks_nothing(6) && !group.has_superseded_source(6));

    // The handover gives the joining member its piece.
    group.heal();
    group.wait(30 * SECOND);
    assert!(group.has_superseded_source(6));
}

/// Servers 4 and 5 fall silent after `before`. Then server 0 is replaced if the story `has_move`, and
/// `during` follows.
fn read_beside_2f_dead(has_move: bool, before: fn(&mut Group), during: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    before(&mut group);
    (4..6).for_each(|server| group.silence(server));
    if has_move {
        group.begin_move(0, 6);
        during(&mut group);
    }

    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(reader), "the read has waited ten minutes");
}

fn miss_a_commit(group: &mut Group) {
    group.start_write().commit_only_at([0, 1, 2, 4, 5]).crash();
}

fn leave_a_write_unfinished(group: &mut Group) {
    group.lying_write(group.rank_in(1), Flaws::default());
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn control_of_the_stalls_that_are_left() {
    read_beside_2f_dead(true, |_| (), |_| ());
    read_beside_2f_dead(false, miss_a_commit, |_| ());
    read_beside_2f_dead(false, leave_a_write_unfinished, |_| ());
}

/// The price of N1335, as is the next: from the first move on, adoption takes 3f+1 reports.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_read_ends_if_a_peer_has_missed_a_commit() {
    read_beside_2f_dead(true, miss_a_commit, |_| ());
}

#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_read_ends_if_the_source_has_missed_a_commit() {
    let miss = |group: &mut Group| _ = group.start_write().commit_only_at(1..6).crash();
    read_beside_2f_dead(true, miss, |_| ());
}

#[test]
fn both_reads_end_once_a_dead_member_is_back_or_is_replaced() {
    for (laggard, is_replaced) in [(3, false), (3, true), (0, false), (0, true)] {
        let mut group = Group::new("4+2");
        group.write();
        group.wait(SECOND);
        let committers = (0..6).filter(|&server| server != laggard);
        let value = group.start_write().commit_only_at(committers).crash();
        (4..6).for_each(|server| group.silence(server));
        group.begin_move(0, 6);
        group.wait(10 * SECOND);

        if is_replaced {
            group.begin_further_move(5, 7);
        } else {
            group.heal();
            group.silence(4);
        }
        assert_eq!(group.read(), value);
    }
}

/// The joining member has just m peers, of which only the `committers` have committed the write.
#[test]
fn a_dead_member_is_replaced_beside_another_and_a_missed_commit() {
    for committers in 1..4 {
        let mut group = Group::new("4+2");
        group.write();
        group.wait(SECOND);
        let reached = (0..committers).chain(4..6);
        let value = group.start_write().commit_only_at(reached).crash();
        (4..6).for_each(|server| group.silence(server));
        group.begin_move(5, 6);
        group.wait(30 * SECOND);
        assert!([0, 1, 2, 3, 6].iter().all(|&it| group.lacks_nothing(it)));
        assert_eq!(group.read(), value);
    }
}

/// This and the next two are known issues (H13).
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_read_ends_if_the_source_restarts() {
    read_beside_2f_dead(true, |_| (), |group| group.restart(0));
}

#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_read_ends_if_the_successor_restarts() {
    let restart = |group: &mut Group| {
        group.wait(10 * SECOND);
        group.restart(6);
    };
    read_beside_2f_dead(true, |_| (), restart);
}

#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_read_ends_if_the_source_holds_an_unfinished_write() {
    read_beside_2f_dead(true, leave_a_write_unfinished, |_| ());
}

/// Server 5 is replaced too, before the first joining member has heard anybody's versions.
#[test]
fn a_read_ends_if_a_second_move_overtakes_the_first() {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.wait(SECOND);
    (4..6).for_each(|server| group.silence(server));
    group.lose(|message| message.kind == Kind::ListVersions);
    group.begin_move(0, 6);
    group.wait(2 * SECOND);
    group.begin_further_move(5, 7);
    group.heal();
    (4..6).for_each(|server| group.silence(server));

    let reader = group.attach(Access::ReadOnly);
    group.begin_read(reader);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(reader), "the read has waited ten minutes");
    assert_eq!(group.end_read(reader), value);
}

/// Server 5 is full, and has missed a complete write whose Commit has not reached server 0 either. Server 4 is the
/// one faulty server. Server 0 is replaced if the story `has_move`, and `then` follows while a read waits.
fn read_beside_a_dead_and_a_full_member(has_move: bool, then: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let reader = group.attach(Access::ReadOnly);
    group.set_full(5, true);
    group.lose(|it| it.kind == Kind::Commit && [0, 5].contains(&it.server.0));
    let value = group.write_at_m_members();
    group.heal();
    group.silence(4);
    if has_move {
        group.begin_move(0, 6);
    }

    group.begin_read(reader);
    group.wait(10 * SECOND);
    then(&mut group);
    group.wait(120 * SECOND);
    assert!(!group.is_waiting(reader), "the read has waited two minutes");
    assert_eq!(group.end_read(reader), value);
}

/// A known issue, N1365, which is a price of N1335.
#[test]
#[should_panic(expected = "the read has waited two minutes")]
fn a_read_ends_during_a_first_move_beside_a_dead_and_a_full_member() {
    read_beside_a_dead_and_a_full_member(true, |_| ());
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited two minutes")]
fn that_read_ends_without_the_move_or_once_either_member_is_helped() {
    read_beside_a_dead_and_a_full_member(false, |_| ());
    read_beside_a_dead_and_a_full_member(true, Group::heal);
    read_beside_a_dead_and_a_full_member(true, |group| group.set_full(5, false));
    read_beside_a_dead_and_a_full_member(true, |group| group.begin_further_move(4, 7));
    read_beside_a_dead_and_a_full_member(true, |group| group.begin_further_move(5, 7));
}

/// Whoever is silent, and wherever the Commit has arrived, the others finish the write among themselves.
#[test]
fn one_silent_server_stops_no_read_during_a_first_move() {
    for committers in [&[0, 1, 2, 3][..], &[1, 2, 3, 4], &[0, 1, 2], &[1, 2, 3]] {
        for silent in [0, 1, 4, 6] {
            let mut group = Group::new("4+2");
            group.write();
            group.lose(|it| it.kind == Kind::Prepare && it.server.0 == 5);
            let reached = committers.iter().copied();
            let value = group.start_write().commit_only_at(reached).crash();
            group.heal();
            group.silence(silent);
            group.begin_move(0, 6);
            group.wait(20 * SECOND);
            assert!((1..7).all(|it| it == silent || group.lacks_nothing(it)));
            assert_eq!(group.read(), value);
        }
    }
}

#[test]
fn at_8_2_a_read_ends_during_a_move_beside_two_dead_members() {
    let mut group = Group::new("8+2");
    let value = group.write();
    group.wait(SECOND);
    (8..10).for_each(|server| group.silence(server));
    group.begin_move(0, 10);
    assert_eq!(group.read(), value);
    group.wait(10 * SECOND);
    assert!(group.lacks_nothing(10));
}

#[test]
fn a_joiner_catches_up_beside_2f_dead_members() {
    for (code, data, width) in [("4+2", 4, 6), ("8+4", 8, 12)] {
        let mut group = Group::new(code);
        group.write();
        group.wait(SECOND);
        (data..width).for_each(|server| group.silence(server));
        group.begin_move(0, width);
        group.wait(10 * SECOND);
        assert!(group.lacks_nothing(width), "{code}");
    }
}
