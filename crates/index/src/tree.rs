//! The pages and the catalogs of one commit, through the cache.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{LocalBoxFuture, WeakShared};
use futures::{FutureExt, StreamExt, stream};
use rustc_hash::FxHashMap;
use stonework_map::{
    Ancestor, BLOCK_BYTES, GroupId, Line, MAX_SEGMENT_BLOCKS, SegmentId, Verified, View, Volume,
    VolumeId,
};
use stonework_mutant::mutant;
use stonework_task::Context;
use stonework_wire::Priority;

use crate::PageCache;
use crate::backend::{Attempt, Backend};
use crate::cache::Lineage;
use crate::extent::split_by_part;
use crate::page::{Page, Pointer};
use crate::root::Root;

/// The most pages, or lines, that one task fetches at a time.
pub(crate) const MAX_FETCHES: usize = 32;

const FIRST_RETRY: Duration = Duration::from_millis(10);
const LAST_RETRY: Duration = Duration::from_secs(1);

type Fetch = LocalBoxFuture<'static, Option<Arc<Page>>>;

/// One commit's index. Its calls wait for as long as the servers cannot answer, which is for ever if
/// a later commit has freed what they need.
pub(crate) struct Tree {
    pub context: Context,
    pub backend: Rc<dyn Backend>,
    pub cache: PageCache,
    pub lineage: Lineage,
    /// Lines change with each commit, of which a keeper hears later. So it shares only the pages that are valid.
    own_lineage: Lineage,
    pub root: Root,
    /// No block below this one is inherited, as far as we can be sure.
    pub flattened_blocks: u64,
    /// The first record that was seen with the commit.
    pub record: Verified<Volume>,
    /// The place of the commit among the pins of that record, unless it is the last commit.
    pin: Option<usize>,
    /// Set once the cached lines are those of a later commit, which this tree must not overwrite.
    is_superseded: Cell<bool>,
    fetches: RefCell<FxHashMap<Pointer, WeakShared<Fetch>>>,
}

impl Tree {
    pub fn new(
        context: Context,
        backend: Rc<dyn Backend>,
        cache: PageCache,
        record: Verified<Volume>,
        pin: Option<usize>,
    ) -> Self {
        // A liar could have its successor end a flattening too soon, and so turn data into errors.
        let is_stewards = record.view.has_stamps() || mutant!(believes_flattened_blocks);
        let flattened_blocks = record.ancestry.flattened_blocks.filter(|_| is_stewards);
        Self {
            flattened_blocks: flattened_blocks.unwrap_or(0),
            context,
            backend,
            lineage: cache.new_lineage(),
            own_lineage: cache.new_lineage(),
            cache,
            root: Root::of(record.id, view_of(&record, pin)),
            record,
            pin,
            is_superseded: Cell::new(false),
            fetches: Default::default(),
        }
    }

    /// The tree of a later commit, which shares nothing with this one.
    pub fn stranger(&self, record: Verified<Volume>) -> Self {
        let (backend, cache) = (self.backend.clone(), self.cache.clone());
        Self::new(self.context.clone(), backend, cache, record, None)
    }

    /// The tree of the commit that was prepared on this one, and has changed these lines.
    pub fn heir(&self, record: Verified<Volume>, lines: &[Line], flattened_blocks: u64) -> Self {
        // The cache has the ancestors' lines and pages, which a flattened clone may no longer read.
        if record.view.inherits != self.view().inherits && !mutant!(keeps_inherited_lines) {
            return self.stranger(record);
        }
        self.is_superseded.set(true);
        for line in lines {
            if line.live.is_empty() {
                self.cache.forget_line(self.own_lineage, line.segment);
            } else {
                (self.cache).keep_line(self.own_lineage, line.segment, Some(*line));
            }
        }
        let (backend, cache) = (self.backend.clone(), self.cache.clone());
        Self {
            lineage: self.lineage,
            own_lineage: self.own_lineage,
            flattened_blocks,
            ..Self::new(self.context.clone(), backend, cache, record, None)
        }
    }

    pub fn view(&self) -> &View {
        view_of(&self.record, self.pin)
    }

    pub fn volume(&self) -> VolumeId {
        self.record.id
    }

    pub fn is_pinned(&self) -> bool {
        self.pin.is_some()
    }

    /// Whether a rollback has followed this earlier commit, so that parts which were dead in it may be live again.
    /// The pin that was rolled back to stays for as long as those that it has passed over.
    pub fn may_have_revived(&self, earlier: &View) -> bool {
        (self.record.pins.iter()).any(|pin| pin.restored_at > earlier.commit)
    }

    /// The blocks in a whole part of a new segment.
    pub fn part_blocks(&self) -> u64 {
        stonework_segment::part_blocks(self.record.code) as u64
    }

    pub fn part_bytes(&self) -> u64 {
        part_bytes(&self.record)
    }

    /// The live parts of all the catalogs. Unlike the hints, this is vouched for by the members.
    pub fn parts(&self) -> u64 {
        live_parts(self.view())
    }

    /// A hint: the bytes of all pages.
    pub fn bytes(&self) -> u64 {
        let hint = self.root.site().map_or(0, |site| site.tree_bytes);
        plausible(&self.record, hint)
    }

    /// The blocks that a new segment may have now. It must fit one group, and the group with the most
    /// room has at least the mean.
    pub fn max_segment_blocks(&self) -> usize {
        let groups = self.backend.groups();
        let parts = (self.backend.free_parts() / groups as u64).max(1);
        (parts.saturating_mul(self.part_blocks())).min(MAX_SEGMENT_BLOCKS as u64) as usize
    }

    /// Lets the thread's event loop have a turn in the middle of long work.
    pub async fn pause(&self) {
        self.context.sleep(std::time::Duration::from_nanos(1)).await;
    }

    pub fn cached_page(&self, pointer: &Pointer) -> Option<Option<Arc<Page>>> {
        (self.cache.page(self.lineage, pointer))
            .or_else(|| self.cache.page(self.own_lineage, pointer))
    }

    /// The page, or `None` if it is invalid. Those who want it at the same time share one fetch.
    pub async fn page(self: &Rc<Self>, pointer: Pointer, priority: Priority) -> Option<Arc<Page>> {
        if let Some(page) = self.cached_page(&pointer) {
            return page;
        }
        let running = (self.fetches.borrow().get(&pointer)).and_then(WeakShared::upgrade);
        let fetch = running.unwrap_or_else(|| {
            let listing = Listing(self.clone(), pointer);
            let fetch = async move { listing.fetch(priority).await };
            let fetch = fetch.boxed_local().shared();
            let weak = fetch.downgrade().expect("it has not been polled");
            self.fetches.borrow_mut().insert(pointer, weak);
            fetch
        });
        fetch.await
    }

    pub fn cached_line(&self, segment: SegmentId) -> Option<Option<Line>> {
        self.cache.line(self.own_lineage, segment)
    }

    fn ancestor_of(&self, segment: SegmentId) -> Option<&Ancestor> {
        (self.view().inherits).then(|| self.record.ancestor_at(segment.mark))?
    }

    pub fn inherits(&self, segment: SegmentId) -> bool {
        self.ancestor_of(segment).is_some()
    }

    /// The segment's line, or `None` if no part of it is live. Pointers name every segment as the volume's
    /// own, and only its line has the id that an ancestor gave it.
    pub async fn line(&self, segment: SegmentId) -> Option<Line> {
        if let Some(line) = self.cached_line(segment) {
            return line;
        }
        let (volume, catalog) = match self.ancestor_of(segment) {
            Some(ancestor) => (ancestor.volume, ancestor.catalog(segment.group)?),
            None => (segment.volume, self.view().catalog(segment.group)),
        };
        if catalog.parts == 0 {
            return None;
        }
        let id = SegmentId { volume, ..segment };
        let line = self.retry(|| self.backend.find(catalog, id)).await;
        if !self.is_superseded.get() {
            self.cache.keep_line(self.own_lineage, segment, line);
        }
        line
    }

    /// The lines of those segments that have one.
    pub async fn lines(
        &self,
        segments: impl IntoIterator<Item = SegmentId>,
    ) -> FxHashMap<SegmentId, Line> {
        let mut segments: Vec<_> = segments.into_iter().collect();
        segments.sort_unstable();
        segments.dedup();
        let lines = stream::iter(segments).map(async |id| Some((id, self.line(id).await?)));
        let lines = lines.buffered(MAX_FETCHES).flat_map(stream::iter);
        lines.collect().await
    }

    /// The next few lines above `after`, in all the catalogs. There are none only at the end.
    pub async fn lines_after(&self, after: Option<SegmentId>) -> Vec<Line> {
        let first_group = after.map_or(GroupId(0), |segment| segment.group);
        let catalogs = self.view().catalogs.iter();
        for &(group, catalog) in catalogs.filter(|(group, _)| *group >= first_group) {
            let after = after.filter(|segment| segment.group == group);
            let attempt = || self.backend.lines(group, catalog, after);
            let lines = self.retry(attempt).await;
            if !lines.is_empty() {
                return lines;
            }
        }
        Vec::new()
    }

    async fn read_page(&self, pointer: Pointer, priority: Priority) -> Option<Page> {
        let line = self.line(pointer.segment).await?;
        let range = pointer.site.bytes();
        let is_valid = range.end <= line.shape.blocks() * BLOCK_BYTES
            && split_by_part(range.clone(), line.shape, BLOCK_BYTES)
                .all(|(part, _)| is_live(&line, part));
        if !is_valid {
            return None;
        }

        let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
        let blocks: Vec<_> = blocks.map(|block| block as u16).collect();
        let attempt = || self.backend.read_pages(&line, &blocks, priority);
        let data = self.retry(attempt).await.concat();
        let bytes = &data[range.start % BLOCK_BYTES..][..range.len()];
        Page::parse(bytes.into(), pointer.segment, pointer.site.level)
    }

    pub async fn retry<'a, T>(&self, attempt: impl Fn() -> Attempt<'a, T>) -> T {
        let mut delay = FIRST_RETRY;
        loop {
            if let Ok(answer) = attempt().await {
                return answer;
            }
            self.context.sleep(delay).await;
            delay = (delay * 2).min(LAST_RETRY);
        }
    }
}

fn view_of(record: &Volume, pin: Option<usize>) -> &View {
    pin.map_or(&record.view, |at| &record.pins[at].view)
}

pub(crate) fn live_parts(view: &View) -> u64 {
    let parts = view.catalogs.iter().map(|(_, root)| root.parts);
    parts.fold(0, u64::saturating_add)
}

pub(crate) fn part_bytes(volume: &Volume) -> u64 {
    (stonework_segment::part_blocks(volume.code) * BLOCK_BYTES) as u64
}

/// Later holders ask for room by the hints, which a liar must not raise beyond what it has stored.
pub(crate) fn plausible(volume: &Volume, bytes: u64) -> u64 {
    let parts = live_parts(&volume.view).saturating_add(volume.inherited_parts());
    bytes.min(parts.saturating_mul(part_bytes(volume)))
}

/// A dead part may still be on the servers, for a snapshot or because they are late. Were it read, a
/// block would turn from data into an error when they free it.
pub(crate) fn is_live(line: &Line, part: u8) -> bool {
    line.live.contains(part) || mutant!(any_catalogued)
}

/// Keeps a fetch in [`Tree::fetches`] until it ends, or nobody waits for it any more.
struct Listing(Rc<Tree>, Pointer);

impl Listing {
    async fn fetch(self, priority: Priority) -> Option<Arc<Page>> {
        let Self(tree, pointer) = &self;
        let page = tree.read_page(*pointer, priority).await.map(Arc::new);
        let lineage = if page.is_some() {
            tree.lineage
        } else {
            tree.own_lineage
        };
        tree.cache.keep_page(lineage, pointer, page.clone());
        page
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.fetches.borrow_mut().remove(&self.1);
    }
}
