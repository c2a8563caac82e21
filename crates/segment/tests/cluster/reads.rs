//! Reads and rebuilds beside each kind of lie.

use std::time::Duration;

use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::*;
use stonework_seal::{SealedSegment, lies};
use stonework_wire::Priority;

use crate::fake::{Cluster, Fault, ROUND_TRIP, blocks};

const FAULTS: [(Fault, Option<Misbehaviour>); 9] = [
    (Fault::Silent, None),
    (Fault::Busy, None),
    (Fault::Forgets, None),
    (Fault::ClaimsSubstitute, None),
    (Fault::FlipsPayload, Some(Misbehaviour::FalseFragment)),
    (Fault::FlipsProof, Some(Misbehaviour::FalseFragment)),
    (Fault::ServesAnotherPart, Some(Misbehaviour::FalseFragment)),
    (Fault::Truncates, Some(Misbehaviour::Malformed)),
    (Fault::AnswersNonsense, Some(Misbehaviour::Malformed)),
];

/// A cluster with a segment of two whole parts.
fn filled(code: Code) -> (Cluster, Line) {
    let mut cluster = Cluster::new(code);
    let line = cluster.put(2 * stonework_segment::part_blocks(code));
    (cluster, line)
}

/// Checks the bytes, and returns the rounds and the requests that the read took.
fn read(cluster: &mut Cluster, line: Line, wanted: &[u16]) -> (u32, usize) {
    let (before, data) = (cluster.requests(), blocks(line.shape.blocks()));
    let found = cluster.read(line, wanted).unwrap();
    let block = |&block: &u16| &data[usize::from(block) * BLOCK_BYTES..][..BLOCK_BYTES];
    assert!(found.data.iter().eq(wanted.iter().map(block)));
    (found.rounds, cluster.requests() - before)
}

fn all(line: Line) -> Vec<u16> {
    (0..line.shape.blocks() as u16).collect()
}

fn position(line: Line, column: u8) -> usize {
    line.segment.position_of(column, line.shape.code()).into()
}

#[test]
fn a_run_of_blocks_takes_one_request() {
    for code in Code::ALL {
        let mut cluster = Cluster::new(code);
        let line = cluster.put(stonework_segment::part_blocks(code) + 5);
        assert_eq!(read(&mut cluster, line, &[3]), (1, 1));
        assert_eq!(read(&mut cluster, line, &[16, 17, 20, 31]), (1, 1));
        assert_eq!(read(&mut cluster, line, &[15, 16]), (1, 2));
        assert_eq!(read(&mut cluster, line, &[]), (0, 0));
        read(&mut cluster, line, &all(line));
        assert_eq!(cluster.accusations(), []);
    }
}

#[test]
fn a_read_decodes_round_each_fault_and_then_spares_a_liar_for_a_while() {
    for code in Code::ALL {
        for (fault, lie) in FAULTS {
            let (mut cluster, line) = filled(code);
            cluster.holder(&line, 0).fault = Some(fault);
            assert_eq!(read(&mut cluster, line, &[1, 2]).0, 2, "{fault:?}");
            let accused = lie.map(|lie| (position(line, 0), lie));
            assert_eq!(cluster.accusations(), Vec::from_iter(accused), "{fault:?}");

            if lie.is_some() {
                cluster.holder(&line, 0).fault = None;
                assert_eq!(read(&mut cluster, line, &[1]), (1, code.data()));
                cluster.wait(Duration::from_secs(100));
                assert_eq!(read(&mut cluster, line, &[1]), (1, 1));
            }
        }
    }
}

#[test]
fn reads_and_rebuilds_survive_any_2f_faults_and_are_never_wrong_beyond() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for code in Code::ALL {
        let (mut cluster, line) = filled(code);
        let data = blocks(line.shape.blocks());
        for _ in 0..150 {
            let count = random.random_range(0..=2 * code.faults() + 2);
            let faulty = index::sample(random, code.width(), count).into_vec();
            for (at, server) in cluster.servers.iter_mut().enumerate() {
                server.fault = faulty
                    .contains(&at)
                    .then(|| FAULTS.choose(random).unwrap().0);
            }

            let density = random.random_range(1..=16);
            let mut wanted = all(line);
            wanted.retain(|_| random.random_ratio(density * density, 256));
            let block = |&block: &u16| &data[usize::from(block) * BLOCK_BYTES..][..BLOCK_BYTES];
            match cluster.read(line, &wanted) {
                Ok(found) => assert!(found.data.iter().eq(wanted.iter().map(block))),
                Err(_) => assert!(count > 2 * code.faults()),
            }

            let column = random.random_range(0..code.width() as u8);
            let others = faulty.iter().filter(|&&at| at != position(line, column));
            match cluster.rebuild(line, 1, column) {
                Ok(image) => {
                    assert!(image == cluster.holder(&line, column).parts[&(line.segment, 1)])
                }
                Err(_) => assert!(others.count() >= 2 * code.faults()),
            }

            let accusations = cluster.accusations();
            let mut lies = accusations
                .iter()
                .filter(|(_, what)| !matches!(what, Misbehaviour::Slow | Misbehaviour::Silent));
            assert!(lies.all(|(server, _)| faulty.contains(server)));
        }
    }
}

#[test]
fn a_member_that_is_down_is_not_asked_or_waited_for() {
    let (mut cluster, line) = filled(Code::default());
    (cluster.driver).handle_link_down(ServerId(position(line, 1) as _));
    assert_eq!(read(&mut cluster, line, &[16]), (1, 4));
    assert_eq!(read(&mut cluster, line, &all(line)), (1, 8));
}

#[test]
fn a_read_of_a_freed_part_fails_soon_and_one_among_silent_servers_in_seconds() {
    let (mut cluster, line) = filled(Code::default());
    cluster
        .servers
        .iter_mut()
        .for_each(|server| server.parts.clear());
    cluster.holder(&line, 3).fault = Some(Fault::Silent);
    assert!(cluster.read(line, &[0]).is_err());
    assert!(cluster.now() < 100 * ROUND_TRIP);

    (cluster.servers.iter_mut()).for_each(|server| server.fault = Some(Fault::Silent));
    assert!(cluster.read(line, &[0]).is_err());
    assert!((2..10).contains(&cluster.now().as_secs()));
}

#[test]
fn the_former_member_serves_what_the_joiner_lacks() {
    let (mut cluster, line) = filled(Code::default());
    cluster.replace(position(line, 0));
    assert_eq!(read(&mut cluster, line, &[0]), (2, 2));

    let before = cluster.requests();
    let image = cluster.rebuild(line, 0, 0).unwrap();
    assert!(image == cluster.holder(&line, 0).parts[&(line.segment, 0)]);
    assert_eq!(cluster.requests(), before + 1);

    // Here it makes up m.
    cluster.holder(&line, 1).fault = Some(Fault::Forgets);
    cluster.holder(&line, 2).fault = Some(Fault::Silent);
    read(&mut cluster, line, &[16]);
}

#[test]
fn a_member_with_a_rival_piece_is_not_accused() {
    let (mut cluster, line) = filled(Code::default());
    let zeros = vec![0; line.shape.blocks() * BLOCK_BYTES].into();
    let mut rival = SealedSegment::new(&line.segment.name(), line.shape, &[zeros]);
    rival.columns.truncate(1);
    cluster.plant(&line, &rival);

    assert_eq!(read(&mut cluster, line, &[0]), (2, 5));
    assert!(cluster.rebuild(line, 0, 1).is_ok());
    assert_eq!(cluster.accusations(), []);
}

#[test]
fn a_segment_with_junk_columns_outlives_f_of_its_true_ones() {
    for code in Code::ALL {
        for (fault, lie) in FAULTS {
            let (mut cluster, mut line) = filled(code);
            let junk: Vec<_> = (1..=2 * code.faults() as u8).collect();
            let data = [blocks(line.shape.blocks())];
            let sealed = lies::segment_with_junk(&line.segment.name(), line.shape, &data, &junk);
            line.descriptor = sealed.descriptor;
            cluster
                .servers
                .iter_mut()
                .for_each(|server| server.parts.clear());
            cluster.plant(&line, &sealed);
            read(&mut cluster, line, &all(line));

            for (part, &column) in
                (0..2).flat_map(|part| junk.iter().map(move |column| (part, column)))
            {
                let image = cluster.rebuild(line, part, column).unwrap();
                cluster
                    .holder(&line, column)
                    .parts
                    .insert((line.segment, part), image);
            }
            assert_eq!(cluster.accusations(), []);

            let faulty = &[0, code.width() as u8 - 1][..code.faults()];
            faulty
                .iter()
                .for_each(|&column| cluster.holder(&line, column).fault = Some(fault));
            read(&mut cluster, line, &[0]);
            read(&mut cluster, line, &[17]);
            read(&mut cluster, line, &all(line));
            let image = cluster.rebuild(line, 0, 0).unwrap();
            assert!(image == cluster.holder(&line, 0).parts[&(line.segment, 0)]);

            let is_faulty = |server| {
                faulty
                    .iter()
                    .any(|&column| position(line, column) == server)
            };
            let accusations = cluster.accusations();
            assert!(accusations.iter().all(|&(server, _)| is_faulty(server)));
            assert!(lie.is_none() || !accusations.is_empty());
        }
    }
}

#[test]
fn a_member_that_withholds_what_it_signed_for_is_named_and_costs_few_second_rounds() {
    let (mut cluster, line) = filled(Code::ALL[0]);
    cluster.holder(&line, 0).fault = Some(Fault::Forgets);
    let rounds = Vec::from_iter((0..20).map(|_| read(&mut cluster, line, &[0]).0));
    assert_eq!((&rounds[..3], &rounds[3..]), (&[2; 3][..], &[1; 17][..]));
    assert_eq!(
        cluster.accusations(),
        [(position(line, 0), Misbehaviour::Forgot)]
    );

    cluster.holder(&line, 0).fault = None;
    cluster.wait(Duration::from_secs(1));
    assert_eq!(read(&mut cluster, line, &[0]), (1, 1));
}

#[test]
fn reads_that_decode_wait_for_room_and_hold_up_no_other() {
    let mut cluster = Cluster::new(Code::default());
    let line = cluster.put(64);
    let window = stonework_task::Window::new(4 * 6 * BLOCK_BYTES);
    let segments = cluster.segments.clone().within(&window);
    let column_of = |block: u16| line.shape.locate(block.into()).unwrap().column;
    let (stalled, healthy): (Vec<_>, Vec<_>) = (0..64).partition(|&it| column_of(it) == 0);
    for column in [0, 4, 5] {
        cluster.holder(&line, column).fault = Some(Fault::Silent);
    }

    let read = |block| {
        let (own, context) = (segments.clone(), segments.session().context());
        context.spawn(async move { own.read(&line, &[block], Priority::Guest).await })
    };
    let (before, reads) = (
        cluster.requests(),
        Vec::from_iter(stalled.iter().map(|&it| read(it))),
    );
    cluster.wait(Duration::from_millis(90));
    assert!(cluster.requests() - before <= reads.len() + 2 * 5);
    assert!(cluster.finish(read(healthy[0])).is_ok());

    cluster.holder(&line, 4).fault = None;
    assert!(reads.into_iter().all(|it| cluster.finish(it).is_ok()));
}
