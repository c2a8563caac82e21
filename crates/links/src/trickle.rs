//! The little bulk traffic that a server's urgent link carries too.
//!
//! Most of a fleet's hosts send a server only the small pack and the votes of a commit now and then. A second link
//! for those would double the handshakes, just when a power cut or a dead rack has every volume commit. So each
//! server's first few bytes in a second take the urgent link, where they delay nothing by much.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use stonework_map::ServerId;
use stonework_wire::{Body, Request};

const PERIOD: Duration = Duration::from_secs(1);
const MAX_PERIOD_BYTES: usize = 128 << 10;

/// What a request and its response count for beyond the payload.
const OVERHEAD_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct Trickle {
    period_end: Option<Instant>,
    spent_bytes: FxHashMap<ServerId, usize>,
}

impl Trickle {
    /// Whether a new request of the bulk lane takes the urgent one.
    pub(crate) fn takes(&mut self, server: ServerId, request: &Request) -> bool {
        let has_large_response = matches!(request.body, Body::Get { .. } | Body::GetPart { .. });
        let spent_bytes = self.spent_bytes.entry(server).or_default();
        *spent_bytes += request.payload.len() + OVERHEAD_BYTES;
        *spent_bytes <= MAX_PERIOD_BYTES && !has_large_response
    }

    /// Begins the next period if that is due, and says whether it has.
    pub(crate) fn advance(&mut self, now: Instant) -> bool {
        let is_due = self.period_end.is_none_or(|end| end <= now);
        if is_due {
            self.period_end = Some(now + PERIOD);
            self.spent_bytes.clear();
        }
        is_due
    }
}
