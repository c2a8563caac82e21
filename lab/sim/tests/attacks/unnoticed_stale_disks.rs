//! L18: a stale disk passed for a good one, and brought back a write that a close had ruled out. The
//! block then changed under its holder.
//!
//! Only one server is faulty at a time. Except where the server is down while its peers lose their
//! disks, every member also passes a sync check between two faults. Two such disks are enough, since
//! a close may also miss one member and one liar.

use std::cell::Cell;
use std::time::Duration;

use stonework_lab_sim::Disk;
use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::member::SyncState;
use stonework_protocol::wire::{Found, RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Positions, RunVersion};

const SECOND: Duration = Duration::from_secs(1);

/// Servers 0, 1 and 5 hold a dead write. The disks of 0 and 1 are away during a close that does not
/// hear 5, and then come back. Last, server 3 lies, and tries to finish the write.
fn play(before_leaving: fn(&mut Group, u32), come_back: fn(&mut Group, u32, Disk)) {
    let mut group = Group::new("4+2");
    let old = group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter([2, 3, 4]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    let disks = [0, 1].map(|server| {
        before_leaving(&mut group, server);
        let disk = group.snapshot(server);
        group.swap_disk(server, None);
        group.heal();
        group.wait_until_in_sync();
        disk
    });

    group.lose(|message| message.kind == Kind::ListPending && message.server.0 == 5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);

    for (server, disk) in (0..).zip(disks) {
        come_back(&mut group, server, disk);
        group.wait_until_in_sync();
    }

    try_to_finish(&mut group, &version);
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

/// Server 3 lies, offers its piece of the version, and asks the others to vouch for it and commit it.
fn try_to_finish(group: &mut Group, version: &RunVersion) {
    let pieces = group.piece(version, 3);
    let found = vec![Found {
        piece_bytes: Some(pieces.len() as u32),
        reached: false,
    }];
    let fetched = ResponseBody::Fetched {
        incarnations: Incarnations::default(),
        found,
        pieces,
    };
    let (liar, digest) = (group.compromise(3), version.digests[0]);
    group.play(3, move |request| match &request.body {
        RequestBody::Fetch { wanted, .. } if wanted[0].1.digest == digest => {
            vec![(request.id, fetched.clone())]
        }
        _ => Vec::new(),
    });
    for server in [0, 1, 2, 4, 5] {
        group.try_to_ask(&liar, server, group.vouch(version));
        group.wait(SECOND / 2);
    }
    for server in [0, 1, 2, 4, 5] {
        group.commit_as(&liar, version, server);
    }
}

/// Three stale disks delete their pieces of a dead write, and a power cut brings all three back.
#[test]
fn quarantined_pieces_that_a_power_cut_brings_back_finish_no_write() {
    let mut group = Group::new("4+2");
    let old = group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter([3, 4, 5]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    let disks = [0, 1, 2].map(|server| group.snapshot(server));
    for server in 0..3 {
        group.swap_disk(server, None);
        group.wait_until_in_sync();
    }

    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);
    for (server, disk) in (0..).zip(disks) {
        group.swap_disk(server, Some(disk));
        group.wait_until_in_sync();
    }
    (0..6).for_each(|server| group.restart(server));
    assert!((0..3).all(|server| group.pieces(server) == 2));
    group.wait_until_in_sync();

    try_to_finish(&mut group, &version);
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

fn nothing(_: &mut Group, _: u32) {}

fn simply(group: &mut Group, server: u32, disk: Disk) {
    group.swap_disk(server, Some(disk));
}

#[test]
fn control() {
    play(nothing, simply);
}

#[test]
fn a_stale_disk_is_noticed_after_a_change_of_key() {
    play(nothing, |group, server, disk| {
        group.change_key(server);
        group.swap_disk(server, Some(disk));
    });
}

/// Three peers lose their disks while the server is down. It comes back, and does not hear server 5.
fn after_three_peers_were_emptied(group: &mut Group, server: u32, disk: Disk) {
    group.silence(server);
    for peer in [2, 3, 4] {
        group.swap_disk(peer, None);
        group.wait(3 * SECOND);
        assert!(group.sync_state(peer) > Some(SyncState::Rebuilding));
    }
    group.swap_disk(server, Some(disk));
    group.heal();
    group.lose(|message| message.kind == Kind::AnnounceIncarnation && message.server.0 == 5);
    group.wait(SECOND);
    group.heal();
}

#[test]
fn a_stale_disk_is_noticed_by_peers_that_have_lost_their_own_while_it_was_down() {
    play(nothing, after_three_peers_were_emptied);
}

/// Picks the requests that carry the notice of the server's next start. The first five only ask what
/// the peers have on record.
fn next_notices(server: u32) -> impl Fn(&Envelope) -> bool {
    let (sent, sender) = (Cell::new(0), Cell::new(None));
    move |it| {
        let is_counted = it.is_request
            && it.kind == Kind::AnnounceIncarnation
            && it.requester.node == Node::Server(ServerId(server))
            && sender.get().is_none_or(|link| link == it.requester);
        if is_counted {
            sender.set(Some(it.requester));
            sent.set(sent.get() + 1);
        }
        is_counted && sent.get() > 5
    }
}

fn start_briefly(group: &mut Group, server: u32) {
    group.restart(server);
    group.wait(SECOND / 20);
    assert_eq!(group.sync_state(server), Some(SyncState::Starting));
}

fn start_unheard(group: &mut Group, server: u32) {
    group.lose(next_notices(server));
    start_briefly(group, server);
}

fn start_heard_by(group: &mut Group, server: u32, peers: Positions) {
    let is_notice = next_notices(server);
    group.lose(move |it| is_notice(it) && !peers.contains(it.server.0 as u8));
    start_briefly(group, server);
}

#[test]
fn a_stale_disk_is_noticed_though_no_peer_heard_of_its_last_start() {
    play(start_unheard, simply);
}

/// N330: the notice of a second such start has a higher number than that of the other disk.
#[test]
fn a_stale_disk_is_noticed_though_its_last_notice_arrives_late() {
    let start_twice = |group: &mut Group, server: u32| {
        start_unheard(group, server);
        group.heal();
        group.delay(300 * SECOND * (server + 1), next_notices(server));
        start_briefly(group, server);
    };
    play(start_twice, |group, server, disk| {
        group.silence(server);
        group.wait(300 * SECOND);
        group.swap_disk(server, Some(disk));
        group.heal();
    });
}

/// N330: the other disk's last starts were cut short, so no two peers have the same notice.
#[test]
fn a_stale_disk_is_noticed_though_its_peers_have_heard_of_different_starts() {
    play(nothing, |group, server, disk| {
        for peer in [1 - server as u8, 3, 4] {
            start_heard_by(group, server, Positions::only(peer));
        }
        after_three_peers_were_emptied(group, server, disk);
    });
}

#[test]
fn a_start_that_was_cut_short_does_not_make_a_good_disk_stale() {
    let mut group = Group::new("4+2");
    group.write();
    group.lying_write(group.rank_in(1), Flaws::default());
    let pieces = group.pieces(0);

    start_heard_by(&mut group, 0, Positions::from_iter([1, 2, 3]));
    group.restart(0);
    group.wait_until_in_sync();
    assert_eq!(group.pieces(0), pieces);
}

/// N335: of the m servers that a joining member hears, the source is one of the f+1 that know the
/// last start of server 1. The others that do are silent, or could be lying.
#[test]
fn a_source_that_stands_in_passes_on_the_starts_that_it_knows() {
    let mut group = Group::new("4+2");
    group.lose(|it| {
        let is_from = |server| it.requester.node == Node::Server(ServerId(server));
        let is_comparison = matches!(it.kind, Kind::ListDigests | Kind::ListVersions);
        is_from(3) || is_from(5) || is_from(1) && is_comparison && [3, 5].contains(&it.server.0)
    });
    group.restart(1);
    group.wait(SECOND);
    group.silence(1);
    group.silence(4);
    group.begin_move(0, 6);
    group.wait(3 * SECOND);
    assert!(group.lacks_nothing(6));

    let (peer, notice) = (group.compromise(2), Default::default());
    let answer = group.ask(&peer, 6, RequestBody::AnnounceIncarnation { notice });
    let ResponseBody::IncarnationRecorded { starts, .. } = answer else {
        panic!("{answer:?}")
    };
    assert_eq!(starts[1].incarnation.0, 2);
}
