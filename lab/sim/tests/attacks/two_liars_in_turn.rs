//! N760: a source lies about the members' starts as it stands in, and stops. Server 5 then begins to
//! lie, while the successor is still rejoining. Their claims must not add up to f+1, or the successor
//! would help server 5 to have good disks set aside.

use std::time::Duration;

use stonework_lab_sim::story::{Group, Kind, Node};
use stonework_map::{Epoch, ServerId};
use stonework_protocol::wire::{Request, RequestBody, RequestId, ResponseBody};
use stonework_protocol::{Incarnation, Start};

const SECOND: Duration = Duration::from_secs(1);

/// Records every notice, and says that each member has started since on another disk.
fn invent_starts(request: &Request) -> Vec<(RequestId, ResponseBody)> {
    let RequestBody::AnnounceIncarnation { notice } = request.body else {
        return Vec::new();
    };
    let start = Start {
        epoch: Epoch(2),
        incarnation: Incarnation(99),
        nonce: 0,
    };
    let response = ResponseBody::IncarnationRecorded {
        yours: notice,
        mine: None,
        is_confirmed: false,
        starts: vec![start; 6],
        record: None,
    };
    vec![(request.id, response)]
}

/// Server 6 cannot reach these peers.
fn keep_from(group: &mut Group, peers: &'static [u32]) {
    group.lose(|it| it.requester.node == Node::Server(ServerId(6)) && peers.contains(&it.server.0));
}

/// Server 0 is correct again, and server 5 lies.
fn change_liars(group: &mut Group) {
    group.reform(0);
    group.play(5, invent_starts);
}

/// Each of three members restarts, and hears servers 5 and 6 among its first four peers.
fn restart_three_members(mut group: Group) {
    group.heal();
    group.wait(10 * SECOND);
    assert!(group.lacks_nothing(6));

    group.delay(SECOND / 10, |it| it.server.0 == 4);
    [1, 2, 3].into_iter().for_each(|it| group.restart(it));
    group.wait(30 * SECOND);
    let have_caught_up = [1, 2, 3].into_iter().all(|it| group.lacks_nothing(it));
    assert!(have_caught_up, "good disks were set aside");
    group.read();
}

#[test]
fn a_sources_old_lie_does_not_count_with_the_next_liars() {
    let mut group = Group::new("4+2");
    group.write();
    group.play(0, invent_starts);
    keep_from(&mut group, &[3, 4, 5]);
    group.begin_move(0, 6);
    group.wait(SECOND);

    change_liars(&mut group);
    group.heal();
    keep_from(&mut group, &[0, 3, 4]);
    group.wait(5 * SECOND);
    restart_three_members(group);
}

#[test]
fn nor_does_a_sources_old_lie_that_arrives_late() {
    let mut group = Group::new("4+2");
    group.write();
    group.play(0, invent_starts);
    keep_from(&mut group, &[3, 4]);
    // Server 5 compares nothing, so it owes its confirmation and is asked again and again.
    group.lose(|it| it.kind == Kind::ListDigests);
    group.delay(5 * SECOND, |it| it.server.0 == 0 && !it.is_request);
    group.begin_move(0, 6);
    group.wait(7 * SECOND);

    change_liars(&mut group);
    group.wait(5 * SECOND);
    restart_three_members(group);
}
