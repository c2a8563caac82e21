//! Attacks on a block that a close has checked and not rewritten, because a member says that it is full (N1270). The last
//! stories show that a false commit undoes no such check, and no write or rewrite (N1376).

use stonework_lab_sim::story::{Access, Envelope, Flaws, Group, Host, Kind, Value};
use stonework_protocol::wire::{Request, RequestBody, ResponseBody};
use stonework_protocol::{Positions, Run, RunVersion};

use crate::SECOND;
use crate::half_committed::{is_a_hosts_read, plant_in_a_hole};
use crate::hidden_writes::imitate;
use crate::missed_blocks::answer_only_reads;
use crate::takeover::{hiding, try_to_surface};

/// How a server comes to be unheard by the closer.
type Silence = fn(&mut Group, u32);

/// The last f servers are full, and have missed the block's value. The first 2f hold a dead write. The closer does not
/// hear the first f, and the next f hide that write. All are then correct.
fn skip_the_rewrite(mut group: Group, silence: Silence) -> (Group, Host, Value, RunVersion) {
    let f = group.record().code.faults() as u32;
    let dead_writer = group.ephemeral(Access::Shared);
    (5 * f..6 * f).for_each(|server| group.overfill(server));
    let value = group.write();
    group.wait(SECOND);
    let committed = group.committed(0);
    let flaws = Flaws {
        skipped: Positions::from_iter(2 * f as u8..6 * f as u8),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(1), flaws);
    group.await_wrong_read();

    let liars = Vec::from_iter(f..2 * f);
    let mut scripts = Vec::from_iter(liars.iter().map(|&it| hiding(&mut group, it, &dead)));
    group.play_each(&liars, move |liar, request| {
        scripts[(liar - f) as usize](request)
    });
    (0..f).for_each(|server| silence(&mut group, server));
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(group.has_closed_generation(holder));
    assert_eq!(group.committed(2 * f), committed, "it is rewritten");

    for server in 2 * f..6 * f {
        let prepare = RequestBody::Prepare {
            version: dead.clone(),
            endorsements: Vec::new(),
            pieces: group.whole_piece(&dead, server as u8),
        };
        group.set_full(server, false);
        let answer = group.ask(&dead_writer, server, prepare);
        assert!(matches!(answer, ResponseBody::Refused(_)), "{answer:?}");
    }
    group.heal();
    liars.iter().for_each(|&liar| group.reform(liar));
    (group, holder, value, dead)
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "group.has_closed_generation(holder)")]
fn the_dead_write_stays_away_when_the_full_members_have_room_and_others_lie() {
    lie_after_a_skipped_rewrite(Group::silence);
}

#[test]
fn it_stays_away_if_the_unheard_members_answer_reads() {
    lie_after_a_skipped_rewrite(answer_only_reads);
}

fn lie_after_a_skipped_rewrite(silence: Silence) {
    for (code, f) in [("4+2", 1), ("8+4", 2)] {
        let (mut group, holder, value, dead) = skip_the_rewrite(Group::new(code), silence);
        group.wait_until_in_sync();
        let liars = Vec::from_iter(2 * f..3 * f);
        let mut scripts = Vec::from_iter(liars.iter().map(|&it| hiding(&mut group, it, &dead)));
        let liar = group.play_each(&liars, move |liar, request| {
            scripts[(liar - 2 * f) as usize](request)
        });
        let correct = Vec::from_iter((0..2 * f).chain(3 * f..6 * f));
        try_to_surface(&mut group, &liar, &dead, &correct);
        assert_eq!(group.read_as(holder), value);
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    EmptyDisk,
    Restart,
    Move,
    /// The server reports the dead write's piece, and tries to finish that write.
    Lie,
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "group.has_closed_generation(holder)")]
fn the_value_outlasts_any_two_faults_in_turn() {
    fail_twice_after_a_skipped_rewrite(Group::silence);
}

#[test]
fn it_outlasts_them_if_the_unheard_member_answers_reads() {
    fail_twice_after_a_skipped_rewrite(answer_only_reads);
}

fn fail_twice_after_a_skipped_rewrite(silence: Silence) {
    let faults = [Fault::EmptyDisk, Fault::Restart, Fault::Move, Fault::Lie];
    let steps = faults.iter().flat_map(|&it| [0, 2, 5].map(|at| (it, at)));
    let steps = Vec::from_iter(steps);
    for (&first, &second) in steps.iter().flat_map(|a| steps.iter().map(move |b| (a, b))) {
        let (mut group, holder, value, dead) =
            skip_the_rewrite(Group::with_spares("4+2", 2), silence);
        let mut members = Vec::from_iter(0..6);
        for ((fault, position), spare) in [first, second].into_iter().zip(6..) {
            group.wait_until_in_sync();
            let server = members[position];
            match fault {
                Fault::EmptyDisk => group.swap_disk(server, None),
                Fault::Restart => group.restart(server),
                Fault::Move => {
                    group.replace(position as u8, spare);
                    members[position] = spare;
                }
                Fault::Lie if server >= 6 => {}
                Fault::Lie => {
                    let script = hiding(&mut group, server, &dead);
                    let liar = group.compromise(server);
                    group.play(server, script);
                    let others = Vec::from_iter(members.iter().copied().filter(|&it| it != server));
                    try_to_surface(&mut group, &liar, &dead, &others);
                    group.reform(server);
                }
            }
            assert_eq!(group.read_as(holder), value, "{first:?}, {second:?}");
        }
    }
}

/// The close has not given server 0 the value. It gets it once it has room.
/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "group.has_closed_generation(holder)")]
fn a_member_that_lacks_the_value_is_not_in_sync() {
    sync_after_a_skipped_rewrite(Group::silence);
}

#[test]
fn nor_is_it_if_the_unheard_member_answers_reads() {
    sync_after_a_skipped_rewrite(answer_only_reads);
}

fn sync_after_a_skipped_rewrite(silence: Silence) {
    let mut group = Group::new("4+2");
    group.overfill(0);
    group.write();
    silence(&mut group, 5);
    let holder = group.attach(Access::Exclusive);
    group.wait(5 * SECOND);
    assert!(group.has_closed_generation(holder));
    group.heal();
    group.order_sync_check();
    group.wait(30 * SECOND);
    assert!(!group.is_in_sync(0));
    group.set_full(0, false);
    group.wait_until_in_sync();
    assert!((0..6).all(|server| group.pieces(server) == 1));
}

/// In the first epoch three reports are enough for adoption. Servers 0 and 1 commit a dead write, and server 2 loses it.
/// While either is away, server 2 stays the one fault, and once both are back the write is finished.
#[test]
fn no_two_commits_are_stranded_in_the_first_epoch() {
    let mut group = Group::new("4+2");
    group.await_wrong_read();
    group.write();
    group.wait(SECOND);
    let copy = group.snapshot(2);
    let flaws = Flaws {
        skipped: Positions::only(5),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(1), flaws);
    (0..2).for_each(|server| _ = group.lying_commit(&dead, server));
    (0..2).for_each(|server| group.silence(server));
    group.fence_sparing(&[]);
    group.swap_disk(2, Some(copy));
    group.wait(30 * SECOND);
    assert!(!group.is_in_sync(2));

    for away in 0..2 {
        group.heal();
        group.silence(away);
        group.wait(30 * SECOND);
        assert!(group.committed(3) == group.committed(0) || !group.is_in_sync(2));
    }
    group.heal();
    group.wait_until_in_sync();
    assert!((0..6).all(|server| group.committed(server) == group.committed(0)));
}

pub fn is_a_comparison(it: &Envelope) -> bool {
    matches!(it.kind, Kind::ListDigests | Kind::ListVersions)
}

pub fn report_of(group: &mut Group, server: u32) -> ResponseBody {
    let (first, with_pieces) = (group.block(), true);
    let run = Run { first, count: 1 };
    let reader = group.ephemeral(Access::ReadOnly);
    group.ask(&reader, server, RequestBody::Read { run, with_pieces })
}

/// The Commit of the write that `begin` starts reaches only servers 0 to 2. Server 3 says that it has carried it out
/// too, and then goes on without a restart. A writer that still tries then reaches server 4. The members cannot compare.
fn acknowledge_falsely<T>(group: &mut Group, begin: impl FnOnce(&mut Group) -> T) -> T {
    let ResponseBody::Reports { incarnations, .. } = report_of(group, 3) else {
        panic!("server 3 has not reported");
    };
    group.lose(|it| it.kind == Kind::Commit && it.server.0 >= 3 || is_a_comparison(it));
    let result = begin(group);
    group.wait(2 * SECOND);
    group.heal();
    group.lose(|it| it.kind == Kind::Commit && it.server.0 >= 4 || is_a_comparison(it));
    let lie = ResponseBody::Committed { incarnations };
    let script = move |request: &Request| match request.body {
        RequestBody::Commit { .. } => vec![(request.id, lie.clone())],
        _ => Vec::new(),
    };
    group.play_briefly(3, script, |group| group.wait(5 * SECOND));
    group.heal();
    group.lose(|it| it.kind == Kind::Commit && it.server.0 >= 5 || is_a_comparison(it));
    group.wait(5 * SECOND);
    result
}

/// No disk is full here. Server 2 lies next, and reports the old value.
fn read_after_a_false_acknowledgement(meanwhile: fn(&mut Group)) {
    let mut group = Group::new("4+2");
    group.write();
    group.wait(SECOND);
    let stale = report_of(&mut group, 2);
    let writer = group.attach(Access::Shared);
    acknowledge_falsely(&mut group, |group| group.begin_write(writer));
    group.end(writer).unwrap();
    meanwhile(&mut group);

    group.play(2, move |request| match request.body {
        RequestBody::Read { .. } => vec![(request.id, stale.clone())],
        _ => Vec::new(),
    });
    group.delay(SECOND, |it| is_a_hosts_read(it) && it.server.0 < 2);
    group.read();
}

/// A known issue, N1376's price: the read waits for 4f+1 members.
#[test]
#[should_panic(expected = "the call never ended")]
fn a_write_is_read_that_a_former_liar_has_falsely_acknowledged() {
    read_after_a_false_acknowledgement(|_| {});
}

#[test]
fn it_is_after_a_sync_check() {
    read_after_a_false_acknowledgement(|group| {
        group.heal();
        group.wait_until_in_sync();
    });
}

/// Servers 0 to 2 have committed a dead write, and `close` ends on server 3's word for a fourth commit. The rest is
/// the story of N1110.
fn read_after_a_false_commit(close: fn(&mut Group, &RunVersion) -> Host) {
    let (mut group, _, dead) = plant_in_a_hole(Group::with_spares("4+2", 2));
    let script = hiding(&mut group, 2, &dead);
    group.lose(is_a_comparison);
    let holder = close(&mut group, &dead);
    assert!(group.has_closed_generation(holder));

    let liar = group.compromise(2);
    group.heal();
    group.lose(is_a_comparison);
    group.try_to_ask(&liar, 5, group.vouch(&dead));
    group.wait(SECOND / 2);
    group.heal();
    (0..2).for_each(|server| group.silence(server));
    imitate(&mut group, 2, 5);
    for (position, joiner) in [(0, 6), (1, 7)] {
        group.begin_further_move(position, joiner);
        group.wait(3 * SECOND);
    }
    group.drop_sources();
    group.wait(SECOND);

    group.play(2, script);
    group.read_as(holder);
    try_to_surface(&mut group, &liar, &dead, &[3, 4, 5, 6, 7]);
    group.read_as(holder);
}

#[test]
fn a_false_commit_does_not_undo_a_rewrite() {
    read_after_a_false_commit(|group, dead| {
        (0..3).for_each(|server| _ = group.lying_commit(dead, server));
        acknowledge_falsely(group, |group| group.attach(Access::Exclusive))
    });
}

/// The check rests on a read, so the close waits until server 3 is correct again.
#[test]
fn nor_the_check_that_takes_its_place() {
    read_after_a_false_commit(|group, dead| {
        let mut hide = hiding(group, 3, dead);
        (0..3).for_each(|server| _ = group.lying_commit(dead, server));
        let mut claim = report_of(group, 0);
        if let ResponseBody::Reports { pieces, .. } = &mut claim {
            *pieces = group.piece(dead, 3);
        }
        group.set_full(5, true);
        group.silence(4);
        let script = move |request: &Request| match request.body {
            RequestBody::Read { .. } => vec![(request.id, claim.clone())],
            _ => hide(request),
        };
        let holder = group.play_briefly(3, script, |group| {
            let holder = group.attach(Access::Exclusive);
            group.wait(2 * SECOND);
            holder
        });
        group.set_full(5, false);
        if !group.has_closed_generation(holder) {
            group.heal();
            group.lose(is_a_comparison);
            group.wait(10 * SECOND);
        }
        holder
    });
}
