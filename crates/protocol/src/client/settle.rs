//! Settling a run that a close has listed, on full disks.
//!
//! **Problem.** A closer cannot wait for the last lists, so a liar's word alone may list a block. If
//! that block is unwritten, its rewrite needs a record for which full disks have no room. The
//! block's reads would then wait, and a Prepare that has been sent cannot be taken back. The same
//! goes for a block that a full member has missed, which the surveys list beside a silent member.
//!
//! **Rule.** The closer first reads the run. A block for which at most f members report a pending
//! version is *doubtful*, and gets the check of an [`EarlyRead`]. That need not hear the liar, and if
//! it succeeds, no older write can appear in the block. All other blocks are rewritten. So is every
//! written block, except where [`checks_written_blocks`] says otherwise.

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
    /// Whether the run is what a failed check has left undisputed.
    is_repeated: bool,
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
            is_repeated: false,
            successors: Vec::new(),
        }
    }

    fn current(&mut self, context: &CallContext) -> &mut dyn Operation {
        match &mut self.stage {
            Stage::Read(read) => read.as_mut(),
            Stage::Check(check) => check
                .get_or_insert_with(|| Box::new(EarlyRead::in_place_of_rewrite(context, self.run)))
                .as_mut(),
        }
    }
}

/// Whether a written block may be listed although it is complete, and its rewrite find no room.
///
/// Otherwise a check would only cost time. So it would beside a source, which it cannot count.
fn checks_written_blocks(context: &mut CallContext) -> bool {
    mutant!(written_blocks_are_never_doubtful => return false);
    let (code, everyone) = (context.code(), context.everyone());
    let has_surveys = !code.rules_out_write(2 * code.faults());
    let has_full_member = everyone.iter().any(|it| context.peer(it).is_full);
    has_surveys && has_full_member && context.group.sources.is_empty()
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
                let code = context.code();
                let checks_written = checks_written_blocks(context);
                // Holes are checked apart from written blocks, whose check takes more members.
                let kind = |offset: usize| {
                    let is_hole = versions[offset].version == Version::UNWRITTEN;
                    let has_few_pending = read.count_pending(offset) <= code.faults();
                    ((is_hole || checks_written) && has_few_pending).then_some(is_hole)
                };
                for (offsets, kind) in stretches(versions.len(), kind) {
                    let part = self.run.part(offsets);
                    self.successors.push(match kind.is_some() {
                        true => Box::new(Self::at(Stage::Check(None), part)),
                        false => rewrite(context, part, true),
                    });
                }
            }
            Stage::Check(_)
                if matches!(result, Ok(Outcome::Read { .. }))
                    || mutant!(doubtful_blocks_are_dropped) => {}
            // A disputed block must not have its neighbours rewritten, which may find no room.
            Stage::Check(check) => {
                let count = usize::from(self.run.count);
                let is_disputed = |offset| check.as_ref().is_some_and(|it| it.is_disputed(offset));
                let may_repeat = !self.is_repeated
                    && (0..count).any(is_disputed)
                    && !mutant!(doubtful_runs_fail_as_one);
                for (offsets, is_doubtful) in stretches(count, |it| may_repeat && !is_disputed(it))
                {
                    let part = self.run.part(offsets);
                    self.successors.push(match is_doubtful {
                        true => Box::new(Self {
                            is_repeated: true,
                            ..Self::at(Stage::Check(None), part)
                        }),
                        false => rewrite(context, part, true),
                    });
                }
            }
        }
        Some(Ok(Outcome::Done))
    }

    fn take_successors(&mut self) -> Vec<Box<dyn Operation>> {
        std::mem::take(&mut self.successors)
    }
}
