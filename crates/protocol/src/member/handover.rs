//! Making the sources spare, after a change of members.
//!
//! A version that few members have committed may owe one of its m+f pieces to a source, and a newcomer can catch up
//! without hearing of it. Only those that have committed it know that it is real. So each member but the newcomer sees
//! to it that m+f of the present members have committed its versions or vouch for them, and is not whole until then.

use std::collections::VecDeque;

use stonework_map::{BlockId, ExtentId, ServerId};

use super::common::Common;
use super::holdings::blocks_of;
use super::place::Place;
use crate::storage::Storage;
use crate::wire::{Ask, RequestId};
use crate::{Culprit, Offence, Opened, Version};

/// How long a pass waits for m+f members to speak. Catching up takes only m, and must not wait for ever.
const PATIENCE_TICKS: u32 = 20;
const MOST_INQUIRIES: usize = 16;

/// It lasts for one epoch.
#[derive(Default)]
pub(super) struct Handover {
    is_done: bool,
    /// This pass of the survey has left a version that may still need a source, so there must be another.
    pub has_gaps: bool,
    /// The latest questions to the sources, by task.
    inquiries: VecDeque<(u64, Vec<BlockId>)>,
}

impl Handover {
    pub fn begin_pass(&mut self) {
        self.has_gaps = false;
    }

    /// Whether a question that too few have answered in so many ticks is still worth waiting for.
    pub fn may_wait(&self, ticks: u32) -> bool {
        !self.has_gaps && ticks < PATIENCE_TICKS
    }
}

impl Place {
    /// These holes cannot be filled. A source may have given up its pieces for versions that it alone has committed.
    pub fn ask_sources<S: Storage>(&mut self, common: &mut Common<S>, blocks: Vec<BlockId>) {
        if self.group.sources.is_empty() {
            return;
        }
        let (task, void) =
            (common.new_task(self.group.id), Ask::Void { notice: Default::default(), blocks: blocks.clone() });
        for source in &self.group.sources {
            self.ask_server(common, source.endpoint.server, RequestId { task, step: 0 }, void.clone());
        }
        self.handover.inquiries.truncate(MOST_INQUIRIES - 1);
        self.handover.inquiries.push_front((task, blocks));
    }

    /// Finishes what a source has committed, where that is higher than this member's own.
    pub fn take_source_answer<S: Storage>(
        &mut self,
        common: &mut Common<S>,
        from: ServerId,
        task: u64,
        committed: &[Option<Opened>],
    ) {
        let Some((_, blocks)) = self.handover.inquiries.iter().find(|(asked, _)| *asked == task).cloned() else {
            return;
        };
        for (block, opened) in blocks.into_iter().zip(committed).filter_map(|(block, it)| Some((block, (*it)?))) {
            if !opened.is_genuine() {
                return common.accuse(Culprit::Server(from), Offence::Forgery);
            }
            if opened.version > common.holdings.record_or_blank(block).committed.version {
                self.finish(common, block, &opened, self.position);
            }
        }
    }

    pub fn owes_handover(&self) -> bool {
        let is_newest = self.group.members[usize::from(self.position)].since == self.group.epoch;
        !self.group.sources.is_empty() && !is_newest && !self.handover.is_done
    }

    /// Whether a version of this member's is seen to, if so many others have committed it or a higher one.
    pub fn is_shared(&self, others: usize) -> bool {
        !self.owes_handover() || others + 1 >= self.code().data() + self.code().faults()
    }

    /// This member's versions of the extent's blocks; none, if it owes no handover.
    pub fn versions_to_hand_over<S: Storage>(&self, common: &mut Common<S>, extent: ExtentId) -> Vec<Version> {
        let volume = common.volume_of(extent, self.group.id).filter(|_| self.owes_handover());
        let blocks = blocks_of(extent).take(volume.map_or(0, |volume| volume.blocks_in(extent.index).into()));
        blocks.map(|block| common.holdings.record_or_blank(block).committed.version).collect()
    }

    /// Finishes this member's own version of the block in this epoch. False if it must be tried again later.
    pub fn hand_over<S: Storage>(&mut self, common: &mut Common<S>, block: BlockId) -> bool {
        let own = common.holdings.record_or_blank(block).committed;
        self.finish(common, block, &own, self.position)
    }

    /// Ends the handover if a pass and all that it began have left no gaps.
    pub fn review_handover<S: Storage>(&mut self, common: &Common<S>) {
        let is_quiet = self.comparison.has_passed() && !self.comparison.is_running() && self.mends.is_empty();
        if self.owes_handover() && is_quiet && !self.is_finishing_for(self.position) {
            self.handover.is_done = !self.handover.has_gaps;
            if self.handover.has_gaps {
                self.comparison.hurry(common.settings.compare_every);
            }
        }
    }
}
