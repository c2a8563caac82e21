//! Correct servers that are only slow or cut off must not be listed as liars (T3).

use stonework_lab_sim::story::{Access, Group, Kind, Node};
use stonework_protocol::Misbehaviour;

use crate::SECOND;

/// Server 5 hears that servers 0 and 1 have committed a version, and is then cut off from its
/// peers. Its commit repair times out with no tag but its own.
#[test]
fn a_member_that_is_cut_off_in_a_commit_repair_does_not_call_its_peers_inventors() {
    let mut group = Group::new("4+2");
    group.write();
    group.start_write().commit_only_at([0, 1]).crash();

    group.lose(|it| it.kind == Kind::Vouch && it.server.0 != 5);
    group.order_sync_check();
    group.wait(5 * SECOND);
    assert!(!group.has_seen(Misbehaviour::Invented));
}

/// A congested server keeps one sharer's Prepare and Commit waiting, and lets another sharer's
/// reads pass them.
#[test]
fn a_member_that_is_late_with_one_sharers_write_is_not_called_forgetful_by_another() {
    let mut group = Group::new("4+2");
    group.write();
    let (writer, reader) = (group.attach(Access::Shared), group.attach(Access::Shared));
    let from_writer = move |node: Node| node == writer.node();
    group.delay(10 * SECOND, move |it| {
        it.server.0 == 0 && from_writer(it.requester.node)
    });
    group.delay(SECOND / 200, |it| it.kind == Kind::Read && it.server.0 != 0);

    let value = group.write_as(writer).unwrap();
    for _ in 0..20 {
        assert_eq!(group.read_as(reader), value);
        group.wait(SECOND / 3);
    }
    assert!(!group.has_seen(Misbehaviour::Forgot));
}

/// Server 0's copy of each Read is late, and a whole write overtakes it. The others answer at once,
/// but their responses take longer still.
#[test]
fn a_member_whose_reads_are_overtaken_by_writes_is_not_called_an_inventor() {
    let mut group = Group::new("4+2");
    group.write();
    let (writer, reader) = (group.attach(Access::Shared), group.attach(Access::Shared));
    group.delay(SECOND / 10, |it| {
        it.kind == Kind::Read && it.is_request && it.server.0 == 0
    });
    group.delay(SECOND / 8, |it| {
        it.kind == Kind::Read && !it.is_request && it.server.0 != 0
    });

    for _ in 0..40 {
        group.begin_read(reader);
        group.wait(SECOND / 50);
        group.write_as(writer).unwrap();
        group.end(reader).unwrap();
        group.wait(2 * SECOND);
    }
    assert!(group.has_seen(Misbehaviour::Outvoted));
    assert!(!group.has_seen(Misbehaviour::Invented));
}

/// N553: member 4 has committed a write, and its four other holders are replaced while it is cut
/// off. Those sources are down when it comes back, and so is the last joining member.
#[test]
fn a_member_whose_version_only_sources_hold_is_not_called_an_inventor() {
    let mut group = Group::with_spares("4+2", 4);
    group.write();
    group.lose(|it| it.kind == Kind::Prepare && it.server.0 == 5);
    group.start_write().commit_only_at([4]).crash();
    group.silence(4);
    for position in 0..4 {
        let joiner = 6 + u32::from(position);
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
        assert!(group.lacks_nothing(joiner));
    }

    group.heal();
    for server in [0, 1, 2, 3, 9] {
        group.silence(server);
    }
    group.order_sync_check();
    group.wait(20 * SECOND);
    assert!(!group.has_seen(Misbehaviour::Invented));
}
