//! Counts what one worker does. The worker publishes a snapshot now and then, so that no request
//! touches memory that another thread reads.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_client::{Counters, Error, Reply, Request};
use stonework_control::RequestStats;
use stonework_observe::SharedSnapshot;

const PUBLISH_INTERVAL: Duration = Duration::from_millis(25);

/// A request's kind is its index here.
pub(crate) const KINDS: [&str; 4] = ["read", "write", "trim", "status"];

/// What is kept of a request until it ends.
pub(crate) struct RequestStart {
    kind: u8,
    bytes: u32,
    pub started_at: Instant,
    /// When it was last seen to wait for its rate limit, or else when it started.
    pub admitted_at: Instant,
    /// How long it has waited for its volume's rate limits, which is no fault of the storage.
    pub limit_wait: Duration,
    /// When it first found the disks full.
    pub refused_at: Option<Instant>,
}

impl RequestStart {
    pub fn new(request: &Request, now: Instant) -> Self {
        let kind = match request {
            Request::Read { .. } => 0,
            Request::Write { .. } => 1,
            Request::Trim { .. } => 2,
            Request::Status { .. } | Request::Difference { .. } => 3,
        };
        Self {
            kind,
            bytes: request.data_bytes() as u32,
            started_at: now,
            admitted_at: now,
            limit_wait: Duration::ZERO,
            refused_at: None,
        }
    }

    pub fn latency(&self, now: Instant) -> Duration {
        (now.saturating_duration_since(self.started_at)).saturating_sub(self.limit_wait)
    }
}

/// One worker's counts.
#[derive(Clone, Default)]
pub(crate) struct Stats {
    pub requests: [RequestStats; KINDS.len()],
    pub failures: BTreeMap<&'static str, u64>,
    pub holders: Counters,
    pub unfinished: u64,
    pub waiting_for_room: u64,
    pub oldest_started_at: Option<Instant>,
}

/// The counts that one worker keeps. They use the time of the worker's turn, and read no clock.
pub(crate) struct Metrics {
    stats: Stats,
    snapshot: SharedSnapshot<Stats>,
    /// When to publish, if there has been a turn since the last snapshot.
    due: Option<Instant>,
}

impl Metrics {
    pub fn new(snapshot: SharedSnapshot<Stats>) -> Self {
        Self {
            stats: Stats::default(),
            snapshot,
            due: None,
        }
    }

    pub fn record(&mut self, start: &RequestStart, result: &Result<Reply, Error>, now: Instant) {
        let Err(error) = result else {
            let stats = &mut self.stats.requests[usize::from(start.kind)];
            stats.bytes += u64::from(start.bytes);
            return stats.durations.record(start.latency(now));
        };
        let reason = match error {
            Error::Full => "full",
            Error::Refused => "refused",
            Error::Invalid => "corrupt",
            Error::Closed | Error::Fenced => "detached",
            _ => "invalid",
        };
        *self.stats.failures.entry(reason).or_default() += 1;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.due
    }

    /// Ends a turn. Returns whether it is time to [`publish`](Self::publish).
    pub fn end_turn(&mut self, now: Instant) -> bool {
        *self.due.get_or_insert(now + PUBLISH_INTERVAL) <= now
    }

    pub fn publish<'a>(
        &mut self,
        holders: Counters,
        unfinished: impl Iterator<Item = &'a RequestStart>,
    ) {
        let mut stats = Stats {
            holders,
            ..self.stats.clone()
        };
        for start in unfinished {
            let oldest = stats.oldest_started_at.get_or_insert(start.admitted_at);
            *oldest = start.admitted_at.min(*oldest);
            stats.unfinished += 1;
            stats.waiting_for_room += u64::from(start.refused_at.is_some());
        }

        self.snapshot.publish(stats);
        self.due = None;
    }
}
