//! A store with more data than its cache holds: what a request costs the disk, and that the loop
//! never waits.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::storage::Storage;
use stonework_protocol::{Run, Version};

use super::fake::FakeFiles;
use super::{Rig, SLOT_BYTES, block, data, sized, trim};
use crate::Options;
use crate::format::stamp::STAMPS_BYTES;
use crate::options::Tuning;
use crate::tests::model::extent;

const BLOCKS: usize = 8192;

fn cold(cache_bytes: u64) -> Rig {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..BLOCKS, &data(1));
    rig.close();
    Rig::with_cache(&files, cache_bytes)
}

#[test]
fn a_cold_fragment_takes_one_read_and_so_does_a_cold_run_after_ageing() {
    assert_reads_after_ageing(cold(8 << 10).forgetting_its_start(), 1032);
}

/// The price of N1165's fix: the cells have moved, so a run takes up to one read for each.
#[test]
fn after_a_start_ageing_parts_a_run_only_between_its_cells() {
    assert_reads_after_ageing(cold(8 << 10), 1000 + 32 * 8);
}

fn assert_reads_after_ageing(mut rig: Rig, max_reads: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    rig.write_all(
        (0..BLOCKS).map(|_| random.random_range(0..BLOCKS)),
        &data(1),
    );
    rig.rest();

    let before = rig.store.usage();
    for (first, count) in (0..1000)
        .map(|turn| (turn * 37 % BLOCKS, 1))
        .chain((0..32).map(|run| (run * 256, 256)))
    {
        rig.fetch(first, count);
        assert!((first..first + usize::from(count)).all(|number| rig.holds(number, &data(1))));
    }
    let after = rig.store.usage();
    assert!(after.reads - before.reads <= max_reads && after.waiting_reads == before.waiting_reads);
}

#[test]
fn writes_and_single_reads_do_not_push_out_what_is_read_again() {
    let mut rig = cold(1 << 20);
    let hot = |turn: usize| 128 * (turn % 50) + 1;
    let mut misses = 0;
    for turn in 0..4000 {
        let cold = turn * 37 % 128 * 64 + 32;
        rig.fetch(cold, 8);
        rig.write_all(cold + 2..cold + 8, &data(2 + turn as u64));
        misses += usize::from(!rig.fetch(hot(turn), 1) && turn >= 2000);
        assert!(rig.holds(hot(turn), &data(1)));
    }
    assert!(misses < 100, "{misses}");
}

#[test]
fn a_fetched_run_waits_for_no_read_though_its_cells_change_and_move_meanwhile() {
    let mut rig = cold(16 << 10);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut versions = vec![data(1); 512];
    let mut fetching = Vec::new();
    for timestamp in 2..6000 {
        let first = random.random_range(0..448);
        let run = first..first + random.random_range(1..64);
        if !rig.store.read_ahead(
            Run {
                first: block(first),
                count: run.len() as u16,
            },
            true,
            fetching.len() as u64,
        ) {
            fetching.push(run);
        }
        let number = random.random_range(0..512);
        versions[number] =
            [data(timestamp), trim(timestamp), sized(timestamp, 1281)][random.random_range(0..3)];
        rig.write(number, &versions[number]);
        rig.turn(200).unwrap();

        let waiting_reads = rig.store.usage().waiting_reads;
        while let Some(token) = rig.store.poll_read_ahead() {
            assert!(
                fetching[token as usize]
                    .clone()
                    .all(|number| rig.holds(number, &versions[number]))
            );
        }
        assert_eq!(
            (rig.store.usage().waiting_reads, rig.store.poll_damage()),
            (waiting_reads, None)
        );
    }
}

#[test]
fn an_extents_records_become_resident_with_one_read_that_nobody_waits_for() {
    let mut rig = cold(16 << 10);
    while !rig.store.is_resident(extent(3)) {
        rig.turn(0).unwrap();
    }

    // The member comes back for them after other work.
    (0..2048)
        .step_by(256)
        .for_each(|first| _ = rig.fetch(first, 256));
    (0..10).for_each(|_| rig.turn(1).unwrap());
    assert!(rig.store.is_resident(extent(3)));
    assert!((3072..4096).all(|number| {
        rig.store
            .record(block(number))
            .is_ok_and(|record| record.held)
    }));
    assert_eq!(
        (rig.store.usage().reads, rig.store.usage().waiting_reads),
        (1 + 8, 0)
    );
}

/// After a restart of a whole group, five peers each ask for the records of far more extents than
/// can be retained.
#[test]
fn requests_for_the_same_records_share_a_read_and_do_not_hold_up_the_member() {
    const EXTENTS: usize = 64;
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(
        (0..=EXTENTS).flat_map(|extent| extent * 1024..extent * 1024 + 32),
        &data(1),
    );
    rig.close();
    let mut rig = Rig::with_cache(&files, 16 << 10);

    let requests = 5 * EXTENTS;
    for token in 0..requests {
        let run = Run {
            first: block(token % EXTENTS * 1024),
            count: 1024,
        };
        assert!(!rig.store.read_ahead(run, false, token as u64));
    }

    let mut answered = 0;
    while !rig.store.is_resident(block(EXTENTS * 1024).extent) {
        rig.turn(0).unwrap();
        answered += std::iter::from_fn(|| rig.store.poll_read_ahead()).count();
    }
    assert!(
        answered < requests / 10,
        "the member waited behind {answered} requests"
    );

    while answered < requests {
        rig.turn(0).unwrap();
        answered += std::iter::from_fn(|| rig.store.poll_read_ahead()).count();
    }
    let reads = rig.store.usage().reads as usize;
    assert!(
        reads < EXTENTS + EXTENTS / 8,
        "{reads} reads for {EXTENTS} extents"
    );
}

#[test]
fn the_commit_or_the_fetch_of_a_spilled_version_waits_for_no_read() {
    let mut rig = cold(16 << 10);
    (0..100).for_each(|number| rig.prepare(number, &data(2)));
    rig.rest();

    assert!(
        !rig.store
            .read_versions_ahead(extent(0), &[(99, data(2).version)], 1)
    );
    while rig.store.poll_read_ahead().is_none() {
        rig.turn(0).unwrap();
    }
    assert!(rig.has_piece(99, &data(2).version));

    assert!(!rig.store.read_ahead(
        Run {
            first: block(0),
            count: 100
        },
        false,
        2
    ));
    while rig.store.poll_read_ahead().is_none() {
        rig.turn(0).unwrap();
    }
    (0..100).for_each(|number| rig.store.set_record(block(number), &data(2)));
    assert!((0..100).all(|number| rig.holds(number, &data(2))));
    assert_eq!(rig.store.usage().waiting_reads, 0);
}

#[test]
fn a_write_above_its_extents_highest_rank_waits_for_no_read() {
    let mut rig = cold(16 << 10);
    let run = Run {
        first: block(5),
        count: 3,
    };
    assert!(
        !rig.store.is_below(run, data(1).version.rank)
            && rig.store.is_below(run, data(2).version.rank)
    );

    (5..8).for_each(|number| rig.prepare(number, &data(2)));
    (5..8).for_each(|number| {
        rig.store
            .overwrite_record(block(number), &data(2), &Version::UNWRITTEN)
    });
    assert!(
        !rig.store.is_below(run, data(2).version.rank) && rig.store.noncurrent_pieces().is_empty()
    );
    assert_eq!(rig.store.usage().reads, 0);

    rig.rest();
    assert!(
        (4..9).all(|number| rig.holds(number, &data(if (5..8).contains(&number) { 2 } else { 1 })))
    );
}

#[test]
fn a_write_back_reads_nothing_if_the_neighbours_are_cached_and_leaves_their_bytes_as_they_were() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..32, &data(1));
    rig.write_all([9, 12], &sized(2, 100));
    rig.rest();
    let before = files.state().file("cells-9")[STAMPS_BYTES..].to_vec();
    let reads = rig.store.usage().reads;

    rig.write_all([10], &data(3));
    rig.rest();
    let after = files.state().file("cells-9")[STAMPS_BYTES..].to_vec();
    let changed: Vec<_> = (0..before.len())
        .filter(|&at| before[at] != after[at])
        .collect();
    assert!(!changed.is_empty() && changed.iter().all(|at| at / SLOT_BYTES % 32 == 10));
    assert_eq!(rig.store.usage().reads, reads);
}

#[test]
fn a_hot_block_is_written_back_once_for_many_writes() {
    let mut rig = cold(1 << 20);
    (2..2000).for_each(|timestamp| rig.write_all([7], &data(timestamp)));
    rig.rest();
    assert!(rig.store.usage().reads < 5);
}

/// N521: the write-back waits for a sync each time that file is full.
#[test]
fn a_small_disk_has_a_double_write_file_for_many_writes() {
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = 96 << 20;
    Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    assert_eq!(files.state().used_bytes_of("double-write"), 3 << 19);
}
