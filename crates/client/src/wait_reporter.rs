//! Tells the manager of the library's calls that hang.
//!
//! **Problem.** The manager cannot tell from the servers' reports whether calls end, so the health
//! goes by what the callers say. A gateway says that with its traffic, but the library reports none.
//!
//! **Rule.** While a node's oldest request has waited for [`MIN_REPORTED_WAIT`], the node says so,
//! as often as the manager asks. The manager forgets a report that is not repeated.
//!
//! **Invariant.** A node has at most one report on its way.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use stonework_control::Traffic;

use crate::mutex::lock;
use crate::uplink::Uplink;

/// The manager takes no shorter wait for a hang.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(10);

/// The pause after a report that the manager has not answered.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Reports one node's waits.
pub(crate) struct WaitReporter {
    uplink: Uplink,
    /// When the next report may be made, or `None` while one is on its way.
    due: Arc<Mutex<Option<Instant>>>,
}

impl WaitReporter {
    pub fn new(uplink: &Uplink) -> Self {
        Self {
            uplink: uplink.clone(),
            due: Arc::new(Mutex::new(Some(Instant::now()))),
        }
    }

    /// The node's oldest request has waited this long.
    pub fn handle_wait(&self, wait: Duration, now: Instant) {
        if wait < MIN_REPORTED_WAIT || lock(&self.due).take_if(|due| *due <= now).is_none() {
            return;
        }
        let traffic = Traffic {
            oldest_request_ms: wait.as_millis().try_into().unwrap_or(u32::MAX),
            ..Traffic::default()
        };
        let due = self.due.clone();
        self.uplink.call_aside(move |manager| {
            let interval = (manager.report_traffic(traffic))
                .inspect_err(|error| tracing::debug!("cannot report a call that hangs: {error}"));
            // The node looks at its requests only now and then, and must not let its report lapse.
            *lock(&due) = Some(Instant::now() + interval.map_or(RETRY_PAUSE, |it| it / 2));
        });
    }
}
