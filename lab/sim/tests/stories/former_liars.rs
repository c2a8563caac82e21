//! A server lies, restarts, and is in sync. The restart must also withdraw what it has said in the name
//! of an incarnation that was still to come, or that would add to the next fault.

use stonework_lab_sim::story::{Access, Group, Host, Kind, Node};
use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Run};

use crate::SECOND;

/// Only `liar` hears the writer for a while. Then it restarts, and gets in sync.
fn lie_and_reform(group: &mut Group, writer: Host, liar: u32) {
    group.lose(move |it| it.requester.node == writer.node() && it.server.0 != liar);
    group.wait(5 * SECOND);
    group.lose(move |it| it.requester.node == writer.node());
    group.reform(liar);
    group.wait_until_in_sync();
    group.heal();
}

/// N890: f servers in turn keep nothing of a write, and date their tags ahead. Then the write reaches m
/// others, of which f lose their disks.
#[test]
fn a_tag_that_was_dated_ahead_does_not_outlive_its_givers_restart() {
    for (code, data, faults) in [("4+2", 4, 1), ("8+4", 8, 2)] {
        for ahead in [1, 1000] {
            let mut group = Group::new(code);
            let holder = group.attach(Access::Exclusive);
            group.write_as(holder).unwrap();
            group.wait(SECOND);

            group.lose(move |it| it.requester.node == holder.node());
            let value = group.begin_write(holder);
            group.wait(SECOND);
            group.heal();
            for liar in data..data + faults {
                group.give_empty_tags(liar, ahead);
                lie_and_reform(&mut group, holder, liar);
            }
            group.lose(move |it| it.requester.node == holder.node() && it.server.0 >= data);
            for _ in 0..1000 {
                if group.is_waiting(holder) {
                    group.wait(SECOND / 100);
                }
            }

            (0..faults).for_each(|server| group.swap_disk(server, None));
            group.heal();
            group.end(holder).unwrap();
            assert_eq!(group.read_as(holder), value);
        }
    }
}

/// Server 5 is silent, and the true tag has a lower incarnation than the false one.
#[test]
fn a_write_ends_with_the_former_liars_true_tag() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.give_empty_tags(4, 1000);
    group.begin_write(holder);
    lie_and_reform(&mut group, holder, 4);
    group.silence(5);
    group.end(holder).unwrap();
}

/// Member 1 has missed the notice of member 0, and the write needs it. A resync would take 15 s to begin.
#[test]
fn a_member_asks_its_peers_about_a_start_that_it_has_missed() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.wait(20 * SECOND);
    group.lose(|it| matches!(it.requester.node, Node::Server(peer) if peer.0 + it.server.0 == 1));
    group.restart(0);
    group.wait(10 * SECOND);
    group.silence(5);
    group.begin_write(holder);
    group.wait(5 * SECOND);
    assert!(!group.is_waiting(holder));
}

/// Server 4 acknowledges a Commit that it does not carry out, in the name of this incarnation. The Commit
/// reaches servers 0 to 2 only when 4 is in sync again. Server 2 lies next, and 0 and 1 are slow.
fn acknowledge_falsely(incarnation: u32) {
    let mut group = Group::new("4+2");
    let [writer, reader] = [Access::Shared; 2].map(|access| group.attach(access));
    group.write_as(writer).unwrap();
    group.wait(SECOND);
    let (asker, first) = (group.ephemeral(Access::ReadOnly), group.block());
    let read = RequestBody::Read {
        run: Run { first, count: 1 },
        with_pieces: true,
    };
    let old = group.ask(&asker, 2, read);

    let incarnations = Incarnations(vec![0, 0, 0, 0, incarnation, 0].into());
    let committed = ResponseBody::Committed { incarnations };
    group.play(4, move |request| match request.body {
        RequestBody::Commit { .. } => vec![(request.id, committed.clone())],
        _ => Vec::new(),
    });
    group.lose(|it| it.kind == Kind::Commit && it.server.0 != 4);
    let value = group.begin_write(writer);
    group.wait(SECOND);
    lie_and_reform(&mut group, writer, 4);

    group.lose(|it| it.kind == Kind::Commit && it.server.0 > 2);
    for _ in 0..1000 {
        if group.is_waiting(writer) {
            group.wait(SECOND / 100);
        }
    }
    group.heal();
    group.end(writer).unwrap();

    group.play(2, move |request| vec![(request.id, old.clone())]);
    group.delay(SECOND / 10, |it| it.server.0 < 2);
    assert_eq!(group.read_as(reader), value, "the read is stale");
}

#[test]
fn a_restart_withdraws_a_liars_acknowledgement() {
    acknowledge_falsely(1);
}

/// A known issue, N891.
#[test]
#[should_panic(expected = "the read is stale")]
fn also_one_that_was_dated_ahead() {
    acknowledge_falsely(2);
}
