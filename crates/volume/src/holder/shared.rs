//! What outlasts a holder's generations.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use stonework_task::{Context, Session, Signal, Time};

use crate::holder::backlog::Backlog;
use crate::holder::watchdog::Watchdog;
use crate::petitions::petitioner::Petitioner;
use crate::{Counters, Resources, Tuning};

/// What a [`Holder`](crate::Holder) lends to each of its tenures.
pub struct Shared {
    pub resources: Resources,
    pub manager: Petitioner,
    pub backlog: RefCell<Backlog>,
    pub watchdog: Rc<Watchdog>,
    /// Is notified when there may be something to begin.
    pub work: Rc<Signal>,
    /// Is notified when the holder opens, changes its log, is deposed or ends. Reads then start again.
    pub interrupt: Signal,
    /// Whether the next commit is to leave the volume idle. No request is in progress.
    pub may_release: Cell<bool>,
    counters: RefCell<Counters>,
}

impl Shared {
    pub fn new(resources: &Resources, manager: Petitioner, counters: Counters) -> Self {
        let backlog = Backlog::new(&manager.session().volume(), manager.tuning().direct_blocks);
        Self {
            resources: resources.clone(),
            backlog: backlog.into(),
            manager,
            watchdog: Rc::default(),
            work: Rc::default(),
            interrupt: Signal::default(),
            may_release: Cell::new(false),
            counters: counters.into(),
        }
    }

    pub fn session(&self) -> &Session {
        self.manager.session()
    }

    pub fn context(&self) -> &Context {
        &self.resources.context
    }

    pub fn now(&self) -> Time {
        self.context().now()
    }

    pub fn tuning(&self) -> &Tuning {
        self.manager.tuning()
    }

    pub fn count(&self, change: impl FnOnce(&mut Counters)) {
        change(&mut self.counters.borrow_mut());
    }

    pub fn counters(&self) -> Counters {
        *self.counters.borrow()
    }
}
