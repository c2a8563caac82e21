//! Attached volumes keep working while no manager runs. So no choice of timestamps by a lying sharer
//! may stop the other writes to its block (H18).
//!
//! A story has no manager, so each write here must end without one.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::tag::Tag;
use stonework_protocol::wire::{Refusal, RequestBody, ResponseBody};
use stonework_protocol::{Positions, Rank};

use crate::SECOND;

/// The lying sharer writes with this timestamp, and commits at these servers if they let it.
fn lie(group: &mut Group, timestamp: u64, skipped: Positions, committers: &[u32]) {
    let rank = Rank {
        timestamp,
        ..group.rank_in(0)
    };
    let flaws = Flaws {
        skipped,
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(rank, flaws);
    for &server in committers {
        group.lying_commit(&version, server);
    }
}

fn another_sharer_writes(group: &mut Group) {
    let sharer = group.attach(Access::Shared);
    for _ in 0..3 {
        let new = group.begin_write(sharer);
        group.wait(5 * SECOND);
        assert_eq!(group.count(Mark::Exhausted), 0, "it needs the manager");
        assert!(!group.is_waiting(sharer), "the write has not ended");
        group.end(sharer).unwrap();
        assert_eq!(group.read(), new);
    }
}

#[test]
fn control_with_a_timestamp_that_is_merely_far_ahead() {
    let mut group = Group::new("4+2");
    lie(
        &mut group,
        1 << 63,
        Positions::default(),
        &[0, 1, 2, 3, 4, 5],
    );
    another_sharer_writes(&mut group);
}

#[test]
fn the_largest_timestamp_stops_nobody() {
    let mut group = Group::new("4+2");
    lie(
        &mut group,
        u64::MAX - 1,
        Positions::default(),
        &[0, 1, 2, 3, 4, 5],
    );
    another_sharer_writes(&mut group);
}

/// The liar takes the largest steps that it can get accepted, and hides them from server 5. Server
/// 0 helps it and then falls silent, so the next writer needs a tag from server 5.
#[test]
fn nor_do_the_largest_steps_behind_the_back_of_one_member() {
    let mut group = Group::new("4+2");
    group.write();
    for _ in 0..5 {
        let from = group.committed(1).unwrap().rank.timestamp.max(1 << 63);
        for bits in (1..63).rev() {
            let before = group.committed(1);
            let timestamp = from.saturating_add(1 << bits) & !1;
            lie(&mut group, timestamp, Positions::only(5), &[0, 1, 2, 3, 4]);
            if group.committed(1) != before {
                break;
            }
        }
    }
    assert!(group.committed(1).unwrap().rank.timestamp > 1 << 63);
    group.compromise(0);
    another_sharer_writes(&mut group);
}

/// A correct host can do the same harm, if its clock is wrong enough.
#[test]
fn nor_does_a_sharer_whose_clock_is_centuries_ahead() {
    let mut group = Group::new("4+2");
    let early = group.attach(Access::Shared);
    group.skew(early, 9_000_000_000);
    group.write_as(early).unwrap();
    another_sharer_writes(&mut group);
}

/// The lying sharer takes the largest steps at only these servers, and commits none. Returns the
/// last rank.
pub(crate) fn climb(group: &mut Group, servers: &[u8]) -> Rank {
    let skipped = Positions::all(6) - servers.iter().copied().collect();
    let mut timestamp = Rank::MAX_FREE_TIMESTAMP;
    for _ in 0..5 {
        timestamp += Rank::MAX_TIMESTAMP_STEP;
        lie(group, timestamp, skipped, &[]);
    }
    assert_eq!(group.counters(servers[0].into()).pending_versions, 5);
    Rank {
        timestamp,
        ..group.rank_in(0)
    }
}

/// Pending ranks count for the floor, which is then far above all that three members have.
#[test]
fn nor_do_steps_that_are_pending_at_two_members() {
    let mut group = Group::new("4+2");
    climb(&mut group, &[1, 2]);
    group.compromise(0);
    another_sharer_writes(&mut group);
}

/// Until slow server 5 has reported, the floor is a rank that only one correct member accepts.
#[test]
fn nor_do_steps_at_one_member_that_a_liar_seconds() {
    let mut group = Group::new("4+2");
    let top = climb(&mut group, &[1]);
    let client = group.ephemeral(Access::Shared);
    let prepare = group.prepare(1);
    let seconded = group.ask(&client, 1, prepare);
    assert!(matches!(seconded, ResponseBody::Tags { highest, .. } if highest == Some(top)));

    group.play(0, move |request| match &request.body {
        RequestBody::Prepare { version, .. } if version.rank < top => {
            vec![(request.id, seconded.clone())]
        }
        _ => Vec::new(),
    });
    group.delay(SECOND / 10, |it| {
        it.server.0 == 5 && it.kind == Kind::Prepare
    });
    another_sharer_writes(&mut group);
}

#[test]
fn a_lying_member_cannot_endorse_the_largest_timestamp() {
    let mut group = Group::new("4+2");
    group.compromise(0);
    let rank = Rank {
        timestamp: u64::MAX,
        ..group.rank_in(0)
    };
    let (version, _) = group.lying_write(rank, Flaws::default());

    let liars_tags: Vec<Tag> = group.tags_for(&version, 1);
    assert_eq!(liars_tags.len(), 1);
    let prepare = RequestBody::Prepare {
        pieces: group.whole_piece(&version, 1),
        endorsements: liars_tags.repeat(2),
        version,
    };
    let client = group.ephemeral(Access::Shared);
    assert!(matches!(
        group.ask(&client, 1, prepare),
        ResponseBody::Refused(Refusal::SkipsTimestamps { .. })
    ));
}
