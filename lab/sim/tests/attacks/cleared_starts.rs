//! A member that joins beside a silent peer must get in sync (P27), but only once the death of its
//! source is over: f further disks may then be lost, whatever the silent peer has committed.

use std::time::Duration;

use stonework_lab_sim::story::{Flaws, Group, Node, Value};
use stonework_protocol::RunVersion;

use crate::losses_after_recovery::Choices;

const SECOND: Duration = Duration::from_secs(1);

/// No other server reaches this one, but clients do.
fn cut_off_from_peers(group: &mut Group, server: u32) {
    group.lose(move |it| {
        matches!(it.requester.node, Node::Server(from) if (from.0 == server) != (it.server.0 == server))
    });
}

/// A write that is prepared at all members but the `skipped`.
fn prepare(group: &mut Group, skipped: &[u32]) -> (RunVersion, Value) {
    let flaws = Flaws {
        skipped: skipped.iter().map(|&it| it as u8).collect(),
        ..Flaws::default()
    };
    group.lying_write(group.rank_in(60), flaws)
}

#[test]
fn replacements_get_in_sync_beside_a_dead_member() {
    for (code, width) in [("4+2", 6), ("8+2", 10), ("8+4", 12)] {
        let mut group = Group::with_spares(code, 4);
        let value = group.write();
        group.silence(0);
        for lost in 1..5 {
            let joiner = width + lost - 1;
            group.silence(lost);
            group.begin_further_move(lost as u8, joiner);
            group.wait(10 * SECOND);
            assert!(group.is_in_sync(joiner), "{code}: server {joiner} is not");
        }
        assert_eq!(group.read(), value);
    }
}

#[test]
fn a_replacement_gets_in_sync_while_some_write_is_always_pending() {
    let mut group = Group::new("4+2");
    group.silence(0);
    let (mut earlier, _) = prepare(&mut group, &[]);
    group.begin_move(1, 6);
    for _ in 0..30 {
        let (later, _) = prepare(&mut group, &[]);
        group.wait(SECOND);
        group.send_lying_commits(&earlier, &[6, 2, 3, 4, 5]);
        earlier = later;
    }
    assert!(group.pieces(2) > 1 && group.is_in_sync(6));
}

/// Server 3 has committed a write that only the dead server 0 and three others hold.
#[test]
fn a_replacement_is_not_in_sync_until_an_unfinished_write_is_gone() {
    let mut group = Group::new("4+2");
    group.write();
    cut_off_from_peers(&mut group, 3);
    let (version, _) = prepare(&mut group, &[5]);
    group.lying_commit(&version, 3);
    group.silence(0);
    group.begin_move(0, 6);
    group.wait(300 * SECOND);
    assert!(group.lacks_nothing(6) && !group.is_in_sync(6));

    group.close_by_steward();
    group.wait(30 * SECOND);
    assert!(group.is_in_sync(6));
}

/// The successors have neither their sources' pieces nor placeholders, since the write is of an
/// older generation.
#[test]
fn successors_do_not_clear_each_other_of_what_their_sources_held() {
    let mut group = Group::with_spares("4+2", 3);
    group.write();
    cut_off_from_peers(&mut group, 3);
    let (version, _) = prepare(&mut group, &[5]);
    group.lying_commit(&version, 3);
    group.fence_sparing(&[]);
    for (position, joiner) in [(0, 6), (1, 7), (2, 8)] {
        group.begin_further_move(position, joiner);
        group.wait(60 * SECOND);
        assert!(group.lacks_nothing(joiner) && !group.is_in_sync(joiner));
    }
}

/// Nothing is pending when server 0 loses its piece. The other tags are given afterwards.
#[test]
fn a_restart_is_not_cleared_while_its_old_tags_could_count_with_later_ones() {
    let mut group = Group::new("4+2");
    group.write();
    cut_off_from_peers(&mut group, 3);
    prepare(&mut group, &[1, 2, 3, 4, 5]);
    group.swap_disk(0, None);
    group.wait(300 * SECOND);
    assert!(group.lacks_nothing(0) && !group.is_in_sync(0));
}

/// Up to f members are cut off from their peers, and f others die and are replaced. A dead write is
/// prepared and committed in parts, before and after. If the successors get in sync, f more disks
/// are lost at once.
fn play(code: &str, f: usize, number: u64) -> bool {
    let mut choices = Choices(number);
    let mut group = Group::with_spares(code, 2);
    let mut members = Vec::from_iter(0..6 * f as u32);
    let chosen = choices.some_of(&members, 2 * f);
    let (cut_off, dead) = chosen.split_at(f);

    let slow = choices.some_of(&members, f);
    group.lose(move |it| slow.contains(&it.server.0) && matches!(it.requester.node, Node::Host(_)));
    let mut values = vec![group.write()];
    group.heal();
    for &server in cut_off {
        cut_off_from_peers(&mut group, server);
    }

    let count = choices.below(3 * f + 1);
    let (version, value) = prepare(
        &mut group,
        &choices.some_of(&members, count.min(f + count / 3)),
    );
    values.push(value);
    let count = choices.below(4 * f);
    let committers = [
        &cut_off[..choices.below(f + 1)],
        &choices.some_of(&members, count),
    ]
    .concat();
    group.send_lying_commits(&version, &committers);
    group.wait(SECOND / 100);

    let joiners = Vec::from_iter((6 * f as u32..).take(f));
    for (&server, &joiner) in dead.iter().zip(&joiners) {
        group.silence(server);
        group.begin_further_move(server as u8, joiner);
        members[server as usize] = joiner;
        group.wait([SECOND / 100, 5 * SECOND][choices.below(2)]);
    }
    let is_in_sync = (0..3000).any(|_| {
        group.wait(SECOND / 100);
        joiners.iter().all(|&it| group.is_in_sync(it))
    });
    if !is_in_sync {
        return false;
    }

    for server in choices.some_of(&members, f) {
        group.swap_disk(server, None);
    }
    group.heal();
    dead.iter().for_each(|&it| group.silence(it));
    group.wait(60 * SECOND);
    assert!(members.iter().all(|&it| group.lacks_nothing(it)));
    assert!(values.contains(&group.read()));
    true
}

#[test]
fn f_disks_may_be_lost_once_the_replacements_are_in_sync() {
    for (code, f, count) in [("4+2", 1, 200), ("8+4", 2, 50)] {
        let in_sync = (0..count).filter(|&number| {
            println!("story {number} at {code}");
            play(code, f, number)
        });
        assert!(in_sync.count() as u64 > count / 10);
    }
}
