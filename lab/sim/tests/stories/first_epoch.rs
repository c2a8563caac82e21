//! At 4+2, three reports make a member adopt a version in its group's first epoch. These stories try to strand two
//! commits beside such a member, within the bound, and then let a third liar second them (N1335).

use stonework_lab_sim::story::{Flaws, Group, Value};
use stonework_protocol::{Positions, RunVersion};

use crate::SECOND;
use crate::hidden_writes::{imitate, plant_in};

/// Servers 0 and 1 have committed a dead write that 2 to 4 hold too, and are cut off.
fn hide_two_commits(group: Group) -> (Group, Value, RunVersion) {
    let (mut group, old, version) = plant_in(group, 0..5);
    (0..2).for_each(|server| _ = group.lying_commit(&version, server));
    (0..2).for_each(|server| group.silence(server));
    (group, old, version)
}

/// Server 5 tells its peers what server 0 would. Then all servers are correct, and a read must end.
fn claim_and_read(mut group: Group) {
    group.heal();
    imitate(&mut group, 5, 0);
    group.order_sync_check();
    group.wait(10 * SECOND);
    group.reform(5);
    group.wait(10 * SECOND);
    group.read();
}

/// Nobody may lie until the holder has recovered, so the committers can only take turns at being cut off.
#[test]
fn a_holder_that_has_lost_its_piece_does_not_recover_before_two_commits_are_finished() {
    for loss in ["rot", "record", "old disk", "empty disk"] {
        for full in [None, Some(2), Some(4), Some(5)] {
            println!("{loss}, and {full:?} is full");
            let mut group = Group::new("4+2");
            let copy = group.snapshot(4);
            let (mut group, _, version) = hide_two_commits(group);
            match loss {
                "rot" => group.rot_noncurrent_pieces(4),
                "record" => group.rot_record(4),
                "old disk" => group.swap_disk(4, Some(copy)),
                _ => group.swap_disk(4, None),
            }
            full.inspect(|&server| group.set_full(server, true));

            for away in [0, 1] {
                group.heal();
                group.silence(away);
                group.wait(10 * SECOND);
                let has_write = group.committed(4).is_some_and(|it| it.rank == version.rank);
                assert!(has_write || !group.is_in_sync(4));
            }
            group.heal();
            full.inspect(|&server| group.set_full(server, false));
            group.wait_until_in_sync();
            assert_eq!(group.committed(4), group.committed(0));
            claim_and_read(group);
        }
    }
}

/// A restart is no fault, so the committers may confirm it by lies. But it costs no piece.
#[test]
fn restarts_that_liars_in_turn_confirm_strand_nothing() {
    let (mut group, ..) = hide_two_commits(Group::new("4+2"));
    group.fence_sparing(&[]);
    for holder in 2..5 {
        group.restart_without_unsynced(holder);
        for liar in 0..2 {
            group.heal();
            group.silence(1 - liar);
            imitate(&mut group, liar, 5);
            group.wait(5 * SECOND);
            group.silence(liar);
            group.reform(liar);
        }
        assert!(group.is_in_sync(holder));
        assert_eq!(group.pieces(holder), 2);
    }
    claim_and_read(group);
}

/// Two holders give up their pieces for a later dead write. One of them then loses its disk, and that commit with it.
#[test]
fn a_later_write_that_takes_the_pieces_can_be_finished_itself() {
    for loses_disk in [false, true] {
        let (mut group, _, version) = plant_in(Group::new("4+2"), 0..5);
        let flaws = Flaws {
            skipped: Positions::only(5),
            ..Flaws::default()
        };
        let (later, _) = group.lying_write(group.rank_in(2), flaws);
        (0..2).for_each(|server| _ = group.lying_commit(&version, server));
        (2..4).for_each(|server| _ = group.lying_commit(&later, server));
        if loses_disk {
            group.swap_disk(2, None);
            group.wait_until_in_sync();
        }

        // Server 4 hears three reports of the earlier write, and too few tags to finish the later one.
        group.silence(2);
        imitate(&mut group, 5, 0);
        group.order_sync_check();
        group.wait(10 * SECOND);
        group.reform(5);
        assert!(group.committed(4).is_some_and(|it| it.rank >= version.rank));
        claim_and_read(group);
    }
}

/// Server 2 never hears of the moves. Without it, no joining member has m peers below the two commits, whichever
/// committer lies. So the sources are neither dropped nor made dormant.
#[test]
fn no_move_gets_past_two_commits_while_a_member_stays_in_the_first_epoch() {
    for moves in [&[(3, 6)][..], &[(3, 6), (4, 7)]] {
        let (mut group, ..) = hide_two_commits(Group::with_spares("4+2", 2));
        group.silence(2);
        for &(leaver, joiner) in moves {
            group.begin_further_move(leaver, joiner);
        }
        for liar in 0..2 {
            group.heal();
            group.silence(2);
            group.silence(1 - liar);
            imitate(&mut group, liar, 5);
            group.wait(10 * SECOND);
            group.silence(liar);
            group.reform(liar);
            assert!(moves.iter().all(|&(_, it)| !group.lacks_nothing(it)));
        }
        claim_and_read(group);
    }
}
