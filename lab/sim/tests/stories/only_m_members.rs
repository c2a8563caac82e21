//! Reads go on with 2f members down, as far as any rule can let them (H22).

use std::cell::Cell;
use std::rc::Rc;

use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Host, Kind, Node};
use stonework_map::ServerId;
use stonework_protocol::Positions;

use crate::SECOND;

fn must_read(group: &mut Group, host: Host) {
    group.begin_read(host);
    group.wait(600 * SECOND);
    assert!(!group.is_waiting(host), "the read has waited ten minutes");
    group.end(host).unwrap();
}

fn lose_two_members(group: &mut Group) {
    group.silence(0);
    group.silence(1);
}

fn read_as_a_new_holder(code: &str, dead: u32) {
    let mut group = Group::new(code);
    let value = group.write();
    (0..dead).for_each(|server| group.silence(server));

    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(30 * SECOND);
    assert!(!group.is_waiting(holder), "the read waits for the close");
    assert_eq!(group.end_read(holder), value);
    assert!(!group.has_closed_generation(holder));

    group.heal();
    let new = group.write_as(holder).unwrap();
    assert_eq!(group.read_as(holder), new);
}

#[test]
fn a_new_holder_reads_beside_2f_dead_members() {
    for (code, dead) in [("8+2", 2), ("16+4", 4), ("8+4", 3)] {
        read_as_a_new_holder(code, dead);
    }
}

/// The price of N643: where m is 4f, an early read takes m+1 members.
#[test]
#[should_panic(expected = "the read waits for the close")]
fn a_new_holder_reads_beside_2f_dead_members_where_m_is_4f() {
    read_as_a_new_holder("4+2", 2);
}

#[test]
#[should_panic(expected = "the read waits for the close")]
fn a_new_holder_reads_beside_2f_dead_members_at_8_4() {
    read_as_a_new_holder("8+4", 4);
}

fn read_beside_a_member_that_has_missed_a_commit(mut group: Group) {
    group.write();
    group.lose(|it| it.kind == Kind::Commit && it.server.0 == 5);
    let value = group.write();
    group.wait(SECOND);
    group.heal();
    lose_two_members(&mut group);

    let reader = group.attach(Access::ReadOnly);
    must_read(&mut group, reader);
    assert_eq!(group.read_as(reader), value);
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_member_that_has_missed_only_the_commit_catches_up_from_3f_peers() {
    read_beside_a_member_that_has_missed_a_commit(Group::new("4+2"));
}

/// The price of N1333: after a move, adoption takes 3f+1 peers.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_member_that_has_missed_only_the_commit_catches_up_after_a_move() {
    let mut group = Group::new("4+2");
    group.shard(2, 6);
    group.drop_sources_on_earlier_reports();
    read_beside_a_member_that_has_missed_a_commit(group);
}

/// A new holder begins to read while the servers below the `hider` are away. When they are back, the dead write,
/// which all servers but the `skipped` ones hold, is finished if that is possible.
fn a_dead_write_surfaces(skipped: Positions, moved: &[(u8, u32)], hider: u32) {
    let mut group = Group::new("4+2");
    group.write();
    let flaws = Flaws {
        skipped,
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    for &(position, joiner) in moved {
        // The joiner hears only one holder, and so keeps no placeholder.
        group.lose(|it| it.kind == Kind::ListVersions && it.server.0 == 1);
        group.shard(position, joiner);
        group.heal();
    }
    crate::takeover::hide(&mut group, hider, &version);
    (0..hider).for_each(|server| group.silence(server));
    group.lose(|it| it.kind == Kind::ListPending);

    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(5 * SECOND);

    // The lists stay late.
    group.heal();
    group.lose(|it| it.kind == Kind::ListPending);
    let liar = crate::takeover::hide_next(&mut group, hider, 2, &version);
    let others = [0, 1, moved.first().map_or(3, |it| it.1), 4, 5];
    crate::takeover::try_to_surface(&mut group, &liar, &version, &others);
    group.heal();
    group.end(holder).unwrap();

    // The checks judge the two reads together.
    group.read_as(holder);
}

#[test]
fn no_block_is_read_early_that_one_of_the_m_members_has_pending() {
    a_dead_write_surfaces(Positions::from_iter([2, 4, 5]), &[], 2);
}

#[test]
fn nor_one_whose_dead_write_a_source_could_help_to_finish() {
    for hider in [2, 1] {
        a_dead_write_surfaces(Positions::from_iter([2, 4, 5]), &[(3, 6)], hider);
    }
}

/// Member 4 is rebuilding the dead write for a Vouch, and has the pieces of 0 and 3. Member 3 is
/// rolled back, and is in sync again. Then member 2 lies to the new holder, who cannot reach 0 and 1.
/// The four report nothing pending, but member 4 is about to get its last piece (N340).
#[test]
fn a_piece_that_its_sender_has_lost_brings_no_dead_write_back() {
    let mut group = Group::new("4+2");
    let old = group.write();
    group.wait(SECOND);
    let copy = group.snapshot(3);
    let flaws = Flaws {
        skipped: Positions::from_iter([2, 4, 5]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);

    let is_fetch = |it: &Envelope, server| it.kind == Kind::Fetch && it.server.0 == server;
    group.delay(SECOND, move |it| is_fetch(it, 1) && !it.is_request);
    let is_slow = Rc::new(Cell::new(true));
    let still = is_slow.clone();
    group.lose(move |it| is_fetch(it, 2) && still.get());
    let client = group.ephemeral(Access::ReadOnly);
    group.try_to_ask(&client, 4, group.vouch(&version));

    // In catching up, member 3 hears of the write from one peer only.
    group.lose(|it| {
        let is_comparison = matches!(it.kind, Kind::ListDigests | Kind::ListVersions);
        is_comparison && it.requester.node == Node::Server(ServerId(3)) && it.server.0 == 1
    });
    group.swap_disk(3, Some(copy));
    group.wait(SECOND * 2 / 5);
    assert!(group.is_in_sync(3));

    is_slow.set(false);
    let liar = crate::takeover::hide(&mut group, 2, &version);
    group.lose(|it| matches!(it.requester.node, Node::Host(_)) && it.server.0 <= 1);
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(2 * SECOND);
    assert_eq!(group.pieces(4), 1, "member 4 has used the lost piece");
    if group.is_waiting(holder) {
        group.heal();
    }
    assert_eq!(group.end_read(holder), old);

    // The lists stay late.
    group.heal();
    group.lose(|it| it.kind == Kind::ListPending);
    crate::takeover::try_to_surface(&mut group, &liar, &version, &[0, 1, 3, 4, 5]);
    group.heal();
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

/// Members 0 to 3 hold the dead write. Member 4 reports nothing pending, and then finishes rebuilding
/// it. Member 3 is rolled back and is in sync again, and then member 2 lies. So each of the four that
/// the holder can reach has reported nothing pending, but never all at one moment (N400).
#[test]
fn a_dead_write_that_moves_between_members_during_the_check_is_not_missed() {
    move_during_the_check(&[3], 2);
    move_during_the_check(&[3, 1], 1);
}

/// The holder can reach member 1 only if that is `rolled_back` too.
fn move_during_the_check(rolled_back: &[u32], last_liar: u32) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let copies = Vec::from_iter(rolled_back.iter().map(|&it| (it, group.snapshot(it))));
    let last_unheard = u32::from(!rolled_back.contains(&1));
    let flaws = Flaws {
        skipped: Positions::from_iter([4, 5]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    group.delay(SECOND / 2, |it| it.kind == Kind::Fetch && it.server.0 == 1);
    let client = group.ephemeral(Access::ReadOnly);
    group.try_to_ask(&client, 4, group.vouch(&version));

    // The check reaches members 2 and 3 late.
    let is_slow = Rc::new(Cell::new(true));
    let still = is_slow.clone();
    group.lose(move |it| {
        let is_late = it.kind == Kind::Authorize && !it.is_request && still.get();
        matches!(it.requester.node, Node::Host(_))
            && (it.server.0 <= last_unheard
                || it.kind == Kind::ListPending
                || it.server.0 <= 3 && is_late)
    });
    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(SECOND / 2);
    assert_eq!(group.counters(4).pending_versions, 0);
    group.wait(SECOND * 3 / 5);
    assert_eq!(group.counters(4).pending_versions, 1);

    for (server, copy) in copies {
        group.swap_disk(server, Some(copy));
        group.wait(SECOND * 2 / 5);
        assert!(group.is_in_sync(server));
    }
    crate::takeover::hide(&mut group, 2, &version);
    is_slow.set(false);
    group.wait(2 * SECOND);

    // The lists stay late.
    group.heal();
    group.lose(|it| it.kind == Kind::ListPending);
    let liar = crate::takeover::hide_next(&mut group, 2, last_liar, &version);
    let others = Vec::from_iter((0..6).filter(|&it| it != last_liar));
    crate::takeover::try_to_surface(&mut group, &liar, &version, &others);
    group.heal();
    group.end(holder).unwrap();

    // The checks judge the two reads together.
    group.read_as(holder);
}

/// No write may wait for the sixth member, so only three of the four that are left have a piece.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_write_that_one_of_the_m_members_has_missed_is_read() {
    let mut group = Group::new("4+2");
    group.silence(5);
    group.write();
    group.heal();
    lose_two_members(&mut group);

    let reader = group.attach(Access::ReadOnly);
    must_read(&mut group, reader);
}

/// The old version has three pieces left. The new one has four, but a member that committed it on
/// their word alone would lose the block if one of them lied, and the two others had no piece.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_write_that_only_one_of_the_m_members_has_committed_is_read() {
    let mut group = Group::new("4+2");
    group.write();
    let (version, _) = group.lying_write(group.rank_in(1), Flaws::default());
    group.lying_commit(&version, 5);
    lose_two_members(&mut group);

    let reader = group.attach(Access::ReadOnly);
    must_read(&mut group, reader);
}

/// Either version could be the block's, and only a rewrite, which takes m+f members, can decide.
#[test]
#[should_panic(expected = "the read has waited ten minutes")]
fn a_new_holder_reads_a_block_with_an_unfinished_write_beside_2f_dead_members() {
    let mut group = Group::new("4+2");
    group.write();
    group.lying_write(group.rank_in(1), Flaws::default());
    lose_two_members(&mut group);

    let holder = group.attach(Access::Exclusive);
    must_read(&mut group, holder);
}

#[test]
fn at_8_2_a_member_adopts_a_pending_version_without_m_listings() {
    read_beside_a_member_that_has_missed_a_commit(Group::new("8+2"));
}
