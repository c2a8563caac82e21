//! Whatever happens during the surveys, a write that only three members have committed is listed.
//!
//! Servers 0 to 4 hold the write, server 3 hides it, and the closer does not hear server 4. The closer can read nothing,
//! so its close ends only if the block is not listed.

use stonework_lab_sim::story::{Access, Ephemeral, Group, Host, Kind};
use stonework_protocol::RunVersion;
use stonework_protocol::wire::{DigestKey, RequestBody, ResponseBody};

use crate::SECOND;
use crate::half_committed::is_a_hosts_read;
use crate::hidden_writes::plant;
use crate::takeover::{hide, hiding};

fn before_the_close() -> (Group, RunVersion) {
    let (mut group, _, version) = plant("4+2", 0..5);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 4);
    group.lose(|it| it.kind == Kind::Vouch || is_a_hosts_read(it));
    (group, version)
}

fn commit_at_three(group: &mut Group, liar: &Ephemeral, version: &RunVersion) {
    for server in 0..3 {
        let answer = group.commit_as(liar, version, server);
        assert!(matches!(answer, ResponseBody::Committed { .. }));
    }
}

/// The surveys have begun, and the answers to them are on their way.
fn begin_slow_surveys(group: &mut Group) -> Host {
    group.delay(SECOND / 10, |it| {
        it.kind == Kind::ListDigests && !it.is_request
    });
    let holder = group.attach(Access::Exclusive);
    assert!(!group.has_all_lists(holder));
    holder
}

fn must_list(mut group: Group, holder: Host) {
    group.wait(5 * SECOND);
    assert!(group.has_all_lists(holder));
    assert!(!group.has_closed_generation(holder), "nobody has listed it");
}

/// All digests are from before the commits, and agree. No list is sent until the write is no longer pending.
#[test]
fn a_write_that_is_committed_during_the_surveys_is_listed() {
    let (mut group, version) = before_the_close();
    let liar = hide(&mut group, 3, &version);
    let holder = begin_slow_surveys(&mut group);
    commit_at_three(&mut group, &liar, &version);
    must_list(group, holder);
}

/// Their notices may make the others adopt it first.
#[test]
fn or_complete_if_its_holders_then_restart() {
    let (mut group, version) = before_the_close();
    let liar = hide(&mut group, 3, &version);
    let holder = begin_slow_surveys(&mut group);
    commit_at_three(&mut group, &liar, &version);
    (0..3).for_each(|server| group.restart(server));
    group.wait(5 * SECOND);
    let is_complete = group.committed(4) == group.committed(0);
    assert!(is_complete || !group.has_closed_generation(holder));
}

#[test]
fn also_if_the_epoch_then_ends() {
    let (mut group, version) = before_the_close();
    let liar = hide(&mut group, 3, &version);
    let holder = begin_slow_surveys(&mut group);
    commit_at_three(&mut group, &liar, &version);
    group.change_key(5);
    group.restart(5);
    must_list(group, holder);
}

#[test]
fn also_if_a_second_closer_takes_over() {
    let (mut group, version) = before_the_close();
    let liar = hide(&mut group, 3, &version);
    let first = begin_slow_surveys(&mut group);
    commit_at_three(&mut group, &liar, &version);
    group.crash(first);
    let holder = group.attach(Access::Exclusive);
    must_list(group, holder);
}

/// The liar says what server 0 does, and says it three times.
#[test]
fn a_liar_that_repeats_the_digest_of_those_three_keeps_it_off_no_list() {
    let (mut group, version) = before_the_close();
    let mut hide = hiding(&mut group, 3, &version);
    let liar = group.compromise(3);
    commit_at_three(&mut group, &liar, &version);
    let digests = RequestBody::ListDigests {
        notice: Default::default(),
        from: DigestKey::default(),
        is_routine: false,
    };
    let page = group.ask(&liar, 0, digests);
    group.play(3, move |request| match request.body {
        RequestBody::ListDigests { .. } => vec![(request.id, page.clone()); 3],
        _ => hide(request),
    });
    let holder = group.attach(Access::Exclusive);
    must_list(group, holder);
}
