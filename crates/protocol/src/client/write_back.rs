//! A write-back: a holder gives a block that it has inherited a version of its own generation, with the same contents.
//!
//! Nobody asked for this write, so it must not undo one that a reader has seen. A member that holds it backs no more
//! readers of other contents. The secret is shown only once m+f members have said, after that promise, that they are
//! not above the version that was read.

use bytes::Bytes;
use stonework_map::Position;
use stonework_seal::SealDigest;

use super::context::{Context, Operation};
use super::level::Level;
use super::write::Write;
use super::{Failure, Outcome};
use crate::wire::{Answer, Ask, Report};
use crate::{Offence, Positions, Rank, Run, Starts, Version};

pub(super) struct WriteBack {
    run: Run,
    base: Version,
    /// Its only attempt has step 0. The secret is not shown until it is advanced.
    write: Write,
    is_shown: bool,
    /// For each member, the step of a Read that follows its latest tags.
    steps: Vec<u32>,
    promised: Positions,
    asked: Positions,
    /// Those that reported, after their promise, a version at or below the base; and one above it.
    confirmed: Positions,
    above: Positions,
    is_impatient: bool,
    level: Option<Level>,
    /// Until it is over, nothing is prepared.
    roll_call: Option<RollCall>,
}

/// Sources make a block look unsettled, and the record that names them may be out of date. A promise flags the block for
/// good, so none is asked for while too few members are there to finish: a newer record may yet let m answer the read.
struct RollCall {
    doubled: Positions,
    present: Positions,
}

const ROLL_CALL_STEP: u32 = Level::FIRST_STEP - 1;

/// A Read's step names the start in which its member promised, since a report from another disk confirms nothing.
fn step_in(start: u32) -> u32 {
    1 + start % (ROLL_CALL_STEP - 1)
}

impl WriteBack {
    pub fn new(context: &mut Context, run: Run, base: Version, data: &Bytes) -> Self {
        let rank = Rank { generation: context.grant.generation, stamp: Rank::WRITE_BACK_STAMP };
        let data = (base.digest != SealDigest::EMPTY).then_some(&data[..]);
        let (none, doubled) = (Positions::default(), context.doubled());
        Self {
            run,
            base,
            write: Write::ranked(context, run, data, rank),
            is_shown: false,
            steps: vec![0; context.code().width()],
            promised: none,
            asked: none,
            confirmed: none,
            above: none,
            is_impatient: false,
            level: None,
            roll_call: (!doubled.is_empty()).then_some(RollCall { doubled, present: none }),
        }
    }

    fn call_roll(&self, context: &mut Context, members: Positions) {
        context.send_to(members, ROLL_CALL_STEP, &Ask::Read { run: self.run, with_pieces: false });
    }

    fn take_report(&mut self, from: Position, step: u32, starts: &Starts, report: &Report) {
        if report.committed.version > self.base {
            self.above.insert(from);
        } else if step == step_in(starts.of(from)) {
            self.confirmed.insert(from);
        }
    }

    /// `Some` once it is known whether the secret may be shown.
    fn decide(&mut self, context: &mut Context) -> Option<bool> {
        let code = context.code();
        if self.confirmed.len() >= code.data() + code.faults() {
            return Some(true);
        }
        if self.promised.len() >= code.data() + code.faults() {
            for member in (self.promised - self.asked).iter() {
                self.asked.insert(member);
                context.send(member, self.steps[usize::from(member)], Ask::Read { run: self.run, with_pieces: false });
            }
        }
        // Giving up on reports alone could go on for ever, since a liar may tell the next read something else.
        if self.level.is_none() && self.above.len() > if self.is_impatient { 0 } else { code.faults() } {
            self.level = Some(Level::begin(context, self.run));
        }
        self.level.as_ref().is_some_and(|level| level.has_passed(&self.base)).then_some(false)
    }
}

impl Operation for WriteBack {
    fn begin(&mut self, context: &mut Context) {
        [self.promised, self.asked, self.confirmed, self.above] = [Positions::default(); 4];
        self.level = None;
        match self.roll_call {
            Some(_) => self.call_roll(context, context.everyone()),
            None => self.write.begin(context),
        }
    }

    fn take(&mut self, context: &mut Context, from: Position, step: u32, answer: Answer) {
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.present.insert(from);
            return;
        }
        match (step, answer) {
            (ROLL_CALL_STEP, _) => {}
            (0, answer) => {
                if let Answer::Tags { term, .. } = &answer {
                    self.steps[usize::from(from)] = step_in(term.start);
                    self.promised.insert(from);
                }
                self.write.take(context, from, step, answer);
            }
            (Level::FIRST_STEP.., answer) => {
                if let Some(level) = &mut self.level {
                    level.take(context, from, step, answer);
                }
            }
            (_, Answer::Reports { starts, reports, .. }) if reports.len() == 1 => {
                self.take_report(from, step, &starts, &reports[0]);
            }
            (_, Answer::Refused(_)) => {}
            _ => context.accuse(from, Offence::Malformed),
        }
    }

    fn repeat(&mut self, context: &mut Context, members: Positions) {
        if let Some(roll_call) = &self.roll_call {
            return self.call_roll(context, members - roll_call.present);
        }
        if self.is_shown {
            return self.write.repeat(context, members);
        }
        self.asked = self.asked - (members - self.confirmed);
        self.write.prepare(context, members - self.confirmed);
        self.level.iter_mut().for_each(|level| level.repeat(context, members));
    }

    fn lose_patience(&mut self, _context: &mut Context) {
        self.is_impatient = true;
    }

    fn advance(&mut self, context: &mut Context) -> Option<Result<Outcome, Failure>> {
        if let Some(RollCall { doubled, present }) = self.roll_call {
            if !(doubled - context.doubled()).is_empty() {
                return Some(Ok(Outcome::Overtaken));
            }
            if present.len() >= context.code().data() + context.code().faults() {
                self.roll_call = None;
                self.write.begin(context);
            }
            return None;
        }
        if !self.is_shown {
            if self.write.is_starved(context) {
                return Some(Err(Failure::Full));
            }
            if !self.decide(context)? {
                return Some(Ok(Outcome::Overtaken));
            }
            (self.is_shown, self.level) = (true, None);
        }
        self.write.commit(context)
    }

    fn lingers(&self) -> bool {
        self.write.lingers()
    }
}
