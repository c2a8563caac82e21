//! The servers themselves finish a write that a dead sharer left half committed. That must not
//! replace a write that began after the sharer had died, so a write has to outrank more than the
//! *completed* ones (L8).
//!
//! No server lies or loses anything, and no client lies. One clock is, or once was, fast.

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind};

use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Incarnation, Positions, Rank};

use crate::SECOND;
use crate::used_up_timestamps::climb;

/// `doomed` dies while its Commit has reached only servers 0 and 1. A second later another sharer
/// writes.
fn write_after_a_death(mut group: Group, doomed: Host) {
    group.lose(move |it| {
        it.requester.node == doomed.node() && it.kind == Kind::Commit && it.server.0 > 1
    });
    group.begin_write(doomed);
    group.wait(SECOND / 100);
    group.crash(doomed);
    group.heal();
    group.wait(SECOND);

    let survivor = group.attach(Access::Shared);
    let acknowledged = group.write_as(survivor).unwrap();
    assert_eq!(group.read_as(survivor), acknowledged);

    // Nobody writes any more, and nothing is lost or delayed. The story ends if garbage is reported,
    // since the manager would then call the steward.
    for second in 1..60 {
        group.wait(SECOND);
        if (0..6).any(|server| group.counters(server).abandoned_versions > 0) {
            return;
        }
        assert_eq!(
            group.read_as(survivor),
            acknowledged,
            "after {second} s, an acknowledged write gave way to that of a host that had died before it began"
        );
    }
}

#[test]
fn control_with_right_clocks() {
    let mut group = Group::new("4+2");
    group.write();
    let doomed = group.attach(Access::Shared);
    write_after_a_death(group, doomed);
}

#[test]
fn a_dead_sharer_whose_clock_was_five_seconds_fast_does_not_undo_a_later_write() {
    let mut group = Group::new("4+2");
    group.write();
    let doomed = group.attach(Access::Shared);
    group.skew(doomed, 5);
    write_after_a_death(group, doomed);
}

/// Both writes then take the rank just above the floor, and their digests decide. So the story is
/// told with several contents.
#[test]
fn nor_does_one_with_a_right_clock_in_a_block_that_a_fast_clock_once_wrote() {
    for earlier_writes in 0..8 {
        let mut group = Group::new("4+2");
        (0..earlier_writes).for_each(|_| _ = group.write());
        let fast = group.attach(Access::Shared);
        group.skew(fast, 3600);
        group.write_as(fast).unwrap();
        group.crash(fast);

        let doomed = group.attach(Access::Shared);
        write_after_a_death(group, doomed);
    }
}

#[test]
fn nor_in_a_block_whose_free_timestamps_a_liar_has_used_up() {
    for earlier_writes in 0..8 {
        let mut group = Group::new("4+2");
        (0..earlier_writes).for_each(|_| _ = group.write());
        climb(&mut group, &[0, 1, 2, 3]);

        let doomed = group.attach(Access::Shared);
        write_after_a_death(group, doomed);
    }
}

/// Two of the dead write's holders are replaced before it is collected, and stay as sources. The two
/// joining members, server 5 and a liar then report low ranks, and the other two report late.
#[test]
#[should_panic(expected = "the dead write has replaced a later one")]
fn nor_one_whose_holders_have_been_replaced_beside_a_liar() {
    let mut group = Group::new("4+2");
    group.write();
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(3600), flaws);
    group.shard(0, 6);
    group.shard(1, 7);

    let low = ResponseBody::Tags {
        incarnation: Incarnation(1),
        macs: vec![[0; 16]; 6].into(),
        highest: Some(Rank::default()),
    };
    group.play(4, move |request| match request.body {
        RequestBody::Prepare { .. } => vec![(request.id, low.clone())],
        _ => Vec::new(),
    });
    let liar = group.compromise(4);
    group.delay(SECOND / 10, |it| {
        it.kind == Kind::Prepare && (2..=3).contains(&it.server.0)
    });
    let survivor = group.attach(Access::Shared);
    let acknowledged = group.write_as(survivor).unwrap();

    crate::takeover::try_to_surface(&mut group, &liar, &dead, &[2, 3, 5, 6, 7]);
    let read = group.read_as(survivor);
    assert_eq!(
        read, acknowledged,
        "the dead write has replaced a later one"
    );
}
