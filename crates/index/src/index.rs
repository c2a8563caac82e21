//! One process's index of one volume: lookups, and the preparing of commits.

mod twin;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use smallvec::SmallVec;
use stonework_catalog::Catalogs;
use stonework_map::{
    CatalogChange, Certificate, Certified, Line, Mark, Parts, PinId, SegmentId, Volume,
};
use stonework_mutant::mutant;
use stonework_segment::Segments;
use stonework_task::{Mutex, Session, first};
use stonework_wire::Priority;

use crate::backend::{Backend, Servers};
use crate::census_memory::Reservation;
use crate::cleaner::{Cleaner, Limits, Progress};
use crate::copy::Haste;
use crate::difference::{Comparison, Difference};
use crate::extent::{Extent, Value, overlay};
use crate::flatten::copy_batch;
use crate::lot::Ahead;
use crate::page::Pointer;
use crate::root::{Hints, Root, SincePin};
use crate::tree::{Tree, is_live};
use crate::walk::{Sight, Walk};
use crate::writer::{self, Writer};
use crate::{Changes, Cleaning, Found, PageCache, Prepared, Stamp, Target, Usage, stamps};

/// A lookup of at most this many blocks covers them all.
const MAX_WHOLE_LOOKUP: u64 = 8192;

/// A commit that was prepared, and is not in the record yet.
#[derive(Clone)]
struct Pending {
    mark: Mark,
    root: Vec<u8>,
    /// The lines that it adds or changes.
    lines: Vec<Line>,
    replaced: Vec<Pointer>,
    flattened_blocks: u64,
}

struct State {
    session: Session,
    limits: Limits,
    twin: std::cell::OnceCell<twin::Twin>,
    tree: RefCell<Rc<Tree>>,
    pending: RefCell<Option<Pending>>,
    progress: Cell<Progress>,
    haste: Rc<Cell<Haste>>,
    ahead: Cell<Option<Ahead>>,
    reservation: RefCell<Reservation>,
    /// With the snapshot of the last difference. Differences take turns, which bounds their memory.
    comparison: Mutex<Option<(PinId, Comparison)>>,
}

/// One process's index of one volume. Cheap to clone.
///
/// It always shows the commit of the session's newest record. Its calls wait while servers are away,
/// and lookups start again if that commit changes under them.
#[derive(Clone)]
pub struct Index(Rc<State>);

impl Index {
    /// Reads nothing yet.
    pub fn new(segments: &Segments, catalogs: &Catalogs, cache: &PageCache) -> Self {
        let servers = Servers {
            segments: segments.clone(),
            catalogs: catalogs.clone(),
        };
        let limits = Limits::new(cache.budget_bytes());
        Self::with_backend(segments.session(), Rc::new(servers), cache, limits).with_twin(segments)
    }

    /// An index that always shows this pin, if the session's record has it. It prepares no commit, and its
    /// lookups may never end once the pin has gone.
    pub fn pinned(&self, id: PinId) -> Option<Self> {
        let (tree, record) = (self.0.tree.borrow(), self.0.session.volume());
        let pin = record.pins.iter().position(|pin| pin.id == id)?;
        let (backend, cache) = (tree.backend.clone(), tree.cache.clone());
        let tree = Tree::new(tree.context.clone(), backend, cache, record, Some(pin));
        Some(Self::of_tree(&self.0.session, tree, self.0.limits))
    }

    pub(crate) fn with_backend(
        session: &Session,
        backend: Rc<dyn Backend>,
        cache: &PageCache,
        limits: Limits,
    ) -> Self {
        let context = session.context().clone();
        let tree = Tree::new(context, backend, cache.clone(), session.volume(), None);
        Self::of_tree(session, tree, limits)
    }

    fn of_tree(session: &Session, tree: Tree, limits: Limits) -> Self {
        Self(Rc::new(State {
            session: session.clone(),
            limits,
            twin: Default::default(),
            reservation: Reservation::new(tree.volume(), &tree.cache).into(),
            tree: Rc::new(tree).into(),
            pending: Default::default(),
            progress: Default::default(),
            haste: Rc::default(),
            ahead: Cell::default(),
            comparison: Default::default(),
        }))
    }

    /// Consecutive runs from the start of the range on, each with its number of blocks, as of a commit
    /// that was the session's during the call. They cover the whole range if it has at most 8,192 blocks,
    /// and at least one block otherwise.
    pub async fn lookup(&self, blocks: Range<u64>) -> Vec<(u64, Found)> {
        if blocks.is_empty() {
            return Vec::new();
        }
        self.look(async |tree| find(tree, &blocks).await).await
    }

    /// What has become of the blocks since a snapshot, in consecutive runs from the start of a range that is
    /// not empty. They cover at least one block. It is `None` if there is no such snapshot, or it is newer.
    pub async fn difference(
        &self,
        since: PinId,
        blocks: Range<u64>,
    ) -> Option<Vec<(u64, Difference)>> {
        let session = &self.0.session;
        let deleted = async {
            session
                .changed()
                .until(|| session.newest().snapshot(since).is_none())
                .await;
            None
        };
        let runs = self.look(async |tree| {
            let mut comparison = self.0.comparison.lock().await;
            if comparison.as_ref().is_none_or(|(id, _)| *id != since) {
                *comparison = Some((since, Comparison::new(self.pinned(since)?.tree())));
            }
            comparison.as_mut()?.1.runs(tree, blocks.clone()).await
        });
        first(deleted, runs).await
    }

    /// What the stamps say of a shared entry with these sectors and this stamp. It is `None` if a holder's
    /// commit has discarded the stamps of that log.
    pub async fn fate(&self, sectors: Range<u64>, stamp: Stamp) -> Option<crate::Fate> {
        let unit = self.0.session.volume().block_bytes as u64 / stonework_map::SECTOR_BYTES as u64;
        self.look(async |tree| stamps::fate(tree, sectors.clone(), unit, stamp).await)
            .await
    }

    async fn look<T>(&self, look: impl AsyncFn(&Rc<Tree>) -> T) -> T {
        let session = &self.0.session;
        loop {
            let tree = self.tree();
            let is_outdated =
                || !tree.is_pinned() && session.volume().view.commit != tree.view().commit;
            let outdated = async {
                session.changed().until(is_outdated).await;
                None
            };
            let answer = first(async { Some(look(&tree).await) }, outdated).await;

            // An answer that outlasted its commit may have used the lines of the next one.
            if let Some(answer) = answer.filter(|_| !is_outdated()) {
                return answer;
            }
        }
    }

    /// What the last commit holds.
    pub async fn usage(&self) -> Usage {
        let tree = self.tree();
        let bytes = tree.bytes().saturating_mul(2);
        let by_size = writer::max_parts(&tree.root, &self.0.session.volume(), u64::MAX);
        let live_blocks = tree.root.live_blocks.min(tree.parts() * tree.part_blocks());
        let hints = Hints::of(&self.0.session.volume());
        Usage {
            live_blocks,
            unpinned_blocks: live_blocks.min(hints.unpinned_blocks),
            is_renewal_due: hints.is_renewal_due,
            index_parts: bytes.div_ceil(tree.part_bytes()).min(2 * by_size),
        }
    }

    /// Whether the last commit has no pages. A commit of nothing but holes then stores none either.
    pub fn is_empty(&self) -> bool {
        let root = self.tree().root;
        root.top.is_none() && root.stamps.is_none()
    }

    /// The most parts that [`Index::prepare`] takes for the index, given so many runs and no cleaning.
    pub fn commit_parts(&self, runs: usize) -> u64 {
        writer::max_parts(&self.tree().root, &self.0.session.volume(), runs as u64)
    }

    /// What so many runs of stamps add to [`Index::commit_parts`].
    pub fn stamp_parts(&self, runs: usize) -> u64 {
        writer::max_stamp_parts(&self.tree().root, &self.0.session.volume(), runs as u64)
    }

    /// Stores the index that has these changes, in segments with this mark, and cleans. It stores
    /// nothing if nothing has changed or is worth cleaning, but every commit must take its root from here.
    ///
    /// Lookups go on meanwhile, and see the result once the session has the record of this commit. One
    /// commit is prepared at a time, and it is either committed or the generation ends. The call may
    /// then never end.
    pub async fn prepare(&self, mark: Mark, mut changes: Changes, cleaning: Cleaning) -> Prepared {
        let (tree, volume) = (self.tree(), self.0.session.volume());
        assert!(mark > tree.view().mark && !tree.is_pinned());
        let ahead = self
            .0
            .ahead
            .take()
            .filter(|it| it.after == tree.view().mark);
        self.0.haste.set(match cleaning {
            Cleaning {
                wanted_parts: 0, ..
            } if ahead.is_some() => Haste::Stopped,
            Cleaning {
                is_gentle: true, ..
            } => Haste::Gentle,
            _ => Haste::Hasty,
        });
        let stamped = std::mem::take(&mut changes.stamps);
        let (copied_blocks, renewed_blocks) = match volume.is_flattening() {
            true => (changes.copied_blocks, 0),
            false => (0, changes.copied_blocks),
        };
        let (mut extents, mut adds) = take_in(changes, &volume);
        let batch = copy_batch(&tree, mark, &extents, copied_blocks).await;
        if !batch.copies.extents.is_empty() {
            extents = overlay(batch.copies.extents, &extents);
            adds.extend(batch.copies.segments);
        }

        self.0.pending.take();
        let mut census = tree.cache.take_census(&volume).unwrap_or_default();
        let mut progress = self.0.progress.take();
        progress.bookmark = tree.cache.bookmark(volume.id);

        if cleaning.may_copy() {
            let stored_blocks = tree.parts().saturating_mul(tree.part_blocks());
            (self.0.reservation.borrow_mut()).grow(stored_blocks, self.0.limits);
        }

        let mut root = count_changes(tree.root, &extents, &volume);
        let cleaner = Cleaner {
            tree: &tree,
            volume: &volume,
            mark,
            changes: &extents,
            churn_blocks: root.churn_blocks,
            cleaning,
            haste: &self.0.haste,
            renewed_blocks,
            limits: self.0.reservation.borrow().limits(self.0.limits),
        };
        let mut cleaned = cleaner.run(&mut census, &mut progress, ahead).await;
        cleaned.pages.extend(batch.pages);
        cleaned.pages.sort_unstable();
        if cleaned.has_begun_census {
            root.churn_blocks = 0;
        }

        // Copies that were made ahead may be of blocks that the guest has changed since.
        let mut extents = match mutant!(keeps_overwritten_copies) {
            true => overlay(extents.iter().copied(), &cleaned.extents),
            false => overlay(cleaned.extents.iter().copied(), &extents),
        };
        let ahead = cleaner.go_ahead(&mut census, &cleaned, &extents).await;
        let ahead_parts = (ahead.as_ref()).map(|it| it.blocks.div_ceil(tree.part_blocks()));
        self.0.ahead.set(ahead);
        extents.extend(stamped.into_iter().map(stamps::extent));
        let (mut replaced, mut index_parts) = (Vec::new(), 0);
        if !extents.is_empty() || !cleaned.pages.is_empty() {
            let writer = Writer::new(&tree, &volume, mark);
            let written = writer.write(&extents, &cleaned.pages).await;
            index_parts = parts_of(&written.segments);
            (root.top, root.blocks, replaced) = (written.top, volume.blocks(), written.replaced);
            root.stamps = written.stamps;
            adds.extend(written.segments);
        }
        root.churn_blocks = (root.churn_blocks).saturating_add(index_parts * tree.part_blocks());
        root.live_blocks = (cleaned.live_blocks.unwrap_or(root.live_blocks)).min(root.blocks);

        if let Some(since) = &mut root.since_pin {
            let counted = cleaned.unpinned_blocks.unwrap_or(root.live_blocks);
            since.live_blocks = since.live_blocks.min(counted) + cleaned.renewed_blocks;
            since.changed_blocks *= u64::from(!cleaned.has_ended_renewal);
        }

        let taken_parts = index_parts + parts_of(&cleaned.segments);
        adds.extend(cleaned.segments);
        let live_blocks =
            (root.live_blocks).min((tree.parts() + parts_of(&adds)) * tree.part_blocks());
        let mut lines: Vec<_> = adds.iter().map(|added| added.line).collect();
        let drops = still_live(&tree, cleaned.drops, &mut lines).await;
        let has_more = cleaner.has_more(&drops, taken_parts, &census, &mut progress);

        if !census.is_empty() {
            tree.cache.keep_census(
                volume.id,
                mark,
                root.encode(),
                census,
                self.0.reservation.borrow().bytes(),
            );
        }
        tree.cache.keep_bookmark(volume.id, progress.bookmark);
        self.0.progress.set(progress);
        self.0.pending.replace(Some(Pending {
            mark,
            root: root.encode(),
            lines,
            replaced,
            flattened_blocks: batch.end,
        }));
        let catalogs = by_group(&volume, mark, adds, drops);
        // The next cleaning reads the catalogs from end to end, and would wait for one changed node after another.
        for (change, _) in catalogs.iter().filter(|_| cleaning.may_copy()) {
            (tree.backend).foresee(tree.view().catalog(change.group), change);
        }
        Prepared {
            root: root.encode(),
            catalogs,
            has_more,
            live_blocks,
            unpinned_blocks: (root.since_pin)
                .map_or(live_blocks, |it| it.live_blocks.min(live_blocks)),
            flattened_blocks: batch.end,
            ahead_parts,
            copied_blocks: cleaned.extents.iter().map(Extent::len).sum(),
        }
    }

    /// A gentle cleaning that is being prepared copies the rest of its blocks at full speed.
    pub fn hurry(&self) {
        if self.0.haste.get() == Haste::Gentle {
            self.0.haste.set(Haste::Hasty);
            self.tell_twin(Self::hurry);
        }
    }

    /// The tree of the session's commit.
    pub(crate) fn tree(&self) -> Rc<Tree> {
        let (record, mut tree) = (self.0.session.volume(), self.0.tree.borrow_mut());
        let view = &record.view;
        if view.commit != tree.view().commit && !tree.is_pinned() {
            let is_ours = |pending: &Pending| {
                view.commit == tree.view().commit + 1
                    && (view.mark, &view.root) == (pending.mark, &pending.root)
            };
            *tree = Rc::new(match self.0.pending.take().filter(is_ours) {
                Some(pending) => {
                    for pointer in &pending.replaced {
                        tree.cache.forget_page(tree.lineage, pointer);
                    }
                    tree.heir(record, &pending.lines, pending.flattened_blocks)
                }
                None => tree.stranger(record),
            });
        }
        tree.clone()
    }
}

/// What [`Index::commit_parts`] gives for no runs, from the record alone.
pub fn rewrite_parts(volume: &Volume) -> u64 {
    writer::max_parts(&Root::of(volume.id, &volume.view), volume, 0)
}

/// The same for the stamps, if there are any.
pub fn rewrite_stamp_parts(volume: &Volume) -> u64 {
    let root = Root::of(volume.id, &volume.view);
    (root.stamps).map_or(0, |_| writer::max_stamp_parts(&root, volume, 0))
}

async fn find(tree: &Rc<Tree>, blocks: &Range<u64>) -> Vec<(u64, Found)> {
    let mut extents = SmallVec::<[Extent; 2]>::new();
    let mut walk = Walk::new(tree, std::slice::from_ref(blocks), Priority::Guest);
    let is_whole = blocks.end - blocks.start <= MAX_WHOLE_LOOKUP;
    while !walk.is_finished() && (is_whole || extents.is_empty()) {
        walk.advance(|sight| {
            if let Sight::Extent(extent) = sight {
                extents.push(extent);
            }
        })
        .await;
    }

    if let Some(runs) = judge(&extents, |segment| tree.cached_line(segment)) {
        return runs;
    }
    let segments = extents.iter().filter_map(|extent| Some(extent.source()?.0));
    let lines = Box::pin(tree.lines(segments)).await;
    judge(&extents, |segment| Some(lines.get(&segment).copied())).expect("every line is known")
}

/// What the extents hold, or `None` if `line_of` does not know about one of their segments.
pub(crate) fn judge(
    extents: &[Extent],
    line_of: impl Fn(SegmentId) -> Option<Option<Line>>,
) -> Option<Vec<(u64, Found)>> {
    let mut runs = Vec::with_capacity(extents.len());
    for extent in extents {
        let line = match extent.value {
            Value::Hole => {
                push_run(&mut runs, extent.len(), Found::Hole);
                continue;
            }
            Value::Invalid | Value::Stamp(_) => None,
            Value::Data { segment, .. } => line_of(segment)?,
        };

        // Each block is judged by itself, so that cutting an extent changes nothing.
        let mut position = extent.start;
        if let Some(line) = line {
            for (part, piece) in extent.by_part(line.shape) {
                let found = match piece.value {
                    Value::Data { first, .. } if is_live(&line, part) => {
                        Found::Data { line, first }
                    }
                    _ => Found::Invalid,
                };
                push_run(&mut runs, piece.len(), found);
                position = piece.end;
            }
        }
        if position < extent.end {
            push_run(&mut runs, extent.end - position, Found::Invalid);
        }
    }
    Some(runs)
}

fn push_run(runs: &mut Vec<(u64, Found)>, blocks: u64, found: Found) {
    let continues = |&&mut (length, last): &&mut (u64, Found)| match (last, found) {
        (Found::Data { line: a, first: at }, Found::Data { line: b, first }) => {
            a.segment == b.segment && u64::from(at) + length == first.into()
        }
        _ => last == found,
    };
    match runs.last_mut().filter(continues) {
        Some((length, _)) => *length += blocks,
        None => runs.push((blocks, found)),
    }
}

/// The changes as extents, and the segments that those name, with only the named parts live.
fn take_in(changes: Changes, volume: &Volume) -> (Vec<Extent>, Vec<Certified>) {
    let mut extents: Vec<Extent> = Vec::with_capacity(changes.runs.len());
    for (blocks, target) in changes.runs {
        assert!(extents.last().is_none_or(|last| last.end <= blocks.start));
        assert!(blocks.end <= volume.blocks());
        let value = match target {
            Target::Hole => Value::Hole,
            Target::Data { segment, first } => Value::Data {
                segment,
                first,
                commit: volume.view.commit + 1,
            },
        };
        extents.push(Extent::new(blocks, value));
    }
    let named = named_parts(changes.segments, &extents);
    (extents, named)
}

/// Those of the new segments that the extents name, with only the named parts live.
fn named_parts(new: Vec<Certified>, extents: &[Extent]) -> Vec<Certified> {
    let mut segments = BTreeMap::new();
    for mut certified in new {
        certified.line.live = Parts::default();
        segments.insert(certified.line.segment, certified);
    }
    for extent in extents {
        if let Some((segment, blocks)) = extent.source() {
            let certified = segments.get_mut(&segment);
            let line = &mut certified.expect("every named segment is new").line;
            assert!(blocks.end <= line.shape.blocks());
            let parts = extent.by_part(line.shape).map(|(part, _)| part);
            line.live = line.live.union(parts.collect());
        }
    }
    let named = segments.into_values().filter(|s| !s.line.live.is_empty());
    named.collect()
}

/// Nothing is looked up for the hints. Each changed block may be new, and may have replaced an old one.
fn count_changes(mut root: Root, changes: &[Extent], volume: &Volume) -> Root {
    let changed: u64 = changes.iter().map(Extent::len).sum();
    let written = changes.iter().filter(|extent| extent.source().is_some());
    let written: u64 = written.map(Extent::len).sum();
    root.since_pin = volume.pins.last().map(|pin| {
        let earlier = root.blocks_since_last_pin(volume).unwrap_or_else(|| {
            // Only a census tells how much of what a later pin has kept is garbage.
            root.churn_blocks = root.churn_blocks.max(root.live_blocks);
            root.live_blocks
        });
        SincePin {
            commit: pin.view.commit,
            live_blocks: earlier.min(root.live_blocks) + written,
            changed_blocks: (root.since_pin.unwrap_or_default().changed_blocks)
                .saturating_add(changed),
        }
    });
    root.live_blocks = volume.blocks().min(root.live_blocks + written);
    root.churn_blocks = root.churn_blocks.saturating_add(changed);
    root
}

fn parts_of(segments: &[Certified]) -> u64 {
    segments.iter().map(|s| s.line.live.len() as u64).sum()
}

/// Those of the parts that are live. Their lines without them are added to `lines`.
async fn still_live(
    tree: &Tree,
    drops: BTreeMap<SegmentId, Parts>,
    lines: &mut Vec<Line>,
) -> Vec<(SegmentId, Parts)> {
    let present = tree.lines(drops.keys().copied()).await;
    let drops = drops.into_iter().filter_map(|(segment, parts)| {
        let line = *present.get(&segment)?;
        let live = line.live.without(parts);
        lines.push(Line { live, ..line });
        (live != line.live).then(|| (segment, line.live.without(live)))
    });
    drops.collect()
}

fn by_group(
    volume: &Volume,
    mark: Mark,
    mut adds: Vec<Certified>,
    drops: Vec<(SegmentId, Parts)>,
) -> Vec<(CatalogChange, Vec<Certificate>)> {
    let unchanged = |group| {
        let change = CatalogChange {
            group,
            after: volume.view.commit,
            mark,
            adds: Vec::new(),
            drops: Vec::new(),
        };
        (change, Vec::new())
    };

    // The members count what the pins keep only when they vote.
    let recounted = volume.overcounted_groups();
    let mut groups = BTreeMap::from_iter(recounted.map(|group| (group, unchanged(group))));
    adds.sort_by_key(|added| added.line.segment);
    for Certified { line, certificate } in adds {
        let entry = groups.entry(line.segment.group);
        let (change, certificates) = entry.or_insert_with(|| unchanged(line.segment.group));
        change.adds.push(line);
        certificates.push(certificate);
    }
    for (segment, parts) in drops {
        let entry = groups.entry(segment.group);
        let (change, _) = entry.or_insert_with(|| unchanged(segment.group));
        change.drops.push((segment, parts));
    }
    groups.into_values().collect()
}
