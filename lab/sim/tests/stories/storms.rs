//! What one lie costs the correct members in messages.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Flaws, Group, Kind};
use stonework_protocol::IncarnationNotice;
use stonework_protocol::wire::{RequestBody, ResponseBody};

use crate::SECOND;
use crate::scripted_attacks::invented;

/// Half of the members have committed a write, so all repair its block. Server 0 lists an invented
/// version there. Returns how many Fetches are sent.
fn fetches() -> usize {
    let mut group = Group::new("16+4");
    let (version, _) = group.lying_write(group.rank_in(1), Flaws::default());
    let (liar, extent) = (group.compromise(0), group.block().extent);
    let notice = IncarnationNotice::default();
    let mut answer = group.ask(&liar, 1, RequestBody::ListVersions { notice, extent });
    if let ResponseBody::Versions(listing) = &mut answer {
        listing.committed = vec![(group.block().index, invented(group.rank_in(60), 1))];
    }
    group.play(0, move |request| match request.body {
        RequestBody::ListVersions { .. } => vec![(request.id, answer.clone())],
        _ => Vec::new(),
    });
    group.send_lying_commits(&version, &Vec::from_iter(10..20));

    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    group.lose(move |it| {
        counted.set(counted.get() + usize::from(it.kind == Kind::Fetch && it.is_request));
        false
    });
    group.order_sync_check();
    group.wait(10 * SECOND);
    let fetches = count.get();
    group.wait(30 * SECOND);
    assert_eq!(count.get(), fetches, "the repairs never end");
    fetches
}

/// A known issue, N835. Each member asks all to vouch for the version, and each of those asks all for
/// pieces. Every member would need to ask every other only once, and may do so ten times here.
#[test]
#[should_panic(expected = "the members have sent a storm of Fetches")]
fn an_invented_version_costs_no_storm_at_16_4() {
    let fetches = fetches();
    assert!(
        fetches <= 10 * 20 * 20,
        "the members have sent a storm of Fetches: {fetches}"
    );
}
