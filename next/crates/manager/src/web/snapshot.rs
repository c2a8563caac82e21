//! The overview that the manager's loop shares with the threads that serve HTTP.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use stonework_control::Overview;
use stonework_observe::{SharedSnapshot, http};

const MIN_INTERVAL: Duration = Duration::from_millis(500);

/// The cluster at one moment.
pub(super) struct Snapshot {
    taken_at: Instant,
    /// None on a manager that does not lead.
    pub(super) overview: Option<Overview>,
    pub(super) json: OnceLock<Bytes>,
}

#[derive(Default)]
pub(super) struct SnapshotCache {
    latest: SharedSnapshot<Option<Arc<Snapshot>>>,
    is_wanted: AtomicBool,
}

impl SnapshotCache {
    /// None until the loop has taken a snapshot since the request came. Asking makes the loop take
    /// one.
    pub(super) fn get(&self, request: &http::Request) -> Option<Arc<Snapshot>> {
        let fresh = Option::clone(&self.latest.read())
            .filter(|snapshot| snapshot.taken_at >= request.asked_at);
        self.is_wanted.fetch_or(fresh.is_none(), Ordering::Relaxed);
        fresh
    }

    /// Takes a snapshot if a request waits for one, and the last is old enough.
    pub(super) fn refresh(&self, overview: impl FnOnce() -> Option<Overview>) {
        let is_due = || {
            Option::as_ref(&self.latest.read())
                .is_none_or(|last| last.taken_at.elapsed() >= MIN_INTERVAL)
        };
        if self.is_wanted.load(Ordering::Relaxed) && is_due() {
            let snapshot = Snapshot {
                taken_at: Instant::now(),
                overview: overview(),
                json: OnceLock::new(),
            };
            self.latest.publish(Some(Arc::new(snapshot)));
            self.is_wanted.store(false, Ordering::Relaxed);
        }
    }
}
