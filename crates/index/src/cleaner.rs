//! Decides what one commit does about garbage.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use stonework_map::{CatalogChange, Certified, Mark, Parts, SegmentId, Volume};

use crate::Cleaning;
use crate::census::{Allowance, Census, ENTRY_BYTES, Goal, Renewal, Survey, Victim};
use crate::copy::Haste;
use crate::extent::Extent;
use crate::lot::{Ahead, Lot, MAX_VICTIMS, Moved};
use crate::tree::Tree;
use crate::walk::Place;
use crate::writer;

/// A census is due when a block has changed for so many bytes of the index, or so many parts. Its two
/// walks then read an eighth of what the guest has written.
const INDEX_BYTES_PER_CHANGE: u64 = 256;
const PARTS_PER_CHANGE: u64 = 16;

/// About what the index takes for each step of a walk.
const INDEX_BYTES_PER_STEP: u64 = 8;

/// A commit that copies may walk so many times as far as another, to end a census in time.
const MAX_STEPS_FACTOR: u64 = 16;

/// The guest's room lasts for only a few commits. So a census of more steps than this, which take some tens of
/// milliseconds, begins while there is still something to copy, and is spread over those commits.
const MAX_UNSPREAD_STEPS: u64 = 1 << 19;

/// A commit that must be quick takes a census only if it costs less than this, which is an index of
/// about a MiB.
const MAX_QUICK_COST: u64 = 4096;

/// Nobody can read during a close, and the manager begins the steward's work anew if it stalls for minutes.
const MAX_CLOSING_WALK: Duration = Duration::from_secs(20);

/// A snapshot keeps the dead parts of its commit for as long as it lives. So it waits for a census, but only if the
/// garbage since the last one may be this fraction of what is stored and so many blocks, and only so long in a commit.
const MUCH_GARBAGE_DIVISOR: u64 = 4;
const MIN_MUCH_GARBAGE_BLOCKS: u64 = 4096;
const MAX_SNAPSHOT_DELAY: Duration = Duration::from_secs(1);

const MAX_COPIED_BLOCKS: u64 = 1 << 18;
const MAX_PAGE_VICTIMS: usize = 1024;

/// Between two commits a quorum has answered, so a segment that fails this often is probably lost. It is
/// left alone while there is other garbage, or it would stay the emptiest and stop all cleaning.
const MAX_FAILURES: u8 = 3;

/// Bounds on the cleaner's work and memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// The extents that a census walks in one commit.
    pub steps: u64,
    pub window_bytes: usize,
    pub victim_bytes: usize,
    /// The segments in which one commit drops dead parts.
    pub dead_segments: usize,
}

impl Limits {
    pub fn new(cache_bytes: usize) -> Self {
        Self {
            steps: 1 << 22,
            window_bytes: (cache_bytes / 4).max(256 << 10),
            victim_bytes: (cache_bytes / 8).max(256 << 10),
            dead_segments: CatalogChange::MAX_DROPS / 2,
        }
    }
}

/// How far a volume's census has come. It is remembered even if the census is evicted.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bookmark {
    /// The next census begins after this segment, if the last one did not reach the end.
    window_start: Option<SegmentId>,
    is_surveying: bool,
}

impl Bookmark {
    pub fn is_under_way(self) -> bool {
        self.is_surveying || self.window_start.is_some()
    }
}

/// What one user of a volume remembers from one commit to the next, beside the census.
#[derive(Default)]
pub(crate) struct Progress {
    pub bookmark: Bookmark,
    /// Whether there may be garbage that the census has not seen, since its first window began.
    is_outdated: bool,
    /// The number of commits in which each of these segments could not be read.
    failures: BTreeMap<SegmentId, u8>,
}

/// What cleaning adds to a commit.
#[derive(Default)]
pub(crate) struct Cleaned {
    /// The blocks that were copied, in order, and the segments that have them now.
    pub extents: Vec<Extent>,
    pub segments: Vec<Certified>,
    /// The pages that must be written again.
    pub pages: Vec<Place>,
    /// The parts that the index then does not name. Some may be dead already.
    pub drops: BTreeMap<SegmentId, Parts>,
    pub has_begun_census: bool,
    /// At least the number of live blocks, if a census has ended.
    pub live_blocks: Option<u64>,
    /// The same for those that no pin has.
    pub unpinned_blocks: Option<u64>,
    /// The blocks that were copied out of pinned parts, and whether those were the last.
    pub renewed_blocks: u64,
    pub has_ended_renewal: bool,
    /// The parts that are still to be gained.
    wanted_parts: u64,
    unread: Vec<SegmentId>,
}

/// The cleaning of one commit.
pub(crate) struct Cleaner<'a> {
    pub tree: &'a Rc<Tree>,
    pub volume: &'a Volume,
    pub mark: Mark,
    pub changes: &'a [Extent],
    /// The root's count, with the changes.
    pub churn_blocks: u64,
    pub cleaning: Cleaning,
    /// It may change during a copy.
    pub haste: &'a Rc<Cell<Haste>>,
    /// The most blocks that it may copy out of pinned parts.
    pub renewed_blocks: u64,
    pub limits: Limits,
}

impl Cleaner<'_> {
    /// Empties one lot at most, which is the one that was copied ahead if there is any.
    pub async fn run(
        &self,
        census: &mut Census,
        progress: &mut Progress,
        ahead: Option<Ahead>,
    ) -> Cleaned {
        let mut cleaned = Cleaned::default();
        // A victim may have been pinned since it was chosen.
        let may_move = |victim: &Victim| Some(victim.segment.mark) > self.pinned_through();
        census.data_victims.retain(may_move);
        census.page_victims.retain(may_move);
        self.survey(census, progress, ahead.as_ref(), &mut cleaned)
            .await;

        let kept = (census.dead.len()).saturating_sub(self.limits.dead_segments);
        cleaned.wanted_parts = self.cleaning.wanted_parts;
        for (segment, parts) in census.dead.split_off(kept) {
            cleaned.wanted_parts =
                (cleaned.wanted_parts).saturating_sub(self.worth(segment, parts));
            cleaned.drop_parts(segment, parts);
        }
        census.dead.shrink_to_fit();

        let (tree, changes) = (self.tree, self.changes);
        let renewal = census.renewal.as_mut().filter(|_| self.renewed_blocks > 0);
        let moved = if let Some(ahead) = ahead {
            (census.data_victims).retain(|it| !ahead.victims.contains(&(it.segment, it.part)));
            ahead.finish(self.pinned_through()).await
        } else if let Some(Renewal { victims, .. }) = renewal {
            let lot = Lot::take(tree, changes, victims, u64::MAX, self.renewed_blocks).await;
            let moved = lot.copy(tree, self.mark, self.haste).await;
            cleaned.renewed_blocks = moved.copies.extents.iter().map(Extent::len).sum();
            moved
        } else {
            let (queue, max_blocks) = (
                &mut census.data_victims,
                self.copy_parts() * tree.part_blocks(),
            );
            let lot = Lot::choose(tree, changes, queue, cleaned.wanted_parts, max_blocks).await;
            lot.copy(tree, self.mark, self.haste).await
        };
        cleaned.take(moved);

        let is_over = |it: &mut Renewal| {
            it.has_surveyed && it.victims.is_empty() || self.volume.pins.is_empty()
        };
        cleaned.has_ended_renewal = census
            .renewal
            .take_if(is_over)
            .is_some_and(|it| !it.is_partial);

        // Moving one part's pages into another part gains nothing, unless that is written anyway.
        let is_writing = !self.changes.is_empty() || !cleaned.extents.is_empty();
        let count = self.movable_page_victims(census);
        if is_writing || count > 1 {
            (census.page_victims.drain(..count)).for_each(|victim| cleaned.drop_victim(victim));
        }

        progress.is_outdated &= !cleaned.has_begun_census;
        progress.is_outdated |= is_writing || !cleaned.unread.is_empty();
        let was_cut_short = self.haste.get().is_cut_short(self.tree);
        for &segment in cleaned.unread.iter().filter(|_| !was_cut_short) {
            let failures = progress.failures.entry(segment).or_default();
            *failures = failures.saturating_add(1);
        }
        cleaned
    }

    /// Begins to copy the next lot, if this commit gains too little. `changes` has its copies too.
    pub async fn go_ahead(
        &self,
        census: &mut Census,
        cleaned: &Cleaned,
        changes: &[Extent],
    ) -> Option<Ahead> {
        let (tree, wanted) = (self.tree, cleaned.wanted_parts);
        let max_blocks = self.ahead_parts() * tree.part_blocks();
        if wanted == 0 || max_blocks == 0 || tree.backend.is_awaited() {
            return None;
        }
        let lot = Lot::choose(tree, changes, &mut census.data_victims, wanted, max_blocks).await;
        Ahead::begin(lot, tree, self.mark, self.haste)
    }

    fn ahead_parts(&self) -> u64 {
        (self.cleaning.ahead_parts).min(MAX_COPIED_BLOCKS / self.tree.part_blocks())
    }

    /// Whether another commit would get further, given what this one drops and takes.
    pub fn has_more(
        &self,
        drops: &[(SegmentId, Parts)],
        taken_parts: u64,
        census: &Census,
        progress: &mut Progress,
    ) -> bool {
        let dropped: u64 = drops.iter().map(|&(id, parts)| self.worth(id, parts)).sum();
        // A census chooses only so many victims, so one that has gained anything may have left some.
        progress.is_outdated |= dropped > taken_parts;

        let is_short = self.cleaning.may_copy()
            && dropped.saturating_sub(taken_parts) < self.cleaning.wanted_parts;
        let has_more = progress.bookmark.is_under_way()
            || !census.dead.is_empty()
            || is_short && progress.is_outdated;

        if is_short && !has_more || progress.failures.len() > MAX_VICTIMS {
            progress.failures.clear();
        }
        has_more
    }

    /// Pages may take half of the room that is left, and their ancestors the other half.
    fn movable_page_victims(&self, census: &Census) -> usize {
        let free_parts = self.tree.backend.free_parts();
        let mut room = free_parts.saturating_mul(self.tree.part_blocks()) / 2;
        let victims = census.page_victims.iter().take(MAX_PAGE_VICTIMS);
        let fitting = victims.map_while(|victim| {
            room = room.checked_sub(victim.counted_blocks.into())?;
            Some(())
        });
        fitting.count()
    }

    /// The churn that pays for one census.
    fn census_cost(&self) -> u64 {
        let parts = self.tree.parts();
        let windows = 1 + parts / 16 / (self.limits.window_bytes / ENTRY_BYTES).max(1) as u64;
        let walks = (self.tree.bytes() / INDEX_BYTES_PER_CHANGE).saturating_mul(windows);
        walks.saturating_add(parts / PARTS_PER_CHANGE)
    }

    fn pinned_through(&self) -> Option<Mark> {
        self.volume.pins.iter().map(|pin| pin.view.mark).max()
    }

    /// The parts that dropping these gives back. What is live now was live at every earlier pin that
    /// had its segment.
    fn worth(&self, segment: SegmentId, parts: Parts) -> u64 {
        let is_pinned = Some(segment.mark) <= self.pinned_through();
        if is_pinned { 0 } else { parts.len() as u64 }
    }

    fn may_have_much_garbage(&self) -> bool {
        let stored_blocks = self.tree.parts().saturating_mul(self.tree.part_blocks());
        self.churn_blocks >= (stored_blocks / MUCH_GARBAGE_DIVISOR).max(MIN_MUCH_GARBAGE_BLOCKS)
    }

    fn needs_census(&self, census: &Census, progress: &Progress) -> bool {
        let Cleaning {
            wanted_parts,
            recount,
            ..
        } = self.cleaning;
        let cost = self.census_cost();
        let is_due = self.churn_blocks > cost;
        if !census.dead.is_empty() {
            return false;
        }
        if recount
            || self.renewed_blocks > 0 && !census.renewal.as_ref().is_some_and(|it| it.has_surveyed)
        {
            return true;
        }
        if !self.cleaning.may_copy() {
            let has_time =
                (wanted_parts > 0 || cost <= MAX_QUICK_COST) && !self.tree.backend.is_awaited();
            return has_time && (is_due || progress.bookmark.window_start.is_some());
        }

        let blocks: u64 = census.data_victims.iter().map(Victim::blocks).sum();
        let parts = blocks.div_ceil(self.tree.part_blocks());
        let gain = (census.data_victims.len() as u64).saturating_sub(parts);
        let room = self.copy_parts() + self.ahead_parts();
        let has_enough = gain > 0 && room > 0 && (gain >= wanted_parts || parts >= room);

        let is_running_low =
            self.is_spread() && census.data_victims.len() <= census.chosen_victims / 2;
        is_due || !has_enough || is_running_low
    }

    fn is_spread(&self) -> bool {
        self.census_steps() > self.limits.steps.min(MAX_UNSPREAD_STEPS)
    }

    /// About the steps of both walks.
    fn census_steps(&self) -> u64 {
        self.tree.bytes() / INDEX_BYTES_PER_STEP * 2
    }

    /// See [`Survey::steps_per_lot`].
    fn steps_per_lot(&self, census: &Census) -> u64 {
        let blocks: u64 = census.data_victims.iter().map(Victim::blocks).sum();
        let lot_blocks = self.copy_parts().max(self.ahead_parts()) * self.tree.part_blocks();
        let lots = blocks.checked_div(lot_blocks).unwrap_or(0);
        let steps = self.census_steps().checked_div(lots).unwrap_or(0);
        steps.min(MAX_STEPS_FACTOR * self.limits.steps)
    }

    async fn survey(
        &self,
        census: &mut Census,
        progress: &mut Progress,
        ahead: Option<&Ahead>,
        cleaned: &mut Cleaned,
    ) {
        // A volume that needs space must get there even if others keep evicting its census.
        let was_evicted = progress.bookmark.is_surveying && census.survey.is_none();
        // A close has only one commit, after which the sharers' new blocks are refused if it has gained nothing.
        let is_last_chance =
            self.volume.log.is_fenced && self.cleaning.recount && census.data_victims.is_empty();
        let steps = if was_evicted && self.cleaning.may_copy() || is_last_chance {
            u64::MAX
        } else {
            self.limits.steps
        };

        let backend = &self.tree.backend;
        let is_due = was_evicted || census.survey.is_some() || self.needs_census(census, progress);
        let is_due_for_pin =
            backend.is_pin_wanted() && census.dead.is_empty() && self.may_have_much_garbage();
        // A census that is under way has counted blocks that may be garbage by now.
        let is_stale = is_due_for_pin && backend.is_awaited();
        let mut survey = match census.survey.take().filter(|_| !is_stale) {
            Some(survey) => survey,
            None if is_due || is_due_for_pin => {
                cleaned.has_begun_census = progress.bookmark.window_start.is_none();
                if self.renewed_blocks > 0 && cleaned.has_begun_census {
                    census.renewal.get_or_insert_default();
                }
                let mut survey = Survey::begin(
                    self.tree,
                    progress.bookmark.window_start,
                    self.limits.window_bytes,
                    self.pinned_through(),
                )
                .await;
                survey.steps_per_lot = self.steps_per_lot(census);
                survey.holds_snapshots = self.may_have_much_garbage();
                survey
            }
            None => return,
        };

        let may_copy = self.cleaning.may_copy();
        let lost = progress
            .failures
            .iter()
            .filter(|(_, n)| **n >= MAX_FAILURES);
        let lost: Vec<_> = lost.map(|(&segment, _)| segment).collect();
        let goal = Goal {
            lost: &lost,
            moving: ahead.map(|it| &it.victims),
            // Twice as many victims as are needed leave a choice of neighbours.
            parts: (self.cleaning.wanted_parts).saturating_mul(2 * u64::from(may_copy)),
            blocks: (self.census_cost()).saturating_mul(2 << u8::from(self.is_spread())),
            memory_bytes: self.limits.victim_bytes,
            pinned_through: self.pinned_through(),
            unpinned_parts: self.volume.unpinned_parts(),
        };
        let context = &self.tree.context;
        let until = match self.volume.is_used_by(&context.manager_key()) {
            _ if !is_due => context.now() + MAX_SNAPSHOT_DELAY,
            true => context.now() + MAX_CLOSING_WALK,
            false => Duration::MAX,
        };
        let has_victims = may_copy && self.steps_per_lot(census) > 0;
        let may_wait = !self.cleaning.recount && !was_evicted && !self.volume.log.is_fenced;
        let may_wait = may_wait && !(survey.holds_snapshots && backend.is_awaited());
        let steps = match has_victims && may_wait && self.is_spread() && survey.steps_per_lot > 0 {
            true => steps.min(MAX_UNSPREAD_STEPS / 4),
            false => steps,
        };
        let steps = steps.max(survey.steps_per_lot * u64::from(may_copy));
        let allowance = Allowance {
            steps,
            until,
            holds_snapshots_until: context.now() + MAX_SNAPSHOT_DELAY,
        };
        let walks = survey.advance(self.tree, self.changes, goal, allowance, census);
        cleaned.live_blocks = walks.await;
        progress.bookmark.is_surveying = cleaned.live_blocks.is_none();
        if progress.bookmark.is_surveying {
            census.survey = Some(survey);
        } else {
            progress.bookmark.window_start = survey.window_end();
            cleaned.unpinned_blocks = Some(survey.blocks_above(goal.pinned_through));
        }
    }

    /// The parts that copies may take, so that the allowance also covers their extents.
    fn copy_parts(&self) -> u64 {
        let (part_blocks, runs) = (self.tree.part_blocks(), self.changes.len() as u64);
        let index_parts = |runs| writer::max_parts(&self.tree.root, self.volume, runs);
        let (allowed, base) = (self.cleaning.allowed_parts, index_parts(runs));
        let fits = |parts: &u64| parts + index_parts(runs + parts * part_blocks) - base <= allowed;
        let most = allowed.min(MAX_COPIED_BLOCKS / part_blocks);
        (1..=most).rev().find(fits).unwrap_or(0)
    }
}

impl Cleaned {
    fn drop_parts(&mut self, segment: SegmentId, parts: Parts) {
        let dropped = self.drops.entry(segment).or_default();
        *dropped = dropped.union(parts);
    }

    fn take(&mut self, Moved { copies, emptied }: Moved) {
        let taken = copies.segments.iter().map(|it| it.line.shape.parts());
        let gain = emptied.len().saturating_sub(taken.sum()) as u64;
        self.wanted_parts = self.wanted_parts.saturating_sub(gain);
        emptied.into_iter().for_each(|it| self.drop_victim(it));
        (self.extents, self.segments, self.unread) =
            (copies.extents, copies.segments, copies.unread);
    }

    /// Drops a victim whose blocks have all been copied.
    fn drop_victim(&mut self, victim: Victim) {
        self.drop_parts(victim.segment, Parts::from_iter([victim.part]));
        self.pages.extend(victim.pages);
    }
}
