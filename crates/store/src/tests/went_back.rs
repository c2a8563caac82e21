//! N1161 and N1165: the journal and the catalog go back, while the files of cells keep what they have forgotten.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::storage::{Lost, Storage};

use super::fake::{FakeFiles, State};
use super::harsh::for_each_seed;
use super::{Rig, block, data, sized, trim};
use crate::allocator::FILE_PREFIX;
use crate::format::CellKey;
use crate::format::stamp::STAMPS_BYTES;
use crate::io::PAGE_BYTES;
use crate::journal::FILE_NAME as JOURNAL;
use crate::options::{Options, Tuning};

const CELLS: &str = "cells-9";

fn write_back(rig: &mut Rig) {
    rig.run_until(50, |store| store.state.memory.oldest_pin().is_none());
}

fn placement(rig: &Rig, number: usize) -> u32 {
    let key = CellKey::of(block(number)).0;
    rig.store.state.table.identity(key).unwrap().cell.placement
}

/// Returns a disk with two cells, of which one has a record that only the journal holds.
fn two_cells() -> State {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..64, &data(1));
    rig.close();
    Rig::open(&files).write_all([40], &data(2));
    files.state().clone()
}

/// Writes block 1 in place three times on a copy of the disk, and returns its file after each.
fn forgotten_files(disk: &State) -> Vec<Vec<u8>> {
    let files = FakeFiles::with(disk.clone());
    let mut rig = Rig::open(&files).forgetting_its_start();
    let write = |timestamp| {
        rig.write_all([1], &data(timestamp));
        write_back(&mut rig);
        files.state().file(CELLS).clone()
    };
    (3..6).map(write).collect()
}

/// Writes block 1 without reading it, and then has the slots of each forgotten file come back.
fn assert_no_forgotten_slot_passes(files: &FakeFiles, forgotten: &[Vec<u8>]) {
    let mut rig = Rig::open(files);
    rig.prepare(1, &data(9));
    rig.store.state.overwrite_record(block(1), data(9));
    rig.close();
    assert!(Rig::open(files).holds(1, &data(9)));

    for old in forgotten {
        let copy = FakeFiles::with(files.state().clone());
        let slots = STAMPS_BYTES..old.len().min(copy.state().file(CELLS).len());
        copy.state().file(CELLS)[slots.clone()].copy_from_slice(&old[slots]);
        let found = Rig::open(&copy).store.record(block(1));
        let timestamp = found.map(|record| record.committed.version.rank.timestamp);
        assert!(
            matches!(timestamp, Ok(9) | Err(Lost)),
            "the store gives a forgotten version: {timestamp:?}"
        );
    }
}

/// The start has a cell to write back, so it replaces the stamp that is ahead of the journal.
#[test]
fn no_crash_after_that_start_makes_the_store_forget_that_it_went_back() {
    let disk = two_cells();
    let forgotten = forgotten_files(&disk);
    for changes in 0..160 {
        let files = FakeFiles::with(disk.clone());
        files.state().file(CELLS).clone_from(&forgotten[2]);
        files.state().garbles = true;

        let mut rig = Rig::open(&files);
        files.state().changes_left = changes / 4;
        _ = (0..400).try_for_each(|turn| {
            let is_refused = changes % 2 == 1 && turn < 200;
            let refusal = (JOURNAL, Err(std::io::ErrorKind::StorageFull));
            files.state().next_write = is_refused.then_some(refusal);
            rig.turn(50)
        });
        drop(rig);
        files.state().next_write = None;
        if changes % 4 < 2 {
            files.state().restore_power();
        }
        files.state().changes_left = u64::MAX;
        assert_no_forgotten_slot_passes(&files, &forgotten);
    }
}

#[test]
fn nor_does_a_checkpoint_or_a_new_catalog_and_each_cell_moves_only_once_for_a_start() {
    let disk = two_cells();
    let forgotten = forgotten_files(&disk);
    for scrubbing in [false, true] {
        let files = FakeFiles::with(disk.clone());
        files.state().file(CELLS).clone_from(&forgotten[2]);
        let mut rig = Rig::open(&files);
        if scrubbing {
            rig.scrub();
            rig.rest();
        }
        rig.close();
        assert_no_forgotten_slot_passes(&files, &forgotten);

        let mut rig = Rig::open(&files);
        rig.write_all([1, 40], &data(10));
        write_back(&mut rig);
        let before = [1, 40].map(|number| placement(&rig, number));
        rig.write_all([1, 40], &data(11));
        write_back(&mut rig);
        assert_eq!([1, 40].map(|number| placement(&rig, number)), before);
    }
}

/// No extent changes after the start, so no delta of an extent can tell the next one.
#[test]
fn nor_does_a_start_that_writes_nothing() {
    let files = FakeFiles::with(two_cells());
    Rig::open(&files).close();
    let forgotten = forgotten_files(&files.state().clone());
    files.state().file(CELLS).clone_from(&forgotten[2]);
    (0..3).for_each(|_| Rig::open(&files).close());
    assert_no_forgotten_slot_passes(&files, &forgotten);
}

/// Returns a disk on which only a gap shows that the journal has gone back, and its forgotten files.
fn with_a_gap() -> (FakeFiles, Vec<Vec<u8>>) {
    let files = FakeFiles::with(two_cells());
    Rig::open(&files).close();
    let forgotten = forgotten_files(&files.state().clone());
    let later = FakeFiles::with(files.state().clone());
    let mut rig = Rig::open(&later);
    (3..9).for_each(|timestamp| rig.write_all([1], &data(timestamp)));

    // Only the last of those frames is left.
    let region = rig.store.state.journal.link().region;
    let frame = region.offset as usize..region.offset as usize + PAGE_BYTES;
    let mut journal = files.state().file(JOURNAL).clone();
    journal.resize(journal.len().max(frame.end), 0);
    journal[frame.clone()].copy_from_slice(&later.state().file(JOURNAL)[frame]);
    *files.state().file(JOURNAL) = journal;
    (files, forgotten)
}

#[test]
fn a_gap_in_the_journal_tells_as_much_as_a_stamp() {
    let (files, forgotten) = with_a_gap();
    assert_no_forgotten_slot_passes(&files, &forgotten);
}

/// Returns the disk after a start, and a power cut that tears its first frame. That frame has
/// overwritten the one that showed the gap.
fn after_a_torn_frame(files: &FakeFiles) -> FakeFiles {
    let mut rig = Rig::open(files);
    let torn = FakeFiles::with(files.state().clone());
    let first = rig.store.state.journal.durable_frames();
    rig.write(1024, &sized(1, 60_000));
    rig.run_until(0, |store| store.state.journal.durable_frames() > first);

    let region = rig.store.state.journal.link().region;
    let rest = region.offset as usize + PAGE_BYTES..region.end() as usize;
    torn.state().file(JOURNAL)[rest.clone()].copy_from_slice(&files.state().file(JOURNAL)[rest]);
    torn
}

/// N1167.
#[test]
fn even_after_a_torn_frame_has_erased_it() {
    let (files, forgotten) = with_a_gap();
    let torn = after_a_torn_frame(&files);
    assert_no_forgotten_slot_passes(&torn, &forgotten);
}

/// N1165.
#[test]
fn even_if_the_file_system_has_refused_an_empty_file() {
    let (files, forgotten) = with_a_gap();
    files.state().refuses_new_files = true;
    let torn = after_a_torn_frame(&files);
    torn.state().refuses_new_files = false;
    assert_no_forgotten_slot_passes(&torn, &forgotten);
}

/// The crashes come before, during and after the first checkpoint.
#[test]
fn no_crash_loses_a_write_after_a_gap_or_makes_the_store_forget_the_gap() {
    let (before, forgotten) = with_a_gap();
    for changes in 0..120 {
        let files = FakeFiles::with(before.state().clone());
        files.state().garbles = true;
        files.state().is_harsh = true;
        let mut rig = Rig::open(&files);
        rig.write_all([41], &data(7));
        files.state().changes_left = changes / 2;
        _ = (0..400).try_for_each(|_| rig.turn(50));
        drop(rig);
        if changes % 2 == 0 {
            files.state().restore_power();
        }
        files.state().changes_left = u64::MAX;

        assert_no_forgotten_slot_passes(&files, &forgotten);
        let mut rig = Rig::open(&files);
        assert!(rig.holds(40, &data(2)) && rig.holds(41, &data(7)));
        assert!((2..40).chain(42..64).all(|it| rig.holds(it, &data(1))));
    }
}

/// N1165. The stamps go back with all else, so no start could tell.
#[test]
fn no_forgotten_slot_passes_after_the_whole_disk_has_gone_back() {
    let disk = two_cells();
    let forgotten = forgotten_files(&disk);
    assert_no_forgotten_slot_passes(&FakeFiles::with(disk), &forgotten);
}

/// N1165. A crash has come between the write of the slot and that of its stamp.
#[test]
fn nor_if_the_forgotten_write_never_got_its_stamp() {
    let files = FakeFiles::with(two_cells());
    Rig::open(&files).close();
    let forgotten = forgotten_files(&files.state().clone());
    files.state().file(CELLS)[STAMPS_BYTES..].copy_from_slice(&forgotten[0][STAMPS_BYTES..]);
    assert_no_forgotten_slot_passes(&files, &forgotten);
}

/// N1165. The disk goes back to any moment of any history, again and again. A block that has been
/// written since then meets the slots of all those moments.
#[test]
fn no_slot_of_any_history_passes_for_a_later_write() {
    for_each_seed(0..5, |seed| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut past = vec![two_cells()];
        let mut timestamp = 2;
        for _ in 0..12 {
            let files = FakeFiles::with(past[random.random_range(0..past.len())].clone());
            if random.random() {
                files.state().restore_power();
            }
            let mut rig = Rig::open(&files);
            let mut latest = [None; 3];
            for _ in 0..random.random_range(1..12) {
                let number = random.random_range(0..latest.len());
                timestamp += 1;
                latest[number] = Some(data(timestamp));
                rig.write_all([number], &data(timestamp));
                (0..random.random_range(0..120)).for_each(|_| rig.turn(50).unwrap());
                past.push(files.state().clone());
            }
            rig.close();

            for old in &mut past {
                let copy = FakeFiles::with(files.state().clone());
                let mut rig = Rig::open(&copy);
                copy.state().file(CELLS).clone_from(old.file(CELLS));
                for (number, latest) in latest.iter().enumerate() {
                    let found = rig.store.record(block(number)).ok();
                    let is_right = (found.zip(*latest)).is_none_or(|(it, new)| it.committed == new);
                    assert!(is_right, "the store gives a forgotten version");
                }
            }
        }
    });
}

/// After a start, another program fills the file system, and each cell is overwritten once.
fn overwrites_end_after_a_start(capacity_mib: u64, piece_bytes: usize) {
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = capacity_mib << 20;
    let open = || Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    let count = (8 << 20) / piece_bytes / 32 * 32;
    let mut rig = open();
    rig.write_all(0..count, &sized(1, piece_bytes));
    rig.close();

    let mut rig = open();
    let used_bytes = files.state().used_bytes();
    files.state().capacity_bytes = used_bytes;
    for number in (0..count).step_by(32) {
        rig.write(number, &sized(2, piece_bytes));
        rig.run_until(20, |store| !store.is_congested());
    }
    write_back(&mut rig);
    let expected = |number| sized(if number % 32 == 0 { 2 } else { 1 }, piece_bytes);
    assert!((0..count).all(|number| rig.holds(number, &expected(number))));
}

#[test]
fn the_ballast_has_room_for_the_moves_after_a_start() {
    for (capacity_mib, piece_bytes) in [(64, 1089), (128, 1089), (128, 16449)] {
        overwrites_end_after_a_start(capacity_mib, piece_bytes);
    }
}

/// N1162, which N1165's fix has brought forward to the first overwrite.
#[test]
#[should_panic(expected = "the store is stuck")]
fn so_has_one_that_is_smaller_than_a_cell() {
    overwrites_end_after_a_start(64, 16449);
}

/// Most blocks of every cell are lost. They are repaired in two passes, and new blocks take
/// whatever room the first one leaves. Either the store is full, or its file system is.
#[test]
fn repairs_end_on_a_full_disk_though_every_cell_must_move() {
    for (capacity_mib, is_squeezed) in [(16, false), (128, true)] {
        for piece_bytes in [1089, 16449] {
            repairs_end(capacity_mib, piece_bytes, is_squeezed);
        }
    }
}

/// N1162. The file system is full, and the ballast of so small a disk cannot hold one cell.
#[test]
#[should_panic(expected = "the store is stuck")]
fn so_they_do_in_a_ballast_that_is_smaller_than_a_cell() {
    repairs_end(64, 16449, true);
}

fn repairs_end(capacity_mib: u64, piece_bytes: usize, is_squeezed: bool) {
    let open = |files| Rig::try_open(files, &Options::default(), Tuning::USUAL, 0).unwrap();
    let fill = |rig: &mut Rig, mut end: usize| {
        while rig.has_room_for(end, 32) && (!is_squeezed || end * piece_bytes < 8 << 20) {
            rig.write_all(end..end + 32, &sized(1, piece_bytes));
            end += 32;
        }
        end
    };
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = capacity_mib << 20;
    let mut rig = open(&files);
    let count = fill(&mut rig, 0);
    rig.close();
    let blocks = |slots: Range<usize>| (0..count).filter(move |it| slots.contains(&(it % 32)));

    let later = FakeFiles::with(files.state().clone());
    let mut rig = open(&later).forgetting_its_start();
    rig.write_all(blocks(0..30), &sized(2, piece_bytes));
    rig.close();
    let names = later.state().names();
    for name in names.iter().filter(|name| name.starts_with(FILE_PREFIX)) {
        files
            .state()
            .file(name)
            .clone_from(later.state().file(name));
    }

    let mut rig = open(&files);
    assert_eq!(rig.store.record(block(0)), Err(Lost));
    let before = placement(&rig, 0);
    if is_squeezed {
        let used_bytes = files.state().used_bytes();
        files.state().capacity_bytes = used_bytes;
    }
    for slots in [0..1, 1..30] {
        for number in blocks(slots) {
            assert!(rig.has_room_for(number, 1));
            rig.write(number, &sized(2, piece_bytes));
            rig.run_until(20, |store| !store.is_congested());
        }
        write_back(&mut rig);
        fill(&mut rig, count);
    }
    assert_ne!(placement(&rig, 0), before);
    assert!(blocks(0..30).all(|number| rig.holds(number, &sized(2, piece_bytes))));
    assert!(blocks(30..32).all(|number| rig.holds(number, &sized(1, piece_bytes))));
}

/// N1166. The block is written again, and the catalog learns of that before its cell has moved. Then
/// the journal is wiped, so only the block's counter can say that its slot is outdated.
#[test]
fn no_forgotten_slot_passes_for_a_record_that_the_journal_has_lost() {
    let disk = two_cells();
    for forgotten in forgotten_files(&disk) {
        let files = FakeFiles::with(disk.clone());
        *files.state().file(CELLS) = forgotten;
        let mut rig = Rig::open(&files);
        let before = placement(&rig, 1);

        // The write-back of these older blocks brings the checkpoint.
        rig.write_all(1024..1088, &data(1));
        (0..5).for_each(|_| rig.turn(100).unwrap());
        rig.write_all([1], &data(9));
        let tail = rig.store.state.journal.tail();
        rig.run_until(10, |store| store.state.journal.tail() > tail);
        drop(rig);

        files.state().file(JOURNAL).fill(0);
        let mut rig = Rig::open(&files);
        let max_rank = rig.store.state.table.max_rank(block(1).extent);
        assert_eq!((max_rank.timestamp, placement(&rig, 1)), (9, before));
        let found = rig.store.record(block(1));
        let timestamp = found.map(|record| record.committed.version.rank.timestamp);
        assert_eq!(timestamp, Err(Lost), "the store gives a forgotten version");
    }
}

#[test]
fn rot_in_a_stamp_or_a_failed_sync_loses_no_write() {
    for rotten in [0..0, 0..1, 1..2, 0..2] {
        for (fails_sync, cuts_power) in [(false, false), (true, false), (true, true)] {
            let files = FakeFiles::with(two_cells());
            let mut rig = Rig::open(&files).forgetting_its_start();
            rig.write_all([1], &data(3));
            write_back(&mut rig);
            rig.write_all([1], &data(4));
            files.state().fails_next_sync = fails_sync;
            let result = (0..2000).try_for_each(|_| rig.turn(50));
            assert_eq!(result.is_err(), fails_sync);
            drop(rig);
            if cuts_power {
                files.state().restore_power();
            }

            // This is the highest byte of the stamp's frame.
            for page in rotten.clone() {
                files.state().file(CELLS)[page * PAGE_BYTES + 29] ^= 1;
            }
            let mut rig = Rig::open(&files);
            assert!(rig.holds(1, &data(4)));
        }
    }
}

/// Only the stamps are ahead, so no block is lost.
#[test]
fn overwrites_and_trims_end_on_a_full_store_that_has_gone_back_and_leave_no_space_behind() {
    for piece_bytes in [1089, 16449] {
        let open = |files| Rig::try_open(files, &Options::default(), Tuning::USUAL, 0).unwrap();
        let files = FakeFiles::new(0);
        files.state().capacity_bytes = 16 << 20;
        let mut rig = open(&files);
        let mut count = 0;
        while rig.has_room_for(count, 32) {
            rig.write_all(count..count + 32, &sized(1, piece_bytes));
            count += 32;
        }
        rig.close();
        let full_bytes = files.state().allocated_bytes();

        let later = FakeFiles::with(files.state().clone());
        let mut rig = open(&later).forgetting_its_start();
        rig.write_all([0], &sized(2, piece_bytes));
        rig.close();
        let names = later.state().names();
        for name in names.iter().filter(|name| name.starts_with(FILE_PREFIX)) {
            let file = later.state().file(name).clone();
            *files.state().file(name) = file;
        }

        let mut rig = open(&files);
        assert!(rig.store.state.table.must_move(CellKey::of(block(0)).0));
        rig.write_all((0..count).step_by(64), &sized(3, piece_bytes));
        rig.write_all((32..count).step_by(64), &trim(3));
        write_back(&mut rig);
        rig.rest();
        assert!(files.state().allocated_bytes() <= full_bytes);
        assert!((0..count).all(|number| match number % 64 {
            0 => rig.holds(number, &sized(3, piece_bytes)),
            32 => rig.holds(number, &trim(3)),
            _ => rig.holds(number, &sized(1, piece_bytes)),
        }));

        rig.write_all(0..count, &trim(4));
        write_back(&mut rig);
        rig.rest();
        assert_eq!(files.state().allocated_bytes(), 0);
    }
}
