//! Attacks on a member that takes the tags of a peer that it cannot reach (N1376).

use std::cell::RefCell;
use std::collections::BTreeSet;

use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::wire::{RequestBody, ResponseBody};
use stonework_protocol::{Positions, RunVersion};

use crate::SECOND;
use crate::false_commits::is_between_0_and_1;

fn is_asked_by(it: &Envelope, server: u32) -> bool {
    it.requester.node == Node::Server(ServerId(server))
}

/// N1460. The move makes member 0 forget what its peers have passed on, and it can end no cycle of anti-entropy.
#[test]
fn a_write_ends_beside_a_dead_member_and_an_unheard_one_after_a_move_has_begun() {
    for access in [Access::Shared, Access::Exclusive] {
        let mut group = Group::with_spares("4+2", 1);
        let writer = group.attach(access);
        group.write_as(writer).unwrap();
        group.wait(20 * SECOND);
        group.lose(is_between_0_and_1);
        group.restart(0);
        group.wait(SECOND);
        group.silence(5);
        group.begin_move(3, 6);
        group.wait(15 * SECOND);

        group.begin_write(writer);
        group.wait(30 * SECOND);
        assert!(!group.is_waiting(writer), "{access:?}");
    }
}

/// Each of these Commits has member 0 ask all its peers again: one tag is of an unheard peer, and one names a later start.
#[test]
fn refused_commits_do_not_keep_a_restarted_member_from_getting_in_sync() {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(20 * SECOND);
    let (version, _) = group.lying_write(group.rank_in(1), Flaws::default());
    let RequestBody::Vouch { secret, .. } = group.vouch(&version) else {
        unreachable!("that makes a Vouch");
    };
    let mut tags = group.tags_for(&version, 0);
    tags.retain(|tag| tag.from == 1 || tag.from == 2);
    tags.sort_by_key(|tag| tag.from);
    tags[1].start.incarnation.0 += 1;
    let commit = RequestBody::Commit {
        version,
        secret,
        tags,
    };
    let liar = group.ephemeral(Access::Shared);
    group.lose(is_between_0_and_1);
    group.restart(0);

    for round in 0..1200 {
        if round == 300 {
            assert!(!group.is_in_sync(0));
            group.heal();
        }
        let response = group.try_to_ask(&liar, 0, commit.clone());
        assert!(
            round < 100 || matches!(response, Some(ResponseBody::Refused(_))),
            "{response:?}"
        );
        group.wait(SECOND / 20);
    }
    assert!(group.is_in_sync(0));
}

/// At 8+4, member 1 loses its piece of a dead write, which has missed the `skipped`. Member 0 confirms that start before
/// the others hear of it, and goes back to an old disk. Member 1 then gets in sync out of its reach.
fn hide_a_recovery_from_member_0(group: &mut Group, skipped: &[u8]) -> RunVersion {
    group.wait(20 * SECOND);
    let [copy_of_0, copy_of_1] = [0, 1].map(|server| group.snapshot(server));
    let flaws = Flaws {
        skipped: Positions::from_iter(skipped.iter().copied()),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(1), flaws);

    // The others get only member 1's first question, which has no notice.
    let asked = RefCell::new(BTreeSet::new());
    group.lose(move |it| match is_asked_by(it, 1) {
        true if it.kind != Kind::AnnounceIncarnation || !it.is_request => false,
        true => it.server.0 > 1 && !asked.borrow_mut().insert(it.server.0),
        false => it.server.0 == 1 && !is_asked_by(it, 0),
    });
    group.swap_disk(1, Some(copy_of_1));
    group.wait(15 * SECOND);
    group.lose(is_between_0_and_1);
    group.swap_disk(0, Some(copy_of_0));
    group.wait(15 * SECOND);

    group.heal();
    group.lose(is_between_0_and_1);
    group.wait(25 * SECOND);
    assert!(group.is_in_sync(1) && !group.is_in_sync(0));
    dead
}

/// Member 0 may take the withdrawn tag, but is itself one of the f faults meanwhile. So only one other member can fail.
#[test]
fn a_block_outlasts_a_withdrawn_tag_that_an_unconfirmed_member_takes() {
    let mut group = Group::new("8+4");
    group.write();
    let dead = hide_a_recovery_from_member_0(&mut group, &[0, 2]);
    group.lying_commit(&dead, 0);
    group.swap_disk(3, None);

    group.heal();
    group.wait_until_in_sync();
    assert!((1..12).all(|server| group.committed(server) == group.committed(0)));
    group.read();
}

/// Member 0's own tag is among the ten, and its piece then rots. Member 4 loses its disk, which leaves seven pieces.
fn commit_what_cannot_be_rebuilt() -> Group {
    let mut group = Group::new("8+4");
    let old = group.write();
    let dead = hide_a_recovery_from_member_0(&mut group, &[0, 2, 3]);
    let prepare = RequestBody::Prepare {
        version: dead.clone(),
        endorsements: Vec::new(),
        pieces: group.whole_piece(&dead, 0),
    };
    group.ask(&group.ephemeral(Access::Shared), 0, prepare);
    group.lying_commit(&dead, 0);
    group.rot_committed_piece(0);
    group.swap_disk(4, None);

    group.heal();
    group.wait(300 * SECOND);
    assert_eq!(group.read(), old);
    group
}

/// A known issue, N1461.
#[test]
#[should_panic(expected = "member 0 is not in sync")]
fn that_member_gets_in_sync_if_its_own_piece_rots_too() {
    let mut group = commit_what_cannot_be_rebuilt();
    assert!(group.is_in_sync(0), "member 0 is not in sync");
}

#[test]
fn it_does_once_the_block_is_overwritten() {
    let mut group = commit_what_cannot_be_rebuilt();
    group.write();
    group.wait_until_in_sync();
}
