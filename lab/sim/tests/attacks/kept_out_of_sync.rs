//! A move ends only when every member is in sync, and no other member of the group is replaced
//! until the joining one is. So a tenant must not be able to keep a member out of sync.
//!
//! H15: it took only 40 writes of one block a second, with the default settings.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group};
use stonework_protocol::Positions;

const SECOND: Duration = Duration::from_secs(1);
const EXTENTS: u32 = 300;
const WRITES_PER_SECOND: u32 = 40;
const JOINER: u32 = 6;

/// A tenant writes one block in one extent after another, and sends the Commits to `committers`.
/// Once a second it withholds a Prepare from the member at `position`, which brings that member's
/// next comparison forward. Returns the seconds of the last 60 in which `server` was in sync.
fn seconds_in_sync(moved: Option<u8>, committers: &[u32], position: u8, server: u32) -> usize {
    let mut group = Group::with_extents("4+2", EXTENTS);
    let mut extents = (0..EXTENTS).cycle();
    let mut in_sync = 0;
    for second in 0..100 {
        if let Some(moved) = moved.filter(|_| second == 10) {
            group.begin_move(moved, JOINER);
        }
        for (count, extent) in (0..WRITES_PER_SECOND).zip(extents.by_ref()) {
            let flaws = Flaws {
                skipped: Positions::from_iter((count == 0).then_some(position)),
                ..Flaws::default()
            };
            let version = group.lying_write_in(extent, group.rank_in(0), flaws);
            group.send_lying_commits(&version, committers);
            group.wait(SECOND / WRITES_PER_SECOND - SECOND / 200);
        }
        in_sync += usize::from(second >= 40 && group.is_in_sync(server));
    }
    in_sync
}

#[test]
fn control_with_commits_at_every_member() {
    assert!(seconds_in_sync(None, &[0, 1, 2, 3, 4, 5], 0, 0) > 30);
    assert!(seconds_in_sync(Some(5), &[0, 1, 2, 3, 4, JOINER], 5, JOINER) > 30);
}

#[test]
fn a_tenant_cannot_keep_a_member_out_of_sync() {
    assert_ne!(seconds_in_sync(None, &[0], 0, 0), 0);
}

#[test]
fn a_tenant_cannot_keep_a_joining_member_from_ending_a_move() {
    assert_ne!(seconds_in_sync(Some(5), &[JOINER], 5, JOINER), 0);
}

#[test]
fn a_tenant_cannot_keep_a_member_from_ending_its_handover() {
    assert_ne!(seconds_in_sync(Some(5), &[0], 0, 0), 0);
}

/// Twice a second the tenant lets server 0 commit a version without its piece. If `supersedes`, it
/// then overwrites that at the others, so that the piece cannot be reconstructed. Returns in how
/// many of 500 looks, over 50 s, the server was in sync.
fn looks_in_sync(supersedes: bool) -> usize {
    let mut group = Group::with_extents("4+2", 16);
    let flaws = Flaws {
        skipped: Positions::only(0),
        ..Flaws::default()
    };
    let mut in_sync = 0;
    for round in 0..120 {
        let version = group.lying_write_in(round % 16, group.rank_in(0), flaws);
        group.send_lying_commits(&version, &[0, 1, 2, 3, 4, 5]);
        group.wait(SECOND / 200);
        if supersedes {
            let version = group.lying_write_in(round % 16, group.rank_in(0), flaws);
            group.send_lying_commits(&version, &[1, 2, 3, 4, 5]);
        }
        for _ in 0..5 {
            group.wait(SECOND / 10);
            in_sync += usize::from(round >= 20 && group.is_in_sync(0));
        }
    }
    in_sync
}

#[test]
fn control_with_pieces_that_can_be_reconstructed() {
    assert!(looks_in_sync(false) > 400);
}

#[test]
fn four_writes_a_second_cannot_keep_a_member_out_of_sync_for_most_of_the_time() {
    let looks = looks_in_sync(true);
    assert!(looks > 250, "in sync in {looks} of 500 looks");
}

/// A tenant leaves the joining member out of ten writes a second, but for one Commit that brings
/// its next comparison forward. The move begins after 50 of its `writes`. Returns for how many
/// tenths of a second in a row the member was in sync.
fn join_under_a_throttle(bytes_per_second: u64, writes: u32) -> u32 {
    let mut group = Group::with_extents("4+2", 50);
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    group.set_rebuild_rate(JOINER, bytes_per_second);
    let [mut in_a_row, mut longest] = [0; 2];
    for count in 0..1200 {
        if count == 50 {
            group.begin_move(5, JOINER);
        }
        if count < writes {
            let version = group.lying_write_in(count % 50, group.rank_in(0), flaws);
            let committers = [0, 1, 2, 3, 4, JOINER];
            let is_told = count >= 50 && count % 10 == 0;
            group.send_lying_commits(&version, &committers[..5 + usize::from(is_told)]);
        }
        group.wait(SECOND / 10);
        let is_in_sync = count >= 50 && group.lacks_nothing(JOINER);
        in_a_row = if is_in_sync { in_a_row + 1 } else { 0 };
        longest = longest.max(in_a_row);
    }
    assert!(longest > 0, "the move could never end");
    longest
}

#[test]
fn control_with_a_faster_throttle_or_an_idle_tenant() {
    join_under_a_throttle(1 << 20, u32::MAX);
    join_under_a_throttle(80 << 10, 50);
}

#[test]
fn a_tenant_that_outruns_the_throttle_cannot_keep_a_move_from_ending() {
    join_under_a_throttle(80 << 10, u32::MAX);
}

/// The manager must hear every member say that it is in sync, twice, so a moment is not enough.
#[test]
fn nor_keep_the_joining_member_from_staying_in_sync_for_some_seconds() {
    assert!(join_under_a_throttle(80 << 10, u32::MAX) >= 50);
}

/// The tenant leaves out one member after another, and each has a throttle of so many KiB a second.
/// The move begins after 300 of its `writes`, and needs all members in sync at once.
fn move_under_throttles(kibibytes: [u64; 6], writes: u32) {
    let mut group = Group::with_extents("4+2", 60);
    let members = [0, 1, 2, 3, 4, JOINER];
    for count in 0..3000 {
        if count == 300 {
            for (server, kibibytes) in members.into_iter().zip(kibibytes) {
                group.set_rebuild_rate(server, kibibytes << 10);
            }
            group.begin_move(5, JOINER);
        }
        if count < writes {
            let left_out = count as usize % 6;
            let flaws = Flaws {
                skipped: Positions::only(left_out as u8),
                ..Flaws::default()
            };
            let version = group.lying_write_in(count % 60, group.rank_in(0), flaws);
            let mut committers = members.to_vec();
            committers[5] = if count < 300 { 5 } else { JOINER };
            if count % 7 != 0 {
                committers.remove(left_out);
            }
            group.send_lying_commits(&version, &committers);
        }
        group.wait(SECOND / 10);
        if count >= 300 && members.iter().all(|&server| group.lacks_nothing(server)) {
            return;
        }
    }
    panic!("the move has not ended");
}

const TIGHT_THROTTLES: [u64; 6] = [7, 8, 9, 11, 13, 17];

#[test]
fn a_move_ends_though_a_tenant_leaves_out_one_member_after_another() {
    move_under_throttles([46, 58, 74, 86, 106, 122], u32::MAX);
}

#[test]
fn control_with_tight_throttles_and_an_idle_tenant() {
    move_under_throttles(TIGHT_THROTTLES, 300);
}

/// A known issue.
#[test]
#[should_panic(expected = "the move has not ended")]
fn a_tenant_that_far_outruns_several_throttles_cannot_hold_up_a_move() {
    move_under_throttles(TIGHT_THROTTLES, u32::MAX);
}

/// N641: member 0 has no room for one piece, so that the move does not end. It then misses a write of
/// another block altogether. The piece is tried again and again, and must not keep it from finding that.
#[test]
fn a_piece_that_cannot_be_rebuilt_does_not_stop_the_routine_cycles() {
    let mut group = Group::with_extents("4+2", 2);
    let flaws = Flaws {
        skipped: Positions::only(0),
        ..Flaws::default()
    };
    group.write();
    group.shard(5, JOINER);
    group.set_full(0, true);
    let version = group.lying_write_in(1, group.rank_in(0), flaws);
    group.send_lying_commits(&version, &[0, 1, 2, 3, 4, JOINER]);
    group.wait(30 * SECOND);
    assert!(!group.lacks_nothing(0));

    let trimmer = group.attach(Access::Shared);
    group.lose(move |it| it.requester.node == trimmer.node() && it.server.0 == 0);
    group.begin_trim(trimmer);
    group.end(trimmer).unwrap();
    group.wait(600 * SECOND);
    assert_eq!(
        group.committed(0),
        group.committed(1),
        "the member has not found the trim"
    );
}
