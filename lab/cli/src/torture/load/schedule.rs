//! When a recorded client makes its calls, and which calls it repeats.
//!
//! The calls themselves come from the harness's [`Workload`]. Random calls that fail are not
//! repeated. A sweep must reach every block, so its calls are repeated until they succeed.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use stonework_lab_harness::nbd::{Command, Export, Request};
use stonework_lab_harness::{Profile, Workload};

const SWEEP_BYTES: u64 = 1 << 20;
/// A client that was held up makes up for at most this much time.
const CATCH_UP: Duration = Duration::from_millis(50);

/// What a client does.
#[derive(Clone, Debug)]
pub(crate) enum Plan {
    /// Makes calls of a profile on the first `span_bytes` until it is stopped, at up to `rate`
    /// calls a second.
    Random {
        profile: Profile,
        seed: u64,
        rate: u32,
        depth: usize,
        span_bytes: u64,
    },
    /// Reads or writes the first `span_bytes` once.
    Sweep { command: Command, span_bytes: u64 },
    /// Makes each of these calls once.
    Listed(Vec<Request>),
}

pub(crate) struct Schedule {
    plan: Plan,
    random: SmallRng,
    next_due: Instant,
    swept_bytes: u64,
    /// The calls that come before any other, such as those of a sweep or a list that failed.
    queued: Vec<Request>,
}

impl Schedule {
    pub(crate) fn new(plan: Plan) -> Self {
        let seed = if let Plan::Random { seed, .. } = plan {
            seed
        } else {
            0
        };
        let random = SmallRng::seed_from_u64(seed);
        Self {
            plan,
            random,
            next_due: Instant::now(),
            swept_bytes: 0,
            queued: Vec::new(),
        }
    }

    pub(crate) fn depth(&self) -> usize {
        if let Plan::Random { depth, .. } = self.plan {
            depth
        } else {
            4
        }
    }

    /// Returns the time until the next call. Calls come in bursts, so that they overlap even at a
    /// low rate.
    pub(crate) fn pause(&self) -> Duration {
        self.next_due.saturating_duration_since(Instant::now())
    }

    /// Has a random plan make these calls next.
    pub(crate) fn begin_with(&mut self, requests: Vec<Request>) {
        if matches!(self.plan, Plan::Random { .. }) {
            self.queued = requests;
        }
    }

    pub(crate) fn lost(&mut self, request: Request) {
        if !matches!(self.plan, Plan::Random { .. }) {
            self.queued.push(request);
        }
    }

    /// Returns the next call, or `None` when the plan has no more.
    pub(crate) fn next(&mut self, export: Export) -> Option<Request> {
        if let Some(request) = self.queued.pop() {
            return Some(request);
        }
        match self.plan {
            Plan::Listed(ref mut requests) => requests.pop(),
            Plan::Sweep {
                command,
                span_bytes,
            } => {
                let offset = self.swept_bytes;
                self.swept_bytes = (offset + SWEEP_BYTES)
                    .min(span_bytes)
                    .min(export.size_bytes);
                let length = (self.swept_bytes - offset) as u32;
                (length > 0).then_some(Request {
                    command,
                    offset,
                    length,
                })
            }
            Plan::Random {
                profile,
                rate,
                span_bytes,
                ..
            } => {
                if self.random.random_ratio(1, 8) {
                    let gap = Duration::from_secs(16).mul_f64(self.random.random()) / rate;
                    self.next_due = self.next_due.max(Instant::now() - CATCH_UP) + gap;
                }
                Some(
                    Workload::new(profile, export, 0..span_bytes.min(export.size_bytes))
                        .next(&mut self.random),
                )
            }
        }
    }
}
