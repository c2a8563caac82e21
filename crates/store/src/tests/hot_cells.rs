//! Blocks that are overwritten so often that their cells must move for their counters.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::storage::{Lost, Storage};
use stonework_protocol::{Revealed, Run};
use stonework_seal::Code;

use super::fake::{FakeFiles, FakeQueue};
use super::harsh::for_each_seed;
use super::model::extent;
use super::{Rig, TINY, block, sized, trim};
use crate::format::CellKey;
use crate::options::Tuning;
use crate::{Options, Store};

const BLOCKS: usize = 4 * 32;
/// Two of these share a page, and two lie on either side of a cell's end.
const HOT: [usize; 7] = [0, 1, 17, 31, 32, 77, 127];

fn open(files: &FakeFiles, random: &mut ChaCha8Rng) -> Rig {
    let options = Options {
        cache_bytes: [0, 48 << 10, 1 << 30][random.random_range(0..3)],
        capacity_bytes: [None, Some(0)][random.random_range(0..2)],
        scrub_interval: Duration::from_secs([1, 1 << 20][random.random_range(0..2)]),
        ..Options::default()
    };
    let queue = [FakeQueue::new, FakeQueue::stalling][random.random_range(0..2)](random.random());
    Rig {
        store: Store::open_on(Arc::new(files.clone()), Box::new(queue), &options, TINY).unwrap(),
        now: Instant::now(),
    }
}

fn placements(rig: &Rig) -> Vec<u32> {
    let table = &rig.store.state.table;
    let of = |number| table.identity(CellKey::of(block(number)).0).unwrap();
    let cells = (0..BLOCKS).step_by(32).map(of);
    cells.map(|identity| identity.cell.placement).collect()
}

fn strike(files: &FakeFiles, random: &mut ChaCha8Rng, drops_writes: bool) {
    let mut disk = files.state();
    let file = ["journal", "cells", "catalog", "double-write"][random.random_range(0..4)];
    match random.random_range(0..600) {
        0 => disk.fails_next_sync = true,
        1 => disk.next_write = Some((file, Err(ErrorKind::Other))),
        2..5 => disk.changes_left = random.random_range(0..30),
        5..15 => disk.next_write = Some((file, Err(ErrorKind::StorageFull))),
        15..20 => disk.capacity_bytes = disk.used_bytes(),
        20..60 => disk.capacity_bytes = 1 << 40,
        60..100 if drops_writes => disk.next_write = Some(("cells", Ok(()))),
        _ => {}
    }
}

/// No write changes a cell's shape, so every move but a cell's first after a start is for a counter.
fn outlives_faults(seed: u64, drops_writes: bool) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let files = FakeFiles::new(seed);
    let code = Code::ALL[random.random_range(0..4)];
    let piece_bytes = code.piece_len(4096 << random.random_range(0..5));
    let version = |timestamp| sized(timestamp, piece_bytes);
    let mut rig = open(&files, random);
    rig.write_all(0..BLOCKS, &version(1));
    rig.rest();
    files.state().garbles = true;
    files.state().is_harsh = true;

    let mut latest = [1; BLOCKS];
    let mut timestamp = 1;
    let mut moves = 0;
    for life in 0..30 {
        files.state().refuses_halfway = random.random_ratio(1, 4);
        let mut certain = latest;
        let mut history = Vec::new();
        let mut is_up = true;
        while is_up && history.len() < 500 {
            let before = placements(&rig);
            let must_move =
                |cell| (rig.store.state.table).must_move(CellKey::of(block(cell * 32)).0);
            let moved_cells: Vec<_> = (0..before.len()).filter(|&cell| !must_move(cell)).collect();
            let number = HOT[random.random_range(0..HOT.len())];
            if !rig.store.is_congested() {
                timestamp += 1;
                rig.write(number, &version(timestamp));
                latest[number] = timestamp;
                history.push((rig.store.written(), number, timestamp));
            }
            let first = random.random_range(0..BLOCKS);
            let run = Run {
                first: block(first),
                count: 1,
            };
            rig.store.read_ahead(run, true, 0);
            strike(&files, random, drops_writes);
            is_up = (0..random.random_range(0..12)).all(|_| rig.turn(250).is_ok());
            let after = placements(&rig);
            moves += usize::from(moved_cells.iter().any(|&cell| after[cell] != before[cell]));

            let is_right = rig.holds(first, &version(latest[first]));
            assert!(
                is_right || drops_writes && rig.store.record(block(first)) == Err(Lost),
                "seed {seed}, life {life}, block {first}"
            );
        }

        let durable = rig.store.durable();
        drop(rig);
        let mut disk = files.state();
        (disk.next_write, disk.fails_next_sync) = (None, false);
        (disk.changes_left, disk.refuses_halfway) = (u64::MAX, false);
        disk.capacity_bytes = 1 << 40;
        if random.random() {
            disk.restore_power();
        }
        drop(disk);

        for (_, number, timestamp) in history.into_iter().filter(|one| one.0 <= durable) {
            certain[number] = timestamp;
        }
        rig = open(&files, random);
        for number in 0..BLOCKS {
            let found = rig.store.record(block(number));
            match found.map(|record| record.committed.version.rank.timestamp) {
                Ok(found) if found >= certain[number] && rig.holds(number, &version(found)) => {
                    latest[number] = found
                }
                Err(Lost) if drops_writes => {
                    timestamp += 1;
                    latest[number] = timestamp;
                    rig.write_all([number], &version(timestamp));
                }
                found => panic!("seed {seed}, life {life}, block {number}: {found:?}"),
            }
        }
    }
    assert!(moves > 10, "only {moves} moves");
}

#[test]
fn moves_for_counters_lose_nothing_in_crashes_and_failed_writes_and_syncs() {
    for_each_seed(0..8, |seed| outlives_faults(seed, false));
}

#[test]
fn nor_does_a_disk_that_also_drops_writes_of_cells_make_them_give_an_old_version() {
    for_each_seed(0..8, |seed| outlives_faults(seed, true));
}

/// A version of a block of 64 KiB at 4+2.
fn large(timestamp: u64) -> Revealed {
    sized(timestamp, 16449)
}

/// A store with two extents of data, whose file system another program has filled.
struct Squeezed {
    files: FakeFiles,
    rig: Rig,
    /// The timestamp that each block of the first extent must have.
    latest: Vec<u64>,
}

impl Squeezed {
    fn new(capacity_mib: u64) -> Self {
        let files = FakeFiles::new(0);
        files.state().capacity_bytes = capacity_mib << 20;
        let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
        rig.write_all((0..256).chain(1024..1280), &large(1));
        rig.rest();
        let used_bytes = files.state().used_bytes();
        files.state().capacity_bytes = used_bytes;
        Self {
            files,
            rig,
            latest: vec![1; 256],
        }
    }

    /// Overwrites every `step`th block of the first extent, once for each timestamp. Returns whether
    /// the write-back has kept up.
    fn overwrites(&mut self, step: usize, mut timestamps: Range<u64>) -> bool {
        let runs_until = |rig: &mut Rig, done: fn(&Store) -> bool| {
            (0..5000).any(|_| done(&rig.store) || rig.turn(20).is_err()) && done(&rig.store)
        };
        timestamps.all(|timestamp| {
            (0..self.latest.len()).step_by(step).all(|number| {
                self.rig.write(number, &large(timestamp));
                self.latest[number] = timestamp;
                runs_until(&mut self.rig, |store| !store.is_congested())
            }) && runs_until(&mut self.rig, |store| {
                store.state.memory.oldest_pin().is_none()
            })
        })
    }

    fn has_every_block(&mut self) -> bool {
        let mut latest = self.latest.iter().enumerate();
        latest.all(|(number, &at)| self.rig.holds(number, &large(at)))
    }
}

/// N1162. A cell of 64 KiB blocks takes 516 KiB, which is more than 1/512 of these disks.
#[test]
fn the_ballast_has_room_for_the_largest_cell_to_move() {
    for (capacity_mib, step) in [(128, 32), (128, 1), (256, 32), (256, 1)] {
        let mut store = Squeezed::new(capacity_mib);
        assert!(store.overwrites(step, 2..32) && store.has_every_block());
    }
}

#[test]
fn that_room_outlasts_a_power_cut_and_a_deletion() {
    for (is_cut, deletes) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut store = Squeezed::new(256);
        assert!(store.overwrites(32, 2..32) && !store.rig.store.catalog.is_refused());
        store.rig.rest();
        assert_eq!(store.rig.store.durable(), store.rig.store.written());
        if is_cut {
            store.files.state().garbles = true;
            drop(store.rig);
            store.files.state().restore_power();
            store.rig = Rig::try_open(&store.files, &Options::default(), Tuning::USUAL, 1).unwrap();
        }

        if deletes {
            store.rig.store.note_deleted(extent(1).volume);
            store.rig.store.remove_extent(extent(1));
        }
        assert!(store.overwrites(32, 32..64) && store.has_every_block());
    }
}

/// What is left of N1162. This disk's ballast has 128 KiB.
#[test]
#[should_panic(expected = "the cells cannot move")]
fn overwrites_go_on_in_a_ballast_that_is_smaller_than_a_cell() {
    let mut store = Squeezed::new(64);
    assert!(store.overwrites(32, 2..15));
    let goes_on = store.overwrites(32, 15..32);
    assert!(store.has_every_block() && !store.rig.store.catalog.is_refused());
    assert!(goes_on, "the cells cannot move");
}

/// N1163. No counter runs out here.
#[test]
#[should_panic(expected = "the catalog has used up the ballast")]
fn overwrites_go_on_though_the_catalog_outgrows_the_ballast() {
    let mut store = Squeezed::new(64);
    let goes_on = store.overwrites(1, 2..15);
    assert!(store.has_every_block() && (goes_on || store.rig.store.catalog.is_refused()));
    assert!(goes_on, "the catalog has used up the ballast");
}

/// N1212. A pass ends with a new edition of the catalog, and this table is larger than the ballast.
#[test]
fn rot_does_not_stop_overwrites_on_a_file_system_that_another_program_has_filled() {
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = 4 << 30;
    let open = || Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    let mut rig = open();
    rig.write_all(0..256, &large(1));
    rig.write_all((1024..4000 * 1024).step_by(32), &trim(1));
    rig.close();
    let mut rig = open();
    rig.rest();
    let used_bytes = files.state().used_bytes();
    files.state().capacity_bytes = used_bytes;
    rig.rest();

    for slot in 0..12 {
        files.state().file("cells-129")[100_000 + slot * 17_000] ^= 1;
    }
    (0..256).for_each(|number| _ = rig.fetch(number, 1));
    rig.rest();
    assert_eq!(rig.damaged_blocks().len(), 12);

    let latest = vec![1; 256];
    let mut store = Squeezed { files, rig, latest };
    assert!(store.overwrites(1, 2..8) && store.has_every_block());
}

#[test]
fn a_deletion_or_new_room_ends_those_stalls_even_after_a_power_cut() {
    for (capacity_mib, step) in [(64, 32), (64, 1)] {
        for (is_cut, deletes) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut store = Squeezed::new(capacity_mib);
            assert!(!store.overwrites(step, 2..32));
            store.rig.rest();
            assert_eq!(store.rig.store.durable(), store.rig.store.written());
            if is_cut {
                store.files.state().garbles = true;
                drop(store.rig);
                store.files.state().restore_power();
                store.rig =
                    Rig::try_open(&store.files, &Options::default(), Tuning::USUAL, 1).unwrap();
            }

            if deletes {
                store.rig.store.note_deleted(extent(1).volume);
                store.rig.store.remove_extent(extent(1));
            } else {
                store.files.state().capacity_bytes = capacity_mib << 20;
            }
            assert!(store.overwrites(32, 32..64) && store.has_every_block());
        }
    }
}

/// N1164. A trim makes each of 192 cells of 516 KiB move, and none of them can for a while.
#[test]
fn postponed_moves_do_not_all_start_again_at_once() {
    for fails_reads in [false, true] {
        let files = FakeFiles::new(0);
        files.state().capacity_bytes = 1 << 30;
        let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
        let blocks = 0..192 * 32;
        let written = blocks.clone().filter(|number| number % 32 < 9);
        rig.write_all(written.clone(), &large(1));
        rig.rest();

        rig.write_all(blocks.step_by(32), &trim(2));
        if fails_reads {
            files.state().fails_all_reads = true;
        } else {
            files.state().capacity_bytes = 0;
        }
        let mut max_moving_bytes = 0;
        let mut turn = |rig: &mut Rig| {
            rig.turn(1).unwrap();
            max_moving_bytes = max_moving_bytes.max(rig.store.write_back.leaving_bytes());
        };
        // The write-back begins after two seconds, and gives up on reads after one more.
        (0..2700).for_each(|_| turn(&mut rig));
        assert!(rig.store.state.memory.oldest_pin().is_some());
        files.state().fails_all_reads = false;
        files.state().capacity_bytes = 1 << 30;
        (0..10_000).for_each(|_| turn(&mut rig));

        assert!(rig.store.state.memory.oldest_pin().is_none());
        for number in written {
            let version = if number % 32 == 0 { trim(2) } else { large(1) };
            assert!(rig.holds(number, &version));
        }
        assert!(
            max_moving_bytes < 64 << 20,
            "{max_moving_bytes} bytes moved at once"
        );
    }
}

/// The queue does not count failed reads, so a cell that went back there would begin its count anew.
#[test]
fn a_postponed_move_that_must_wait_for_room_remembers_its_failed_reads() {
    const CELLS: usize = 192;
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = 1 << 30;
    let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all((0..CELLS * 32).filter(|it| it % 32 < 9), &large(1));
    rig.rest();

    rig.write_all((0..CELLS * 32).step_by(32), &trim(2));
    files.state().fails_all_reads = true;
    rig.run_until(1, |store| store.state.memory.oldest_pin().is_none());

    let tries = u64::from(crate::cell_job::MAX_FAILED_READS) + 1;
    assert_eq!(rig.store.usage().read_errors, CELLS as u64 * tries);
}

/// A full disk has room for only a few moves at a time, so most cells are postponed again.
#[test]
fn postponed_moves_end_on_a_full_disk_even_if_reads_fail_for_good() {
    for (is_cured, stops) in [(false, false), (false, true), (true, false), (true, true)] {
        let files = FakeFiles::new(0);
        files.state().capacity_bytes = 128 << 20;
        let open = || Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
        let mut rig = open();
        let mut end = 0;
        while rig.has_room_for(end, 32) {
            rig.write_all(end..end + 9, &large(1));
            end += 32;
        }
        rig.rest();

        rig.write_all((0..end).step_by(32), &trim(2));
        files.state().fails_all_reads = true;
        (0..270).for_each(|_| rig.turn(10).unwrap());
        assert!(rig.store.write_back.is_held_up());
        if stops {
            rig.close();
            files.state().fails_all_reads = false;
            rig = open();
        }
        files.state().fails_all_reads = !is_cured;
        rig.run_until(10, |store| store.state.memory.oldest_pin().is_none());

        files.state().fails_all_reads = false;
        for number in (0..end).filter(|number| number % 32 < 9) {
            let version = if number % 32 == 0 { trim(2) } else { large(1) };
            let is_right = rig.holds(number, &version);
            assert!(is_right || !is_cured && rig.store.record(block(number)) == Err(Lost));
        }
    }
}
