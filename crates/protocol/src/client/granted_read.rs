//! A read that goes on while its client waits for a new grant.
//!
//! **Problem.** A reader or a sharer gets its next grant only after a close, and from the manager.
//! But a close needs m+f members where a read needs m, and the manager may die. An ordinary read
//! cannot go on meanwhile: the steward could read A, the reader then see a dead writer's B, and the
//! steward's rewrite bring A back.
//!
//! **Rule.** Under a [spared](stonework_map::Volume::spared) grant a read is an [`EarlyRead`], which
//! is repeated until it is confirmed. The steward in turn *claims* a block before it reads it, by
//! leaving a pending version at m+f members. The check counts on its members' having fenced the same
//! writers, and a spared grant does not show that. So each request names the generation.
//!
//! **Invariant.** No rewrite undoes what such a read returns. Its check has found m members with
//! nothing pending. One of them is correct and among the m+f, so any claim that is still to be
//! followed by a rewrite was incomplete when the check began. The version was complete by then, and
//! so the steward reads that version or a higher one.

use stonework_map::Position;

use super::call::{Failure, Outcome};
use super::context::{CallContext, Operation};
use super::early_read::EarlyRead;
use super::read::Read;
use crate::wire::ResponseBody;
use crate::{Positions, Revealed, Run};

/// The kind of read that the client's grant allows. It may end as [`Outcome::Unconfirmed`], and must
/// then be begun again under a new task's id.
pub(super) struct GrantedRead {
    run: Run,
    read: Read,
    /// Takes the place of `read` while the grant is spared.
    early_read: Option<Box<EarlyRead>>,
}

impl GrantedRead {
    pub fn new(context: &CallContext, run: Run) -> Self {
        Self {
            run,
            read: Read::new(context, run),
            early_read: None,
        }
    }

    /// A read that also remembers which version it returns of each block.
    pub fn with_versions(context: &CallContext, run: Run) -> Self {
        Self {
            run,
            read: Read::with_versions(context, run),
            early_read: None,
        }
    }

    /// The same, of blocks that a close has listed.
    pub fn of_listed(context: &CallContext, run: Run) -> Self {
        Self {
            run,
            read: Read::of_listed(context, run),
            early_read: None,
        }
    }

    pub fn take_versions(&mut self) -> Vec<Revealed> {
        match &mut self.early_read {
            Some(early_read) => early_read.take_versions(),
            None => self.read.take_versions(),
        }
    }

    fn current(&mut self) -> &mut dyn Operation {
        match &mut self.early_read {
            Some(early_read) => early_read.as_mut(),
            None => &mut self.read,
        }
    }
}

impl Operation for GrantedRead {
    fn begin(&mut self, context: &mut CallContext) {
        if !context.is_spared {
            self.early_read = None;
        } else if self.early_read.is_none() {
            self.early_read = Some(Box::new(EarlyRead::new(context, self.run)));
        }
        self.current().begin(context);
    }

    fn handle_response(
        &mut self,
        context: &mut CallContext,
        from: Position,
        step: u32,
        body: ResponseBody,
    ) {
        self.current().handle_response(context, from, step, body);
    }

    fn retransmit(&mut self, context: &mut CallContext, members: Positions) {
        self.current().retransmit(context, members);
    }

    fn handle_timeout(&mut self, context: &mut CallContext) {
        self.current().handle_timeout(context);
    }

    fn has_timer(&self) -> bool {
        match &self.early_read {
            Some(early_read) => early_read.has_timer(),
            None => self.read.has_timer(),
        }
    }

    fn advance(&mut self, context: &mut CallContext) -> Option<Result<Outcome, Failure>> {
        let result = self.current().advance(context);
        if matches!(result, Some(Ok(Outcome::Unconfirmed))) {
            self.early_read = None;
        }
        result
    }
}
