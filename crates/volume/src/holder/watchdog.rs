//! Noticing that work is stuck.
//!
//! Calls to servers wait and never fail, but the cause of a long wait is often news that only the
//! manager has: a replaced member, a moved server or a log that must be left.
//!
//! The host's watch brings such news for all its volumes. After a power cut every volume is stuck, and if each
//! asked for itself, the questions would keep the manager and the servers from ending the wait. So a stuck
//! volume asks only if it has a reason to think that the watch will not help.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use stonework_map::Petition;
use stonework_mutant::mutant;
use stonework_task::{Session, Signal, Time, first};

use crate::petitions::forwarding;
use crate::petitions::petitioner::Petitioner;

/// A volume that stays stuck beside a working watch still asks after this long, in case the watch has left
/// something out.
const BACKSTOP: Duration = Duration::from_secs(60);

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

    /// Looks for newer credentials while some work has lasted for a whole period.
    pub async fn run<Never>(&self, manager: &Petitioner) -> Never {
        let (context, mut stall) = (manager.session().context(), None);
        loop {
            if self.is_idle() {
                stall = None;
            }
            self.busy().await;
            self.old.update(|old| old + self.young.take());
            self.period.update(|period| period + 1);

            let began_at = context.now();
            context.sleep(manager.tuning().patience).await;
            if self.old.get() == 0 {
                stall = None;
            } else if stall.get_or_insert(Stall::new(began_at)).take_turn(manager) {
                refresh(manager).await;
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.young.get() + self.old.get() == 0
    }
}

/// A time in which some work has always been stuck.
struct Stall {
    began_at: Time,
    asked_at: Time,
}

impl Stall {
    fn new(began_at: Time) -> Self {
        let asked_at = began_at;
        Self { began_at, asked_at }
    }

    /// Whether the volume asks now. Without a watch, the pauses double up to the watch's own limit.
    fn take_turn(&mut self, manager: &Petitioner) -> bool {
        let (session, max_silence) = (manager.session(), manager.tuning().max_watch_silence);
        let (now, watched_at) = (session.context().now(), session.context().watched_at());
        let pause = if is_behind(session) || mutant!(stuck_volumes_all_ask) {
            Duration::ZERO
        } else if watched_at.is_some_and(|at| now < at + max_silence) {
            BACKSTOP
        } else {
            (self.asked_at - self.began_at).min(max_silence)
        };
        let is_due = now >= self.asked_at + pause;
        if is_due {
            self.asked_at = now;
        }
        is_due
    }
}

/// Whether a server has shown a later record than the credentials have.
fn is_behind(session: &Session) -> bool {
    session.newest().revision > session.volume().revision
}

/// Asks the manager, and the servers too if it does not answer.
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
            session.changed().until(|| is_behind(session)).await;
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
