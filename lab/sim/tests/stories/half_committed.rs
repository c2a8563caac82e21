//! A close leaves a dead write alone if the members that it hears have all committed it. A read must
//! then find it, even if one server has lied to the close and another lies now (N801). The first story
//! of that bug is in `hidden_writes`. A survey now lists such a write (N1110), so those stories run both with surveys
//! and without.

use std::ops::Range;

use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Host, Kind, Node, Value};
use stonework_map::Generation;
use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Positions, Rank, RunVersion, Secret, Version};

use crate::SECOND;
use crate::hidden_writes::{imitate, plant, plant_in};
use crate::takeover::{hiding, read_or_heal, try_to_surface};

fn cut_hosts_off(group: &mut Group, servers: Range<u32>) {
    group.lose(move |it| {
        matches!(it.requester.node, Node::Host(_)) && servers.contains(&it.server.0)
    });
}

fn take_over(group: &mut Group) -> Host {
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND / 10);
    assert!(group.has_closed_generation(holder));
    holder
}

/// The same among members that cannot compare. Their surveys wait for the peers, and then list the write.
pub(crate) fn take_over_unsettled(group: &mut Group) -> Host {
    if !group.has_surveys() {
        return take_over(group);
    }
    let holder = group.attach(Access::Exclusive);
    group.wait(2 * SECOND);
    assert!(group.has_closed_generation(holder));
    holder
}

/// The `liars` hide the write while `close` runs, and then go on without a restart.
fn hide_briefly(
    group: &mut Group,
    mut liars: Range<u32>,
    version: &RunVersion,
    close: fn(&mut Group) -> Host,
) -> Host {
    let Some(liar) = liars.next() else {
        return close(group);
    };
    let script = hiding(group, liar, version);
    group.play_briefly(liar, script, |group| {
        hide_briefly(group, liars, version, close)
    })
}

/// The first 5f servers hold the write, and cannot compare. Of those, 3f commit it, f hide it from
/// the close, and f are not heard. Then the last f that have committed it report the old value.
fn escape(group: &mut Group, version: &RunVersion, close: fn(&mut Group) -> Host) -> Host {
    let f = group.record().code.faults() as u32;
    let script = |liar| (liar, hiding(group, liar, version));
    let mut scripts = Vec::from_iter((2 * f..3 * f).map(script));
    group.lose(move |it| {
        let is_member = matches!(it.requester.node, Node::Server(server) if server.0 < 6 * f);
        is_member && matches!(it.kind, Kind::ListDigests | Kind::ListVersions)
    });
    (0..3 * f).for_each(|server| _ = group.lying_commit(version, server));
    group.lose(move |it| {
        matches!(it.kind, Kind::ListPending | Kind::ListAbandoned)
            && (4 * f..5 * f).contains(&it.server.0)
    });
    let host = hide_briefly(group, 3 * f..4 * f, version, close);

    group.play_each(&Vec::from_iter(2 * f..3 * f), move |liar, request| {
        scripts[(liar - 2 * f) as usize].1(request)
    });
    cut_hosts_off(group, 0..2 * f);
    host
}

fn reform_all(group: &mut Group) {
    let f = group.record().code.faults() as u32;
    group.heal();
    (2 * f..3 * f).for_each(|liar| group.reform(liar));
    group.wait_until_in_sync();
}

fn must_read_the_write(group: &mut Group, host: Host, old: Value) {
    let first = read_or_heal(group, host);
    reform_all(group);
    assert_eq!(group.read_as(host), first, "the block has changed");
    assert_ne!(first, old);
}

fn read_after(code: &str, holders: Range<u8>, close: fn(&mut Group) -> Host) {
    for group in Group::both_ways(code, 3) {
        let (mut group, old, version) = plant_in(group, holders.clone());
        let host = escape(&mut group, &version, close);
        must_read_the_write(&mut group, host, old);
    }
}

#[test]
fn a_holder_finds_a_half_committed_write_at_8_4() {
    read_after("8+4", 0..10, take_over_unsettled);
}

#[test]
fn so_does_a_sharer_after_the_stewards_close() {
    read_after("4+2", 0..5, |group| {
        group.close_by_steward();
        group.attach(Access::Shared)
    });
}

#[test]
fn so_does_a_client_that_may_only_read() {
    read_after("4+2", 0..5, |group| {
        group.close_by_steward();
        group.attach(Access::ReadOnly)
    });
}

#[test]
fn so_does_a_standby() {
    read_after("4+2", 0..5, |group| {
        take_over_unsettled(group);
        group.attach_standby()
    });
}

/// Servers 3 to 5 get an unfinished trim of the new generation.
fn leave_a_newer_write(group: &mut Group) {
    let sharer = group.ephemeral(Access::Shared);
    let rank = Rank {
        generation: Generation(2),
        ..group.rank_in(2)
    };
    let version = RunVersion {
        first: group.block(),
        rank,
        secret_hash: Secret([1; 16]).hash(),
        digests: vec![Version::UNWRITTEN.digest],
    };
    for server in 3..6 {
        let prepare = RequestBody::Prepare {
            version: version.clone(),
            endorsements: Vec::new(),
            pieces: Default::default(),
        };
        let answer = group.ask(&sharer, server, prepare);
        assert!(matches!(answer, ResponseBody::Tags { .. }), "{answer:?}");
    }
}

#[test]
fn a_newer_unfinished_write_does_not_hide_it() {
    for group in Group::both_ways("4+2", 3) {
        let (mut group, old, version) = plant_in(group, 0..5);
        let holder = escape(&mut group, &version, take_over_unsettled);
        leave_a_newer_write(&mut group);
        must_read_the_write(&mut group, holder, old);
    }
}

/// A dead write at servers 0 to 4, in a block that was unwritten.
pub(crate) fn plant_in_a_hole(mut group: Group) -> (Group, Value, RunVersion) {
    group.await_wrong_read();
    let old = group.read();
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    (group, old, version)
}

/// Server 1 is replaced after the close. Its successor hears no server that admits to the commit.
/// With surveys the close has rewritten the block, and the story says whether the successor `adopts` that.
fn read_after_a_move(group: Group, has_room: bool, adopts: bool, before: fn(&mut Group)) {
    // A placeholder needs new room only in a block without a record.
    let (mut group, old, version) = match has_room {
        true => plant_in(group, 0..5),
        false => plant_in_a_hole(group),
    };
    let script = hiding(&mut group, 2, &version);
    let holder = escape(&mut group, &version, take_over_unsettled);

    group.heal();
    (0..2).for_each(|server| group.silence(server));
    imitate(&mut group, 2, 5);
    before(&mut group);
    if !has_room {
        group.overfill(6);
    }
    group.begin_move(1, 6);
    group.wait(3 * SECOND);
    let is_behind = group.has_surveys() && !adopts;
    assert_eq!(group.committed(6) < group.committed(5), is_behind);
    assert!(group.committed(6) <= group.committed(5));
    assert!(has_room || group.placeholders(6) == 0);
    group.set_full(6, false);

    group.play(2, script);
    must_read_the_write(&mut group, holder, old);
}

/// Server 3 has missed the rewrite, so the successor hears too few reports of it.
#[test]
fn nor_does_a_move() {
    for before in [|_: &mut Group| {}, leave_a_newer_write] {
        for group in Group::both_ways("4+2", 3) {
            read_after_a_move(group, true, false, before);
        }
    }
}

#[test]
fn nor_does_a_successor_that_adopts_the_rewrite() {
    fn let_server_3_catch_up(group: &mut Group) {
        group.heal();
        group.order_sync_check();
        group.wait(3 * SECOND);
        assert_eq!(group.committed(3), group.committed(5));
        (0..2).for_each(|server| group.silence(server));
    }
    let and_leave_a_newer_write = |group: &mut Group| {
        let_server_3_catch_up(group);
        leave_a_newer_write(group);
    };
    for before in [let_server_3_catch_up, and_leave_a_newer_write] {
        read_after_a_move(Group::with_spares("4+2", 3), true, true, before);
    }
}

#[test]
fn nor_does_a_successor_without_room() {
    for group in Group::both_ways("4+2", 2) {
        read_after_a_move(group, false, false, |_| {});
    }
}

#[test]
fn its_block_is_no_hole_if_it_was_unwritten() {
    for group in Group::both_ways("4+2", 2) {
        let (mut group, _, version) = plant_in_a_hole(group);
        let holder = escape(&mut group, &version, take_over_unsettled);
        assert!(!group.is_hole_for(holder));
    }
}

/// The `holders` keep a dead write that too few have, since the close does not hear them.
fn leave_over(code: &str, holders: Range<u8>) -> (Group, Value, RunVersion, Host) {
    let (mut group, old, version) = plant(code, holders.clone());
    group.lose(move |it| it.kind == Kind::ListPending && holders.contains(&(it.server.0 as u8)));
    let holder = take_over(&mut group);
    (group, old, version, holder)
}

#[test]
fn a_liar_and_a_leftover_hold_up_no_read() {
    read_beside_a_liar_and_a_leftover(|_| {});
}

#[test]
fn nor_do_they_beside_a_successor() {
    read_beside_a_liar_and_a_leftover(|group| group.shard(2, 6));
}

fn read_beside_a_liar_and_a_leftover(meanwhile: fn(&mut Group)) {
    let (mut group, old, version, holder) = leave_over("4+2", 0..1);
    meanwhile(&mut group);
    let mut script = hiding(&mut group, 1, &version);
    group.play(1, move |request| {
        let mut answers = script(request);
        if let [(_, ResponseBody::Reports { reports, .. })] = &mut answers[..] {
            reports[0].has_older_pending = true;
        }
        answers
    });
    group.silence(5);
    assert_eq!(group.read_as(holder), old);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn nor_do_leftovers_beside_2f_dead_members() {
    for (code, f) in [("4+2", 1), ("8+4", 2)] {
        let (mut group, old, _, holder) = leave_over(code, 0..f as u8);
        (4 * f..6 * f).for_each(|server| group.silence(server));
        assert_eq!(group.read_as(holder), old);
    }
}

/// The holder hears no list, and the reader is let in as if that holder had reported its close.
#[test]
fn nor_does_a_holder_that_skips_its_rewrites() {
    for (code, width, silent) in [
        ("4+2", 6, 1),
        ("8+4", 12, 3),
        ("8+2", 10, 2),
        ("16+4", 20, 4),
    ] {
        let (mut group, old, _) = plant(code, 0..width);
        group.lose(|it| it.kind == Kind::ListPending);
        group.attach(Access::Exclusive);
        let reader = group.attach(Access::ReadOnly);
        (0..silent).for_each(|server| group.silence(server));
        assert_eq!(group.read_as(reader), old);
    }
}

/// A known issue, N802. Servers 0 to 2 and 5 hold a dead write, and the first three become dormant sources.
#[test]
#[should_panic(expected = "the read waits until the move has ended")]
fn a_block_is_read_beside_three_successors_with_placeholders() {
    let (mut group, _, _) = plant("4+2", [0, 1, 2, 5]);
    (0..3).for_each(|position| group.shard(position, 6 + u32::from(position)));
    group.make_sources_dormant();
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 5);
    let holder = take_over(&mut group);
    group.begin_read(holder);
    group.wait(60 * SECOND);
    let has_ended = !group.is_waiting(holder);
    assert!(has_ended, "the read waits until the move has ended");
}

/// Nobody lies. The block is of an older generation, and a sharer dies amid a write of the present one.
fn read_beside_successors(successors: u8, dead: Range<u32>) {
    let mut group = Group::with_spares("4+2", 4);
    let old = group.write();
    group.close_by_steward();
    (0..successors).for_each(|position| group.shard(position, 6 + u32::from(position)));
    let sharer = group.attach(Access::Shared);
    assert_eq!(group.read_as(sharer), old);

    dead.for_each(|server| group.silence(server));
    group.start_write().commit_only_at([]).crash();
    group.begin_read(sharer);
    group.wait(60 * SECOND);
    assert!(!group.is_waiting(sharer), "the read has waited a minute");
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn an_unfinished_write_stops_no_read_beside_three_members_that_are_successors_or_dead() {
    read_beside_successors(1, 4..6);
    read_beside_successors(2, 5..6);
}

/// A known issue, N1111.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn nor_beside_two_successors_and_two_dead_members() {
    read_beside_successors(2, 4..6);
}

/// A known issue, N1111.
#[test]
#[should_panic(expected = "the read has waited a minute")]
fn nor_beside_three_successors_and_a_dead_member() {
    read_beside_successors(3, 5..6);
}

/// N1110. After the lists, servers 0 and 1 die, and both their moves end while server 2 hides its commit. That
/// liar has had server 5 rebuild the write, which so keeps four pieces. Until then the holder can read nothing.
#[test]
fn a_half_committed_write_does_not_come_back_after_two_moves_have_ended() {
    let (mut group, old, version) = plant_in_a_hole(Group::with_spares("4+2", 2));
    let script = hiding(&mut group, 2, &version);
    let holder = escape(&mut group, &version, |group| {
        group.lose(is_a_hosts_read);
        let holder = group.attach(Access::Exclusive);
        group.wait(SECOND);
        assert!(group.has_all_lists(holder));
        holder
    });
    let liar = group.compromise(2);
    group.try_to_ask(&liar, 5, group.vouch(&version));
    group.wait(SECOND / 2);

    group.heal();
    group.lose(is_a_hosts_read);
    (0..2).for_each(|server| group.silence(server));
    imitate(&mut group, 2, 5);
    for (position, joiner) in [(0, 6), (1, 7)] {
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
        assert!(group.lacks_nothing(joiner));
    }
    group.drop_sources();
    group.wait(SECOND);
    assert!(group.record().sources.is_empty());

    group.heal();
    (0..2).for_each(|server| group.silence(server));
    group.play(2, script);
    assert_eq!(group.read_as(holder), old);
    try_to_surface(&mut group, &liar, &version, &[3, 4, 5, 6, 7]);
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

pub(crate) fn is_a_hosts_read(it: &Envelope) -> bool {
    matches!(it.requester.node, Node::Host(_)) && it.kind == Kind::Read
}

/// Server 3 hides the write from a close that does not hear server 4, and tells its peers that it has committed it.
#[test]
fn a_liar_that_claims_the_fourth_commit_keeps_no_write_off_the_lists() {
    let (mut group, _, version) = plant("4+2", 0..5);
    let mut hide = hiding(&mut group, 3, &version);
    group.lose(|it| it.kind == Kind::ListDigests || is_a_hosts_read(it));
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 4);
    (0..3).for_each(|server| _ = group.lying_commit(&version, server));
    let (notice, extent) = (Default::default(), group.block().extent);
    let liar = group.compromise(3);
    let listing = group.ask(&liar, 0, RequestBody::ListVersions { notice, extent });
    group.play(3, move |request| match request.body {
        RequestBody::ListVersions { .. } => vec![(request.id, listing.clone())],
        _ => hide(request),
    });
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    assert!(group.has_all_lists(holder) && !group.has_closed_generation(holder));
}
