//! Telling a link that is dead from one that is slow.
//!
//! **Problem.** A link on which no frame comes back may lead nowhere, and a new one would help. But on an
//! overloaded network a single frame takes seconds. A new link then throws away what has crossed so far, and
//! adds a handshake to the load.
//!
//! **Rule.** A link is silent once frames have been meant for it for a whole timeout, and none has come back.
//! The timeout begins anew whenever an answer is found to be arriving, or a queue of requests to be draining.
//! A peer that takes all bytes at once has no such queue, so one that swallows them is found as soon as ever.

use std::time::{Duration, Instant};

/// The kernel is asked at most so often in one timeout, and never about a link that answers promptly.
const LOOKS: u32 = 6;
/// Less than a packet between two looks is a trickle, which a new link may cure.
const MIN_MOVED_BYTES: u64 = 1 << 10;

/// A connection's bytes so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    /// Those that the peer's kernel has acknowledged, and those that it has yet to.
    pub delivered_bytes: u64,
    pub waiting_bytes: u64,
    pub received_bytes: u64,
}

impl Traffic {
    fn has_moved_since(self, earlier: Self) -> bool {
        let delivered = self.delivered_bytes.saturating_sub(earlier.delivered_bytes);
        (MIN_MOVED_BYTES..earlier.waiting_bytes).contains(&delivered)
            || self.received_bytes >= earlier.received_bytes + MIN_MOVED_BYTES
    }
}

/// A time in which frames are meant for a link, and none comes back.
pub(crate) struct Silence {
    since: Instant,
    wanted_at: Instant,
    looked_at: Instant,
    seen: Option<Traffic>,
}

impl Silence {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            since: now,
            wanted_at: now,
            looked_at: now,
            seen: None,
        }
    }

    /// Notes that another frame is meant for the link, and returns whether the link is silent.
    pub(crate) fn note_demand(
        &mut self,
        timeout: Duration,
        now: Instant,
        look: impl FnOnce() -> Option<Traffic>,
    ) -> bool {
        if now >= std::mem::replace(&mut self.wanted_at, now) + timeout {
            *self = Self::new(now);
        }
        if now >= self.looked_at + timeout / LOOKS {
            self.looked_at = now;
            let earlier = std::mem::replace(&mut self.seen, look());
            if (self.seen.zip(earlier)).is_some_and(|(seen, it)| seen.has_moved_since(it)) {
                self.since = now;
            }
        }
        now >= self.since + timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a link is found silent, if it is wanted each second and has this traffic then.
    fn silent_at(traffic: impl Fn(u64) -> [u64; 3]) -> Option<u64> {
        let start = Instant::now();
        let mut silence = Silence::new(start);
        (1..100).find(|&second| {
            let [delivered_bytes, waiting_bytes, received_bytes] = traffic(second);
            let traffic = Traffic {
                delivered_bytes,
                waiting_bytes,
                received_bytes,
            };
            let now = start + Duration::from_secs(second);
            silence.note_demand(Duration::from_secs(6), now, || Some(traffic))
        })
    }

    #[test]
    fn a_link_is_kept_for_as_long_as_a_long_frame_is_crossing_it() {
        let crossed = |second: u64| (second * 5000).min(100_000);
        let upwards = silent_at(|it| [crossed(it), 100_000 - crossed(it), 0]);
        assert_eq!(upwards, Some(19 + 6));
        assert_eq!(silent_at(|it| [100, 0, crossed(it)]), Some(20 + 6));
    }

    #[test]
    fn a_link_that_swallows_trickles_or_stands_still_is_silent_after_one_timeout() {
        assert_eq!(silent_at(|it| [it << 20, 50_000, 0]), Some(6));
        assert_eq!(silent_at(|it| [it * 100, 50_000, it * 100]), Some(6));
        assert_eq!(silent_at(|it| [4000, it * 50_000, 0]), Some(6));
    }
}
