//! At 8+4, a dead write must not escape a close beside two liars (L16).
//!
//! The close relies on a joining member's finding any version that 2f members have committed. If a
//! member adopted what 2f+1 peers report, f of which may lie, then at f = 2 three committers could
//! become four *after* the joining members have caught up. Those four would list nothing as
//! pending, and the other eight members would outvote them.

use stonework_lab_sim::story::{Access, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::member::SyncState;
use stonework_protocol::wire::{DigestKey, RequestBody};
use stonework_protocol::{IncarnationNotice, Positions};

use crate::SECOND;

/// Servers 0 to 7 hold the dead write, and 4 to 6 have committed it. The liars are 10 and 11.
fn play(do_liars_second_it: bool) {
    let mut group = Group::new("8+4");
    let flaws = Flaws {
        skipped: Positions::from_iter([8, 9]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    (4..=6).for_each(|server| _ = group.lying_commit(&version, server));

    // The committers can reach no peer, and only server 7 and a liar can reach them. Server 0 is
    // drained, and server 1 is then away for longer than its grace.
    group.lose(|it| match it.requester.node {
        Node::Server(ServerId(4..=6)) => true,
        Node::Server(ServerId(7 | 10)) => it.kind == Kind::Vouch,
        Node::Server(_) => (4..=6).contains(&it.server.0),
        _ => false,
    });
    for (position, joiner) in [(0, 12), (1, 13)] {
        group.begin_move(position, joiner);
        group.wait(3 * SECOND);
        assert!(group.sync_state(joiner) > Some(SyncState::Rebuilding));
        group.drop_sources();
    }

    // The liars tell server 7 what server 4 says, and tell clients what server 8 says.
    let (liar, notice) = (group.compromise(10), IncarnationNotice::default());
    let (extent, volume) = (group.block().extent, group.block().extent.volume);
    let digests = RequestBody::ListDigests {
        notice,
        from: DigestKey::default(),
        is_routine: false,
    };
    let read = RequestBody::Read {
        run: version.run(),
        with_pieces: true,
    };
    let echoed = if do_liars_second_it { 4 } else { 8 };
    let page = group.ask(&liar, echoed, digests);
    let listing = group.ask(&liar, echoed, RequestBody::ListVersions { notice, extent });
    let client = group.ephemeral(Access::Exclusive);
    let report = group.ask(&client, 8, read);
    let empty_list = group.ask(&client, 8, RequestBody::ListAbandoned { volume, limit: 0 });
    group.play(11, move |request| {
        let answer = match request.body {
            RequestBody::ListDigests { .. } => &page,
            RequestBody::ListVersions { .. } => &listing,
            RequestBody::Read { .. } => &report,
            RequestBody::ListPending { .. } => &empty_list,
            _ => return Vec::new(),
        };
        vec![(request.id, answer.clone())]
    });
    group.lose(|it| {
        (10..=11).contains(&it.server.0)
            && matches!(it.requester.node, Node::Server(requester) if requester != ServerId(7))
    });
    group.wait(20 * SECOND);
    assert_ne!(group.committed(7), group.committed(4), "five have sufficed");

    // The close does not hear 2 and 3, and the holder's first read does not hear 4 to 7.
    group.lose(|it| it.kind == Kind::ListPending && (2..=3).contains(&it.server.0));
    group.lose(|it| it.kind == Kind::Read && (4..=7).contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(SECOND);

    // The checks judge the two reads together.
    group.heal();
    group.end(holder).unwrap();
    group.wait(60 * SECOND);
    group.read_as(holder);
}

#[test]
fn control_without_the_lie() {
    play(false);
}

#[test]
fn a_version_that_is_adopted_after_two_moves_does_not_escape_a_close() {
    play(true);
}
