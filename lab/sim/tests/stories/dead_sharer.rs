//! The servers themselves finish a write that a dead sharer left half committed. That must not
//! replace a write that began after the sharer had died, so a write has to outrank more than the
//! *completed* ones (L8).
//!
//! In the first stories no server lies or loses anything. One clock is, or once was, fast.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind, Node, Value, claimed};
use stonework_map::{BlockId, ServerId};
use stonework_protocol::member::Settings;
use stonework_protocol::wire::{Found, RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Positions, Rank, Run, RunVersion, Secret, Version};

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

/// The dead write is held by members 0 to 3, and member 4 has only said so. Then `lose_holders` takes
/// it from members 0 and 1, or their positions. Those two, server 5 and the liar answer the next
/// writer or trimmer first. If all four seemed to know of no write, the liar could finish the dead
/// one afterwards.
fn change_after_losses(
    is_trim: bool,
    lose_holders: impl Fn(&mut Group, &dyn Fn(&mut Group)) -> [u32; 2],
) {
    let mut group = Group::new("4+2");
    if !is_trim {
        group.write();
    }
    change_after_losses_in(group, is_trim, lose_holders);
}

fn change_after_losses_in(
    mut group: Group,
    is_trim: bool,
    lose_holders: impl Fn(&mut Group, &dyn Fn(&mut Group)) -> [u32; 2],
) {
    group.wait(SECOND);
    let copy = group.snapshot(0);
    let flaws = Flaws {
        skipped: Positions::from_iter([4, 5]),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(3600), flaws);
    let roll_back = |group: &mut Group| group.swap_disk(0, Some(copy.clone()));
    let others = lose_holders(&mut group, &roll_back);
    change_beside_a_liar(group, &dead, is_trim, others);
}

/// What `liar` says so that its response counts beside any other.
pub(crate) fn disputing_nobody(liar: usize) -> Incarnations {
    let mut incarnations = vec![0; 6];
    incarnations[liar] = Incarnations::UNKNOWN;
    claimed(incarnations)
}

fn false_tags(incarnations: Incarnations) -> ResponseBody {
    ResponseBody::Tags {
        start: Default::default(),
        macs: vec![[0; 16]; 6].into(),
        highest: Some(Rank::default()),
        incarnations,
    }
}

fn change_beside_a_liar(group: Group, dead: &RunVersion, is_trim: bool, joiners: [u32; 2]) {
    change_while_holders_lag(SECOND / 10, group, dead, is_trim, joiners);
}

fn change_while_holders_lag(
    lag: std::time::Duration,
    mut group: Group,
    dead: &RunVersion,
    is_trim: bool,
    [first, second]: [u32; 2],
) {
    let reader = group.ephemeral(Access::ReadOnly);
    let read = RequestBody::Read {
        run: dead.run(),
        with_pieces: false,
    };
    let mut report = group.ask(&reader, 4, read);
    if let ResponseBody::Reports { reports, .. } = &mut report {
        reports[0].pending = None;
        reports[0].has_older_pending = false;
    }
    let pieces = group.piece(dead, 4);
    let fetched = ResponseBody::Fetched {
        incarnations: Incarnations::default(),
        found: vec![Found {
            piece_bytes: Some(pieces.len() as u32),
            reached: false,
        }],
        pieces,
    };
    let low = false_tags(disputing_nobody(4));
    let ResponseBody::Reports { incarnations, .. } = report.clone() else {
        panic!("the member has not reported");
    };
    let nothing = ResponseBody::Scanned {
        incarnations,
        extents: Vec::new(),
    };
    group.play(4, move |request| {
        let answer = match request.body {
            RequestBody::Prepare { .. } => &low,
            RequestBody::Scan { .. } => &nothing,
            RequestBody::Read { .. } => &report,
            RequestBody::Fetch { .. } => &fetched,
            _ => return Vec::new(),
        };
        vec![(request.id, answer.clone())]
    });
    let liar = group.compromise(4);

    let survivor = group.attach(Access::Shared);
    group.delay(lag, move |it| {
        it.requester.node == survivor.node() && (2..=3).contains(&it.server.0)
    });
    let acknowledged = if is_trim {
        group.begin_trim(survivor);
        Value::Zeros
    } else {
        group.begin_write(survivor)
    };
    group.end(survivor).unwrap();

    crate::takeover::try_to_surface(&mut group, &liar, dead, &[2, 3, 5, first, second]);
    let read = group.read_as(survivor);
    assert_eq!(
        read, acknowledged,
        "the dead write has replaced a later one"
    );
}

fn replace_two(group: &mut Group, _: &dyn Fn(&mut Group)) -> [u32; 2] {
    group.shard(0, 6);
    group.shard(1, 7);
    [6, 7]
}

/// The joining member then needs member 0 as its second witness of the write.
fn replace_without_hearing_3(group: &mut Group) {
    group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 3);
    group.shard(1, 7);
    group.heal();
}

#[test]
fn nor_one_whose_holders_have_been_replaced_beside_a_liar() {
    change_after_losses(false, replace_two);
}

#[test]
fn nor_does_a_trim_then_skip_the_block() {
    change_after_losses(true, replace_two);
}

#[test]
fn nor_if_the_new_members_restart() {
    change_after_losses(false, |group, roll_back| {
        let joiners = replace_two(group, roll_back);
        joiners.iter().for_each(|&joiner| group.restart(joiner));
        group.wait(3 * SECOND);
        assert!(joiners.iter().all(|&joiner| group.lacks_nothing(joiner)));
        joiners
    });
}

#[test]
fn nor_if_one_holder_is_rolled_back_and_another_replaced() {
    change_after_losses(false, |group, roll_back| {
        roll_back(group);
        group.wait_until_in_sync();
        replace_without_hearing_3(group);
        [0, 7]
    });
}

#[test]
fn nor_if_one_holders_piece_rots_and_another_is_replaced() {
    change_after_losses(false, |group, _| {
        group.rot_noncurrent_pieces(0);
        group.wait_until_in_sync();
        replace_without_hearing_3(group);
        [0, 7]
    });
}

/// Only the record of an unwritten block can lack room, so the dead write is its first.
#[test]
fn nor_if_a_member_had_no_room_for_its_placeholder() {
    change_after_losses(true, |group, roll_back| {
        roll_back(group);
        group.overfill(0);
        group.wait_until_in_sync();
        group.set_full(0, false);
        replace_without_hearing_3(group);
        [0, 7]
    });
}

#[test]
fn nor_does_a_write_fall_below_it_if_no_joiner_had_room() {
    change_after_losses_in(Group::new("4+2"), false, |group, roll_back| {
        [6, 7].into_iter().for_each(|joiner| group.overfill(joiner));
        let joiners = replace_two(group, roll_back);
        assert_eq!(joiners.map(|joiner| group.placeholders(joiner)), [0, 0]);
        joiners
            .into_iter()
            .for_each(|joiner| group.set_full(joiner, false));
        joiners
    });
}

/// N511: a write and a trim run at once, and both climb to just above a fast clock's rank. The trim
/// ends. The writer dies with tags from members 0 to 3, and from member 4, which keeps nothing. If the
/// two had one rank, the joiners' committed trim would pass for a placeholder.
#[test]
fn nor_if_a_trim_took_the_rank_of_the_dead_write() {
    trim_after_a_trim_of_the_same_rank(SECOND / 10);
    trim_after_a_trim_of_the_same_rank(SECOND / 1000);
}

fn trim_after_a_trim_of_the_same_rank(lag: std::time::Duration) {
    let mut group = Group::new("4+2");
    let [fast, writer, trimmer] = [Access::Shared; 3].map(|access| group.attach(access));
    group.skew(fast, 3600);
    group.write_as(fast).unwrap();
    group.wait(SECOND);

    let prepared = Rc::new(Cell::new(None));
    let seen = prepared.clone();
    group.play(4, move |request| match &request.body {
        RequestBody::Prepare {
            version, pieces, ..
        } if !pieces.is_empty() => {
            seen.set(Some(version.clone()));
            vec![(request.id, false_tags(disputing_nobody(4)))]
        }
        _ => Vec::new(),
    });

    // Each makes its second attempt only when the other has had its first reports.
    group.lose(move |it| {
        let is_writers = it.requester.node == writer.node();
        is_writers && (it.kind == Kind::Commit || it.server.0 == 5)
    });
    group.delay(SECOND / 10, |it| it.kind == Kind::Prepare && !it.is_request);
    group.begin_write(writer);
    group.begin_trim(trimmer);
    group.end(trimmer).unwrap();
    group.wait(SECOND);
    group.crash(writer);
    group.heal();
    let dead = prepared.take().expect("the liar has seen the Prepare");

    group.reform(4);
    group.wait_until_in_sync();
    let joiners = replace_two(&mut group, &|_| ());
    change_while_holders_lag(lag, group, &dead, true, joiners);
}

/// Members 0 and 1 hold a write of another, unwritten block, and the overfilled `heirs` inherit its
/// rank.
fn with_heirs(heirs: &[u32]) -> (Group, Rank) {
    let mut group = Group::with_extents("4+2", 2);
    let flaws = Flaws {
        skipped: (2..6).collect(),
        ..Flaws::default()
    };
    let dead = group.lying_write_in(1, group.rank_in(3600), flaws);
    group.lose(|it| matches!(it.kind, Kind::ListDigests | Kind::ListVersions) && it.server.0 == 5);
    for &heir in heirs {
        group.overfill(heir);
        group.restart(heir);
        group.wait(2 * SECOND);
        assert!(claims_pending(&mut group, Access::Shared, heir));
    }
    group.heal();
    (group, dead.rank)
}

/// Whether the server tells a probe that something is pending in the block.
fn claims_pending(group: &mut Group, access: Access, server: u32) -> bool {
    claims_pending_in(group, group.block(), access, server)
}

fn claims_pending_in(group: &mut Group, first: BlockId, access: Access, server: u32) -> bool {
    let run = Run { first, count: 1 };
    let with_pieces = false;
    let client = group.ephemeral(access);
    for _ in 0..10 {
        match group.ask(&client, server, RequestBody::Read { run, with_pieces }) {
            ResponseBody::Reports { reports, .. } => return reports[0].pending.is_some(),
            _ => group.wait(SECOND / 2),
        }
    }
    panic!("the member has not reported");
}

/// Replaces member 0 by a server that hears neither holder of the write, and no `lost` request.
fn is_passed_on(heirs: &[u32], lost: Kind) -> bool {
    let (mut group, _) = with_heirs(heirs);
    group.lose(move |it| {
        it.requester.node == Node::Server(ServerId(6)) && (it.server.0 < 2 || it.kind == lost)
    });
    group.begin_move(0, 6);
    group.wait(2 * SECOND);
    claims_pending(&mut group, Access::Shared, 6)
}

#[test]
fn a_joiner_inherits_what_two_peers_have_inherited() {
    assert!(is_passed_on(&[2, 3], Kind::ListVersions));
    assert!(is_passed_on(&[2, 3], Kind::ListDigests));
}

/// Of the peers that the joiner hears, member 1 holds the write, and member 2 has inherited its rank.
#[test]
fn a_holder_and_an_heir_make_a_placeholder() {
    let (mut group, _) = with_heirs(&[2]);
    group.lose(|it| it.requester.node == Node::Server(ServerId(6)) && it.server.0 == 0);
    group.begin_move(0, 6);
    group.wait(2 * SECOND);
    assert_eq!(group.placeholders(6), 1);
}

/// That one could be a liar, and the rank the largest.
#[test]
fn no_rank_is_inherited_from_one_peer() {
    assert!(!is_passed_on(&[2], Kind::ListVersions));
    assert!(!is_passed_on(&[2], Kind::ListDigests));
}

/// A member answers its peers before it has caught up, so it could not learn the rank anew in time.
#[test]
fn an_inherited_rank_outlasts_a_restart() {
    let (mut group, rank) = with_heirs(&[2]);
    group.lose(|it| it.kind == Kind::ListDigests);
    group.restart(2);
    group.wait(SECOND);
    let request = RequestBody::ListVersions {
        notice: group.notice(5, 9),
        extent: group.block().extent,
    };
    let peer = group.compromise(5);
    let ResponseBody::Versions(listing) = group.ask(&peer, 2, request) else {
        panic!("the member has not listed the extent");
    };
    assert_eq!(listing.inherited, rank);
}

/// Otherwise every trim of a thin volume would take room, on the disks that have none.
#[test]
fn an_inherited_rank_concerns_neither_a_holder_nor_a_later_generation() {
    let (mut group, _) = with_heirs(&[2]);
    assert!(claims_pending(&mut group, Access::ReadOnly, 2));
    assert!(!claims_pending(&mut group, Access::Exclusive, 2));
    group.close_by_steward();
    assert!(!claims_pending(&mut group, Access::Shared, 2));
}

/// A known issue. The standby cannot tell which block the rank belongs to.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_standby_reads_another_block_beside_three_heirs() {
    let (mut group, _) = with_heirs(&[2, 3, 4]);
    let standby = group.attach_standby();
    group.begin_read(standby);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(standby),
        "the read has waited ten minutes"
    );
}

/// Member 0 gives its tag, is rolled back, and catches up before any peer has the Prepare. So it keeps
/// no placeholder, and the writer must ask it again before it reveals the write (N401). Member 4 gives
/// a tag and keeps nothing, which its restart withdraws too. Member 5 hears nothing.
#[test]
fn nor_if_a_holder_was_rolled_back_before_the_others_had_the_write() {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let copy = group.snapshot(0);
    let writer = group.attach(Access::Shared);
    group.skew(writer, 3600);

    let prepared = Rc::new(Cell::new(None));
    let seen = prepared.clone();
    group.play(4, move |request| {
        let RequestBody::Prepare { version, .. } = &request.body else {
            return Vec::new();
        };
        seen.set(Some(version.clone()));
        let true_ones = claimed([1, 1, 1, 1, Incarnations::UNKNOWN, 1]);
        vec![(request.id, false_tags(true_ones))]
    });
    group.lose(move |it| it.requester.node == writer.node() && ![0, 4].contains(&it.server.0));
    group.begin_write(writer);
    group.wait(SECOND / 10);
    let dead = prepared.take().expect("the liar has seen the Prepare");

    group.lose(move |it| it.requester.node == writer.node());
    group.reform(4);
    group.wait_until_in_sync();
    group.swap_disk(0, Some(copy));
    group.wait_until_in_sync();

    group.heal();
    let has_revealed = Rc::new(Cell::new(false));
    let seen = has_revealed.clone();
    group.lose(move |it| {
        let is_writers = it.requester.node == writer.node();
        let is_commit = is_writers && it.kind == Kind::Commit;
        seen.set(seen.get() || is_commit);
        is_commit || is_writers && it.server.0 == 5
    });
    let is_in_time = (0..100).any(|_| {
        group.wait(SECOND / 10);
        has_revealed.get()
    });
    assert!(is_in_time, "the writer has not asked member 0 again");
    group.crash(writer);
    group.heal();

    replace_without_hearing_3(&mut group);
    change_beside_a_liar(group, &dead, false, [0, 7]);
}

/// If the writer cannot ask again, it waits. Member 5 hears nothing, and member 0 only the first
/// Prepare.
#[test]
fn no_write_is_revealed_on_a_tag_that_has_been_withdrawn() {
    withdraw_tag(Access::Shared, false);
}

#[test]
fn nor_does_a_holder_reveal_one_on_a_withdrawn_tag() {
    withdraw_tag(Access::Exclusive, false);
}

#[test]
fn nor_if_the_other_givers_have_forgotten_the_notice() {
    withdraw_tag(Access::Shared, true);
}

/// Member 0 gives its tag and loses its disk. If the other givers `forget`, they then go back to old
/// disks in turn, out of its reach.
fn withdraw_tag(access: Access, forget: bool) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let copy = group.snapshot(0);
    let writer = group.attach(access);
    let copies: Vec<_> = (1..5).map(|server| group.snapshot(server)).collect();
    group.lose(move |it| it.requester.node == writer.node() && it.server.0 > 0);
    group.begin_write(writer);
    group.wait(SECOND / 10);
    group.lose(move |it| it.requester.node == writer.node());
    group.swap_disk(0, Some(copy));
    group.wait_until_in_sync();
    if forget {
        group.silence(0);
        for (server, copy) in (1..).zip(copies) {
            group.swap_disk(server, Some(copy));
            group.wait(10 * SECOND);
        }
    }

    group.heal();
    if forget {
        group.silence(0);
    }
    let has_revealed = Rc::new(Cell::new(false));
    let seen = has_revealed.clone();
    group.lose(move |it| {
        let is_writers = it.requester.node == writer.node();
        seen.set(seen.get() || is_writers && it.kind == Kind::Commit);
        is_writers && [0, 5].contains(&it.server.0)
    });
    group.wait(10 * SECOND);
    assert!(
        !has_revealed.get(),
        "the writer has counted a withdrawn tag"
    );
}

/// Member 0 has restarted and cannot reach member 1, though the sharer can. Then member 5 dies.
#[test]
fn a_restarted_member_does_not_dispute_the_tag_of_a_peer_that_it_cannot_reach() {
    for access in [Access::Shared, Access::Exclusive] {
        let mut group = Group::new("4+2");
        let writer = group.attach(access);
        group.lose(|it| match it.requester.node {
            Node::Server(peer) => peer.0 + it.server.0 == 1,
            _ => false,
        });
        group.restart(0);
        group.wait(10 * SECOND);
        group.silence(5);
        let value = group.write_as(writer).unwrap();
        assert_eq!(group.read_as(writer), value);
    }
}

/// The write needs the tag of every correct member, and the liar calls some or all of them withdrawn.
#[test]
fn a_liar_that_disputes_tags_does_not_stall_a_sharer() {
    for disputed in 1..=5 {
        let mut group = Group::new("4+2");
        let writer = group.attach(Access::Shared);
        let mut incarnations = disputing_nobody(5);
        incarnations.numbers[..disputed].fill(Incarnations::UNKNOWN);
        group.play(5, move |request| {
            let is_prepare = matches!(request.body, RequestBody::Prepare { .. });
            Vec::from_iter(is_prepare.then(|| (request.id, false_tags(incarnations.clone()))))
        });
        let value = group.write_as(writer).unwrap();
        assert_eq!(group.read_as(writer), value);
    }
}

/// Each pair of members holds another block's version, and the budget is too small for two.
#[test]
fn placeholders_stay_within_the_volumes_budget() {
    let settings = Settings {
        quota_bytes: 300,
        ..Settings::default()
    };
    let mut group = Group::with_two_blocks_and("4+2", settings);
    let sharer = group.ephemeral(Access::Shared);
    for server in 1..5 {
        let version = RunVersion {
            first: group.block().extent.block(server % 2),
            rank: group.rank_in(1),
            secret_hash: Secret([1; 16]).hash(),
            digests: vec![Version::UNWRITTEN.digest],
        };
        let prepare = RequestBody::Prepare {
            version,
            endorsements: Vec::new(),
            pieces: Default::default(),
        };
        group.ask(&sharer, server.into(), prepare);
        assert_eq!(group.counters(server.into()).pending_versions, 1);
    }
    group.lose(|it| matches!(it.kind, Kind::ListDigests | Kind::ListVersions) && it.server.0 == 5);
    group.begin_move(0, 6);
    group.wait(5 * SECOND);
    assert_eq!(group.placeholders(6), 1);
    for block in [0, 1].map(|index| group.block().extent.block(index)) {
        assert!(claims_pending_in(&mut group, block, Access::Shared, 6));
    }
}

/// That one could be a liar, and the rank the largest.
#[test]
fn no_placeholder_rests_on_the_word_of_one_peer() {
    let mut group = Group::new("4+2");
    group.write();
    let flaws = Flaws {
        skipped: Positions::all(6) - Positions::only(1),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(3600), flaws);
    group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 5);
    group.begin_move(0, 6);
    group.wait(5 * SECOND);
    assert!(group.committed(6).is_some());
    assert_eq!(group.placeholders(6), 0);
}
