//! While more than f servers are away, correct hosts' writes stall, and use up the others' budget for
//! pending versions. At 8+4 those others can even be enough to find the writes abandoned.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group, Kind};
use stonework_protocol::Misbehaviour;
use stonework_protocol::member::Settings;

use crate::SECOND;

/// A group whose budget holds `versions` or fewer.
fn group_with_budget(code: &str, versions: u64) -> Group {
    let settings = Settings {
        total_pending_bytes: versions * 1000,
        ..Settings::default()
    };
    Group::with_extents_and(code, 5, settings)
}

#[test]
fn hosts_whose_writes_stall_in_an_outage_are_not_accused_of_a_lie() {
    let mut group = group_with_budget("8+4", 5);
    let hosts = [(); 5].map(|()| group.attach(Access::Shared));
    group.wait(SECOND);
    (0..3).for_each(|server| group.silence(server));
    for (extent, host) in hosts.into_iter().enumerate() {
        group.begin_write_in(host, extent);
    }

    group.wait(60 * SECOND);
    assert!(!group.has_seen(Misbehaviour::OverQuota));
    assert!(group.has_seen(Misbehaviour::Crowding));
}

/// The first write takes all that the key may hold, and the second is refused until that one ends.
#[test]
fn a_holder_whose_writes_stall_in_an_outage_does_not_ask_to_be_fenced_at_its_end() {
    for (code, away) in [("4+2", 2), ("8+4", 3)] {
        let mut group = group_with_budget(code, 2);
        let holder = group.attach(Access::Exclusive);
        group.wait(SECOND);
        (0..away).for_each(|server| group.silence(server));
        group.begin_write_in(holder, 0);
        group.wait(SECOND);
        group.begin_write_in(holder, 1);
        group.wait(60 * SECOND);

        // The servers are back. Under its backlog the first write is slow to end.
        group.heal();
        group.lose(|it| it.kind == Kind::Commit);
        group.wait(5 * SECOND);
        group.heal();
        group.end(holder).unwrap();
        assert_eq!(group.count(Mark::Exhausted), 0, "it has asked to be fenced");
    }
}

/// N554: every member has refused the second write before the outage begins.
#[test]
fn nor_does_one_whose_write_was_refused_just_before_the_outage() {
    let mut group = group_with_budget("4+2", 2);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    group.lose(|it| it.kind == Kind::Commit);
    group.begin_write_in(holder, 0);
    group.wait(SECOND / 10);
    group.begin_write_in(holder, 1);
    group.wait(SECOND / 10);

    group.heal();
    (0..5).for_each(|server| group.silence(server));
    group.wait(60 * SECOND);
    group.heal();
    group.end(holder).unwrap();
    assert_eq!(group.count(Mark::Exhausted), 0, "it has asked to be fenced");
}
