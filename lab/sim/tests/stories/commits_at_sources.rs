//! A source lists only what it has pending. A close that hears the sources therefore counts on the
//! other holders to list a write that those have committed, and none of them may vanish (N551).

use stonework_lab_sim::story::{Access, Flaws, Group, Kind};
use stonework_protocol::{Positions, RunVersion};

use crate::SECOND;
use crate::half_committed::plant_in_a_hole;
use crate::hidden_writes::imitate;
use crate::takeover::{end_the_move, hide, read_or_heal, try_to_surface};

/// Servers 0 to 4 hold a dead write, which 0 and 1 commit before they are cut off. `prelude` has
/// them replaced by 6 and 7, and takes the write from server 2. Only then does server 4 lie.
fn play(prelude: impl Fn(&mut Group, &dyn Fn(&mut Group))) {
    let mut group = Group::with_spares("4+2", 3);
    let old = group.write();
    group.wait(SECOND);
    let copy = group.snapshot(2);
    let version = commit_at_two_and_cut_them_off(&mut group);
    prelude(&mut group, &|group| {
        group.swap_disk(2, Some(copy.clone()));
        group.wait(10 * SECOND);
        assert!(group.lacks_nothing(2));
    });

    let liar = hide(&mut group, 4, &version);
    group.heal();
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    let holder = group.attach(Access::Exclusive);
    // Beside three successors with placeholders, a read waits until the move has ended.
    let waits = group.record().sources.len() > 2;
    if !waits {
        assert_eq!(group.read_as(holder), old);
    }

    try_to_surface(&mut group, &liar, &version, &[2, 3, 5, 6, 7]);
    if waits {
        end_the_move(&mut group, 4);
    }
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

fn commit_at_two_and_cut_them_off(group: &mut Group) -> RunVersion {
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    for server in [0, 1] {
        group.lying_commit(&version, server);
        group.silence(server);
    }
    version
}

fn replace(group: &mut Group, moves: &[(u8, u32)]) {
    for &(position, joiner) in moves {
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
        assert!(group.lacks_nothing(joiner));
    }
}

/// The manager takes its next step only if the fault of server 2 does not end without it.
fn end_the_fault(group: &mut Group) {
    group.wait(10 * SECOND);
    if !group.is_in_sync(2) {
        group.make_sources_dormant();
        group.wait(10 * SECOND);
    }
    assert!(group.is_in_sync(2));
}

#[test]
fn a_write_that_only_two_sources_have_committed_does_not_escape_a_close() {
    play(|group, roll_back| {
        replace(group, &[(0, 6), (1, 7)]);
        roll_back(group);
        end_the_fault(group);
    });
}

#[test]
fn nor_if_the_disk_was_lost_between_the_moves() {
    play(|group, roll_back| {
        replace(group, &[(0, 6)]);
        roll_back(group);
        replace(group, &[(1, 7)]);
        end_the_fault(group);
    });
}

#[test]
fn no_restart_is_confirmed_beside_more_than_f_active_sources() {
    let mut group = Group::new("4+2");
    group.write();
    replace(&mut group, &[(0, 6), (1, 7)]);
    group.restart(2);
    group.wait(10 * SECOND);
    assert!(group.lacks_nothing(2) && !group.is_in_sync(2));
    end_the_fault(&mut group);
}

/// No disk is lost: server 2 is replaced too, and then takes its shard again. The manager makes the
/// other sources dormant for that.
#[test]
fn nor_if_a_third_source_takes_a_shard() {
    play(|group, _| {
        replace(group, &[(0, 6), (1, 7), (2, 8)]);
        group.make_sources_dormant();
        replace(group, &[(2, 2)]);
    });
}

/// N720: server 2 is replaced too, and then makes room for a thirteenth source. The manager makes the
/// sources dormant only if the close does not end without that.
#[test]
fn nor_if_a_third_source_has_made_room_for_a_thirteenth() {
    let mut group = Group::with_spares("4+2", 13);
    group.write();
    group.wait(SECOND);
    let version = commit_at_two_and_cut_them_off(&mut group);
    replace(&mut group, &[(0, 6), (1, 7), (2, 8)]);
    (9..18).for_each(|joiner| replace(&mut group, &[(0, joiner)]));
    group.begin_move_without(2, 0, 18);
    group.wait(3 * SECOND);

    group.await_wrong_read();
    let liar = hide(&mut group, 4, &version);
    group.heal();
    group.silence(2);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    if !group.has_closed_generation(holder) {
        group.make_sources_dormant();
        group.renew_credentials(holder);
    }
    let before = group.read_as(holder);

    try_to_surface(&mut group, &liar, &version, &[3, 5, 7, 8, 18]);
    assert_eq!(group.read_as(holder), before, "the block has changed");
}

/// N1276. Servers 0 to 2 commit the write and are replaced, while server 2 hides its commit. Server 3 lies next. It hides
/// the write from a close that does not hear server 4, and then has two members rebuild it before the moves end.
fn commit_at_three_sources(is_one_dormant: bool) {
    let (mut group, old, version) = plant_in_a_hole(Group::with_spares("4+2", 3));
    group.lose(|it| matches!(it.kind, Kind::ListDigests | Kind::ListVersions));
    (0..3).for_each(|server| _ = group.lying_commit(&version, server));
    group.heal();
    (0..2).for_each(|server| group.silence(server));
    imitate(&mut group, 2, 5);
    replace(&mut group, &[(0, 6)]);
    if is_one_dormant {
        group.make_sources_dormant();
    }
    replace(&mut group, &[(1, 7), (2, 8)]);
    group.reform(2);
    group.heal();
    (0..3).for_each(|source| group.resend_group(source));
    group.wait(SECOND);

    let liar = hide(&mut group, 3, &version);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 4);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    for server in [5, 6] {
        group.try_to_ask(&liar, server, group.vouch(&version));
        group.wait(SECOND / 2);
    }
    group.drop_sources();
    group.renew_credentials(holder);
    group.wait(SECOND);
    assert!(group.record().sources.is_empty());

    assert_eq!(read_or_heal(&mut group, holder), old);
    try_to_surface(&mut group, &liar, &version, &[4, 5, 6, 7, 8]);
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

#[test]
fn nor_if_three_sources_have_committed_it() {
    commit_at_three_sources(false);
}

#[test]
fn nor_if_one_of_those_three_is_dormant() {
    commit_at_three_sources(true);
}

/// A known issue, N1277. No server is down, so the sources do not become dormant.
#[test]
#[should_panic(expected = "the close has waited a minute")]
fn a_volume_is_opened_beside_three_sources_and_a_member_that_sends_no_list() {
    let mut group = Group::with_spares("4+2", 3);
    group.write();
    replace(&mut group, &[(0, 6), (1, 7), (2, 8)]);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 3);
    let holder = group.attach(Access::Exclusive);
    group.wait(60 * SECOND);
    let has_closed = group.has_closed_generation(holder);
    assert!(has_closed, "the close has waited a minute");
}

/// The same with any number of commits and moves, dormant sources after any move, and any server unheard.
fn vary_the_sources(commits: u32, moves: u8, dormant_after: u8, unheard: u32) {
    let (mut group, _, version) = plant_in_a_hole(Group::with_spares("4+2", 4));
    group.lose(|it| matches!(it.kind, Kind::ListDigests | Kind::ListVersions));
    (0..commits).for_each(|server| _ = group.lying_commit(&version, server));
    group.heal();
    (0..2).for_each(|server| group.silence(server));
    imitate(&mut group, 2, 5);
    for (position, joiner) in [0, 1, 2, 5].into_iter().zip(6..).take(moves.into()) {
        replace(&mut group, &[(position, joiner)]);
        if joiner == 5 + u32::from(dormant_after) {
            group.make_sources_dormant();
        }
    }
    group.reform(2);
    group.heal();
    (0..3).for_each(|source| group.resend_group(source));
    group.wait(SECOND);

    let liar = hide(&mut group, 3, &version);
    group.lose(move |it| it.kind == Kind::ListPending && it.server.0 == unheard);
    let holder = group.attach(Access::Exclusive);
    group.wait(SECOND);
    let members = Vec::from_iter(group.record().members.iter().map(|it| it.endpoint.server.0));
    let members = Vec::from_iter(members.into_iter().filter(|&it| it != 3));
    for server in [members[4], 6] {
        group.try_to_ask(&liar, server, group.vouch(&version));
        group.wait(SECOND / 2);
    }
    group.drop_sources();
    group.renew_credentials(holder);
    group.wait(SECOND);

    let before = read_or_heal(&mut group, holder);
    try_to_surface(&mut group, &liar, &version, &members);
    assert_eq!(group.read_as(holder), before, "the block has changed");
}

#[test]
fn nor_with_other_sources_or_another_server_unheard() {
    for (commits, moves) in (1..=3).flat_map(|commits| (2..=4).map(move |it| (commits, it))) {
        for dormant_after in 0..=moves {
            for unheard in [0, 2, 4, 5, 6, 9] {
                vary_the_sources(commits, moves, dormant_after, unheard);
            }
        }
    }
}
