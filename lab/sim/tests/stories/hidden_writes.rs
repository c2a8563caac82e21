//! A server that has hidden a dead write keeps its piece when it is correct again, and others may be
//! faulty later (N643). The first stories of that bug are in `stale_sources`.

use std::collections::BTreeMap;

use stonework_lab_sim::story::{Access, Ephemeral, Flaws, Group, Host, Kind, Node, Value};
use stonework_map::ServerId;
use stonework_protocol::member::SyncState;
use stonework_protocol::wire::{AuthRecords, DigestKey, RequestBody, ResponseBody};
use stonework_protocol::{IncarnationNotice, Positions, RunVersion};

use crate::SECOND;
use crate::half_committed::take_over_unsettled;
use crate::takeover::{hide, hiding, read_or_heal, try_to_surface};

/// A group with an old value, and a dead write that only the `holders` have been sent.
pub(crate) fn plant(
    code: &str,
    holders: impl IntoIterator<Item = u8>,
) -> (Group, Value, RunVersion) {
    plant_in(Group::with_spares(code, 3), holders)
}

pub(crate) fn plant_in(
    mut group: Group,
    holders: impl IntoIterator<Item = u8>,
) -> (Group, Value, RunVersion) {
    let old = group.write();
    group.wait(SECOND);
    let everyone = Positions::all(group.record().code.width());
    let flaws = Flaws {
        skipped: everyone - holders.into_iter().collect(),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    group.await_wrong_read();
    (group, old, version)
}

fn hide_at(group: &mut Group, liars: &[u32], version: &RunVersion) -> Ephemeral {
    let script = |&liar: &u32| (liar, hiding(group, liar, version));
    let mut scripts: BTreeMap<_, _> = liars.iter().map(script).collect();
    group.play_each(liars, move |liar, request| {
        scripts.get_mut(&liar).unwrap()(request)
    })
}

/// The `former` liars are correct again, and then the `next` ones try to finish the write.
fn surface(group: &mut Group, former: &[u32], next: &[u32], version: &RunVersion) {
    former.iter().for_each(|&server| group.reform(server));
    group.wait(10 * SECOND);
    assert!(former.iter().all(|&server| group.lacks_nothing(server)));

    let liar = hide_at(group, next, version);
    let record = group.record();
    let members = record.members.iter().map(|it| it.endpoint.server.0);
    let correct = Vec::from_iter(members.filter(|it| !next.contains(it)));
    try_to_surface(group, &liar, version, &correct);
}

fn cut_hosts_off(group: &mut Group, servers: &'static [u32]) {
    group.lose(|it| matches!(it.requester.node, Node::Host(_)) && servers.contains(&it.server.0));
}

fn must_still_read(group: &mut Group, host: Host, first: Value) {
    group.heal();
    assert_eq!(group.read_as(host), first, "the block has changed");
}

#[test]
fn two_former_liars_and_two_sources_bring_no_dead_write_back_at_8_4() {
    let (mut group, old, version) = plant("8+4", 0..6);
    group.shard(0, 12);
    group.shard(1, 13);
    hide_at(&mut group, &[4, 5], &version);
    cut_hosts_off(&mut group, &[0, 1, 2, 3]);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[4, 5], &[6, 7], &version);
    must_still_read(&mut group, holder, old);
}

#[test]
fn nor_do_they_after_an_early_read_at_8_4() {
    let (mut group, old, version) = plant("8+4", 0..6);
    hide_at(&mut group, &[4, 5], &version);
    cut_hosts_off(&mut group, &[0, 1, 2, 3]);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[4, 5], &[6, 7], &version);
    must_still_read(&mut group, holder, old);
}

#[test]
fn nor_does_one_if_all_members_have_made_their_handovers_beside_two_sources() {
    let (mut group, old, version) = plant("4+2", [0, 1, 3]);
    group.shard(0, 6);
    group.shard(1, 7);
    hide(&mut group, 3, &version);
    cut_hosts_off(&mut group, &[0, 1]);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[3], &[4], &version);
    must_still_read(&mut group, holder, old);
}

#[test]
fn nor_if_2f_members_are_late_with_their_lists() {
    let (mut group, old, version) = plant("4+2", [3, 4, 5]);
    hide(&mut group, 3, &version);
    group.delay(SECOND / 10, |it| {
        it.kind == Kind::ListPending && it.server.0 > 3
    });
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);

    surface(&mut group, &[3], &[0], &version);
    must_still_read(&mut group, holder, old);
}

/// Source 0, member 5 and the liar hold the write, and the closer's lists from member 5 are lost.
fn before_a_close() -> (Group, Value, RunVersion) {
    let (mut group, old, version) = plant("4+2", [0, 3, 5]);
    group.shard(0, 6);
    hide(&mut group, 3, &version);
    group.lose(|it| it.server.0 == 5 && matches!(it.kind, Kind::ListPending | Kind::ListAbandoned));
    (group, old, version)
}

#[test]
fn nor_under_a_sharer_after_the_stewards_close() {
    let (mut group, old, version) = before_a_close();
    group.close_by_steward();
    let sharer = group.attach(Access::Shared);
    assert_eq!(group.read_as(sharer), old);

    surface(&mut group, &[3], &[4], &version);
    must_still_read(&mut group, sharer, old);
}

#[test]
fn nor_under_a_standby() {
    let (mut group, old, version) = before_a_close();
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);
    let standby = group.attach_standby();
    assert_eq!(group.read_as(standby), old);

    surface(&mut group, &[3], &[4], &version);
    must_still_read(&mut group, standby, old);
}

#[test]
fn nor_over_what_a_spared_reader_has_read() {
    let (mut group, old, version) = plant("4+2", [0, 3, 5]);
    let reader = group.attach(Access::ReadOnly);
    hide(&mut group, 3, &version);
    group.fence_sparing(&[reader]);
    cut_hosts_off(&mut group, &[0, 5]);
    group.begin_read(reader);
    group.wait(10 * SECOND);
    let has_read_early = !group.is_waiting(reader);

    surface(&mut group, &[3], &[4], &version);
    group.heal();
    group.end(reader).unwrap();
    let value = group.read_as(reader);
    assert!(!has_read_early || value == old, "the block has changed");
}

/// Servers 0 to 4 hold the write. Server 0 commits it, is cut off, and is replaced. Servers 1 and 2 lose
/// it in turn. The manager takes its next step only if their faults do not end without it.
#[test]
fn nor_one_that_only_a_source_has_committed() {
    let mut group = Group::new("4+2");
    group.await_wrong_read();
    let old = group.write();
    group.wait(SECOND);
    let copies = [1, 2].map(|server| (server, group.snapshot(server)));
    let version = write_to_all_but_5(&mut group);
    group.lying_commit(&version, 0);
    group.silence(0);
    group.shard(0, 6);
    for (server, copy) in copies {
        group.swap_disk(server, Some(copy));
        group.wait(5 * SECOND);
        if !group.is_in_sync(server) {
            group.make_sources_dormant();
            group.wait(SECOND);
        }
        assert!(group.is_in_sync(server));
    }

    hide(&mut group, 3, &version);
    group.heal();
    cut_hosts_off(&mut group, &[4]);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);

    surface(&mut group, &[3], &[1], &version);
    must_still_read(&mut group, holder, old);
}

fn write_to_all_but_5(group: &mut Group) -> RunVersion {
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(1), flaws).0
}

/// The liar tells its peers and a closer what the `model` would.
pub(crate) fn imitate(group: &mut Group, liar: u32, model: u32) {
    let own = group.notice(liar, 1);
    let (asker, notice) = (group.compromise(liar), IncarnationNotice::default());
    let (extent, volume) = (group.block().extent, group.block().extent.volume);
    let digests = RequestBody::ListDigests {
        notice,
        from: DigestKey::default(),
        is_routine: false,
    };
    let listing = group.ask(&asker, model, RequestBody::ListVersions { notice, extent });
    let page = group.ask(&asker, model, digests);
    let recorded = group.ask(&asker, model, RequestBody::AnnounceIncarnation { notice });
    let client = group.ephemeral(Access::Exclusive);
    let list = RequestBody::ListAbandoned { volume, limit: 0 };
    let mut empty_list = group.ask(&client, model, list);
    if let ResponseBody::Pending {
        has_handed_over, ..
    } = &mut empty_list
    {
        *has_handed_over = true;
    }

    group.play(liar, move |request| {
        let mut answer = match request.body {
            RequestBody::AnnounceIncarnation { .. } => recorded.clone(),
            RequestBody::ListDigests { .. } => page.clone(),
            RequestBody::ListVersions { .. } => listing.clone(),
            RequestBody::ListPending { .. } => empty_list.clone(),
            _ => return Vec::new(),
        };
        if let RequestBody::AnnounceIncarnation { notice } = request.body
            && let ResponseBody::IncarnationRecorded {
                yours,
                mine,
                is_confirmed,
                ..
            } = &mut answer
        {
            (*yours, *mine, *is_confirmed) = (notice, Some(own), true);
        }
        vec![(request.id, answer)]
    });
}

/// Servers 0 and 1 have committed the write, and its three other holders become dormant sources. Server 0
/// is away, and server 1 lies. Once both are back, server 5 says that it has committed the write too.
fn claim_beside_dormant_sources() -> (Group, Value, Host) {
    let mut group = Group::with_spares("4+2", 3);
    group.await_wrong_read();
    let old = group.write();
    group.wait(SECOND);
    let version = write_to_all_but_5(&mut group);
    (0..2).for_each(|server| _ = group.lying_commit(&version, server));
    group.silence(0);
    imitate(&mut group, 1, 5);
    for (position, joiner) in [(2, 6), (3, 7), (4, 8)] {
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
        assert!(group.lacks_nothing(joiner));
    }
    group.make_sources_dormant();
    cut_hosts_off(&mut group, &[2, 3, 4]);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    assert!(group.has_closed_generation(holder));

    group.reform(1);
    group.heal();
    group.wait(10 * SECOND);
    imitate(&mut group, 5, 0);
    group.order_sync_check();
    group.wait(10 * SECOND);
    group.reform(5);
    group.begin_read(holder);
    group.wait(60 * SECOND);
    (group, old, holder)
}

#[test]
fn nor_is_one_adopted_whose_other_holders_are_dormant_sources() {
    let (mut group, old, holder) = claim_beside_dormant_sources();
    let is_unchanged = group.is_waiting(holder) || group.end_read(holder) == old;
    assert!(is_unchanged, "the block has changed");
}

/// A known issue, N800. Server 5 cannot catch up on the block, since two of its peers are above it.
#[test]
#[should_panic(expected = "the read waits until the block is written")]
fn a_block_is_read_whose_dead_write_two_members_can_never_finish() {
    let (group, _, holder) = claim_beside_dormant_sources();
    let has_ended = !group.is_waiting(holder);
    assert!(has_ended, "the read waits until the block is written");
}

/// A known issue, N1322. Only server 0 has committed the write, and it is down while three other holders
/// become dormant sources. Server 1 hides the write from a close. After that nobody is down or lies.
#[test]
#[should_panic(expected = "the member stays out of sync until the block is written")]
fn a_member_gets_in_sync_though_its_lone_commit_needs_dormant_sources() {
    let mut group = Group::with_spares("4+2", 3);
    group.write();
    group.wait(SECOND);
    let version = write_to_all_but_5(&mut group);
    group.lying_commit(&version, 0);
    group.silence(0);
    imitate(&mut group, 1, 5);
    for (position, joiner) in [(2, 6), (3, 7), (4, 8)] {
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
        assert!(group.lacks_nothing(joiner));
    }
    group.make_sources_dormant();
    cut_hosts_off(&mut group, &[2, 3, 4]);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    assert!(group.has_closed_generation(holder));

    group.reform(1);
    group.heal();
    group.wait(600 * SECOND);
    let was_in_sync = group.is_in_sync(0);
    group.write_as(holder).unwrap();
    group.wait_until_in_sync();
    assert!(
        was_in_sync,
        "the member stays out of sync until the block is written"
    );
}

/// Servers 0 to 2 have committed the write, and the servers cannot compare. Server 3 hides it from a close
/// that does not hear server 4, and stops lying. Server 2 then reports the old value, as 3 to 5 do.
fn read_after_a_half_committed_write(group: Group, restarts: bool) {
    let (mut group, _, version) = plant_in(group, 0..5);
    let [first, second] = [3, 2].map(|liar| hiding(&mut group, liar, &version));
    group.lose(|it| matches!(it.kind, Kind::ListDigests | Kind::ListVersions));
    (0..3).for_each(|server| _ = group.lying_commit(&version, server));
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 4);
    let holder = group.play_briefly(3, first, take_over_unsettled);
    if restarts {
        group.restart(3);
    }

    group.play(2, second);
    cut_hosts_off(&mut group, &[0, 1]);
    let before = read_or_heal(&mut group, holder);
    group.heal();
    group.reform(2);
    group.wait_until_in_sync();
    must_still_read(&mut group, holder, before);
}

#[test]
fn a_former_liar_that_restarts_finds_the_write_that_three_have_committed() {
    for group in Group::both_ways("4+2", 3) {
        read_after_a_half_committed_write(group, true);
    }
}

#[test]
fn so_does_one_that_stops_lying_without_a_restart() {
    for group in Group::both_ways("4+2", 3) {
        read_after_a_half_committed_write(group, false);
    }
}

/// N970, at 8+4. Servers 0 to 9 hold the write, and the first `committers` have committed it. Server 0 is
/// replaced, servers 6 to 9 lose the write in turn, and then server 1 is replaced too. Until then the `liar`
/// hides its commit. The close does not hear the `unheard` servers, and 4 and 5 hide the write from it.
fn commit_at_two_sources(committers: u32, liar: Option<u32>, unheard: &'static [u32]) {
    let mut group = Group::new("8+4");
    group.await_wrong_read();
    let old = group.write();
    group.wait(SECOND);
    let copies = [6, 7, 8, 9].map(|server| (server, group.snapshot(server)));
    let flaws = Flaws {
        skipped: Positions::from_iter([10, 11]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    (0..committers).for_each(|server| _ = group.lying_commit(&version, server));
    if liar != Some(0) {
        group.silence(0);
    }
    if let Some(liar) = liar {
        imitate(&mut group, liar, 11);
    }
    group.shard(0, 12);

    for (server, copy) in copies {
        group.swap_disk(server, Some(copy));
        group.wait(5 * SECOND);
        if !group.is_in_sync(server) {
            group.make_sources_dormant();
            group.wait(SECOND);
        }
        assert!(group.is_in_sync(server));
    }
    group.shard(1, 13);
    liar.into_iter().for_each(|server| group.reform(server));

    hide_at(&mut group, &[4, 5], &version);
    group.heal();
    cut_hosts_off(&mut group, unheard);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[4, 5], &[6, 7], &version);
    must_still_read(&mut group, holder, old);
}

#[test]
fn a_close_at_8_4_allows_for_a_source_that_it_hears_and_that_has_committed_the_write() {
    commit_at_two_sources(1, None, &[1, 2, 3]);
}

#[test]
fn also_if_that_source_has_hidden_its_commit_from_those_who_restarted() {
    commit_at_two_sources(1, Some(0), &[1, 2, 3]);
}

#[test]
fn a_restart_at_8_4_waits_for_one_source_since_a_liar_may_become_the_second() {
    commit_at_two_sources(2, Some(1), &[2, 3]);
}

/// A close allows for two hidden commits, and that of a correct source would be a third.
#[test]
fn a_restart_at_8_4_is_unconfirmed_beside_one_silent_source() {
    let mut group = Group::new("8+4");
    group.write();
    group.shard(0, 12);
    group.silence(0);
    group.restart(6);
    group.wait(5 * SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::Unconfirmed));

    group.heal();
    group.wait(5 * SECOND);
    assert!(group.is_in_sync(6));
}

/// N971. Server 0 hides that it has committed the write, while two of its holders are replaced and dropped.
/// Correct again, it cannot finish the write.
#[test]
fn a_commit_that_a_former_liar_has_hidden_brings_no_dead_write_back() {
    for group in Group::both_ways("4+2", 3) {
        let (group, old, version) = plant_in(group, 0..5);
        hide_a_commit(group, old, version);
    }
}

/// The same where the old value has the dead write's rank, so that no member keeps a placeholder.
#[test]
fn nor_such_a_commit_of_the_old_values_rank() {
    let mut group = Group::with_spares("4+2", 3);
    group.await_wrong_read();
    let rank = group.rank_in(1);
    let flaws = || Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let mut twins = [(); 2].map(|()| group.lying_write(rank, flaws()));
    twins.sort_by_key(|(version, _)| version.versions().next());
    let [(lower, old), (version, _)] = twins;
    (0..6).for_each(|server| _ = group.lying_commit(&lower, server));
    group.wait_until_in_sync();
    hide_a_commit(group, old, version);
}

fn strand_a_commit(group: &mut Group, version: &RunVersion) {
    group.lying_commit(version, 0);
    imitate(group, 0, 5);
    for (position, joiner) in [(1, 6), (2, 7)] {
        group.shard(position, joiner);
        group.drop_sources_untold();
    }
    group.allow_stranded_commit();
}

/// Server 4 hides the write from a close that does not hear server 3, and server 5 lies next.
fn close_over_a_stranded_commit(mut group: Group, old: Value, version: RunVersion) {
    hide(&mut group, 4, &version);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[4], &[5], &version);
    must_still_read(&mut group, holder, old);
}

fn hide_a_commit(mut group: Group, old: Value, version: RunVersion) {
    strand_a_commit(&mut group, &version);
    group.reform(0);
    group.wait(10 * SECOND);
    assert!(group.sync_state(0) > Some(SyncState::CatchingUp));
    close_over_a_stranded_commit(group, old, version);
}

/// The price of N971: the former liar cannot make its handover, and so sends no list.
#[test]
#[should_panic(expected = "the close has waited ten minutes")]
fn a_volume_is_opened_beside_a_dead_member_and_an_overdue_one() {
    let (mut group, _, version) = plant("4+2", 0..5);
    strand_a_commit(&mut group, &version);
    group.reform(0);
    group.wait(10 * SECOND);

    group.silence(3);
    let holder = group.attach(Access::Exclusive);
    group.wait(600 * SECOND);
    assert!(
        group.has_closed_generation(holder),
        "the close has waited ten minutes"
    );
}

#[test]
fn nor_if_that_liar_is_a_source_by_the_time_of_the_close() {
    for restarts in 1..3 {
        let (mut group, old, version) = plant("4+2", 0..5);
        strand_a_commit(&mut group, &version);
        group.shard(0, 8);
        for _ in 0..restarts {
            group.reform(0);
            group.resend_group(0);
            group.wait(SECOND);
        }
        close_over_a_stranded_commit(group, old, version);
    }
}

fn tell_of_the_moves_end(group: &mut Group, server: u32) {
    let records = AuthRecords {
        group: group.record_without_sources(),
        volume: None,
        grant: None,
    };
    let news = RequestBody::Authorize(Box::new(records));
    group.ask(&group.ephemeral(Access::ReadOnly), server, news);
    group.wait(SECOND);
}

/// The liar stops just as both moves end. Only the sources hear that they are dropped.
#[test]
fn nor_if_the_closer_has_not_heard_that_the_other_holders_were_dropped() {
    Group::both_ways("4+2", 3)
        .into_iter()
        .for_each(close_under_the_old_record);
}

fn close_under_the_old_record(group: Group) {
    let (mut group, old, version) = plant_in(group, 0..5);
    group.lying_commit(&version, 0);
    imitate(&mut group, 0, 5);
    group.shard(1, 6);
    group.shard(2, 7);
    group.lose(|it| it.kind == Kind::Vouch);
    group.reform(0);
    group.wait(SECOND);

    group.play_briefly(
        0,
        |_| Vec::new(),
        |group| [1, 2].map(|source| tell_of_the_moves_end(group, source)),
    );
    assert_eq!(group.pieces(1) + group.pieces(2), 0);
    group.allow_stranded_commit();
    group.heal();
    close_over_a_stranded_commit(group, old, version);
}

/// Two dead servers have been replaced, and a close waits for them. The manager drops them, and dies
/// when it has told the members.
fn close_as_dead_sources_are_dropped() -> (Group, Host) {
    let mut group = Group::new("4+2");
    group.write();
    for (lost, joiner) in [(0, 6), (1, 7)] {
        group.compromise(lost.into());
        group.shard(lost, joiner);
    }
    let holder = group.attach(Access::Exclusive);
    (2..8).for_each(|member| tell_of_the_moves_end(&mut group, member));
    (group, holder)
}

/// N1281.
#[test]
#[should_panic(expected = "the close has waited ten minutes")]
fn a_closer_learns_from_the_members_that_dead_sources_are_dropped() {
    let (mut group, holder) = close_as_dead_sources_are_dropped();
    group.wait(600 * SECOND);
    assert!(
        group.has_closed_generation(holder),
        "the close has waited ten minutes"
    );
}

#[test]
fn that_close_ends_once_the_manager_is_back() {
    let (mut group, holder) = close_as_dead_sources_are_dropped();
    group.drop_sources_untold();
    group.renew_credentials(holder);
    group.wait(10 * SECOND);
    assert!(group.has_closed_generation(holder));
}

#[test]
fn a_former_liar_that_has_made_up_for_its_handover_counts_in_a_close() {
    let mut group = Group::with_spares("4+2", 3);
    let old = group.write();
    group.wait(SECOND);
    imitate(&mut group, 0, 5);
    group.replace(1, 6);

    group.silence(3);
    group.reform(0);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(group.has_closed_generation(holder));
    assert_eq!(group.read_as(holder), old);
}

#[test]
fn so_does_a_member_on_a_copy_from_before_two_moves_beside_a_dead_one() {
    let mut group = Group::with_spares("4+2", 2);
    group.write();
    let new = group.start_write().commit_only_at([0]).crash();
    let copy = group.snapshot(0);
    group.replace(1, 6);
    group.replace(2, 7);
    group.wait(SECOND);

    group.silence(3);
    group.swap_disk(0, Some(copy));
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), new);
    assert!(group.has_closed_generation(holder));
}

#[test]
fn a_member_that_restarts_after_a_move_lists_before_it_has_compared_everything() {
    let mut group = Group::new("4+2");
    group.write();
    // The handover comes last, so that the member has no other reason to save anything.
    group.lose(|it| it.kind == Kind::ListDigests && it.requester.node == Node::Server(ServerId(0)));
    group.begin_move(1, 6);
    group.wait(5 * SECOND);
    group.heal();
    group.wait(SECOND);
    assert!(group.lacks_nothing(0));
    group.lose(|it| it.kind == Kind::ListDigests);
    group.restart(0);
    tell_of_the_moves_end(&mut group, 0);

    group.silence(3);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(group.has_all_lists(holder));
}

/// At 8+4, the first `liars` servers have committed the write. They take turns at lying and at being cut off, and
/// so confirm the restarts of servers 6 to 9, which lose the write one after another.
fn confirm_restarts_in_turn(mut group: Group, liars: u32) -> (Group, Value, RunVersion) {
    group.await_wrong_read();
    let old = group.write();
    group.wait(SECOND);
    let copies = [6, 7, 8, 9].map(|server| (server, group.snapshot(server)));
    let flaws = Flaws {
        skipped: Positions::from_iter([10, 11]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    (0..liars).for_each(|server| _ = group.lying_commit(&version, server));
    group.allow_stranded_commit();

    for (server, copy) in copies {
        group.swap_disk(server, Some(copy));
        for liar in 0..liars {
            group.heal();
            let others = (0..liars).filter(|&server| server != liar);
            others.for_each(|server| group.silence(server));
            imitate(&mut group, liar, 11);
            group.wait(5 * SECOND);
            group.silence(liar);
            group.reform(liar);
        }
        assert!(group.is_in_sync(server));
    }
    (group, old, version)
}

/// N1010.
fn hide_two_commits_in_turn(group: Group, are_replaced: bool) {
    let (mut group, old, version) = confirm_restarts_in_turn(group, 2);
    if are_replaced {
        group.heal();
        (0..2).for_each(|server| group.silence(server));
        group.begin_move(0, 12);
        group.wait(5 * SECOND);
        group.begin_further_move(1, 13);
        group.wait(5 * SECOND);
        group.allow_stranded_commit();
    }
    group.heal();
    group.wait(10 * SECOND);

    hide_at(&mut group, &[4, 5], &version);
    group.lose(|it| it.kind == Kind::ListPending && [2, 3].contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[4, 5], &[6, 7], &version);
    must_still_read(&mut group, holder, old);
}

#[test]
fn nor_do_two_commits_that_were_hidden_in_turn_from_those_who_restarted() {
    for group in Group::both_ways("8+4", 2) {
        hide_two_commits_in_turn(group, false);
    }
}

#[test]
fn nor_if_those_two_liars_have_become_sources() {
    for group in Group::both_ways("8+4", 2) {
        hide_two_commits_in_turn(group, true);
    }
}

/// N1112. The same with three such servers, and a close that does not hear server 3.
fn hide_three_commits_in_turn(are_replaced: bool) {
    let (mut group, old, version) = confirm_restarts_in_turn(Group::with_spares("8+4", 3), 3);
    if are_replaced {
        group.heal();
        (0..3).for_each(|server| group.silence(server));
        for position in 0..3 {
            group.begin_further_move(position, 12 + u32::from(position));
            group.wait(5 * SECOND);
        }
        group.allow_stranded_commit();
    }
    group.heal();
    group.wait(10 * SECOND);

    hide_at(&mut group, &[4, 5], &version);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);

    surface(&mut group, &[4, 5], &[6, 7], &version);
    must_still_read(&mut group, holder, old);
}

#[test]
fn nor_do_three_commits_that_were_hidden_in_turn() {
    hide_three_commits_in_turn(false);
}

#[test]
fn nor_if_those_three_liars_have_become_sources() {
    hide_three_commits_in_turn(true);
}

/// Server 2 is replaced, and takes server 5's shard once the members that stay have passed a sync
/// check. It then sends no list, and keeps that move from ending. No other server is faulty.
fn open_after_a_source_has_taken_a_shard(is_leaver_slow: bool) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    group.lose(move |it| is_leaver_slow && it.requester.node == Node::Server(ServerId(5)));
    group.begin_move(2, 6);
    group.wait(SECOND);
    group.order_sync_check();
    group.wait(SECOND);
    for server in [0, 1, 6, 3, 4] {
        assert!(group.has_passed_sync_check(server));
    }
    group.begin_further_move(5, 2);
    group.heal();

    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 2);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    // The story plays the manager, which acts on the source's word once five members are in sync.
    if group.is_overdue_source(5) {
        assert!(is_leaver_slow);
        assert!([0, 1, 6, 3, 4].iter().all(|&it| group.lacks_nothing(it)));
        group.make_sources_dormant();
        group.renew_credentials(holder);
    }
    group.wait(55 * SECOND);
    let has_closed = group.has_closed_generation(holder);
    assert!(has_closed, "the close has waited a minute");
}

#[test]
fn a_volume_is_opened_beside_a_liar_after_a_source_has_taken_a_shard() {
    open_after_a_source_has_taken_a_shard(false);
}

/// N1190 within the bound: server 5 becomes overdue as it becomes a source.
#[test]
fn also_if_the_leaver_had_not_made_its_handover() {
    open_after_a_source_has_taken_a_shard(true);
}

/// The same two moves, made by the real manager. The liar reports to it, and is silent to all others.
fn open_under_the_real_manager(is_leaver_slow: bool) {
    let mut group = Group::with_real_manager("4+2");
    let old = group.write();
    group.wait(SECOND);
    let [liar, leaver] = [2, 5].map(|it| group.record().members[it].endpoint.server);
    let sources =
        |group: &Group| Vec::from_iter(group.record().sources.iter().map(|it| it.endpoint.server));

    group.lose(move |it| is_leaver_slow && it.requester.node == Node::Server(leaver));
    group.set_draining(liar.0, true);
    group.wait(10 * SECOND);
    assert_eq!(sources(&group).contains(&liar), is_leaver_slow);

    group.silence(liar.0);
    group.set_draining(liar.0, false);
    group.set_draining(leaver.0, true);
    group.wait(10 * SECOND);
    assert_eq!(sources(&group), [leaver]);
    group.heal();
    group.silence(liar.0);

    let holder = group.attach(Access::Exclusive);
    group.wait(60 * SECOND);
    let has_closed = group.has_closed_generation(holder);
    assert!(has_closed, "the close has waited a minute");
    assert_eq!(group.read_as(holder), old);
    assert_eq!(sources(&group), [leaver]);
    assert_eq!(group.record().active_sources() == 0, is_leaver_slow);
}

#[test]
fn the_manager_makes_an_overdue_source_dormant() {
    open_under_the_real_manager(true);
}

/// To make this one dormant would risk N972.
#[test]
fn it_leaves_a_source_active_that_sends_its_lists() {
    open_under_the_real_manager(false);
}

/// The price of N1010, N1113. No server is down, so the sources do not become dormant.
#[test]
#[should_panic(expected = "the close has waited a minute")]
fn a_volume_is_opened_at_8_4_beside_two_sources_and_two_members_that_send_no_lists() {
    let mut group = Group::new("8+4");
    group.write();
    group.shard(0, 12);
    group.shard(1, 13);
    group.lose(|it| it.kind == Kind::ListPending && [2, 3].contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    group.wait(60 * SECOND);
    let has_closed = group.has_closed_generation(holder);
    assert!(has_closed, "the close has waited a minute");
}

/// Two members are silent throughout, and all others restart.
#[test]
fn a_close_at_8_4_beside_f_silent_members_ends_once_the_others_have_compared() {
    let mut group = Group::new("8+4");
    let old = group.write();
    group.wait(SECOND);
    (0..2).for_each(|server| group.silence(server));
    (2..12).for_each(|server| group.restart(server));
    let holder = group.attach(Access::Exclusive);
    group.wait(10 * SECOND);
    assert!(group.has_closed_generation(holder));
    assert_eq!(group.read_as(holder), old);
}

/// After a power cut every member is doubtful. Two cures for N1112 made this close wait.
#[test]
fn a_close_at_8_4_after_a_power_cut_waits_for_no_comparison() {
    let mut group = Group::new("8+4");
    let old = group.write();
    group.wait(SECOND);
    group.lose(|it| it.kind == Kind::ListDigests);
    (0..12).for_each(|server| group.restart(server));
    let holder = group.attach(Access::Exclusive);
    group.wait(60 * SECOND);
    assert!(group.has_closed_generation(holder));
    assert_eq!(group.read_as(holder), old);
}

/// Nobody lies, and no disk loses anything. Server 1 commits the write and is down for a while, in
/// which server 0 is drained. Server 4 then dies, and server 2 restarts, just as the volume is taken over.
fn read_beside_a_drained_source(is_dormant: bool) {
    let (mut group, _, version) = plant("4+2", 0..5);
    group.lying_commit(&version, 1);
    group.silence(1);
    group.begin_move(0, 6);
    group.wait(5 * SECOND);
    if is_dormant {
        group.make_sources_dormant();
    }

    group.silence(4);
    group.restart(2);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    group.heal();
    group.silence(4);
    group.begin_read(holder);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(holder), "the read has waited ten minutes");
}

#[test]
fn a_lone_commit_is_finished_beside_a_dead_member_and_a_drained_source() {
    read_beside_a_drained_source(false);
}

/// A known issue, N972.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn also_if_that_source_has_become_dormant() {
    read_beside_a_drained_source(true);
}
