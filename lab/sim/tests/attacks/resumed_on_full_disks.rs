//! A close kept one block of a sharer's write and undid the other. The sharer wrote the second
//! again, and full disks refused that. The gateway then waited for room and repeated the *whole*
//! write, so readers saw its first block twice.

use std::time::Duration;

use stonework_lab_sim::story::{Access, Group, Kind};

const SECOND: Duration = Duration::from_secs(1);

/// Nobody lies, and nothing is lost but messages.
#[test]
fn a_write_that_has_taken_effect_in_part_is_not_repeated_whole() {
    let mut group = Group::with_two_blocks("4+2");
    let sharer = group.attach(Access::Shared);
    group.let_wait_for_room(sharer, 60 * SECOND);
    group.lose(move |it| {
        it.kind == Kind::Commit && it.requester.node == sharer.node() && it.server.0 >= 2
    });
    let value = group.begin_write_of_both(sharer);
    group.wait(SECOND / 10);

    // A reader finishes the first block, and another sharer overwrites it. The steward does not see
    // the second.
    group.lose(|message| message.kind == Kind::Read && message.server.0 == 5);
    assert_eq!(group.read(), value);
    let later = group.write();
    group.heal();
    group.lose(move |message| message.requester.node == sharer.node());
    group.lose(|message| message.kind == Kind::Read && message.server.0 < 2);
    group.close_by_steward();
    group.heal();

    (0..6).for_each(|server| group.set_full(server, true));
    group.renew_credentials(sharer);
    group.wait(2 * SECOND);
    (0..6).for_each(|server| group.set_full(server, false));
    group.end(sharer).unwrap();
    assert_eq!(group.read(), later);
}

/// A known issue (H7). The steward settles the refused write by a trim, and two members have no
/// room for the record of that. Readers and sharers wait for it.
#[test]
#[should_panic(expected = "the close never ended")]
fn the_steward_closes_a_generation_beside_members_without_room_for_records() {
    let mut group = Group::new("4+2");
    group.allow_refusals();
    let sharer = group.attach(Access::Shared);
    (4..6).for_each(|server| group.overfill(server));
    assert!(group.write_as(sharer).is_err());
    group.crash(sharer);
    group.close_by_steward();
}
