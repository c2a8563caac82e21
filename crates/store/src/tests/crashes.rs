//! Power cuts and failed writes.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::storage::{Lost, NoncurrentPiece, Sequence, Storage};
use stonework_protocol::{Revealed, Run};

use super::fake::FakeFiles;
use super::harsh::for_each_seed;
use super::{Rig, TINY, Tuning, block, data, piece, sized, trim};
use crate::Options;
use crate::format::frame::{self, FrameLink, Region};
use crate::format::stamp::STAMPS_BYTES;
use crate::format::{FrameNumber, checkpoint};
use crate::io::{Durability, Files, PAGE_BYTES};
use crate::state::State;
use crate::tests::model::{Change, Model, blocks};

/// Makes random changes until the disk fails, and returns each with its number.
fn run_until_failure(
    rig: &mut Rig,
    mut model: Model,
    random: &mut ChaCha8Rng,
) -> Vec<(Sequence, Change)> {
    let mut history = Vec::new();
    let changes_in_a_turn = [2, 10, 100][random.random_range(0..3)];
    loop {
        for _ in 0..random.random_range(0..changes_in_a_turn) {
            let change = model.step(&mut rig.store, random);
            history.push((rig.store.written(), change));
        }
        if random.random_ratio(1, 300) {
            rig.store.scrub_now();
        }
        let first = blocks()
            .nth(random.random_range(0..blocks().count()))
            .unwrap();
        rig.store.read_ahead(
            Run {
                first,
                count: random.random_range(0..300),
            },
            random.random(),
            0,
        );

        let (turns, milliseconds) = if random.random_ratio(1, 100) {
            (80, 100)
        } else {
            (1, 5)
        };
        if (0..turns).any(|_| rig.turn(milliseconds).is_err()) {
            return history;
        }
    }
}

fn is_a_prefix(
    found: &Model,
    mut model: Model,
    history: &[(Sequence, Change)],
    durable: Sequence,
) -> bool {
    let certain = history.partition_point(|(sequence, _)| *sequence < durable);
    let certain = certain + usize::from(durable > 0 && history[certain].0 == durable);
    history[..certain]
        .iter()
        .for_each(|(_, change)| model.apply(change));
    model.may_restart_as(found)
        || history[certain..].iter().any(|(_, change)| {
            model.apply(change);
            model.may_restart_as(found)
        })
}

#[test]
fn a_power_cut_at_any_point_leaves_a_prefix_with_all_that_was_durable() {
    for seed in 0..100 {
        let files = FakeFiles::new(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let options = Options {
            cache_bytes: [40 << 10, 1 << 20, 1 << 30][seed as usize % 3],
            ..Options::default()
        };
        let mut rig = Rig::try_open(&files, &options, TINY, seed).unwrap();
        let disk = rig.store.disk();
        let mut model = Model::default();
        for cut in 0..15 {
            files.state().changes_left = random.random_range(0..[10, 100, 1000][cut % 3]);
            let history = run_until_failure(&mut rig, model.clone(), &mut random);
            let durable = rig.store.durable();
            drop(rig);

            // The power fails again while the store is being opened.
            files.state().restore_power();
            files.state().changes_left = random.random_range(0..6);
            drop(Rig::try_open(&files, &options, TINY, seed));
            files.state().restore_power();

            rig = Rig::try_open(&files, &options, TINY, random.random()).unwrap();
            let found = Model::of(&mut rig.store);
            assert_eq!(rig.store.disk(), disk);
            assert!(
                is_a_prefix(&found, model, &history, durable),
                "seed {seed}, cut {cut}"
            );
            assert!(
                !rig.store.scrub_progress().running,
                "a power cut is no damage: seed {seed}, cut {cut}"
            );
            model = found;
        }
    }
}

/// A start works out afresh what is taken. An error there would fill the disk, or refuse writes for
/// which it has room.
#[test]
fn after_power_cuts_the_store_counts_the_space_that_its_files_take_and_can_free_all_of_it() {
    for seed in 0..20 {
        let files = FakeFiles::new(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::with_cache(&files, 40 << 10);
        for cut in 0..6 {
            files.state().changes_left = random.random_range(0..[100, 1000][cut % 2]);
            let model = Model::of(&mut rig.store);
            run_until_failure(&mut rig, model, &mut random);
            drop(rig);
            files.state().restore_power();
            rig = Rig::with_cache(&files, 40 << 10);

            // Every other cut comes before the store has tidied up after the last one.
            if cut % 2 == 1 {
                rig.rest();
                let State {
                    table,
                    allocator: allocations,
                    ..
                } = &rig.store.state;
                let listed_bytes: u64 = table
                    .allocations()
                    .map(|allocation| allocation.bytes() as u64)
                    .sum();
                assert_eq!(
                    allocations.used_bytes(),
                    listed_bytes,
                    "seed {seed}, cut {cut}"
                );
                assert_eq!(
                    files.state().allocated_bytes(),
                    listed_bytes,
                    "seed {seed}, cut {cut}"
                );
                assert!(
                    files.state().used_bytes() <= rig.store.usage().used_bytes,
                    "seed {seed}, cut {cut}"
                );
            }
        }

        for NoncurrentPiece { block, version, .. } in rig.store.noncurrent_pieces() {
            rig.store.remove_piece(block, &version);
        }
        let extents: BTreeSet<_> = blocks().map(|block| block.extent).collect();
        extents
            .into_iter()
            .for_each(|extent| rig.store.remove_extent(extent));
        rig.rest();
        let spilled = rig
            .store
            .state
            .table
            .spilled_bytes(block(0).extent.volume)
            .count();
        let on_disk = files.state().allocated_bytes();
        assert_eq!(
            (rig.store.usage().data_bytes, spilled, on_disk),
            (0, 0, 0),
            "seed {seed}"
        );
    }
}

/// Cuts the power again and again under a member's runs over full cells. Returns the blocks that
/// were found lost.
fn cut_under_runs(seed: u64, garbles: bool, cache_bytes: u64) -> usize {
    cut_under_runs_and(seed, garbles, cache_bytes, |_| {})
}

/// As [`cut_under_runs`], where something more happens to the files after each cut.
fn cut_under_runs_and(
    seed: u64,
    garbles: bool,
    cache_bytes: u64,
    mut after_cut: impl FnMut(&FakeFiles),
) -> usize {
    const BLOCKS: usize = 256;
    let files = FakeFiles::new(seed);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let options = Options {
        cache_bytes,
        ..Options::default()
    };
    let mut rig = Rig::try_open(&files, &options, TINY, seed).unwrap();
    rig.write_all(0..BLOCKS, &data(1));
    files.state().garbles = garbles;

    let mut versions = vec![data(1); BLOCKS];
    let mut timestamp = 1;
    let mut lost = 0;
    for _ in 0..8 {
        files.state().changes_left = random.random_range(0..400);
        let mut writes = Vec::new();
        while rig.turn(random.random_range(0..40)).is_ok() {
            let count = [1, 1, 2, 16, 70][random.random_range(0..5)];
            let first = random.random_range(0..BLOCKS - count);
            timestamp += 1;
            let new = [trim(timestamp), sized(timestamp, 1281)]
                .get(random.random_range(0..16))
                .copied()
                .unwrap_or(data(timestamp));
            for number in (first..first + count)
                .filter(|_| !rig.store.is_congested())
                .collect::<Vec<_>>()
            {
                rig.write(number, &new);
                writes.push((rig.store.written(), number, new));
            }
        }
        let durable = rig.store.durable();
        drop(rig);
        files.state().restore_power();
        after_cut(&files);
        rig = Rig::try_open(&files, &options, TINY, random.random()).unwrap();

        writes
            .iter()
            .filter(|write| write.0 <= durable)
            .for_each(|&(_, number, new)| versions[number] = new);
        for (number, version) in versions.iter_mut().enumerate() {
            match rig.store.record(block(number)) {
                Err(Lost) => {
                    lost += 1;
                    rig.write(number, version);
                }
                Ok(found) if found.committed == *version => {}
                Ok(found) => {
                    assert!(writes.iter().any(
                        |&(at, to, new)| at > durable && (to, new) == (number, found.committed)
                    ));
                    *version = found.committed;
                }
            }
            assert!(rig.holds(number, version), "seed {seed}, block {number}");
        }
        rig.sync();
    }
    lost
}

#[test]
fn a_torn_write_back_spares_the_neighbours_if_each_sector_is_old_or_new() {
    assert!((0..40).all(|seed| cut_under_runs(seed, false, 64 << 10) == 0));
}

#[test]
fn a_torn_write_back_spares_the_neighbours_that_it_took_from_the_cache() {
    assert!((0..40).all(|seed| cut_under_runs(seed, false, 1 << 30) == 0));
}

/// Threads write such cells, from pieces that may be overwritten meanwhile.
#[test]
fn cells_of_long_pieces_survive_power_cuts_and_overwrites_during_their_write_back() {
    const BLOCKS: usize = 128;
    for seed in 0..10 {
        let files = FakeFiles::new(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::with_cache(&files, 1 << 20);
        let long = |timestamp| sized(timestamp, 16_449);
        rig.write_all(0..BLOCKS, &long(1));

        files.state().changes_left = random.random_range(50..500);
        let mut writes: Vec<_> = (0..BLOCKS).map(|number| (0, number, long(1))).collect();
        for timestamp in 2.. {
            let first = random.random_range(0..=BLOCKS - 64);
            for number in (first..first + 64)
                .filter(|_| !rig.store.is_congested())
                .collect::<Vec<_>>()
            {
                rig.write(number, &long(timestamp));
                writes.push((rig.store.written(), number, long(timestamp)));
            }
            if rig.turn(5).is_err() {
                break;
            }
        }
        let durable = rig.store.durable();
        drop(rig);
        files.state().restore_power();

        let mut rig = Rig::open(&files);
        for number in 0..BLOCKS {
            let own: Vec<_> = writes.iter().filter(|write| write.1 == number).collect();
            let last_durable = own.iter().rposition(|write| write.0 <= durable).unwrap();
            assert!(
                own[last_durable..]
                    .iter()
                    .any(|write| rig.holds(number, &write.2)),
                "seed {seed}, block {number}"
            );
        }
    }
}

#[test]
fn a_garbled_sector_whose_saved_page_has_rotted_loses_neighbours_and_says_so() {
    let rot = |files: &FakeFiles| {
        let mut state = files.state();
        let pages = state.file("double-write").chunks_mut(PAGE_BYTES);
        pages.for_each(|page| page[PAGE_BYTES - 1] ^= 1);
    };
    let lost = (0..10).map(|seed| cut_under_runs_and(seed, true, 64 << 10, rot));
    assert!(lost.sum::<usize>() > 0);
}

/// L27: a write in place rewrites its neighbours, which the journal no longer holds.
#[test]
fn a_disk_that_garbles_a_torn_sector_loses_no_acknowledged_block() {
    let lost: usize = (0..10)
        .map(|seed| cut_under_runs(seed, true, 64 << 10))
        .sum();
    assert!(lost == 0, "{lost} acknowledged blocks are lost");
}

#[test]
fn nor_does_it_lose_one_that_came_from_the_cache() {
    assert!((0..10).all(|seed| cut_under_runs(seed, true, 1 << 30) == 0));
}

#[test]
fn nor_if_the_power_fails_again_while_the_saved_pages_are_put_back() {
    for seed in 0..10 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let cut_starts = |files: &FakeFiles| {
            for _ in 0..4 {
                files.state().changes_left = random.random_range(0..30);
                drop(Rig::try_open(files, &Options::default(), TINY, 0));
                files.state().restore_power();
            }
        };
        assert_eq!(cut_under_runs_and(seed, true, 64 << 10, cut_starts), 0);
    }
}

/// The file system refuses a write in place halfway, and the next batch is ready at once.
#[test]
fn nor_if_the_write_that_garbles_it_was_refused_halfway() {
    const CELLS: usize = 4;
    for seed in 0..200 {
        let files = FakeFiles::new(seed);
        let mut rig = Rig::try_open(&files, &Options::default(), TINY, seed).unwrap();
        rig.write_all(0..CELLS * 32, &data(1));
        (0..400).for_each(|_| rig.turn(10).unwrap());
        files.state().refuses_halfway = true;
        files.state().garbles = true;

        for cell in 0..CELLS {
            rig.write_all([cell * 32], &data(2));
            (0..25).for_each(|_| rig.turn(10).unwrap());
        }
        files.state().changes_left = seed % 20;
        (0..400).try_for_each(|_| rig.turn(10)).ok();
        drop(rig);
        files.state().restore_power();

        let mut rig = Rig::open(&files);
        let expected = |number| data(if number % 32 == 0 { 2 } else { 1 });
        let is_whole = (0..CELLS * 32).all(|number| rig.holds(number, &expected(number)));
        assert!(is_whole, "seed {seed}");
    }
}

/// N521: with one batch for each sync, the journal outruns the write-back.
#[test]
fn hundreds_of_pages_are_saved_with_one_write_and_all_are_put_back() {
    const CELLS: usize = 200;
    for seed in 0..4 {
        let files = FakeFiles::new(seed);
        let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, seed).unwrap();
        rig.write_all(0..CELLS * 32, &data(1));
        rig.rest();
        files.state().file("double-write").fill(0);
        files.state().garbles = true;

        (0..CELLS).for_each(|cell| rig.write(cell * 32, &data(2)));
        rig.sync();
        let count_saved = || {
            let mut state = files.state();
            let pages = state.file("double-write").chunks(PAGE_BYTES);
            pages.filter(|page| *page != [0; PAGE_BYTES]).count()
        };
        rig.run_until(50, |_| count_saved() > 0);
        assert!(count_saved() > CELLS / 2, "{}", count_saved());

        files.state().changes_left = CELLS as u64 - 10;
        while rig.turn(1).is_ok() {}
        drop(rig);
        files.state().restore_power();
        let mut rig = Rig::open(&files);
        let expected = |number| data(if number % 32 == 0 { 2 } else { 1 });
        assert!((0..CELLS * 32).all(|number| rig.holds(number, &expected(number))));
    }
}

/// The file is as it was after any of the earlier writes.
#[test]
fn an_outdated_saved_page_is_put_back_neither_over_a_later_write_nor_over_another_cell() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all(0..32, &data(1));
    rig.rest();

    let mut expected = vec![data(1); 64];
    let mut outdated = Vec::new();
    let mut write = |rig: &mut Rig, numbers: Range<usize>, new: Revealed| {
        rig.write_all(numbers.clone(), &new);
        expected[numbers].fill(new);

        // A store that is never quiet for long takes no checkpoint, so the frames stay in the journal.
        (0..100).for_each(|_| rig.turn(10).unwrap());
        rig.store.set_metadata(b"notice", None);
        rig.run_until(10, |store| store.state.memory.journaled_bytes() == 0);

        // Block 1 is in the journal, so only its neighbours can show that its pages are outdated.
        rig.write_all([1], &expected[1]);
        outdated.push(files.state().file("double-write").clone());

        for old in &outdated {
            let copy = FakeFiles::with(files.state().clone());
            copy.state().file("double-write").clone_from(old);
            let mut restarted = Rig::open(&copy);
            let written = (0..64).filter(|&number| number < 32 || expected[number] != data(1));
            assert!(
                written
                    .into_iter()
                    .all(|number| restarted.holds(number, &expected[number]))
            );
        }
    };

    write(&mut rig, 1..2, data(2));
    (3..6).for_each(|timestamp| write(&mut rig, 0..1, data(timestamp)));
    write(&mut rig, 31..32, sized(6, 1281));
    write(&mut rig, 32..64, data(7));
}

/// Writes the blocks, and waits until their slots have them. The store is never quiet for so long
/// that it takes a checkpoint, so the frames stay in the journal.
fn write_back(rig: &mut Rig, numbers: Range<usize>, new: &Revealed) {
    rig.write_all(numbers, new);
    (0..100).for_each(|_| rig.turn(10).unwrap());
    rig.store.set_metadata(b"notice", None);
    rig.run_until(10, |store| store.state.memory.journaled_bytes() == 0);
}

/// Each trim moves the cell. The neighbours have no new record, so only the placement tells.
#[test]
fn nor_over_a_cell_that_has_left_its_allocation_and_come_back() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all(0..32, &data(1));
    rig.rest();
    let allocations = |rig: &Rig| rig.store.state.table.allocations().collect::<Vec<_>>();
    let before = allocations(&rig);
    write_back(&mut rig, 1..2, &data(2));
    let outdated = files.state().file("double-write").clone();
    (3..5).for_each(|timestamp| write_back(&mut rig, 31..32, &trim(timestamp)));
    assert_eq!(allocations(&rig), before);

    rig.write_all([1], &data(5));
    drop(rig);
    *files.state().file("double-write") = outdated;
    let mut rig = Rig::open(&files);
    assert!(rig.holds(1, &data(5)) && rig.holds(0, &data(1)) && rig.holds(2, &data(1)));
}

/// Pages are saved, and the journal loses some frames from before then. `keep_pages` makes the next
/// start leave the pages in their file, and later writes get the numbers of the lost frames.
fn outlives_lost_frames(lost: Range<usize>, keep_pages: impl Fn(&FakeFiles) -> Rig) {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all(0..32, &data(1));
    rig.rest();
    let first = rig.store.state.journal.end();
    for _ in 0..20 {
        rig.store.set_metadata(b"notice", None);
        rig.sync();
    }
    write_back(&mut rig, 1..2, &data(2));
    drop(rig);

    for page in files.state().file("journal").chunks_mut(PAGE_BYTES) {
        let number = frame::Header::parse(page).and_then(|it| it.number.checked_sub(first));
        if number.is_some_and(|number| lost.contains(&(number as usize))) {
            page.fill(0);
        }
    }
    let mut rig = keep_pages(&files).forgetting_its_start();

    // A write of the whole cell saves no page.
    (3..6).for_each(|timestamp| write_back(&mut rig, 0..32, &data(timestamp)));

    // Block 1 is in the journal, so only its neighbours can show that its pages are outdated.
    rig.write_all([1], &data(5));
    drop(rig);
    let mut rig = Rig::open(&files);
    for number in 0..32 {
        let found = rig.store.record(block(number));
        let timestamp = found.map(|record| record.committed.version.rank.timestamp);
        assert_eq!(timestamp, Ok(5), "block {number}");
    }
}

/// N850: a file system that copies on write has no room to erase the pages.
#[test]
fn a_saved_page_that_a_start_could_not_erase_is_not_put_back_over_later_writes() {
    for lost in [1..4, 1..100] {
        outlives_lost_frames(lost, |files| {
            files.state().next_write = Some(("double-write", Err(ErrorKind::StorageFull)));
            Rig::try_open(files, &Options::default(), Tuning::USUAL, 0).unwrap()
        });
    }
}

#[test]
fn nor_one_that_a_start_could_not_read() {
    outlives_lost_frames(1..4, |files| {
        files.state().unreadable = Some(("double-write".into(), 0));
        let rig = Rig::try_open(files, &Options::default(), Tuning::USUAL, 0).unwrap();
        files.state().unreadable = None;
        rig
    });
}

#[test]
fn nor_one_that_comes_back_with_an_old_copy_of_its_file() {
    outlives_lost_frames(1..4, |files| {
        let old = files.state().file("double-write").clone();
        let rig = Rig::try_open(files, &Options::default(), Tuning::USUAL, 0).unwrap();
        *files.state().file("double-write") = old;
        rig
    });
}

/// N940: the journal loses every frame of a boot, so that its number is used again too. The frame
/// that the page follows then comes again, under the same number, after other writes.
#[test]
fn nor_one_whose_frame_comes_again_in_another_history() {
    let files = FakeFiles::new(0);
    let open = || Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    let mut rig = open();
    rig.write_all(0..32, &data(1));
    rig.rest();
    drop(rig);
    let journal = files.state().file("journal").clone();

    let notices = |rig: &mut Rig| {
        for _ in 0..20 {
            rig.store.set_metadata(b"notice", None);
            rig.sync();
        }
    };
    let mut rig = open().forgetting_its_start();
    notices(&mut rig);
    write_back(&mut rig, 1..2, &data(2));
    drop(rig);

    *files.state().file("journal") = journal;
    files.state().next_write = Some(("double-write", Err(ErrorKind::StorageFull)));
    let mut rig = open().forgetting_its_start();
    (3..6).for_each(|timestamp| write_back(&mut rig, 0..32, &data(timestamp)));
    notices(&mut rig);
    rig.write_all([1], &data(5));
    drop(rig);

    let mut rig = open();
    for number in 0..32 {
        let found = rig.store.record(block(number));
        let timestamp = found.map(|record| record.committed.version.rank.timestamp);
        assert_eq!(timestamp, Ok(5), "block {number}");
    }
}

/// The journal loses frames from after a page was saved, with the records that outdate that page. The
/// frame that the page follows is still there, so its mark does not tell.
#[test]
fn nor_one_that_only_the_frames_in_a_gap_had_outdated() {
    let before = FakeFiles::new(0);
    let mut rig = Rig::try_open(&before, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all(0..32, &data(1));
    rig.rest();
    let first = rig.store.state.journal.end();
    write_back(&mut rig, 1..2, &data(2));
    write_back(&mut rig, 0..32, &data(3));
    let end = rig.store.state.journal.end();
    for _ in 0..4 {
        rig.store.set_metadata(b"notice", None);
        rig.sync();
    }
    drop(rig);

    for lost in first..end {
        let files = FakeFiles::with(before.state().clone());
        lose_frames(&files, lost..lost + 3);
        let mut rig = Rig::open(&files);
        assert!(rig.store.suspects_damage());
        assert!(!rig.holds(0, &data(1)), "an overwritten version is back");
    }
}

fn lose_frames(files: &FakeFiles, lost: Range<FrameNumber>) {
    for page in files.state().file("journal").chunks_mut(PAGE_BYTES) {
        if frame::Header::parse(page).is_some_and(|it| lost.contains(&it.number)) {
            page.fill(0);
        }
    }
}

/// N851: the start that meets the refusal may fail, but must not give the saved pages up.
#[test]
fn a_garbled_page_is_mended_though_a_start_finds_no_room_to_put_it_back() {
    let refused_start = |files: &FakeFiles| {
        files.state().next_write = Some(("cells", Err(ErrorKind::StorageFull)));
        drop(Rig::try_open(files, &Options::default(), TINY, 0));
        files.state().next_write = None;
    };
    let lost = (0..20).map(|seed| cut_under_runs_and(seed, true, 64 << 10, refused_start));
    assert_eq!(lost.sum::<usize>(), 0);
}

#[test]
fn so_is_one_that_is_garbled_to_zeros() {
    let refused_start = |files: &FakeFiles| {
        files.state().next_write = Some(("cells", Err(ErrorKind::StorageFull)));
        drop(Rig::try_open(files, &Options::default(), TINY, 0));
        files.state().next_write = None;
        files.state().garbles_to_zeros = true;
    };
    let lost = (0..20).map(|seed| cut_under_runs_and(seed, true, 64 << 10, refused_start));
    assert_eq!(lost.sum::<usize>(), 0);
}

/// A start during which one page of the double-write file cannot be read.
fn start_without_page(files: &FakeFiles, page: usize) -> std::io::Result<Rig> {
    files.state().unreadable = Some(("double-write".into(), page));
    let started = Rig::try_open(files, &Options::default(), TINY, 0);
    files.state().unreadable = None;
    started
}

/// N1280: the start that meets the error may fail, but must not give the saved pages up. Page 0 is a
/// batch's header.
#[test]
fn a_garbled_page_is_mended_though_a_start_cannot_read_its_saved_copy() {
    let lost = [0, 1, 2].map(|page| {
        let start = |files: &FakeFiles| drop(start_without_page(files, page));
        let lost = (0..20).map(|seed| cut_under_runs_and(seed, true, 64 << 10, start));
        lost.sum::<usize>()
    });
    assert_eq!(lost, [0; 3]);
}

#[test]
fn a_start_need_not_read_a_saved_page_that_is_not_garbled() {
    for page in 0..3 {
        let start = |files: &FakeFiles| drop(start_without_page(files, page).unwrap());
        assert!((0..20).all(|seed| cut_under_runs_and(seed, false, 64 << 10, start) == 0));
    }
}

/// The price of N1280's fix.
#[test]
#[should_panic(expected = "the store does not start")]
fn a_store_with_a_garbled_page_starts_though_its_saved_copy_is_unreadable() {
    let start = |files: &FakeFiles| {
        if let Err(error) = start_without_page(files, 0) {
            assert!(error.to_string().contains("may mend acknowledged writes"));
            panic!("the store does not start");
        }
    };
    (0..20).for_each(|seed| _ = cut_under_runs_and(seed, true, 64 << 10, start));
}

/// The same price without a power cut. The bad page has never been used, and no write in place has
/// begun, but a start can tell neither.
#[test]
#[should_panic(expected = "the store does not start")]
fn so_does_one_with_a_rotten_slot_beside_a_block_in_its_journal() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..32, &data(1));
    rig.rest();
    rig.write_all([1], &data(2));
    drop(rig);

    files.state().file("cells-9")[STAMPS_BYTES] ^= 1;
    let last_page = files.state().file("double-write").len() / PAGE_BYTES - 1;
    if let Err(error) = start_without_page(&files, last_page) {
        assert!(error.to_string().contains("may mend acknowledged writes"));
        panic!("the store does not start");
    }
}

/// After a clean stop no slot is dirty, so nothing in the file is needed.
#[test]
fn a_store_that_was_closed_starts_with_rotten_slots_and_an_unreadable_saved_page() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..32, &data(1));
    rig.rest();
    rig.write_all([1], &data(2));
    rig.close();

    files.state().file("cells-9")[STAMPS_BYTES] ^= 1;
    let mut rig = start_without_page(&files, 0).unwrap();
    rig.scrub();
    assert_eq!(rig.damaged_blocks(), BTreeSet::from([0]));
}

/// A start that gets by without a page may write over the file, so all must be whole by then.
#[test]
fn no_block_is_lost_if_the_start_that_misses_a_page_goes_on_until_the_next_power_cut() {
    for_each_seed(0..10, |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let start = |files: &FakeFiles| {
            files.state().garbles_to_zeros = random.random_ratio(1, 4);
            if let Ok(mut rig) = start_without_page(files, random.random_range(0..8)) {
                files.state().changes_left = random.random_range(0..60);
                (0..200).try_for_each(|_| rig.turn(10)).ok();
            }
            files.state().restore_power();
        };
        assert_eq!(cut_under_runs_and(seed, true, 64 << 10, start), 0);
    });
}

/// After a gap no saved page counts, so one that cannot be read is no reason to wait.
#[test]
fn a_store_with_a_gap_starts_with_a_rotten_slot_and_an_unreadable_saved_page() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all(0..32, &data(1));
    rig.rest();
    rig.write_all([1], &data(2));
    let first = rig.store.state.journal.end();
    for _ in 0..6 {
        rig.store.set_metadata(b"notice", None);
        rig.sync();
    }
    drop(rig);

    lose_frames(&files, first + 1..first + 4);
    files.state().file("cells-9")[STAMPS_BYTES] ^= 1;
    let mut rig = start_without_page(&files, 0).unwrap();
    assert!(rig.store.suspects_damage() && rig.holds(1, &data(2)));
}

/// A start runs the counters of its replayed records out, and a new catalog
/// saves them at once. The next start must still tell a garbled neighbour from a good one.
#[test]
fn saved_counters_that_a_start_has_run_out_hide_no_garbled_page_and_feign_none() {
    for_each_seed(0..20, |seed| {
        let garbles = seed % 2 == 0;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let starts = |files: &FakeFiles| {
            let mut rig = Rig::try_open(files, &Options::default(), TINY, random.random()).unwrap();
            rig.store.catalog.renew();
            files.state().changes_left = random.random_range(0..60);
            (0..100).try_for_each(|_| rig.turn(1)).ok();
            drop(rig);
            files.state().restore_power();
            let started = start_without_page(files, random.random_range(0..3));
            assert!(garbles || started.is_ok());
        };
        assert_eq!(cut_under_runs_and(seed, garbles, 64 << 10, starts), 0);
    });
}

/// The error's hint is the way out if the page never becomes readable.
#[test]
fn a_store_that_cannot_read_a_saved_page_starts_once_the_file_is_removed() {
    let mut refusals = 0;
    let mut start = |files: &FakeFiles| {
        if let Err(error) = start_without_page(files, 0) {
            assert!(error.to_string().contains("remove the file `double-write`"));
            files.remove("double-write").unwrap();
            refusals += 1;
        }
    };
    (0..20).for_each(|seed| _ = cut_under_runs_and(seed, true, 64 << 10, &mut start));
    assert!(refusals > 0);
}

/// The price of N851's fix.
#[test]
#[should_panic(expected = "the store does not start")]
fn a_store_with_a_garbled_page_starts_without_room_to_mend_it() {
    let refused_start = |files: &FakeFiles| {
        files.state().next_write = Some(("cells", Err(ErrorKind::StorageFull)));
        if let Err(error) = Rig::try_open(files, &Options::default(), TINY, 0) {
            assert_eq!(error.kind(), ErrorKind::StorageFull);
            panic!("the store does not start");
        }
        files.state().next_write = None;
    };
    (0..20).for_each(|seed| _ = cut_under_runs_and(seed, true, 64 << 10, refused_start));
}

/// A stuck store has punched a deleted volume's cells, and the power fails before that is in the
/// journal. Only a store that starts can delete more.
#[test]
fn a_start_needs_no_room_to_put_a_page_back_into_a_hole() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    rig.write_all(0..32, &data(1));
    rig.rest();
    write_back(&mut rig, 1..2, &data(2));
    drop(rig);

    let names = files.state().names();
    for name in names.iter().filter(|name| name.starts_with("cells")) {
        let file = files.open(name, Durability::OnSync).unwrap();
        file.punch(0, file.length().unwrap()).unwrap();
    }
    files.state().next_write = Some(("cells", Err(ErrorKind::StorageFull)));
    Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    assert!(files.state().next_write.is_none());
}

#[test]
fn a_start_needs_no_room_to_put_back_a_page_that_is_not_garbled() {
    let refused_start = |files: &FakeFiles| {
        files.state().next_write = Some(("cells", Err(ErrorKind::StorageFull)));
        Rig::try_open(files, &Options::default(), TINY, 0).unwrap();
        files.state().next_write = None;
    };
    assert!((0..20).all(|seed| cut_under_runs_and(seed, false, 64 << 10, refused_start) == 0));
}

/// Each start meets another fault of the double-write file. None of them comes with a garbled page.
#[test]
fn no_fault_of_the_double_write_file_alone_loses_a_block() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut copies = Vec::new();
        let harm = |files: &FakeFiles| {
            let mut state = files.state();
            let file = state.file("double-write");
            copies.push(file.clone());
            let old = &copies[random.random_range(0..copies.len())];
            match random.random_range(0..5) {
                0 => file.clone_from(old),
                1 => (file.chunks_mut(512).zip(old.chunks(512)))
                    .filter(|_| random.random())
                    .for_each(|(sector, old)| sector.copy_from_slice(old)),
                2 => file.chunks_mut(16 << 10).for_each(|it| it[7000] ^= 1),
                3 => file.rotate_left(PAGE_BYTES),
                _ => state.next_write = Some(("double-write", Err(ErrorKind::StorageFull))),
            }
        };
        assert_eq!(cut_under_runs_and(seed, false, 64 << 10, harm), 0);
    }
}

#[test]
fn a_failed_write_or_sync_stops_the_store_though_the_disk_works_again() {
    for failing in ["journal", "cells", "double-write", "catalog", "sync"] {
        let files = FakeFiles::new(0);
        let mut rig = Rig::open(&files);
        rig.write_all(0..2, &data(1));
        rig.rest();

        match failing {
            "sync" => files.state().fails_next_sync = true,
            file => files.state().next_write = Some((file, Err(ErrorKind::Other))),
        }
        rig.write(0, &data(2));
        assert!((0..1000).any(|_| rig.turn(10).is_err()), "{failing}");
        let durable = rig.store.durable();
        rig.write(0, &data(3));
        rig.store.flush();
        assert!((0..100).all(|_| rig.turn(100).is_err()) && rig.store.drain().is_err());
        assert_eq!(rig.store.durable(), durable);

        drop(rig);
        files.state().restore_power();
        assert!(
            Rig::open(&files).holds(0, &data(if failing == "journal" { 1 } else { 2 })),
            "{failing}"
        );
    }
}

#[test]
fn a_tenants_bytes_do_not_pass_for_a_frame_or_a_checkpoint() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write(0, &data(1));
    rig.close();

    // A tenant can put any bytes at the start of a page, and knows all but the store's nonce.
    let mut rig = Rig::open(&files);
    let last = *rig.store.catalog.last();
    let disk = rig.store.disk();
    let nonce = last.nonce ^ 1;
    let forgery = checkpoint::Header {
        nonce,
        number: last.number + 1,
        tail: 1 << 40,
        head: 1 << 40,
        ..last
    }
    .encode(&[]);
    rig.write(1, &data(2));
    rig.sync();
    drop(rig);

    let mut state = files.state();
    for name in state
        .names()
        .iter()
        .filter(|name| name.starts_with("catalog"))
    {
        state.file(name).extend(&forgery[..]);
    }
    let journal = state.file("journal");
    let region = Region {
        offset: journal.len() as u64,
        length: PAGE_BYTES as u32,
    };
    let header = frame::Header {
        nonce,
        number: last.head,
        link: FrameLink {
            boot: 99,
            region,
            ring_head: 0,
            mark: last.link.mark,
        },
        entries: Default::default(),
        previous_boot: last.link.boot,
        previous_region: last.link.region,
        previous_mark: last.link.mark,
        previous_entries: Default::default(),
    };
    journal.resize(region.end() as usize, 0);
    header.write(&mut journal[region.offset as usize..]);
    drop(state);

    let mut rig = Rig::open(&files);
    assert!(rig.store.disk() == disk && rig.holds(0, &data(1)) && rig.holds(1, &data(2)));
}

#[test]
fn a_run_takes_short_entries_and_is_replayed_whole() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(
        &files,
        &Options::default(),
        Tuning {
            min_ring_bytes: 4 << 20,
            ..TINY
        },
        0,
    )
    .unwrap();
    (900..1100).for_each(|number| rig.prepare(number, &data(1)));
    (900..1100).for_each(|number| rig.store.set_record(block(number), &data(1)));
    rig.sync();
    assert!(rig.store.usage().written_bytes < 200 * 1200);

    drop(rig);
    let mut rig = Rig::open(&files);
    assert!((900..1100).all(|number| rig.holds(number, &data(1))));
}

#[test]
fn a_removed_piece_does_not_come_back_as_a_committed_one() {
    let files = FakeFiles::new(0);
    let new = data(1);
    let mut rig = Rig::open(&files);
    rig.store
        .put_piece(block(0), &new.version, piece(0, &new.version).into());
    rig.store.remove_piece(block(0), &new.version);
    rig.store.set_record(block(0), &new);
    rig.sync();
    drop(rig);
    assert!(!Rig::open(&files).store.record(block(0)).unwrap().held);
}

#[test]
fn a_store_that_was_killed_keeps_its_data_through_a_later_power_cut() {
    for seed in 0..30 {
        let files = FakeFiles::new(seed);
        let mut rig = Rig::with_cache(&files, 64 << 10);
        rig.write_all(0..300 + seed as usize * 7, &data(1));
        drop(rig);

        let mut rig = Rig::with_cache(&files, 64 << 10);
        rig.write_all(1024..1024 + seed as usize * 7, &data(2));
        drop(rig);
        files.state().restore_power();
        let mut rig = Rig::open(&files);
        assert!(
            (0..300 + seed as usize * 7).all(|number| rig.holds(number, &data(1))),
            "seed {seed}"
        );
    }
}
