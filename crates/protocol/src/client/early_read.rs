//! A read by a new holder whose close still waits for its lists.
//!
//! The lists take m+f members of every group, and a read only m of one. But until the lists are in,
//! a dead writer's version B could still appear over what the holder has read. So an *early read*
//! is an ordinary read, followed by a check that rules B out for just its own blocks.
//!
//! The check counts the members that have stored the holder's records, and then report the very
//! version that was read, with nothing pending. Such a member is fenced and does not hold B, and can
//! get B only from m servers that do. So B can never appear if the other members, the sources and f
//! liars are together fewer than m. Without sources, m members are enough for that.
//!
//! A call that cannot show this gives up after a while, and says so.

use std::time::Duration;

use stonework_map::Position;
use stonework_mutant::mutant;

use super::call::{Failure, Outcome};
use super::context::{CallContext, Operation};
use super::read::Read;
use crate::wire::{BlockReport, RequestBody, ResponseBody};
use crate::{Incarnations, Positions, Revealed, Run, Time};

/// A block that cannot be read early must not keep other reads waiting for longer than this.
const MAX_DURATION: Duration = Duration::from_secs(3);

/// The step of the check's requests. Those of the read have higher ones.
const CHECK_STEP: u32 = 0;

pub(super) struct EarlyRead {
    run: Run,
    deadline: Time,
    read: Read,
    /// What the read has found, once it has ended.
    result: Option<(Outcome, Vec<Revealed>)>,
    /// The sources in the record with which the check began. A later revision has no more.
    sources: usize,
    /// The members that have stored that record or a later one, and so use no other source.
    authorized: Positions,
    /// The members that have then confirmed the read, and the incarnations that each has named.
    confirmed: Positions,
    incarnations: Vec<Incarnations>,
}

impl EarlyRead {
    pub fn new(context: &CallContext, run: Run) -> Self {
        Self {
            run,
            deadline: context.clock.now + MAX_DURATION,
            read: Read::with_versions(context, run),
            result: None,
            sources: 0,
            authorized: Positions::default(),
            confirmed: Positions::default(),
            incarnations: vec![Incarnations::default(); context.code().width()],
        }
    }

    fn begin_check(&mut self, context: &mut CallContext) {
        self.sources = context.group.sources.len();
        self.authorized = Positions::default();
        self.confirmed = Positions::default();
        self.send_checks(context, context.everyone());
    }

    fn send_checks(&self, context: &mut CallContext, members: Positions) {
        let read = RequestBody::Read {
            run: self.run,
            with_pieces: false,
        };
        context.send_to(members & self.authorized, CHECK_STEP, &read);
        let records = context.auth_records();
        context.send_to(members - self.authorized, CHECK_STEP, &records);
    }

    fn confirms(&self, reports: &[BlockReport]) -> bool {
        let is_same = |(report, read): (&BlockReport, &Revealed)| {
            report.committed.version == read.version
                && (!report.has_pending || mutant!(early_read_ignores_pending))
        };
        self.result.as_ref().is_some_and(|(_, versions)| {
            reports.len() == versions.len() && reports.iter().zip(versions).all(is_same)
        })
    }

    fn is_confirmed(&self, context: &CallContext) -> bool {
        let code = context.code();
        let counted = Incarnations::believed(self.confirmed, |member| {
            &self.incarnations[usize::from(member)]
        });
        let sources = self.sources;
        mutant!(early_read_ignores_sources => let sources = 0);

        counted.len() >= code.decision_quorum()
            && code.width() - counted.len() + sources + code.faults() < code.data()
    }
}

impl Operation for EarlyRead {
    fn begin(&mut self, context: &mut CallContext) {
        match self.result {
            Some(_) => self.begin_check(context),
            None => self.read.begin(context),
        }
    }

    fn handle_response(
        &mut self,
        context: &mut CallContext,
        from: Position,
        step: u32,
        body: ResponseBody,
    ) {
        if self.result.is_none() {
            return self.read.handle_response(context, from, step, body);
        }
        match body {
            _ if step != CHECK_STEP => {}
            ResponseBody::Authorized if !self.authorized.contains(from) => {
                self.authorized.insert(from);
                self.send_checks(context, Positions::only(from));
            }
            ResponseBody::Reports {
                incarnations,
                reports,
                ..
            } if self.authorized.contains(from) && self.confirms(&reports) => {
                self.confirmed.insert(from);
                self.incarnations[usize::from(from)] = incarnations;
            }
            _ => {}
        }
    }

    fn retransmit(&mut self, context: &mut CallContext, members: Positions) {
        match self.result {
            Some(_) => self.send_checks(context, members),
            None => self.read.retransmit(context, members),
        }
    }

    fn handle_timeout(&mut self, context: &mut CallContext) {
        if self.result.is_none() {
            self.read.handle_timeout(context);
        }
    }

    fn has_timer(&self) -> bool {
        self.result.is_none() && self.read.has_timer()
    }

    fn advance(&mut self, context: &mut CallContext) -> Option<Result<Outcome, Failure>> {
        if self.result.is_none()
            && let Some(Ok(outcome)) = self.read.advance(context)
        {
            self.result = Some((outcome, self.read.take_versions()));
            self.begin_check(context);
        }

        if self.is_confirmed(context) {
            return self.result.take().map(|(outcome, _)| Ok(outcome));
        }
        (self.deadline <= context.clock.now).then_some(Ok(Outcome::Unconfirmed))
    }
}
