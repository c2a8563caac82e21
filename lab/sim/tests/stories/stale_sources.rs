//! A close has left out a server that had left the group. If that server is given its old position
//! and loses it again, it is a source, and its old pieces must not bring a dead write back (N552).

use stonework_lab_sim::story::{Access, Flaws, Group, Host, Kind, Node, Value};
use stonework_protocol::wire::{Found, RequestBody, ResponseBody};
use stonework_protocol::{Incarnations, Positions, Revealed, RunVersion};

use crate::SECOND;
use crate::takeover::{hide, hide_next, read_or_heal, try_to_surface};

/// No disk loses anything, and server 3 is the one liar. Server 0 never hears that it was dropped.
/// It has the dead write pending and misses its return, or else `has_committed` it and hears of that.
fn play(has_committed: bool, restarts: bool) {
    play_until(3, has_committed, restarts);
    play_until(4, has_committed, restarts);
}

/// If server 4 is the `last_liar`, it takes the part of source 1, which is dropped with the others.
fn play_until(last_liar: u32, has_committed: bool, restarts: bool) {
    let mut group = Group::with_spares("4+2", 4);
    let old = group.write();
    let flaws = Flaws {
        skipped: Positions::only(4),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    if has_committed {
        group.lying_commit(&version, 0);
    }
    group.silence(0);
    group.shard(0, 6);
    group.shard(2, 7);
    group.drop_sources_untold();
    group.shard(1, 8);
    if last_liar == 4 {
        group.drop_sources_untold();
    }

    hide(&mut group, 3, &version);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);

    if !has_committed {
        group.stall_disk(0);
    }
    group.begin_move(0, 0);
    group.begin_move(0, 9);
    if !has_committed {
        group.restart_without_unsynced(0);
        group.resend_group(0);
    }
    group.wait(SECOND);
    if restarts {
        group.restart(0);
    }
    group.heal();
    group.wait(3 * SECOND);

    let liar = hide_next(&mut group, 3, last_liar, &version);
    let others = [3, 4, 5, 7, 8, 9].into_iter().filter(|&it| it != last_liar);
    try_to_surface(&mut group, &liar, &version, &Vec::from_iter(others));
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

#[test]
fn a_source_that_has_missed_its_return_brings_no_dead_write_back() {
    play(false, false);
    play(false, true);
}

#[test]
fn nor_one_that_was_replaced_again_before_it_had_compared_its_disk() {
    play(true, false);
    play(true, true);
}

/// N643. Server 3 hides its piece from the close, and is then correct again on its own
/// disk. Server 4 lies next, and has its piece from the writer. Source 0 and server 5 have the other two.
#[test]
fn a_piece_that_a_former_liar_has_hidden_brings_no_dead_write_back() {
    surface_with_a_second_liar(Group::new("4+2"));
}

/// Server 3 hides the write from a close that does not hear server 5, and then stops lying.
fn close_beside_liar_3(group: &mut Group, version: &RunVersion, old: Value) -> Host {
    hide(group, 3, version);
    group.lose(|it| it.kind == Kind::ListPending && it.server.0 == 5);
    let holder = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(holder), old);
    group.reform(3);
    group.wait_until_in_sync();
    holder
}

/// Leaves the dead write with source 0 and servers 3 and 5, after a holder has read the old value.
fn close_over_three_pieces(group: &mut Group) -> (Value, RunVersion, Host) {
    let old = group.write();
    let flaws = Flaws {
        skipped: Positions::from_iter([1, 2, 4]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    group.shard(0, 6);

    let holder = close_beside_liar_3(group, &version, old);
    (old, version, holder)
}

fn surface_with_a_second_liar(mut group: Group) {
    let (old, version, holder) = close_over_three_pieces(&mut group);
    let liar = hide(&mut group, 4, &version);
    try_to_surface(&mut group, &liar, &version, &[1, 2, 3, 5, 6]);
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

/// The same story, played on until the holder reads the dead write.
#[test]
fn nor_does_the_holder_read_that_write() {
    let mut group = Group::new("4+2");
    group.await_wrong_read();
    surface_with_a_second_liar(group);
}

/// N643 with one liar, and a write that has had m+f true tags, as a correct writer's must. Servers 1 and 2
/// lose it in turn. After the close, server 1 becomes a source, and is then restored to a copy that has it.
/// A reader that knows the secret finishes the write.
#[test]
fn nor_does_it_beside_a_source_that_is_restored() {
    let mut group = Group::new("4+2");
    group.await_wrong_read();
    let old = group.write();
    group.wait(SECOND);
    let without = [1, 2].map(|server| (server, group.snapshot(server)));
    let flaws = Flaws {
        skipped: Positions::only(4),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);
    let with = group.snapshot(1);
    for (server, copy) in without {
        group.swap_disk(server, Some(copy));
        group.wait(10 * SECOND);
        assert!(group.is_in_sync(server));
    }
    group.shard(0, 6);

    let holder = close_beside_liar_3(&mut group, &version, old);
    group.wait(10 * SECOND);
    assert!(group.is_in_sync(3));
    group.shard(1, 7);
    group.swap_disk(1, Some(with));
    group.wait(SECOND);

    let reader = group.ephemeral(Access::ReadOnly);
    try_to_surface(&mut group, &reader, &version, &[2, 3, 4, 5, 6, 7]);
    assert_eq!(group.read_as(holder), old, "the block has changed");
}

/// N643, where the next closer itself finishes the write. Server 3 now lists the block, and server 4 claims
/// to have committed the write. The closer does not get the old value's pieces from servers 1 and 2 in time.
#[test]
fn nor_does_the_next_close_finish_it() {
    let mut group = Group::new("4+2");
    group.await_wrong_read();
    let (old, version, _) = close_over_three_pieces(&mut group);

    let RequestBody::Vouch { secret, .. } = group.vouch(&version) else {
        unreachable!()
    };
    let reader = group.ephemeral(Access::ReadOnly);
    let read = RequestBody::Read {
        run: version.run(),
        with_pieces: false,
    };
    let mut claim = group.ask(&reader, 4, read);
    let (_, dead) = version.versions().next().unwrap();
    if let ResponseBody::Reports { reports, .. } = &mut claim {
        reports[0].committed = Revealed {
            version: dead,
            secret,
        };
    }
    let pieces = group.piece(&version, 4);
    let fetched = ResponseBody::Fetched {
        incarnations: Incarnations::default(),
        found: vec![Found {
            piece_bytes: Some(pieces.len() as u32),
            reached: true,
        }],
        pieces,
    };
    group.play(4, move |request| match &request.body {
        RequestBody::Read { .. } => vec![(request.id, claim.clone())],
        RequestBody::Fetch { wanted, .. } if wanted[0].1 == dead => {
            vec![(request.id, fetched.clone())]
        }
        _ => Vec::new(),
    });

    group.heal();
    group.delay(5 * SECOND, |it| {
        matches!(it.kind, Kind::Read | Kind::Fetch) && (1..=2).contains(&it.server.0)
    });
    let successor = group.attach(Access::Exclusive);
    assert_eq!(group.read_as(successor), old, "the block has changed");
}

/// N643 without a source or a close. Servers 0 and 5 are cut off, so the holder's first read is an early one.
/// They come back if it waits.
#[test]
fn nor_does_it_appear_over_an_early_read() {
    let mut group = Group::new("4+2");
    group.await_wrong_read();
    let old = group.write();
    group.wait(SECOND);
    let flaws = Flaws {
        skipped: Positions::from_iter([1, 2, 4]),
        ..Flaws::default()
    };
    let (version, _) = group.lying_write(group.rank_in(1), flaws);

    hide(&mut group, 3, &version);
    group.lose(|it| matches!(it.requester.node, Node::Host(_)) && [0, 5].contains(&it.server.0));
    let holder = group.attach(Access::Exclusive);
    assert_eq!(read_or_heal(&mut group, holder), old);
    group.reform(3);
    group.wait_until_in_sync();

    let liar = hide(&mut group, 4, &version);
    try_to_surface(&mut group, &liar, &version, &[0, 1, 2, 3, 5]);
    group.heal();
    assert_eq!(group.read_as(holder), old, "the block has changed");
}
