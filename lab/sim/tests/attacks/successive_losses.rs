//! L3: an acknowledged write was lost for good, though only one server was faulty at a time.
//!
//! A server that has lost a *pending* piece said that it was in sync without getting that piece
//! back. If one member had committed that version, or committed it later, that member had dropped
//! the acknowledged version for one that had no piece to spare. The next single fault took both.
//!
//! Each story lets the next fault strike only when the last server to lose data says that it is in
//! sync. If it never says so, the story heals the network and waits until it does.

use std::collections::BTreeSet;
use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node, Value};
use stonework_map::ServerId;
use stonework_protocol::wire::{RequestBody, ResponseBody};

const SECOND: Duration = Duration::from_secs(1);

fn await_recovery(group: &mut Group, server: u32) {
    group.wait(3 * SECOND);
    if !group.is_in_sync(server) {
        group.heal();
        group.wait(30 * SECOND);
    }
    assert!(group.is_in_sync(server));
}

/// Server 5 is slower than the others, and no write waits for it.
fn leave_out_server_5(group: &mut Group) {
    group.lose(|it| it.server.0 == 5 && !matches!(it.requester.node, Node::Server(_)));
}

fn cut(group: &mut Group, left: u32, right: u32) {
    group.lose(move |it| {
        matches!(it.requester.node, Node::Server(requester)
            if [(left, right), (right, left)].contains(&(requester.0, it.server.0)))
    });
}

/// For each version that some server has committed, how many servers have a piece of it.
fn pieces_of_committed_versions(group: &mut Group) -> Vec<usize> {
    let (reader, block) = (group.ephemeral(Access::ReadOnly), group.block());
    let committed = (0..6).filter_map(|server| group.committed(server));
    let versions: BTreeSet<_> = committed.filter(|it| !it.is_empty()).collect();
    let mut holds = |server, version| {
        let fetch = RequestBody::Fetch {
            extent: block.extent,
            wanted: vec![(block.index, version)],
        };
        matches!(group.ask(&reader, server, fetch),
            ResponseBody::Fetched { found, .. } if found[0].piece_bytes.is_some())
    };
    let count = |version| (0..6).filter(|&server| holds(server, version)).count();
    versions.into_iter().map(count).collect()
}

/// The last fault: a disk is replaced by an empty one. Everybody is up, nobody lies, and the
/// network is sound. The block must then read as one of `values`.
fn lose_a_disk_and_read(mut group: Group, server: u32, values: &[Value]) {
    group.swap_disk(server, None);
    group.heal();
    group.wait(600 * SECOND);
    let pieces = pieces_of_committed_versions(&mut group);
    assert!(
        pieces.iter().any(|&pieces| pieces >= 4),
        "the block is lost: its versions have {pieces:?} pieces left, and 4 are needed"
    );
    let read = group.read();
    assert!(values.contains(&read), "{read:?} is not among {values:?}");
}

/// Nobody lies, and all links between servers work throughout.
fn play_dead_write(has_first_fault: bool, cuts_off_the_committer: bool) {
    let mut group = Group::new("4+2");
    leave_out_server_5(&mut group);
    let acknowledged = group.write();
    group.wait(SECOND);
    let copy = group.snapshot(0);
    let dead = group.start_write().commit_only_at([3]).crash();

    if cuts_off_the_committer {
        cut(&mut group, 0, 3);
    }
    if has_first_fault {
        group.swap_disk(0, Some(copy));
    }
    await_recovery(&mut group, 0);
    assert!((0..6).all(|server| group.is_in_sync(server)));
    lose_a_disk_and_read(group, 1, &[acknowledged, dead]);
}

#[test]
fn control_with_one_fault() {
    play_dead_write(false, false);
}

#[test]
fn an_acknowledged_write_outlasts_an_old_disk_and_then_an_empty_one() {
    play_dead_write(true, false);
}

#[test]
fn an_acknowledged_write_outlasts_them_while_one_link_is_down() {
    play_dead_write(true, true);
}

/// The first fault is one rotten pending piece, which the scrub finds.
#[test]
fn an_acknowledged_write_outlasts_a_rotten_piece_and_then_an_empty_disk() {
    let mut group = Group::new("4+2");
    leave_out_server_5(&mut group);
    let acknowledged = group.write();
    let dead = group.start_write().commit_only_at([3]).crash();

    group.rot_noncurrent_pieces(0);
    await_recovery(&mut group, 0);
    lose_a_disk_and_read(group, 1, &[acknowledged, dead]);
}

/// The write that is lost is made after the first fault is over. Server 3 gives it a tag without
/// storing it, because it has committed the dead write of a sharer whose clock was ahead.
#[test]
fn a_write_that_is_acknowledged_between_two_faults_is_not_lost() {
    let mut group = Group::new("4+2");
    group.write();
    leave_out_server_5(&mut group);
    let ahead = group.attach(Access::Shared);
    group.skew(ahead, 60);
    group.lose(move |it| {
        it.requester.node == ahead.node() && it.kind == Kind::Commit && it.server.0 != 3
    });
    let dead = group.begin_write(ahead);
    group.wait(SECOND / 100);
    group.crash(ahead);

    group.swap_disk(0, None);
    await_recovery(&mut group, 0);
    let acknowledged = group.write();
    group.wait(2 * SECOND);
    lose_a_disk_and_read(group, 1, &[acknowledged, dead]);
}

/// No server is slow, and all six hold the acknowledged write. Two links are down, and a client
/// sends its Commits late.
#[test]
fn a_write_that_all_members_hold_outlasts_three_empty_disks_in_turn() {
    let mut group = Group::new("4+2");
    let acknowledged = group.write();
    let (version, late) = group.lying_write(group.rank_in(1), Flaws::default());

    for (server, unreached) in [(0, 3), (1, 4)] {
        cut(&mut group, server, unreached);
        group.swap_disk(server, None);
        await_recovery(&mut group, server);
    }
    for server in [3, 4] {
        group.lying_commit(&version, server);
    }
    lose_a_disk_and_read(group, 2, &[acknowledged, late]);
}

/// The peers hear the notice, but cannot compare their data.
#[test]
fn a_member_confirms_no_start_before_it_has_compared_its_data() {
    let mut group = Group::new("4+2");
    leave_out_server_5(&mut group);
    let acknowledged = group.write();
    group.wait(SECOND);
    let copy = group.snapshot(0);
    let dead = group.start_write().commit_only_at([3]).crash();

    group.lose(|it| it.kind == Kind::ListDigests && it.requester.node != Node::Server(ServerId(0)));
    group.swap_disk(0, Some(copy));
    await_recovery(&mut group, 0);
    lose_a_disk_and_read(group, 1, &[acknowledged, dead]);
}

#[test]
fn a_server_that_restarts_gets_in_sync_beside_a_full_peer() {
    let mut group = Group::new("4+2");
    group.fill_disk(1);
    group.write();
    group.wait(10 * SECOND);
    group.restart(0);
    group.wait(10 * SECOND);
    assert!(group.is_in_sync(0) && !group.is_in_sync(1));
}

/// A known issue. Server 0 sees just what it sees in
/// [`an_acknowledged_write_outlasts_them_while_one_link_is_down`], where it must not be in sync.
#[test]
#[should_panic(expected = "server 0 is still unconfirmed")]
fn a_server_that_restarts_gets_in_sync_beside_a_dead_peer() {
    let mut group = Group::new("4+2");
    group.write();
    group.silence(3);
    group.restart(0);
    group.wait(300 * SECOND);
    assert!(group.lacks_nothing(0));
    assert!(group.is_in_sync(0), "server 0 is still unconfirmed");
}
