//! A read by a new holder whose close still waits for its lists, or under a [spared
//! grant](super::granted_read).
//!
//! The lists take m+f members of every group, and a read needs only one group. But until the lists are in,
//! a dead writer's version B could still appear over what the holder has read. So an *early read*
//! is an ordinary read, followed by a check that rules B out for just its own blocks.
//!
//! The check counts the members that have stored the holder's records, and then report the version
//! that was read or a lower one, with nothing pending. Such a member is fenced and does not hold B,
//! and can get B only from m servers that do. So B can never appear if the other members, the
//! sources, f liars and f later faults are together fewer than m. Without sources, m members are
//! enough for that only if m > 4f. Otherwise it takes m+1. The read itself has made its version
//! complete, so a member that has missed that version is as good a witness as any.
//!
//! That must hold of all those members at one moment, or B could move to a member that has reported
//! from one that has yet to, and loses it first. So, as in a close, a member counts only if it has
//! reported both before and after a common moment, in the same incarnation. It is shown the records
//! between its first report and that moment, so that it cannot have lost them with its disk.
//!
//! A call that cannot show this gives up after a while, and says so.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stonework_map::Position;
use stonework_mutant::mutant;

use super::call::{Failure, Outcome};
use super::context::{CallContext, Operation};
use super::read::Read;
use crate::wire::{BlockReport, RequestBody, ResponseBody};
use crate::{Incarnations, Positions, Revealed, Run, Time, Version};

/// A block that cannot be read early must not keep other reads waiting for longer than this.
const MAX_DURATION: Duration = Duration::from_secs(3);

/// The step of the check's first round, and of its records. Those of the read have higher ones.
const CHECK_STEP: u32 = 0;
/// The check's second rounds have the steps above this one, which the read never gets near.
const SECOND_ROUND_STEPS: u32 = 1 << 31;

pub(super) struct EarlyRead {
    run: Run,
    deadline: Time,
    read: Read,
    /// What the read has found, once it has ended.
    result: Option<(Outcome, Vec<Revealed>)>,
    confirmed_versions: Vec<Revealed>,
    /// The sources in the record with which the check began. A later revision has no more.
    sources: usize,
    /// The members that have confirmed the read once, each with its incarnation at that time.
    first_round: BTreeMap<Position, u32>,
    /// Those of them that have then stored that record or a later one, and so use no other source.
    authorized: Positions,
    /// The step of the latest second round.
    second_step: u32,
    /// The members that have confirmed it again in that round, and the incarnations that each has
    /// named.
    confirmed: Positions,
    incarnations: Vec<Incarnations>,
    /// The blocks of which a member has reported something above what was read.
    disputed: BTreeSet<usize>,
    replaces_rewrite: bool,
}

impl EarlyRead {
    pub fn new(context: &CallContext, run: Run) -> Self {
        Self {
            run,
            deadline: context.clock.now + MAX_DURATION,
            read: Read::before_check(context, run),
            result: None,
            confirmed_versions: Vec::new(),
            sources: 0,
            first_round: BTreeMap::new(),
            authorized: Positions::default(),
            second_step: SECOND_ROUND_STEPS,
            confirmed: Positions::default(),
            incarnations: vec![Incarnations::default(); context.code().width()],
            disputed: BTreeSet::new(),
            replaces_rewrite: false,
        }
    }

    /// A check that no rewrite follows if it succeeds.
    ///
    /// A higher version must then not be adopted either, which takes 3f+1 reports and no pieces, and
    /// would destroy what was read. f liars and f later ones can report it. So the check of a written
    /// block leaves at most f servers uncounted.
    pub fn in_place_of_rewrite(context: &CallContext, run: Run) -> Self {
        Self {
            replaces_rewrite: !mutant!(checks_ignore_adoption),
            ..Self::new(context, run)
        }
    }

    /// The version of each block, once the call has ended with their data.
    pub fn take_versions(&mut self) -> Vec<Revealed> {
        std::mem::take(&mut self.confirmed_versions)
    }

    fn begin_check(&mut self, context: &mut CallContext) {
        self.sources = context.group.sources.len();
        self.authorized = Positions::default();
        self.first_round.clear();
        self.confirmed = Positions::default();
        self.send_checks(context, context.everyone());
    }

    /// The members that a second round asks. There is none until enough have the records.
    fn second_round(&self, context: &CallContext) -> Positions {
        let are_enough = self.authorized.len() >= context.code().decision_quorum();
        self.authorized.iter().filter(|_| are_enough).collect()
    }

    fn send_checks(&self, context: &mut CallContext, members: Positions) {
        let (run, with_pieces) = (self.run, false);
        let read = match context.is_spared {
            true => RequestBody::SparedRead {
                run,
                with_pieces,
                generation: context.generation(),
            },
            false => RequestBody::Read { run, with_pieces },
        };
        let reported: Positions = self.first_round.keys().copied().collect();
        context.send_to(members - reported, CHECK_STEP, &read);
        let records = context.auth_records();
        mutant!(records_outlive_disks => let reported = members);
        context.send_to((members & reported) - self.authorized, CHECK_STEP, &records);
        context.send_to(
            members & self.second_round(context),
            self.second_step,
            &read,
        );
    }

    /// Whether a member has reported something above what was read of the block.
    pub fn is_disputed(&self, offset: usize) -> bool {
        self.disputed.contains(&offset)
    }

    /// Returns whether the reports show nothing above what was read, and notes where they do.
    fn examine(&mut self, reports: &[BlockReport]) -> bool {
        let Some((_, versions)) = (self.result.as_ref()).filter(|it| it.1.len() == reports.len())
        else {
            return false;
        };
        let mut confirms = true;
        for (offset, (report, read)) in reports.iter().zip(versions).enumerate() {
            let committed = report.committed.version;
            let is_higher = committed > read.version && !mutant!(early_read_ignores_commits);
            let has_pending = report.pending.is_some() && !mutant!(early_read_ignores_pending);
            if is_higher || has_pending {
                self.disputed.insert(offset);
                confirms = false;
            }
            mutant!(early_read_needs_the_very_version => confirms &= committed == read.version);
        }
        confirms
    }

    fn handle_confirmation(
        &mut self,
        context: &mut CallContext,
        from: Position,
        step: u32,
        incarnations: Incarnations,
    ) {
        let incarnation = incarnations.of(from);
        let is_second = step == self.second_step
            && self.authorized.contains(from)
            && self.first_round.get(&from) == Some(&incarnation)
            || mutant!(early_read_has_one_round);
        if is_second {
            self.confirmed.insert(from);
            self.incarnations[usize::from(from)] = incarnations;
        } else if let Entry::Vacant(entry) = self.first_round.entry(from) {
            entry.insert(incarnation);
            self.send_checks(context, Positions::only(from));
        }
    }

    fn handle_authorized(&mut self, context: &mut CallContext, from: Position) {
        let has_reported = self.first_round.contains_key(&from) || mutant!(records_outlive_disks);
        if has_reported && self.authorized.insert(from) {
            // A member that comes late needs a new common moment. It has only one such turn, so a
            // liar cannot keep the check from ending.
            self.second_step += 1;
            self.confirmed = Positions::default();
            self.send_checks(context, self.second_round(context));
        }
    }

    fn is_confirmed(&self, context: &CallContext) -> bool {
        let code = context.code();
        let counted = Incarnations::believed(code, self.confirmed, |member| {
            &self.incarnations[usize::from(member)]
        });
        let sources = self.sources;
        mutant!(early_read_ignores_sources => let sources = 0);
        let unheard = code.width() - counted.len() + sources;
        mutant!(early_read_allows_for_one_liar => let unheard = unheard.saturating_sub(code.faults()));

        let mut versions = self.result.iter().flat_map(|(_, versions)| versions);
        let may_lose_data = self.replaces_rewrite
            && unheard > code.faults()
            && versions.any(|it| it.version != Version::UNWRITTEN);

        counted.len() >= code.decision_quorum() && code.rules_out_write(unheard) && !may_lose_data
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
            _ if step != CHECK_STEP && step != self.second_step => {}
            ResponseBody::Authorized => self.handle_authorized(context, from),
            ResponseBody::Reports {
                incarnations,
                reports,
                ..
            } if self.examine(&reports) => {
                self.handle_confirmation(context, from, step, incarnations)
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
            let (outcome, versions) = self.result.take()?;
            self.confirmed_versions = versions;
            return Some(Ok(outcome));
        }
        (self.deadline <= context.clock.now).then_some(Ok(Outcome::Unconfirmed))
    }
}
