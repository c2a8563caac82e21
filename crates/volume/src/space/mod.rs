//! The policy of space: what a holder may store, and when it cleans. It asks for room in [`quota`].
//!
//! Nothing is overwritten in place, so even an overwrite, a trim or a close needs free parts, and only
//! a commit makes any. Two rules keep a volume from being stuck with a full quota.
//!
//! - **Reserves.** A change begins only if the quota then still has room for the holder to pack and
//!   commit, for a closer to do the same again should the holder die at any point, and for the cleaner.
//! - **Room for garbage.** A block that was a hole is taken only while the data leave a thirteenth of
//!   the rest. With the index and the reserves, that is about a tenth of the quota. The cleaner then
//!   always finds parts that are worth copying.
//!
//! Pins keep their parts whatever the guest does, so the same rules apply to the rest of the quota, and a
//! pinned block counts as a hole. A snapshot needs no room, and may therefore freeze what these rules
//! have counted on. A change that then finds none is refused, even an overwrite or a trim. The same holds for
//! a clone, which begins with an index and no quota.

pub mod appetite;
pub mod charge;
pub mod garbage;
pub mod pace;
pub mod quota;
mod rate;
mod shares;

use std::time::Duration;

use stonework_index::{Cleaning, Index, Prepared, Usage};
use stonework_map::BLOCK_BYTES;
use stonework_mutant::mutant;
use stonework_segment::{Segments, part_blocks};
use stonework_task::Time;

use crate::Tuning;
use crate::committing::commit::Committer;
use crate::space::appetite::Appetite;
use crate::space::charge::{MIN_CLEANING_PARTS, min_cleaning_parts};
use crate::space::garbage::{cleanable_parts, live_parts};
use crate::space::pace::Pace;
use crate::space::quota::{Answer, Asking, Quota, Room};
use crate::space::shares::{Division, Shares};
use crate::writing::writer::Load;

/// With less than this share of the room that it should have, a cleaning makes haste.
const MIN_GENTLE_LEVEL: f64 = 0.875;

/// A gentle cleaning takes about twice as long as a hasty one. So it makes haste once its guest has used this
/// much of its share, which leaves time to finish before the guest must wait.
const MAX_GENTLE_USE: f64 = 0.25;

/// Pacing only ever delays a write. So it is for a guest that has waited in every cleaning for so many patiences,
/// and would otherwise stand still before each commit lands.
const OUTRUN_PATIENCES: u32 = 2;

/// What a commit is to do about space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Effort {
    /// Nothing, since the guest or a snapshot waits.
    #[default]
    None,
    /// It drops the parts that are found dead.
    Drop,
    /// It also counts the live blocks.
    Count,
    /// It also copies the live blocks out of the emptiest parts.
    Clean,
    /// It copies until little garbage is left, because the manager wants the space back.
    Shrink,
    /// It drops dead parts, and copies up to so many blocks, for a flattening or a renewal.
    Copy(u64),
}

impl Effort {
    /// The inherited or pinned blocks that the commit may copy.
    pub fn copied_blocks(self) -> u64 {
        match self {
            Self::Copy(blocks) => blocks,
            _ => 0,
        }
    }
}

/// What the last commit has done about space.
#[derive(Default)]
struct LastCommit {
    effort: Effort,
    /// Whether another commit would get further.
    has_more: bool,
    /// Whether it has cleaned, and gained nothing.
    was_futile: bool,
    /// Whether the last cleaning has gained anything.
    has_cleaned: bool,
    /// When another may follow, although nothing has changed.
    next_due: Time,
}

/// What a commit may do about space, and the guest meanwhile.
#[derive(Default)]
struct Plan {
    cleaning: Cleaning,
    share_blocks: Option<u64>,
    pace: Option<Pace>,
}

/// The commit in flight.
struct Committing {
    effort: Effort,
    began: Time,
    /// The parts that were free when it began.
    free_parts: u64,
    /// While anything is being stored or cleaned: the most parts that the volume may then take, apart from what
    /// the guest begins above the commit.
    ceiling_parts: Option<u64>,
    /// Of those, the copies that it takes in, and those that it may begin for the next.
    copied_parts: u64,
    ahead_parts: u64,
    /// The blocks that the guest may write during a cleaning.
    share_blocks: Option<u64>,
    /// Whether a change has waited meanwhile, for space or for the pace.
    has_waited: bool,
    pace: Option<Pace>,
    has_more: bool,
}

/// One generation's account of its space.
pub struct Space {
    pub quota: Quota,
    segments: Segments,
    index: Index,
    tuning: Tuning,
    part_blocks: u64,
    committing: Option<Committing>,
    /// The most that the copies take which the last prepared commit has begun for the next.
    ahead_parts: Option<u64>,

    /// A renewal that has copied nothing does not go on before this.
    renew_after: Time,

    /// How often the reserve for the index has been halved. See [`Self::note_starvation`].
    index_halvings: u32,
    /// Whether a change has waited after a futile cleaning, since the manager last answered.
    is_starving: bool,
    /// Whether the manager has just refused such a change its room, in a volume with pins.
    is_exhausted: bool,

    last: LastCommit,
    /// How long the last cleaning took for each part that it was allowed.
    time_per_part: Duration,
    appetite: Appetite,
    /// Since when the guest has waited in every cleaning.
    fast_since: Option<Time>,
}

impl Space {
    pub fn new(committer: &Committer, usage: Usage) -> Self {
        Self {
            quota: Quota::new(committer, usage),
            segments: committer.segments.clone(),
            index: committer.index.clone(),
            tuning: *committer.manager.tuning(),
            part_blocks: part_blocks(committer.session().volume().code) as u64,
            committing: None,
            ahead_parts: None,
            renew_after: Time::ZERO,
            index_halvings: 0,
            is_starving: false,
            is_exhausted: false,
            last: LastCommit::default(),
            time_per_part: Duration::from_micros(500),
            appetite: Appetite::default(),
            fast_since: None,
        }
    }

    pub fn part_blocks(&self) -> u64 {
        self.part_blocks
    }

    fn time(&self) -> Time {
        self.segments.session().context().now()
    }

    fn parts(&self, blocks: u64) -> u64 {
        blocks.div_ceil(self.part_blocks)
    }

    fn cleaners_parts(&self) -> u64 {
        min_cleaning_parts(self.parts(self.quota.live_blocks(0)))
    }

    /// A manager has answered this petition. Says whether it has given anything.
    pub fn note_answer(&mut self, asking: Asking) -> bool {
        let answer = self.quota.note_answer(asking);
        if answer == Answer::Raised {
            self.index_halvings = 0;
        } else if answer == Answer::Refused {
            let has_pins = self.segments.session().volume().kept_through().is_some();
            self.is_exhausted = self.is_starving && has_pins;
            if self.is_starving && !has_pins && !mutant!(believes_index_size) {
                self.index_halvings = (self.index_halvings + 1).min(u64::BITS - 1);
            }
        }
        self.is_starving = false;
        answer == Answer::Raised
    }

    /// The free parts, less those that the commit and the copies in flight may still take.
    fn free_parts(&self, load: &Load, begun_parts: u64) -> u64 {
        let free = (self.segments.free_parts()).saturating_sub(load.active.parts - begun_parts);
        let ceiling = match &self.committing {
            Some(commit) => commit.ceiling_parts,
            None => self.ahead_parts.map(|ahead| self.held_parts() + ahead),
        };
        let promised = ceiling.map_or(0, |ceiling| ceiling + load.active.parts);
        free.min(self.quota.parts().saturating_sub(promised))
    }

    /// What the last commit and the pins take.
    fn held_parts(&self) -> u64 {
        let volume = self.segments.session().volume();
        volume.shares.iter().map(|it| volume.held_parts(it)).sum()
    }

    /// What the holder's next pack and commit take, and then a closer's.
    ///
    /// A closer cannot use a pack whose notice is missing, so it needs room for those blocks again. It
    /// needs none if the log is empty, so a volume that a close has left short can still be cleaned.
    fn reserved_parts(&self, load: &Load) -> u64 {
        // In a full cluster a new volume has no quota at all, and must still take trims.
        if self.index.is_empty() && load.frozen.written_blocks + load.active.written_blocks == 0 {
            return 0;
        }
        let unpacked = self.parts(load.unpacked_blocks);
        let runs = load.frozen.runs + load.active_runs(self.part_blocks);
        let holders = unpacked + self.index_parts(runs);
        let closers = match runs {
            0 => 0,
            _ => holders + load.packing_parts,
        };
        holders + closers
    }

    /// What is set aside for the pages of a commit of so many runs.
    fn index_parts(&self, runs: u64) -> u64 {
        let parts = self.index.commit_parts(runs as usize);
        if self.index_halvings == 0 {
            return parts;
        }
        let old_pages = self.index.commit_parts(0);
        parts - old_pages + (old_pages >> self.index_halvings).max(1)
    }

    /// What the guest and the cleaner can share.
    fn room(&self, load: &Load) -> u64 {
        let free = self.free_parts(load, load.active.parts);
        free.saturating_sub(self.reserved_parts(load))
    }

    /// The same, for the account of loans.
    fn lendable_room(&self, load: &Load) -> Room {
        Room {
            parts: self.room(load),
            wanted: self.target_room(),
            least: self.cleaners_parts(),
        }
    }

    /// Whether the load may go from `present` to `next`.
    pub fn allows(&self, present: &Load, next: &Load) -> bool {
        // A cleaning in flight has its room already, and gives at least as much back. Beside pins it may
        // find nothing to copy, and the reserve is needed once they go.
        let is_cleaning = (self.committing.as_ref()).is_some_and(|commit| commit.copied_parts > 0)
            && self.segments.session().credentials().volume.pins.is_empty();
        let is_trim = next.active.written_blocks == present.active.written_blocks;
        let cleaners = match is_cleaning || is_trim {
            true => 0,
            false => self.cleaners_parts(),
        };
        self.free_parts(next, present.active.parts) >= self.reserved_parts(next) + cleaners
    }

    /// The blocks at which the buffer is packed: whole parts, and so few that their reserve is small.
    /// They fill less than half of the log, which would have them packed with a part's padding.
    pub fn pack_blocks(&self) -> u64 {
        let volume = self.segments.session().volume();
        let log_blocks = volume.log.quota_bytes / BLOCK_BYTES as u64;
        let log_parts = log_blocks * volume.code.log().data() as u64 / self.part_blocks;
        let parts = (self.quota.parts() / 256).min(log_parts * 2 / 5).max(1);
        self.tuning.pack_blocks.min(parts * self.part_blocks)
    }

    /// A change of so many blocks has begun.
    pub fn note_write(&mut self, blocks: u64) {
        self.appetite.note(self.time(), blocks);
    }

    fn shares(&self) -> Shares {
        let taken = self.parts(self.quota.live_blocks(0)) + self.quota.parts_for_pins(0);
        let spare = (self.quota.parts())
            .saturating_sub(taken.saturating_add(self.quota.usage().index_parts));
        let most = self.tuning.cleaning_blocks;
        Shares::new(
            spare,
            self.parts(self.appetite.blocks().min(most)),
            self.parts(self.appetite.surge_blocks().min(most)),
            self.cleaners_parts(),
            self.parts(most),
        )
    }

    /// Cleaning begins when there is less room than this: its copies, its index, and the guest's writes.
    fn target_room(&self) -> u64 {
        self.shares().total() + self.index.commit_parts(0)
    }

    /// The unpinned parts beyond so many live blocks, their index, and so many quarters of them in garbage.
    /// A little data may have more, or a small and busy volume would do nothing but commit.
    fn parts_beyond(&self, live_blocks: u64, garbage_quarters: u64) -> u64 {
        let stored = (self.quota.parts()).saturating_sub(self.segments.free_parts());
        let unpinned = stored.saturating_sub(self.segments.session().volume().pinned_parts());
        let data = self.parts(live_blocks);
        let least = (self.parts(2 * self.tuning.pack_blocks)).max(MIN_CLEANING_PARTS);
        let garbage = (data * garbage_quarters / 4).max(least);
        mutant!(garbage_fills_quota => return 0);
        unpinned.saturating_sub(data + garbage + self.quota.usage().index_parts)
    }

    /// A snapshot freezes garbage too, so however large the quota is, garbage may be only three quarters of
    /// the data. This much more is there even if every uncommitted write has filled a hole.
    fn excess_parts(&self) -> u64 {
        self.parts_beyond(self.quota.unpinned_blocks(0), 3)
    }

    /// In a thin volume only a commit tells overwrites from new data. So one is due once the volume has
    /// grown by more than new data could explain.
    fn may_have_excess(&self, load: &Load, changed_blocks: u64) -> bool {
        let written = changed_blocks.min(load.active.written_blocks);
        let data = written.max(self.quota.usage().unpinned_blocks);
        load.active.parts > self.parts(data) / 8 && self.parts_beyond(data, 4) > 0
    }

    /// Whether a commit could much change the volume's size on disk. Only a commit gives trimmed space
    /// back, and tells the manager how full the servers are.
    pub fn is_much_changed(&self, load: &Load) -> bool {
        let trimmed = load
            .active
            .trimmed_blocks
            .min(self.quota.usage().live_blocks);
        let changed = (load.active.written_blocks + trimmed).max(load.active.runs / 2);
        self.tuning.is_much(changed, self.quota.usage().live_blocks)
    }

    /// When a commit should begin for the sake of space, and what it should do. `is_starved` says that
    /// a change waits for space. `changed_blocks` counts each uncommitted block once.
    pub fn commit_due(
        &self,
        load: &Load,
        changed_blocks: u64,
        is_starved: bool,
    ) -> Option<(Time, Effort)> {
        let (room, last) = (self.room(load), &self.last);
        // A cleaning gains only a fraction of the room that it has, so one that has gained is followed by
        // the next. A cleaner that waited for the guest would never get out of a cramped state.
        let may_gain = last.has_cleaned || load.active.parts > room / 8;
        let has_excess = self.excess_parts() > 0
            && (last.has_cleaned || load.active.parts >= MIN_CLEANING_PARTS / 4);
        let is_short = room < self.target_room() && may_gain
            || has_excess
            || self.ahead_parts.is_some()
            || self.quota.parts_to_clean(self.lendable_room(load)) > 0;
        let cleaning = match is_starved {
            true if last.was_futile && load.active.since.is_none() => Some(last.next_due),
            _ => (is_starved || is_short).then_some(Time::ZERO),
        };

        // Counts and cleanings take turns, so that neither keeps the other waiting.
        let has_counted = last.effort == Effort::Count && !last.has_more;
        if self.quota.wants_count() && !(has_counted && cleaning == Some(Time::ZERO)) {
            return Some((Time::ZERO, Effort::Count));
        }
        if self.owes_space() && !(last.was_futile && cleaning.is_some()) {
            let due = if last.was_futile {
                last.next_due
            } else {
                Time::ZERO
            };
            return Some((due, Effort::Shrink));
        }
        // Room that is free outlasts a manager's absence, so dead parts go well before it is used up.
        let rest = match load.active.parts > room
            || self.may_have_excess(load, changed_blocks)
            || self.quota.should_return(self.lendable_room(load))
        {
            true => Some((Time::ZERO, Effort::Drop)),
            // What a cleaning has left can wait for the commit that these changes will bring.
            false if last.effort == Effort::Clean && load.active.since.is_some() => None,
            false => last.has_more.then_some((last.next_due, Effort::Drop)),
        };
        cleaning.map(|due| (due, Effort::Clean)).or(rest)
    }

    /// A change waits for the cleaner.
    pub fn note_wait(&mut self) {
        if let Some(commit) = &mut self.committing {
            commit.has_waited = true;
        }
    }

    /// A change waits for space. If cleaning has not helped, pins or padding hold the quota.
    ///
    /// Or else the reserves do. They allow for rewriting the whole index, whose size a lying holder can
    /// overstate. With no more quota to be had, the holder would wait for ever, so it reserves less. If
    /// a commit then needs more, it waits for room, which that liar could have brought about anyway.
    pub fn note_starvation(&mut self) {
        self.note_wait();
        if self.last.was_futile && self.quota.may_ask() {
            self.is_starving = true;
            let needed = self.quota.parts() + self.target_room();
            self.quota.want(needed, needed);
        }
    }

    /// Whether the changes that wait for space would do so until a snapshot is deleted. One answer of the
    /// manager says so once.
    pub fn take_exhaustion(&mut self, load: &Load) -> bool {
        std::mem::take(&mut self.is_exhausted)
            && self.last.was_futile
            && load.active.since.or(load.frozen.since).is_none()
            && !self.segments.session().volume().is_overcounted()
            && !mutant!(waits_behind_pins)
    }

    /// A commit is about to take its number, with this load, all of which is in packs.
    pub fn begin_commit(&mut self, load: &Load, effort: Effort) -> Cleaning {
        assert!(self.committing.is_none() && load.unpacked_blocks == 0);
        self.quota.set_aside(self.lendable_room(load));
        let changed = (load.active.written_blocks).saturating_add(load.active.trimmed_blocks);
        let plan = match effort {
            Effort::None => Plan::default(),
            Effort::Drop | Effort::Count | Effort::Copy(_) => Plan {
                cleaning: Cleaning {
                    wanted_parts: self.parts(changed).max(1),
                    recount: effort == Effort::Count,
                    ..Cleaning::default()
                },
                ..Plan::default()
            },
            Effort::Clean => self.plan_cleaning(load),
            Effort::Shrink => self.plan_shrinking(load),
        };

stonework_index::probe(self.segments.session().volume().id, format_args!("begin e={effort:?} q={} free={} room={} target={} act={} res={} want={} allow={} ahead={} gentle={} pace={} app={} log={} dem={:?}", self.quota.parts(), self.segments.free_parts(), self.room(load), self.target_room(), load.active.parts, self.reserved_parts(load), plan.cleaning.wanted_parts, plan.cleaning.allowed_parts, plan.cleaning.ahead_parts, plan.cleaning.is_gentle as u8, plan.pace.is_some() as u8, self.appetite.blocks() / 64, self.segments.session().volume().log.quota_bytes >> 10, self.segments.session().credentials().demands.loan)); //P
        let (cleaning, free_parts) = (plan.cleaning, self.segments.free_parts());
        let (taken, copied_parts) = match self.ahead_parts.take() {
            Some(ahead) => (self.held_parts() + load.active.parts, ahead),
            None => (
                self.quota.parts().saturating_sub(free_parts),
                cleaning.allowed_parts,
            ),
        };
        let ahead_parts = self.with_pages(cleaning.ahead_parts);
        let index_parts = self.index_parts(load.active.runs);
        let others = self.parts_of_copies(load, effort.copied_blocks());
        self.quota.begin_commit(effort);
        self.committing = Some(Committing {
            effort,
            began: self.time(),
            free_parts,
            ceiling_parts: Some(taken + index_parts + others + copied_parts + ahead_parts),
            copied_parts,
            ahead_parts,
            share_blocks: plan.share_blocks,
            has_waited: false,
            pace: plan.pace,
            has_more: false,
        });
        cleaning
    }

    /// What copies of so many parts take at most, with what they add to the index of any commit.
    fn with_pages(&self, parts: u64) -> u64 {
        let pages = self.index_parts(parts * self.part_blocks) - self.index_parts(0);
        parts + pages + u64::from(parts > 0)
    }

    /// Divides the room between the cleaner and the guest, who goes on meanwhile. A cleaner with enough
    /// for two lots copies the second while the first is being committed.
    fn plan_cleaning(&self, load: &Load) -> Plan {
        let (shares, in_flight) = (self.shares(), self.ahead_parts.unwrap_or(0));
        let room = self.room(load) + in_flight;
        // The room that a closer would need for the packs comes back with their notices.
        let shared = (room + load.packing_parts).saturating_sub(self.index.commit_parts(0));
        let Division { cleaners, level } = shares.divide(shared);
        let cleaners = cleaners.min(room);

        let has_two_lots = cleaners / 2 >= self.parts(self.tuning.min_lot_blocks)
            && room / 2 >= self.cleaners_parts();
        let first = self
            .ahead_parts
            .unwrap_or(cleaners >> u8::from(has_two_lots));
        let second = u64::from(has_two_lots) * cleaners.saturating_sub(first).min(cleaners / 2);

        // A cleaning gains more than is lacking, so that the next is not due at once.
        let for_excess = match self.excess_parts() {
            0 => 0,
            excess => excess + self.parts(self.quota.usage().unpinned_blocks) / 8,
        };
        let for_room = (self.target_room() + shares.cleaners / 2).saturating_sub(room);
        let cleaning = Cleaning {
            wanted_parts: for_room
                .max(for_excess)
                .max(self.quota.parts_to_clean(self.lendable_room(load)))
                .max(1),
            allowed_parts: first,
            ahead_parts: second.saturating_sub(self.with_pages(second) - second),
            // With no room to copy, only a census can find parts to drop.
            recount: room == 0,
            is_gentle: level >= MIN_GENTLE_LEVEL,
        };

        // The blocks that are not yet packed take their room twice.
let cleaning = Cleaning { is_gentle: cleaning.is_gentle && stonework_index::knob("GENTLE", 1) == 1, ..cleaning }; //P
        let share = shared.saturating_sub(first + second) * self.part_blocks;
        let blocks = share - self.pack_blocks().min(share / 2);
        let (now, expected) = (self.time(), self.time_per_part.mul_f64(first as f64));
        let has_outrun = |since| now >= since + OUTRUN_PATIENCES * self.tuning.patience;
let has_outrun = |since| has_outrun(since) && stonework_index::knob("PACE", 1) == 1; //P
        Plan {
            cleaning,
            share_blocks: Some(blocks.min(shares.guests * self.part_blocks)),
            pace: (self.fast_since.is_some_and(has_outrun))
                .then(|| Pace::new(now, expected, blocks, level)),
        }
    }

    /// The blocks that a flattening may copy now. They count as new blocks, and must leave room for so
    /// many others and so many parts. If that is less than a whole batch, more room is wanted.
    pub fn plan_copies(&mut self, load: &Load, other_blocks: u64, other_parts: u64) -> u64 {
        let volume = self.segments.session().volume();
        if !volume.is_flattening() {
            return self.plan_renewal(load, other_blocks, other_parts);
        }
        // Sharers and snapshots wait for a batch, so it is much smaller than a cleaning.
        let batch = self
            .parts(self.tuning.cleaning_blocks / 16)
            .min(volume.inherited_parts());
        let (blocks, quota) = self.fit_copies(batch, load, other_blocks, other_parts);
        if quota > self.quota.parts() && self.quota.may_ask() {
            self.quota.want(quota, quota);
        }
        blocks
    }

    /// The same for a renewal, for which room is only wished.
    fn plan_renewal(&mut self, load: &Load, other_blocks: u64, other_parts: u64) -> u64 {
        if !self.quota.usage().is_renewal_due
            || self.segments.session().credentials().demands.clean
            || self.time() < self.renew_after
        {
            return 0;
        }
        let batch =
            self.parts((self.tuning.cleaning_blocks / 16).min(self.quota.usage().live_blocks / 8));
        let (blocks, quota) = self.fit_copies(
            batch,
            load,
            other_blocks + self.quota.growth_blocks(),
            other_parts,
        );
        if self.quota.may_ask() {
            self.quota.want(0, quota);
        }
        blocks
    }

    /// The blocks of a batch of so many parts that fit the quota, and the quota that all of them need.
    fn fit_copies(
        &self,
        parts: u64,
        load: &Load,
        other_blocks: u64,
        other_parts: u64,
    ) -> (u64, u64) {
        let batch = parts.max(1) * self.part_blocks;
        let lacking_parts = |blocks| {
            let for_ever = self.quota.quota_with(other_blocks + blocks);
            let for_now = self.parts_of_copies(load, blocks) + other_parts + self.cleaners_parts();
            (for_ever.saturating_sub(self.quota.parts()))
                .max(for_now.saturating_sub(self.room(load)))
        };

        let halves = std::iter::successors(Some(batch), |blocks| Some(blocks / 2));
        let mut sizes = halves.take_while(|&blocks| blocks >= self.part_blocks);
        let blocks = sizes.find(|&blocks| lacking_parts(blocks) == 0);
        (
            blocks.unwrap_or(0),
            self.quota.parts() + lacking_parts(batch),
        )
    }

    /// What copying so many blocks adds to a commit.
    pub fn parts_of_copies(&self, load: &Load, blocks: u64) -> u64 {
        let runs = load.active.runs;
        self.parts(blocks) + self.index_parts(runs + blocks) - self.index_parts(runs)
    }

    /// Whether the manager wants garbage cleaned away.
    fn owes_space(&self) -> bool {
        let credentials = self.segments.session().credentials();
        credentials.demands.clean && cleanable_parts(&credentials.volume) > 0
    }

    /// The guest goes on meanwhile, and is given half of what the copies should gain.
    fn plan_shrinking(&self, load: &Load) -> Plan {
        let (volume, room) = (self.segments.session().volume(), self.room(load));
        let most = self.parts(self.tuning.cleaning_blocks);
        let cleaning = Cleaning {
            wanted_parts: cleanable_parts(&volume) + load.active.parts,
            allowed_parts: (room / 2).min(most).max(self.cleaners_parts().min(room)),
            recount: self.last.effort != Effort::Shrink || room == 0,
            ..Cleaning::default()
        };
        let copied_parts = cleaning.allowed_parts.min(live_parts(&volume));
        let gain = cleaning.wanted_parts.saturating_mul(copied_parts) / live_parts(&volume).max(1);
        let expected = self.time_per_part.mul_f64(copied_parts as f64);
        let blocks = gain.max(1) * self.part_blocks / 2;
        Plan {
            cleaning,
            share_blocks: None,
            pace: Some(Pace::new(self.time(), expected, blocks, 0.0)),
        }
    }

    /// Asks for a loan if the guest bursts, and hurries the cleaning in flight if it is too gentle for the guest.
    pub fn keep_up_with(&mut self, load: &Load) {
        let lasting_parts = self.room(load).saturating_sub(self.cleaners_parts());
        self.quota.watch(load, lasting_parts);
        if let Some(commit) = &self.committing
            && let Some(blocks) = commit.share_blocks
            && (commit.has_waited
                || load.active.written_blocks as f64 > MAX_GENTLE_USE * blocks as f64)
        {
            self.index.hurry();
        }
    }

    /// When the guest may write more, given what it has written during the commit in flight.
    pub fn next_write_due(&self, load: &Load) -> Time {
        let pace = self.committing.as_ref().and_then(|it| it.pace.as_ref());
        pace.map_or(Time::ZERO, |pace| pace.due(load.active.written_blocks))
    }

    /// The commit in flight has stored all that it will, but for the copies that it has begun for the next.
    pub fn note_prepared(&mut self, prepared: &Prepared, load: &Load) {
        let now = self.time();
        self.ahead_parts = prepared.ahead_parts.map(|parts| self.with_pages(parts));
        // A guest that has outrun a cleaning would take the room of its pages, and all that its record frees,
        // before the next one begins. Each would then be smaller than the last.
        let stored =
            (self.quota.parts()).saturating_sub(self.segments.free_parts() + load.active.parts);
        let kept = stored + self.index_parts(load.frozen.runs);

        let commit = self.committing.as_mut().expect("a commit is in flight");
        let ceiling = commit.ceiling_parts.expect("it is being stored") - commit.ahead_parts;
        commit.ceiling_parts = match self.ahead_parts {
            Some(ahead) => Some(ceiling + ahead),
            None => commit.share_blocks.map(|_| ceiling.min(kept)),
        };
        commit.has_more = prepared.has_more;

        // The time that the manager then takes is left out, since it may be away.
        if commit.copied_parts > 0 {
            let took = (now - commit.began).min(10 * self.tuning.patience);
            self.time_per_part = took.div_f64(commit.copied_parts as f64);
        }
    }

    /// The commit in flight has landed, and this is its usage.
    pub fn end_commit(&mut self, load: &Load, usage: Usage) {
        let commit = self.committing.take().expect("a commit is in flight");
        if commit.share_blocks.is_some() {
            self.fast_since = (commit.has_waited).then(|| self.fast_since.unwrap_or(self.time()));
        }
        if matches!(commit.effort, Effort::Copy(_))
            && usage.is_renewal_due
            && usage.unpinned_blocks <= self.quota.usage().unpinned_blocks
        {
            self.renew_after = self.time() + self.tuning.patience;
        }
        (self.quota).end_commit(load, usage, commit.effort, commit.has_more);

stonework_index::probe(self.segments.session().volume().id, format_args!("end q={} free={} room={} act={}", self.quota.parts(), self.segments.free_parts(), self.room(load), load.active.parts)); //P
        let has_gained = self.segments.free_parts() + load.active.parts > commit.free_parts
            || self.ahead_parts.is_some();
        self.last = LastCommit {
            effort: commit.effort,
            has_more: commit.has_more,
            was_futile: matches!(commit.effort, Effort::Clean | Effort::Shrink)
                && !has_gained
                && !commit.has_more,
            has_cleaned: match commit.effort {
                Effort::Clean => has_gained,
                _ => self.last.has_cleaned,
            },
            next_due: self.time() + self.tuning.patience,
        };
        if self.last.was_futile {
            self.quota.note_futile_cleaning();
        }
    }
}
