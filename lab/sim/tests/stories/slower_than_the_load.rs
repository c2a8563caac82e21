//! N911: a server that is behind must get in sync while guests write faster than it can.

use stonework_lab_sim::story::{Access, Group, Host, Kind};

use crate::SECOND;

const EXTENTS: usize = 25;
const PATIENCE_SECONDS: usize = 150;
const SLOW_BYTES_PER_SECOND: u64 = 32 << 10;

/// Server 0 has missed a write in each extent, and has just restarted. It has no time for the guest's
/// writes, and repairs so many bytes a second.
fn behind(bytes_per_second: u64) -> (Group, Host) {
    let mut group = Group::with_extents("4+2", EXTENTS as u32);
    let holder = group.attach(Access::Exclusive);
    group.silence(0);
    for extent in 0..EXTENTS {
        group.begin_write_in(holder, extent);
        group.end(holder).unwrap();
    }
    group.wait(60 * SECOND);
    group.heal();
    group.restart(0);
    group.set_rebuild_rate(0, bytes_per_second);
    group.lose(|it| it.server.0 == 0 && matches!(it.kind, Kind::Prepare | Kind::Commit));
    (group, holder)
}

/// The guest writes the extents in turn, five times a second. The other members complete each
/// write, so nothing slows it down.
fn gets_in_sync_under_load(bytes_per_second: u64) -> bool {
    let (mut group, holder) = behind(bytes_per_second);
    (0..5 * PATIENCE_SECONDS).any(|count| {
        group.begin_write_in(holder, count % EXTENTS);
        group.end(holder).unwrap();
        group.wait(SECOND / 5);
        group.lacks_nothing(0)
    })
}

#[test]
#[should_panic(expected = "the server does not get in sync")]
fn a_server_that_is_slower_than_the_guests_gets_in_sync() {
    assert!(
        gets_in_sync_under_load(SLOW_BYTES_PER_SECOND),
        "the server does not get in sync"
    );
}

#[test]
fn control_in_which_that_server_has_no_load() {
    let (mut group, _) = behind(SLOW_BYTES_PER_SECOND);
    group.wait(30 * SECOND);
    assert!(group.lacks_nothing(0));
}

#[test]
fn control_in_which_it_repairs_faster_than_the_guest_writes() {
    assert!(gets_in_sync_under_load(64 << 20));
}
