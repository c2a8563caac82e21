//! The admin's limits on a volume's requests and bytes a second.
//!
//! A guest cannot be told to try again, so no request is refused. The requests that would pass a
//! limit wait, and start in order.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use stonework_map::Limits;
use stonework_task::{Time, TokenBucket};
use stonework_volume::Request;

/// How far a volume that has been idle may run ahead of its limits, so that a guest's bursts are
/// not spread out.
const BURST: Duration = Duration::from_millis(100);

/// One volume's requests that have yet to pay, each with its caller's tag.
pub(crate) struct RateLimiter<T> {
    limits: Limits,
    requests: TokenBucket,
    bytes: TokenBucket,
    waiting: VecDeque<(T, Request)>,
}

impl<T> RateLimiter<T> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            requests: TokenBucket::new(BURST),
            bytes: TokenBucket::new(BURST),
            waiting: VecDeque::new(),
        }
    }

    /// What was owed under other limits is forgiven.
    pub fn set_limits(&mut self, limits: Limits) {
        if limits != self.limits {
            *self = Self {
                waiting: std::mem::take(&mut self.waiting),
                ..Self::new(limits)
            };
        }
    }

    pub fn push(&mut self, tag: T, request: Request) {
        self.waiting.push_back((tag, request));
    }

    /// The next request, if its time has come. A request is paid for after its start, so even one
    /// that is larger than a burst can start.
    pub fn poll(&mut self, now: Time) -> Option<(T, Request)> {
        if self.poll_timeout()? > now {
            return None;
        }
        let (tag, request) = self.waiting.pop_front()?;
        let bytes = request.data_bytes();
        self.requests.charge(time_for(1, self.limits.iops), now);
        (self.bytes).charge(time_for(bytes, self.limits.bytes_per_second), now);
        Some((tag, request))
    }

    /// When the next request may start, if there is one.
    pub fn poll_timeout(&self) -> Option<Time> {
        let ready_at = self.requests.ready_at().max(self.bytes.ready_at());
        (!self.waiting.is_empty()).then_some(ready_at)
    }

    pub fn waiting(&self) -> impl Iterator<Item = &T> {
        self.waiting.iter().map(|(tag, _)| tag)
    }

    /// Abandons the requests that wait.
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        self.waiting.drain(..).map(|(tag, _)| tag)
    }
}

fn time_for(amount: u64, per_second: Option<NonZeroU64>) -> Duration {
    let nanoseconds = per_second.map_or(0, |rate| {
        u128::from(amount) * 1_000_000_000 / u128::from(rate.get())
    });
    Duration::from_nanos(nanoseconds.try_into().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many requests start in the ten seconds from `from`, if each comes as soon as the last
    /// has started.
    fn count(limiter: &mut RateLimiter<u64>, length: u64, from: u64) -> usize {
        let (mut now, mut started) = (Duration::from_secs(from), 0);
        loop {
            limiter.push(0, Request::Read { offset: 0, length });
            now = now.max(limiter.poll_timeout().unwrap());
            if now >= Duration::from_secs(from + 10) {
                assert!(limiter.poll(now - Duration::from_nanos(1)).is_none());
                assert_eq!(limiter.drain().count(), 1);
                return started;
            }
            assert!(limiter.poll(now).is_some());
            started += 1;
        }
    }

    #[test]
    fn the_tighter_limit_holds_and_idle_time_is_worth_one_burst() {
        let mut limiter = RateLimiter::new(Limits {
            iops: NonZeroU64::new(1000),
            bytes_per_second: NonZeroU64::new(10_000_000),
        });
        assert_eq!(count(&mut limiter, 4096, 100), 10_100);
        assert_eq!(count(&mut limiter, 100_000, 1000), 1010);
        assert_eq!(count(&mut limiter, 1 << 30, 2000), 1);

        let (offset, length) = (0, 1 << 30);
        limiter.push(7, Request::Read { offset, length });
        assert!(limiter.poll(Duration::from_secs(2001)).is_none());
        limiter.set_limits(Limits::default());
        assert_eq!(limiter.poll(Duration::from_secs(2001)).unwrap().0, 7);
    }
}
