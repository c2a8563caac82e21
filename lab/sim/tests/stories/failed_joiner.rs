//! An acknowledged write must survive its holder's death, beside a liar that denies it and a joiner
//! that never caught up. Neither that joiner nor its successor has ever seen the write's Prepare.
//!
//! One server lies. No disk loses anything.

use stonework_lab_sim::story::{Access, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::Run;
use stonework_protocol::wire::RequestBody;

use crate::SECOND;

/// Records what server 5 says now. The result makes it a liar that goes on saying so.
fn record_server_5(group: &mut Group) -> impl FnOnce(&mut Group) + use<> {
    let (reader, first) = (group.ephemeral(Access::ReadOnly), group.block());
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    let reports = group.ask(&reader, 5, read);

    // Server 4's key is borrowed only to obtain those answers, long before the write.
    let (peer, notice, extent) = (group.compromise(4), Default::default(), first.extent);
    let listing = group.ask(&peer, 5, RequestBody::ListVersions { notice, extent });
    group.reform(4);
    group.wait_until_in_sync();
    group.wait(SECOND);

    move |group| {
        group.play(5, move |request| match request.body {
            RequestBody::Read { .. } => vec![(request.id, reports.clone())],
            RequestBody::ListVersions { .. } => vec![(request.id, listing.clone())],
            _ => Vec::new(),
        })
    }
}

fn story(has_failed_joiner: bool) {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(SECOND);
    let begin_to_lie = record_server_5(&mut group);

    // The Commits are lost, unless the acknowledgement waits for them. Then the gateway dies.
    group.lose(move |it| it.requester.node == holder.node() && it.kind == Kind::Commit);
    let acknowledged = group.begin_write(holder);
    group.wait(SECOND / 10);
    if group.is_waiting(holder) {
        group.heal();
    }
    group.end(holder).unwrap();
    group.crash(holder);
    begin_to_lie(&mut group);

    if has_failed_joiner {
        // Server 6 takes position 3, but cannot reach its peers. So it is replaced in turn.
        group.lose(|it| it.requester.node == Node::Server(ServerId(6)));
        group.begin_move(3, 6);
        group.wait(SECOND);
    }

    // Server 7 takes position 3. Its first Fetches are lost.
    group.lose(|it| it.requester.node == Node::Server(ServerId(7)) && it.kind == Kind::Fetch);
    group.begin_move(3, 7);
    group.wait(2 * SECOND);

    // From here on nothing is lost, and every correct member gets all that it lacks.
    group.heal();
    group.wait(10 * SECOND);
    assert!([0, 1, 2, 4, 7].iter().all(|&it| group.lacks_nothing(it)));

    group.delay(SECOND / 20, |it| it.kind == Kind::Read && it.server.0 == 4);
    let successor = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(successor), acknowledged);
}

#[test]
fn control_an_acknowledged_write_survives_a_liar_and_one_move() {
    story(false);
}

#[test]
fn an_acknowledged_write_survives_a_liar_and_the_replacement_of_a_joiner() {
    story(true);
}
