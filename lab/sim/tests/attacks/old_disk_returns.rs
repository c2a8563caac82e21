//! An old disk brings back a version that the others have swept. Its server calls itself in sync,
//! and never gets the acknowledged value back. Any one liar can then, at any later time, make all
//! the others destroy that value.

use std::time::Duration;

use stonework_lab_sim::story::{Group, Value};
use stonework_protocol::IncarnationNotice;
use stonework_protocol::wire::{DigestKey, RequestBody};

const SECOND: Duration = Duration::from_secs(1);

/// Server 1 runs for a minute on an empty disk, as on a mount point whose disk is late, and then
/// gets its own back.
fn a_disk_comes_back() -> (Group, Value) {
    let mut group = Group::new("4+2");
    let acknowledged = group.write();
    group.start_write().commit_only_at([1]).crash();
    group.heal();
    group.wait(SECOND);
    let disk = group.snapshot(1);
    group.swap_disk(1, None);
    group.wait_until_in_sync();
    group.wait(60 * SECOND);
    group.swap_disk(1, Some(disk));
    group.wait(600 * SECOND);
    // Every server is in sync after a check that the manager has ordered. No fault is left.
    group.wait_until_in_sync();
    assert_eq!(group.read(), acknowledged);
    (group, acknowledged)
}

#[test]
fn a_server_that_is_whole_has_the_acknowledged_value() {
    let (mut group, _) = a_disk_comes_back();
    assert!(
        group.committed(1) == group.committed(0),
        "server 1 is in sync, with a version that nobody else holds"
    );
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn the_block_is_then_read_with_two_servers_away() {
    let (mut group, acknowledged) = a_disk_comes_back();
    group.silence(4);
    group.silence(5);
    assert_eq!(group.read(), acknowledged);
}

#[test]
fn one_liar_cannot_then_destroy_the_acknowledged_value() {
    let (mut group, acknowledged) = a_disk_comes_back();
    let (liar, notice, extent) = (
        group.compromise(5),
        IncarnationNotice::default(),
        group.block().extent,
    );
    let page = group.ask(
        &liar,
        1,
        RequestBody::ListDigests {
            notice,
            from: DigestKey::default(),
            is_routine: false,
        },
    );
    let listing = group.ask(&liar, 1, RequestBody::ListVersions { notice, extent });
    // It only repeats what server 1 says, in routine anti-entropy.
    group.play(5, move |request| match request.body {
        RequestBody::ListDigests { .. } => vec![(request.id, page.clone())],
        RequestBody::ListVersions { .. } => vec![(request.id, listing.clone())],
        _ => Vec::new(),
    });
    let orphan = group.committed(1);
    for _ in 0..200 {
        if (0..5).any(|server| group.committed(server) != orphan) {
            group.wait(SECOND);
        }
    }
    group.wait(2 * SECOND);
    group.reform(5);
    assert_eq!(group.read(), acknowledged);
}
