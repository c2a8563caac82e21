//! N1061: an old copy of a file of cells comes back, while the journal and the catalog stay.

use std::io::ErrorKind;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::Revealed;
use stonework_protocol::storage::{Lost, Storage, Summary};

use super::fake::FakeFiles;
use super::{Rig, block, data, sized, trim};
use crate::capacity::BALLAST;
use crate::format::CellKey;
use crate::format::stamp::STAMPS_BYTES;
use crate::io::{Files, PAGE_BYTES};
use crate::options::{Options, Tuning};

const CELLS: &str = "cells-9";
/// A block of another extent, whose cell lies in another file.
const ELSEWHERE: usize = 1024;
const SUMMARY: Option<Summary> = Some(Summary {
    digest: [7; 32],
    has_holes: None,
});

/// Returns a store that has written block 1 back `writes` times, and its file from before that.
fn after(writes: u64, seed: u64) -> (FakeFiles, Rig, Vec<u8>) {
    let files = FakeFiles::new(seed);
    let mut rig = Rig::open(&files);
    rig.write_all((0..32).chain([ELSEWHERE]), &data(1));
    settle(&mut rig);
    let old = files.state().file(CELLS).clone();
    for timestamp in 3..3 + writes {
        rig.write_all([1], &data(timestamp));
        settle(&mut rig);
    }
    set_summaries(&mut rig);
    (files, rig, old)
}

fn settle(rig: &mut Rig) {
    rig.run_until(50, |store| store.is_asleep() && !store.suspects_damage());
}

fn set_summaries(rig: &mut Rig) {
    for number in [1, ELSEWHERE] {
        rig.store.set_summary(block(number).extent, SUMMARY);
    }
    rig.sync();
}

fn has_summary(rig: &Rig, number: usize) -> bool {
    rig.store.summary(block(number).extent) == SUMMARY
}

/// The member would find its summary equal to its peers', and never catch up on the block.
fn assert_no_old_version_under_the_summary(rig: &mut Rig) {
    let found = rig.store.record(block(1));
    let timestamp = found.map(|record| record.committed.version.rank.timestamp);
    assert!(
        !has_summary(rig, 1) || matches!(timestamp, Ok(3..) | Err(Lost)),
        "the store gives an old version: {timestamp:?}"
    );
}

/// The old slot fails its check too. But without the stamps only a read of it would tell the member.
fn assert_the_stamps_have_told(rig: &mut Rig) {
    assert!(!has_summary(rig, 1));
    assert_no_old_version_under_the_summary(rig);
}

fn meets_old_bytes(writes: u64, range: fn(usize) -> Range<usize>) -> Rig {
    let (files, rig, old) = after(writes, 0);
    rig.close();
    let range = range(old.len());
    files.state().file(CELLS)[range.clone()].copy_from_slice(&old[range]);
    let mut rig = Rig::open(&files);
    assert_no_old_version_under_the_summary(&mut rig);
    rig
}

#[test]
fn an_old_file_of_cells_costs_the_summaries_of_its_extents_and_nothing_else() {
    for writes in [3, 1, 2, 6] {
        let mut rig = meets_old_bytes(writes, |length| 0..length);
        assert!(rig.store.suspects_damage() && has_summary(&rig, ELSEWHERE));
        assert!(!has_summary(&rig, 1) && rig.holds(2, &data(1)));
        assert_eq!(rig.store.record(block(1)), Err(Lost));
    }
}

#[test]
fn an_old_range_of_a_file_gives_no_version_that_is_one_or_two_writes_old() {
    for writes in 1..3 {
        let mut rig = meets_old_bytes(writes, |length| STAMPS_BYTES..length);
        assert!(has_summary(&rig, 1) && rig.store.record(block(1)) == Err(Lost));
    }
}

/// N1160. The stamps are current, so only the slot's own check can tell.
#[test]
fn nor_one_that_is_three_writes_old() {
    meets_old_bytes(3, |length| STAMPS_BYTES..length);
}

/// N1160. A read does not look at the stamps.
#[test]
fn nor_a_whole_file_that_goes_back_under_a_running_store() {
    let (files, rig, old) = after(3, 0);
    rig.close();
    let mut rig = Rig::open(&files);
    *files.state().file(CELLS) = old;
    assert_no_old_version_under_the_summary(&mut rig);
}

/// N1161. The journal and the catalog go back, so the next write takes a counter that a slot has had.
/// Then the disk drops that write.
#[test]
fn nor_a_slot_of_a_write_that_the_store_has_forgotten() {
    let (files, rig, _) = after(0, 0);
    rig.close();
    let earlier = FakeFiles::with(files.state().clone());
    let mut rig = Rig::open(&files).forgetting_its_start();
    rig.write_all([1], &data(3));
    rig.close();
    let forgotten = files.state().file(CELLS).clone();
    earlier.state().file(CELLS).clone_from(&forgotten);

    let mut rig = Rig::open(&earlier);
    assert_eq!(rig.store.record(block(1)), Err(Lost));
    rig.write_all([1], &data(4));
    rig.close();
    earlier.state().file(CELLS)[STAMPS_BYTES..forgotten.len()]
        .copy_from_slice(&forgotten[STAMPS_BYTES..]);

    let found = Rig::open(&earlier).store.record(block(1));
    let timestamp = found.map(|record| record.committed.version.rank.timestamp);
    assert!(
        matches!(timestamp, Ok(4) | Err(Lost)),
        "the store gives a forgotten version: {timestamp:?}"
    );
}

/// Gives a running store each past state of its file, and reads block 1 as a server does,
/// which is without the rest of its cell.
fn assert_no_past_passes(files: &FakeFiles, past: &[Vec<u8>], current: &Revealed) {
    for (age, old) in past.iter().rev().enumerate() {
        let copy = FakeFiles::with(files.state().clone());
        let mut rig = Rig::open(&copy);
        copy.state().file(CELLS).clone_from(old);
        rig.fetch(1, 1);
        let is_lost = rig.store.record(block(1)) == Err(Lost);
        assert!(is_lost || rig.holds(1, current), "{age} states back");
    }
}

/// The cell moves several times meanwhile, and returns to its first allocation.
#[test]
fn no_number_of_writes_makes_an_old_slot_pass() {
    let (files, mut rig, old) = after(0, 0);
    let mut past = vec![old];
    for timestamp in 3..60 {
        rig.write_all([1], &data(timestamp));
        settle(&mut rig);
        assert_no_past_passes(&files, &past, &data(timestamp));
        past.push(files.state().file(CELLS).clone());
    }
    rig.close();
    let mut rig = Rig::open(&files);
    assert!(rig.holds(1, &data(59)) && (2..32).all(|number| rig.holds(number, &data(1))));
}

/// A move that a kill has undone leaves whole slots in an allocation that the next move takes again.
#[test]
fn nor_do_kills_and_writes_in_the_middle_of_a_write_back() {
    for seed in 0..4 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (files, mut rig, old) = after(0, seed);
        let mut past = vec![old];
        for timestamp in 3..120 {
            rig.write_all([1], &data(timestamp));
            let mut stop_after = random.random_range(0..12);
            while rig.store.state.memory.oldest_pin().is_some() && stop_after > 0 {
                rig.turn(50).unwrap();
                let cell = rig.store.state.memory.cell(CellKey::of(block(1)).0);
                stop_after -= u32::from(cell.is_some_and(|cell| cell.writing != 0));
            }
            if random.random_ratio(1, 3) {
                drop(rig);
                rig = Rig::open(&files);
            }
            assert!(rig.holds(1, &data(timestamp)) && rig.holds(2, &data(1)));
            if rig.store.state.memory.oldest_pin().is_none() {
                settle(&mut rig);
                assert_no_past_passes(&files, &past, &data(timestamp));
            }
            past.push(files.state().file(CELLS).clone());
            past.drain(..past.len().saturating_sub(20));
        }
    }
}

/// Block 1's counter runs out. The block changes again at each moment of the move that follows, and
/// the store is killed or loses power at each moment too.
#[test]
fn a_move_for_a_counter_loses_nothing_and_leaves_no_slot_that_passes_later() {
    let (before, rig, _) = after(12, 0);
    rig.close();
    for (turns, changes) in (0..24).flat_map(|turns| (0..14).map(move |changes| (turns, changes))) {
        let files = FakeFiles::with(before.state().clone());
        files.state().garbles = true;
        let mut rig = Rig::open(&files).forgetting_its_start();
        rig.write_all([1], &data(20));
        settle(&mut rig);
        rig.write_all([1], &data(21));
        let key = CellKey::of(block(1)).0;
        let cell = rig.store.state.table.identity(key).unwrap().cell;
        assert_eq!(cell.counters.exhausted(), 1 << 1);

        let mut past = Vec::new();
        rig.run_until(50, |store| store.state.memory.oldest_waiting().is_none());
        (0..turns).for_each(|_| rig.turn(50).unwrap());
        rig.write_all([1], &data(22));
        past.push(files.state().file(CELLS).clone());
        files.state().changes_left = changes;
        _ = (0..200).try_for_each(|_| rig.turn(50));
        drop(rig);
        if turns % 2 == 0 {
            files.state().restore_power();
        }
        files.state().changes_left = u64::MAX;
        past.push(files.state().file(CELLS).clone());

        let mut rig = Rig::open(&files);
        assert!(!rig.store.suspects_damage() && rig.holds(1, &data(22)));
        settle(&mut rig);
        assert!((2..32).all(|number| rig.holds(number, &data(1))));
        assert_no_past_passes(&files, &past, &data(22));
    }
}

/// The start has a cell of that file to write back, and the catalog may have no room at first.
#[test]
fn no_crash_after_the_start_makes_an_old_file_look_current() {
    for changes in 0..120 {
        let (files, mut rig, old) = after(3, changes);
        rig.write_all([9], &data(9));
        set_summaries(&mut rig);
        drop(rig);
        *files.state().file(CELLS) = old;
        files.state().garbles = true;

        let mut rig = Rig::open(&files);
        files.state().changes_left = changes / 2;
        _ = (0..400).try_for_each(|turn| {
            let is_refused = changes % 2 == 1 && turn < 200;
            files.state().next_write =
                is_refused.then_some(("catalog", Err(ErrorKind::StorageFull)));
            rig.turn(50)
        });
        drop(rig);
        files.state().next_write = None;
        files.state().restore_power();
        assert_the_stamps_have_told(&mut Rig::open(&files));
    }
}

#[test]
fn an_old_file_is_stamped_afresh_and_no_other_old_copy_passes_for_it() {
    let (files, mut rig, oldest) = after(3, 0);
    let newer = files.state().file(CELLS).clone();
    rig.write_all([2], &data(9));
    rig.close();
    *files.state().file(CELLS) = oldest;

    let mut rig = Rig::open(&files);
    settle(&mut rig);
    set_summaries(&mut rig);
    rig.close();
    let rig = Rig::open(&files);
    assert!(has_summary(&rig, 1) && !rig.store.suspects_damage());

    drop(rig);
    *files.state().file(CELLS) = newer;
    assert!(!has_summary(&Rig::open(&files), 1));
}

#[test]
fn an_old_file_that_comes_while_the_store_runs_stops_it_at_the_next_sync_or_scrub() {
    for scrubbing in [true, false] {
        let (files, mut rig, old) = after(3, 0);
        *files.state().file(CELLS) = old;
        if scrubbing {
            rig.store.scrub_now();
        } else {
            rig.write_all([9], &data(9));
            set_summaries(&mut rig);
        }
        assert!((0..400).any(|_| rig.turn(50).is_err()));
        drop(rig);
        assert_the_stamps_have_told(&mut Rig::open(&files));
    }
}

#[test]
fn rot_in_a_stamp_costs_no_block_and_a_scrub_repairs_it() {
    for (rotten, scrubbing) in [0..1, 1..2, 0..2]
        .into_iter()
        .flat_map(|pages| [(pages.clone(), true), (pages, false)])
    {
        let (files, mut rig, _) = after(3, 0);
        files.state().file(CELLS)[rotten.start * PAGE_BYTES..rotten.end * PAGE_BYTES].fill(0xee);
        if scrubbing {
            rig.scrub();
            settle(&mut rig);
        }
        rig.close();
        let mut rig = Rig::open(&files);
        assert!(rig.holds(1, &data(5)) && (2..32).all(|number| rig.holds(number, &data(1))));
        assert!(!scrubbing || has_summary(&rig, 1) && !rig.store.suspects_damage());
    }
}

#[test]
fn a_cell_waits_in_the_journal_while_there_is_no_room_for_its_files_stamp() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    settle(&mut rig);
    rig.write_all(0..32, &data(1));
    let used_bytes = files.state().used_bytes();
    files.state().capacity_bytes = used_bytes + 9 * PAGE_BYTES as u64;
    rig.run_until(50, |store| store.state.memory.oldest_pin().is_none());
    assert_ne!(rig.store.state.table.stamp(9), 0);
    assert!((0..32).all(|number| rig.holds(number, &data(1))));
}

/// The kill leaves one stamp unsynced, and the power cut garbles all that is.
#[test]
fn a_kill_and_then_a_power_cut_make_no_file_look_old() {
    for (first, second) in (0..8).flat_map(|first| (0..16).map(move |second| (first, second))) {
        let (files, mut rig, _) = after(1, 0);
        files.state().garbles = true;
        files.state().garbles_to_zeros = true;
        rig.write_all(0..32, &data(9));
        for changes in [first, second] {
            files.state().changes_left = changes;
            _ = (0..100).try_for_each(|_| rig.turn(50));
            drop(rig);
            files.state().changes_left = u64::MAX;
            let copy = FakeFiles::with(files.state().clone());
            copy.state().restore_power();
            assert!(!Rig::open(&copy).store.suspects_damage());
            rig = Rig::open(&files);
        }
    }
}

/// N1070. Trimmed cells move to a new file, and take all the room that is left.
#[test]
fn trims_free_space_on_a_full_file_system_though_their_file_has_no_stamp_yet() {
    let is_stuck = |&spare_pages: &usize| {
        let files = FakeFiles::new(0);
        files.state().capacity_bytes = 32 << 20;
        let mut rig = Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
        rig.write_all(0..1024, &data(1));
        rig.rest();
        let before = files.state().allocated_bytes();
        (32..1024).for_each(|number| rig.write(number, &trim(2 + number as u64 / 16)));
        rig.sync();

        files.remove(BALLAST).unwrap();
        let used_bytes = files.state().used_bytes();
        files.state().capacity_bytes = used_bytes + (spare_pages * PAGE_BYTES) as u64;
        rig.rest();
        assert!(rig.holds(7, &data(1)));
        files.state().allocated_bytes() > before / 2
    };
    let stuck: Vec<_> = (3..16).filter(is_stuck).collect();
    assert!(stuck.is_empty(), "stuck with {stuck:?} pages to spare");
}

/// N1071. The cell takes its old slots along, and the next start finds no cell in the old file.
#[test]
fn a_cell_that_leaves_an_old_file_before_a_checkpoint_gets_no_summary_back() {
    let (files, mut rig, old) = after(3, 0);
    rig.write_all([9], &sized(9, 2000));
    set_summaries(&mut rig);
    drop(rig);
    *files.state().file(CELLS) = old;

    let mut rig = Rig::open(&files);
    for _ in 0..200 {
        files.state().next_write = Some(("catalog", Err(ErrorKind::StorageFull)));
        rig.turn(50).unwrap();
    }
    assert!(rig.store.state.table.allocations().all(|it| it.pages != 9));
    files.state().changes_left = 0;
    drop(rig);
    files.state().next_write = None;
    files.state().restore_power();
    assert_the_stamps_have_told(&mut Rig::open(&files));
}

#[test]
fn a_store_with_an_old_file_starts_reads_and_deletes_on_a_full_file_system() {
    let (files, rig, old) = after(3, 0);
    rig.close();
    *files.state().file(CELLS) = old;
    files.remove(BALLAST).unwrap();
    let used_bytes = files.state().used_bytes();
    files.state().capacity_bytes = used_bytes;

    let mut rig = Rig::open(&files);
    rig.rest();
    assert_the_stamps_have_told(&mut rig);
    assert!(rig.holds(2, &data(1)));
    rig.store.remove_extent(block(1).extent);
    settle(&mut rig);
    assert_eq!(files.state().allocated_bytes(), PAGE_BYTES as u64);
}

#[test]
fn a_stamp_that_can_never_be_read_stops_nothing_and_costs_no_block() {
    for (page, reads_short) in [(0, false), (1, false), (1, true)] {
        let (files, mut rig, _) = after(1, 0);
        files.state().unreadable = Some((CELLS.into(), page));
        files.state().reads_short = reads_short;
        for timestamp in 4..13 {
            rig.write_all([1], &data(timestamp));
            settle(&mut rig);
            if timestamp % 3 == 0 {
                rig.close();
                rig = Rig::open(&files);
            }
            assert!(rig.holds(1, &data(timestamp)) && rig.holds(2, &data(1)));
        }
    }
}
