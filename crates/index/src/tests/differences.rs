//! A difference has all that has changed, and no more than the guest has touched.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::{CatalogChange, GroupId, Parts};

use super::hostile::commit_junk;
use super::lookups::seeds;
use super::rig::{Content, Edit, Rig, Setup, random_cleaning, random_edits, random_limits};
use super::servers::Servers;
use crate::difference::Comparison;
use crate::tree::Tree;
use crate::{Cleaning, Difference};

/// A commit on servers of its own. It pins nothing, so the cleaner goes on moving its blocks.
struct Frozen {
    servers: Rc<Servers>,
    tree: Rc<Tree>,
    model: BTreeMap<u64, Content>,
}

impl Frozen {
    fn of(rig: &Rig) -> Self {
        rig.servers.remember_catalogs();
        let servers = Rc::new(Servers::clone(&rig.servers));
        Self {
            tree: rig.client_of(servers.clone()).tree(),
            servers,
            model: rig.model.clone(),
        }
    }
}

fn changes(rig: &Rig, old: &Frozen, new: &Frozen) -> Vec<(Range<u64>, Difference)> {
    let (old, new, end) = (old.tree.clone(), new.tree.clone(), rig.blocks());
    rig.run(async move {
        let (mut changes, mut position) = (Vec::new(), 0);
        let mut comparison = Comparison::new(old);
        while position < end {
            let runs = comparison.runs(&new, position..end).await;
            for (length, difference) in runs.unwrap().into_iter().take(300) {
                changes.push((position..position + length, difference));
                position += length;
            }
        }
        assert_eq!(position, end);
        changes.retain(|(_, difference)| *difference != Difference::Unchanged);
        changes
    })
}

/// Takes the changed blocks from `new`.
fn apply(copy: &mut BTreeMap<u64, Content>, changes: &[(Range<u64>, Difference)], new: &Frozen) {
    for (blocks, difference) in changes {
        copy.extract_if(blocks.clone(), |_, _| true).count();
        if *difference == Difference::Written {
            copy.extend(new.model.range(blocks.clone()));
        }
    }
}

#[test]
fn a_difference_is_exactly_what_the_guest_has_changed() {
    for seed in seeds(12) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sizes = [256, 3000, 65_536, 70_001, 1 << 21, 1 << 32];
        let setup = Setup {
            groups: rng.random_range(1..4),
            cache_bytes: [50_000, 64 << 20][rng.random_range(0..2)],
            limits: random_limits(&mut rng),
            ..Setup::of(sizes[seed as usize % sizes.len()])
        };
        let mut rig = Rig::new(setup, seed);
        rig.servers
            .failing_one_in
            .set(rng.random::<bool>().then_some(50));

        let mut commits = vec![Frozen::of(&rig)];
        for _ in 0..8 {
            for _ in 0..rng.random_range(0..5) {
                match rng.random_range(0..12) {
                    0 => rig.restart(),
                    1 => rig.grow((rig.blocks() * rng.random_range(1..300) + 1).min(1 << 41)),
                    _ => {}
                }
                let edits = random_edits(&mut rig, [0, 3, 300, 4000][rng.random_range(0..4)]);
                rig.commit(&edits, random_cleaning(&mut rng));
            }

            let (old, new) = (
                &commits[rng.random_range(0..commits.len())],
                Frozen::of(&rig),
            );
            let (mut copy, changes) = (old.model.clone(), changes(&rig, old, &new));
            apply(&mut copy, &changes, &new);
            assert!(copy == new.model);
            let mut blocks = changes.into_iter().flat_map(|(blocks, _)| blocks);
            assert!(blocks.all(|it| old.model.get(&it) != new.model.get(&it)
                || rig.was_rewritten(it, old.tree.view().commit)));
            commits.push(new);
        }
    }
}

#[test]
fn what_the_cleaner_has_moved_is_no_difference() {
    let mut rig = Rig::new(Setup::of(20_000), 1);
    rig.commit(&[Edit::Write(0..20_000)], Cleaning::default());
    let edits = rig.scattered(10_000, 0..20_000);
    rig.commit(&edits, Cleaning::default());

    let old = Frozen::of(&rig);
    rig.clean(Cleaning {
        wanted_parts: 1000,
        allowed_parts: 40,
        recount: true,
        ahead_parts: 0,
        is_gentle: false,
    });
    let new = Frozen::of(&rig);
    let [before, after] = [&old, &new].map(|it| it.servers.counts.get().blocks_put);
    assert!(after - before > 5000);
    assert_eq!(changes(&rig, &old, &new), []);
}

#[test]
fn a_small_difference_reads_few_pages_of_a_large_index() {
    let mut rig = Rig::new(Setup::of(1 << 22), 1);
    let edits = rig.scattered(100_000, 0..1 << 22);
    rig.commit(&edits, Cleaning::default());
    let old = Frozen::of(&rig);
    let edits = rig.scattered(10, 0..1 << 22);
    rig.commit(&edits, Cleaning::default());
    let new = Frozen::of(&rig);

    let reads = || old.servers.counts.get().reads + new.servers.counts.get().reads;
    let before = reads();
    assert_eq!(changes(&rig, &old, &new).len(), 10);
    assert!(
        reads() - before <= 40,
        "{} of 16,384 pages",
        reads() - before
    );
}

#[test]
fn the_death_of_a_young_part_has_no_older_page_read() {
    let mut rig = Rig::new(Setup::of(1 << 22), 1);
    let edits = rig.scattered(100_000, 0..1 << 22);
    rig.commit(&edits, Cleaning::default());
    rig.commit(&[Edit::Write(0..256)], Cleaning::default());
    let (old, parts) = (Frozen::of(&rig), rig.servers.used_parts());
    rig.commit(
        &[Edit::Trim(0..256)],
        Cleaning {
            recount: true,
            ..Cleaning::default()
        },
    );
    assert!(rig.servers.used_parts() < parts);
    let new = Frozen::of(&rig);

    let reads = || old.servers.counts.get().reads + new.servers.counts.get().reads;
    let before = reads();
    assert_eq!(changes(&rig, &old, &new), [(0..256, Difference::Trimmed)]);
    assert!(reads() - before <= 40, "{} pages", reads() - before);
}

/// All of a liar's extents bear the same commit, so each claims to be a copy of what was there before.
#[test]
fn a_liar_cannot_keep_readable_data_out_of_a_chain_of_differences() {
    for seed in seeds(30) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::new(Setup::of([256, 9000, 70_000][seed as usize % 3]), seed);
        let (mut old, mut copy) = (Frozen::of(&rig), BTreeMap::new());
        for _ in 0..6 {
            if rng.random_ratio(2, 3) {
                commit_junk(&mut rig, &mut rng);
            } else {
                let edits = random_edits(&mut rig, 30);
                rig.commit(&edits, random_cleaning(&mut rng));
            }
            let new = Frozen::of(&rig);
            apply(&mut copy, &changes(&rig, &old, &new), &new);
            for block in 0..rig.blocks() {
                assert_eq!(new.model.get(&block), copy.get(&block));
            }
            old = new;
        }
    }
}

/// The walk takes many calls, and the dropped parts have both data and pages.
#[test]
fn the_blocks_of_parts_that_a_liar_has_dropped_are_a_difference() {
    for seed in seeds(4) {
        let mut rig = Rig::new(Setup::of(1 << 16), seed);
        for _ in 0..3 {
            let edits = rig.scattered(10_000, 0..1 << 16);
            rig.commit(&edits, Cleaning::default());
        }
        let (old, mark) = (Frozen::of(&rig), rig.next_mark());
        let lines = rig.servers.all_lines().into_iter();
        let drops = lines.map(|line| {
            (
                line.segment,
                Parts::from_iter(line.live.iter().skip(1).step_by(5)),
            )
        });
        let change = CatalogChange {
            group: GroupId(0),
            after: rig.volume.view.commit,
            mark,
            adds: Vec::new(),
            drops: drops.filter(|(_, parts)| !parts.is_empty()).collect(),
        };
        rig.sign(mark, rig.volume.view.root.clone(), &[change]);
        rig.model = rig.read_all(&rig.other_client());

        let new = Frozen::of(&rig);
        let invalid = new.model.iter().filter(|(_, it)| **it == Content::Invalid);
        let invalid = Vec::from_iter(invalid.map(|(&block, _)| block));
        let changes = changes(&rig, &old, &new).into_iter();
        assert!(invalid.len() > 1000 && changes.flat_map(|(blocks, _)| blocks).eq(invalid));
    }
}
