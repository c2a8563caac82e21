//! L19: a member loses the same record twice, and acknowledges a write in between. The second loss
//! went unnoticed, since the block still counted as lost. So the member caught up from listings that
//! were older than its own acknowledgement, and said that it was in sync with the old value.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Envelope, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::Run;
use stonework_protocol::wire::RequestBody;

const SECOND: Duration = Duration::from_secs(1);

/// Server 0 waits so long for its listings. The write comes after a fifth of that time.
fn play(has_first_loss: bool, delay: Duration) {
    let mut group = Group::new("4+2");
    group.write();
    let is_of_server_0 = |it: &Envelope| it.requester.node == Node::Server(ServerId(0));
    group.delay(delay, move |it| {
        it.kind == Kind::ListVersions && !it.is_request && is_of_server_0(it)
    });
    // A comparison of digests would cure the block by and by, but its requests are lost.
    group.lose(move |it| it.kind == Kind::ListDigests && is_of_server_0(it));
    if has_first_loss {
        group.rot_record(0);
    }
    group.wait(delay / 5);
    group.read();
    let read = RequestBody::Read {
        run: Run {
            first: group.block(),
            count: 1,
        },
        with_pieces: true,
    };
    let old_report = group.ask(&group.ephemeral(Access::ReadOnly), 3, read);

    group.lose(|it| it.kind == Kind::Commit && it.server.0 >= 4);
    let acknowledged = group.write_at_m_members();
    group.rot_record(0);
    group.wait(3 * SECOND + 2 * delay);
    assert!(group.is_in_sync(0));

    // Only now does server 3 begin to lie. Servers 1 and 2 are slow.
    group.play(3, move |request| {
        let is_read = matches!(request.body, RequestBody::Read { .. });
        Vec::from_iter(is_read.then(|| (request.id, old_report.clone())))
    });
    group.heal();
    group.delay(SECOND / 10, |it| (1..=2).contains(&it.server.0));
    assert_eq!(group.read(), acknowledged);
}

#[test]
fn control_with_one_loss() {
    play(false, SECOND / 4);
    play(false, 5 * SECOND);
}

#[test]
fn a_record_that_is_lost_twice_is_not_caught_up_on_from_older_listings() {
    play(true, SECOND / 4);
    // The peers confirm the first loss before the write, and so do not come upon the second.
    play(true, 5 * SECOND);
}
