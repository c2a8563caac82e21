//! Finds the parts that are dead or nearly empty, by walking the index.
//!
//! A census first counts the live bytes of each part, and chooses its **victims**. A second walk then
//! notes what points into them. The result stays true over later commits, because no commit of ours
//! makes a new pointer into an old part: pointers can only have gone. For the same reason a large
//! volume's walks can be spread over many commits.
//!
//! The counts of a very large volume do not fit the memory. Its census covers one **window** of the
//! catalogs at a time.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stonework_map::{BLOCK_BYTES, Mark, Parts, SegmentId, Shape};
use stonework_task::Time;
use stonework_wire::Priority;

use crate::extent::{Extent, gaps, split_by_part};
use crate::runs::Runs;
use crate::stamps;
use crate::tree::Tree;
use crate::walk::{Place, Sight, Walk};

/// A part, and at least all that points into it.
#[derive(Default)]
pub(crate) struct Victim {
    pub segment: SegmentId,
    pub part: u8,
    /// Its live bytes at the census, in whole blocks.
    pub counted_blocks: u32,
    /// Its place among the census's victims, of which the best comes first.
    pub rank: u32,
    pub is_pinned: bool,
    pub runs: Runs,
    pub pages: Vec<Place>,
}

impl Victim {
    pub fn blocks(&self) -> u64 {
        self.runs.blocks()
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.runs.memory_bytes() + self.pages.capacity() * size_of::<Place>()
    }
}

/// What a volume keeps from one commit to the next.
#[derive(Default)]
pub(crate) struct Census {
    /// The parts that the index does not name.
    pub dead: Vec<(SegmentId, Parts)>,
    /// The parts with few live blocks, by their rank.
    pub data_victims: VecDeque<Victim>,
    /// How many of those there were at first.
    pub chosen_victims: usize,
    /// The parts that have only pages, and are at most half full.
    pub page_victims: Vec<Victim>,
    /// Set from the census that begins a renewal, until that has ended.
    pub renewal: Option<Renewal>,
    /// The walks that will replace those.
    pub survey: Option<Survey>,
}

/// The pinned parts that are to be renewed, which are at most half full.
#[derive(Default)]
pub(crate) struct Renewal {
    pub victims: VecDeque<Victim>,
    /// Whether its census has been through every window.
    pub has_surveyed: bool,
    /// Whether that has found more than the memory holds.
    pub is_partial: bool,
}

impl Renewal {
    /// The emptiest of these parts, each a number of live blocks and an index, as far as the memory goes.
    fn choose(&mut self, mut parts: Vec<(u32, u32)>, max_bytes: usize) -> Vec<(u32, u32)> {
        let mut bytes = self.memory_bytes();
        parts.sort_unstable();
        parts.retain(|&(blocks, _)| {
            bytes += size_of::<Victim>() + Runs::expected_bytes(blocks);
            bytes <= max_bytes
        });
        self.is_partial |= bytes > max_bytes;
        parts
    }

    fn memory_bytes(&self) -> usize {
        self.victims.iter().map(Victim::memory_bytes).sum()
    }
}

impl Census {
    pub fn is_empty(&self) -> bool {
        self.dead.is_empty()
            && self.data_victims.is_empty()
            && self.page_victims.is_empty()
            && self.renewal.is_none()
            && self.survey.is_none()
    }

    pub fn memory_bytes(&self) -> usize {
        let victims = self.data_victims.iter().chain(&self.page_victims);
        size_of::<Self>()
            + self.dead.capacity() * size_of::<(SegmentId, Parts)>()
            + victims.map(Victim::memory_bytes).sum::<usize>()
            + self.renewal.as_ref().map_or(0, Renewal::memory_bytes)
            + self.survey.as_ref().map_or(0, Survey::memory_bytes)
    }
}

/// How many victims a census should choose.
#[derive(Clone, Copy)]
pub(crate) struct Goal<'a> {
    /// Enough to gain this many parts, with the dead ones.
    pub parts: u64,
    /// And at least this many live blocks, for later commits.
    pub blocks: u64,
    /// But no more than this memory holds.
    pub memory_bytes: usize,
    /// The live parts of segments up to this mark are pinned, so that copying them gains nothing.
    pub pinned_through: Option<Mark>,
    /// The number of the other parts.
    pub unpinned_parts: u64,
    /// Ascending segments that cannot be read.
    pub lost: &'a [SegmentId],
    /// The parts that are being emptied already.
    pub moving: Option<&'a BTreeSet<(SegmentId, u8)>>,
}

/// How far the walks may go in one commit.
pub(crate) struct Allowance {
    /// About so many extents.
    pub steps: u64,
    pub until: Time,
    /// A snapshot that waits ends the walks, but the first one, which finds the dead parts, not before this.
    pub holds_snapshots_until: Time,
}

/// A segment of the window.
struct Entry {
    shape: Shape,
    live: Parts,
    /// The index of its first part in [`Survey::parts`].
    first: u32,
}

/// What a segment with the usual number of parts takes of a window.
pub(crate) const ENTRY_BYTES: usize = 2 * size_of::<(SegmentId, Entry)>() + 16 * size_of::<u32>();

/// What a victim's places take for each block of pages, if those are rather small.
const PLACE_BYTES_PER_BLOCK: usize = 4 * size_of::<Place>();

/// A page counts for at least this much, which bounds the places that a liar's tiny pages can fill.
const MIN_PAGE_BYTES: usize = 128;

/// Set in a part's count if a block of the guest lies in it.
const HAS_DATA: u32 = 1 << 31;
const NO_VICTIM: u32 = u32::MAX;

/// The two walks over one window.
pub(crate) struct Survey {
    segments: FxHashMap<SegmentId, Entry>,
    /// For each part, its live bytes in the first walk, and its index in `victims` in the second.
    parts: Vec<u32>,
    /// `None` in the first walk.
    victims: Option<Vec<Victim>>,
    /// The last segment of the window, unless it reaches the end of the catalogs.
    window_end: Option<SegmentId>,
    /// The steps that have both walks end before the last census's victims do, for each commit that copies.
    pub steps_per_lot: u64,
    /// Whether so much may have become garbage that a snapshot should wait for the dead parts to be found.
    pub holds_snapshots: bool,
    /// The present walk has passed the blocks below this.
    position: u64,
    /// The blocks that the first walk has found, and those written since it began.
    live_blocks: u64,
    /// The newest pin when the survey began, and how many of those blocks it has.
    pinned: (Option<Mark>, u64),
}

impl Survey {
    /// Begins with the window that follows `after`.
    pub async fn begin(
        tree: &Tree,
        mut after: Option<SegmentId>,
        memory_bytes: usize,
        pinned_through: Option<Mark>,
    ) -> Self {
        let mut survey = Self {
            segments: FxHashMap::default(),
            parts: Vec::new(),
            victims: None,
            window_end: None,
            steps_per_lot: 0,
            holds_snapshots: false,
            position: 0,
            live_blocks: 0,
            pinned: (pinned_through, 0),
        };
        loop {
            let lines = tree.lines_after(after).await;
            if lines.is_empty() {
                return survey;
            }
            if survey.memory_bytes() >= memory_bytes {
                survey.window_end = after;
                return survey;
            }
            for line in lines {
                let entry = Entry {
                    shape: line.shape,
                    live: line.live,
                    first: survey.parts.len() as u32,
                };
                survey.segments.insert(line.segment, entry);
                (survey.parts).extend(std::iter::repeat_n(0, line.shape.parts()));
                after = Some(line.segment);
            }
        }
    }

    /// At least the live blocks above this mark, once the first walk is finished.
    pub fn blocks_above(&self, mark: Option<Mark>) -> u64 {
        let (pinned_through, pinned_blocks) = self.pinned;
        self.live_blocks - pinned_blocks * u64::from(pinned_through <= mark)
    }

    pub fn window_end(&self) -> Option<SegmentId> {
        self.window_end
    }

    fn memory_bytes(&self) -> usize {
        let victims = self.victims.iter().flatten();
        2 * self.segments.len() * size_of::<(SegmentId, Entry)>()
            + self.parts.len() * size_of::<u32>()
            + victims.map(Victim::memory_bytes).sum::<usize>()
    }

    /// Walks on as far as it is allowed, and leaves out the blocks that this commit changes. Once both
    /// walks are finished, it returns at least the number of live blocks.
    pub async fn advance(
        &mut self,
        tree: &Rc<Tree>,
        changes: &[Extent],
        goal: Goal<'_>,
        mut allowance: Allowance,
        census: &mut Census,
    ) -> Option<u64> {
        let written = changes.iter().filter(|extent| extent.source().is_some());
        self.live_blocks += written.map(Extent::len).sum::<u64>();

        if self.victims.is_none() {
            self.walk(tree, changes, &mut allowance, Self::count)
                .await?;
            self.choose(tree, goal, census);
        }
        if (self.victims.as_ref()).is_some_and(|victims| !victims.is_empty()) {
            self.walk(tree, changes, &mut allowance, Self::note).await?;
        }

        let victims = self.victims.take().into_iter().flatten();
        let (pinned, victims): (Vec<_>, Vec<_>) = victims.partition(|victim| victim.is_pinned);
        if let Some(renewal) = &mut census.renewal {
            renewal.victims.extend(pinned);
            renewal.has_surveyed |= self.window_end.is_none();
        }
        let (pages, data): (Vec<_>, Vec<_>) =
            victims.into_iter().partition(|victim| victim.blocks() == 0);
        census.chosen_victims = data.len();
        (census.page_victims, census.data_victims) = (pages, data.into());
        Some(self.live_blocks)
    }

    /// `None` if the allowance is used up first.
    async fn walk(
        &mut self,
        tree: &Rc<Tree>,
        changes: &[Extent],
        Allowance {
            steps,
            until,
            holds_snapshots_until,
        }: &mut Allowance,
        take: impl Fn(&mut Self, Sight),
    ) -> Option<()> {
        let end = match tree.root.stamps {
            Some(_) => stamps::addresses(tree.root.blocks).end,
            None => tree.root.blocks,
        };
        let ranges = gaps(changes, self.position..end);
        let mut walk = Walk::new(tree, &ranges, Priority::Background);
        while !walk.is_finished() {
            let now = tree.context.now();
            let may_hold =
                self.holds_snapshots && self.victims.is_none() && now < *holds_snapshots_until;
            if *steps == 0 || now >= *until || !may_hold && tree.backend.is_awaited() {
                return None;
            }
            walk.advance(|sight| {
                *steps = steps.saturating_sub(1);
                if !sight.segment().is_some_and(|it| tree.inherits(it)) {
                    take(self, sight);
                }
            })
            .await;
            self.position = walk.position();
            walk.pause().await;
        }
        self.position = 0;
        Some(())
    }

    /// A liar may point at a leaf many times, and each pointer would need a copy. So each counts.
    fn count(&mut self, sight: Sight) {
        let (segment, bytes, flag) = match sight {
            Sight::Page(_, pointer) => (pointer.segment, pointer.site.bytes(), 0),
            Sight::Extent(extent) => {
                let Some((segment, blocks)) = extent.source() else {
                    return;
                };
                self.live_blocks += extent.len();
                self.pinned.1 += extent.len() * u64::from(Some(segment.mark) <= self.pinned.0);
                let bytes = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
                (segment, bytes, HAS_DATA)
            }
        };
        let Some(entry) = self.segments.get(&segment) else {
            return;
        };
        for (part, bytes) in split_by_part(bytes, entry.shape, BLOCK_BYTES) {
            let count = &mut self.parts[entry.first as usize + usize::from(part)];
            let total =
                ((*count & !HAS_DATA) + bytes.len().max(MIN_PAGE_BYTES) as u32).min(!HAS_DATA);
            *count = total | (*count & HAS_DATA) | flag;
        }
    }

    fn choose(&mut self, tree: &Tree, goal: Goal, census: &mut Census) {
        let (part_blocks, part_bytes) = (tree.part_blocks(), tree.part_bytes());
        let (mut with_pages, mut with_data, mut gained) = (Vec::new(), Vec::new(), 0);
        let mut sparse = Vec::new();
        // Marks order the segments in time, so a part's age is measured in the parts that are younger.
        let mut youngest_first = Vec::from_iter(&self.segments);
        youngest_first.sort_unstable_by_key(|&(segment, _)| Reverse((segment.mark, segment)));
        let mut age = 0;
        for (&segment, entry) in youngest_first {
            age += entry.live.len();
            let is_pinned = Some(segment.mark) <= goal.pinned_through;
            let may_move = !is_pinned && goal.lost.binary_search(&segment).is_err();
            let mut unnamed = Parts::default();
            for part in entry.live.iter() {
                let index = entry.first + u32::from(part);
                let count = self.parts[index as usize];
                let bytes = u64::from(count & !HAS_DATA);
                let blocks = bytes.div_ceil(BLOCK_BYTES as u64);
                if goal.moving.is_some_and(|it| it.contains(&(segment, part))) {
                    continue;
                }
                if bytes == 0 {
                    unnamed.insert(part);
                    gained += u64::from(!is_pinned);
                } else if may_move && count & HAS_DATA == 0 && bytes <= part_bytes / 2 {
                    with_pages.push((blocks as u32, index));
                } else if may_move && count & HAS_DATA != 0 && blocks < part_blocks {
                    with_data.push((cost(blocks, part_blocks, age), blocks as u32, index));
                } else if is_pinned && count & HAS_DATA != 0 && blocks <= part_blocks / 2 {
                    sparse.push((blocks as u32, index));
                }
            }
            if !unnamed.is_empty() {
                census.dead.push((segment, unnamed));
            }
        }

        // Parts whose garbage is far below the volume's mean must wait, or a window of full parts
        // would be copied while the next one has the garbage.
        if self.window_end.is_some() {
            let mean_blocks = self.blocks_above(goal.pinned_through) / goal.unpinned_parts.max(1);
            let mean_garbage = part_blocks.saturating_sub(mean_blocks);
            with_data.retain(|&(_, blocks, _)| u64::from(blocks) + mean_garbage / 2 <= part_blocks);
        }

        with_pages.sort_unstable();
        let mut memory_bytes = 0;
        with_pages.retain(|&(blocks, _)| {
            memory_bytes += size_of::<Victim>() + blocks as usize * PLACE_BYTES_PER_BLOCK;
            memory_bytes <= goal.memory_bytes
        });
        with_data.sort_unstable();
        let mut with_data =
            Vec::from_iter(with_data.into_iter().map(|(_, blocks, at)| (blocks, at)));
        let wanted = goal.parts.saturating_sub(gained);
        with_data.truncate(worth_copying(&with_data, wanted, goal, part_blocks));

        let renewal = census.renewal.as_mut().filter(|it| !it.has_surveyed);
        let sparse = renewal.map_or(Vec::new(), |it| it.choose(sparse, goal.memory_bytes));

        self.parts.fill(NO_VICTIM);
        let mut victims = Vec::new();
        let unpinned = with_pages.len() + with_data.len();
        for (counted_blocks, index) in with_pages.into_iter().chain(with_data).chain(sparse) {
            self.parts[index as usize] = victims.len() as u32;
            victims.push(Victim {
                counted_blocks,
                rank: victims.len() as u32,
                is_pinned: victims.len() >= unpinned,
                ..Victim::default()
            });
        }
        self.segments.retain(|&segment, entry| {
            let mut has_victim = false;
            for part in entry.live.iter() {
                let index = self.parts[entry.first as usize + usize::from(part)];
                if let Some(victim) = victims.get_mut(index as usize) {
                    (victim.segment, victim.part, has_victim) = (segment, part, true);
                }
            }
            has_victim
        });
        self.segments.shrink_to_fit();
        self.victims = Some(victims);
    }

    fn note(&mut self, sight: Sight) {
        let victims = self.victims.as_mut().expect("victims are chosen first");
        let index =
            |entry: &Entry, part: u8| self.parts[entry.first as usize + usize::from(part)] as usize;
        match sight {
            Sight::Page(place, pointer) => {
                let Some(entry) = self.segments.get(&pointer.segment) else {
                    return;
                };
                for (part, _) in split_by_part(pointer.site.bytes(), entry.shape, BLOCK_BYTES) {
                    if let Some(victim) = victims.get_mut(index(entry, part)) {
                        victim.pages.push(place);
                    }
                }
            }
            Sight::Extent(extent) => {
                let source = extent.source();
                let Some(entry) = source.and_then(|(segment, _)| self.segments.get(&segment))
                else {
                    return;
                };
                for (part, piece) in extent.by_part(entry.shape) {
                    if let Some(victim) = victims.get_mut(index(entry, part)) {
                        victim.runs.push(piece.start..piece.end);
                    }
                }
            }
        }
    }
}

/// Orders the parts to copy, the cheapest first, by their copies for each block that is gained.
///
/// What is left in an old part will probably stay, while a young one's garbage still grows if it is left alone.
/// So the cost falls with the root of the age. But a cramped volume must gain from a few copies, so parts
/// that are over seven eighths full come last, whatever their age.
fn cost(live_blocks: u64, part_blocks: u64, age: usize) -> u32 {
    let garbage = part_blocks - live_blocks;
    if 8 * garbage < part_blocks {
        return u32::MAX - garbage as u32;
    }
    (live_blocks << 24).div_ceil(garbage * ((age as u64) << 8).isqrt()) as u32
}

/// How many of the ordered candidates, each a number of live blocks and an index, become victims. The
/// last one completes the gain of a part, so copying them is never in vain.
fn worth_copying(candidates: &[(u32, u32)], wanted: u64, goal: Goal, part_blocks: u64) -> usize {
    let (mut blocks, mut memory_bytes) = (0, 0);
    let (mut best_gain, mut best_count) = (0, 0);
    for (count, &(live, _)) in (1..).zip(candidates) {
        blocks += u64::from(live);
        memory_bytes += size_of::<Victim>() + Runs::expected_bytes(live);
        let gain = count as u64 - blocks.div_ceil(part_blocks);
        if gain > best_gain {
            (best_gain, best_count) = (gain, count);
            if gain >= wanted && blocks >= goal.blocks || memory_bytes >= goal.memory_bytes {
                break;
            }
        }
    }
    best_count
}
