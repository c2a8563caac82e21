//! Garbage goes, also from a volume that is full.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{Code, VolumeId};

use super::lookups::seeds;
use super::rig::{Edit, Rig, Setup, random_limits};
use crate::cleaner::Limits;
use crate::{Cleaning, PageCache};

const THOROUGH: Cleaning = Cleaning {
    wanted_parts: u64::MAX,
    allowed_parts: 64,
    recount: false,
    ahead_parts: 0,
    is_gentle: false,
};

fn filled(setup: Setup, seed: u64) -> Rig {
    let mut rig = Rig::new(setup, seed);
    rig.commit(&[Edit::Write(0..setup.blocks)], Cleaning::default());
    rig
}

/// A volume whose first parts are half dead.
pub fn aged(setup: Setup) -> Rig {
    let mut rig = filled(setup, 1);
    let edits = rig.scattered(setup.blocks / 2, 0..setup.blocks);
    rig.commit(&edits, Cleaning::default());
    rig
}

pub fn is_compact(rig: &Rig) -> bool {
    let data_parts = (rig.model.len() as u64).div_ceil(rig.part_blocks());
    rig.servers.used_parts() <= data_parts + data_parts / 50 + 4
}

#[test]
fn parts_that_die_whole_are_dropped_without_copying() {
    let mut rig = filled(Setup::of(1 << 16), 1);
    let before = rig.servers.counts.get().blocks_put;
    let cleaning = Cleaning {
        wanted_parts: 256,
        ..THOROUGH
    };
    rig.commit(&[Edit::Write(0..8192), Edit::Trim(8192..16_384)], cleaning);

    assert_eq!(rig.servers.counts.get().blocks_put - before, 8192 + 1);
    assert_eq!(rig.servers.used_parts(), 1024 - 128 + 1);
    assert_eq!(rig.live_blocks(), (1 << 16) - 8192);
    rig.check();
}

#[test]
fn a_gentle_cleaning_that_is_hurried_halfway_ends_sooner_and_gains_as_much() {
    let clean = |hurry_after: Duration| {
        let mut rig = aged(Setup::of(1 << 16));
        let (index, began) = (rig.index.clone(), rig.now());
        let _hurrying = rig.spawn(async move {
            index.tree().context.sleep(hurry_after).await;
            index.hurry();
        });
        let gentle = Cleaning {
            allowed_parts: 512,
            is_gentle: true,
            ..THOROUGH
        };
        rig.commit(&[], gentle);
        let took = rig.now() - began;
        rig.check();
        (took, rig.servers.used_parts())
    };

    let (gentle_time, gentle_parts) = clean(Duration::MAX);
    let (hurried_time, hurried_parts) = clean(gentle_time / 2);
    assert!(gentle_time / 2 < hurried_time && hurried_time < gentle_time * 9 / 10);
    assert_eq!(hurried_parts, gentle_parts);
}

#[test]
fn parts_that_a_commit_does_not_name_are_never_added() {
    let mut rig = Rig::new(Setup::of(1024), 1);
    let mut changes = rig.pack(&[Edit::Write(0..1024)]);
    changes.runs[0].0.end = 65;
    let (_, prepared) = rig.prepare(changes, Cleaning::default());
    assert_eq!(prepared.catalogs[0].0.adds[0].live.len(), 2);
}

#[test]
fn the_garbage_of_tiny_commits_does_not_pile_up() {
    let mut rig = aged(Setup::of(1 << 15));
    let before = rig.servers.used_parts();
    for _ in 0..500 {
        rig.commit(&[Edit::Write(5..6)], Cleaning::default());
        assert!(rig.servers.used_parts() < before + before / 20);
    }
    rig.check();
}

#[test]
fn one_census_serves_several_commits() {
    let setup = Setup {
        cache_bytes: 0,
        limits: Some(Limits::new(64 << 20)),
        ..Setup::of(1 << 18)
    };
    let mut rig = aged(setup);
    let cleaning = Cleaning {
        wanted_parts: 1,
        allowed_parts: 2,
        recount: false,
        ahead_parts: 0,
        is_gentle: false,
    };
    let reads_of_a_commit = |rig: &mut Rig| {
        let before = rig.servers.counts.get().reads;
        rig.commit(&[], cleaning);
        rig.servers.counts.get().reads - before
    };
    rig.restart();
    let (first, parts) = (reads_of_a_commit(&mut rig), rig.servers.used_parts());
    for _ in 0..5 {
        assert!(reads_of_a_commit(&mut rig) < first / 10);
    }
    assert!(rig.servers.used_parts() <= parts);
    rig.check();
}

#[test]
fn an_old_part_goes_before_a_young_one_that_is_a_little_emptier() {
    let mut rig = filled(Setup::of(1 << 14), 1);
    rig.commit(&[Edit::Write(8192..8192 + 256)], Cleaning::default());
    let trims = |start: u64, dead| {
        (0..4).map(move |part| Edit::Trim(start + part * 64..start + part * 64 + dead))
    };
    let edits = Vec::from_iter(trims(0, 32).chain(trims(8192, 36)));
    let segment_of = |rig: &Rig, block| rig.lookup(&rig.index, block..block + 1)[0].1;
    rig.commit(&edits, Cleaning::default());

    let [old, young] = [63, 8192 + 63].map(|block| segment_of(&rig, block));
    let cleaning = Cleaning {
        wanted_parts: 1,
        allowed_parts: 2,
        recount: true,
        ..Cleaning::default()
    };
    while segment_of(&rig, 63) == old && segment_of(&rig, 8192 + 63) == young {
        rig.commit(&[], cleaning);
    }
    assert_eq!(segment_of(&rig, 8192 + 63), young);
    rig.check();
}

/// Too large for the steps of one commit, and for one window.
fn aged_and_large() -> Rig {
    let limits = Limits {
        steps: 4000,
        window_bytes: 2000,
        victim_bytes: 20_000,
        dead_segments: 2,
    };
    aged(Setup {
        limits: Some(limits),
        ..Setup::of(1 << 15)
    })
}

#[test]
fn a_large_census_takes_many_commits_and_windows() {
    let mut rig = aged_and_large();
    rig.clean(THOROUGH);
    assert!(rig.volume.view.commit > 100);
    assert!(is_compact(&rig));
    rig.check();
    rig.check_commits();
}

/// The closes of a shared volume are like that.
#[test]
fn a_large_volume_is_cleaned_though_each_commit_has_a_new_index() {
    let mut rig = aged_and_large();
    let has_ended = (0..5000).any(|_| {
        rig.reopen();
        !rig.commit(&[], THOROUGH) && is_compact(&rig)
    });
    assert!(has_ended);
    rig.check();
    rig.check_commits();
}

#[test]
fn a_close_that_is_short_of_room_gains_some_however_large_the_index() {
    let mut rig = aged_and_large();
    rig.fence();
    rig.restart();
    let before = rig.servers.used_parts();
    let cleaning = Cleaning {
        recount: true,
        ..THOROUGH
    };
    rig.commit(&[], cleaning);
    assert!(rig.servers.used_parts() < before);
    rig.check();
}

#[test]
fn volumes_that_evict_each_others_census_all_get_their_space() {
    let limits = Limits {
        steps: 100,
        ..Limits::new(0)
    };
    let setup = |id| Setup {
        volume: VolumeId(id),
        limits: Some(limits),
        ..Setup::of(1 << 14)
    };
    let cache = PageCache::new(0);
    let mut rigs = [1, 2].map(|seed| Rig::with_cache(setup(seed), seed, cache.clone()));
    for rig in &mut rigs {
        rig.commit(&[Edit::Write(0..1 << 14)], Cleaning::default());
        let edits = rig.scattered(1 << 13, 0..1 << 14);
        rig.commit(&edits, Cleaning::default());
    }
    for _ in 0..50 {
        for rig in &mut rigs {
            rig.commit(&[], THOROUGH);
        }
    }
    assert!(rigs.iter().all(is_compact));
}

#[test]
fn a_commit_that_was_never_signed_leaves_no_trace() {
    let limits = Limits {
        dead_segments: 1,
        ..Limits::new(0)
    };
    let mut rig = aged(Setup {
        limits: Some(limits),
        ..Setup::of(8192)
    });
    let model = rig.model.clone();
    let changes = rig.pack(&[Edit::Trim(0..8000)]);
    rig.prepare(changes, THOROUGH);
    rig.model = model;

    rig.clean(THOROUGH);
    rig.check();
}

#[test]
fn pinned_parts_are_not_copied() {
    let mut rig = aged(Setup::of(8192));
    rig.pin();
    let before = rig.servers.counts.get().parts_put;
    rig.clean(THOROUGH);
    assert_eq!(rig.servers.counts.get().parts_put, before);
}

#[test]
fn a_cleaning_ends_early_when_a_snapshot_waits() {
    let [whole, cut_short] = [None, Some(1)].map(|parts| {
        let mut rig = aged(Setup::of(1 << 15));
        let before = rig.servers.counts.get().parts_put;
        (rig.servers.awaited_after_parts).set(parts.map(|it| before + it));
        let prepared = rig.prepare(
            Default::default(),
            Cleaning {
                allowed_parts: 256,
                ..THOROUGH
            },
        );
        assert!(prepared.1.has_more || parts.is_none());
        rig.servers.counts.get().parts_put - before
    });
    assert!(cut_short < whole / 4, "{cut_short} of {whole}");
}

/// The trim is in the snapshot's commit, or in the one before, whose census is too long for a commit.
#[test]
fn a_snapshot_just_after_a_large_trim_keeps_no_dead_parts() {
    const BLOCKS: u64 = 1 << 15;
    for is_in_same_commit in [true, false] {
        let mut setup = Setup::of(BLOCKS);
        let limits = Limits::new(setup.cache_bytes);
        setup.limits = Some(limits)
            .filter(|_| !is_in_same_commit)
            .map(|it| Limits { steps: 3000, ..it });
        let mut rig = Rig::new(setup, 1);
        let edits = Vec::from_iter((0..BLOCKS / 4).map(|it| Edit::Write(4 * it..4 * it + 3)));
        rig.commit(&edits, Cleaning::default());
        rig.clean(Cleaning::default());
        let stored = rig.servers.used_parts();

        let mut trims = vec![Edit::Trim(0..BLOCKS * 5 / 8)];
        if !is_in_same_commit {
            assert!(rig.commit(&std::mem::take(&mut trims), Cleaning::default()));
        }
        rig.servers.awaited_after_parts.set(Some(0));
        rig.commit(&trims, Cleaning::default());
        assert!(rig.servers.used_parts() < stored / 2);
        rig.check();
    }
}

#[test]
fn a_snapshot_waits_for_no_census_after_a_small_change() {
    let mut rig = aged(Setup::of(1 << 15));
    rig.clean(THOROUGH);
    rig.restart();
    rig.servers.awaited_after_parts.set(Some(0));
    let changes = rig.pack(&[Edit::Trim(0..2000)]);
    let (_, prepared) = rig.prepare(changes, Cleaning::default());
    assert!(prepared.catalogs.iter().all(|(it, _)| it.drops.is_empty()));
}

#[test]
fn a_segment_that_cannot_be_read_holds_up_no_commit() {
    let mut rig = aged(Setup::of(8192));
    let (lost, before) = (rig.servers.all_lines()[0], rig.servers.used_parts());
    rig.servers.lost.borrow_mut().insert(lost.segment);
    rig.clean(THOROUGH);
    assert!(rig.servers.used_parts() < before);
    assert_eq!(rig.servers.all_lines()[0], lost);
    rig.check();
}

#[test]
fn a_victim_whose_first_blocks_could_not_be_read_is_not_dropped_without_them() {
    let mut rig = aged(Setup::of(1 << 15));
    let cleaning = Cleaning {
        wanted_parts: 1,
        allowed_parts: 1,
        recount: false,
        ahead_parts: 0,
        is_gentle: false,
    };
    for round in 0..10 {
        let data = rig.servers.all_lines().into_iter().map(|line| line.segment);
        let data = data.filter(|segment| segment.mark.number == 1 && round % 2 == 0);
        rig.servers.lost.replace(data.collect());
        rig.commit(&[], cleaning);
    }
    rig.check();
}

/// The free parts that a holder keeps: for its commit, and for the cleaner to gain anything.
fn reserve(rig: &Rig, runs: u64) -> u64 {
    rig.index.commit_parts(runs as usize) + 2
}

/// Cleans until so many blocks can be written, and then writes them at random.
fn overwrite(rig: &mut Rig, count: u64) {
    let needed = |rig: &Rig| count.div_ceil(rig.part_blocks()) + 2 * reserve(rig, count);
    for commits in 0.. {
        // The need rises with the index.
        let (free, needed) = (rig.free_parts(), needed(rig));
        if free >= needed {
            break;
        }
        let allowed_parts = free.saturating_sub(rig.index.commit_parts(0));
        let cleaning = Cleaning {
            wanted_parts: needed - free,
            allowed_parts,
            recount: allowed_parts == 0,
            ahead_parts: 0,
            is_gentle: false,
        };
        let has_more = rig.commit(&[], cleaning);
        let expected = if allowed_parts > 0 { needed } else { free + 1 };
        let is_wedged = !has_more && rig.free_parts() < expected || commits == 5000;
        assert!(!is_wedged, "{free} parts are free, and {needed} needed");
    }
    let edits = rig.scattered(count, 0..rig.blocks());
    rig.commit(&edits, Cleaning::default());
}

#[test]
fn a_full_volume_always_makes_progress() {
    for seed in seeds(24) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let blocks = (256 << rng.random_range(0..8)) + rng.random_range(0..2) * 77;
        let setup = Setup {
            code: Code::ALL[rng.random_range(0..4)],
            groups: [1, 1, 3][rng.random_range(0..3)],
            limits: random_limits(&mut rng).filter(|_| blocks > 8192),
            ..Setup::of(blocks)
        };
        let mut rig = filled(setup, seed);

        // The data, a ninth for garbage, the index, the reserves, and room for one small write.
        let most = (blocks / 50).max(rig.part_blocks());
        let parts = (blocks * 10 / 9 + most).div_ceil(rig.part_blocks())
            + rig.index.commit_parts(usize::MAX)
            + 2 * reserve(&rig, blocks);
        let quota = parts.div_ceil(setup.groups as u64);
        let quota = quota.max(rig.servers.fullest_group_parts());
        rig.servers.quota_parts.set(quota);
        println!("{setup:?}, with a quota of {quota}");

        for _ in 0..150 {
            if rng.random_ratio(1, 20) {
                rig.restart();
            }
            overwrite(&mut rig, [1, 5, most, most][rng.random_range(0..4)]);
        }
        rig.check();
    }
}

/// The blocks that are written in all for each of the guest's, once the cleaner is steady, and the
/// share of those that is the index.
pub fn write_amplification(blocks: u64, quota_parts: u64, batch_parts: u64) -> (f64, f64) {
    let setup = Setup {
        quota_parts,
        ..Setup::of(blocks)
    };
    let mut rig = filled(setup, 1);
    let batch = batch_parts * rig.part_blocks();
    let rounds = (blocks * 3 / 2).div_ceil(batch);
    let mut start = rig.servers.counts.get();
    for round in 0..2 * rounds {
        if round == rounds {
            start = rig.servers.counts.get();
        }
        // Each commit cleans for the next one, with what its own writes leave free.
        let working = batch_parts * 6 + reserve(&rig, batch);
        let free = rig.free_parts() - batch_parts;
        let cleaning = Cleaning {
            wanted_parts: working.saturating_sub(free),
            allowed_parts: free - rig.index.commit_parts(batch as usize),
            recount: false,
            ahead_parts: 0,
            is_gentle: false,
        };
        let edits = rig.scattered(batch, 0..blocks);
        rig.commit(&edits, cleaning);
    }
    rig.check();
    let end = rig.servers.counts.get();
    let ratio = |blocks: u64| blocks as f64 / (rounds * batch) as f64;
    let index_blocks = end.index_blocks_put - start.index_blocks_put;
    (
        ratio(end.blocks_put - start.blocks_put),
        ratio(index_blocks),
    )
}

#[test]
fn uniform_overwrites_with_a_quarter_of_garbage_are_written_under_three_times() {
    let (all, _) = write_amplification(1 << 16, 1024 * 4 / 3, 10);
    assert!((1.5..3.0).contains(&all), "{all}");
}

#[test]
#[ignore = "prints measurements"]
fn measure_write_amplification() {
    for (mib, percent) in [(512, 115), (512, 125), (512, 133), (512, 200), (4096, 125)] {
        let parts = mib * 4;
        let (all, index) = write_amplification(mib * 256, parts * percent / 100, parts / 128);
        println!("{mib} MiB, quota {percent}%: {all:.2}, of which the index {index:.3}");
    }
}

#[test]
#[ignore = "prints measurements"]
fn measure_times() {
    let mut rig = filled(Setup::of(1 << 21), 1);
    for _ in 0..16 {
        let edits = rig.scattered(1 << 18, 0..1 << 21);
        rig.commit(&edits, Cleaning::default());
    }
    println!("8 GiB: {} bytes of index", rig.index.tree().bytes());
    println!("{} bytes of cache", rig.cache.used_bytes());

    for width in [1 << 12, 1 << 21] {
        let blocks = (0..1 << 20).map(|_| rig.rng.random_range(0..width));
        let blocks: Vec<u64> = blocks.collect();
        let (index, start) = (rig.index.clone(), std::time::Instant::now());
        rig.run(async move {
            for block in blocks {
                std::hint::black_box(index.lookup(block..block + 1).await);
            }
        });
        println!(
            "a lookup in {width} blocks: {:?}",
            start.elapsed() / (1 << 20)
        );
    }

    for (runs, recount) in [(3, false), (1 << 18, false), (0, true)] {
        let edits = rig.scattered(runs, 0..1 << 21);
        let (changes, start) = (rig.pack(&edits), std::time::Instant::now());
        let cleaning = Cleaning {
            recount,
            ..Cleaning::default()
        };
        let (mark, prepared) = rig.prepare(changes, cleaning);
        println!(
            "prepare {runs} runs, recount {recount}: {:?}",
            start.elapsed()
        );
        let changes: Vec<_> = prepared.catalogs.into_iter().map(|(c, _)| c).collect();
        rig.sign(mark, prepared.root, &changes);
    }
}
