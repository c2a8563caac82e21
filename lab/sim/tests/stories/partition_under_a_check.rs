//! H19: writes need no link between servers, even after a sync check, which every change of manager
//! orders.

use stonework_lab_sim::story::{Access, Group, Node};

use crate::SECOND;

/// The first `cut` servers reach their clients, but not their peers. `liar` answers the check, and
/// then falls silent.
fn story(code: &str, cut: u32, has_check: bool, liar: Option<u32>) {
    let mut group = Group::new(code);
    let holder = group.attach(Access::Exclusive);
    group.write_as(holder).unwrap();

    group.lose(move |it| match it.requester.node {
        Node::Server(requester) => requester.0 < cut || it.server.0 < cut,
        _ => false,
    });
    if has_check {
        group.order_sync_check();
    }
    group.wait(5 * SECOND);
    if let Some(liar) = liar {
        group.compromise(liar);
    }

    let new = group.begin_write(holder);
    group.wait(600 * SECOND);
    assert!(
        !group.is_waiting(holder),
        "the write has waited ten minutes"
    );
    group.end(holder).unwrap();
    assert_eq!(group.read_as(holder), new);
}

#[test]
fn control_without_a_check() {
    story("8+4", 3, false, None);
    story("4+2", 1, false, Some(5));
}

/// At f = 1 the m confirmed peers and the member itself make m+f.
#[test]
fn control_at_4_2_without_a_liar() {
    (1..6).for_each(|cut| story("4+2", cut, true, None));
}

#[test]
fn a_writer_that_reaches_twelve_correct_servers_can_write() {
    story("8+4", 3, true, None);
}

#[test]
fn a_writer_that_reaches_five_correct_servers_can_write() {
    story("4+2", 1, true, Some(5));
}
