//! Servers that keep segments and catalogs in a map, and refuse what members would.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use stonework_map::*;
use stonework_task::{Context, Unavailable};
use stonework_wire::Priority;

use crate::backend::{Attempt, Backend};

pub const VOLUME: VolumeId = VolumeId(7);

type Catalog = BTreeMap<SegmentId, Line>;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub reads: u64,
    pub blocks_read: u64,
    pub blocks_put: u64,
    pub parts_put: u64,
    pub index_blocks_put: u64,
}

#[derive(Clone)]
pub struct Servers {
    pub volume: Cell<VolumeId>,
    context: Context,
    code: Code,
    pub quota_parts: Cell<u64>,
    /// The parts that each group holds.
    used: RefCell<Vec<u64>>,
    /// Each segment's blocks, and the parts that are not freed.
    segments: RefCell<BTreeMap<SegmentId, (Vec<Bytes>, Parts)>>,
    /// Each group's catalog, with its name.
    catalogs: RefCell<BTreeMap<GroupId, (Digest, Catalog)>>,
    /// The catalogs that can be compared.
    remembered: RefCell<BTreeMap<(GroupId, Digest), Catalog>>,
    /// The next counter of each mark.
    counters: RefCell<BTreeMap<Mark, u32>>,
    pub counts: Cell<Counts>,
    /// One in so many reads fails.
    pub failing_one_in: Cell<Option<u64>>,
    pub lost: RefCell<BTreeSet<SegmentId>>,
    /// A snapshot is asked for once so many parts have been put.
    pub awaited_after_parts: Cell<Option<u64>>,
}

impl Servers {
    pub fn new(context: &Context, code: Code, groups: usize, quota_parts: u64) -> Rc<Self> {
        Rc::new(Self {
            volume: VOLUME.into(),
            awaited_after_parts: Cell::default(),
            context: context.clone(),
            code,
            quota_parts: quota_parts.into(),
            used: vec![0; groups].into(),
            segments: Default::default(),
            catalogs: Default::default(),
            remembered: Default::default(),
            counters: Default::default(),
            counts: Default::default(),
            failing_one_in: Default::default(),
            lost: Default::default(),
        })
    }

    pub fn remember_catalogs(&self) {
        for (&group, (name, catalog)) in self.catalogs.borrow().iter() {
            (self.remembered.borrow_mut()).insert((group, *name), catalog.clone());
        }
    }

    pub fn used_parts(&self) -> u64 {
        self.used.borrow().iter().sum()
    }

    pub fn fullest_group_parts(&self) -> u64 {
        self.used.borrow().iter().copied().max().unwrap()
    }

    pub fn block(&self, segment: SegmentId, block: usize) -> Bytes {
        self.segments.borrow()[&segment].0[block].clone()
    }

    /// The id that the next segment gets, if it has this mark.
    pub fn next_id(&self, mark: Mark) -> SegmentId {
        let used = self.used.borrow();
        let group = (0..used.len()).min_by_key(|&group| used[group]).unwrap();
        SegmentId {
            volume: self.volume.get(),
            group: GroupId(group as u32),
            mark,
            counter: self.counters.borrow().get(&mark).copied().unwrap_or(0),
        }
    }

    pub fn store(&self, mark: Mark, data: Vec<Bytes>) -> Certified {
        let blocks = data.iter().flat_map(|item| {
            assert!(item.len().is_multiple_of(BLOCK_BYTES));
            let starts = (0..item.len()).step_by(BLOCK_BYTES);
            starts.map(|start| item.slice(start..start + BLOCK_BYTES))
        });
        let blocks: Vec<_> = blocks.collect();
        let shape = Shape::new(self.code, MAX_PART_ROWS, blocks.len()).unwrap();
        let (segment, live) = (self.next_id(mark), Parts::first(shape.parts()));
        self.counters.borrow_mut().insert(mark, segment.counter + 1);

        let used = &mut self.used.borrow_mut()[segment.group.0 as usize];
        *used += live.len() as u64;
        assert!(*used <= self.quota_parts.get(), "the put would never end");
        self.counts.update(|counts| Counts {
            blocks_put: counts.blocks_put + blocks.len() as u64,
            parts_put: counts.parts_put + live.len() as u64,
            ..counts
        });
        self.segments.borrow_mut().insert(segment, (blocks, live));
        Certified {
            line: Line {
                segment,
                descriptor: Digest::default(),
                shape,
                live,
            },
            certificate: Certificate::default(),
        }
    }

    /// Applies a commit's changes, frees all up to its mark that is then in no catalog, and returns the catalogs.
    pub fn commit(
        &self,
        after: &View,
        mark: Mark,
        changes: &[CatalogChange],
    ) -> Vec<(GroupId, CatalogRoot)> {
        let mut catalogs = self.catalogs.borrow_mut();
        for change in changes {
            assert_eq!(change.after, after.commit);
            assert!(change.adds.len() <= CatalogChange::MAX_ADDS);
            assert!(change.drops.len() <= CatalogChange::MAX_DROPS);
            assert!(change.adds.is_sorted_by(|a, b| a.segment < b.segment));
            assert!(change.drops.is_sorted_by(|a, b| a.0 < b.0));

            let (name, catalog) = catalogs.entry(change.group).or_default();
            name.0[..8].copy_from_slice(&(after.commit + 1).to_le_bytes());
            for (segment, parts) in &change.drops {
                let line = catalog.get_mut(segment).expect("a live segment");
                assert!(!parts.is_empty() && parts.without(line.live).is_empty());
                line.live = line.live.without(*parts);
            }
            catalog.retain(|_, line| !line.live.is_empty());
            for line in &change.adds {
                assert!(after.mark < line.segment.mark && line.segment.mark <= change.mark);
                assert!(line.segment.group == change.group && !line.live.is_empty());
                catalog.insert(line.segment, *line);
            }
        }

        self.segments.borrow_mut().retain(|segment, (_, held)| {
            if segment.mark > mark {
                return true;
            }
            let catalog = catalogs.get(&segment.group);
            let line = catalog.and_then(|(_, catalog)| catalog.get(segment));
            *held = line.map_or(Parts::default(), |line| line.live);
            line.is_some()
        });
        let roots = catalogs.iter().map(|(&group, (node, catalog))| {
            let parts = catalog.values().map(|line| line.live.len() as u64).sum();
            (group, CatalogRoot { node: *node, parts })
        });
        let roots: Vec<_> = roots.filter(|(_, root)| root.parts > 0).collect();
        self.used.borrow_mut().fill(0);
        for (segment, (_, held)) in &*self.segments.borrow() {
            self.used.borrow_mut()[segment.group.0 as usize] += held.len() as u64;
        }
        roots
    }

    pub fn all_lines(&self) -> Vec<Line> {
        let catalogs = self.catalogs.borrow();
        let lines = catalogs.values().flat_map(|(_, catalog)| catalog.values());
        lines.copied().collect()
    }

    async fn round_trip(&self) -> Result<(), Unavailable> {
        self.context.sleep(Duration::from_millis(1)).await;
        match self.failing_one_in.get() {
            Some(odds) if self.context.random::<u64>().is_multiple_of(odds) => Err(Unavailable),
            _ => Ok(()),
        }
    }

    async fn catalog<T>(
        &self,
        group: GroupId,
        root: CatalogRoot,
        read: impl FnOnce(&Catalog) -> T,
    ) -> Result<T, Unavailable> {
        self.round_trip().await?;
        let (name, catalog) = &self.catalogs.borrow()[&group];
        (*name == root.node)
            .then(|| read(catalog))
            .ok_or(Unavailable)
    }
}

impl Backend for Servers {
    fn cipher(&self, _: VolumeId) -> &Cipher {
        &Cipher::Plain
    }

    fn put(&self, mark: Mark, data: Vec<Bytes>) -> LocalBoxFuture<'static, Certified> {
        // The cleaner's copies come block by block, and pages as one item.
        let index_blocks = if data.len() == 1 {
            data[0].len() / BLOCK_BYTES
        } else {
            0
        };
        self.counts.update(|counts| Counts {
            index_blocks_put: counts.index_blocks_put + index_blocks as u64,
            ..counts
        });
        let stored = self.store(mark, data);
        let sleep = self.context.sleep(Duration::from_millis(1));
        sleep.map(|()| stored).boxed_local()
    }

    fn changed(
        &self,
        group: GroupId,
        roots: [CatalogRoot; 2],
        through: Mark,
        max_segments: usize,
    ) -> Attempt<'_, Vec<SegmentId>> {
        let (remembered, empty) = (self.remembered.borrow(), Catalog::new());
        let [old, new] = roots.map(|root| match root.parts {
            0 => &empty,
            _ => &remembered[&(group, root.node)],
        });
        let segments = BTreeSet::from_iter(old.keys().chain(new.keys()).copied()).into_iter();
        let changed = segments.filter(|it| it.mark <= through && old.get(it) != new.get(it));
        std::future::ready(Ok(changed.take(max_segments).collect())).boxed_local()
    }

    fn is_awaited(&self) -> bool {
        (self.awaited_after_parts.get()).is_some_and(|parts| parts <= self.counts.get().parts_put)
    }

    fn groups(&self) -> usize {
        self.used.borrow().len()
    }

    fn free_parts(&self) -> u64 {
        self.quota_parts.get() * self.used.borrow().len() as u64 - self.used_parts()
    }

    fn read<'a>(
        &'a self,
        line: &'a Line,
        blocks: &'a [u16],
        _: Priority,
    ) -> Attempt<'a, Vec<Bytes>> {
        assert!(blocks.is_sorted_by(|a, b| a < b));
        self.counts.update(|counts| Counts {
            reads: counts.reads + 1,
            blocks_read: counts.blocks_read + blocks.len() as u64,
            ..counts
        });
        Box::pin(async move {
            self.round_trip().await?;
            let segments = self.segments.borrow();
            let is_lost = self.lost.borrow().contains(&line.segment);
            let stored = segments.get(&line.segment).filter(|_| !is_lost);
            let (data, held) = stored.ok_or(Unavailable)?;
            let read = |&block: &u16| {
                let leaf = line.shape.locate(block.into()).expect("within the shape");
                let block = data[usize::from(block)].clone();
                held.contains(leaf.part).then_some(block).ok_or(Unavailable)
            };
            blocks.iter().map(read).collect()
        })
    }

    fn find(&self, root: CatalogRoot, segment: SegmentId) -> Attempt<'_, Option<Line>> {
        let find = move |catalog: &Catalog| catalog.get(&segment).copied();
        self.catalog(segment.group, root, find).boxed_local()
    }

    fn lines(
        &self,
        group: GroupId,
        root: CatalogRoot,
        after: Option<SegmentId>,
    ) -> Attempt<'_, Vec<Line>> {
        let lines = move |catalog: &Catalog| {
            let rest = catalog.range(after.unwrap_or_default()..);
            let rest = rest.filter(|(segment, _)| Some(**segment) != after);
            rest.map(|(_, line)| *line).take(8).collect()
        };
        self.catalog(group, root, lines).boxed_local()
    }
}
