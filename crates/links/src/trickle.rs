//! The little bulk traffic that a server's urgent link carries too.
//!
//! Most of a fleet's hosts send a server only the small pack and the votes of a commit now and then. A second link
//! for those would double the handshakes, just when a power cut or a dead rack has every volume commit. So each
//! server's first few bytes in a second take the urgent link, where they delay nothing by much.

use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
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
    /// A reminder must follow its request on the same link.
    taken: FxHashSet<u64>,
}

impl Trickle {
    /// Whether a new request of the bulk lane takes the urgent one.
    pub(crate) fn takes(&mut self, server: ServerId, request: &Request) -> bool {
        let has_large_response = matches!(request.body, Body::Get { .. } | Body::GetPart { .. });
        let spent_bytes = self.spent_bytes.entry(server).or_default();
        *spent_bytes += request.payload.len() + OVERHEAD_BYTES;
        let fits = *spent_bytes <= MAX_PERIOD_BYTES && !has_large_response;
        fits && self.taken.insert(request.id)
    }

    pub(crate) fn has_taken(&self, id: u64) -> bool {
        self.taken.contains(&id)
    }

    /// Begins the next period, if that is due.
    pub(crate) fn advance(&mut self, is_awaited: impl Fn(u64) -> bool, now: Instant) {
        if self.period_end.is_none_or(|end| end <= now) {
            self.period_end = Some(now + PERIOD);
            self.spent_bytes.clear();
            self.taken.retain(|&id| is_awaited(id));
        }
    }
}
