//! The policy of space for a shared volume.
//!
//! No sharer knows what the others write, and nothing can be read while a close waits for room. So
//! whoever commits before a shared log decides how much that log may hold: no more than its close can
//! store in the quota that is left. There is no holder to clean either, so the closes do that.

use stonework_index::{Cleaning, Prepared};
use stonework_map::{
    Afterwards, BLOCK_BYTES, Commit, Log, Mode, Petition, SharedRoom, Verified, Volume,
};
use stonework_segment::part_blocks;

use crate::committing::commit::Committer;
use crate::space::charge::{min_cleaning_parts, quota_beside_pins, quota_parts};
use crate::space::garbage::cleanable_parts;

/// A log for fewer blocks would not take the largest entry.
const MIN_LOG_BLOCKS: u64 = 32;

/// Asks for the quota that the next shared log needs, for a close that stores so many blocks in so many
/// parts, and says how that close should clean.
pub async fn prepare(committer: &Committer, blocks: u64, parts: u64) -> Cleaning {
    let usage = committer.index.usage().await;
    let plan = Plan::new(
        committer,
        usage.live_blocks + blocks,
        usage.unpinned_blocks + blocks,
    );
    // The close of a holder's log would be lent the closers' reserve, and the shared log would count on it.
    if let Some(plan) = plan.as_ref().filter(|it| it.volume.log.sharing.is_some()) {
        plan.ask(parts).await;
    }
    let free = committer.segments.free_parts().saturating_sub(parts);
    let credentials = committer.session().credentials();
    let part_blocks = part_blocks(credentials.volume.code) as u64;
    let most = committer
        .manager
        .tuning()
        .cleaning_blocks
        .div_ceil(part_blocks);

    let own = plan.map_or(Cleaning::default(), |plan| {
        plan_cleaning(&plan, blocks, free, most)
    });
    match cleanable_parts(&credentials.volume) {
        owed @ 1.. if credentials.demands.clean => Cleaning {
            wanted_parts: owed.max(own.wanted_parts),
            allowed_parts: free.min(most),
            recount: true,
            ahead_parts: 0,
            is_gentle: false,
        },
        _ => own,
    }
}

/// The cleaning that makes room for the next log, given so many free parts, of which copies may take `most`.
fn plan_cleaning(plan: &Plan, blocks: u64, free: u64, most: u64) -> Cleaning {
    // Room that is kept free cannot hold garbage, which makes each copy gain less.
    let quota = plan.quota();
    let spare = quota.saturating_sub(plan.volume.pinned_parts() + plan.parts(plan.unpinned_blocks));
    let target = (2 * plan.close_parts(plan.wished_blocks()))
        .min(spare / 2)
        .max(plan.least_free_parts());

    let is_short = free < target;
    Cleaning {
        wanted_parts: if is_short {
            target - free
        } else {
            plan.parts(blocks)
        },
        allowed_parts: if is_short { free.min(most) } else { 0 },
        // The next log must not refuse new blocks on a count that is too high.
        recount: is_short || quota < plan.quota_for(MIN_LOG_BLOCKS) + plan.least_free_parts(),
        ahead_parts: 0,
        is_gentle: false,
    }
}

/// Fills in the room of a commit that shares the volume.
pub fn allot(committer: &Committer, commit: &mut Commit, prepared: &Prepared) {
    if let Afterwards::Share(room) = &mut commit.afterwards
        && let Some(plan) = Plan::new(committer, prepared.live_blocks, prepared.unpinned_blocks)
    {
        *room = plan.room(prepared);
        if !committer.session().credentials().demands.clean {
            commit.loan.copied_parts = plan.parts(prepared.copied_blocks);
        }
    }
}

/// The account of the next shared log, which has writers.
struct Plan<'a> {
    committer: &'a Committer,
    volume: Verified<Volume>,
    /// At least the blocks that hold data when the log begins, and those of them that no pin has.
    live_blocks: u64,
    unpinned_blocks: u64,
}

impl<'a> Plan<'a> {
    fn new(committer: &'a Committer, live_blocks: u64, unpinned_blocks: u64) -> Option<Self> {
        let credentials = committer.session().credentials();
        (credentials.demands.mode == Mode::Shared).then(|| Self {
            committer,
            volume: credentials.volume.clone(),
            live_blocks: live_blocks.min(credentials.volume.blocks()),
            unpinned_blocks: unpinned_blocks.min(credentials.volume.blocks()),
        })
    }

    /// The commit has yet to store so many parts. Pins or a liar may hold more than the data explain.
    async fn ask(&self, parts: u64) {
        let (big, manager) = (self.wished_blocks(), &self.committer.manager);
        // Of what is held beyond the quota, only as much shows as the quota has risen.
        let needed = || {
            let held = (self.quota()).saturating_sub(self.committer.segments.free_parts()) + parts;
            (self.quota_for(big.min(manager.tuning().growth_blocks)))
                .max(held + self.least_free_parts())
        };
        let wished = || needed().max(self.quota_for(big) + self.parts(self.live_blocks));

        // The manager may give a part at a time. An answer that gives nothing is its refusal.
        while self.quota() < wished() {
            let before = self.quota();
            let petition = Petition::Room {
                quota_parts: needed(),
                wished_parts: wished(),
            };
            manager.insist(petition).await;
            if self.quota() == before || self.quota() >= needed() {
                break;
            }
        }
    }

    fn room(&self, prepared: &Prepared) -> SharedRoom {
        let kept_through = self.volume.kept_through();
        let drops = prepared
            .catalogs
            .iter()
            .flat_map(|(change, _)| &change.drops);
        let freed = drops.filter(|(segment, _)| Some(segment.mark) > kept_through);
        let freed: usize = freed.map(|(_, parts)| parts.len()).sum();
        let free = self.committer.segments.free_parts() + freed as u64;

        let fewer =
            |&blocks: &u64| (blocks > MIN_LOG_BLOCKS).then(|| (blocks / 4 * 3).max(MIN_LOG_BLOCKS));
        let sizes = std::iter::successors(Some(self.wished_blocks()), fewer);
        let fitting =
            sizes.filter(|&blocks| self.close_parts(blocks) + self.reserved_parts() <= free);
        let growing = (fitting.clone()).find(|&blocks| self.quota_for(blocks) <= self.quota());

        // With no garbage left to clean, the cleaner's reserve must not stop overwrites and trims. That
        // of a volume with pins is needed once they go.
        let is_clean = !prepared.has_more
            && self.volume.pins.is_empty()
            && self.close_parts(MIN_LOG_BLOCKS) < free;
        let blocks = growing
            .or_else(|| fitting.max())
            .or(is_clean.then_some(MIN_LOG_BLOCKS));
        let counted_on = |blocks| {
            let unused = free.saturating_sub(self.close_parts(blocks) + self.reserved_parts());
            self.quota()
                .saturating_sub(unused)
                .max(self.quota_for(blocks))
        };
        let log_bytes = match blocks {
            Some(blocks) if blocks >= self.volume.blocks() => Log::MAX_QUOTA_BYTES,
            blocks => blocks.unwrap_or(0) * BLOCK_BYTES as u64 / self.fragments(),
        };
        SharedRoom {
            log_bytes,
            takes_new_blocks: growing.is_some(),
            quota_parts: blocks.map_or(self.quota(), counted_on),
        }
    }

    /// The blocks that the log should be able to change, which are few while others need the space.
    fn wished_blocks(&self) -> u64 {
        if self.committer.session().credentials().demands.clean {
            return MIN_LOG_BLOCKS;
        }
        let fitting = Log::MAX_QUOTA_BYTES * self.fragments() / BLOCK_BYTES as u64;
        let blocks = fitting.min(self.committer.manager.tuning().commit_blocks);
        blocks.min(self.volume.blocks()).max(MIN_LOG_BLOCKS)
    }

    /// The quota with which a log may fill so many holes, and all the data can then be overwritten for ever.
    fn quota_for(&self, blocks: u64) -> u64 {
        let live_blocks = (self.live_blocks + blocks).min(self.volume.blocks());
        quota_beside_pins(&self.volume, live_blocks, self.unpinned_blocks + blocks)
            + self.close_parts(blocks)
    }

    /// What the close of a log that has changed so many blocks stores.
    fn close_parts(&self, blocks: u64) -> u64 {
        let (index, runs) = (&self.committer.index, blocks as usize);
        self.parts(blocks) + index.commit_parts(runs) + index.stamp_parts(runs)
    }

    /// What must be free for the next log to have any room.
    fn least_free_parts(&self) -> u64 {
        self.close_parts(MIN_LOG_BLOCKS) + self.reserved_parts()
    }

    /// What a close leaves free, so that it can clean.
    fn reserved_parts(&self) -> u64 {
        min_cleaning_parts(self.parts(self.live_blocks))
    }

    fn quota(&self) -> u64 {
        quota_parts(&self.committer.session().volume())
    }

    fn parts(&self, blocks: u64) -> u64 {
        blocks.div_ceil(part_blocks(self.volume.code) as u64)
    }

    fn fragments(&self) -> u64 {
        self.volume.code.log().data() as u64
    }
}
