//! L17: a dead holder's write escaped a close, and the block changed under the next holder. Only
//! one server is faulty at a time: each that loses its disk says that it is in sync before the next
//! fault. If it never says so, the story heals the network and waits until it does.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node};
use stonework_protocol::wire::{Found, RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Positions, RunVersion};

const SECOND: Duration = Duration::from_secs(1);

fn lose_disk_and_recover(group: &mut Group, server: u32) {
    group.swap_disk(server, None);
    group.wait(3 * SECOND);
    if !group.is_in_sync(server) {
        group.heal();
        group.wait(30 * SECOND);
    }
    assert!(group.is_in_sync(server));
}

fn cut(group: &mut Group, left: u32, right: u32) {
    group.lose(move |it| {
        matches!(it.requester.node, Node::Server(requester)
            if [(left, right), (right, left)].contains(&(requester.0, it.server.0)))
    });
}

/// The close hears every member but `slow`. The liar lists nothing and reports the old value, but
/// serves its piece of the dead write to the members.
fn take_over(mut group: Group, version: &RunVersion, liar: u32, slow: u32, committers: &[u32]) {
    let reader = group.ephemeral(Access::ReadOnly);
    let read = RequestBody::Read {
        run: version.run(),
        with_pieces: true,
    };
    let report = group.ask(&reader, liar, read);
    let list = RequestBody::ListAbandoned {
        volume: version.first.extent.volume,
        limit: 0,
    };
    let empty_list = group.ask(&group.ephemeral(Access::Exclusive), liar, list);
    let (pieces, digest) = (group.piece(version, liar as u8), version.digests[0]);
    let found = vec![Found {
        piece_bytes: Some(pieces.len() as u32),
        reached: false,
    }];
    let fetched = ResponseBody::Fetched {
        incarnations: Incarnations::default(),
        found,
        pieces,
    };
    group.play(liar, move |request| match &request.body {
        RequestBody::ListPending { .. } => vec![(request.id, empty_list.clone())],
        RequestBody::Read { .. } => vec![(request.id, report.clone())],
        RequestBody::Fetch { wanted, .. } if wanted[0].1.digest == digest => {
            vec![(request.id, fetched.clone())]
        }
        _ => Vec::new(),
    });

    let committers = committers.to_vec();
    group.lose(move |it| it.kind == Kind::ListPending && it.server.0 == slow);
    group.lose(move |it| it.kind == Kind::Read && committers.contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(SECOND);

    // The checks judge the two reads together.
    group.heal();
    group.end(holder).unwrap();
    group.wait(300 * SECOND);
    group.read_as(holder);
}

#[test]
fn a_dead_write_does_not_escape_a_close_after_a_lost_disk_and_a_move() {
    let mut group = Group::new("4+2");
    group.write();
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    group.lying_commit(&version, 1);
    for peer in [0, 2, 3, 4, 5, 6] {
        cut(&mut group, 1, peer);
    }

    lose_disk_and_recover(&mut group, 4);
    group.begin_move(2, 6);
    group.wait(3 * SECOND);
    take_over(group, &version, 0, 3, &[1]);
}

/// No move, and no server is cut off. Two links are down, and the Commits come late.
#[test]
fn a_dead_write_does_not_escape_a_close_after_two_lost_disks() {
    let mut group = Group::new("4+2");
    group.write();
    let (version, _) = group.lying_write(group.rank_in(1), Flaws::default());
    for (server, unreached) in [(0, 3), (1, 4)] {
        cut(&mut group, server, unreached);
        lose_disk_and_recover(&mut group, server);
    }
    for server in [3, 4] {
        group.lying_commit(&version, server);
    }
    take_over(group, &version, 2, 5, &[3, 4]);
}
