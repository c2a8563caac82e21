//! Each kind of rot in each file, while the store runs and while it is stopped.

use std::collections::BTreeSet;
use std::ops::Bound::Unbounded;
use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::BlockId;
use stonework_protocol::Revealed;
use stonework_protocol::storage::{Damage, Lost, Storage, Summary};

use super::fake::FakeFiles;
use super::{Rig, SLOT_BYTES, TINY, Tuning, block, data, trim};
use crate::Options;
use crate::format::frame::Header;
use crate::format::stamp::STAMPS_BYTES;
use crate::io::{Files, PAGE_BYTES};
use crate::parse_disk_records;
use crate::tests::model::extent;
use crate::tests::model::metadata;

const BLOCKS: usize = 300;
const CELLS: &str = "cells-9";
const CELL_BYTES: usize = 32 * SLOT_BYTES;

#[derive(Clone, Copy, Debug)]
enum Rot {
    FlippedBit,
    ZeroedPage,
    UnreadablePage,
    ZeroedFile,
    Truncated,
    Deleted,
}

impl Rot {
    const ALL: [Self; 6] = [
        Self::FlippedBit,
        Self::ZeroedPage,
        Self::UnreadablePage,
        Self::ZeroedFile,
        Self::Truncated,
        Self::Deleted,
    ];

    fn strike(self, files: &FakeFiles, name: &str, random: &mut ChaCha8Rng) {
        let length = files.state().file(name).len();
        let at = random.random_range(0..length.max(1));
        let page = at / PAGE_BYTES;
        match self {
            Self::Deleted => files.remove(name).unwrap(),
            _ if length == 0 => {}
            Self::FlippedBit => files.state().file(name)[at] ^= 4,
            Self::ZeroedPage => files.state().file(name)
                [page * PAGE_BYTES..length.min((page + 1) * PAGE_BYTES)]
                .fill(0),
            Self::UnreadablePage => files.state().unreadable = Some((name.into(), page)),
            Self::ZeroedFile => files.state().file(name).fill(0),
            Self::Truncated => files.state().file(name).truncate(at),
        }
    }

    /// The most blocks that it may cost in that file.
    fn reach(self, name: &str) -> usize {
        match self {
            _ if !name.starts_with("cells") => 0,
            Self::FlippedBit => 1,
            Self::ZeroedPage | Self::UnreadablePage => 5,
            _ => BLOCKS,
        }
    }
}

fn latest(number: usize) -> Revealed {
    data(if number.is_multiple_of(3) { 2000 } else { 1000 } + number as u64)
}

/// A closed store whose cells have been written whole and in place.
fn filled() -> FakeFiles {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.store.set_metadata(b"key", Some(b"value"));
    for number in 0..BLOCKS {
        rig.write(number, &data(1000 + number as u64));
        rig.sync();
    }
    rig.rest();
    (0..BLOCKS)
        .step_by(3)
        .for_each(|number| rig.write(number, &latest(number)));
    rig.close();
    files
}

fn catalogs(files: &FakeFiles) -> Vec<String> {
    files
        .state()
        .names()
        .into_iter()
        .filter(|name| name.starts_with("catalog"))
        .collect()
}

/// Each block is either right or plainly lost. Returns those that are lost.
fn missing_blocks(rig: &mut Rig) -> BTreeSet<usize> {
    let is_missing = |&number: &usize| match rig.store.record(block(number)) {
        Err(Lost) => true,
        Ok(record) => {
            assert_eq!(record.committed, latest(number));
            !rig.has_piece(number, &record.committed.version)
        }
    };
    (0..BLOCKS).filter(is_missing).collect()
}

#[test]
fn all_rot_is_found_by_a_scrub_or_a_read_and_costs_only_what_it_touched() {
    let original = filled().state().clone();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut total_missing = 0;
    for name in original.names() {
        for (rot, running, scrubbing) in Rot::ALL
            .into_iter()
            .flat_map(|rot| [(rot, true, true), (rot, false, true), (rot, false, false)])
        {
            let files = FakeFiles::with(original.clone());
            let case = format!("{rot:?} {name} {running} {scrubbing}");
            let mut rig = Rig::open(&files).forgetting_its_start();
            let disk = rig.store.disk();
            assert!(missing_blocks(&mut rig).is_empty());
            rot.strike(&files, &name, &mut random);
            if !running {
                drop(rig);
                rig = Rig::open(&files);
            }
            if scrubbing {
                rig.scrub();
            } else {
                missing_blocks(&mut rig);
            }
            let reported = rig.damaged_blocks();
            assert_eq!(missing_blocks(&mut rig), reported, "{case}");
            assert!(reported.len() <= rot.reach(&name), "{case}");
            total_missing += reported.len();

            files.state().unreadable = None;
            reported
                .iter()
                .for_each(|&number| rig.write(number, &latest(number)));
            rig.close();
            let mut rig = Rig::open(&files);
            assert!(missing_blocks(&mut rig).is_empty(), "{case}");
            assert_eq!(
                (rig.store.disk(), metadata(&mut rig.store)),
                (disk, vec![(b"key".to_vec(), b"value".to_vec())])
            );
        }
    }
    assert!(total_missing > BLOCKS);
}

#[test]
fn a_store_whose_file_is_cut_short_suspects_damage_until_it_has_reported_every_loss() {
    let files = filled();
    let summary = Some(Summary {
        digest: [1; 32],
        has_holes: Some(false),
    });
    let mut rig = Rig::open(&files);
    assert!(!rig.store.suspects_damage());
    rig.store.set_summary(extent(0), summary);
    rig.close();
    files
        .state()
        .file(CELLS)
        .truncate(STAMPS_BYTES + CELL_BYTES);

    // Nothing else tells the member that the extent is not as it was.
    let mut rig = Rig::open(&files);
    assert_eq!(
        (rig.store.summary(extent(0)), rig.store.poll_damage()),
        (summary, None)
    );
    assert!(rig.store.suspects_damage());

    rig.run_until(0, |store| !store.suspects_damage());
    let reported = rig.damaged_blocks();
    assert!(!reported.is_empty() && reported == missing_blocks(&mut rig));
}

/// N1210. Each loss costs the member an incarnation, so it is not in sync while they keep coming.
#[test]
fn a_running_store_that_keeps_finding_losses_looks_for_the_rest_at_once() {
    let files = filled();
    let mut rig = Rig::open(&files);
    files
        .state()
        .file(CELLS)
        .truncate(STAMPS_BYTES + CELL_BYTES);

    // A guest reads one block a second, and the member repairs what the store reports.
    let mut reported = BTreeSet::new();
    let mut seconds_with_losses = 0;
    for number in 0..BLOCKS {
        rig.fetch(number, 1);
        (0..100).for_each(|_| rig.turn(10).unwrap());
        let lost = rig.damaged_blocks();
        seconds_with_losses += usize::from(!lost.is_empty());
        for number in lost {
            assert!(reported.insert(number), "{number} was lost twice");
            rig.write(number, &latest(number));
            rig.sync();
        }
    }
    assert!(seconds_with_losses <= 12, "the losses keep coming");
    assert!(reported.len() > BLOCKS / 2 && missing_blocks(&mut rig).is_empty());
    assert_eq!(rig.store.scrub_progress().passes, 1);
}

#[test]
fn one_bad_page_starts_no_scrub() {
    let files = filled();
    let mut rig = Rig::open(&files);
    files.state().file(CELLS)[STAMPS_BYTES + PAGE_BYTES..][..PAGE_BYTES].fill(0);
    (0..BLOCKS).for_each(|number| _ = rig.fetch(number, 1));
    rig.rest();

    assert!(!rig.damaged_blocks().is_empty());
    let progress = rig.store.scrub_progress();
    assert!(!progress.running && progress.passes == 0);
}

/// A store with nothing in its cache, eight extents of data, and a spilled piece of block 8000.
fn cold_with_spilled_piece(files: &FakeFiles) -> Rig {
    let mut rig = Rig::open(files);
    rig.write_all(0..8192, &data(1));
    rig.prepare(8000, &data(2));
    rig.close();
    let mut rig = Rig::open(files);
    rig.rest();
    rig
}

/// N1211. A pass would take all that it read meanwhile for lost, and remove the spilled pieces.
#[test]
fn a_disk_that_fails_all_reads_for_a_moment_loses_only_what_was_asked_for() {
    let files = FakeFiles::new(0);
    let mut rig = cold_with_spilled_piece(&files);
    files.state().fails_all_reads = true;
    (0..20).for_each(|cell| _ = rig.fetch(cell * 32, 1));
    (0..500).for_each(|_| rig.turn(1).unwrap());
    files.state().fails_all_reads = false;
    rig.rest();

    assert_eq!(rig.damaged_blocks().len(), 20);
    assert!(rig.has_piece(8000, &data(2).version));
}

/// N1240. The reads fail for five minutes, from each point of the pass on.
#[test]
fn a_scrub_during_which_all_reads_fail_for_a_while_loses_nothing() {
    let files = FakeFiles::new(0);
    let mut rig = cold_with_spilled_piece(&files);
    for turns in 0.. {
        let passes = rig.store.scrub_now();
        (0..turns).for_each(|_| rig.turn(0).unwrap());
        if rig.store.scrub_progress().passes == passes {
            break;
        }
        files.state().fails_all_reads = true;
        (0..1200).for_each(|_| rig.turn(250).unwrap());
        files.state().fails_all_reads = false;
        rig.run_until(10, |store| store.scrub_progress().passes == passes);

        assert_eq!(rig.damaged_blocks().len(), 0);
        assert!(rig.has_piece(8000, &data(2).version));
    }
}

/// N1240.
#[test]
fn a_read_error_that_passes_costs_a_scrub_nothing_and_one_that_stays_costs_its_page() {
    for (name, lost) in [(CELLS, 4), ("cells-1", 1)] {
        for (turns, cost) in [(300, 0), (1000, lost)] {
            let files = FakeFiles::new(0);
            let mut rig = cold_with_spilled_piece(&files);
            files.state().unreadable = Some((name.into(), STAMPS_BYTES / PAGE_BYTES));
            rig.store.scrub_now();
            (0..turns).for_each(|_| rig.turn(10).unwrap());
            files.state().unreadable = None;
            rig.rest();

            assert_eq!(rig.damaged_blocks().len(), cost, "{name}");
            assert_eq!(rig.store.scrub_progress().passes, 1);
        }
    }
}

#[test]
fn a_scrub_ends_even_if_the_disk_never_reads_again() {
    let files = filled();
    let mut rig = Rig::open(&files);
    files.state().fails_all_reads = true;
    rig.store.scrub_now();
    rig.run_until(250, |store| !store.scrub_progress().running);
    assert_eq!(rig.damaged_blocks().len(), BLOCKS);
}

/// N1240.
#[test]
fn a_read_of_a_spilled_piece_removes_it_only_if_the_error_stays() {
    for (reads_ahead, stays) in [(false, false), (false, true), (true, false), (true, true)] {
        let files = FakeFiles::new(0);
        let mut rig = cold_with_spilled_piece(&files);
        files.state().unreadable = Some(("cells-1".into(), STAMPS_BYTES / PAGE_BYTES));
        let version = data(2).version;
        if reads_ahead {
            let BlockId { extent, index } = block(8000);
            assert!(!(rig.store).read_versions_ahead(extent, &[(index, version)], 0));
            while rig.store.poll_read_ahead().is_none() {
                rig.turn(0).unwrap();
            }
        }
        assert!(!rig.has_piece(8000, &version));
        assert!(stays || rig.store.poll_damage().is_none());
        assert!(!rig.store.is_asleep(), "nothing would try the read again");

        if !stays {
            files.state().unreadable = None;
        }
        rig.rest();
        let damage = stays.then_some(Damage::Piece(block(8000), version));
        assert_eq!(rig.store.poll_damage(), damage);
        assert_eq!(rig.has_piece(8000, &version), !stays);
        assert!(rig.store.is_asleep());
    }
}

/// Commits the spilled version of block 8000 while the disk fails all reads. Block 8001 has a
/// spilled piece beside it.
fn committed_during_failed_reads() -> Rig {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    (8000..8002).for_each(|number| rig.prepare(number, &data(2)));
    rig.rest();
    files.state().fails_all_reads = true;
    rig.store.set_record(block(8000), &data(2));
    files.state().fails_all_reads = false;
    rig.rest();
    rig
}

#[test]
fn a_commit_that_cannot_read_its_spilled_piece_reports_that_one_alone() {
    let mut rig = committed_during_failed_reads();
    assert_eq!(rig.damaged_blocks(), BTreeSet::from([8000]));
    assert_eq!(rig.store.noncurrent_pieces().len(), 1);
    assert!(rig.has_piece(8001, &data(2).version));
}

/// N1240.
#[test]
fn a_commit_during_failed_reads_keeps_its_spilled_piece() {
    let mut rig = committed_during_failed_reads();
    assert!(rig.holds(8000, &data(2)), "the piece is gone");
}

/// N1244. A bad page can take seconds to fail, and the whole server waits meanwhile.
#[test]
fn the_commit_of_a_run_waits_for_a_bad_page_only_once() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    (0..3).for_each(|number| rig.prepare(number, &data(2)));
    rig.rest();
    files.state().fails_all_reads = true;
    let before = rig.store.usage().waiting_reads;
    (0..3).for_each(|number| rig.store.set_record(block(number), &data(2)));
    assert_eq!(rig.store.usage().waiting_reads - before, 1);
}

/// The member removes each noncurrent piece that is not pending.
#[test]
fn a_piece_that_its_commit_could_not_read_outlives_a_restart() {
    let files = FakeFiles::new(0);
    let mut rig = cold_with_spilled_piece(&files);
    files.state().unreadable = Some(("cells-1".into(), STAMPS_BYTES / PAGE_BYTES));
    rig.store.set_record(block(8000), &data(2));
    files.state().unreadable = None;
    rig.close();

    let mut rig = Rig::open(&files);
    let record = rig.store.record(block(8000)).unwrap();
    assert_eq!((record.committed, record.held), (data(2), false));
    assert!(rig.store.noncurrent_pieces().is_empty());
    assert!(rig.has_piece(8000, &data(2).version));

    (rig.store).overwrite_record(block(8000), &data(3), &data(2).version);
    assert_eq!(rig.store.state.table.spilled_from(Unbounded).count(), 0);
}

/// The member has been told that the piece is gone, so it would never remove it.
#[test]
fn a_piece_that_its_commit_could_not_read_goes_when_its_block_changes() {
    let changes: [fn(&mut Rig); 4] = [
        |rig| rig.prepare(8000, &data(2)),
        |rig| rig.store.set_record(block(8000), &data(2)),
        |rig| (rig.store).overwrite_record(block(8000), &data(3), &data(2).version),
        |rig| rig.store.remove_extent(block(8000).extent),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut rig = committed_during_failed_reads();
        assert!(!rig.store.record(block(8000)).unwrap().held);
        change(&mut rig);
        rig.rest();

        let is_held = rig.store.record(block(8000)).unwrap().held;
        let has_piece = rig.has_piece(8000, &data(2).version);
        assert_eq!((is_held, has_piece), (number < 2, number < 2), "{number}");
        assert_eq!(rig.store.state.table.spilled_from(Unbounded).count(), 1);
    }
}

#[test]
fn a_piece_that_stays_unreadable_after_its_commit_is_removed_and_reported_once() {
    let files = FakeFiles::new(0);
    let mut rig = cold_with_spilled_piece(&files);
    files.state().unreadable = Some(("cells-1".into(), STAMPS_BYTES / PAGE_BYTES));
    rig.store.set_record(block(8000), &data(2));
    rig.rest();

    let damage: Vec<_> = std::iter::from_fn(|| rig.store.poll_damage()).collect();
    assert_eq!(damage, [Damage::Piece(block(8000), data(2).version)]);
    assert_eq!(rig.store.state.table.spilled_from(Unbounded).count(), 0);
    assert!(rig.store.is_asleep());
}

/// N1242. The member would say that it is in sync, and the manager might drop its sources.
#[test]
fn a_store_suspects_damage_for_as_long_as_it_retries_a_read() {
    let failing_reads: [fn(&mut Rig); 2] = [
        |rig| {
            rig.store.scrub_now();
            rig.run_until(0, |store| store.usage().read_errors > 0);
        },
        |rig| assert!(!rig.has_piece(8000, &data(2).version)),
    ];
    for fail_a_read in failing_reads {
        let files = FakeFiles::new(0);
        let mut rig = cold_with_spilled_piece(&files);
        files.state().fails_all_reads = true;
        fail_a_read(&mut rig);
        for _ in 0..6000 {
            assert!(rig.store.suspects_damage(), "the store admits no doubt");
            rig.turn(10).unwrap();
        }
        files.state().fails_all_reads = false;
        rig.rest();
        assert!(!rig.store.suspects_damage() && rig.store.poll_damage().is_none());
    }
}

#[test]
fn what_is_deleted_or_overwritten_during_a_retry_is_not_lost() {
    for is_full in [false, true] {
        let files = FakeFiles::new(0);
        let mut rig = cold_with_spilled_piece(&files);
        files.state().fails_all_reads = true;
        assert!(!rig.has_piece(8000, &data(2).version));
        let passes = rig.store.scrub_now();
        (0..300).for_each(|_| rig.turn(10).unwrap());
        if is_full {
            let used_bytes = files.state().used_bytes();
            files.state().capacity_bytes = used_bytes;
        }

        rig.store.remove_piece(block(8000), &data(2).version);
        (0..2).for_each(|index| rig.store.remove_extent(extent(index)));
        rig.rest();
        rig.write_all(0..512, &data(3));
        rig.rest();
        files.state().fails_all_reads = false;
        rig.run_until(10, |store| store.scrub_progress().passes == passes);

        assert_eq!(rig.store.poll_damage(), None);
        assert!((0..512).all(|number| rig.holds(number, &data(3))));
        assert!((2048..8192).all(|number| rig.holds(number, &data(1))));
    }
}

/// Whether losses still turn up after a guest has read 30 cells, one in each second.
fn finds_losses_one_by_one(rig: &mut Rig) -> bool {
    for cell in 0..=30 {
        rig.damaged_blocks();
        rig.fetch(cell * 32, 1);
        (0..100).for_each(|_| rig.turn(10).unwrap());
    }
    !rig.damaged_blocks().is_empty()
}

/// What is left of N1210.
#[test]
#[should_panic(expected = "the losses keep coming")]
fn losses_end_soon_on_a_disk_that_fails_reads_for_good() {
    let files = FakeFiles::new(0);
    let mut rig = cold_with_spilled_piece(&files);
    files.state().fails_all_reads = true;
    assert!(!finds_losses_one_by_one(&mut rig), "the losses keep coming");
}

/// N1210. Failed reads count as losses like any other.
#[test]
fn losses_end_soon_on_a_disk_that_also_has_a_bad_page() {
    let files = FakeFiles::new(0);
    let mut rig = cold_with_spilled_piece(&files);
    files.state().file(CELLS)[STAMPS_BYTES..].fill(0);
    files.state().unreadable = Some((CELLS.into(), STAMPS_BYTES / PAGE_BYTES));
    assert!(!finds_losses_one_by_one(&mut rig), "the losses keep coming");
}

/// Zeroes the cells of a running store, and lets another program fill its file system.
fn zeroed_and_squeezed(files: &FakeFiles) -> Rig {
    let mut rig = cold_with_spilled_piece(files);
    files.state().file(CELLS)[STAMPS_BYTES..].fill(0);
    let used_bytes = files.state().used_bytes();
    files.state().capacity_bytes = used_bytes;
    rig.rest();
    rig
}

/// N1210.
#[test]
fn losses_end_soon_on_a_file_system_that_another_program_has_filled() {
    let mut rig = zeroed_and_squeezed(&FakeFiles::new(0));
    assert!(!finds_losses_one_by_one(&mut rig), "the losses keep coming");
}

#[test]
fn one_pass_finds_all_losses_on_a_file_system_that_was_full_for_a_while() {
    let files = FakeFiles::new(0);
    let mut rig = zeroed_and_squeezed(&files);
    (0..10).for_each(|cell| _ = rig.fetch(cell * 32, 1));
    rig.rest();
    files.state().capacity_bytes = 1 << 30;
    rig.rest();
    assert_eq!(rig.damaged_blocks().len(), 8192);
    assert_eq!(rig.store.scrub_progress().passes, 1);
}

#[test]
fn a_store_that_is_full_by_its_own_sums_has_room_for_that_pass() {
    let files = FakeFiles::new(0);
    files.state().capacity_bytes = 64 << 20;
    let open = || Rig::try_open(&files, &Options::default(), Tuning::USUAL, 0).unwrap();
    let mut rig = open();
    let mut end = 0;
    while rig.has_room_for(end, 32) {
        rig.write_all(end..end + 32, &data(1));
        end += 32;
    }
    rig.close();
    let mut rig = open();
    rig.rest();

    files.state().file(CELLS)[STAMPS_BYTES..].fill(0);
    assert!(!finds_losses_one_by_one(&mut rig));
    assert_eq!(rig.store.scrub_progress().passes, 1);
}

#[test]
fn losses_that_nobody_repairs_start_only_one_pass() {
    let files = filled();
    let mut rig = Rig::open(&files);
    files.state().file(CELLS).fill(0);
    for _ in 0..5 {
        (0..BLOCKS).for_each(|number| _ = rig.fetch(number, 1));
        rig.write(7, &latest(7));
        rig.rest();
    }
    let progress = rig.store.scrub_progress();
    assert!(!progress.running && progress.passes == 1);
}

#[test]
fn a_store_that_restarts_during_its_scrub_still_suspects_damage() {
    let files = filled();
    let length = files.state().file(CELLS).len();
    files
        .state()
        .file(CELLS)
        .truncate(STAMPS_BYTES + CELL_BYTES);
    let rig = Rig::open(&files);
    assert!(rig.store.suspects_damage());
    drop(rig);

    // A write-back to the last cell would likewise give the file its old length.
    files.state().file(CELLS).resize(length, 0);
    let mut rig = Rig::open(&files);
    assert!(rig.store.suspects_damage());

    rig.run_until(0, |store| !store.scrub_progress().running);
    assert!(!rig.damaged_blocks().is_empty());
    rig.close();
    assert!(!Rig::open(&files).store.suspects_damage());
}

#[test]
fn rot_in_several_files_after_a_power_cut_invents_nothing_and_leaves_a_store_that_works() {
    for seed in 0..60 {
        let files = FakeFiles::new(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let options = Options {
            cache_bytes: 64 << 10,
            ..Options::default()
        };
        let mut history = BTreeSet::new();
        let mut timestamp = 0;
        let mut rig = Rig::try_open(&files, &options, TINY, seed).unwrap();
        for _ in 0..4 {
            for _ in 0..random.random_range(1..200) {
                let first = random.random_range(0..BLOCKS - 40);
                let count = [1, 3, 40][random.random_range(0..3)];
                timestamp += 1;
                let new = if random.random_ratio(1, 8) {
                    trim(timestamp)
                } else {
                    data(timestamp)
                };
                history.extend((first..first + count).map(|number| (number, new)));
                rig.write_all(first..first + count, &new);
                rig.prepare(BLOCKS + first, &new);
                rig.turn(random.random_range(0..100)).unwrap();
            }
            drop(rig);
            files.state().restore_power();
            let names = files.state().names();
            for name in &names {
                let rot = Rot::ALL[random.random_range(0..Rot::ALL.len())];
                if random.random() && !matches!(rot, Rot::UnreadablePage) {
                    rot.strike(&files, name, &mut random);
                }
            }

            rig = Rig::try_open(&files, &options, TINY, seed).unwrap();
            rig.scrub();
            let reported = rig.damaged_blocks();
            for number in (0..BLOCKS).filter(|number| !reported.contains(number)) {
                let found = rig.store.record(block(number)).unwrap().committed;
                assert!(
                    found == Revealed::UNWRITTEN
                        || history.contains(&(number, found)) && rig.holds(number, &found)
                );
            }

            // Once it is repaired, it keeps its word again.
            timestamp += 1;
            history.extend((0..BLOCKS).map(|number| (number, data(timestamp))));
            rig.write_all(0..BLOCKS, &data(timestamp));
            drop(rig);
            files.state().restore_power();
            rig = Rig::try_open(&files, &options, TINY, seed).unwrap();
            assert!(
                (0..BLOCKS).all(|number| rig.holds(number, &data(timestamp))),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_damaged_copy_of_the_catalog_is_mended_before_the_other_goes() {
    let files = filled();
    for copy in [0, 1, 0] {
        files.remove(&catalogs(&files)[copy]).unwrap();
        let mut rig = Rig::open(&files);
        assert!(missing_blocks(&mut rig).is_empty());
        rig.rest();
    }
}

#[test]
fn checkpoints_beyond_a_hole_in_both_copies_do_not_come_back() {
    let files = FakeFiles::new(0);
    let tuning = Tuning {
        catalog_slice_bytes: 1 << 20,
        ..TINY
    };
    let open = || Rig::try_open(&files, &Options::default(), tuning, 0).unwrap();
    for timestamp in 1..5 {
        let mut rig = open();
        rig.write(0, &data(timestamp));
        rig.close();
    }
    catalogs(&files)
        .iter()
        .for_each(|name| files.state().file(name)[2 * PAGE_BYTES..3 * PAGE_BYTES].fill(0));

    // The journal makes up for the hole, and the next checkpoint would fill it exactly.
    let mut rig = open();
    assert!(rig.holds(0, &data(4)));
    rig.write(1, &data(5));
    rig.close();

    // A journal that the catalog no longer needs is soon overwritten.
    files.state().file("journal").fill(0);
    let mut rig = open();
    assert!(rig.holds(0, &data(4)) && rig.holds(1, &data(5)));
}

#[test]
fn a_running_store_outlives_its_catalog_and_journal_and_a_stopped_one_starts_empty() {
    let files = filled();
    let remove_both = || {
        catalogs(&files)
            .iter()
            .for_each(|name| files.remove(name).unwrap())
    };
    let mut rig = Rig::open(&files);
    let disk = rig.store.disk();
    rig.write_all([BLOCKS], &data(1));
    rig.prepare(BLOCKS, &data(2));
    remove_both();
    files.remove("journal").unwrap();
    rig.scrub();
    drop(rig);
    let mut rig = Rig::open(&files);
    assert!(
        missing_blocks(&mut rig).is_empty()
            && rig.holds(BLOCKS, &data(1))
            && rig.has_piece(BLOCKS, &data(2).version)
    );
    drop(rig);

    remove_both();
    assert_ne!(Rig::open(&files).store.disk(), disk);
}

#[test]
fn a_disk_that_fails_its_reads_for_a_while_is_not_wiped() {
    let files = filled();
    files.state().fails_all_reads = true;
    assert!(Rig::try_open(&files, &Options::default(), TINY, 0).is_err());
    files.state().fails_all_reads = false;
    assert!(missing_blocks(&mut Rig::open(&files)).is_empty());
}

const ROOMY: Tuning = Tuning {
    min_ring_bytes: 4 << 20,
    ..TINY
};

/// Thirty frames of three blocks each, and no checkpoint.
fn crashed_with_a_tail() -> FakeFiles {
    let files = FakeFiles::new(0);
    let mut rig = Rig::try_open(&files, &Options::default(), ROOMY, 0).unwrap();
    for frame in 0..30 {
        (3 * frame..3 * frame + 3).for_each(|number| rig.write(number, &latest(number)));
        rig.sync();
    }
    drop(rig);
    files
}

/// The bytes of the journal that these frames take.
fn frames(files: &FakeFiles, numbers: Range<u64>) -> Range<usize> {
    let mut state = files.state();
    let headers = state
        .file("journal")
        .chunks(PAGE_BYTES)
        .filter_map(Header::parse);
    let regions: Vec<_> = headers
        .filter(|header| numbers.contains(&header.number))
        .map(|header| header.link.region)
        .collect();
    regions[0].offset as usize..regions[regions.len() - 1].end() as usize
}

#[test]
fn a_read_error_at_a_start_erases_nothing_and_is_counted() {
    let original = crashed_with_a_tail().state().clone();
    let last_needed = frames(&FakeFiles::with(original.clone()), 0..30).end / PAGE_BYTES;
    let pages = (0..last_needed + 4).map(|page| ("journal".to_owned(), page));
    let pages = pages.chain(
        catalogs(&FakeFiles::with(original.clone()))
            .into_iter()
            .map(|name| (name, 0)),
    );
    for (unreadable, reads_short) in pages.flat_map(|page| [(page.clone(), false), (page, true)]) {
        let files = FakeFiles::with(original.clone());
        files.state().reads_short = reads_short;
        files.state().unreadable = Some(unreadable.clone());
        match Rig::try_open(&files, &Options::default(), ROOMY, 0) {
            Err(_) => assert!(
                unreadable.0 == "journal" && unreadable.1 <= last_needed,
                "{unreadable:?} is not needed"
            ),
            Ok(mut rig) => {
                assert_eq!(rig.store.usage().read_errors, 1);
                rig.write_all(100..200, &data(1));
                rig.rest();
            }
        }

        files.state().unreadable = None;
        let mut rig = Rig::open(&files);
        assert!(
            (0..90).all(|number| rig.holds(number, &latest(number))),
            "{unreadable:?}"
        );
    }
}

#[test]
fn a_read_error_that_passes_costs_a_write_back_nothing_and_one_that_stays_costs_its_page() {
    for (turns, cost) in [(40, 0), (6000, 3)] {
        let files = filled();

        // A write-back reads only if the neighbours are not cached.
        let mut rig = Rig::with_cache(&files, 0);
        rig.write(1, &latest(1));
        files.state().unreadable = Some((CELLS.into(), STAMPS_BYTES / PAGE_BYTES));
        rig.run_until(10, |store| store.usage().read_errors > 0);
        (0..turns).for_each(|_| rig.turn(10).unwrap());
        files.state().unreadable = None;
        rig.rest();

        let reported = rig.damaged_blocks();
        rig.close();
        assert_eq!(
            (reported.len(), missing_blocks(&mut Rig::open(&files))),
            (cost, reported)
        );
    }
}

#[test]
fn an_unreadable_page_costs_a_write_back_nothing_if_its_slots_are_cached() {
    let files = filled();
    let mut rig = Rig::open(&files);
    rig.write(1, &latest(1));
    files.state().unreadable = Some((CELLS.into(), STAMPS_BYTES / PAGE_BYTES));
    rig.rest();
    files.state().unreadable = None;

    assert!(rig.damaged_blocks().is_empty());
    rig.close();
    assert!(missing_blocks(&mut Rig::open(&files)).is_empty());
}

#[test]
fn a_lost_frame_in_the_tail_costs_only_its_pieces() {
    for (zeroed, cost) in [(0..usize::MAX, 3), (8..9, 0), (100..104, 1)] {
        let files = crashed_with_a_tail();
        let frame = frames(&files, 10..11);
        files.state().file("journal")[frame.clone()][zeroed.start..zeroed.end.min(frame.len())]
            .fill(0xee);
        let mut rig = Rig::open(&files);
        let reported = rig.damaged_blocks();
        assert_eq!(reported.len(), cost);
        for number in 0..90 {
            assert_eq!(
                rig.store.record(block(number)).unwrap().committed,
                latest(number)
            );
            assert_eq!(
                rig.holds(number, &latest(number)),
                !reported.contains(&number)
            );
        }
    }
}

#[test]
fn a_piece_that_the_journal_has_lost_is_reported_again_unless_the_next_change_survives() {
    for turns in [0, 1, 2, 3, 10, 100, 6000] {
        let files = crashed_with_a_tail();
        let frame = frames(&files, 10..11);
        files.state().file("journal")[frame].fill(0xee);
        let mut rig = Rig::open(&files);
        let reported = rig.damaged_blocks();
        rig.store.set_metadata(b"told", Some(b"yes"));
        (0..turns).for_each(|_| rig.turn(10).unwrap());
        drop(rig);

        let mut rig = Rig::open(&files);
        let mut has_metadata = false;
        rig.store
            .visit_metadata(&mut |key, _| has_metadata |= key == b"told");
        assert!(
            reported.len() == 3 && (has_metadata || rig.damaged_blocks() == reported),
            "after {turns} turns"
        );
    }
}

#[test]
fn a_wide_gap_in_the_tail_goes_back_to_a_prefix_for_good() {
    let files = crashed_with_a_tail();
    let gap = frames(&files, 10..12);
    files.state().file("journal")[gap].fill(0);
    let mut rig = Rig::try_open(&files, &Options::default(), ROOMY, 0).unwrap();
    for _ in 0..2 {
        rig.store.set_metadata(b"key", None);
        rig.sync();
    }
    drop(rig);
    let mut rig = Rig::open(&files);
    let held: Vec<_> = (0..90)
        .map(|number| rig.holds(number, &latest(number)))
        .collect();
    assert!(held[0] && !held[89] && held.is_sorted_by(|earlier, later| earlier >= later));
}

const SUMMARY: Summary = Summary {
    digest: [7; 32],
    has_holes: None,
};

fn open_usual(files: &FakeFiles) -> Rig {
    Rig::try_open(files, &Options::default(), Tuning::USUAL, 0).unwrap()
}

/// Returns a store that has lost all frames of its last boot, and the journal that had them. They
/// hold version 2 of block 1, after `notices` frames, and are followed by as many.
fn after_lost_frames(notices: usize) -> (FakeFiles, Vec<u8>) {
    let files = FakeFiles::new(0);
    let mut rig = open_usual(&files);
    rig.write_all(0..32, &data(1));
    rig.rest();
    drop(rig);
    let before = files.state().file("journal").clone();

    let mut rig = open_usual(&files);
    add_frames(&mut rig, notices);
    rig.write_all([1], &data(2));
    add_frames(&mut rig, notices);
    drop(rig);
    let lost = std::mem::replace(files.state().file("journal"), before);
    (files, lost)
}

fn add_frames(rig: &mut Rig, count: usize) {
    for _ in 0..count {
        rig.store.set_metadata(b"notice", None);
        rig.sync();
    }
}

/// Writes version 3 of block 1, and has a checkpoint taken while only the journal holds it.
fn checkpoint_a_dirty_block(files: &FakeFiles) -> Range<u64> {
    let mut rig = open_usual(files);
    rig.write_all([1], &data(3));
    rig.store.set_summary(block(1).extent, Some(SUMMARY));
    add_frames(&mut rig, 3);
    rig.store.catalog.renew();
    rig.run_until(0, |store| !store.catalog.is_renewing());
    rig.store.catalog.last().tail..rig.store.catalog.last().head
}

/// The member would find its summary equal to its peers', and never catch up on the block.
fn assert_no_old_version_under_the_summary(files: &FakeFiles) {
    let mut rig = open_usual(files);
    assert_eq!(rig.store.summary(block(1).extent), Some(SUMMARY));
    let found = rig.store.record(block(1));
    let timestamp = found.map(|record| record.committed.version.rank.timestamp);
    assert!(
        matches!(timestamp, Ok(3..) | Err(Lost)),
        "the store gives an old version: {timestamp:?}"
    );
}

/// N1060: the lost frames come back after others have taken their numbers.
#[test]
fn frames_of_another_history_are_not_replayed_under_a_checkpoint() {
    let (files, lost) = after_lost_frames(2);
    checkpoint_a_dirty_block(&files);
    *files.state().file("journal") = lost;
    assert_no_old_version_under_the_summary(&files);
    assert!(open_usual(&files).store.suspects_damage());
}

#[test]
fn nor_if_the_last_of_its_frames_are_its_own() {
    let (files, lost) = after_lost_frames(1);
    let numbers = checkpoint_a_dirty_block(&files);
    let bytes = frames(&files, numbers.start..numbers.start + 2);
    files.state().file("journal")[bytes.clone()].copy_from_slice(&lost[bytes]);
    assert_no_old_version_under_the_summary(&files);
}

#[test]
fn nor_after_a_checkpoint() {
    let (files, lost) = after_lost_frames(10);
    let mut rig = open_usual(&files);
    rig.write_all([1], &data(3));
    rig.close();
    *files.state().file("journal") = lost;

    let mut rig = open_usual(&files);
    assert!(rig.holds(1, &data(3)) && rig.store.suspects_damage());

    // What the store takes from here on is not lost to those frames.
    rig.write_all([2], &data(4));
    drop(rig);
    let mut rig = open_usual(&files);
    assert!(rig.holds(1, &data(3)) && rig.holds(2, &data(4)));
}

#[test]
fn a_journal_that_is_gone_leaves_a_prefix_and_blocks_that_are_plainly_lost() {
    let mut lost = 0;
    let mut undone = 0;
    for writes in (1..900).step_by(37) {
        let files = filled();
        let mut rig = Rig::with_cache(&files, 64 << 10);
        let number_of = |write: usize| write * 67 % 1000;
        for write in 0..writes {
            rig.write(number_of(write), &data(5000 + write as u64));
            rig.store
                .set_metadata(b"done", Some(&(write + 1).to_le_bytes()));
            rig.sync();
        }
        drop(rig);
        files.state().file("journal").fill(0);

        let mut rig = Rig::open(&files);
        let done = metadata(&mut rig.store)
            .into_iter()
            .find(|(key, _)| key == b"done");
        let done = done.map_or(0, |(_, value)| {
            usize::from_le_bytes(value.try_into().unwrap())
        });
        undone += writes - done;
        for (write, number) in (0..writes).map(|write| (write, number_of(write))) {
            let before = if number < BLOCKS {
                latest(number)
            } else {
                Revealed::UNWRITTEN
            };
            let expected = if write < done {
                data(5000 + write as u64)
            } else {
                before
            };
            match rig.store.record(block(number)) {
                Err(Lost) => lost += 1,
                // The metadata comes after its write.
                Ok(record) => assert!(
                    record.committed == expected || write == done,
                    "{write} of {writes}"
                ),
            }
        }
    }
    assert!(lost > 0 && undone > 0);
}

#[test]
fn a_lost_write_of_a_slot_shows_neither_the_older_version_nor_an_unwritten_block() {
    for (number, earlier_writes) in [(7, 0), (7, 1), (7, 2), (7, 3), (BLOCKS + 50, 0)] {
        let files = filled();
        let mut rig = Rig::open(&files);
        for timestamp in 0..earlier_writes {
            rig.write(number, &data(5000 + timestamp));
            rig.rest();
        }
        rig.write(number, &data(6000));
        files.state().next_write = Some(("cells", Ok(())));
        rig.close();
        assert_eq!(Rig::open(&files).store.record(block(number)), Err(Lost));
    }
}

#[test]
fn a_misdirected_write_shows_no_other_blocks_slot() {
    let files = filled();
    files.state().file(CELLS)[STAMPS_BYTES..].copy_within(..CELL_BYTES, CELL_BYTES);
    files.state().file(CELLS)[STAMPS_BYTES..]
        .copy_within(SLOT_BYTES..2 * SLOT_BYTES, 2 * SLOT_BYTES);
    assert_eq!(
        missing_blocks(&mut Rig::open(&files)),
        (32..64).chain([2]).collect()
    );
}

#[test]
fn a_reused_allocation_shows_nothing_of_its_last_use() {
    // The allocation is taken again by another extent, by a new extent of the same name, and by the
    // same cell after trims.
    for (removes, first) in [(true, 1024), (true, 0), (false, 0)] {
        let files = FakeFiles::new(0);
        let mut rig = Rig::open(&files);
        rig.write_all(0..32, &data(1));
        rig.rest();
        let old = files.state().file(CELLS).clone();

        if removes {
            rig.store.remove_extent(extent(0));
        }
        for timestamp in (2..4).filter(|_| !removes) {
            rig.write_all(0..32, &trim(timestamp));
            rig.rest();
        }
        rig.rest();
        rig.write_all(first..first + 32, &data(9));
        rig.close();

        assert_eq!(files.state().file(CELLS).len(), old.len());
        *files.state().file(CELLS) = old;
        let mut rig = Rig::open(&files);
        assert!((first..first + 32).all(|number| rig.store.record(block(number)) == Err(Lost)));
    }
}

#[test]
fn a_zeroed_slot_is_lost_though_its_neighbour_is_unwritten() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all(0..20, &data(1));
    rig.close();
    files.state().file(CELLS).fill(0);

    let mut rig = Rig::open(&files);
    assert_eq!(rig.store.record(block(19)), Err(Lost));
    assert_eq!(
        rig.store.record(block(20)).unwrap().committed,
        Revealed::UNWRITTEN
    );

    // A lost block stays lost when its cell moves.
    rig.write_all([0], &trim(2));
    rig.close();
    assert_eq!(Rig::open(&files).store.record(block(19)), Err(Lost));
}

#[test]
fn rot_in_a_spilled_piece_is_found_by_a_scrub_or_a_read() {
    for scrubbing in [true, false] {
        let files = FakeFiles::new(0);
        let mut rig = Rig::open(&files);
        (0..3).for_each(|number| rig.prepare(number, &data(1)));
        rig.rest();
        files.state().file("cells-1")[STAMPS_BYTES + 1500] ^= 1;

        if scrubbing {
            rig.scrub();
        } else {
            assert!(!rig.has_piece(1, &data(1).version));
        }
        assert_eq!(
            rig.store.poll_damage(),
            Some(Damage::Piece(block(1), data(1).version))
        );
        assert_eq!(rig.store.noncurrent_pieces().len(), 2);
    }
}

#[test]
fn the_background_scrub_gets_round_in_its_period_though_the_store_restarts() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    rig.write_all((0..20).map(|index| index * 1024), &data(1));
    rig.close();
    files.state().file("cells-1")[STAMPS_BYTES + 19 * PAGE_BYTES] ^= 1;

    let options = Options {
        scrub_interval: Duration::from_secs(100),
        ..Options::default()
    };
    let minute = || {
        let mut rig = Rig::try_open(&files, &options, TINY, 0).unwrap();
        rig.rest();
        (
            rig.store.scrub_progress().passes,
            rig.damaged_blocks().len(),
        )
    };
    assert_eq!([minute(), minute()], [(0, 0), (1, 1)]);
}

#[test]
fn no_bytes_upset_the_parsers() {
    let files = filled();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut state = files.state();
    assert!(parse_disk_records(state.file("journal")) > 0);
    for name in state.names() {
        let file = state.file(&name);
        for _ in 0..300 {
            let start = random.random_range(0..=file.len());
            let mut bytes = file[start..file.len().min(start + 2 * PAGE_BYTES)].to_vec();
            bytes
                .iter_mut()
                .step_by(random.random_range(1..99))
                .for_each(|byte| *byte = random.random::<u8>() >> (*byte % 8));
            parse_disk_records(&bytes);
        }
    }
}

/// The last frame is whole but for its copy of the entries, as a power cut can leave it.
#[test]
fn rot_in_a_header_whose_successor_is_torn_is_reported_as_a_gap() {
    let files = FakeFiles::new(0);
    let mut rig = Rig::open(&files);
    (1..4).for_each(|timestamp| rig.write_all([1], &data(timestamp)));
    drop(rig);

    let mut state = files.state();
    let journal = state.file("journal");
    let headers = journal.chunks(PAGE_BYTES).filter_map(Header::parse);
    let last = headers.max_by_key(|header| header.number).unwrap();
    journal[last.link.region.offset as usize + last.previous_entries.offset as usize] ^= 1;
    journal[last.previous_region.offset as usize] ^= 1;
    drop(state);

    let mut rig = Rig::open(&files);
    assert!(rig.store.suspects_damage() && rig.holds(1, &data(1)));
}
