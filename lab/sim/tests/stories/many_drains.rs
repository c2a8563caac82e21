//! The real manager moves every member of a group, and nobody is down or lies (N1340).

use stonework_lab_sim::story::{Access, Group, Kind, Node};

use crate::SECOND;

/// Each move takes about a second, and a volume is opened as move number `moves` begins. Its dead
/// write has been committed at `commits` members.
fn open_during_drains(code: &str, moves: usize, commits: usize, is_leaver_slow: bool) {
    let mut group = Group::with_real_manager_and(code, 6);
    let members =
        |group: &Group| Vec::from_iter(group.record().members.iter().map(|it| it.endpoint.server));
    let leavers = members(&group)[..6].to_vec();
    let moved = |group: &Group| {
        let members = members(group);
        leavers.iter().filter(|it| !members.contains(it)).count()
    };
    group.write();
    group.wait(SECOND);
    let committers = leavers[..commits].iter().map(|it| it.0);
    group.start_write().commit_only_at(committers).crash();
    group.heal();

    group.delay(SECOND * 2 / 5, |it| it.kind == Kind::ListDigests);
    // The member that is to leave next is then the last to get in sync, and its drain does not wait for it.
    let slow = Node::Server(leavers[3]);
    group.delay(SECOND, move |it| {
        is_leaver_slow && it.kind == Kind::ListDigests && it.requester.node == slow
    });
    leavers.iter().for_each(|it| group.set_draining(it.0, true));

    let mut holder = None;
    for _ in 0..6000 {
        group.wait(SECOND / 100);
        if holder.is_none() && moved(&group) >= moves {
            let host = *holder.insert(group.attach(Access::Exclusive));
            group.wait(SECOND * 3 / 4);
            assert!(!group.record().sources.is_empty());
            let has_closed = group.has_closed_generation(host);
            assert!(has_closed, "the close waits for move {moves} at {code}");
        }
        assert!(group.record().sources.len() <= 3);
        if moved(&group) == 6 && group.record().sources.is_empty() {
            group.read_as(holder.unwrap());
            return;
        }
    }
    panic!("the drains have not ended");
}

#[test]
fn a_volume_is_opened_during_each_of_six_drains() {
    for (moves, commits) in (1..=6).flat_map(|moves| (0..4).map(move |it| (moves, it))) {
        open_during_drains("4+2", moves, commits, false);
    }
}

#[test]
fn also_at_8_4() {
    open_during_drains("8+4", 4, 0, false);
}

#[test]
fn also_if_the_fourth_leaver_is_the_last_to_get_in_sync() {
    open_during_drains("4+2", 4, 0, true);
}
