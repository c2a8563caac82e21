//! Tells the manager of the library's calls that hang.
//!
//! **Problem.** The manager cannot tell from the servers' reports whether calls end, so the health
//! goes by what the callers say. A gateway says that with its traffic, but the library reports none.
//!
//! **Rule.** While a node's oldest request has waited for [`MIN_REPORTED_WAIT`], the node says so,
//! as often as the manager asks. The manager forgets a report that is not repeated.
//!
//! **Invariant.** The reports have a thread of their own, so they delay no renewal, which may be
//! what ends the wait. Its queue has at most one report for each node.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use stonework_control::Traffic;

use crate::grant_refresher::ManagerConnection;
use crate::mutex::lock;

/// The manager takes no shorter wait for a hang.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(10);

/// The pause after a report that the manager has not answered.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The thread that carries the reports of a runtime's nodes. It ends with the last of them.
pub(crate) struct WaitSender(Sender<(Arc<WaitReporter>, Duration)>);

impl WaitSender {
    pub fn start() -> io::Result<Self> {
        let (queue, reports) = mpsc::channel::<(Arc<WaitReporter>, Duration)>();
        std::thread::Builder::new()
            .name("wait-reporter".into())
            .spawn(move || reports.iter().for_each(|(node, wait)| node.send(wait)))?;
        Ok(Self(queue))
    }

    pub fn reporter(&self, connection: Arc<ManagerConnection>) -> Arc<WaitReporter> {
        Arc::new(WaitReporter {
            queue: self.0.clone(),
            connection,
            due: Mutex::new(Some(Instant::now())),
        })
    }
}

/// Reports one node's waits.
pub(crate) struct WaitReporter {
    queue: Sender<(Arc<Self>, Duration)>,
    connection: Arc<ManagerConnection>,
    /// When the next report may be made, or `None` while one is on its way.
    due: Mutex<Option<Instant>>,
}

impl WaitReporter {
    /// The node's oldest request has waited this long.
    pub fn handle_wait(self: &Arc<Self>, wait: Duration, now: Instant) {
        if wait >= MIN_REPORTED_WAIT && lock(&self.due).take_if(|due| *due <= now).is_some() {
            let _ = self.queue.send((self.clone(), wait));
        }
    }

    fn send(&self, wait: Duration) {
        let traffic = Traffic {
            oldest_request_ms: wait.as_millis().try_into().unwrap_or(u32::MAX),
            ..Traffic::default()
        };
        let interval = self
            .connection
            .call(|manager| manager.report_traffic(traffic))
            .inspect_err(|error| tracing::debug!("cannot report a call that hangs: {error}"));
        // The node looks at its requests only now and then, and must not let its report lapse.
        *lock(&self.due) = Some(Instant::now() + interval.map_or(RETRY_PAUSE, |it| it / 2));
    }
}
