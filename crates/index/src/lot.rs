//! Emptying a **lot** of victims: looking up their live blocks, and copying those.
//!
//! A commit can empty a lot itself. But the disks would then rest while it takes a census, stores the index and
//! collects its votes. So a commit may also look up the next lot, which is copied meanwhile, **ahead** of the
//! commit that drops it. The guest may overwrite a block in between, so that commit's changes hide
//! the copies.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use stonework_map::{CatalogChange, Mark, SegmentId};
use stonework_task::Task;
use stonework_wire::Priority;

use crate::census::Victim;
use crate::copy::{Copies, Haste, Originals, copy, neighbours_together};
use crate::extent::{Extent, gaps_within};
use crate::tree::Tree;
use crate::walk::{Sight, Walk};

pub(crate) const MAX_VICTIMS: usize = CatalogChange::MAX_DROPS / 4;

/// A cleaning chooses among the best victims that have so many times the blocks that it copies.
const CHOICE_FACTOR: u64 = 4;

/// Victims, and all their live blocks.
pub(crate) struct Lot {
    victims: Vec<Victim>,
    /// It may also have some blocks of one more victim.
    originals: Originals,
}

/// What has come of a lot.
#[derive(Default)]
pub(crate) struct Moved {
    /// Its extents ascend.
    pub copies: Copies,
    /// The victims that have no live block without a copy.
    pub emptied: Vec<Victim>,
}

impl Lot {
    /// Takes the first victims until the wanted parts are gained, and finds the blocks in them that
    /// `changes` leaves live. The last new part is filled from one more victim, so one free part is enough
    /// for progress.
    pub async fn take(
        tree: &Rc<Tree>,
        changes: &[Extent],
        queue: &mut VecDeque<Victim>,
        wanted: u64,
        max_blocks: u64,
    ) -> Self {
        let part_blocks = tree.part_blocks();

        let (mut victims, mut blocks, mut room) = (Vec::new(), 0u64, max_blocks);
        while blocks < room && victims.len() < MAX_VICTIMS {
            if (victims.len() as u64).saturating_sub(blocks.div_ceil(part_blocks)) >= wanted {
                room = blocks.next_multiple_of(part_blocks);
            }
            let Some(victim) = queue.pop_front_if(|_| blocks < room) else {
                break;
            };
            blocks += victim.blocks();
            victims.push(victim);
        }

        let live = live_extents(tree, changes, &victims).await;
        let (mut extents, mut whole) = (Vec::new(), Vec::new());
        for (victim, live) in victims.into_iter().zip(live) {
            if live.iter().map(Extent::len).sum::<u64>() <= room {
                whole.push(victim);
            } else {
                // It keeps all its runs, since their copying may yet fail.
                queue.push_front(victim);
            }
            for extent in live {
                if room > 0 {
                    let piece = extent.within(extent.start..extent.start + room);
                    room -= piece.len();
                    extents.push(piece);
                }
            }
        }
        Self {
            victims: whole,
            originals: Originals::of(tree, neighbours_together(extents, part_blocks)).await,
        }
    }

    /// Like [`Self::take`], but it prefers victims whose blocks are neighbours.
    pub async fn choose(
        tree: &Rc<Tree>,
        changes: &[Extent],
        queue: &mut VecDeque<Victim>,
        wanted: u64,
        max_blocks: u64,
    ) -> Self {
        prefer_neighbours(queue.make_contiguous(), max_blocks, tree.part_blocks());
        let lot = Self::take(tree, changes, queue, wanted, max_blocks).await;
        (queue.make_contiguous()).sort_by_key(|victim| victim.rank);
        lot
    }

    /// It reads neither pages nor catalogs, so it may outlast the tree's commit.
    pub async fn copy(self, tree: &Tree, mark: Mark, haste: &Cell<Haste>) -> Moved {
        let mut copies = copy(tree, mark, haste, &self.originals).await;
        copies.extents.sort_unstable_by_key(|extent| extent.start);
        let mut emptied = self.victims;
        emptied.retain(|victim| copies.unread.binary_search(&victim.segment).is_err());
        Moved { copies, emptied }
    }
}

/// A lot that one commit has looked up, and that is being copied for the next.
pub(crate) struct Ahead {
    /// The lookup has left out what this commit changes, so it is wrong unless that has landed.
    pub after: Mark,
    /// The victims, which a census must not choose again.
    pub victims: BTreeSet<(SegmentId, u8)>,
    pub blocks: u64,
    task: Task<Moved>,
}

impl Ahead {
    /// Begins the copy, unless the lot is empty. Its segments have the mark that follows the commit's, so that
    /// they stay unsettled when that lands.
    pub fn begin(lot: Lot, tree: &Rc<Tree>, after: Mark, haste: &Rc<Cell<Haste>>) -> Option<Self> {
        let blocks = lot.originals.blocks();
        if blocks == 0 && lot.victims.is_empty() {
            return None;
        }
        let victims = lot.victims.iter().map(|it| (it.segment, it.part)).collect();
        let number = after.number + 1;
        let (context, tree, haste) = (&tree.context, tree.clone(), haste.clone());
        let task =
            context.spawn(async move { lot.copy(&tree, Mark { number, ..after }, &haste).await });
        Some(Self {
            after,
            victims,
            blocks,
            task,
        })
    }

    /// The copies that the next commit can use, given the newest pin.
    pub async fn finish(self, pinned_through: Option<Mark>) -> Moved {
let _span = crate::probe::span(self.victims.first().map_or(stonework_map::VolumeId(0), |it| it.0.volume).0 as u64, "join");
        let moved = self.task.await;
        // The copy of a pinned block takes space and frees none.
        if (self.victims.iter()).any(|(segment, _)| Some(segment.mark) <= pinned_through) {
            return Moved::default();
        }
        moved
    }
}

/// For each victim, the extents that still point into it and that the changes leave.
async fn live_extents(tree: &Rc<Tree>, changes: &[Extent], victims: &[Victim]) -> Vec<Vec<Extent>> {
let _span = crate::probe::span(tree.volume().0 as u64, "live");
    let mut runs = Vec::new();
    for (index, victim) in victims.iter().enumerate() {
        for run in victim.runs.iter() {
            let unchanged = gaps_within(changes, run);
            runs.extend(unchanged.into_iter().map(|run| (run, index)));
        }
    }
    runs.sort_unstable_by_key(|(run, _)| run.start);
    let (ranges, owners): (Vec<_>, Vec<_>) = runs.into_iter().unzip();

    let mut live = vec![Vec::new(); victims.len()];
    let mut walk = Walk::new(tree, &ranges, Priority::Background);
    let mut next = 0;
    while !walk.is_finished() {
        walk.advance(|sight| {
            let Sight::Extent(extent) = sight else { return };
            let owner: usize = owners[next];
            next += usize::from(extent.end == ranges[next].end);
            if (extent.source()).is_some_and(|(segment, _)| segment == victims[owner].segment) {
                live[owner].push(extent);
            }
        })
        .await;
        walk.pause().await;
    }
    live
}

/// Reorders victims that come best first, so that a copy of `max_blocks` takes those whose addresses
/// are nearest to the best one's. Its new parts then hold neighbours, which large reads fetch together
/// and large writes free together.
///
/// Only victims so empty that any choice of them gains two parts are moved up, so a volume that is short
/// of garbage is cleaned greedily.
fn prefer_neighbours(victims: &mut [Victim], max_blocks: u64, part_blocks: u64) {
    let (parts, mut blocks) = (max_blocks / part_blocks, 0);
    let choice = victims.iter().take_while(|victim| {
        let live = u64::from(victim.counted_blocks);
        blocks += live;
        blocks <= CHOICE_FACTOR * max_blocks && live * (parts + 2) <= max_blocks
    });
    let count = choice.count();

    let address = |victim: &Victim| victim.runs.median().expect("a victim has data");
    if let Some(centre) = victims.first().map(address) {
        victims[..count].sort_by_cached_key(|victim| address(victim).abs_diff(centre));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_goes_before_an_emptier_victim_only_if_the_cleaning_still_gains() {
        let order_with_room = |parts: u64| {
            let victims = [(5000, 40), (100, 41), (5200, 42), (5100, 63)];
            let mut victims = victims.map(|(start, blocks)| {
                let mut victim = Victim {
                    counted_blocks: blocks as u32,
                    ..Victim::default()
                };
                victim.runs.push(start..start + blocks);
                victim
            });
            prefer_neighbours(&mut victims, parts * 64, 64);
            victims.map(|victim| victim.runs.median().unwrap())
        };

        assert_eq!(order_with_room(16), [5000, 5200, 100, 5100]);
        assert_eq!(order_with_room(2), [5000, 100, 5200, 5100]);
    }
}
