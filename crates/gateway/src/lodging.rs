//! When one worker's connections go to stay with another, and when they come home.
//!
//! Each turn of a worker costs a frame and a wake-up at every server that it writes to, however little the frame holds.
//! So two workers with time to spare are dearer than one. But a worker that has no time to spare makes its guests wait.
//! Connections therefore lodge with another worker while that has room, and are sent home as soon as it has none.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A worker judges its load over this time.
const PERIOD: Duration = Duration::from_millis(20);
/// A shorter wait found its events ready.
const SHORTEST_SLEEP: Duration = Duration::from_micros(60);
/// A host that has not slept for this long is falling behind.
const LONGEST_STRETCH: Duration = Duration::from_millis(3);
/// The most that two workers' shares of time may add up to. Together they need about a quarter less.
const MOST_BUSY_PERCENT: u32 = 90;
/// Requests that take this long on average wait for disks, and hardly notice another's turn. Cached reads would.
const PATIENT: Duration = Duration::from_millis(1);
/// Guests that keep this many requests in progress take all that they can get.
const DEEP_REQUESTS: usize = 16;

/// How busy a worker was in its last period, if that had only patient guests and it is staying at home.
#[derive(Default)]
pub(crate) struct Vacancy(Mutex<Option<(Instant, u32)>>);

impl Vacancy {
    fn set(&self, now: Instant, busy_percent: Option<u32>) {
        if let Ok(mut posted) = self.0.lock() {
            *posted = busy_percent.map(|percent| (now, percent));
        }
    }

    /// A worker that has gone to sleep has no frames to share.
    fn busy_percent(&self, now: Instant) -> Option<u32> {
        let posted = (*self.0.lock().ok()?)?;
        (now.saturating_duration_since(posted.0) < 2 * PERIOD).then_some(posted.1)
    }
}

/// One worker's own.
pub(crate) struct Lodging {
    /// Where its connections go as each is next used.
    host: Option<usize>,
    period: Period,
    awake_since: Instant,
}

struct Period {
    began: Instant,
    slept: Duration,
    requests: u32,
    large_requests: u32,
    request_time: Duration,
    /// It was behind, or connections came or went, so the figures say little of the next period.
    is_unsteady: bool,
}

impl Period {
    fn new(began: Instant) -> Self {
        let (slept, requests, large_requests, request_time, is_unsteady) = Default::default();
        Self { began, slept, requests, large_requests, request_time, is_unsteady }
    }

    /// Whether the guests would be the slower for sharing a worker.
    fn is_hurried(&self, span: Duration, connections: usize) -> bool {
        let is_deep = self.request_time.div_duration_f32(span) > (DEEP_REQUESTS * connections) as f32;
        is_deep || self.request_time < PATIENT * self.requests || 2 * self.large_requests > self.requests
    }
}

impl Lodging {
    pub fn new(now: Instant) -> Self {
        Self { host: None, period: Period::new(now), awake_since: now }
    }

    pub fn host(&self) -> Option<usize> {
        self.host
    }

    pub fn note_sleep(&mut self, slept: Duration, now: Instant) {
        if slept >= SHORTEST_SLEEP {
            self.period.slept += slept;
            self.awake_since = now;
        }
    }

    pub fn note_request(&mut self, took: Duration, is_large: bool) {
        self.period.large_requests += u32::from(is_large);
        self.period.requests += 1;
        self.period.request_time += took;
    }

    /// A connection has come to stay, or has been sent home. Either way, no more leave.
    pub fn note_arrival(&mut self, own: &Vacancy, now: Instant) {
        (self.host, self.period) = (None, Period::new(now));
        own.set(now, None);
    }

    /// Ends a turn, and says whether its lodgers must go. It looks for a host among `earlier` workers only, so that no
    /// two change places.
    pub fn review<'a>(
        &mut self,
        own: &Vacancy,
        earlier: impl Iterator<Item = &'a Vacancy>,
        connections: usize,
        now: Instant,
    ) -> bool {
        let is_behind = now.saturating_duration_since(self.awake_since) >= LONGEST_STRETCH;
        if is_behind && !std::mem::replace(&mut self.period.is_unsteady, true) {
            own.set(now, None);
        }
        let span = now.saturating_duration_since(self.period.began);
        if span < PERIOD {
            return is_behind;
        }
        let period = std::mem::replace(&mut self.period, Period::new(now));
        let is_hurried = period.is_hurried(span, connections);
        let busy_percent = (100.0 * span.saturating_sub(period.slept).div_duration_f32(span)) as u32;
        let offer = (period.requests > 0 && !is_hurried && !period.is_unsteady).then_some(busy_percent);
        let fits = |(index, vacancy): (usize, &Vacancy)| {
            Some((vacancy.busy_percent(now)? + offer?, index)).filter(|&(sum, _)| sum <= MOST_BUSY_PERCENT)
        };
        self.host = earlier.enumerate().filter_map(fits).max().map(|(_, index)| index);
        self.period.is_unsteady = self.host.is_some();
        own.set(now, offer.filter(|_| self.host.is_none()));
        is_behind || is_hurried || self.host.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Two workers with a connection each. The second may lodge with the first.
    struct Pair {
        now: Instant,
        vacancies: [Vacancy; 2],
        workers: [Lodging; 2],
    }

    /// In each millisecond: the share that a worker is busy, the requests that end, and how long they took.
    type Load = (u32, u32, Duration);
    const WRITES: Load = (30, 1, Duration::from_millis(2));

    impl Pair {
        fn after(loads: [Load; 2]) -> Self {
            let now = Instant::now();
            let mut pair = Self { now, vacancies: Default::default(), workers: [Lodging::new(now), Lodging::new(now)] };
            pair.run(PERIOD, loads);
            pair
        }

        /// Says whether the first sends its lodgers home.
        fn run(&mut self, time: Duration, loads: [Load; 2]) -> bool {
            let mut sends_home = false;
            for _ in 0..time.as_millis() {
                self.now += MS;
                for (index, (busy_percent, requests, took)) in loads.into_iter().enumerate() {
                    let (worker, earlier) = (&mut self.workers[index], self.vacancies[..index].iter());
                    worker.note_sleep(MS * (100 - busy_percent) / 100, self.now);
                    (0..requests).for_each(|_| worker.note_request(took, false));
                    sends_home |= worker.review(&self.vacancies[index], earlier, 1, self.now) && index == 0;
                }
            }
            sends_home
        }

        fn lodges(&self) -> bool {
            self.workers[1].host() == Some(0)
        }
    }

    #[test]
    fn only_patient_guests_share_a_worker_and_only_if_they_fit() {
        assert!(Pair::after([WRITES; 2]).lodges());
        let (busy, cached_reads, deep_queue, idle) = ((70, 1, 2 * MS), (30, 5, MS / 5), (30, 16, 2 * MS), (0, 0, MS));
        for other in [busy, cached_reads, deep_queue, idle] {
            assert!(!Pair::after([WRITES, other]).lodges() && !Pair::after([other, WRITES]).lodges(), "{other:?}");
        }
    }

    #[test]
    fn lodgers_go_home_when_their_host_falls_behind_or_is_hurried() {
        let mut pair = Pair::after([WRITES; 2]);
        assert!(!pair.run(5 * PERIOD, [(80, 2, 2 * MS), WRITES]));
        assert!(pair.run(LONGEST_STRETCH, [(100, 2, 2 * MS), WRITES]));
        pair.run(PERIOD - LONGEST_STRETCH, [WRITES; 2]);
        assert!(!pair.lodges(), "it takes no others at once");
        assert!(pair.run(PERIOD, [(30, 5, MS / 5), WRITES]));
    }
}
