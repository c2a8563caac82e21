//! Chapters, manifests and counts: that they stay true, and that they spare the work that they are there to spare.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_protocol::Run;
use stonework_protocol::storage::{Lost, Storage};

use super::fake::FakeFiles;
use super::{Rig, TINY, Tuning, block};
use crate::Options;
use crate::log::format::manifest::take_entry;
use crate::log::format::page::PageKey;
use crate::log::format::{Place, SegmentId};
use crate::log::io::SECTOR_BYTES;
use crate::log::ledger::Pool;
use crate::log::reads::Fetched;
use crate::tests::model::{extent, has_piece, opened, piece};

impl Rig {
    /// Every pointer must be in its segment's manifest, and in its count.
    pub(super) fn audit(&mut self) {
        let is_miscounted = self.log.is_miscounted();
        let (index, disk) = (&mut self.log.index, &mut self.log.disk);
        let pending = index.pending.iter().map(|((block, _), piece)| (PageKey::of(block).0, piece.place));
        let mut pointers: Vec<_> = pending.map(|(key, place)| (key.extent, key.bit(), place)).collect();
        for extent in index.pages.table.extents_after(None).collect::<Vec<_>>() {
            pointers.extend(index.pages.table.heading(extent).unwrap().copies().map(|place| (extent, 0, place)));
            for key in PageKey::among(extent, u16::MAX) {
                index.pages.visit(disk, key);
                let own = index.pages.place(disk, key);
                let pieces = index.pages.cache.pages.get(&key).into_iter().flat_map(|resident| resident.page.places());
                pointers.extend(pieces.chain(own).map(|place| (extent, key.bit(), place)));
            }
        }
        let mut live = BTreeMap::<SegmentId, u32>::new();
        for (extent, pages, place) in pointers.into_iter().filter(|(.., place)| place.length > 0) {
            let manifest = disk.read_manifest(place.segment, &Fetched::default()).unwrap();
            let mut input = &manifest[..];
            let mut entries = std::iter::from_fn(|| take_entry(&mut input));
            assert!(entries.any(|entry| entry.0 == extent && entry.1 & pages == pages), "{place:?} is not listed");
            *live.entry(place.segment).or_default() += place.length;
        }
        for (segment, account) in disk.ledger.accounts().filter(|&(segment, _)| Pool::of(segment) == Pool::Pieces) {
            assert!(is_miscounted || account.live_bytes <= live.get(&segment).copied().unwrap_or(0), "{segment:?}");
        }
    }

    fn spoil(files: &FakeFiles, place: Place) {
        let sector = place.offset as usize / SECTOR_BYTES * SECTOR_BYTES;
        files.state().file(&place.segment.file_name())[sector..][..SECTOR_BYTES].fill(0);
    }
}

const ROOMY: Tuning = Tuning { segment_bytes: 512 << 10, tail_bytes: 4 << 20, ..TINY };

/// A store at rest with `count` extents, of which every `stride`th block is written; and how to open it again.
pub(super) fn spread(count: usize, stride: usize, cache_bytes: u64) -> (FakeFiles, impl Fn() -> Rig) {
    let files = FakeFiles::new(0);
    let (options, shared) = (Options { cache_bytes, ..Options::default() }, files.clone());
    let open = move || Rig::try_open(&shared, &options, ROOMY, 0).unwrap();
    let mut rig = open();
    for (turn, number) in (0..count * 1024).step_by(stride).enumerate() {
        rig.write(block(number), &opened(1, 1280));
        if turn % 64 == 0 {
            rig.sync();
        }
    }
    (0..3).for_each(|_| rig.rest());
    (files, open)
}

#[test]
fn a_start_reads_no_page_and_a_tiny_cache_holds_few_chapters() {
    let (_, open) = spread(400, 512, 64 << 10);
    let (mut rig, mut random) = (open(), ChaCha8Rng::seed_from_u64(0));
    assert!(rig.log.usage().reads <= 1 && rig.log.index.pages.cache.used_bytes() == 0);
    let mut stamps = vec![1; 800];
    for stamp in 2..4000 {
        let number = random.random_range(0..800);
        assert!(rig.holds(block(512 * number), &opened(stamps[number], 1280)));
        stamps[number] = stamp;
        rig.write(block(512 * number), &opened(stamp, 1280));
        rig.sync();
        assert!(rig.log.index.pages.cache.used_bytes() < 96 << 10);
    }
    drop(rig);
    let mut rig = open();
    assert!((0..800).all(|number| rig.holds(block(512 * number), &opened(stamps[number], 1280))));
    rig.audit();
}

#[test]
fn space_comes_back_without_a_walk_of_the_whole_index() {
    let (files, open) = spread(64, 16, 1 << 20);
    let (mut rig, before) = (open(), files.state().used_bytes());
    (0..8).for_each(|index| rig.log.remove_extent(extent(index)));
    (0..2).for_each(|_| rig.rest());
    assert!(files.state().used_bytes() < before - 4 * 64 * 1280);
    assert!(rig.log.index.pages.cache.pages.len() < 56 * 16 / 4);
    assert!((8 * 1024..64 * 1024).step_by(16).all(|number| rig.holds(block(number), &opened(1, 1280))));
    rig.audit();
}

#[test]
fn space_comes_back_though_a_crash_cuts_a_removal_short() {
    let (files, open) = spread(64, 16, 1 << 20);
    let (mut rig, before) = (open(), files.state().used_bytes());
    (0..32).for_each(|index| rig.log.remove_extent(extent(2 * index)));
    rig.log.close().unwrap();
    drop(rig);
    let mut rig = open();
    (0..3).for_each(|_| rig.rest());
    assert!(files.state().used_bytes() < before * 3 / 5 && !rig.log.is_miscounted());
    rig.audit();
}

#[test]
fn a_damaged_or_false_manifest_costs_no_piece() {
    for is_forgotten in [false, true] {
        let (files, open) = spread(4, 4, 1 << 20);
        let (mut rig, before) = (open(), files.state().used_bytes());
        for (segment, place) in rig.log.disk.manifests.places().collect::<Vec<_>>() {
            match is_forgotten {
                true if Pool::of(segment) == Pool::Pieces => rig.log.disk.forget_manifest(segment),
                true => {}
                false => files.state().file(&place.segment.file_name())[place.offset as usize] ^= 1,
            }
        }
        (0..4096).step_by(8).for_each(|number| rig.write(block(number), &opened(2, 0)));
        (0..2).for_each(|_| rig.rest());
        drop(rig);
        let mut rig = open();
        assert!(files.state().used_bytes() < before * 4 / 5);
        assert!((4..4096).step_by(8).all(|number| rig.holds(block(number), &opened(1, 1280))));
    }
}

#[test]
fn a_chapter_outlives_either_copy_and_both_cost_only_the_pages_that_were_there() {
    for spoiled in [0..1, 1..2, 0..2] {
        let files = FakeFiles::new(0);
        let mut rig = Rig::open(&files);
        [0, 64].into_iter().for_each(|number| rig.write(block(number), &opened(1, 1280)));
        rig.log.close().unwrap();
        let copies: Vec<_> = rig.log.index.pages.table.heading(extent(0)).unwrap().copies().collect();
        drop(rig);
        for place in &copies[spoiled.clone()] {
            files.state().file(&place.segment.file_name())[place.offset as usize] ^= 1;
        }
        let mut rig = Rig::open(&files);
        rig.scrub();
        assert_eq!(rig.log.poll_damage().is_some(), spoiled.len() == 2);
        drop(rig);
        // The scrub has written it again, so the old copies no longer matter.
        Rig::spoil(&files, copies[1]);
        files.state().file(&copies[0].segment.file_name())[copies[0].offset as usize + 1] ^= 1;
        let mut rig = Rig::open(&files);
        assert!(rig.log.record(block(128)).is_ok());
        for number in [0, 64] {
            match spoiled.len() {
                1 => assert!(rig.holds(block(number), &opened(1, 1280))),
                _ => assert_eq!(rig.log.record(block(number)), Err(Lost)),
            }
        }
    }
}

#[test]
fn nothing_that_was_asked_for_ahead_waits_for_the_disk() {
    let (_, open) = spread(3, 8, 1 << 20);
    let (mut rig, pending) = (open(), opened(2, 1280).version);
    rig.log.put_piece(block(8), &pending, &piece(block(8), &pending));
    rig.log.close().unwrap();
    drop(rig);
    let mut rig = open();
    let before = rig.log.usage().waiting_reads;
    let fetch = |rig: &mut Rig, token| {
        rig.run_until(0, |log| !log.prefetched.is_empty());
        assert_eq!(rig.log.poll_prefetched(), Some(token));
    };

    let wanted = [(8, pending), (0, opened(1, 1280).version), (1000, opened(1, 1280).version)];
    assert!(!rig.log.prefetch_versions(extent(0), &[&wanted[..], &[(u16::MAX, pending)]].concat(), 1));
    fetch(&mut rig, 1);
    assert!(wanted.iter().all(|(index, version)| has_piece(&mut rig.log, extent(0).block(*index), version)));

    assert!(!rig.log.prefetch(Run { first: block(1024), count: 100 }, true, 2));
    fetch(&mut rig, 2);
    assert!((1024..1124).step_by(8).all(|number| rig.holds(block(number), &opened(1, 1280))));

    assert!(!rig.log.is_at_hand(extent(2)));
    assert!((0..1000).any(|_| rig.turn(0).is_ok() && rig.log.is_at_hand(extent(2))));
    assert!((2048..3072).all(|number| rig.log.record(block(number)).is_ok()));
    assert_eq!(rig.log.usage().waiting_reads, before);
}

#[test]
fn a_busy_store_writes_over_what_it_has_collected_and_seldom_removes_it() {
    let (files, open) = spread(4, 1, 1 << 30);
    let (mut rig, mut random) = (open(), ChaCha8Rng::seed_from_u64(0));
    let (mut used_bytes, mut freed_bytes) = (0u64, 0);
    for stamp in 2..40_000 {
        rig.write(block(random.random_range(0..4096)), &opened(stamp, 1280));
        if stamp % 32 == 0 {
            rig.sync();
            freed_bytes += std::mem::replace(&mut used_bytes, files.state().used_bytes()).saturating_sub(used_bytes);
            assert!(used_bytes < 5 * 4096 * 1280);
        }
    }
    assert!(freed_bytes < 40_000 * 1280 / 10, "{freed_bytes}");
}
