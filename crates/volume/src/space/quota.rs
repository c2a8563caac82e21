//! A holder's account of its quota: whether that covers new blocks, and what it asks of the manager.
//!
//! Only a count of the live blocks tells an overwrite from a new block, and only the manager knows whether
//! there is more room. So a write is refused only after both have said no since it arrived.
//!
//! The holder also asks for loans, and returns them when they are recalled. It sets the parts aside before a commit
//! offers them, so that no write which it acknowledges meanwhile counts on them.

use std::ops::Range;

use stonework_index::{Index, Usage};
use stonework_map::{Loan, LoanDemand, Petition};
use stonework_mutant::mutant;
use stonework_segment::{Segments, part_blocks};
use stonework_task::Time;

use crate::Tuning;
use crate::committing::commit::Committer;
use crate::space::Effort;
use crate::space::charge::{parts_for_pins, quota_parts, quota_with_index};
use crate::space::garbage::settled_quota_parts;
use crate::space::rate::Rate;
use crate::writing::writer::Load;

/// Under a recall, at most so many copies for each written block are put down to the guest.
const MAX_COPIES_WHILE_RECALLED: u64 = 3;

/// The free parts beyond the reserves.
#[derive(Clone, Copy)]
pub struct Room {
    pub parts: u64,
    /// With so many the guest is not slowed down, and with so many the cleaner can just work.
    pub wanted: u64,
    pub least: u64,
}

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
    /// The quota has not risen, but the need may be covered.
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
    needed_at: Option<Time>,

    rate: Rate,
    /// The blocks that have been written above the commit in flight, and below it.
    written_blocks: u64,
    frozen_written_blocks: u64,
    /// Whether the commit in flight returns parts, and the quota that it keeps.
    is_returning: bool,
    kept_parts: u64,
    /// How many commits have done that, and when the last one landed.
    returns: u64,
    returned_at: Moment,
    /// The levels of the recalls for which the manager has declined parts, and for which cleaning was in vain.
    declined: Option<u64>,
    futile: Option<u64>,
    /// Whether a commit has begun since the whole loan was recalled.
    has_answered: bool,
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
            needed_at: None,
            rate: Rate::default(),
            written_blocks: 0,
            frozen_written_blocks: 0,
            is_returning: false,
            kept_parts: 0,
            returns: 0,
            returned_at: 0,
            declined: None,
            futile: None,
            has_answered: false,
        }
    }

    /// The sum of the quotas that the holder may count on.
    pub fn parts(&self) -> u64 {
        quota_parts(&self.segments.session().volume()) - self.segments.returned_parts()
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
        if needed > 0 {
            self.needed_at = Some(self.time());
        }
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
        // The manager may have counted parts that the holder has meanwhile returned.
stonework_index::probe(self.segments.session().volume().id, format_args!("answer need={} wish={} from={} to={}", asking.needed, asking.wished, asking.quota, self.parts())); //P
        let has_fallen = self.is_returning || self.returned_at > asking.sent_at;
        if self.parts() > asking.quota {
            self.ask_after = self.time();
            self.filling = 0;
            Answer::Raised
        } else if self.parts() < asking.needed && !has_fallen {
            self.refused_at = asking.sent_at;
            Answer::Refused
        } else {
            Answer::Enough
        }
    }

    /// A commit is about to take its number.
    pub fn begin_commit(&mut self, effort: Effort) {
        self.began_commit_at = self.moment();
        self.has_answered = self.demand() == Some(0);
        self.frozen_written_blocks = std::mem::take(&mut self.written_blocks);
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
        (self.declined, self.futile) = (None, self.futile.filter(|_| self.demand().is_some()));
        if std::mem::take(&mut self.is_returning) {
            // What the manager has not taken is offered again only along with other commits.
            self.declined = self.demand().filter(|_| self.parts() > self.kept_parts);
            self.returned_at = self.moment();
        }
    }

    // Loans.

    fn demand(&self) -> Option<u64> {
        match self.segments.session().credentials().demands.loan {
            LoanDemand::Recall(level_parts) => Some(level_parts),
            _ => None,
        }
    }

    /// How far the quota is above what the manager recalls it to. A holder that has just needed more owes nothing,
    /// unless somebody waits.
    fn owed_parts(&self) -> u64 {
        let is_needy = (self.needed_at).is_some_and(|at| self.time() < at + self.tuning.patience);
        (self.demand().filter(|&level| level == 0 || !is_needy)).map_or(0, |level| {
            self.parts().saturating_sub(level.max(self.quota_with(0)))
        })
    }

    /// The owed parts that a commit could return now.
    fn returnable_parts(&self, room: Room) -> u64 {
        let owed_parts @ 1.. = self.owed_parts() else {
            return 0;
        };
        let kept_room = if self.demand() == Some(0) {
            room.least
        } else {
            room.wanted
        };
        let settled_parts = settled_quota_parts(&self.segments.session().volume());
        (owed_parts.min(room.parts.saturating_sub(kept_room)))
            .min(self.parts().saturating_sub(settled_parts))
    }

    /// Whether a commit is due only to return parts. If somebody waits, one is due even with none: the manager
    /// may take uncommitted data for a loan, and only a commit tells it better.
    pub fn should_return(&self, room: Room) -> bool {
        self.demand() == Some(0) && !self.has_answered
            || self.declined != self.demand() && self.returnable_parts(room) > 0
    }

    /// The owed parts that only cleaning can free. If somebody waits for them, the manager demands that by itself.
    pub fn parts_to_clean(&self, room: Room) -> u64 {
        match self.demand() {
            Some(1..) if self.futile != self.demand() => {
                self.owed_parts() - self.returnable_parts(room)
            }
            _ => 0,
        }
    }

    /// A cleaning has gained nothing, so no other is made for the present recall.
    pub fn note_futile_cleaning(&mut self) {
        self.futile = self.demand();
    }

    /// Stops counting on what the commit that is about to begin can return.
    pub fn set_aside(&mut self, room: Room) {
        if let parts @ 1.. = self.returnable_parts(room) {
            self.segments.set_aside(parts);
            (self.is_returning, self.kept_parts, self.returns) =
                (true, self.parts(), self.returns + 1);
        }
    }

    /// Changes whenever the holder has begun to count on less.
    pub fn returns(&self) -> u64 {
        self.returns
    }

    /// What the commit in flight tells the manager, given what its cleaner has copied. Copies for a recall earn no loan.
    pub fn report(&self, copied_blocks: u64) -> Loan {
        let is_recalled =
            self.demand().is_some() || self.segments.session().credentials().demands.clean;
        let copied_blocks = match is_recalled {
            true => copied_blocks.min(MAX_COPIES_WHILE_RECALLED * self.frozen_written_blocks),
            false => copied_blocks,
        };
        Loan {
            returned: self.segments.returned(),
            copied_parts: copied_blocks.div_ceil(self.part_blocks),
            ahead_parts: self.rate.ahead_blocks() / self.part_blocks,
        }
    }

    /// Follows the guest's rate, and asks for a loan before a burst has used the free room up.
    pub fn watch(&mut self, load: &Load, room_parts: u64) {
        let written_blocks = load.active.written_blocks;
        let blocks = written_blocks
            .saturating_sub(std::mem::replace(&mut self.written_blocks, written_blocks));
        self.rate.note(blocks, self.time());
        self.has_answered &= self.demand() == Some(0);

        let is_offered = self.segments.session().credentials().demands.loan == LoanDemand::Offer;
        let wished_parts = self
            .burst_parts(room_parts)
            .or(is_offered.then(|| self.parts() + 1));
        if let Some(parts) = wished_parts.filter(|_| self.may_ask() && !mutant!(asks_for_no_loan)) {
            self.want(0, parts);
        }
    }

    /// The quota that outlasts a second of the guest's burst, if that is more than it has. Any cleaner keeps up with
    /// a pack in a second, and none can use more than twice the charge.
    fn burst_parts(&self, room_parts: u64) -> Option<u64> {
        let blocks = (self.rate.burst_blocks()).filter(|&it| it > self.tuning.pack_blocks)?;
        let lacking_parts = (blocks / self.part_blocks).checked_sub(room_parts)?;
        let most_parts = 2 * self.quota_for(self.usage.unpinned_blocks)
            + self.segments.session().volume().pinned_parts();
        let parts = (self.parts() + lacking_parts).min(most_parts);
        (parts > self.parts() && self.filling <= 0).then_some(parts)
    }
}
