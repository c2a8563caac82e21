//! Reads go on with 2f members down, as far as any rule can let them (H22).

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind};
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

#[test]
fn a_new_holder_reads_beside_2f_dead_members() {
    for (code, dead) in [("4+2", 2), ("8+2", 2), ("8+4", 4), ("16+4", 4)] {
        let mut group = Group::new(code);
        let value = group.write();
        (0..dead).for_each(|server| group.silence(server));

        let holder = group.attach(Access::Exclusive);
        assert_eq!(group.read_as(holder), value);
        assert!(!group.has_closed_generation(holder));

        group.heal();
        let new = group.write_as(holder).unwrap();
        assert_eq!(group.read_as(holder), new);
    }
}

#[test]
fn a_member_that_has_missed_only_the_commit_catches_up_from_3f_peers() {
    let mut group = Group::new("4+2");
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

/// A new holder begins to read while servers 0 and 1 are away. When they are back, the dead write,
/// which all servers but the `skipped` ones hold, is finished if that is possible.
fn a_dead_write_surfaces(skipped: Positions, moved: &[(u8, u32)]) {
    let mut group = Group::new("4+2");
    group.write();
    let flaws = Flaws {
        skipped,
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    for &(position, joiner) in moved {
        group.shard(position, joiner);
    }
    let liar = crate::takeover::hide(&mut group, 2, &version);
    lose_two_members(&mut group);

    let holder = group.attach(Access::Exclusive);
    group.begin_read(holder);
    group.wait(5 * SECOND);

    // The lists stay late.
    group.heal();
    group.lose(|it| it.kind == Kind::ListPending);
    let others = [0, 1, moved.first().map_or(3, |it| it.1), 4, 5];
    crate::takeover::try_to_surface(&mut group, &liar, &version, &others);
    group.heal();
    group.end(holder).unwrap();

    // The checks judge the two reads together.
    group.read_as(holder);
}

#[test]
fn no_block_is_read_early_that_one_of_the_m_members_has_pending() {
    a_dead_write_surfaces(Positions::from_iter([2, 4, 5]), &[]);
}

#[test]
fn nor_one_whose_dead_write_a_source_could_help_to_finish() {
    a_dead_write_surfaces(Positions::from_iter([2, 4, 5]), &[(3, 6)]);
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
