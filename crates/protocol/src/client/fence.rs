//! Fencing: once m+f members have seen a generation, no older one can gather enough tags or acknowledgements.

use stonework_map::Position;

use super::context::{Context, Operation};
use super::{Failure, Outcome};
use crate::Positions;
use crate::wire::Answer;

#[derive(Default)]
pub(super) struct Fence {
    shown: Positions,
}

impl Operation for Fence {
    fn begin(&mut self, context: &mut Context) {
        self.shown = Positions::default();
        self.repeat(context, context.everyone());
    }

    fn take(&mut self, _context: &mut Context, from: Position, _step: u32, answer: Answer) {
        if answer == Answer::Shown {
            self.shown.insert(from);
        }
    }

    fn repeat(&mut self, context: &mut Context, members: Positions) {
        context.send_to(members - self.shown, 0, &context.papers());
    }

    fn advance(&mut self, context: &mut Context) -> Option<Result<Outcome, Failure>> {
        (self.shown.len() >= context.code().data() + context.code().faults()).then_some(Ok(Outcome::Done))
    }
}
