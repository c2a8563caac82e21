//! The memory that all of a thread's indexes share.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::{FxBuildHasher, FxHashMap};
use stonework_map::{Line, Mark, SegmentId, Volume, VolumeId};

use crate::CensusMemory;
use crate::census::Census;
use crate::cleaner::Bookmark;
use crate::copy::window::CopyWindow;
use crate::page::{Page, Pointer};

/// What the cache's own tables take for an item, with their unused room.
const ITEM_OVERHEAD_BYTES: usize = 256;

/// The least and the most blocks that copies have in flight, beside the cache. With their coded columns they take two and a half times that.
const MIN_COPY_BYTES: usize = 16 << 20;
const MAX_COPY_BYTES: usize = 32 << 20;

/// One commit of a volume, and those which one [`Index`](crate::Index) has prepared after it.
///
/// Our own commits leave every page that can still be reached as valid as it was. Anybody else's may
/// have dropped a part that it still points at, so nothing that was cached before it may be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Lineage(u64);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Page {
        lineage: Lineage,
        segment: SegmentId,
        site: (u8, u32, u32),
    },
    Line(Lineage, SegmentId),
}

impl Key {
    fn page(lineage: Lineage, Pointer { segment, site }: &Pointer) -> Self {
        Self::Page {
            lineage,
            segment: *segment,
            site: (site.level, site.offset, site.length),
        }
    }
}

enum Item {
    /// `None` if the page is invalid.
    Page(Option<Arc<Page>>),
    /// `None` if the catalog lacks the segment.
    Line(Option<Line>),
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Key, Item> for ByMemory {
    fn weight(&self, _: &Key, item: &Item) -> u64 {
        match item {
            Item::Page(Some(page)) => (ITEM_OVERHEAD_BYTES + page.memory_bytes()) as u64,
            _ => ITEM_OVERHEAD_BYTES as u64,
        }
    }
}

/// A census, and the commit that was prepared with it. The census has left out what that commit changes, so
/// it is wrong if the commit has failed, and also once anybody else has made one.
struct KeptCensus {
    volume: VolumeId,
    mark: Mark,
    root: Vec<u8>,
    census: Census,
    /// What it takes beyond its volume's reservation.
    bytes: usize,
}

struct State {
    budget_bytes: usize,
    /// The cache resists scans, so a census does not evict the guests' pages.
    items: Cache<Key, Item, ByMemory, FxBuildHasher>,
    /// The least recently used first. They take at most half of the budget. They outlast an
    /// [`Index`](crate::Index), since each close of a shared volume has a new one, and makes one commit.
    censuses: VecDeque<KeptCensus>,
    /// Only a volume that is too large for one commit's census has one.
    bookmarks: FxHashMap<VolumeId, Bookmark>,
    last_lineage: u64,
    census_memory: CensusMemory,
    copies: CopyWindow,
}

impl State {
    fn census_bytes(&self) -> usize {
        self.censuses.iter().map(|kept| kept.bytes).sum()
    }

    fn resize(&mut self) {
        let left = self.budget_bytes.saturating_sub(self.census_bytes());
        self.items.set_capacity(left as u64);
    }
}

/// The pages that one thread and its keeper have in memory, for all its volumes. Cheap to clone.
#[derive(Clone)]
pub struct PageCache(Arc<Mutex<State>>);

impl PageCache {
    /// A cache that takes at most about this much memory, the volumes' deltas and censuses included.
    pub fn new(bytes: usize) -> Self {
        let lifecycle = DefaultLifecycle::default();
        Self(Arc::new(Mutex::new(State {
            budget_bytes: bytes,
            items: Cache::with(bytes as u64, ByMemory, FxBuildHasher, lifecycle),
            censuses: VecDeque::new(),
            bookmarks: FxHashMap::default(),
            last_lineage: 0,
            census_memory: CensusMemory::default(),
            copies: CopyWindow::new(bytes.clamp(MIN_COPY_BYTES, MAX_COPY_BYTES)),
        })))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lets the censuses of large volumes take this memory too.
    pub fn lend(&self, memory: &CensusMemory) {
        self.state().census_memory = memory.clone();
    }

    pub(crate) fn census_memory(&self) -> CensusMemory {
        self.state().census_memory.clone()
    }

    pub(crate) fn copies(&self) -> CopyWindow {
        self.state().copies.clone()
    }

    /// The memory that is in use, apart from what is lent.
    pub fn used_bytes(&self) -> usize {
        let state = self.state();
        state.items.weight() as usize + state.census_bytes()
    }

    pub(crate) fn budget_bytes(&self) -> usize {
        self.state().budget_bytes
    }

    pub(crate) fn new_lineage(&self) -> Lineage {
        let mut state = self.state();
        state.last_lineage += 1;
        Lineage(state.last_lineage)
    }

    pub(crate) fn page(&self, lineage: Lineage, pointer: &Pointer) -> Option<Option<Arc<Page>>> {
        match self.state().items.get(&Key::page(lineage, pointer))? {
            Item::Page(page) => Some(page.clone()),
            Item::Line(_) => unreachable!("a page's key has a page"),
        }
    }

    pub(crate) fn keep_page(&self, lineage: Lineage, pointer: &Pointer, page: Option<Arc<Page>>) {
        let items = &mut self.state().items;
        items.insert(Key::page(lineage, pointer), Item::Page(page));
    }

    pub(crate) fn forget_page(&self, lineage: Lineage, pointer: &Pointer) {
        let items = &mut self.state().items;
        items.remove(&Key::page(lineage, pointer));
    }

    pub(crate) fn line(&self, lineage: Lineage, segment: SegmentId) -> Option<Option<Line>> {
        match self.state().items.get(&Key::Line(lineage, segment))? {
            Item::Line(line) => Some(*line),
            Item::Page(_) => unreachable!("a line's key has a line"),
        }
    }

    pub(crate) fn keep_line(&self, lineage: Lineage, segment: SegmentId, line: Option<Line>) {
        let items = &mut self.state().items;
        items.insert(Key::Line(lineage, segment), Item::Line(line));
    }

    pub(crate) fn forget_line(&self, lineage: Lineage, segment: SegmentId) {
        let items = &mut self.state().items;
        items.remove(&Key::Line(lineage, segment));
    }

    pub(crate) fn bookmark(&self, volume: VolumeId) -> Bookmark {
        let bookmarks = &self.state().bookmarks;
        bookmarks.get(&volume).copied().unwrap_or_default()
    }

    pub(crate) fn keep_bookmark(&self, volume: VolumeId, bookmark: Bookmark) {
        let bookmarks = &mut self.state().bookmarks;
        match bookmark.is_under_way() {
            true => bookmarks.insert(volume, bookmark),
            false => bookmarks.remove(&volume),
        };
    }

    /// Removes the volume's census, and returns it if it was kept for the volume's last commit.
    pub(crate) fn take_census(&self, volume: &Volume) -> Option<Census> {
        let state = &mut *self.state();
        let position = (state.censuses.iter()).position(|kept| kept.volume == volume.id)?;
        let kept = state.censuses.remove(position)?;
        state.resize();
        ((kept.mark, &kept.root) == (volume.view.mark, &volume.view.root)).then_some(kept.census)
    }

    pub(crate) fn forget_census(&self, volume: VolumeId) {
        let state = &mut *self.state();
        state.censuses.retain(|kept| kept.volume != volume);
        state.resize();
    }

    /// Keeps a census for the commit that follows the one with this mark and root, unless others need the room
    /// that it takes beyond its reservation.
    pub(crate) fn keep_census(
        &self,
        volume: VolumeId,
        mark: Mark,
        root: Vec<u8>,
        census: Census,
        reserved_bytes: usize,
    ) {
        let state = &mut *self.state();
        state.censuses.push_back(KeptCensus {
            bytes: (census.memory_bytes() + root.len()).saturating_sub(reserved_bytes),
            volume,
            mark,
            root,
            census,
        });
        while state.census_bytes() > state.budget_bytes / 2
            && let Some(oldest) =
                (state.censuses.iter()).position(|kept| kept.bytes > 0 && kept.volume != volume)
        {
            state.censuses.remove(oldest);
        }
        state.resize();
    }
}
