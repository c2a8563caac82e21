//! Dead sources must not keep a volume from being opened for writing, while m+f correct members
//! answer (H12).

use stonework_lab_sim::story::{Access, Group, Kind, Node};
use stonework_map::ServerId;

use crate::SECOND;

/// This is seed 961102876.
#[test]
fn a_volume_is_opened_beside_a_dead_member_and_a_dead_source() {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.compromise(0);
    group.shard(0, 6);
    group.shard(1, 7);
    group.compromise(5);
    group.make_sources_dormant();

    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), value);
}

/// All six members are up and correct, and the close must not wait until the last of them has
/// rebuilt everything. The other five are in sync, which is enough for the manager.
#[test]
fn a_volume_is_opened_while_the_second_of_two_dead_servers_is_being_rebuilt() {
    let mut group = Group::new("4+2");
    let value = group.write();
    group.compromise(0);
    group.shard(0, 6);
    group.compromise(1);

    // The rebuild of a large disk takes hours.
    group.lose(|it| it.kind == Kind::Fetch && it.requester.node == Node::Server(ServerId(7)));
    group.begin_move(1, 7);
    group.wait(10 * SECOND);
    assert_eq!(group.read(), value);
    group.make_sources_dormant();

    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), value);
}

#[test]
fn a_volume_is_opened_beside_a_dead_member_and_two_dead_sources() {
    let mut group = Group::new("4+2");
    let value = group.write();
    for (lost, joiner) in [(1, 6), (2, 7)] {
        group.compromise(lost.into());
        group.shard(lost, joiner);
    }
    group.silence(0);
    group.make_sources_dormant();

    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), value);
}

/// The sources cannot become dormant until m+f members are in sync.
#[test]
#[should_panic(expected = "the close has waited ten minutes")]
fn a_volume_is_opened_beside_a_dead_member_while_two_dead_servers_are_being_replaced() {
    let mut group = Group::new("4+2");
    group.write();
    group.silence(0);
    group.shard(0, 6);
    group.silence(1);
    group.lose(|it| it.kind == Kind::Fetch && it.requester.node == Node::Server(ServerId(7)));
    group.begin_move(1, 7);
    group.wait(10 * SECOND);
    group.silence(5);

    let holder = group.attach(Access::Exclusive);
    group.wait(600 * SECOND);
    assert!(
        group.has_closed_generation(holder),
        "the close has waited ten minutes"
    );
}

/// The price of N643: at 4+2 a close can do without one member or one source, but not without both.
#[test]
#[should_panic(expected = "the close has waited ten minutes")]
fn a_volume_is_opened_beside_a_dead_member_while_a_dead_server_is_being_replaced() {
    let mut group = Group::new("4+2");
    group.write();
    group.silence(0);
    group.silence(5);
    group.lose(|it| it.kind == Kind::Fetch && it.requester.node == Node::Server(ServerId(6)));
    group.begin_move(0, 6);
    group.wait(10 * SECOND);

    let holder = group.attach(Access::Exclusive);
    group.wait(600 * SECOND);
    assert!(
        group.has_closed_generation(holder),
        "the close has waited ten minutes"
    );
}
