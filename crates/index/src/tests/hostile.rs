//! Whatever a liar commits reads alike for every client, and stays so.

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_map::*;

use super::lookups::seeds;
use super::rig::{Content, Edit, Rig, Setup, random_cleaning, random_edits, random_limits};
use crate::extent::{Extent, Value};
use crate::page::{Child, Link, MAX_LEVEL, Page, Pointer, Site, span};
use crate::root::Root;
use crate::{Cleaning, Found};

const THOROUGH: Cleaning = Cleaning {
    wanted_parts: u64::MAX,
    allowed_parts: 64,
    recount: true,
    ahead_parts: 0,
    is_gentle: false,
};

/// Builds a commit by hand, on a volume with one group.
struct Liar {
    change: CatalogChange,
    /// The segment of its pages, which is stored last.
    pages: Vec<u8>,
}

impl Liar {
    fn new(rig: &mut Rig) -> Self {
        let change = CatalogChange {
            group: GroupId(0),
            after: rig.volume.view.commit,
            mark: rig.next_mark(),
            adds: Vec::new(),
            drops: Vec::new(),
        };
        let pages = Vec::new();
        Self { change, pages }
    }

    fn data(&mut self, rig: &mut Rig, blocks: usize) -> SegmentId {
        let data = (0..blocks).map(|_| rig.random_block()).collect();
        let line = rig.servers.store(self.change.mark, data).line;
        self.change.adds.push(line);
        line.segment
    }

    fn page(&mut self, level: u8, extents: &[Extent], children: &[(u64, Link)]) -> Site {
        let bytes = Page::encode(level, 0, extents, children);
        let site = Site {
            level,
            offset: self.pages.len() as u32,
            length: bytes.len() as u32,
            tree_bytes: 1 << 40,
            growth_bytes: 0,
        };
        self.pages.extend(bytes);
        site
    }

    fn store_pages(&mut self, rig: &Rig) -> SegmentId {
        let mut pages = std::mem::take(&mut self.pages);
        pages.resize(pages.len().next_multiple_of(BLOCK_BYTES), 0);
        let line = (rig
            .servers
            .store(self.change.mark, vec![Bytes::from(pages)]))
        .line;
        self.change.adds.push(line);
        line.segment
    }

    fn commit(mut self, rig: &mut Rig, site: Site) {
        let segment = self.store_pages(rig);
        let root = root(rig.blocks(), Pointer { segment, site });
        self.commit_root(rig, root);
    }

    fn commit_root(self, rig: &mut Rig, root: Vec<u8>) {
        rig.sign(self.change.mark, root, &[self.change]);
        rig.model = rig.read_all(&rig.other_client());
    }
}

fn root(blocks: u64, top: Pointer) -> Vec<u8> {
    let root = Root {
        blocks,
        top: Some(Child::Page(top)),
        ..Root::default()
    };
    root.encode()
}

fn data(blocks: std::ops::Range<u64>, segment: SegmentId, first: u16) -> Extent {
    let value = Value::Data {
        segment,
        first,
        commit: 1,
    };
    Extent::new(blocks, value)
}

fn invalid_blocks(rig: &Rig) -> Vec<u64> {
    let invalid = rig.model.iter().filter(|(_, c)| **c == Content::Invalid);
    invalid.map(|(&block, _)| block).collect()
}

#[test]
fn a_pointer_into_a_dead_part_or_past_the_end_is_invalid_until_it_is_overwritten() {
    let mut rig = Rig::new(Setup::of(256), 1);
    let mut liar = Liar::new(&mut rig);
    let segment = liar.data(&mut rig, 130);
    liar.change.adds[0].live = Parts(0b101);
    let top = liar.page(1, &[data(0..132, segment, 0)], &[]);
    liar.commit(&mut rig, top);
    assert_eq!(
        invalid_blocks(&rig),
        Vec::from_iter((64..128).chain(130..132))
    );

    rig.commit(&[Edit::Write(64..65), Edit::Trim(131..132)], THOROUGH);
    rig.clean(THOROUGH);
    rig.check();
}

#[test]
fn a_pointer_to_the_next_holders_segment_never_becomes_data() {
    let mut rig = Rig::new(Setup::of(256), 1);
    let mut liar = Liar::new(&mut rig);
    let mut future = rig.servers.next_id(liar.change.mark);
    future.mark.number += 1;
    let top = liar.page(1, &[data(9..10, future, 0)], &[]);
    liar.commit(&mut rig, top);

    rig.commit(&[Edit::Write(0..1)], Cleaning::default());
    assert!(rig.servers.all_lines().iter().any(|l| l.segment == future));
    assert_eq!(invalid_blocks(&rig), [9]);
    rig.check();
}

#[test]
fn a_cached_page_is_invalid_once_a_liar_has_dropped_its_part() {
    let mut rig = Rig::new(Setup::of(256), 1);
    rig.commit(&[Edit::Write(0..10)], Cleaning::default());
    rig.check();

    let mut liar = Liar::new(&mut rig);
    liar.change.drops = vec![(rig.servers.all_lines()[1].segment, Parts(1))];
    let root = rig.volume.view.root.clone();
    liar.commit_root(&mut rig, root);
    assert_eq!(invalid_blocks(&rig).len(), 256);
    rig.check();
}

#[test]
fn growing_neither_mends_nor_spreads_a_malformed_root() {
    for claims_too_much in [false, true] {
        let mut rig = Rig::new(Setup::of(256), 1);
        let mut liar = Liar::new(&mut rig);
        let site = liar.page(1, &[], &[]);
        let segment = liar.store_pages(&rig);
        let root = match claims_too_much {
            true => root(257, Pointer { segment, site }),
            false => vec![0xff; 9],
        };
        liar.commit_root(&mut rig, root);
        assert_eq!(invalid_blocks(&rig).len(), 256);

        rig.grow(1 << 20);
        for edits in [&[][..], &[Edit::Write(3..4)]] {
            rig.check();
            rig.commit(edits, THOROUGH);
        }
        rig.check();
    }
}

#[test]
fn a_liars_hints_cannot_make_the_next_holder_ask_for_much_room() {
    let mut rig = Rig::new(Setup::of(1 << 32), 1);
    let mut liar = Liar::new(&mut rig);
    let top = Site {
        tree_bytes: u64::MAX,
        growth_bytes: u64::MAX,
        ..liar.page(1, &[], &[])
    };
    liar.commit(&mut rig, top);
    assert!(rig.index.commit_parts(1) <= 3);
}

#[test]
fn a_page_in_every_slot_costs_one_read_and_a_bounded_lookup() {
    let mut rig = Rig::new(Setup::of(1 << 41), 1);
    let mut liar = Liar::new(&mut rig);
    let mut site = liar.page(0, &[], &[]);
    for level in 1..=MAX_LEVEL {
        let slots = 0..span(level) / span(level - 1);
        let children: Vec<_> = slots.map(|slot| (slot, Link::Local(site))).collect();
        site = liar.page(level, &[], &children);
    }
    let segment = liar.store_pages(&rig);
    let root = root(rig.blocks(), Pointer { segment, site });
    rig.sign(liar.change.mark, root, &[liar.change]);

    let runs = rig.lookup(&rig.index, 0..1 << 41);
    assert!(matches!(runs[..], [(_, Found::Hole)]));
    assert!(
        rig.commit(&[Edit::Write(5..6)], THOROUGH),
        "the census goes on"
    );
    assert_eq!(rig.servers.counts.get().reads, u64::from(MAX_LEVEL) + 1);
}

/// Pages that point at anything: each other, their own leaves, one leaf many times, dead parts,
/// segments to come, and blocks that the volume does not have yet. A few are damaged.
pub fn commit_junk(rig: &mut Rig, rng: &mut ChaCha8Rng) {
    let mut liar = Liar::new(rig);
    for _ in 0..rng.random_range(1..6) {
        liar.data(rig, rng.random_range(1..400));
    }
    let own = rig.servers.next_id(liar.change.mark);
    let lines = rig.servers.all_lines();
    let mut segments: Vec<_> = (lines.iter().chain(&liar.change.adds).map(|l| l.segment)).collect();
    segments.push(own);
    for (ahead, counter) in [(1, 0), (2, 0), (2, 1), (4, 0), (0, 99)] {
        let mut future = SegmentId { counter, ..own };
        future.mark.number += ahead;
        segments.push(future);
    }

    let old_top = rig.index.tree().root.top;
    let mut sites: Vec<Site> = Vec::new();
    for level in [0, 0, 0, 0, 1, 1, 1, 2]
        .into_iter()
        .take(rng.random_range(1..=8))
    {
        let (mut extents, mut end) = (Vec::new(), 0);
        loop {
            let start = end + rng.random_range(0..[20, 300, 30_000][usize::from(level)]);
            let longest = [3, 100][rng.random_range(0..2)];
            end = start + rng.random_range(1..longest);
            if end > span(level) {
                break;
            }
            extents.push(match rng.random_range(0..10) {
                0 => Extent::new(start..end, Value::Hole),
                1 => Extent::new(start..end, Value::Invalid),
                _ => data(
                    start..end,
                    *segments.choose(rng).unwrap(),
                    rng.random_range(0..150),
                ),
            });
        }

        let below: Vec<_> = sites.iter().filter(|site| site.level < level).collect();
        let slots = (0..[0, 40, 3][usize::from(level)]).filter_map(|slot| {
            let (site, segment) = (**below.choose(rng)?, *segments.choose(rng)?);
            let link = match rng.random_range(0..20) {
                0 => Link::Stored(Child::Invalid),
                1 => Link::Stored(Child::Page(Pointer { segment, site })),
                2 => {
                    Link::Stored(old_top.filter(|top| top.site().is_none_or(|s| s.level < level))?)
                }
                3..10 => return None,
                _ => Link::Local(site),
            };
            Some((slot, link))
        });
        let children: Vec<_> = slots.collect();
        sites.push(liar.page(level, &extents, &children));
        if rng.random_ratio(1, 10) {
            let at = rng.random_range(0..liar.pages.len());
            liar.pages[at] = rng.random();
        }
        let padding = rng.random_range(0..100_000);
        liar.pages.resize(liar.pages.len() + padding, 0);
    }

    liar.store_pages(rig);
    for line in liar
        .change
        .adds
        .iter_mut()
        .filter(|line| line.live.len() > 1)
    {
        line.live = line.live.without(Parts(1 << rng.random_range(0..8)));
    }
    let dropped = lines.iter().filter(|_| rng.random_ratio(1, 5));
    liar.change.drops = dropped.map(|line| (line.segment, line.live)).collect();
    let top = Pointer {
        segment: own,
        site: *sites.last().unwrap(),
    };
    let blocks = [
        rig.blocks(),
        rig.blocks(),
        rig.blocks() / 2,
        rig.blocks() + 1,
    ];
    liar.commit_root(rig, root(*blocks.choose(rng).unwrap(), top));
}

#[test]
fn correct_commits_and_cleaning_never_change_what_junk_reads_as() {
    let (mut data_blocks, mut invalid) = (0, 0);
    for seed in seeds(30) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let setup = Setup {
            cache_bytes: [0, 64 << 20][rng.random_range(0..2)],
            limits: random_limits(&mut rng),
            ..Setup::of([256, 9000, 70_000][rng.random_range(0..3)])
        };
        let mut rig = Rig::new(setup, seed);
        for _ in 0..2 {
            commit_junk(&mut rig, &mut rng);
            invalid += invalid_blocks(&rig).len();
            data_blocks += rig.model.len() - invalid_blocks(&rig).len();
            for _ in 0..6 {
                if rng.random_ratio(1, 8) {
                    rig.grow(rig.blocks() + rng.random_range(0..70_000));
                }
                rig.check();
                let edits = random_edits(&mut rig, [0, 3, 3000][rng.random_range(0..3)]);
                rig.commit(&edits, random_cleaning(&mut rng));
            }
            rig.clean(THOROUGH);
            rig.check();
        }
    }
    assert!(data_blocks > 10_000 && invalid > 10_000);
}
