//! A rate limiter, for a volume's limits, for rebuilding, for a server's changes of address, and
//! for log lines.
//!
//! The bucket counts time in place of tokens. Work that may happen 100 times a second costs 10 ms,
//! and the bucket remembers only the moment at which all the work so far will have been paid for.
//! So the bucket needs no refilling, and its rate can change between any two calls.

use std::time::Duration;

use crate::Time;

/// Limits the rate of some work, and lets an idle user catch up by one burst.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    /// How far the work may run ahead of its rate.
    burst: Duration,
    /// When the work so far would have ended, at exactly the rate.
    paid_until: Time,
}

impl TokenBucket {
    /// A full bucket.
    pub const fn new(burst: Duration) -> Self {
        Self {
            burst,
            paid_until: Time::ZERO,
        }
    }

    /// The earliest time at which more work may start.
    pub fn ready_at(&self) -> Time {
        self.paid_until.saturating_sub(self.burst)
    }

    /// Pays for work that starts at `now`. The bucket may go into debt, so work of any size can
    /// start once it is ready.
    pub fn charge(&mut self, cost: Duration, now: Time) {
        self.paid_until = self.paid_until.max(now).saturating_add(cost);
    }

    /// Pays for work that starts at `now`, unless the bucket would go into debt. Returns whether
    /// the work may start.
    pub fn try_charge(&mut self, cost: Duration, now: Time) -> bool {
        let mut charged = *self;
        charged.charge(cost, now);

        let is_affordable = charged.ready_at() <= now;
        if is_affordable {
            *self = charged;
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn any_idle_time_is_worth_one_burst_and_refused_work_costs_nothing() {
        let mut bucket = TokenBucket::new(3 * SECOND);
        let mut passes_at = |now| {
            (0..10)
                .filter(|_| bucket.try_charge(SECOND, now * SECOND))
                .count()
        };

        assert_eq!([0, 0, 1, 3, 1000].map(&mut passes_at), [3, 0, 1, 2, 3]);
    }

    #[test]
    fn work_larger_than_the_burst_is_paid_for_afterwards() {
        let mut bucket = TokenBucket::new(SECOND);
        bucket.charge(10 * SECOND, 100 * SECOND);
        assert_eq!(bucket.ready_at(), 109 * SECOND);

        bucket.charge(Duration::MAX, 109 * SECOND);
        assert_eq!(bucket.ready_at(), Duration::MAX - SECOND);
    }
}
