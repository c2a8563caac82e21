//! Full disks on which pending versions have taken all the room that is kept for them.

use stonework_lab_sim::Mark;
use stonework_lab_sim::story::{Access, Group};

use crate::SECOND;

#[test]
fn a_write_that_crowded_members_refuse_leaves_the_room_of_the_others_to_the_write_that_they_hold() {
    let mut group = Group::new("4+2");
    let [first, second] = [Access::Shared; 2].map(|access| group.attach(access));
    group.write_as(first).unwrap();
    group.wait(10 * SECOND);
    (0..6).for_each(|server| group.crowd(server, 1));

    group.silence(0);
    group.silence(1);
    group.begin_write(first);
    group.wait(SECOND);
    group.begin_write(second);
    group.wait(SECOND);

    // The second writer is the first to reach the two members that come back.
    group.heal();
    group.lose(move |message| message.requester.node == first.node());
    group.wait(5 * SECOND);
    group.heal();
    group.wait(5 * SECOND);
    assert!(!group.is_waiting(first) && !group.is_waiting(second));
}

#[test]
fn a_holder_asks_for_the_steward_only_if_its_own_write_is_in_the_way() {
    let mut group = Group::new("4+2");
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();
    group.wait(10 * SECOND);

    (0..6).for_each(|server| group.crowd(server, 0));
    group.begin_write(holder);
    group.wait(60 * SECOND);
    assert!(group.is_waiting(holder) && group.count(Mark::Exhausted) == 0);

    (0..4).for_each(|server| group.crowd(server, 1));
    group.wait(40 * SECOND);
    assert_eq!(group.count(Mark::Exhausted), 1);
}
