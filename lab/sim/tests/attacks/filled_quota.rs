//! One liar's refusal made an impatient writer retry with a *lower* timestamp. The first attempt stayed
//! pending above the committed version, the liar blocked its collection, and the correct writer's
//! quota filled up for good. That refusal is gone, so the liar now tries each of the others.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stonework_lab_sim::story::{Access, Group, Kind};
use stonework_protocol::member::Settings;
use stonework_protocol::wire::{Refusal, RequestBody, ResponseBody};
use stonework_protocol::{Misbehaviour, Positions};

const SECOND: Duration = Duration::from_secs(1);

fn play(refusal: Refusal) {
    let mut group = Group::with_settings(
        "4+2",
        Settings {
            quota_bytes: 64 << 10,
            ..Settings::default()
        },
    );
    let holder = group.attach(Access::Exclusive);
    group.play(5, move |request| match request.body {
        RequestBody::Prepare { .. } => vec![(request.id, ResponseBody::Refused(refusal.clone()))],
        _ => Vec::new(),
    });
    // For a while, one correct server is slow.
    let is_slow = Rc::new(Cell::new(true));
    let seen = is_slow.clone();
    group.delay(SECOND * 7 / 10, move |it| {
        seen.get() && it.kind == Kind::Prepare && it.is_request && it.server.0 == 4
    });
    for _ in 0..100 {
        if !group.is_waiting(holder) {
            group.begin_write(holder);
            group.wait(3 * SECOND);
        }
    }
    // All five correct servers are now quick, and stay so.
    is_slow.set(false);
    group.wait(600 * SECOND);
    assert!(!group.has_seen(Misbehaviour::OverQuota) && group.counters(0).pending_versions == 0);
    assert!(!group.is_waiting(holder), "the write never ends");
}

#[test]
fn one_liar_cannot_fill_a_correct_writers_quota() {
    let too_few_tags = Refusal::TooFewTags {
        forged: Positions::all(6),
        outdated: Positions::all(6),
    };
    let others = [
        Refusal::TryAgain,
        Refusal::OverQuota,
        Refusal::Full,
        Refusal::Invalid,
        Refusal::UnknownRecord,
    ];
    others.into_iter().chain([too_few_tags]).for_each(play);
}

/// N333: nothing is pending, but one block is more than the volume's whole budget.
#[test]
fn a_request_that_is_larger_than_a_tiny_budget_is_not_refused_for_ever() {
    let settings = Settings {
        quota_bytes: 512,
        ..Settings::default()
    };
    Group::with_settings("4+2", settings).write();
}
