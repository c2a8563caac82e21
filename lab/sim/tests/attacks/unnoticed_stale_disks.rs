//! L18: a stale disk passed for a good one, and brought back a write that a close had ruled out. The
//! block then changed under its holder.
//!
//! Only one server is faulty at a time. Except where the server is down while its peers lose their
//! disks, every member also passes a sync check between two faults. Two such disks are enough, since
//! a close may also miss one member and one liar.

use std::cell::Cell;
use std::time::Duration;

use stonework_lab_sim::Disk;
use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::member::SyncState;
use stonework_protocol::wire::{Found, RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Positions};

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

    let pieces = group.piece(&version, 3);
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
        group.try_to_ask(&liar, server, group.vouch(&version));
        group.wait(SECOND / 2);
    }
    for server in [0, 1, 2, 4, 5] {
        group.commit_as(&liar, &version, server);
    }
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

#[test]
fn a_stale_disk_is_noticed_by_peers_that_have_lost_their_own_while_it_was_down() {
    play(nothing, |group, server, disk| {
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
    });
}

#[test]
fn a_stale_disk_is_noticed_though_no_peer_heard_of_its_last_start() {
    let start_unheard = |group: &mut Group, server: u32| {
        // Its first five requests only ask what the peers have on record.
        let sent = Cell::new(0);
        group.lose(move |it| {
            let is_counted = it.is_request
                && it.kind == Kind::AnnounceIncarnation
                && it.requester.node == Node::Server(ServerId(server));
            sent.set(sent.get() + u32::from(is_counted));
            is_counted && sent.get() > 5
        });
        group.restart(server);
        group.wait(SECOND / 20);
    };
    play(start_unheard, simply);
}
