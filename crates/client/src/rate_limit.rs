//! The admin's limits on a volume's requests and bytes a second.
//!
//! A guest cannot be told to try again, so no request is refused. The requests that would pass a limit wait, and
//! start in order. But a read does not wait behind a write that only the limits on writes hold back, nor the reverse.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::Duration;

use stonework_map::{Burst, Limits};
use stonework_task::{Time, TokenBucket};
use stonework_volume::Request;

/// How far a volume that has been idle may run ahead of any rate, so that a guest's batches are not spread out.
const SLACK: Duration = Duration::from_millis(100);

/// One rate, and the higher one of its bursts.
struct Meter {
    per_second: Option<NonZeroU64>,
    factor: u32,
    lasting: TokenBucket,
    peak: TokenBucket,
}

impl Meter {
    fn new(per_second: Option<NonZeroU64>, burst: Option<Burst>) -> Self {
        let burst = burst.filter(|it| it.is_valid());
        let Burst { factor, seconds } = burst.unwrap_or(Burst {
            factor: 1,
            seconds: 0,
        });
        let credit = Duration::from_secs(seconds.into()) * (factor - 1);
        Self {
            per_second,
            factor,
            lasting: TokenBucket::new(SLACK + credit),
            peak: TokenBucket::new(SLACK),
        }
    }

    fn ready_at(&self) -> Time {
        self.lasting.ready_at().max(self.peak.ready_at())
    }

    fn charge(&mut self, amount: u64, now: Time) {
        if self.per_second.is_some() {
            let cost = time_for(amount, self.per_second);
            self.lasting.charge(cost, now);
            self.peak.charge(cost / self.factor, now);
        }
    }
}

/// A meter of requests, and one of bytes.
struct Meters([Meter; 2]);

impl Meters {
    fn ready_at(&self) -> Time {
        self.0[0].ready_at().max(self.0[1].ready_at())
    }

    fn charge(&mut self, request: &Request, now: Time) {
        self.0[0].charge(1, now);
        self.0[1].charge(request.data_bytes(), now);
    }
}

struct Waiting<T> {
    /// Counts the volume's requests.
    number: u64,
    since: Time,
    tag: T,
    request: Request,
}

/// One volume's requests that have yet to pay, each with its caller's tag.
pub(crate) struct RateLimiter<T> {
    limits: Limits,
    of_all: Meters,
    /// For reads, and for changes.
    of_kind: [Meters; 2],
    waiting: [VecDeque<Waiting<T>>; 2],
    last_number: u64,
}

impl<T> RateLimiter<T> {
    pub fn new(limits: Limits) -> Self {
        let meters = |rates: [_; 2]| Meters(rates.map(|it| Meter::new(it, limits.burst)));
        Self {
            limits,
            of_all: meters([limits.iops, limits.bytes_per_second]),
            of_kind: [
                meters([limits.read_iops, limits.read_bytes_per_second]),
                meters([limits.write_iops, limits.write_bytes_per_second]),
            ],
            waiting: Default::default(),
            last_number: 0,
        }
    }

    /// What was owed under other limits is forgiven.
    pub fn set_limits(&mut self, limits: Limits) {
        if limits != self.limits {
            *self = Self {
                waiting: std::mem::take(&mut self.waiting),
                last_number: self.last_number,
                ..Self::new(limits)
            };
        }
    }

    pub fn push(&mut self, tag: T, request: Request, now: Time) {
        self.last_number += 1;
        self.waiting[usize::from(request.is_change())].push_back(Waiting {
            number: self.last_number,
            since: now,
            tag,
            request,
        });
    }

    /// The next request and how long it has waited, if its time has come. A request is paid for after its start, so
    /// even one that is larger than a burst can start.
    pub fn poll(&mut self, now: Time) -> Option<(T, Request, Duration)> {
        let ready = self.heads().filter(|&(_, _, at)| at <= now);
        let (kind, ..) = ready.min_by_key(|&(_, number, _)| number)?;
        let next = self.waiting[kind].pop_front()?;
        self.of_all.charge(&next.request, now);
        self.of_kind[kind].charge(&next.request, now);
        Some((next.tag, next.request, now.saturating_sub(next.since)))
    }

    /// When the next request may start, if there is one.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.heads().map(|(_, _, at)| at).min()
    }

    /// The first request of each kind: the kind, its number, and when it may start.
    fn heads(&self) -> impl Iterator<Item = (usize, u64, Time)> {
        (0..2).filter_map(|kind| {
            let number = self.waiting[kind].front()?.number;
            Some((
                kind,
                number,
                self.of_all.ready_at().max(self.of_kind[kind].ready_at()),
            ))
        })
    }

    pub fn waiting(&self) -> impl Iterator<Item = &T> {
        self.waiting.iter().flatten().map(|it| &it.tag)
    }

    /// Abandons the requests that wait.
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        (self.waiting.iter_mut())
            .flat_map(|it| it.drain(..))
            .map(|it| it.tag)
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
            limiter.push(0, Request::Read { offset: 0, length }, now);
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
            ..Limits::default()
        });
        assert_eq!(count(&mut limiter, 4096, 100), 10_100);
        assert_eq!(count(&mut limiter, 100_000, 1000), 1010);
        assert_eq!(count(&mut limiter, 1 << 30, 2000), 1);

        let (offset, length) = (0, 1 << 30);
        limiter.push(7, Request::Read { offset, length }, Duration::ZERO);
        assert!(limiter.poll(Duration::from_secs(2001)).is_none());
        limiter.set_limits(Limits::default());
        assert_eq!(limiter.poll(Duration::from_secs(2001)).unwrap().0, 7);
    }

    #[test]
    fn a_burst_keeps_to_its_factor_and_its_length_and_is_earned_back() {
        let mut limiter = RateLimiter::new(Limits {
            read_iops: NonZeroU64::new(100),
            burst: Some(Burst {
                factor: 4,
                seconds: 15,
            }),
            ..Limits::default()
        });
        let counts = [100, 110, 120, 140, 1000].map(|from| count(&mut limiter, 1, from));
        for (count, expected) in counts.into_iter().zip([4000, 2500, 1000, 2000, 4000]) {
            assert!(count.abs_diff(expected) <= 50, "{counts:?}");
        }
    }

    #[test]
    fn reads_pass_writes_only_where_the_limit_is_on_writes() {
        let (one, now) = (NonZeroU64::new(1), Duration::from_secs(100));
        let order = |limits| {
            let mut limiter = RateLimiter::new(limits);
            for tag in 0..4 {
                let (offset, length) = (0, 4096);
                let request = match tag < 2 {
                    true => Request::Trim { offset, length },
                    false => Request::Read { offset, length },
                };
                limiter.push(tag, request, now);
            }
            let mut next = || limiter.poll(limiter.poll_timeout()?.max(now));
            [(); 4].map(|()| next().map(|it| (it.0, it.2.as_millis())).unwrap())
        };
        let none = Limits::default();
        assert_eq!(
            order(Limits {
                write_iops: one,
                ..none
            }),
            [(0, 0), (2, 0), (3, 0), (1, 900)]
        );
        assert_eq!(
            order(Limits { iops: one, ..none }),
            [(0, 0), (1, 900), (2, 1900), (3, 2900)]
        );
    }
}
