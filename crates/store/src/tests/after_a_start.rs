//! Attempts to break the rule that each cell moves at its first write after a start.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::Revealed;
use stonework_protocol::storage::{Lost, Storage};
use stonework_seal::Code;

use super::fake::FakeFiles;
use super::harsh::for_each_seed;
use super::{Rig, SLOT_BYTES, block, data, sized, trim};
use crate::format::CellKey;
use crate::format::stamp::STAMPS_BYTES;
use crate::io::PAGE_BYTES;
use crate::journal::FILE_NAME as JOURNAL;
use crate::options::{Options, Tuning};

const CELLS: &str = "cells-9";

fn write_back(rig: &mut Rig) {
    rig.run_until(50, |store| store.state.memory.oldest_pin().is_none());
}

fn open(files: &FakeFiles, seed: u64) -> Rig {
    Rig::try_open(files, &Options::default(), Tuning::USUAL, seed).unwrap()
}

/// Fills a store, and has it overwrite, trim and repair through twelve starts. Most lives end in the
/// middle of their moves.
fn lives_on_a_full_disk(seed: u64, capacity_mib: u64, piece_bytes: usize, is_squeezed: bool) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let files = FakeFiles::new(seed);
    files.state().capacity_bytes = capacity_mib << 20;
    files.state().garbles = true;
    files.state().is_harsh = true;
    let mut rig = open(&files, seed);
    let mut latest: Vec<Revealed> = Vec::new();
    while rig.has_room_for(latest.len(), 32)
        && (!is_squeezed || latest.len() * piece_bytes < 8 << 20)
    {
        rig.write_all(latest.len()..latest.len() + 32, &sized(1, piece_bytes));
        latest.extend([sized(1, piece_bytes); 32]);
    }
    rig.close();
    let full_bytes = files.state().allocated_bytes();
    if is_squeezed {
        let used_bytes = files.state().used_bytes();
        files.state().capacity_bytes = used_bytes;
    }

    for timestamp in 2..14 {
        let mut rig = open(&files, random.random());
        for cell in 0..latest.len() / 32 {
            let number = cell * 32 + random.random_range(0..32);
            if latest[number].version.is_empty() {
                continue;
            }
            assert!(rig.has_room_for(number, 1));
            let new = [sized(timestamp, piece_bytes), trim(timestamp)];
            latest[number] = new[usize::from(random.random_ratio(1, 16))];
            rig.write(number, &latest[number]);
            rig.run_until(20, |store| !store.is_congested());
        }
        rig.sync();
        files.state().changes_left = random.random_range(0..latest.len() as u64 / 16);
        _ = (0..300).try_for_each(|_| rig.turn(50));
        drop(rig);
        if random.random() {
            files.state().restore_power();
        }
        files.state().changes_left = u64::MAX;
    }

    let mut rig = open(&files, seed);
    write_back(&mut rig);
    rig.rest();
    assert!(!rig.store.suspects_damage());
    assert!((latest.iter().enumerate()).all(|(number, new)| rig.holds(number, new)));
    assert!(files.state().allocated_bytes() <= full_bytes);
    let catalog_bytes = files.state().used_bytes_of("catalog");
    assert!(catalog_bytes <= 1 << 20, "{catalog_bytes}");

    (0..latest.len().div_ceil(1024))
        .for_each(|it| rig.store.remove_extent(block(it * 1024).extent));
    rig.rest();
    assert_eq!(files.state().allocated_bytes(), 0);
}

fn piece_bytes_of(seed: u64) -> usize {
    Code::ALL[seed as usize % 4].piece_len(4096 << (seed % 5))
}

/// Twenty seeds in a row have each code with each size of block.
#[test]
fn a_full_store_goes_on_through_many_starts_and_does_not_grow() {
    for_each_seed(0..20, |seed| {
        lives_on_a_full_disk(seed, 16, piece_bytes_of(seed), false)
    });
}

#[test]
fn so_does_one_whose_file_system_another_program_has_filled() {
    for_each_seed(0..20, |seed| {
        lives_on_a_full_disk(seed, 128, piece_bytes_of(seed), true)
    });
}

/// A cell is 32 times as large as what is written to it, so only the moves under way may be in memory.
#[test]
fn scattered_writes_after_a_start_keep_the_cache_to_its_size() {
    const CACHE_BYTES: u64 = 4 << 20;
    let files = FakeFiles::new(0);
    let mut rig = open(&files, 0);
    rig.write_all(0..8192, &sized(1, 16449));
    rig.close();

    let options = Options {
        cache_bytes: CACHE_BYTES,
        ..Options::default()
    };
    let mut rig = Rig::try_open(&files, &options, Tuning::USUAL, 0).unwrap();
    for number in (0..8192).step_by(32) {
        rig.write(number, &sized(2, 16449));
        rig.run_until(1, |store| !store.is_congested());
    }
    rig.run_until(50, |store| {
        let memory = &store.state.memory;
        assert!(memory.cached_bytes() + memory.journaled_bytes() <= 2 * CACHE_BYTES);
        memory.oldest_pin().is_none()
    });
}

/// Each page of the cell is unreadable in turn, for a moment or for good, and the power fails at
/// each step of the move.
#[test]
fn a_bad_page_costs_a_move_only_the_blocks_in_that_page() {
    let before = FakeFiles::new(0);
    let mut rig = Rig::open(&before);
    rig.write_all(0..32, &data(1));
    rig.close();

    for (page, changes) in (0..9).flat_map(|page| (0..12).map(move |changes| (page, changes))) {
        for passes in [false, true] {
            let files = FakeFiles::with(before.state().clone());
            files.state().garbles = true;
            let mut rig = Rig::open(&files);
            rig.prepare(1, &data(2));
            rig.store.state.overwrite_record(block(1), data(2));
            rig.sync();
            files.state().unreadable = Some((CELLS.into(), STAMPS_BYTES / PAGE_BYTES + page));
            rig.run_until(50, |store| store.usage().read_errors > 0);
            if passes {
                files.state().unreadable = None;
            }
            files.state().changes_left = changes;
            _ = (0..200).try_for_each(|_| rig.turn(50));
            drop(rig);
            files.state().restore_power();
            files.state().unreadable = None;

            let mut rig = Rig::open(&files);
            let is_in_page = |number: usize| {
                let bytes = number * SLOT_BYTES..(number + 1) * SLOT_BYTES;
                bytes.start < (page + 1) * PAGE_BYTES && bytes.end > page * PAGE_BYTES
            };
            let mut safe = (0..32).filter(|&it| it != 1 && (passes || !is_in_page(it)));
            assert!(safe.all(|number| rig.holds(number, &data(1))));
            assert!(rig.holds(1, &data(2)));
        }
    }
}

/// N1231. The disk goes back to when the catalog knew of a record that only the journal held, and a
/// start replays it. A checkpoint comes before the cell has moved, and then the journal is wiped.
#[test]
fn no_forgotten_slot_passes_for_a_replayed_record() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..32, &data(1));
    rig.rest();

    // The write-back of these older blocks brings the checkpoint.
    rig.write_all(1024..1088, &data(1));
    (0..12).for_each(|_| rig.turn(100).unwrap());
    rig.write_all([1], &data(2));
    let tail = rig.store.state.journal.tail();
    rig.run_until(10, |store| store.state.journal.tail() > tail);
    let earlier = FakeFiles::with(files.state().clone());
    let key = CellKey::of(block(1)).0;
    assert_eq!(rig.store.state.memory.cell(key).unwrap().unsent, 1 << 1);
    rig.write_all([1], &data(3));
    write_back(&mut rig);
    let forgotten = files.state().file(CELLS).clone();

    // The loss of one copy of the catalog brings the next.
    let names = earlier.state().names();
    let copy = names.iter().find(|name| name.starts_with("catalog"));
    earlier.state().file(copy.unwrap()).fill(0);
    let mut rig = Rig::open(&earlier);
    assert!(rig.holds(1, &data(2)));
    rig.store.set_metadata(b"started", Some(b"yes"));
    (0..100).for_each(|_| rig.turn(1).unwrap());
    assert!(rig.store.state.table.must_move(key));
    drop(rig);

    earlier.state().file(JOURNAL).fill(0);
    *earlier.state().file(CELLS) = forgotten;
    let mut rig = Rig::open(&earlier);
    assert_eq!(rig.store.state.table.metadata().count(), 1);
    let found = rig.store.record(block(1));
    let timestamp = found.map(|record| record.committed.version.rank.timestamp);
    assert_eq!(timestamp, Err(Lost), "the store gives a forgotten version");
}
