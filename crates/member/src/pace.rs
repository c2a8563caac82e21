//! Limits on the work that a member does by itself.

use std::cell::Cell;
use std::time::Duration;

use stonework_task::{Context, Signal, Time};

/// Work goes on without a pause until it is this far ahead of its pace.
const BURST: Duration = Duration::from_millis(1);

/// Spreads long scans out, so that the requests on the same thread never wait long.
pub struct Pace {
    context: Context,
    step: Duration,
    paid_until: Cell<Time>,
}

impl Pace {
    /// Allows this long for each step, which is a look at one segment or node.
    pub fn new(context: &Context, step: Duration) -> Self {
        Self {
            context: context.clone(),
            step,
            paid_until: Cell::default(),
        }
    }

    /// Accounts for so many steps, and waits if the work of all shares is ahead of the pace.
    pub async fn spend(&self, steps: usize) {
        let paid_until = self.paid_until.get().max(self.context.now()) + self.step * steps as u32;
        self.paid_until.set(paid_until);
        (self.context.sleep_until(paid_until.saturating_sub(BURST))).await;
    }
}

/// The admin's limit on rebuilding. A change of the limit also reaches those who are waiting.
pub struct Throttle {
    context: Context,
    bytes_per_second: Cell<Option<u64>>,
    /// When the last bytes were let through, and how many they were.
    last: Cell<(Time, u64)>,
    changed: Signal,
}

impl Throttle {
    pub fn new(context: &Context) -> Self {
        Self {
            context: context.clone(),
            bytes_per_second: Cell::default(),
            last: Cell::default(),
            changed: Signal::default(),
        }
    }

    /// `None` is no limit, and 0 stops all rebuilding.
    pub fn set(&self, bytes_per_second: Option<u64>) {
        if self.bytes_per_second.replace(bytes_per_second) != bytes_per_second {
            self.changed.notify();
        }
    }

    /// Waits until the bytes before these have had their time.
    pub async fn admit(&self, bytes: u64) {
        while let Some(rate) = self.bytes_per_second.get() {
            let (began, last_bytes) = self.last.get();
            let Some(micros) = (last_bytes * 1_000_000).checked_div(rate) else {
                self.changed.next().await;
                continue;
            };
            let wait = (began + Duration::from_micros(micros)).saturating_sub(self.context.now());
            if wait.is_zero() {
                break;
            }
            self.context.timeout(wait, self.changed.next()).await;
        }
        self.last.set((self.context.now(), bytes));
    }
}

/// The waits between attempts at something that needs peers.
#[derive(Default)]
pub struct Backoff(u32);

impl Backoff {
    /// The next wait, which doubles from 50 ms to 6.4 s.
    pub fn next_wait(&mut self) -> Duration {
        let wait = Duration::from_millis(50 << self.0);
        self.0 = (self.0 + 1).min(7);
        wait
    }
}
