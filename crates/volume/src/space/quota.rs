//! A holder's account of its quota: whether that covers new blocks, and what it asks of the manager.
//!
//! Only a count of the live blocks tells an overwrite from a new block, and only the manager knows whether
//! there is more room. So a write is refused only after both have said no since it arrived.

use std::ops::Range;

use stonework_index::{Index, Usage};
use stonework_map::Petition;
use stonework_segment::{Segments, part_blocks};
use stonework_task::Time;

use crate::Tuning;
use crate::committing::commit::Committer;
use crate::space::Effort;
use crate::space::charge::{parts_for_pins, quota_parts, quota_with_index};
use crate::writing::writer::Load;

/// Whether a write may fill its holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Yes,
    /// The manager's answer or a count of the live blocks will tell.
    Wait,
    Full,
}

/// Orders the events that decide whether a volume is full.
pub type Moment = u64;

/// A petition for room that has been sent.
#[derive(Clone, Copy)]
pub struct Asking {
    needed: u64,
    wished: u64,
    /// The quota when it was sent.
    quota: u64,
    sent_at: Moment,
}

impl Asking {
    pub fn petition(&self) -> Petition {
        Petition::Room {
            quota_parts: self.needed,
            wished_parts: self.wished,
        }
    }
}

/// What has come of a petition for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Raised,
    /// The quota has not risen, and covers the need.
    Enough,
    Refused,
}

/// One generation's account of its quota.
pub struct Quota {
    segments: Segments,
    index: Index,
    tuning: Tuning,
    part_blocks: u64,
    usage: Usage,
    /// At least the holes that the commit in flight fills, and those that have been filled above it.
    frozen_blocks: u64,
    new_blocks: u64,
    /// Of the blocks that writes have lately looked up, the holes less the others.
    filling: i64,

    now: Moment,
    began_commit_at: Moment,
    /// When the number of live blocks last became uncertain, and when they were last counted.
    uncertain_at: Moment,
    counted: Range<Moment>,
    wants_count: bool,

    /// What is to be asked of the manager: the parts that are needed, and those that are wished for.
    wanted_room: Option<(u64, u64)>,
    /// When the last petition was sent to which the manager has answered that it has no more.
    refused_at: Moment,
    /// No room is asked for before this, unless a write waits for the answer.
    ask_after: Time,
}

impl Quota {
    pub fn new(committer: &Committer, usage: Usage) -> Self {
        Self {
            segments: committer.segments.clone(),
            index: committer.index.clone(),
            tuning: *committer.manager.tuning(),
            part_blocks: part_blocks(committer.session().volume().code) as u64,
            usage,
            frozen_blocks: 0,
            new_blocks: 0,
            filling: 0,
            now: 1,
            began_commit_at: 0,
            uncertain_at: 1,
            counted: 0..0,
            wants_count: false,
            wanted_room: None,
            refused_at: 0,
            ask_after: Time::ZERO,
        }
    }

    /// The sum of the quotas that the holder may count on.
    pub fn parts(&self) -> u64 {
        quota_parts(&self.segments.session().volume())
    }

    /// The usage of the last commit.
    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    /// Whether a write waits for a count of the live blocks.
    pub fn wants_count(&self) -> bool {
        self.wants_count
    }

    /// Whether it is time for a petition that no write waits for.
    pub fn may_ask(&self) -> bool {
        self.time() >= self.ask_after
    }

    /// A moment after all earlier ones.
    pub fn moment(&mut self) -> Moment {
        self.now += 1;
        self.now
    }

    fn time(&self) -> Time {
        self.segments.session().context().now()
    }

    /// At least the blocks that hold data, given so many new ones that have not begun.
    pub fn live_blocks(&self, more: u64) -> u64 {
        self.with_new_blocks(self.usage.live_blocks, more)
    }

    /// The same for those that no pin has.
    pub fn unpinned_blocks(&self, more: u64) -> u64 {
        self.with_new_blocks(self.usage.unpinned_blocks, more)
    }

    fn with_new_blocks(&self, committed: u64, more: u64) -> u64 {
        let live = committed.saturating_add(self.frozen_blocks + self.new_blocks + more);
        live.min(self.segments.session().volume().blocks())
    }

    /// The quota in which so many blocks can be overwritten for ever.
    fn quota_for(&self, live_blocks: u64) -> u64 {
        let index_parts = self.index.commit_parts(0);
        quota_with_index(self.part_blocks, live_blocks, index_parts)
    }

    /// The quota that the volume needs with so many new blocks that have not begun.
    pub fn quota_with(&self, more: u64) -> u64 {
        self.quota_for(self.live_blocks(more)) + self.parts_for_pins(more)
    }

    /// What the pins add to that.
    pub fn parts_for_pins(&self, more: u64) -> u64 {
        parts_for_pins(
            &self.segments.session().credentials().volume,
            self.live_blocks(more),
            self.unpinned_blocks(more),
        )
    }

    /// How far ahead of its data the volume's quota should be.
    pub fn growth_blocks(&self) -> u64 {
        let growth = (self.live_blocks(0) / 8).min(self.tuning.commit_blocks);
        growth.max(self.tuning.growth_blocks)
    }

    /// Whether the quota allows so many new blocks.
    pub fn has_room_for(&self, new_blocks: u64) -> bool {
        self.quota_with(new_blocks) <= self.parts()
    }

    /// Whether there is plenty of room for so many new blocks, so that a write need not find out how
    /// many of its blocks are holes.
    pub fn has_plenty_for(&self, new_blocks: u64) -> bool {
        self.quota_with(new_blocks + self.growth_blocks() / 2) <= self.parts()
    }

    /// A write of so many blocks has found so many holes. Until then every write has counted as new, so
    /// room is asked for in advance only if most really are.
    pub fn note_lookup(&mut self, blocks: u64, holes: u64) {
        self.filling += holes as i64 - (blocks - holes) as i64;
    }

    /// Whether a write that has waited since `arrival` may fill holes. `new_blocks` counts them and
    /// those of the backlog. A write fails only on a refusal and a count that are newer than it is.
    pub fn judge(&mut self, new_blocks: u64, arrival: Moment) -> Verdict {
        if self.has_room_for(new_blocks) {
            let is_near = !self.has_plenty_for(new_blocks);
            if is_near && self.filling > 0 && self.may_ask() {
                self.want_growth(new_blocks);
            }
            Verdict::Yes
        } else if self.segments.session().volume().is_overcounted() {
            Verdict::Wait
        } else if self.refused_at < arrival.max(self.counted.end) {
            self.want_growth(new_blocks);
            Verdict::Wait
        } else if self.counted.start < self.uncertain_at.min(arrival) {
            self.wants_count = true;
            Verdict::Wait
        } else {
            Verdict::Full
        }
    }

    /// A change has begun that fills at most so many holes, or that makes some.
    pub fn note_change(&mut self, new_blocks: u64, is_trim: bool) {
        self.new_blocks += new_blocks;
        if new_blocks > 0 || is_trim {
            self.uncertain_at = self.moment();
        }
    }

    fn want_growth(&mut self, new_blocks: u64) {
        // A volume that is being filled doubles its room, so that it outlasts a manager's restart.
        // That is only a wish, or a few hundred empty volumes would take a small cluster's space.
        let doubled =
            u64::from(self.filling > 0) * self.live_blocks(0).min(self.tuning.commit_blocks);
        let [needed, wished] = [self.part_blocks, doubled.max(self.growth_blocks())]
            .map(|ahead| self.quota_with(new_blocks + ahead));
        self.want(needed, wished);
    }

    /// Has a petition sent for these sums of quotas.
    pub fn want(&mut self, needed: u64, wished: u64) {
        let (old_needed, old_wished) = self.wanted_room.unwrap_or_default();
        self.wanted_room = Some((needed.max(old_needed), wished.max(old_wished).max(needed)));
    }

    /// Whether there is a petition for room to send.
    pub fn wants_room(&self) -> bool {
        (self.wanted_room).is_some_and(|(_, wished)| wished > self.parts())
    }

    /// The petition for room, which is sent now.
    pub fn take_petition(&mut self) -> Asking {
        let (needed, wished) = self.wanted_room.take().expect("room is wanted");
        self.ask_after = self.time() + self.tuning.patience;
        Asking {
            needed,
            wished,
            quota: self.parts(),
            sent_at: self.moment(),
        }
    }

    /// A manager has answered this petition.
    pub fn note_answer(&mut self, asking: Asking) -> Answer {
        if self.parts() > asking.quota {
            self.ask_after = self.time();
            self.filling = 0;
            Answer::Raised
        } else if self.parts() < asking.needed {
            self.refused_at = asking.sent_at;
            Answer::Refused
        } else {
            Answer::Enough
        }
    }

    /// A commit is about to take its number.
    pub fn begin_commit(&mut self, effort: Effort) {
        self.began_commit_at = self.moment();
        self.frozen_blocks = std::mem::take(&mut self.new_blocks) + effort.copied_blocks();
    }

    /// That commit has landed, and this is its usage. `has_more` says that another would get further.
    pub fn end_commit(&mut self, load: &Load, usage: Usage, effort: Effort, has_more: bool) {
        (self.usage, self.frozen_blocks) = (usage, 0);
        self.filling = 0;
        let volume = self.segments.session().volume();
        if volume.kept_through() == Some(volume.view.mark) {
            // What has begun as an overwrite has become a new block.
            self.note_change(
                load.active.written_blocks.saturating_sub(self.new_blocks),
                false,
            );
        }
        if effort == Effort::Count && !has_more {
            self.counted = self.began_commit_at..self.moment();
            self.wants_count = false;
        }

        // Only now is the number of live blocks not swollen by overwrites.
        let (plenty, pinned) = (
            2 * self.quota_for(usage.unpinned_blocks),
            volume.pinned_parts(),
        );
        let is_cramped =
            effort == Effort::Clean && plenty > self.parts().saturating_sub(pinned) / 8 * 9;
        if is_cramped && self.may_ask() {
            self.want(0, pinned + plenty);
        }
    }
}
