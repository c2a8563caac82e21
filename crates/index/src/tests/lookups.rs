//! Lookups give what was committed, and cost little.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{BLOCK_BYTES, Code, Volume};

use super::rig::{Edit, Rig, Setup, random_cleaning, random_edits, random_limits};
use crate::{Cleaning, Found, PageCache};

const BLOCKS_OF_16_TB: u64 = 1 << 32;

/// The seeds of a random test. `SEEDS=100..5000` runs others.
pub fn seeds(usual: u64) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("SEEDS").map_or(0..usual, |seeds| {
        let (start, end) = seeds.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    });
    seeds.inspect(|seed| println!("seed {seed}"))
}

#[test]
fn random_commits_agree_with_the_model() {
    let largest = Volume::MAX_BYTES / BLOCK_BYTES as u64;
    for seed in seeds(24) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sizes = [256, 3000, 65_536, 70_001, 1 << 21, BLOCKS_OF_16_TB, largest];
        let setup = Setup {
            code: Code::ALL[rng.random_range(0..4)],
            groups: rng.random_range(1..4),
            cache_bytes: [0, 50_000, 64 << 20][rng.random_range(0..3)],
            limits: random_limits(&mut rng),
            ..Setup::of(sizes[seed as usize % sizes.len()])
        };
        let mut rig = Rig::new(setup, seed);
        rig.servers
            .failing_one_in
            .set(rng.random::<bool>().then_some(50));

        for round in 0..30 {
            match rng.random_range(0..20) {
                0 => rig.restart(),
                1 => rig.grow(largest.min(rig.blocks() * rng.random_range(1..300) + 1)),
                _ => {}
            }
            let count = [0, 3, 300, 4000][rng.random_range(0..4)];
            let edits = random_edits(&mut rig, count);
            rig.commit(&edits, random_cleaning(&mut rng));
            assert!(rig.live_blocks() >= rig.model.len() as u64);
            if round % 5 == 4 {
                rig.check();
            }
        }
        rig.check_commits();
    }
}

#[test]
fn a_short_lookup_covers_its_range() {
    let mut rig = Rig::new(Setup::of(100_000), 1);
    let edits = rig.scattered(60_000, 0..100_000);
    rig.commit(&edits, Cleaning::default());

    for (start, length) in [(0, 8192), (65_000, 8192), (99_999, 1), (255, 2)] {
        let runs = rig.lookup(&rig.other_client(), start..start + length);
        assert_eq!(runs.iter().map(|(length, _)| length).sum::<u64>(), length);
        let expected = rig.model.range(start..start + length);
        let expected: Vec<_> = expected
            .map(|(&block, &content)| (block, content))
            .collect();
        assert_eq!(rig.contents(start, &runs), expected);
    }
}

/// A 16 TB volume in which the first 512 MiB are as fragmented as can be.
fn fragmented() -> Rig {
    let mut rig = Rig::new(Setup::of(BLOCKS_OF_16_TB), 2);
    for _ in 0..3 {
        let edits = rig.scattered(50_000, 0..1 << 17);
        rig.commit(&edits, Cleaning::default());
    }
    rig
}

#[test]
fn a_cold_lookup_reads_one_page_once_the_inner_ones_are_cached() {
    let rig = fragmented();
    let reads = || rig.servers.counts.get().reads;
    let (before, client) = (reads(), rig.other_client());

    rig.lookup(&client, 1000..1001);
    assert_eq!(reads() - before, 6, "one for each level");
    let blocks_read = rig.servers.counts.get().blocks_read;
    rig.lookup(&client, 2000..2001);
    assert_eq!(reads() - before, 7);
    assert!(rig.servers.counts.get().blocks_read - blocks_read <= 2);

    let start = rig.now();
    rig.lookup(&client, 2000..2001);
    assert_eq!(rig.now(), start, "it asks no server");
}

#[test]
fn concurrent_misses_share_one_fetch_even_if_the_first_gives_up() {
    let rig = fragmented();
    let (before, client) = (rig.servers.counts.get().reads, rig.other_client());
    let mut lookups: Vec<_> = (0..50)
        .map(|block| {
            let client = client.clone();
            rig.spawn(async move { client.lookup(block..block + 1).await })
        })
        .collect();
    rig.sleep(Duration::from_millis(2));
    drop(lookups.remove(0));
    rig.run(futures::future::join_all(lookups));
    assert_eq!(rig.servers.counts.get().reads - before, 6);
}

#[test]
fn a_commit_leaves_lookups_warm() {
    let mut rig = fragmented();
    let edits = rig.scattered(5000, 0..1 << 17);
    rig.commit(&edits, Cleaning::default());
    let start = rig.now();
    rig.read_all(&rig.index);
    assert_eq!(rig.now(), start);
}

#[test]
fn a_tiny_commit_writes_one_part() {
    let mut rig = fragmented();
    for _ in 0..50 {
        let edits = rig.scattered(3, 0..1 << 17);
        let changes = rig.pack(&edits);
        let before = rig.servers.counts.get().parts_put;
        let (mark, prepared) = rig.prepare(changes, Cleaning::default());
        assert_eq!(rig.servers.counts.get().parts_put - before, 1);
        rig.sign(mark, prepared.root, &[prepared.catalogs[0].0.clone()]);
    }
    rig.check();
}

#[test]
fn a_commit_of_nothing_writes_nothing() {
    let mut rig = fragmented();
    rig.clean(Cleaning::default());
    let before = rig.servers.counts.get().parts_put;
    rig.commit(&[], Cleaning::default());
    assert_eq!(rig.servers.counts.get().parts_put, before);
}

#[test]
fn a_trim_of_everything_reads_one_page_and_frees_every_part() {
    let mut rig = fragmented();
    rig.restart();
    let before = rig.servers.counts.get().reads;
    rig.commit(&[Edit::Trim(0..BLOCKS_OF_16_TB)], Cleaning::default());
    assert_eq!(rig.servers.counts.get().reads - before, 1);
    assert_eq!((rig.servers.used_parts(), rig.live_blocks()), (0, 0));
    rig.check();
}

#[test]
fn one_lookup_maps_a_huge_sparse_volume() {
    let mut rig = Rig::new(Setup::of(BLOCKS_OF_16_TB), 3);
    let edits = rig.scattered(100, 0..BLOCKS_OF_16_TB);
    rig.commit(&edits, Cleaning::default());
    let runs = rig.lookup(&rig.other_client(), 0..BLOCKS_OF_16_TB);
    assert_eq!(runs.len(), 201);
    assert_eq!(runs[200].1, Found::Hole);
}

#[test]
fn a_lookup_starts_again_when_a_commit_frees_its_pages() {
    let mut rig = fragmented();
    let client = rig.other_client();
    let changes = rig.pack(&[Edit::Write(0..1 << 17)]);
    let (mark, prepared) = rig.prepare(changes, Cleaning::default());

    let lookup = rig.spawn(async move { client.lookup(700..701).await });
    rig.sleep(Duration::from_millis(3));
    rig.sign(mark, prepared.root, &[prepared.catalogs[0].0.clone()]);
    let runs = rig.run(lookup);
    assert_eq!(rig.contents(700, &runs), [(700, rig.model[&700])]);
}

#[test]
fn four_hundred_volumes_stay_within_one_budget() {
    const BUDGET_BYTES: usize = 2 << 20;
    let cache = PageCache::new(BUDGET_BYTES);
    let new = |seed| Rig::with_cache(Setup::of(1 << 20), seed, cache.clone());
    let mut rigs: Vec<_> = (0..400).map(new).collect();
    for _ in 0..2 {
        for rig in &mut rigs {
            let edits = rig.scattered(1500, 0..3000);
            rig.commit(&edits, Cleaning::default());
            assert!(cache.used_bytes() <= BUDGET_BYTES);
        }
    }
    assert!(cache.used_bytes() > BUDGET_BYTES / 2);
    rigs.iter().step_by(20).for_each(Rig::check);
}
