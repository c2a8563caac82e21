//! A sharer's floor and a standby's must reach a dead writer's revealed write (L8, L26). So whatever
//! becomes of its holders, only the f members that have missed it may ever report a lower rank.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stonework_lab_sim::story::{Access, Disk, Flaws, Group, Kind, Node};
use stonework_protocol::RunVersion;
use stonework_protocol::wire::{RequestBody, ResponseBody};

const SECOND: Duration = Duration::from_secs(1);
const SPARES: u32 = 10;

fn members(group: &Group) -> Vec<u32> {
    let record = group.record();
    let servers = record.members.iter().map(|it| it.endpoint.server.0);
    servers.collect()
}

/// Up to two members hear no requests of their peers, or none of one kind.
fn cut_some_links(group: &mut Group, rng: &mut SmallRng) {
    group.heal();
    for _ in 0..rng.random_range(0..3) {
        let deaf = *members(group).choose(rng).unwrap();
        let kind =
            [None, Some(Kind::ListDigests), Some(Kind::ListVersions)][rng.random_range(0..3)];
        group.lose(move |it| {
            it.server.0 == deaf
                && matches!(it.requester.node, Node::Server(_))
                && kind.is_none_or(|kind| it.kind == kind)
        });
    }
}

fn reports_lower_rank(group: &mut Group, server: u32, dead: &RunVersion) -> bool {
    let read = RequestBody::Read {
        run: dead.run(),
        with_pieces: false,
    };
    let sharer = group.ephemeral(Access::Shared);
    let Some(ResponseBody::Reports { reports, .. }) = group.try_to_ask(&sharer, server, read)
    else {
        return false;
    };
    let committed = reports[0].committed.version.rank;
    reports[0].pending.max(Some(committed)) < Some(dead.rank)
}

fn play(code: &str, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut group = Group::with_spares(code, SPARES as usize);
    let code = group.record().code;
    let (width, faults) = (code.width() as u32, code.faults() as u32);
    // Only the placeholder of an unwritten block can lack room.
    let is_written = rng.random_bool(0.5);
    if is_written {
        group.write();
    }
    group.wait(SECOND);
    let mut copies: Vec<(u32, Disk)> = (0..width).map(|it| (it, group.snapshot(it))).collect();

    // f members miss the write, and f more keep nothing of it, lie, and then reform.
    let (missers, liars) = (width - faults..width, width - 2 * faults..width - faults);
    let flaws = Flaws {
        skipped: (liars.start as u8..width as u8).collect(),
        ..Flaws::default()
    };
    let (dead, _) = group.lying_write(group.rank_in(3600), flaws);
    for liar in liars {
        group.compromise(liar);
        group.reform(liar);
        group.wait(5 * SECOND);
    }

    let (mut spares, mut faulty, mut joiner) = (width..width + SPARES, Vec::new(), None);
    for step in 0..14 {
        faulty.retain(|&server| !group.is_in_sync(server));
        joiner.take_if(|joiner| group.lacks_nothing(*joiner));
        cut_some_links(&mut group, &mut rng);

        let position = rng.random_range(0..code.width());
        let server = members(&group)[position];
        let is_faulty = faulty.contains(&server);
        let lacks_room = !is_written && rng.random_bool(0.5);
        match rng.random_range(0..10) {
            0 | 1 if joiner.is_none() && !is_faulty && !spares.is_empty() => {
                joiner = spares.next();
                let joiner = joiner.unwrap();
                if lacks_room {
                    group.overfill(joiner);
                }
                group.begin_further_move(position as u8, joiner);
            }
            loss @ 2..=5 if is_faulty || faulty.len() < faults as usize => {
                let own: Vec<_> = copies.iter().filter(|it| it.0 == server).collect();
                match loss {
                    2 => group.rot_noncurrent_pieces(server),
                    3 => group.swap_disk(server, None),
                    _ => group.swap_disk(server, own.choose(&mut rng).map(|it| it.1.clone())),
                }
                if lacks_room {
                    group.overfill(server);
                }
                faulty.extend((!is_faulty).then_some(server));
            }
            6 => group.restart_without_unsynced(server),
            7 => {
                group.change_key(server);
                group.restart(server);
            }
            8 => copies.push((server, group.snapshot(server))),
            _ => {
                group.heal();
                group.wait(10 * SECOND);
                group.drop_sources();
            }
        }
        group.wait([1, 5, 30, 60][rng.random_range(0..4)] * SECOND / 10);

        for server in members(&group) {
            assert!(
                missers.contains(&server) || !reports_lower_rank(&mut group, server, &dead),
                "{code}, seed {seed}, step {step}: server {server} knows nothing of the write"
            );
        }
    }
}

#[test]
fn no_mixture_of_moves_losses_and_keys_makes_a_member_forget_a_dead_writes_rank() {
    for (code, seeds) in [("4+2", 100), ("8+4", 20)] {
        (0..seeds).for_each(|seed| play(code, seed));
    }
}
