//! Settling a run that a close has listed, on full disks.
//!
//! **Problem.** A closer cannot wait for the last lists, so a liar's word alone may list a block. If
//! that block is unwritten, its rewrite needs a record for which full disks have no room. The
//! block's reads would then wait, and a Prepare that has been sent cannot be taken back.
//!
//! **Rule.** The closer first reads the run. An unwritten block for which at most f members report a
//! pending version is *doubtful*, and gets the check of an [`EarlyRead`]. That need not hear the liar,
//! and if it succeeds, no older write can appear in the block. All other blocks are rewritten.

use stonework_map::Position;
use stonework_mutant::mutant;

use super::call::{Failure, Outcome};
use super::context::{CallContext, Operation};
use super::early_read::EarlyRead;
use super::read::Read;
use super::rewrite::{rewrite, stretches};
use crate::wire::ResponseBody;
use crate::{Positions, Run, Version};

enum Stage {
    /// Finds the doubtful blocks.
    Read(Box<Read>),
    /// All blocks of the run are doubtful. The check's time runs only from its beginning.
    Check(Option<Box<EarlyRead>>),
}

pub(super) struct Settle {
    run: Run,
    stage: Stage,
    successors: Vec<Box<dyn Operation>>,
}

impl Settle {
    pub fn new(context: &CallContext, run: Run) -> Self {
        Self::at(Stage::Read(Box::new(Read::of_listed(context, run))), run)
    }

    fn at(stage: Stage, run: Run) -> Self {
        Self {
            run,
            stage,
            successors: Vec::new(),
        }
    }

    fn current(&mut self, context: &CallContext) -> &mut dyn Operation {
        match &mut self.stage {
            Stage::Read(read) => read.as_mut(),
            Stage::Check(check) => check
                .get_or_insert_with(|| Box::new(EarlyRead::new(context, self.run)))
                .as_mut(),
        }
    }
}

impl Operation for Settle {
    fn begin(&mut self, context: &mut CallContext) {
        self.current(context).begin(context);
    }

    fn handle_response(
        &mut self,
        context: &mut CallContext,
        from: Position,
        step: u32,
        body: ResponseBody,
    ) {
        self.current(context)
            .handle_response(context, from, step, body);
    }

    fn retransmit(&mut self, context: &mut CallContext, members: Positions) {
        self.current(context).retransmit(context, members);
    }

    fn handle_timeout(&mut self, context: &mut CallContext) {
        self.current(context).handle_timeout(context);
    }

    fn has_timer(&self) -> bool {
        match &self.stage {
            Stage::Read(read) => read.has_timer(),
            Stage::Check(check) => check.as_deref().is_some_and(EarlyRead::has_timer),
        }
    }

    fn advance(&mut self, context: &mut CallContext) -> Option<Result<Outcome, Failure>> {
        let result = self.current(context).advance(context)?;
        match &mut self.stage {
            Stage::Read(read) => {
                let versions = read.take_versions();
                let faults = context.code().faults();
                let is_doubtful = |offset: usize| {
                    versions[offset].version == Version::UNWRITTEN
                        && read.count_pending(offset) <= faults
                };
                for (offsets, is_doubtful) in stretches(versions.len(), is_doubtful) {
                    let part = self.run.part(offsets);
                    self.successors.push(match is_doubtful {
                        true => Box::new(Self::at(Stage::Check(None), part)),
                        false => rewrite(context, part, true),
                    });
                }
            }
            Stage::Check(_)
                if matches!(result, Ok(Outcome::Read { .. }))
                    || mutant!(doubtful_blocks_are_dropped) => {}
            Stage::Check(_) => self.successors.push(rewrite(context, self.run, true)),
        }
        Some(Ok(Outcome::Done))
    }

    fn take_successors(&mut self) -> Vec<Box<dyn Operation>> {
        std::mem::take(&mut self.successors)
    }
}
