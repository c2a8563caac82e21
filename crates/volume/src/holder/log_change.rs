//! What a holder may do while a commit that changes its log is in flight.
//!
//! **Problem.** The holder does not know whether such a commit has landed until it has the record, and nobody fences
//! a log that its holder leaves. A write there could be left behind, and a fence check there would not notice a
//! takeover of the next log.
//!
//! **Rule.** The holder begins no write once the commit has its number, and no read once it has been sent.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use stonework_log::FenceCheck;
use stonework_map::{Afterwards, Commit, Log, Mark, Petition};
use stonework_mutant::mutant;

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
    fence: RefCell<FenceCheck>,
}

impl LogChange {
    pub fn new(shared: &Rc<Shared>, log: &Log) -> Self {
        Self {
            shared: shared.clone(),
            stage: Cell::new(Stage::Steady),
            has_stayed: Cell::new(false),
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

    pub fn is_for_new_log(&self) -> bool {
        matches!(self.departure(), Some((_, Afterwards::NewLog)))
    }

    /// See [`FenceCheck::check`].
    pub fn check_fence(&self) -> impl Future<Output = ()> + use<> {
        self.fence.borrow().check()
    }

    /// What follows the commit that the manager demands for the sake of this log, if it demands one.
    pub fn demanded(&self, log: &Log) -> Option<Afterwards> {
        let demands = &self.shared.session().credentials().demands;
        (demands.retire == Some(log.id)).then_some(Afterwards::NewLog)
    }

    /// The commit has just taken its number.
    pub fn begin(&self, draft: &Commit) {
        if draft.afterwards != Afterwards::Continue {
            self.stage.set(Stage::Leaving(draft.mark, draft.afterwards));
            mutant!(stops_reading_early => self.note_petition());
        }
    }

    /// The commit is about to be sent, perhaps once more.
    pub async fn before_petition(&self, afterwards: &mut Afterwards) {
        let may_stay = matches!(self.stage.get(), Stage::Leaving(_, Afterwards::NewLog));
        if may_stay && self.should_stay().await {
            *afterwards = Afterwards::Continue;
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
        if !matches!(self.stage.replace(Stage::Steady), Stage::Steady) {
            self.fence.replace(FenceCheck::new(session, log));
            self.shared.interrupt.notify();
        }
        self.shared.work.notify();
    }
}
