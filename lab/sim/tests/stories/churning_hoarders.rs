//! S7. Hosts use up every server's budget for pending versions, but commit each version
//! after 10 s, so that none is abandoned. Every other key then has only its guarantee, which is one
//! request. If two requests of a key take it at different members, neither gets m+f tags
//! without an overdraft.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use stonework_lab_sim::story::{Access, Envelope, Group, Host, Kind};
use stonework_protocol::Misbehaviour;
use stonework_protocol::member::Settings;

use crate::SECOND;

/// With the victim, they have all the keys that the simulator gives to hosts.
const HOARDERS: usize = 5;

/// Each hoarder in turn begins another write, in a block of its own, just after its last one has ended.
fn churn(group: &mut Group, hoarders: &[Host], span: Duration) {
    let steps = span.as_secs() as usize * HOARDERS / 10;
    for (extent, &hoarder) in hoarders.iter().enumerate().cycle().take(steps) {
        assert!(!group.is_waiting(hoarder));
        group.begin_write_in(hoarder, extent);
        group.wait(10 * SECOND / HOARDERS as u32);
    }
}

fn story(is_reordered: bool) {
    // Four versions fit the budget.
    let settings = Settings {
        total_pending_bytes: 6_200,
        ..Settings::default()
    };
    let mut group = Group::with_extents_and("4+2", HOARDERS as u32 + 2, settings);
    let victim = group.attach(Access::Shared);
    let hoarders = [(); HOARDERS].map(|()| group.attach(Access::Shared));
    group.wait(SECOND);
    group.delay(SECOND * 99 / 10, move |it| {
        let is_hoarders = hoarders.iter().any(|host| host.node() == it.requester.node);
        is_hoarders && it.kind == Kind::Commit && it.is_request
    });
    churn(&mut group, &hoarders, 20 * SECOND);

    // The first write is slow on its way to half of the servers if `is_reordered`.
    let is_early = Rc::new(Cell::new(true));
    let seen = is_early.clone();
    group.delay(SECOND / 10, move |it| {
        is_reordered && seen.get() && it.kind == Kind::Prepare && it.server.0 < 3
    });
    group.begin_write_in(victim, HOARDERS);
    group.wait(SECOND / 500);
    is_early.set(false);
    group.begin_write_in(victim, HOARDERS + 1);

    // That is longer than a holder's grace.
    churn(&mut group, &hoarders, 200 * SECOND);
    assert!(!group.has_seen(Misbehaviour::Crowding));
    assert!(!group.is_waiting(victim), "the victim's writes never end");
}

#[test]
fn two_writes_that_arrive_in_one_order_end_beside_churning_hoarders() {
    story(false);
}

#[test]
fn two_writes_that_arrive_in_different_orders_end_beside_churning_hoarders() {
    story(true);
}

/// Each write is first at one member, and a member is silent, so each needs all the others.
#[test]
fn so_do_five_writes_that_each_arrive_first_at_another_member() {
    const WRITES: usize = 5;
    let settings = Settings {
        total_pending_bytes: 6_200,
        ..Settings::default()
    };
    let mut group = Group::with_extents_and("4+2", (HOARDERS + WRITES) as u32, settings);
    let victim = group.attach(Access::Shared);
    let hoarders = [(); HOARDERS].map(|()| group.attach(Access::Shared));
    group.wait(SECOND);
    group.silence(5);
    group.delay(SECOND * 99 / 10, move |it| {
        let is_hoarders = hoarders.iter().any(|host| host.node() == it.requester.node);
        is_hoarders && it.kind == Kind::Commit && it.is_request
    });
    churn(&mut group, &hoarders, 20 * SECOND);

    let first = Rc::new(Cell::new(None));
    let seen = first.clone();
    group.delay(SECOND / 10, move |it| {
        it.kind == Kind::Prepare && seen.get().is_some_and(|first| it.server.0 != first)
    });
    for write in 0..WRITES {
        first.set(Some(write as u32));
        group.begin_write_in(victim, HOARDERS + write);
        group.wait(SECOND / 500);
    }
    first.set(None);

    churn(&mut group, &hoarders, 10 * SECOND);
    assert!(!group.is_waiting(victim), "the victim's writes never end");
}

/// What is left of S7. These hoarders never commit, and each holds less than their victim. Servers 0
/// to 2 hold three of the victim's writes. The others refuse each of those once, and then never get it
/// again, as if the overdraft there were taken.
#[test]
#[should_panic(expected = "the victim is taken for a hoarder")]
fn small_hoards_do_not_make_their_victim_a_hoarder() {
    // Ten versions fit the budget.
    let settings = Settings {
        total_pending_bytes: 15_000,
        ..Settings::default()
    };
    let mut group = Group::with_extents_and("4+2", 2 * HOARDERS as u32 + 4, settings);
    let victim = group.attach(Access::Shared);
    let hoarders = [(); HOARDERS].map(|()| group.attach(Access::Shared));
    group.wait(SECOND);

    // A further write takes the victim's guarantee everywhere.
    group.lose(|it| it.kind == Kind::Commit);
    group.begin_write_in(victim, 0);
    group.wait(SECOND / 10);
    let is_far = move |it: &Envelope| {
        it.requester.node == victim.node() && it.kind == Kind::Prepare && it.server.0 >= 3
    };
    group.lose(is_far);
    (1..4).for_each(|extent| group.begin_write_in(victim, extent));
    group.wait(SECOND / 10);
    for (extent, &hoarder) in (4..).zip(hoarders.iter().chain(&hoarders)) {
        group.begin_write_in(hoarder, extent);
        group.wait(SECOND / 10);
    }
    hoarders.into_iter().for_each(|host| group.crash(host));

    let sent = RefCell::new(BTreeSet::new());
    let is_repeated =
        move |it: &Envelope| it.is_request && !sent.borrow_mut().insert((it.task, it.server));
    group.heal();
    group.lose(move |it| it.kind == Kind::Commit || is_far(it) && is_repeated(it));
    group.wait(5 * SECOND);
    group.heal();
    group.lose(is_far);

    // That is longer than a holder's grace.
    group.wait(200 * SECOND);
    assert!(group.is_waiting(victim));
    assert!(
        !group.is_accused(victim),
        "the victim is taken for a hoarder"
    );
    assert!(hoarders.iter().any(|&host| group.is_accused(host)));

    group.heal();
    group.wait(10 * SECOND);
    assert!(!group.is_waiting(victim), "the victim's writes never end");
}

/// A host dies with a write pending, which uses up its key's guarantee. Returns the next process with
/// that key, and the hoarders.
fn restart_amid_a_write(group: &mut Group) -> (Host, [Host; HOARDERS]) {
    let dead = group.attach(Access::Shared);
    let hoarders = [(); HOARDERS].map(|()| group.attach(Access::Shared));
    group.lose(|it| it.kind == Kind::Commit);
    group.begin_write_in(dead, HOARDERS);
    group.wait(SECOND);
    group.crash(dead);
    group.heal();
    (group.attach(Access::Shared), hoarders)
}

/// Nothing but a close makes room for the victim. So hoarders must be named even if they keep
/// repeating their Prepares, as a writer does that still wants its versions.
#[test]
fn hoarders_that_repeat_their_prepares_are_named() {
    let settings = Settings {
        total_pending_bytes: 6_200,
        ..Settings::default()
    };
    let mut group = Group::with_extents_and("4+2", HOARDERS as u32 + 2, settings);
    let (victim, hoarders) = restart_amid_a_write(&mut group);
    group.lose(move |it| {
        let is_hoarders = hoarders.iter().any(|host| host.node() == it.requester.node);
        is_hoarders && it.kind == Kind::Prepare && !it.is_request
    });
    for (extent, &hoarder) in hoarders.iter().enumerate() {
        group.begin_write_in(hoarder, extent);
    }
    group.wait(SECOND);
    group.begin_write_in(victim, HOARDERS + 1);

    group.wait(200 * SECOND);
    assert!(group.is_waiting(victim));
    assert!(
        hoarders.iter().any(|&host| group.is_accused(host)),
        "the victim is kept out, and nobody is named"
    );

    hoarders.into_iter().for_each(|host| group.crash(host));
    group.close_by_steward();
    group.renew_credentials(victim);
    group.wait(10 * SECOND);
    assert!(!group.is_waiting(victim), "the victim's write never ends");
}

/// N982. Its next write has no tag to show, and so gets no overdraft.
#[test]
#[should_panic(expected = "the victim's write never ends")]
fn a_host_that_has_died_amid_a_write_writes_again_beside_churning_hoarders() {
    let settings = Settings {
        total_pending_bytes: 6_200,
        ..Settings::default()
    };
    let mut group = Group::with_extents_and("4+2", HOARDERS as u32 + 2, settings);
    let (victim, hoarders) = restart_amid_a_write(&mut group);
    group.delay(SECOND * 99 / 10, move |it| {
        let is_hoarders = hoarders.iter().any(|host| host.node() == it.requester.node);
        is_hoarders && it.kind == Kind::Commit && it.is_request
    });
    churn(&mut group, &hoarders, 20 * SECOND);
    group.begin_write_in(victim, HOARDERS + 1);
    churn(&mut group, &hoarders, 200 * SECOND);
    assert!(!group.is_waiting(victim), "the victim's write never ends");
}
