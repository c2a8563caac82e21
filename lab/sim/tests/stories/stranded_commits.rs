//! At 8+4, four servers that have lied in turn can be left with a committed write that nobody can decode. Two more liars
//! must not make the others adopt it (N1331). Moves can strand commits too, at any code (N1333 and N1336).

use std::ops::Range;

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind, Value};
use stonework_protocol::wire::{
    BlockAddress, DigestKey, Request, RequestBody, RequestId, ResponseBody,
};
use stonework_protocol::{Incarnation, IncarnationNotice, Positions, Run, RunVersion};

use crate::SECOND;
use crate::half_committed::is_a_hosts_read;
use crate::hidden_writes::{imitate, plant};
use crate::takeover::hiding;

/// Servers 0 to 3 commit a dead write. They take turns at lying and at being cut off, and so confirm the restarts of
/// servers 5 to 9, which lose the write one after another. Its writer is fenced by then, so they keep no placeholders.
fn strand_four_commits() -> (Group, Value, RunVersion) {
    strand_four_commits_over(Group::write)
}

/// The same, where `fill` gives the block's value before that write.
fn strand_four_commits_over(fill: fn(&mut Group) -> Value) -> (Group, Value, RunVersion) {
    strand_four_commits_by_restarts_of(5..10, fill)
}

fn strand_four_commits_by_restarts_of(
    holders: Range<u32>,
    fill: fn(&mut Group) -> Value,
) -> (Group, Value, RunVersion) {
    let mut group = Group::new("8+4");
    group.await_wrong_read();
    let old = fill(&mut group);
    group.wait(SECOND);
    let copies = Vec::from_iter(holders.map(|server| (server, group.snapshot(server))));
    let flaws = Flaws {
        skipped: Positions::from_iter([10, 11]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    (0..4).for_each(|server| _ = group.lying_commit(&version, server));
    group.allow_stranded_commit();
    group.lose(|it| matches!(it.kind, Kind::ListDigests | Kind::ListVersions));
    group.fence_sparing(&[]);

    for (server, copy) in copies {
        group.swap_disk(server, Some(copy));
        for liar in 0..4 {
            group.heal();
            let others = (0..4).filter(|&server| server != liar);
            others.for_each(|server| group.silence(server));
            imitate(&mut group, liar, 11);
            group.wait(5 * SECOND);
            group.silence(liar);
            group.reform(liar);
        }
        assert!(group.is_in_sync(server));
    }
    group.heal();
    group.wait(10 * SECOND);
    (group, old, version)
}

/// The block is listed. The closer's reads do not hear servers 0 to 2, and servers 3 and 4 deny the write.
fn close(group: &mut Group, version: &RunVersion) {
    let (first, with_pieces) = (group.block(), false);
    let run = Run { first, count: 1 };
    let reader = group.ephemeral(Access::ReadOnly);
    let denial = group.ask(&reader, 10, RequestBody::Read { run, with_pieces });
    let mut hide = hiding(group, 4, version);
    group.play_each(&[3, 4], move |liar, request| match request.body {
        RequestBody::Read { .. } if liar == 3 => vec![(request.id, denial.clone())],
        RequestBody::Fetch { .. } => Vec::new(),
        _ => hide(request),
    });
    group.lose(|it| is_a_hosts_read(it) && it.server.0 < 3);
    let holder = group.attach(Access::Exclusive);
    group.wait(20 * SECOND);

    group.heal();
    group.set_full(11, false);
    (3..5).for_each(|liar| group.reform(liar));
    group.wait(10 * SECOND);
    assert!(group.has_closed_generation(holder));
}

/// A script that tells a liar's peers what server 0 would.
fn claim_of_server_0(
    group: &mut Group,
) -> impl Fn(&Request) -> Vec<(RequestId, ResponseBody)> + Clone + use<> {
    let (asker, notice) = (group.compromise(1), IncarnationNotice::default());
    let extent = group.block().extent;
    let digests = RequestBody::ListDigests {
        notice,
        from: DigestKey::default(),
        is_routine: false,
    };
    let listing = group.ask(&asker, 0, RequestBody::ListVersions { notice, extent });
    let page = group.ask(&asker, 0, digests);
    group.reform(1);
    group.wait(10 * SECOND);
    move |request: &Request| match request.body {
        RequestBody::ListVersions { .. } => vec![(request.id, listing.clone())],
        RequestBody::ListDigests { .. } => vec![(request.id, page.clone())],
        _ => Vec::new(),
    }
}

/// Servers 4 and 5 make that claim. Then all servers are correct.
fn claim_and_read(mut group: Group, old: Value, liars_restart: bool) {
    let claim = claim_of_server_0(&mut group);
    let readable = group.committed(11);
    group.play_briefly(4, claim.clone(), |group| {
        group.play_briefly(5, claim, |group| {
            group.order_sync_check();
            group.wait(10 * SECOND);
        })
    });
    if liars_restart {
        (4..6).for_each(|liar| group.restart(liar));
    }
    group.wait(10 * SECOND);

    let is_given_up = (0..12).all(|server| group.committed(server) > readable);
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(60 * SECOND);
    let is_lost = is_given_up && group.is_waiting(holder);
    assert!(!is_lost, "the block is lost");
    assert!(!group.is_waiting(holder), "the read has waited a minute");
    assert_eq!(group.end_read(holder), old);
}

#[test]
fn no_member_adopts_a_write_that_four_former_liars_have_stranded() {
    let (group, old, _) = strand_four_commits();
    claim_and_read(group, old, false);
}

/// A known issue, N1332.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn the_block_is_read_after_the_last_liars_have_restarted() {
    let (group, old, _) = strand_four_commits();
    claim_and_read(group, old, true);
}

#[test]
fn none_does_after_a_close() {
    let (mut group, old, version) = strand_four_commits();
    close(&mut group, &version);
    claim_and_read(group, old, true);
}

/// A check that misses three members must not take the rewrite's place (N1270).
#[test]
fn nor_after_a_close_beside_a_full_member() {
    let (mut group, old, version) = strand_four_commits();
    group.set_full(11, true);
    close(&mut group, &version);
    claim_and_read(group, old, true);
}

/// A form of N1332. On full disks, a close checks a listed hole and does not rewrite it. Nobody adopts the write.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn a_hole_under_four_stranded_commits_is_read_after_a_close_on_full_disks() {
    let (mut group, old, version) = strand_four_commits_over(Group::read);
    (9..12).for_each(|server| group.set_full(server, true));
    group.allow_refusals();
    close(&mut group, &version);
    (9..12).for_each(|server| group.set_full(server, false));
    claim_and_read(group, old, false);
}

/// The manager has the last word of each of the first servers, which was that it is in sync. No time passes here.
fn drop_sources_on_the_word_of(group: &mut Group, former_liars: u32) {
    let Some(last) = former_liars.checked_sub(1) else {
        return group.drop_sources();
    };
    let believe_the_others = |group: &mut Group| drop_sources_on_the_word_of(group, last);
    group.play_briefly(last, |_| Vec::new(), believe_the_others);
}

/// At 4+2, the first `committers` servers commit a dead write. They take turns at lying and at being cut off, and so
/// let the drains of two other holders end, one after the other. No disk loses anything.
fn strand_commits_by_moves(committers: u32) -> (Group, Value) {
    let (mut group, old, version) = plant("4+2", 0..5);
    strand_by_moves(&mut group, &version, committers);
    (group, old)
}

fn strand_by_moves(group: &mut Group, version: &RunVersion, committers: u32) {
    (0..committers).for_each(|server| _ = group.lying_commit(version, server));
    (0..committers).for_each(|server| group.silence(server));

    for (leaver, joiner) in [(3, 6), (4, 7)] {
        group.begin_further_move(leaver, joiner);
        for liar in 0..committers {
            group.heal();
            let others = (0..committers).filter(|&server| server != liar);
            others.for_each(|server| group.silence(server));
            group.allow_stranded_commit();
            imitate(group, liar, 5);
            group.wait(5 * SECOND);
            group.silence(liar);
            group.reform(liar);
        }
        drop_sources_on_the_word_of(group, committers);
        assert!(group.record().sources.is_empty(), "the move has not ended");
        group.allow_stranded_commit();
        group.wait(SECOND);
    }
    group.heal();
    group.wait(10 * SECOND);
}

/// Server 5 tells its peers what server 0 would. Then all servers are correct. Returns the old value, and what a new
/// holder reads, unless it waits.
fn claim_after_moves(committers: u32) -> (Value, Option<Value>) {
    let (mut group, old) = strand_commits_by_moves(committers);
    let readable = group.committed(5);
    imitate(&mut group, 5, 0);
    group.order_sync_check();
    group.wait(10 * SECOND);
    group.reform(5);
    group.wait(60 * SECOND);

    let is_kept = [2, 5, 6, 7].map(|it| group.committed(it)) == [readable; 4];
    assert!(is_kept, "the block is lost");
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(60 * SECOND);
    let read = (!group.is_waiting(holder)).then(|| group.end_read(holder));
    (old, read)
}

#[test]
fn no_member_adopts_a_commit_that_two_drains_have_stranded() {
    let (old, read) = claim_after_moves(1);
    assert_eq!(read, Some(old));
}

#[test]
fn no_member_adopts_two_commits_that_two_drains_have_stranded() {
    let (old, read) = claim_after_moves(2);
    assert!(read.is_none_or(|read| read == old));
}

/// A form of N1334.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn the_old_value_is_read_after_two_drains_have_stranded_two_commits() {
    let (old, read) = claim_after_moves(2);
    assert_eq!(read.expect("the read has waited a minute"), old);
}

/// The two drains run at once. The sources hear that they are dropped, and the members hear it before or after the
/// third liar's claim.
fn claim_after_one_drop(members_hear_first: bool) {
    let (mut group, _, version) = plant("4+2", 0..5);
    let members = [0, 1, 2, 5, 6, 7];
    (0..2).for_each(|server| _ = group.lying_commit(&version, server));
    (0..2).for_each(|server| group.silence(server));
    group.begin_further_move(3, 6);
    group.begin_further_move(4, 7);
    for liar in 0..2 {
        group.heal();
        group.silence(1 - liar);
        group.allow_stranded_commit();
        imitate(&mut group, liar, 5);
        group.wait(5 * SECOND);
        group.silence(liar);
        group.reform(liar);
    }
    assert!(members[2..].iter().all(|&it| group.is_in_sync(it)));
    group.allow_stranded_commit();
    group.drop_sources_and_tell_only_them();
    group.allow_stranded_commit();
    if members_hear_first {
        group.drop_sources_on_earlier_reports();
    }
    group.wait(SECOND);
    group.heal();
    group.wait(10 * SECOND);

    let readable = group.committed(5);
    imitate(&mut group, 5, 0);
    group.order_sync_check();
    group.wait(10 * SECOND);
    group.reform(5);
    group.heal();
    group.drop_sources_on_earlier_reports();
    group.wait(60 * SECOND);

    let is_given_up = members.iter().all(|&it| group.committed(it) > readable);
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(60 * SECOND);
    assert!(
        !(is_given_up && group.is_waiting(holder)),
        "the block is lost"
    );
    let is_kept = members[2..]
        .iter()
        .all(|&it| group.committed(it) == readable);
    assert!(is_kept, "a member has adopted the write");
}

#[test]
fn no_member_adopts_two_stranded_commits_once_it_has_heard_of_the_drop() {
    claim_after_one_drop(true);
}

/// N1335.
#[test]
fn no_member_adopts_two_stranded_commits_before_it_has_heard_of_the_drop() {
    claim_after_one_drop(false);
}

/// Server 2 comes back with the first epoch's record, in which three reports are enough. That is one fault more than
/// the bound allows, beside the third liar.
#[test]
fn nor_does_one_whose_disk_is_from_before_the_moves() {
    let (mut group, _, version) = plant("4+2", 0..5);
    let copy = group.snapshot(2);
    strand_by_moves(&mut group, &version, 2);
    let readable = group.committed(5);
    imitate(&mut group, 5, 0);
    group.swap_disk_untold(2, Some(copy));
    group.wait(10 * SECOND);
    group.order_sync_check();
    group.wait(10 * SECOND);
    assert!([2, 6, 7].iter().all(|&it| group.committed(it) <= readable));
}

/// At 8+4, a write is complete when its Commit has reached servers 0 to 7. Its writer dies, and so do the `dead`.
fn read_what_m_members_have_committed(mut group: Group, dead: &[u32]) {
    let reader = group.attach(Access::ReadOnly);
    group.lose(|it| it.kind == Kind::Commit && it.server.0 >= 8);
    let value = group.write_at_m_members();
    group.heal();
    dead.iter().for_each(|&server| group.silence(server));

    group.begin_read(reader);
    group.wait(120 * SECOND);
    assert!(!group.is_waiting(reader), "the read has waited two minutes");
    assert_eq!(group.end_read(reader), value);
}

#[test]
fn a_write_that_six_live_members_have_committed_is_read_beside_f_dead_ones() {
    read_what_m_members_have_committed(Group::new("8+4"), &[0, 1]);
}

/// A known issue, N1337, which is the price of N1331.
#[test]
#[should_panic(expected = "the read has waited two minutes")]
fn a_write_that_six_live_members_have_committed_is_read_beside_a_full_one_too() {
    let mut group = Group::new("8+4");
    group.set_full(11, true);
    read_what_m_members_have_committed(group, &[0, 1]);
}

/// N1337 too.
#[test]
#[should_panic(expected = "the read has waited two minutes")]
fn a_write_that_six_live_members_have_committed_is_read_beside_three_dead_ones() {
    read_what_m_members_have_committed(Group::new("8+4"), &[0, 1, 11]);
}

/// At 4+2, the `committers` have committed a dead write whose holders 2 to 4 are replaced. Server 1 lies meanwhile, and
/// server 0 is away. They then take turns at telling the manager that they are in sync. Server 1 sends a closer its list,
/// and is then correct again.
fn strand_in_three_moves(committers: &[u32]) -> (Group, Value, Host) {
    let (mut group, old, version) = plant("4+2", 0..5);
    for &server in committers {
        group.lying_commit(&version, server);
    }
    group.silence(0);
    imitate(&mut group, 1, 5);
    for (position, joiner) in [(2, 6), (3, 7), (4, 8)] {
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
    }
    group.wait(10 * SECOND);
    assert!((5..9).all(|server| group.lacks_nothing(server)));
    group.silence(1);
    group.reform(1);
    group.compromise(0);
    group.allow_stranded_commit();
    group.drop_sources_on_earlier_reports();
    group.allow_stranded_commit();
    group.reform(0);

    group.heal();
    imitate(&mut group, 1, 5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);
    assert!(group.has_closed_generation(holder));
    group.reform(1);
    group.wait(10 * SECOND);
    (group, old, holder)
}

/// Server 5 then tells its peers what server 0 would, and restarts. Returns the old value, and what the holder reads,
/// unless it waits.
fn claim_after_three_moves(committers: &[u32]) -> (Value, Option<Value>) {
    let (mut group, old, holder) = strand_in_three_moves(committers);
    let readable = group.committed(6);
    imitate(&mut group, 5, 0);
    group.order_sync_check();
    group.wait(10 * SECOND);
    group.reform(5);
    group.wait(10 * SECOND);

    let is_kept = (5..9).all(|server| group.committed(server) == readable);
    assert!(is_kept, "the block is lost");
    group.begin_read(holder);
    group.wait(60 * SECOND);
    let read = (!group.is_waiting(holder)).then(|| group.end_read(holder));
    (old, read)
}

#[test]
fn no_member_adopts_a_write_that_two_former_liars_have_kept_through_three_moves() {
    let (old, read) = claim_after_three_moves(&[0, 1]);
    assert!(read.is_none_or(|read| read == old));
}

#[test]
fn the_old_value_is_read_after_three_moves_if_the_last_liar_does_not_restart() {
    let (mut group, old, holder) = strand_in_three_moves(&[0, 1]);
    let claim = claim_of_server_0(&mut group);
    group.play_briefly(5, claim, |group| {
        group.order_sync_check();
        group.wait(10 * SECOND);
    });
    group.wait(10 * SECOND);
    assert_eq!(group.read_as(holder), old);
}

/// A known issue, N1334. Server 5 cannot catch up on the block, since two of its peers are above it.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn the_old_value_is_read_after_three_moves_if_the_last_liar_restarts() {
    let (old, read) = claim_after_three_moves(&[0, 1]);
    assert_eq!(read.expect("the read has waited a minute"), old);
}

#[test]
fn none_does_if_only_one_of_them_has_committed_it() {
    let (old, read) = claim_after_three_moves(&[0]);
    assert_eq!(read, Some(old));
}

/// The `liars` list the block, and otherwise tell a closer what the server `full` does. The closer does not hear the
/// `unheard`. Returns whether it has left the block to a check. All servers are then correct, and have room.
fn close_beside_a_full_member(
    group: &mut Group,
    full: u32,
    liars: &[u32],
    unheard: &[u32],
) -> bool {
    let (first, with_pieces) = (group.block(), false);
    let run = Run { first, count: 1 };
    let reader = group.ephemeral(Access::ReadOnly);
    let denial = group.ask(&reader, full, RequestBody::Read { run, with_pieces });
    let (extent, index) = (first.extent.index, first.index);
    let list = ResponseBody::Pending {
        incarnation: Incarnation(1),
        blocks: vec![BlockAddress { extent, index }],
        has_handed_over: true,
        compared_starts: Vec::new(),
    };
    let readable = group.committed(full);

    group.set_full(full, true);
    unheard.iter().for_each(|&server| group.silence(server));
    group.play_each(liars, move |_, request| match request.body {
        RequestBody::ListPending { .. } => vec![(request.id, list.clone())],
        RequestBody::Authorize(_) => vec![(request.id, ResponseBody::Authorized)],
        RequestBody::Read { .. } => vec![(request.id, denial.clone())],
        _ => Vec::new(),
    });
    let holder = group.attach(Access::Exclusive);
    group.wait(20 * SECOND);
    let is_left = group.has_closed_generation(holder) && group.committed(full) == readable;

    group.heal();
    group.set_full(full, false);
    liars.iter().for_each(|&liar| group.reform(liar));
    group.wait(10 * SECOND);
    is_left
}

/// The check misses as many commits as it can, and the later liars leave the write one report short.
#[test]
fn no_member_adopts_four_stranded_commits_that_a_check_has_missed() {
    let (mut group, old, _) = strand_four_commits_by_restarts_of(4..10, Group::write);
    assert!(close_beside_a_full_member(&mut group, 11, &[2, 3], &[0, 1]));
    claim_and_read(group, old, false);
}

/// In each of these, some member besides the liars and the unheard has the write, or a placeholder for it.
#[test]
fn no_check_passes_over_a_stranded_write_that_a_counted_member_knows_of() {
    let (mut group, ..) = strand_in_three_moves(&[0, 1]);
    assert!(!close_beside_a_full_member(&mut group, 5, &[1], &[0]));
    let (mut group, _) = strand_commits_by_moves(2);
    assert!(!close_beside_a_full_member(&mut group, 5, &[1], &[0]));
    let (mut group, ..) = strand_four_commits();
    assert!(!close_beside_a_full_member(
        &mut group,
        11,
        &[2, 3],
        &[0, 1]
    ));
}
