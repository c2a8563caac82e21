//! Says on standard error what a command is waiting for.
//!
//! A command that waits in silence looks like one that hangs. The waiter may be blocked on a socket,
//! so another thread does the talking. Nothing is printed in a process that has not asked for it,
//! such as a node or a program that uses the library.

use std::io::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// A shorter wait is not worth a line.
const PATIENCE: Duration = Duration::from_secs(3);
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

static WAITS: OnceLock<Mutex<Vec<Weak<Mutex<Wait>>>>> = OnceLock::new();

struct Wait {
    reason: String,
    started_at: Instant,
    announce_at: Instant,
}

/// A wait, which lasts until this is dropped.
#[must_use]
pub struct Waiting(Arc<Mutex<Wait>>);

impl Waiting {
    /// Has this process announce its long waits from now on.
    pub fn announce_all() {
        let waits = WAITS.get_or_init(Mutex::default);
        let announce = || {
            loop {
                thread::sleep(POLL_INTERVAL);
                lock(waits).retain(|it| it.upgrade().map(|it| lock(&it).announce()).is_some());
            }
        };
        // The command can do its work without this thread.
        let _ = thread::Builder::new().name("waits".into()).spawn(announce);
    }

    /// `reason` is a clause, such as "the manager has not answered", or an error.
    pub fn because(reason: impl ToString) -> Self {
        let now = Instant::now();
        let wait = Arc::new(Mutex::new(Wait {
            reason: reason.to_string(),
            started_at: now,
            announce_at: now + PATIENCE,
        }));
        if let Some(waits) = WAITS.get() {
            lock(waits).push(Arc::downgrade(&wait));
        }
        Self(wait)
    }

    /// The wait goes on for another reason.
    pub fn update(&self, reason: impl ToString) {
        lock(&self.0).reason = reason.to_string();
    }
}

impl Wait {
    fn announce(&mut self) {
        if self.announce_at <= Instant::now() {
            self.announce_at = Instant::now() + REPEAT_INTERVAL;
            let seconds = self.started_at.elapsed().as_secs();
            let without_hint = self.reason.lines().next().unwrap_or_default();
            let _ = writeln!(io::stderr(), "waiting ({seconds} s): {without_hint}");
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
