//! H16: a crash left a committed piece in quarantine for good. The member said that it was in sync,
//! and gave tags for the version, but served that piece to no peer that needed it for a rebuild.
//!
//! A commit first sets the record, and then removes the version's entry of quarantine. A crash keeps
//! any prefix of those changes.

use std::time::Duration;

use stonework_lab_sim::story::{Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::Positions;
use stonework_protocol::member::SyncState;

const SECOND: Duration = Duration::from_secs(1);

fn play(surviving_changes: u64) {
    let mut group = Group::new("4+2");
    // Server 5 is down throughout, which is no fault.
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (version, value) = group.lying_write(group.rank_in(1), flaws);
    group.silence(5);
    let old_disk = group.snapshot(0);
    (0..5).for_each(|server| _ = group.lying_commit(&version, server));
    group.restart(0);
    group.wait(SECOND);

    // Server 0 comes back on a stale disk, and crashes as it adopts the version.
    group
        .lose(|it| it.kind == Kind::ListVersions && it.requester.node == Node::Server(ServerId(0)));
    group.swap_disk(0, Some(old_disk));
    group.wait(SECOND);
    group.stall_disk(0);
    group.heal();
    group.silence(5);
    group.wait(SECOND);
    group.restart_keeping(0, surviving_changes);
    group.wait(30 * SECOND);
    assert!(group.sync_state(0) > Some(SyncState::Rebuilding));

    // Only then does another server lose its disk. Servers 0, 2, 3 and 4 have their pieces.
    group.swap_disk(1, None);
    group.wait(600 * SECOND);
    assert_eq!(group.pieces(0), 1);
    assert_eq!(group.pieces(1), 1, "server 1 has not rebuilt its piece");
    assert_eq!(group.read(), value);
}

#[test]
fn control_with_a_crash_before_or_after_the_commit() {
    play(0);
    play(2);
}

#[test]
fn a_piece_that_was_committed_out_of_quarantine_is_served_after_a_crash() {
    play(1);
}
