//! Writing to a group in which more than f members are full.
//!
//! Those members refuse a new block, and so the write fails. But the members that have room would
//! keep its pieces as pending versions. Only a trim removes those, and its record takes space at the
//! full members for good. When they have none left, no close can end, and the block cannot be read.
//! The same happens to a write that f full members refuse while another member is down.
//!
//! So every response says whether its server is full. While more than f members are full or down, a
//! Prepare goes to those members alone. The rest get it once all but f of them have responded with
//! anything but a refusal for lack of room. No write could succeed with fewer, so this rule never
//! stalls one. It costs an overwrite one more round, and f liars alone are too few to trigger it.

use stonework_map::Position;
use stonework_mutant::mutant;

use super::context::CallContext;
use crate::Positions;
use crate::wire::{Refusal, ResponseBody};

/// The members from which one write's Prepare is held back. The default holds nothing back.
#[derive(Default)]
pub(super) struct FullMembersFirst {
    /// The members that are full or down, and have yet to take the write.
    may_refuse: Positions,
    held_back: Positions,
}

impl FullMembersFirst {
    pub fn new(context: &mut CallContext) -> Self {
        if !context.shared.has_met_full_server || mutant!(asks_all_beside_full_members) {
            return Self::default();
        }

        let everyone = context.everyone();
        let full: Positions = everyone
            .iter()
            .filter(|&member| context.peer(member).is_full)
            .collect();
        let down: Positions = everyone
            .iter()
            .filter(|&member| context.peer(member).is_down)
            .collect();
        let may_refuse = full | down;
        if full.is_empty() || may_refuse.len() <= context.code().faults() {
            return Self::default();
        }
        Self {
            may_refuse,
            held_back: everyone - may_refuse,
        }
    }

    /// Those of `members` that may be sent the Prepare now.
    pub fn admit(&self, members: Positions) -> Positions {
        members - self.held_back
    }

    /// Takes a response to the Prepare, and returns the members that are no longer held back.
    pub fn handle_response(
        &mut self,
        context: &CallContext,
        from: Position,
        body: &ResponseBody,
    ) -> Positions {
        if !matches!(body, ResponseBody::Refused(Refusal::Full)) {
            self.may_refuse.remove(from);
        }

        let may_succeed = self.may_refuse.len() <= context.code().faults();
        if may_succeed {
            std::mem::take(&mut self.held_back)
        } else {
            Positions::default()
        }
    }
}
