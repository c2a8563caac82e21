//! Noticing that work is stuck.
//!
//! Calls to servers wait and never fail, but the cause of a long wait is often news that only the
//! manager has: a replaced member, a moved server or a log that must be left.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stonework_map::Petition;
use stonework_task::{Context, Signal, first};

use crate::forwarding;
use crate::petitioner::Petitioner;

/// Counts the work in progress by its age, so that no request needs a timer of its own.
#[derive(Default)]
pub struct Watchdog {
    period: Cell<u64>,
    /// The work that began in this period, and before it.
    young: Cell<usize>,
    old: Cell<usize>,
    changed: Signal,
}

/// Work is in progress until this is dropped.
pub struct Busy {
    watchdog: Rc<Watchdog>,
    period: u64,
}

impl Watchdog {
    pub fn begin(self: &Rc<Self>) -> Busy {
        if self.is_idle() {
            self.changed.notify();
        }
        self.young.update(|count| count + 1);
        Busy {
            watchdog: self.clone(),
            period: self.period.get(),
        }
    }

    /// Ends when no work is in progress.
    pub async fn idle(&self) {
        self.changed.until(|| self.is_idle()).await;
    }

    /// Ends when some work is in progress.
    pub async fn busy(&self) {
        self.changed.until(|| !self.is_idle()).await;
    }

    /// Ends when no work has been in progress for this long.
    pub async fn lull(&self, context: &Context, length: Duration) {
        loop {
            self.idle().await;
            if context.timeout(length, self.changed.next()).await.is_none() {
                return;
            }
        }
    }

    /// Refreshes the credentials whenever some work has lasted for a whole period.
    pub async fn run<Never>(&self, manager: &Petitioner) -> Never {
        loop {
            self.busy().await;
            self.old.update(|old| old + self.young.take());
            self.period.update(|period| period + 1);

            let context = manager.session().context();
            context.sleep(manager.tuning().patience).await;
            if self.old.get() > 0 {
                refresh(manager).await;
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.young.get() + self.old.get() == 0
    }
}

/// Asks the manager, and the servers too for as long as it does not answer.
async fn refresh(manager: &Petitioner) {
    let (session, patience) = (manager.session(), manager.tuning().patience);
    let ask_servers = async || {
        session
            .context()
            .timeout(patience, forwarding::ask_servers::<()>(session))
            .await
    };
    let meanwhile = async {
        session.context().sleep(patience).await;
        loop {
            ask_servers().await;
        }
    };
    if !first(manager.ask(Petition::Refresh), meanwhile).await {
        ask_servers().await;
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let watchdog = &self.watchdog;
        match self.period == watchdog.period.get() {
            true => watchdog.young.update(|count| count - 1),
            false => watchdog.old.update(|count| count - 1),
        }
        if watchdog.is_idle() {
            watchdog.changed.notify();
        }
    }
}
