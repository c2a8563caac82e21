//! The way out for a writer whose floor lies beyond the servers' limit on stamps, and for a write-back that
//! meets a later version.
//!
//! A server takes a stamp one past its committed one, however far ahead that is. So the writer finishes, at every
//! member, the highest version that each reports. The highest of a correct member can be finished, and is at or above
//! the floor.

use stonework_map::Position;

use super::context::Context;
use crate::finish::Finish;
use crate::wire::{Answer, Ask};
use crate::{Positions, Run, RunVersion, Version};

pub(super) struct Level {
    run: Run,
    /// For each member, its highest version and the step that finishes it.
    finishes: Vec<Option<(u32, Finish)>>,
    /// Those that owe reports. A liar gets only one answer for each question.
    awaited: Positions,
    last_step: u32,
}

impl Level {
    /// Steps from here up are not the write's own. This one is the Read.
    pub const FIRST_STEP: u32 = 1 << 30;

    pub fn begin(context: &mut Context, run: Run) -> Self {
        let finishes = vec![None; context.code().width()];
        let mut level = Self { run, finishes, awaited: Positions::default(), last_step: Self::FIRST_STEP };
        level.repeat(context, context.everyone());
        level
    }

    pub fn repeat(&mut self, context: &mut Context, members: Positions) {
        self.awaited = self.awaited | members;
        context.send_to(members, Self::FIRST_STEP, &Ask::Read { run: self.run, with_pieces: false });
        for (step, finish) in self.finishes.iter_mut().flatten() {
            context.send_to(members & finish.lacking(), *step, &finish.vouch());
            finish.repeat(members);
            context.send_commits(finish, *step);
        }
    }

    /// Whether m members are at or above some version that is above `base`.
    pub fn has_passed(&self, base: &Version) -> bool {
        let is_above = |finish: &Finish| finish.version.versions().all(|(_, version)| version > *base);
        self.finishes.iter().flatten().any(|(_, finish)| finish.is_complete() && is_above(finish))
    }

    pub fn take(&mut self, context: &mut Context, from: Position, step: u32, answer: Answer) {
        if let Some((_, finish)) = self.finishes.iter_mut().flatten().find(|(own, _)| *own == step) {
            context.feed(finish, from, answer);
            return context.send_commits(finish, step);
        }
        let Answer::Reports { reports, .. } = answer else { return };
        if !self.awaited.contains(from) {
            return;
        }
        self.awaited.remove(from);
        let blocks = self.run.blocks().zip(reports.iter().map(|report| report.committed));
        let Some((block, highest)) = blocks.max_by_key(|(_, opened)| opened.version) else { return };
        let version = RunVersion::single(block, &highest.version);
        let slot = &mut self.finishes[usize::from(from)];
        let is_new = slot.as_ref().is_none_or(|(_, finish)| finish.version != version);
        if is_new && highest.secret.lock() == version.lock {
            self.last_step = Self::FIRST_STEP + 1 + (self.last_step % Self::FIRST_STEP);
            let finish = Finish::new(context.code(), version, highest.secret);
            context.send_to(context.everyone(), self.last_step, &finish.vouch());
            *slot = Some((self.last_step, finish));
        }
    }
}
