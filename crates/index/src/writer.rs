//! Writes the pages that a commit changes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;
use stonework_map::{BLOCK_BYTES, Certified, Mark, Volume};
use stonework_wire::Priority;

use crate::extent::{Extent, Value, gaps, overlay};
use crate::page::{
    Child, Link, MAX_CHILD_BYTES, MAX_CHILDREN, MAX_EXTENT_BYTES, MAX_EXTENTS, MAX_HEADER_BYTES,
    MAX_LEVEL, Page, Pointer, Site, span,
};
use crate::root::Root;
use crate::stamps;
use crate::tree::{MAX_FETCHES, Tree, part_bytes, plausible};
use crate::walk::Place;

/// The deltas of one level hold about this many extents in all, so that even a huge volume's inner
/// pages are small enough to stay cached.
const EXTENTS_PER_LEVEL: u64 = 1 << 18;

/// What a page takes beside its lists, and in its parent.
const PAGE_OVERHEAD_BYTES: u64 = (MAX_HEADER_BYTES + MAX_CHILD_BYTES) as u64;

/// The most parts that the pages of a commit with so many runs take. The commit may rewrite them all.
pub(crate) fn max_parts(root: &Root, volume: &Volume, runs: u64) -> u64 {
    let old_bytes = root.site().map_or(0, |site| {
        plausible(volume, site.tree_bytes).saturating_add(plausible(volume, site.growth_bytes))
    });
    let top = top_level(root.top, volume.blocks());
    parts_of_tree(volume, (volume.blocks(), top), old_bytes, runs)
}

/// Like [`max_parts`], for the stamps.
pub(crate) fn max_stamp_parts(root: &Root, volume: &Volume, runs: u64) -> u64 {
    let old = root.stamps.and_then(|top| top.site());
    let old_bytes = old.map_or(0, |site| site.tree_bytes + site.growth_bytes);
    let sectors = stamps::addresses(volume.blocks()).end - stamps::BASE;
    let top = top_level(root.stamps, sectors);
    parts_of_tree(volume, (sectors, top), old_bytes, runs)
}

/// For a tree of so many addresses, whose top page has this level.
fn parts_of_tree(volume: &Volume, (blocks, top): (u64, u8), old_bytes: u64, runs: u64) -> u64 {
    // A run may cut an older extent in two. One more run clears what the volume has grown by.
    let run_bytes = 2 * MAX_EXTENT_BYTES as u64 + growth_bytes(top);
    let by_contents = old_bytes.saturating_add(runs.saturating_add(1).saturating_mul(run_bytes));

    let level_bytes = |level: u8| {
        let pages = blocks.div_ceil(span(level));
        let extents = blocks.min(pages * max_extents(level, blocks) as u64);
        pages * PAGE_OVERHEAD_BYTES + extents * MAX_EXTENT_BYTES as u64
    };
    let has_only_top = blocks <= MAX_EXTENTS as u64;
    let by_size = (u8::from(has_only_top)..=top).map(level_bytes).sum();

    // No page crosses the end of a segment, and each group may take a short segment.
    let bytes = by_contents.min(by_size);
    let parts = (bytes + bytes / 30).div_ceil(part_bytes(volume)).max(1);
    parts + (parts - 1).min(volume.shares.len().saturating_sub(1) as u64)
}

/// On its way down from this level, an extent may cut another at each level, and need a new page.
fn growth_bytes(level: u8) -> u64 {
    match level {
        0 => 0,
        _ => u64::from(level) * MAX_EXTENT_BYTES as u64 + PAGE_OVERHEAD_BYTES,
    }
}

fn top_level(old: Option<Child>, blocks: u64) -> u8 {
    let lowest = old
        .and_then(|old| old.site())
        .map_or(1, |site| site.level.max(1));
    let level = (lowest..=MAX_LEVEL).find(|&level| span(level) >= blocks);
    level.expect("the highest level spans every volume")
}

/// The extents that cross from one slot into the next never move down, so a delta has room for those.
fn max_extents(level: u8, blocks: u64) -> usize {
    let share = EXTENTS_PER_LEVEL * span(level) / blocks.max(1);
    share.clamp(MAX_CHILDREN as u64, MAX_EXTENTS as u64) as usize
}

/// A child of a page that is being rewritten.
#[derive(Clone, Copy)]
enum Draft {
    Kept(Child),
    /// A new page, in the writer's segment of this number.
    Written(usize, Site),
}

/// A page that is being rewritten.
struct Node {
    place: Place,
    delta: Vec<Extent>,
    children: BTreeMap<u64, Draft>,
}

impl Node {
    /// `old` is what the slot held. If that is a page of a lower level, it becomes the first child.
    async fn open(tree: &Rc<Tree>, place: Place, old: Option<Child>, blocks: u64) -> Self {
        let Place { base, level } = place;
        let covered = base..blocks.min(base + span(level));
        let mut node = Self {
            place,
            delta: Vec::new(),
            children: BTreeMap::new(),
        };

        let page = match old {
            None => return node,
            Some(Child::Invalid) => None,
            Some(child @ Child::Page(pointer)) if pointer.site.level < level => {
                node.children.insert(0, Draft::Kept(child));
                return node;
            }
            Some(Child::Page(pointer)) => tree.page(pointer, Priority::Background).await,
        };
        match page {
            None => node.delta.push(Extent::new(covered, Value::Invalid)),
            Some(page) => {
                node.delta.extend(page.extents(base, covered));
                let children = page.children(0..MAX_CHILDREN as u64);
                (node.children).extend(children.map(|(slot, child)| (slot, Draft::Kept(child))));
            }
        }
        node
    }

    fn slot_width(&self) -> u64 {
        span(self.place.level.saturating_sub(1))
    }

    fn slot_of(&self, block: u64) -> u64 {
        (block - self.place.base) / self.slot_width()
    }

    /// The slot that has the whole extent, if one has.
    fn slot_around(&self, extent: &Extent) -> Option<u64> {
        let slot = self.slot_of(extent.start);
        (slot == self.slot_of(extent.end - 1)).then_some(slot)
    }

    /// The most that the delta adds to the tree on its way down. Extents that lie within one leaf share
    /// their new pages.
    fn growth_bytes(&self) -> u64 {
        let level = self.place.level;
        let by_leaf = (self.delta).chunk_by(|a, b| a.start / span(0) == (b.end - 1) / span(0));
        let sharing = by_leaf.map(|extents| extents.len().saturating_sub(level.into()) as u64);
        let shared_bytes = sharing.sum::<u64>() * PAGE_OVERHEAD_BYTES;
        (self.delta.len() as u64 * growth_bytes(level)).saturating_sub(shared_bytes)
    }

    /// Puts newer extents into the delta. Then it drops the children that the delta hides entirely,
    /// and the holes that hide nothing.
    fn take_in(&mut self, newer: &[Extent], blocks: u64) {
        let (base, width) = (self.place.base, self.slot_width());
        let mut delta = overlay(std::mem::take(&mut self.delta), newer);

        let visible = gaps(&delta, base..blocks);
        self.children.retain(|slot, _| {
            let start = base + slot * width;
            let gap = visible.get(visible.partition_point(|gap| gap.end <= start));
            gap.is_some_and(|gap| gap.start < start + width)
        });

        delta.retain(|extent| {
            let slots = self.slot_of(extent.start)..=self.slot_of(extent.end - 1);
            extent.value != Value::Hole || self.children.range(slots).next().is_some()
        });
        self.delta = delta;
    }

    /// Chooses the children to rewrite, and takes their extents out of the delta: those with a page
    /// that must move, and then those with the most extents, until the delta is small enough.
    fn hand_down(&mut self, moving: &[Place], max_extents: usize) -> BTreeMap<u64, Vec<Extent>> {
        let mut chosen = BTreeMap::new();
        for place in moving.iter().filter(|p| p.level < self.place.level) {
            let slot = self.slot_of(place.base);
            if self.children.contains_key(&slot) {
                chosen.insert(slot, Vec::new());
            }
        }

        let mut counts = [0; MAX_CHILDREN];
        for slot in self.delta.iter().filter_map(|e| self.slot_around(e)) {
            counts[slot as usize] += 1;
        }
        let mut slots: Vec<_> = (0..).zip(counts).filter(|&(_, count)| count > 0).collect();
        slots.sort_by_key(|&(slot, count)| (chosen.contains_key(&slot), count));
        let mut left = self.delta.len();
        for (slot, count) in slots.into_iter().rev() {
            if left > max_extents || chosen.contains_key(&slot) {
                chosen.insert(slot, Vec::with_capacity(count));
                left -= count;
            }
        }

        for extent in std::mem::take(&mut self.delta) {
            let child = (self.slot_around(&extent)).and_then(|slot| chosen.get_mut(&slot));
            child.unwrap_or(&mut self.delta).push(extent);
        }
        assert!(self.delta.len() <= max_extents);
        chosen
    }
}

/// What [`Writer::write`] has stored.
pub(crate) struct Written {
    pub top: Option<Child>,
    pub stamps: Option<Child>,
    pub segments: Vec<Certified>,
    /// The pages that the new tree no longer has.
    pub replaced: Vec<Pointer>,
}

/// Lays new pages end to end into segments, each child before its parent.
pub(crate) struct Writer<'a> {
    tree: &'a Rc<Tree>,
    volume: &'a Volume,
    mark: Mark,
    /// Those of the tree that is being written: of the blocks, and then of the stamps.
    addresses: Range<u64>,
    stored: Vec<Certified>,
    /// The next segment, and the pages in it.
    buffer: Vec<u8>,
    sites: Vec<Site>,
    replaced: Vec<Pointer>,
    pages_since_pause: usize,
}

impl<'a> Writer<'a> {
    pub fn new(tree: &'a Rc<Tree>, volume: &'a Volume, mark: Mark) -> Self {
        Self {
            tree,
            volume,
            mark,
            addresses: 0..volume.blocks(),
            stored: Vec::new(),
            buffer: Vec::new(),
            sites: Vec::new(),
            replaced: Vec::new(),
            pages_since_pause: 0,
        }
    }

    /// Stores a tree that has these extents, and none of the old pages at the ascending places `moving`.
    pub async fn write(mut self, extents: &[Extent], moving: &[Place]) -> Written {
        let (root, blocks) = (self.tree.root, self.volume.blocks());
        let (extents, stamped) =
            extents.split_at(extents.partition_point(|e| e.start < stamps::BASE));
        let (moving, moving_stamps) =
            moving.split_at(moving.partition_point(|p| p.base < stamps::BASE));
        let mut node = self.open_top(root.top).await;

        // A liar's pages may speak of blocks that the volume did not have yet.
        if root.blocks < blocks {
            node.take_in(&[Extent::new(root.blocks..blocks, Value::Hole)], blocks);
        }
        let top = self.rewrite(node, extents, moving).await;

        let mut stamps = root.stamps.map(Draft::Kept);
        if !stamped.is_empty() || !moving_stamps.is_empty() {
            self.addresses = stamps::addresses(blocks);
            let node = self.open_top(root.stamps).await;
            stamps = self.rewrite(node, stamped, moving_stamps).await;
        }
        self.store().await;

        let stored = |top| match self.link(top) {
            Link::Stored(child) => child,
            Link::Local(_) => unreachable!("every segment is stored"),
        };
        Written {
            top: top.map(stored),
            stamps: stamps.map(stored),
            segments: self.stored,
            replaced: self.replaced,
        }
    }

    async fn open_top(&mut self, old: Option<Child>) -> Node {
        let Range { start: base, end } = self.addresses;
        let level = top_level(old, end - base);
        self.note_replaced(old, Place { base, level });
        Node::open(self.tree, Place { base, level }, old, end).await
    }

    async fn rewrite(
        &mut self,
        mut node: Node,
        newer: &[Extent],
        moving: &[Place],
    ) -> Option<Draft> {
        let blocks = self.addresses.end - self.addresses.start;
        node.take_in(newer, self.addresses.end);
        if node.place.level > 0 {
            let chosen = node.hand_down(moving, max_extents(node.place.level, blocks));
            let chosen: Vec<_> = chosen.into_iter().collect();
            for batch in chosen.chunks(MAX_FETCHES) {
                Box::pin(self.rewrite_children(&mut node, batch, moving)).await;
                self.pages_since_pause += batch.len();
                if self.pages_since_pause >= MAX_FETCHES {
                    self.pages_since_pause = 0;
                    self.tree.pause().await;
                }
            }
        }
        if node.delta.is_empty() && node.children.is_empty() {
            return None;
        }
        Some(self.append(&node).await)
    }

    async fn rewrite_children(
        &mut self,
        parent: &mut Node,
        batch: &[(u64, Vec<Extent>)],
        moving: &[Place],
    ) {
        let (tree, width) = (self.tree, parent.slot_width());
        let opening = batch.iter().map(|(slot, _)| {
            let old = parent.children.remove(slot).map(|draft| match draft {
                Draft::Kept(child) => child,
                Draft::Written(..) => unreachable!("a slot is rewritten once"),
            });
            let place = Place {
                base: parent.place.base + slot * width,
                level: parent.place.level - 1,
            };
            self.note_replaced(old, place);
            Node::open(tree, place, old, self.addresses.end)
        });
        let nodes = join_all(opening).await;

        for (node, (slot, newer)) in nodes.into_iter().zip(batch) {
            let below = |block: u64| moving.partition_point(|place| place.base < block);
            let moving = &moving[below(node.place.base)..below(node.place.base + width)];
            if let Some(draft) = self.rewrite(node, newer, moving).await {
                parent.children.insert(*slot, draft);
            }
        }
    }

    fn note_replaced(&mut self, old: Option<Child>, place: Place) {
        if let Some(Child::Page(pointer)) = old
            && pointer.site.level == place.level
        {
            self.replaced.push(pointer);
        }
    }

    async fn append(&mut self, node: &Node) -> Draft {
        let mut bytes = self.encode(node);
        let max_blocks = self.tree.max_segment_blocks();
        if self.buffer.len() + bytes.len() > max_blocks * BLOCK_BYTES {
            self.store().await;
            bytes = self.encode(node);
        }

        // A pointer within a segment grows when its parent moves to another.
        let growth = node.growth_bytes() + (node.children.len() * MAX_CHILD_BYTES) as u64;
        let mut site = Site {
            level: node.place.level,
            offset: self.buffer.len() as u32,
            length: bytes.len() as u32,
            tree_bytes: bytes.len() as u64,
            growth_bytes: growth,
        };
        let below = node.children.values().filter_map(|draft| match draft {
            Draft::Kept(child) => child.site(),
            Draft::Written(_, site) => Some(*site),
        });
        for child in below {
            site.tree_bytes = site.tree_bytes.saturating_add(child.tree_bytes);
            site.growth_bytes = site.growth_bytes.saturating_add(child.growth_bytes);
        }

        self.buffer.extend(bytes);
        self.sites.push(site);
        Draft::Written(self.stored.len(), site)
    }

    fn encode(&self, node: &Node) -> Vec<u8> {
        let children = (node.children.iter()).map(|(&slot, &draft)| (slot, self.link(draft)));
        let Place { base, level } = node.place;
        Page::encode(level, base, &node.delta, &children.collect::<Vec<_>>())
    }

    fn link(&self, draft: Draft) -> Link {
        match draft {
            Draft::Kept(child) => Link::Stored(child),
            Draft::Written(number, site) => match self.stored.get(number) {
                None => Link::Local(site),
                Some(stored) => Link::Stored(Child::Page(Pointer {
                    segment: stored.line.segment,
                    site,
                })),
            },
        }
    }

    /// Stores the buffer, and caches its pages, so that a commit makes no lookup cold.
    async fn store(&mut self) {
        if self.buffer.is_empty() {
            return;
        }
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.resize(buffer.len().next_multiple_of(BLOCK_BYTES), 0);
        let buffer = bytes::Bytes::from(buffer);
        let stored = self.tree.backend.put_pages(self.mark, buffer.clone()).await;

        let segment = stored.line.segment;
        for site in self.sites.drain(..) {
            let page = Page::parse(buffer[site.bytes()].into(), segment, site.level);
            let page = Arc::new(page.expect("our own pages are well formed"));
            let pointer = Pointer { segment, site };
            (self.tree.cache).keep_page(self.tree.lineage, &pointer, Some(page));
        }
        self.stored.push(stored);
    }
}
