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

use stonework_net::Spinner;

const MAX_SPIN: Duration = Duration::from_micros(200);
/// A worker spins only while waits are this short on average.
const SHORT_WAIT: Duration = Duration::from_micros(120);

pub(crate) struct BusyPoll {
    spinner: Spinner,
    average_wait: Duration,
}

impl BusyPoll {
    pub fn new() -> Self {
        Self {
            spinner: Spinner::default(),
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
        let may_spin = requests <= 1 && self.average_wait < SHORT_WAIT;
        let end = due.into_iter().fold(began + MAX_SPIN, Instant::min);
        if !(may_spin && self.spinner.spin(poll, events, end)?) {
            stonework_client::poll(
                poll,
                events,
                due.map(|due| due.saturating_duration_since(Instant::now())),
            )?;
        }

        // A wait with several requests counts as long, so that the worker does not begin to spin
        // whenever a burst ends.
        let now = Instant::now();
        let waited = if requests <= 1 {
            (now - began).min(8 * MAX_SPIN)
        } else {
            2 * SHORT_WAIT
        };
        self.average_wait = (7 * self.average_wait + waited) / 8;
        Ok(now)
    }
}
