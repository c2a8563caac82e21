//! Reads the tree in the order of the addresses.
//!
//! Lookups, the census and the cleaner all see the index through a [`Walk`], so they agree on what it
//! names: only what no delta hides. A walk goes by address and never by pointer, so the volume's size
//! bounds its work, however many of a liar's pointers lead to one page.

use std::ops::{ControlFlow, Range};
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;
use stonework_map::{Mark, SegmentId};
use stonework_wire::Priority;

use crate::extent::{Extent, Value};
use crate::page::{Child, MAX_LEVEL, Page, Pointer, span};
use crate::stamps;
use crate::tree::{MAX_FETCHES, Tree};

/// The most extents in one [`Walk::advance`].
const STRIDE: usize = 2048;

/// A page's place in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// Its first block.
    pub base: u64,
    pub level: u8,
}

/// What a walk comes across.
pub(crate) enum Sight {
    /// These follow each other, and cover the walk's ranges.
    Extent(Extent),
    /// A valid page that the walk has entered, once for each place.
    Page(Place, Pointer),
}

impl Sight {
    /// The segment that it points into, if any.
    pub fn segment(&self) -> Option<SegmentId> {
        match self {
            Self::Extent(extent) => Some(extent.source()?.0),
            Self::Page(_, pointer) => Some(pointer.segment),
        }
    }
}

pub(crate) struct Walk<'a> {
    tree: &'a Rc<Tree>,
    priority: Priority,
    /// The ascending ranges that are not finished.
    ranges: &'a [Range<u64>],
    /// Pages below this mark are not read, and count as holes.
    since: Mark,
    /// Everything below this block has been shown.
    position: u64,
    /// For each level, the pages that begin below this block have been shown.
    shown_below: [u64; MAX_LEVEL as usize + 1],
    /// The pages that were fetched, each with its end. A small cache may not keep them.
    held: Vec<(u64, Pointer, Option<Arc<Page>>)>,
    /// A long walk's last page of each level. It comes back to those after each extent of a delta and for
    /// each range, and the guests' lookups share the cache's lock.
    last: Vec<Option<(Pointer, Arc<Page>)>>,
}

impl<'a> Walk<'a> {
    pub fn new(tree: &'a Rc<Tree>, ranges: &'a [Range<u64>], priority: Priority) -> Self {
        Self {
            tree,
            priority,
            ranges,
            since: Mark::default(),
            position: 0,
            shown_below: Default::default(),
            held: Vec::new(),
            last: match priority {
                Priority::Guest => Vec::new(),
                Priority::Background => vec![None; MAX_LEVEL as usize + 1],
            },
        }
    }

    /// Leaves out the pages that are too old to lie in, or lead to, a segment with this mark or a later one.
    pub fn since(self, since: Mark) -> Self {
        Self { since, ..self }
    }

    pub fn is_finished(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// Lets the thread's event loop have a turn, if there is more to walk.
    pub async fn pause(&self) {
        if !self.is_finished() {
            self.tree.pause().await;
        }
    }

    /// Shows at least one more extent, and a bounded number of them.
    pub async fn advance(&mut self, mut show: impl FnMut(Sight)) {
        assert!(!self.is_finished());
        let start = self.position;
        while self.position == start {
            let mut pass = Pass {
                walk: self,
                show: &mut show,
                steps_left: STRIDE,
                missing: Vec::new(),
            };
            let _ = pass.run();
            let missing = pass.missing;

            let position = self.position;
            self.ranges = &self.ranges[self.ranges.partition_point(|r| r.end <= position)..];
            self.held.retain(|(end, ..)| *end > position);
            if !missing.is_empty() {
                let (tree, priority) = (self.tree, self.priority);
                let fetches = missing.into_iter().map(|(end, pointer)| async move {
                    (end, pointer, tree.page(pointer, priority).await)
                });
                self.held.extend(join_all(fetches).await);
            }
        }
    }
}

/// Goes as far as it can without waiting. From the first page that it lacks it shows nothing more,
/// and only looks for other pages to fetch along with that one.
struct Pass<'a, 'b, F> {
    walk: &'b mut Walk<'a>,
    show: F,
    steps_left: usize,
    /// Each with its end.
    missing: Vec<(u64, Pointer)>,
}

impl<F: FnMut(Sight)> Pass<'_, '_, F> {
    fn run(&mut self) -> ControlFlow<()> {
        let (root, start) = (&self.walk.tree.root, self.walk.position);
        for range in self.walk.ranges {
            let blocks = range.start.max(start)..range.end;
            let (inside, beyond) = split(blocks, root.blocks);
            match root.top {
                Some(top) => self.visit_child(top, 0, inside)?,
                None => self.emit_run(inside, Value::Hole)?,
            }

            let (beyond, stamped) = split(beyond, stamps::BASE);
            self.emit_run(beyond, Value::Hole)?;
            match root.stamps {
                Some(top) => self.visit_child(top, stamps::BASE, stamped)?,
                None => self.emit_run(stamped, Value::Hole)?,
            }
        }
        ControlFlow::Continue(())
    }

    fn visit_child(&mut self, child: Child, base: u64, blocks: Range<u64>) -> ControlFlow<()> {
        let Child::Page(pointer) = child else {
            return self.emit_run(blocks, Value::Invalid);
        };
        if pointer.segment.mark < self.walk.since {
            return self.emit_run(blocks, Value::Hole);
        }
        let level = pointer.site.level;
        let (inside, beyond) = split(blocks, base + span(level));
        if !inside.is_empty() {
            match self.page(&pointer) {
                None => self.miss(base + span(level), pointer)?,
                Some(None) => self.emit_run(inside, Value::Invalid)?,
                Some(Some(_)) if level == 0 && !self.missing.is_empty() => self.step()?,
                Some(Some(page)) => {
                    self.enter(Place { base, level }, pointer);
                    self.visit_page(&page, base, inside)?;
                }
            }
        }
        self.emit_run(beyond, Value::Hole)
    }

    fn visit_page(&mut self, page: &Page, base: u64, blocks: Range<u64>) -> ControlFlow<()> {
        let mut position = blocks.start;
        for extent in page.extents(base, blocks.clone()) {
            self.visit_children(page, base, position..extent.start)?;
            self.emit(extent)?;
            position = extent.end;
        }
        self.visit_children(page, base, position..blocks.end)
    }

    fn visit_children(&mut self, page: &Page, base: u64, blocks: Range<u64>) -> ControlFlow<()> {
        let mut position = blocks.start;
        if page.level() > 0 && !blocks.is_empty() {
            let width = span(page.level() - 1);
            let slots = (blocks.start - base) / width..(blocks.end - base).div_ceil(width);
            for (slot, child) in page.children(slots) {
                let child_base = base + slot * width;
                let covered = child_base.max(position)..blocks.end.min(child_base + width);
                self.emit_run(position..covered.start, Value::Hole)?;
                position = covered.end;
                self.visit_child(child, child_base, covered)?;
            }
        }
        self.emit_run(position..blocks.end, Value::Hole)
    }

    fn page(&mut self, pointer: &Pointer) -> Option<Option<Arc<Page>>> {
        let last = self.walk.last.get_mut(usize::from(pointer.site.level));
        if let Some(Some((known, page))) = &last
            && known == pointer
        {
            return Some(Some(page.clone()));
        }
        let page = self.walk.tree.cached_page(pointer).or_else(|| {
            let held = self.walk.held.iter().find(|(_, held, _)| held == pointer);
            held.map(|(_, _, page)| page.clone())
        })?;
        if let Some(last) = last {
            *last = page.clone().map(|page| (*pointer, page));
        }
        Some(page)
    }

    fn miss(&mut self, end: u64, pointer: Pointer) -> ControlFlow<()> {
        if !self.missing.contains(&(end, pointer)) {
            self.missing.push((end, pointer));
        }
        if self.missing.len() + self.walk.held.len() >= MAX_FETCHES {
            return ControlFlow::Break(());
        }
        self.step()
    }

    fn enter(&mut self, place: Place, pointer: Pointer) {
        let shown_below = &mut self.walk.shown_below[usize::from(place.level)];
        if self.missing.is_empty() && place.base >= *shown_below {
            *shown_below = place.base + 1;
            (self.show)(Sight::Page(place, pointer));
        }
    }

    fn emit_run(&mut self, blocks: Range<u64>, value: Value) -> ControlFlow<()> {
        if blocks.is_empty() {
            return ControlFlow::Continue(());
        }
        self.emit(Extent::new(blocks, value))
    }

    fn emit(&mut self, extent: Extent) -> ControlFlow<()> {
        if self.missing.is_empty() {
            self.walk.position = extent.end;
            (self.show)(Sight::Extent(extent));
        }
        self.step()
    }

    fn step(&mut self) -> ControlFlow<()> {
        self.steps_left -= 1;
        if self.steps_left == 0 {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }
}

/// The blocks below `limit`, and the others. Either may be empty.
fn split(blocks: Range<u64>, limit: u64) -> (Range<u64>, Range<u64>) {
    let middle = limit.clamp(blocks.start, blocks.end);
    (blocks.start..middle, middle..blocks.end)
}
