//! A dead write must not escape a close because a source has stood in for its successor (N320).
//!
//! A close need not hear a source. It relies on the successor's having finished any version that 2f
//! members have committed. But one whose source stands in can overlook 2f peers.

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::member::SyncState;
use stonework_protocol::wire::{DigestKey, RequestBody, ResponseBody};
use stonework_protocol::{IncarnationNotice, Positions};

use crate::SECOND;

/// Servers 0 to 3 hold the dead write, and 1 and 2 have committed it. The one liar is server 4.
fn play(is_block_written: bool, is_piece_given_late: bool) {
    let mut group = Group::new("4+2");
    if is_block_written {
        group.write();
        group.wait(SECOND);
    }
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    (1..=2).for_each(|server| _ = group.lying_commit(&version, server));

    // The committers can reach no peer, and no peer gets their versions.
    group.lose(|it| match it.requester.node {
        Node::Server(ServerId(1 | 2)) => true,
        Node::Server(_) => (1..=2).contains(&it.server.0) && it.kind != Kind::Fetch,
        _ => false,
    });
    let is_source_slow = Rc::new(Cell::new(is_piece_given_late));
    let is_slow = is_source_slow.clone();
    group.lose(move |it| is_slow.get() && it.kind == Kind::ListVersions && it.server.0 == 0);
    group.begin_move(0, 6);
    group.wait(3 * SECOND);

    // The liar hides the write, and says what server 5 says.
    let (liar, notice) = (group.compromise(4), IncarnationNotice::default());
    let (extent, volume) = (group.block().extent, group.block().extent.volume);
    let digests = RequestBody::ListDigests {
        notice,
        from: DigestKey::default(),
        is_routine: false,
    };
    let read = RequestBody::Read {
        run: version.run(),
        with_pieces: false,
    };
    let page = group.ask(&liar, 5, digests);
    let listing = group.ask(&liar, 5, RequestBody::ListVersions { notice, extent });
    let client = group.ephemeral(Access::Exclusive);
    let report = group.ask(&client, 5, read);
    let empty_list = group.ask(&client, 5, RequestBody::ListAbandoned { volume, limit: 0 });
    group.play(4, move |request| {
        let answer = match request.body {
            RequestBody::ListDigests { .. } => &page,
            RequestBody::ListVersions { .. } => &listing,
            RequestBody::Read { .. } => &report,
            RequestBody::ListPending { .. } => &empty_list,
            _ => return Vec::new(),
        };
        vec![(request.id, answer.clone())]
    });

    // The close does not hear server 3, and the holder's first read does not hear the committers.
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    group.lose(|it| it.kind == Kind::Read && (1..=2).contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    if is_piece_given_late {
        group.wait(SECOND);
        assert!(group.has_all_lists(holder));
        group.try_to_ask(&liar, 6, group.vouch(&version));
        group.wait(SECOND);
        let tags = group.ask(&liar, 6, group.vouch(&version));
        assert!(matches!(tags, ResponseBody::Tags { .. }));
        is_source_slow.set(false);
    }
    group.begin_read(holder);
    group.wait(3 * SECOND);
    assert_eq!(group.sync_state(6), Some(SyncState::CatchingUp));

    // The checks judge the two reads together.
    group.heal();
    group.end(holder).unwrap();
    group.wait(60 * SECOND);
    group.read_as(holder);
}

#[test]
fn a_write_that_is_pending_at_a_source_that_stands_in_does_not_escape_a_close() {
    play(false, false);
}

#[test]
fn nor_does_an_overwrite() {
    play(true, false);
}

/// The successor holds the write when it hears its source, but has sent its list by then.
#[test]
fn nor_one_that_the_successor_gets_after_the_close() {
    play(false, true);
}
