//! What a holder may do while a commit that changes its log is in flight.
//!
//! **Problem.** The holder does not know whether such a commit has landed until it has the record, and nobody fences
//! a server that has left the log. A write there could be left behind, and a fence check there would not notice a
//! takeover.
//!
//! **Rule.** From taking the commit's number, the holder counts only servers that are members either way. If the commit
//! gives up at most f seats, the others are a quorum, and the guest goes on. If it leaves the whole log, there are
//! none: the holder begins no write once the commit has its number, and no read once it has been sent.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use stonework_log::FenceCheck;
use stonework_map::{Afterwards, Commit, Log, Mark, Petition};
use stonework_mutant::mutant;

use crate::Counters;
use crate::holder::shared::Shared;
use crate::writing::writer::Writer;

#[derive(Clone, Copy)]
enum Stage {
    /// No commit in flight changes the log.
    Steady,
    /// The commit with this mark leaves the log, and has not been sent to the manager.
    Leaving(Mark, Afterwards),
    /// It has been sent, and so may have landed.
    MayHaveLeft(Mark, Afterwards),
}

/// One generation's way from log to log.
pub struct LogChange {
    shared: Rc<Shared>,
    stage: Cell<Stage>,
    /// Whether the last attempt to leave the log found no manager.
    has_stayed: Cell<bool>,
    /// Whether the commit in flight gives up seats.
    has_leavers: Cell<bool>,
    fence: RefCell<FenceCheck>,
}

impl LogChange {
    pub fn new(shared: &Rc<Shared>, log: &Log) -> Self {
        Self {
            shared: shared.clone(),
            stage: Cell::new(Stage::Steady),
            has_stayed: Cell::new(false),
            has_leavers: Cell::new(false),
            fence: FenceCheck::new(shared.session(), log).into(),
        }
    }

    /// Reads go on while the commit is being stored, which takes for ever if more than f servers are down.
    pub fn may_read(&self) -> bool {
        !matches!(self.stage.get(), Stage::MayHaveLeft(..)) || mutant!(reads_during_move)
    }

    pub fn may_write(&self) -> bool {
        self.departure().is_none() || mutant!(writes_during_move)
    }

    /// The mark of the commit in flight if that leaves the log, and what follows it.
    fn departure(&self) -> Option<(Mark, Afterwards)> {
        match self.stage.get() {
            Stage::Steady => None,
            Stage::Leaving(mark, afterwards) | Stage::MayHaveLeft(mark, afterwards) => {
                Some((mark, afterwards))
            }
        }
    }

    /// Whether the generation has ended with the holder's own release.
    pub fn is_released(&self) -> bool {
        let mark = self.shared.session().newest().view.mark;
        self.departure() == Some((mark, Afterwards::Release))
    }

    pub fn has_leavers(&self) -> bool {
        self.has_leavers.get()
    }

    /// Counts the commit in flight, which has landed.
    pub fn count(&self, counters: &mut Counters) {
        counters.new_logs += u64::from(matches!(self.departure(), Some((_, Afterwards::NewLog))));
        counters.seat_changes += u64::from(self.has_leavers());
    }

    /// See [`FenceCheck::check`].
    pub fn check_fence(&self) -> impl Future<Output = ()> + use<> {
        self.fence.borrow().check()
    }

    /// What follows the commit that the manager demands for the sake of this log, if it demands one.
    pub fn demanded(&self, log: &Log) -> Option<Afterwards> {
        let demands = &self.shared.session().credentials().demands;
        let repair = demands.repair.is_due.then_some(Afterwards::Continue);
        (demands.retire == Some(log.id))
            .then_some(Afterwards::NewLog)
            .or(repair)
    }

    /// The commit has just taken its number.
    pub fn begin(&self, draft: &Commit, writer: &mut Writer) {
        if !mutant!(late_seats) {
            self.give_up_seats(draft, writer);
        }
        if draft.afterwards != Afterwards::Continue {
            self.stage.set(Stage::Leaving(draft.mark, draft.afterwards));
            mutant!(stops_reading_early => self.note_petition());
        }
    }

    /// Nothing takes this back before the commit has landed, since any of its petitions may land late.
    fn give_up_seats(&self, commit: &Commit, writer: &mut Writer) {
        let leavers = &commit.repair.leavers;
        if leavers.is_empty() {
            return;
        }
        writer.appender.do_without(leavers.clone(), commit.mark);
        let mut stayers = writer.log().clone();
        (stayers.members).retain(|it| !leavers.contains(&it.server) || mutant!(leaver_confirms));
        self.check_fence_at(&stayers);
        self.has_leavers.set(true);
    }

    fn check_fence_at(&self, log: &Log) {
        (self.fence).replace(FenceCheck::new(self.shared.session(), log));
    }

    /// The commit is about to be sent, perhaps once more.
    pub async fn before_petition(&self, commit: &mut Commit, writer: &RefCell<Writer>) {
        if mutant!(late_seats) {
            self.give_up_seats(commit, &mut writer.borrow_mut());
        }
        let may_stay = matches!(self.stage.get(), Stage::Leaving(_, Afterwards::NewLog));
        if may_stay && self.should_stay().await {
            commit.afterwards = Afterwards::Continue;
            self.stage.set(Stage::Steady);
            self.shared.work.notify();
        }
        self.note_petition();
    }

    fn note_petition(&self) {
        if let Stage::Leaving(mark, afterwards) = self.stage.get() {
            self.stage.set(Stage::MayHaveLeft(mark, afterwards));
        }
    }

    /// Whether a commit that was to leave the log should keep it, since the guest would wait until a
    /// manager is back. The next attempt follows that manager's answer, and does not ask, so a manager
    /// that is merely slow gets its way. One that has restarted takes the demand back until it can make records.
    async fn should_stay(&self) -> bool {
        if self.has_stayed.take() || mutant!(leaves_without_manager) {
            return false;
        }
        let manager = &self.shared.manager;
        let answer = manager.ask(Petition::Refresh);
        let answer = (self.shared.context()).timeout(manager.tuning().patience, answer);
        self.has_stayed.set(answer.await != Some(true));
        self.has_stayed.get() || manager.session().credentials().demands.retire.is_none()
    }

    /// The session has the record of the commit with this number.
    pub fn end(&self, number: u64, writer: &mut Writer) {
        let session = self.shared.session();
        let log = &session.volume().log;
        writer.retire(number, log);
        let has_left = !matches!(self.stage.replace(Stage::Steady), Stage::Steady);
        // A read whose check waits for a silent member begins again, and can then ask a joiner.
        if self.has_leavers.take() || has_left {
            self.check_fence_at(log);
            self.shared.interrupt.notify();
        }
        self.shared.work.notify();
    }
}
