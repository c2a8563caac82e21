//! An old disk must not make a member use the sources that a close has left out (N322).
//!
//! Sources are dropped, or become dormant, without a new epoch. So a member that has forgotten that
//! record is not refused by its peers.

use std::cell::Cell;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node, Value};
use stonework_map::ServerId;
use stonework_protocol::Positions;
use stonework_protocol::wire::{Refusal, ResponseBody};

use crate::SECOND;
use crate::takeover::{end_the_move, hide, hide_next, try_to_surface};

/// Servers 0, 1, 2 and 5 hold a dead write. The faults come in turn: the old disks of servers 3 and
/// 6, and then the lies of server 4. A server that `has_promised` takes no record from a peer.
fn play(are_dropped: bool, has_promised: bool) {
    let mut group = Group::with_spares("4+2", 3);
    let old = group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter([3, 4]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    group.shard(0, 6);
    group.shard(1, 7);
    group.shard(2, 8);
    let (old_record, old_disks) = (group.record(), [3, 6].map(|it| (it, group.snapshot(it))));
    if are_dropped {
        group.drop_sources_untold();
    } else {
        group.make_sources_dormant();
    }

    group.lose(|it| it.kind == Kind::ListPending && [0, 1, 2, 5].contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    // Beside three successors with placeholders, a read waits until the move has ended.
    if are_dropped {
        assert_eq!(group.read_as(holder), old);
    }

    let client = group.ephemeral(Access::Exclusive);
    for (server, disk) in old_disks {
        group.lose(move |it| {
            it.kind == Kind::Authorize
                && it.server.0 == server
                && matches!(it.requester.node, Node::Server(_))
        });
        group.swap_disk_untold(server, Some(disk));
        if has_promised {
            group.promise(group.record().revision + 1);
            group.tell_of_volume(server, 0, |_| {});
        }
        group.wait(3 * SECOND);
        group.try_to_ask_under(&old_record, &client, server, group.vouch(&version));
        group.wait(SECOND);
        group.heal();
        if has_promised {
            group.resend_group(server);
        }
        group.wait(30 * SECOND);
        assert!(group.is_in_sync(server));
    }

    let liar = hide(&mut group, 4, &version);
    try_to_surface(&mut group, &liar, &version, &[3, 5, 6, 7, 8]);
    if !are_dropped {
        end_the_move(&mut group, 4);
    }
    assert_eq!(group.read_as(holder), old);
}

#[test]
fn a_member_that_has_forgotten_that_sources_are_dormant_brings_no_dead_write_back() {
    play(false, false);
}

#[test]
fn nor_one_that_has_forgotten_that_they_were_dropped() {
    play(true, false);
}

/// N410: the manager has sent the volume's record, and not yet the group's.
#[test]
fn nor_one_that_may_take_the_record_only_from_the_manager() {
    play(false, true);
}

#[test]
fn nor_such_a_one_whose_sources_were_dropped() {
    play(true, true);
}

/// N550: the holder knows that the source is dropped, and the members may hear that only from the
/// manager. Servers 0 and 1, which the holder cannot reach, the source and the liar hold a dead write.
#[test]
fn an_early_read_counts_no_member_that_has_not_taken_its_record() {
    withhold_the_record(2);
    withhold_the_record(1);
}

/// The holder cannot reach the servers below the `hider`. Server 2 lies in the end.
fn withhold_the_record(hider: u32) {
    let mut group = Group::new("4+2");
    let old = group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter([2, 4, 5]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    // The joiner hears only one holder, and so keeps no placeholder.
    group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 1);
    group.shard(3, 6);
    group.heal();
    hide(&mut group, hider, &version);

    group.lose(move |it| matches!(it.requester.node, Node::Host(_)) && it.server.0 < hider);
    let holder = group.attach(Access::Exclusive);
    group.promise(group.record().revision + 2);
    let news = Refusal::NewerEpoch(Box::new(group.record_without_sources()));
    group.tell(holder, ServerId(2), ResponseBody::Refused(news));
    group.begin_read(holder);
    group.wait(5 * SECOND);
    let has_read_early = !group.is_waiting(holder);

    let liar = hide_next(&mut group, hider, 2, &version);
    try_to_surface(&mut group, &liar, &version, &[0, 1, 4, 5, 6]);
    group.heal();
    group.promise(0);
    group.end(holder).unwrap();
    let value = group.read_as(holder);
    assert!(!has_read_early || value == old, "the block has changed");
}

/// N640: server 4 takes the holder's record during the check, and is rolled back before any peer has it.
/// It may then hear of it only from the manager. Server 2 begins to lie when server 4 is in sync again.
#[test]
fn nor_one_that_has_lost_that_record_with_its_disk() {
    for is_written in [true, false] {
        lose_the_record(2, is_written);
        lose_the_record(1, is_written);
    }
}

fn lose_the_record(hider: u32, is_written: bool) {
    let mut group = Group::new("4+2");
    let old = if is_written {
        group.write()
    } else {
        Value::Zeros
    };
    let flaws = Flaws {
        skipped: Positions::from_iter([2, 4, 5]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    // Whoever catches up hears only one holder, and so keeps no placeholder.
    let hide_a_holder = |group: &mut Group, unheard: u32| {
        group.heal();
        group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 1);
        group.lose(move |it| matches!(it.requester.node, Node::Host(_)) && it.server.0 < unheard);
    };
    hide_a_holder(&mut group, 2);
    group.shard(3, 6);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    let copy = group.snapshot(4);

    let has_reported = Cell::new(false);
    group.lose(move |it| match (it.kind, it.server.0) {
        _ if it.requester.node != holder.node() => false,
        (Kind::Read, 4) => has_reported.replace(has_reported.get() || !it.is_request),
        (kind, server) => kind == Kind::Authorize && server != 4,
    });
    let news = Refusal::NewerEpoch(Box::new(group.record_without_sources()));
    group.tell(holder, ServerId(2), ResponseBody::Refused(news));
    group.begin_read(holder);
    group.wait(SECOND / 2);

    group.swap_disk(4, Some(copy));
    group.promise_at(4, group.record().revision + 2);
    group.wait(SECOND);
    assert!(group.is_in_sync(4));
    hide(&mut group, hider, &version);
    hide_a_holder(&mut group, hider);
    group.wait(5 * SECOND);
    let has_read_early = !group.is_waiting(holder);

    let liar = hide_next(&mut group, hider, 2, &version);
    try_to_surface(&mut group, &liar, &version, &[4, 0, 1, 5, 6]);
    group.heal();
    group.promise(0);
    group.end(holder).unwrap();
    let value = group.read_as(holder);
    assert!(!has_read_early || value == old, "the block has changed");
}
