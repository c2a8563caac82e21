//! Counting what one worker does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use stonework_client::disk::{Counters, Error, Reply, Request};
use stonework_control::Flow;
use stonework_observe::Board;

const POST_EVERY: Duration = Duration::from_millis(25);

/// A request's kind is its index here.
pub(crate) const KINDS: [&str; 4] = ["read", "write", "trim", "status"];

/// What is kept of a request until it ends.
pub(crate) struct Stamp {
    kind: u8,
    bytes: u32,
    pub started_at: Instant,
}

impl Stamp {
    pub fn new(request: &Request, now: Instant) -> Self {
        let kind = match request {
            Request::Read { .. } => 0,
            Request::Write { .. } => 1,
            Request::Trim { .. } => 2,
            Request::Status { .. } => 3,
        };
        Self { kind, bytes: request.data_bytes() as u32, started_at: now }
    }
}

/// One worker's counts.
#[derive(Clone, Default)]
pub(crate) struct Figures {
    pub flows: [Flow; KINDS.len()],
    pub failures: BTreeMap<&'static str, u64>,
    pub calls: Counters,
    pub unfinished: u64,
    pub oldest_started_at: Option<Instant>,
}

/// One worker's own. It uses the time of the worker's turn, and reads no clock.
pub(crate) struct Meter {
    figures: Figures,
    board: Board<Figures>,
    /// When to post, if there has been a turn since the last time.
    due: Option<Instant>,
}

impl Meter {
    pub fn new(board: Board<Figures>) -> Self {
        Self { figures: Figures::default(), board, due: None }
    }

    pub fn record(&mut self, stamp: &Stamp, result: &Result<Reply, Error>, now: Instant) {
        let Err(error) = result else {
            let flow = &mut self.figures.flows[usize::from(stamp.kind)];
            flow.bytes += u64::from(stamp.bytes);
            return flow.durations.record(now.saturating_duration_since(stamp.started_at));
        };
        let reason = match error {
            Error::Full => "full",
            Error::Refused => "refused",
            Error::Closed | Error::Deposed => "detached",
            _ => "invalid",
        };
        *self.figures.failures.entry(reason).or_default() += 1;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.due
    }

    /// Ends a turn. Returns whether it is time to [`post`](Self::post).
    pub fn is_due(&mut self, now: Instant) -> bool {
        *self.due.get_or_insert(now + POST_EVERY) <= now
    }

    pub fn post<'a>(&mut self, calls: Counters, unfinished: impl Iterator<Item = &'a Stamp>) {
        let mut figures = Figures { calls, ..self.figures.clone() };
        let counted = unfinished.inspect(|_| figures.unfinished += 1);
        figures.oldest_started_at = counted.map(|stamp| stamp.started_at).min();
        self.board.post(figures);
        self.due = None;
    }
}
