//! Counts what a volume of terabytes costs. Its index and its catalogs are real, and its data is not stored.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, ready};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use stonework_catalog::{Node, NodeCache, NodeStore, Nodes};
use stonework_map::*;
use stonework_task::{Driver, Session, Unavailable};
use stonework_wire::Priority;

use super::rig::{Setup, credentials, first_record, manager};
use super::servers::VOLUME;
use crate::backend::{Attempt, Backend};
use crate::cleaner::Limits;
use crate::{CensusMemory, Changes, Cleaning, Found, Index, PageCache, Target};

const CODE: Code = Code::ALL[0];
const COMMIT_BLOCKS: u64 = 1 << 18;
static DATA: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

struct Servers {
    groups: u32,
    segments: Cell<u32>,
    pages: RefCell<HashMap<SegmentId, Bytes>>,
    nodes: RefCell<HashMap<Digest, Rc<Node>>>,
    /// The holder's cache, and the requests that it has made for pages and nodes.
    cache: RefCell<NodeCache>,
    fetches: Cell<u64>,
    page_bytes_put: Cell<u64>,
    copied_blocks: Cell<u64>,
}

impl Servers {
    fn new_segment(&self, mark: Mark, blocks: usize) -> Certified {
        let number = self.segments.replace(self.segments.get() + 1);
        let shape = Shape::new(CODE, MAX_PART_ROWS, blocks).unwrap();
        let segment = SegmentId {
            volume: VOLUME,
            group: GroupId(number % self.groups),
            mark,
            counter: number % 8192,
        };
        let line = Line {
            segment,
            descriptor: Digest::default(),
            shape,
            live: Parts::first(shape.parts()),
        };
        let certificate = Certificate::default();
        Certified { line, certificate }
    }
}

/// The nodes as the holder gets them.
impl Nodes for Servers {
    async fn load(&self, name: Digest) -> Result<Rc<Node>, Unavailable> {
        let cache = self.cache.borrow();
        Ok(cache.get(name).unwrap_or_else(|| {
            self.fetches.update(|count| count + 1);
            cache.insert(name, Node::clone(&self.nodes.borrow()[&name]))
        }))
    }
}

struct Members<'a>(&'a Servers);

impl Nodes for Members<'_> {
    async fn load(&self, name: Digest) -> Result<Rc<Node>, Unavailable> {
        Ok(self.0.nodes.borrow()[&name].clone())
    }
}

impl NodeStore for Members<'_> {
    async fn save(&self, node: Node) -> Digest {
        let name = Node::name_of(&node.encode());
        self.0.nodes.borrow_mut().insert(name, node.into());
        name
    }
}

impl Backend for Servers {
    fn cipher(&self, _: VolumeId) -> &Cipher {
        &Cipher::Plain
    }

    fn put(&self, mark: Mark, data: Vec<Bytes>) -> LocalBoxFuture<'static, Certified> {
        let bytes: usize = data.iter().map(Bytes::len).sum();
        let stored = self.new_segment(mark, bytes / BLOCK_BYTES);
        if data[0] != DATA[..] {
            self.page_bytes_put.update(|sum| sum + bytes as u64);
            (self.pages.borrow_mut()).insert(stored.line.segment, data.concat().into());
        } else {
            (self.copied_blocks).update(|sum| sum + (bytes / BLOCK_BYTES) as u64);
        }
        ready(stored).boxed_local()
    }

    fn groups(&self) -> usize {
        self.groups as usize
    }

    fn free_parts(&self) -> u64 {
        1 << 40
    }

    fn changed(
        &self,
        _: GroupId,
        _: [CatalogRoot; 2],
        _: Mark,
        _: usize,
    ) -> Attempt<'_, Vec<SegmentId>> {
        unreachable!("no difference is taken")
    }

    fn is_awaited(&self) -> bool {
        false
    }

    fn read<'a>(
        &'a self,
        line: &'a Line,
        blocks: &'a [u16],
        _: Priority,
    ) -> Attempt<'a, Vec<Bytes>> {
        let pages = self.pages.borrow().get(&line.segment).cloned();
        self.fetches
            .update(|count| count + u64::from(pages.is_some()));
        let read = |&block: &u16| match &pages {
            Some(pages) => pages
                .slice(usize::from(block) * BLOCK_BYTES..)
                .slice(..BLOCK_BYTES),
            None => Bytes::from_static(&DATA),
        };
        ready(Ok(blocks.iter().map(read).collect())).boxed_local()
    }

    fn find(&self, root: CatalogRoot, segment: SegmentId) -> Attempt<'_, Option<Line>> {
        stonework_catalog::find(self, root, segment).boxed_local()
    }

    fn lines(
        &self,
        _: GroupId,
        root: CatalogRoot,
        after: Option<SegmentId>,
    ) -> Attempt<'_, Vec<Line>> {
        stonework_catalog::lines(self, root, after).boxed_local()
    }
}

struct Holder {
    driver: Driver,
    session: Session,
    servers: Rc<Servers>,
}

impl Holder {
    fn new(blocks: u64) -> Self {
        // In a fleet a volume has a group for each 128 GiB.
        let groups = (blocks >> 25).clamp(2, 64) as usize;
        let driver = Driver::new(manager().public(), [0; 32]);
        let volume = first_record(Setup {
            groups,
            ..Setup::of(blocks)
        });
        let servers = Servers {
            groups: groups as u32,
            segments: Cell::default(),
            pages: RefCell::default(),
            nodes: RefCell::default(),
            cache: NodeCache::new(0).into(),
            fetches: Cell::default(),
            page_bytes_put: Cell::default(),
            copied_blocks: Cell::default(),
        };
        Self {
            session: Session::new(driver.context(), credentials(&volume)),
            driver,
            servers: servers.into(),
        }
    }

    /// With empty caches, which take their usual shares of a worker's memory.
    fn open(&self, memory_bytes: usize) -> Index {
        self.servers
            .cache
            .replace(NodeCache::new(memory_bytes / 16));
        let cache = PageCache::new(memory_bytes / 16 * 5);
        let limits = Limits::new(cache.budget_bytes());
        Index::with_backend(&self.session, self.servers.clone(), &cache, limits)
    }

    fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            if let Some(output) = future.as_mut().now_or_never() {
                return output;
            }
            self.driver
                .poll_timeout()
                .inspect(|&due| self.driver.set_time(due));
            self.driver.run();
        }
    }

    /// Writes and commits ascending runs of one length. Returns the parts that it has dropped.
    fn commit(&self, index: &Index, runs: &[Range<u64>], cleaning: Cleaning) -> usize {
        let mut volume = Volume::clone(&self.session.volume());
        volume.mark.number += 1;
        let (mut changes, length) = (Changes::default(), runs[0].clone().count());
        for runs in runs.chunks(MAX_SEGMENT_BLOCKS / length) {
            let stored = self.servers.new_segment(volume.mark, runs.len() * length);
            for (first, run) in (0..).step_by(length).zip(runs) {
                let segment = stored.line.segment;
                changes
                    .runs
                    .push((run.clone(), Target::Data { segment, first }));
            }
            changes.segments.push(stored);
        }

        let prepared = self.run(index.prepare(volume.mark, changes, cleaning));
        let mut catalogs = BTreeMap::from_iter(volume.view.catalogs);
        for (change, _) in &prepared.catalogs {
            let root = catalogs.entry(change.group).or_default();
            *root = self
                .run(stonework_catalog::apply(
                    &Members(&self.servers),
                    *root,
                    change,
                ))
                .unwrap();
        }
        volume.view = View {
            commit: volume.view.commit + 1,
            mark: volume.mark,
            root: prepared.root,
            catalogs: catalogs.into_iter().collect(),
            size_bytes: volume.size_bytes,
            ..View::default()
        };
        volume.revision += 1;
        self.session.update(credentials(&volume));
        let drops = prepared.catalogs.iter().flat_map(|it| &it.0.drops);
        drops.map(|(_, parts)| parts.len()).sum()
    }

    /// Writes the whole volume in order.
    fn fill(&self, index: &Index) {
        let starts = (0..self.session.volume().blocks()).step_by(MAX_SEGMENT_BLOCKS);
        let runs = Vec::from_iter(starts.map(|start| start..start + MAX_SEGMENT_BLOCKS as u64));
        for runs in runs.chunks(4096) {
            self.commit(index, runs, Cleaning::default());
        }
    }

    /// Like [`Self::commit`], for so many random blocks.
    fn scatter(
        &self,
        index: &Index,
        rng: &mut ChaCha8Rng,
        count: u64,
        cleaning: Cleaning,
    ) -> usize {
        let blocks = self.session.volume().blocks();
        let picks = rand::seq::index::sample(rng, blocks as usize, count as usize);
        let mut runs = Vec::from_iter(picks.iter().map(|it| it as u64..it as u64 + 1));
        runs.sort_unstable_by_key(|run| run.start);
        self.commit(index, &runs, cleaning)
    }

    /// Prints what each of so many calls costs on average.
    fn measure(&self, name: &str, count: u32, mut call: impl FnMut()) {
        let Servers {
            fetches,
            page_bytes_put,
            ..
        } = &*self.servers;
        let (start, ..) = (Instant::now(), fetches.take(), page_bytes_put.take());
        (0..count).for_each(|_| call());
        println!(
            "  {name}: {:.1?}, {:.2} fetches, {} KiB of pages",
            start.elapsed() / count,
            fetches.get() as f64 / f64::from(count),
            page_bytes_put.get() / 1024 / u64::from(count)
        );
    }
}

/// How the live blocks of a victim lie.
#[derive(Clone, Copy, Debug)]
enum Ageing {
    /// An eighth of a volume that was written in order has been overwritten.
    Light,
    /// All has been written at random, and a quarter once more. Each block of a part has another leaf.
    Scattered,
}

/// The fetches of pages and nodes for each block that the cleaner copies. Its thread's cache holds next to
/// nothing of the index, as in a volume that is 200 times as large. A lot has the share of the volume that
/// a GiB has of `like_gib`.
fn cleaning_cost(blocks: u64, ageing: Ageing, like_gib: u64, memory: &CensusMemory) -> f64 {
    let (holder, rng) = (Holder::new(blocks), &mut ChaCha8Rng::seed_from_u64(1));
    let index = holder.open(1 << 30);
    match ageing {
        Ageing::Light => {
            holder.fill(&index);
            holder.scatter(&index, rng, blocks / 8, Cleaning::default());
        }
        Ageing::Scattered => {
            let order = rand::seq::index::sample(rng, blocks as usize, blocks as usize).into_vec();
            for picks in order.chunks(order.len() / 256) {
                let mut runs = Vec::from_iter(picks.iter().map(|&it| it as u64..it as u64 + 1));
                runs.sort_unstable_by_key(|run| run.start);
                holder.commit(&index, &runs, Cleaning::default());
            }
            (0..64)
                .for_each(|_| _ = holder.scatter(&index, rng, blocks / 256, Cleaning::default()));
        }
    }

    let (servers, cache) = (holder.servers.clone(), PageCache::new(128 << 10));
    cache.lend(memory);
    let limits = Limits {
        victim_bytes: 16 << 10,
        window_bytes: 32 << 10,
        steps: blocks / 16,
        ..Limits::new(0)
    };
    let index = Index::with_backend(&holder.session, servers, &cache, limits);
    let cleaning = Cleaning {
        wanted_parts: u64::MAX,
        allowed_parts: blocks / 64 / like_gib,
        ahead_parts: blocks / 64 / like_gib,
        ..Cleaning::default()
    };
    let copied = &holder.servers.copied_blocks;
    let clean = |share: u64, rng: &mut ChaCha8Rng| {
        holder.servers.fetches.take();
        copied.take();
        while copied.get() < blocks / share {
            holder.scatter(&index, rng, 1, cleaning);
        }
        holder.servers.fetches.get() as f64 / copied.get() as f64
    };
    // The first census has no copies beside it.
    clean(128, rng);
    clean(if memory.0.load(Relaxed) > 0 { 12 } else { 128 }, rng)
}

#[test]
fn cleaning_takes_few_fetches_for_a_copy_in_a_huge_volume() {
    for (blocks, ageing) in [(1 << 22, Ageing::Light), (1 << 20, Ageing::Scattered)] {
        let cost = cleaning_cost(blocks, ageing, 512, &CensusMemory::new(1 << 30));
        assert!(cost <= 1.5, "{ageing:?}: {cost:.2} fetches for each copy");
    }
}

#[test]
fn a_volume_gives_its_census_memory_back() {
    let memory = CensusMemory::new(1 << 30);
    cleaning_cost(1 << 19, Ageing::Light, 512, &memory);
    assert_eq!(memory.0.load(Relaxed), 1 << 30);
}

#[test]
#[ignore = "prints measurements"]
fn measure_cleaning_costs() {
    for ageing in [Ageing::Light, Ageing::Scattered] {
        let ample = 1 << 30;
        let sizes = [
            (4, 512, 0),
            (16, 512, 0),
            (4, 512, ample),
            (16, 512, ample),
            (16, 3072, ample),
            (16, 16_384, ample),
        ];
        for (gib, like_gib, bytes) in sizes {
            let cost = cleaning_cost(gib << 18, ageing, like_gib, &CensusMemory::new(bytes));
            println!(
                "{ageing:?}, {gib} GiB like {like_gib}, {bytes} bytes to reserve: {cost:.2} fetches for each copy"
            );
        }
    }
}

#[test]
#[ignore = "prints measurements, and takes 5 GB of memory"]
fn measure_large_volumes() {
    for (gib, memory_mib) in [(16, 80), (1024, 80), (16384, 80), (16384, 8192)] {
        println!("{gib} GiB, written in order, on a worker with {memory_mib} MiB");
        let (blocks, rng) = (gib << 18, &mut ChaCha8Rng::seed_from_u64(1));
        let holder = Holder::new(blocks);
        holder.fill(&holder.open(memory_mib << 20));

        let index = holder.open(memory_mib << 20);
        let read = |rng: &mut ChaCha8Rng, span: u64| {
            let block = rng.random_range(0..span);
            let found = holder.run(index.lookup(block..block + 1));
            assert!(matches!(found[..], [(1, Found::Data { .. })]));
        };
        let write = |rng: &mut _, count, cleaning| holder.scatter(&index, rng, count, cleaning);
        holder.measure("the first lookup", 1, || read(rng, blocks));
        holder.measure("a lookup in 16 GiB", 2_000_000, || read(rng, 16 << 18));
        holder.measure("a lookup anywhere", 2_000_000, || read(rng, blocks));
        for (count, commits) in [(COMMIT_BLOCKS, 16), (1000, 100)] {
            let name = format!("a commit of {count} scattered blocks");
            holder.measure(&name, commits, || {
                _ = write(rng, count, Cleaning::default())
            });
        }
        holder.measure("a lookup anywhere", 500_000, || read(rng, blocks));

        let (mut dropped, parts) = (0, COMMIT_BLOCKS / 64);
        let cleaning = Cleaning {
            wanted_parts: parts,
            allowed_parts: parts,
            ..Cleaning::default()
        };
        holder.measure("a large commit that cleans", 16, || {
            dropped += write(rng, COMMIT_BLOCKS, cleaning)
        });
        println!(
            "  which drops {} parts; the index has {} MB",
            dropped / 16,
            index.tree().bytes() / 1_000_000
        );
    }
}
