//! Staying awake for a guest that sends one request at a time.
//!
//! **Problem.** Such a guest waits for every wake-up of the worker, and waking an idle core can
//! take longer than the read itself.
//!
//! **Rule.** While a worker has at most one request and its waits have been short, it polls without
//! sleeping for a moment. A worker with more to do never spins: each of its wake-ups serves many
//! requests, and spinning would only burn the time between them.
//!
//! **Invariant.** No wait spins for longer than [`MAX_SPIN`].

use std::io;
use std::time::{Duration, Instant};

const MAX_SPIN: Duration = Duration::from_micros(200);
/// A worker spins only while waits are this short on average.
const SHORT_WAIT: Duration = Duration::from_micros(120);
/// With fewer cores, spinning would take one from the guest or the server that the worker waits
/// for.
const MIN_CORES: usize = 4;

pub(crate) struct BusyPoll {
    has_spare_cores: bool,
    average_wait: Duration,
}

impl BusyPoll {
    pub fn new() -> Self {
        let has_spare_cores =
            std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= MIN_CORES);
        Self {
            has_spare_cores,
            average_wait: 8 * MAX_SPIN,
        }
    }

    /// Waits for events or until `due`, and returns the time. `requests` are in progress.
    pub fn wait(
        &mut self,
        poll: &mut mio::Poll,
        events: &mut mio::Events,
        due: Option<Instant>,
        requests: usize,
    ) -> io::Result<Instant> {
        let began = Instant::now();
        let may_spin = self.has_spare_cores && requests <= 1 && self.average_wait < SHORT_WAIT;
        let mut now = began;
        loop {
            let is_spinning = may_spin && now - began < MAX_SPIN && due.is_none_or(|due| now < due);
            let timeout = if is_spinning { Some(now) } else { due }
                .map(|due| due.saturating_duration_since(now));
            stonework_client::poll(poll, events, timeout)?;
            now = Instant::now();

            if !is_spinning || !events.is_empty() {
                // A wait with several requests counts as long, so that the worker does not begin to
                // spin whenever a burst ends.
                let waited = if requests <= 1 {
                    (now - began).min(8 * MAX_SPIN)
                } else {
                    2 * SHORT_WAIT
                };
                self.average_wait = (7 * self.average_wait + waited) / 8;
                return Ok(now);
            }
        }
    }
}
