//! How hard the loop works now, and usually. In a surge the store's background work waits for it to pass.

use std::time::{Duration, Instant};

/// The spans over which the loop's share of time on requests is averaged.
const NOW: Duration = Duration::from_millis(8);
const USUALLY: Duration = Duration::from_millis(300);
/// A surge is this many times the usual share, and more than a light load.
const SURGE: f64 = 1.25;
const LEAST_SURGE_SHARE: f64 = 0.3;
/// Below this share there is little to save by gathering requests, and above that the loop has no time to spare for it.
const LEAST_STEADY_SHARE: f64 = 0.15;
const MOST_STEADY_SHARE: f64 = 0.55;
/// The longest that background work waits.
const MOST_CREDIT: Duration = Duration::from_millis(100);
/// A turn is deferred only if the credit would pay for one this long.
const LONG_TURN: Duration = Duration::from_millis(4);
/// Under surges that never let up, it waits for one part in this many of the time.
const SHARE: u32 = 4;

pub(crate) struct Pressure {
    share_now: f64,
    usual_share: f64,
    credit: Duration,
    asked_at: Instant,
    was_deferring: bool,
}

impl Pressure {
    pub(crate) fn new(now: Instant) -> Self {
        Self { share_now: 0.0, usual_share: 0.0, credit: MOST_CREDIT, asked_at: now, was_deferring: false }
    }

    /// A turn has spent so long on requests.
    pub(crate) fn note_turn(&mut self, serving: Duration) {
        self.share_now += serving.div_duration_f64(NOW);
        self.usual_share += serving.div_duration_f64(USUALLY);
    }

    /// Busy, but with time to spare.
    pub(crate) fn is_steady(&self) -> bool {
        self.usual_share > LEAST_STEADY_SHARE && self.share_now < MOST_STEADY_SHARE && !self.was_deferring
    }

    /// Whether the turn that begins now is to do no background work.
    pub(crate) fn defers(&mut self, now: Instant) -> bool {
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.asked_at, now));
        self.share_now /= 1.0 + passed.div_duration_f64(NOW);
        self.usual_share /= 1.0 + passed.div_duration_f64(USUALLY);
        let spent = if self.was_deferring { passed } else { Duration::ZERO };
        self.credit = (self.credit + passed / SHARE).saturating_sub(spent).min(MOST_CREDIT);
        let is_surge = self.share_now > LEAST_SURGE_SHARE.max(SURGE * self.usual_share);
        self.was_deferring = is_surge && self.credit > LONG_TURN;
        self.was_deferring
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of so many turns, a millisecond apart, are deferred.
    fn deferred(pressure: &mut Pressure, turns: usize, serving_us: u64) -> usize {
        let turn = |_: &usize| {
            pressure.note_turn(Duration::from_micros(serving_us));
            pressure.defers(pressure.asked_at + Duration::from_millis(1))
        };
        (0..turns).filter(turn).count()
    }

    #[test]
    fn background_work_waits_out_a_surge_but_not_a_flood() {
        let pressure = &mut Pressure::new(Instant::now());
        assert_eq!(deferred(pressure, 2000, 100), 0);
        assert!(!pressure.is_steady());
        assert_eq!(deferred(pressure, 2000, 280), 0);
        assert!(pressure.is_steady());
        assert!(deferred(pressure, 50, 700) >= 45);
        assert!(!pressure.is_steady());
        assert!(deferred(pressure, 2000, 1000) < 500);
        assert_eq!(deferred(pressure, 100, 1000), 0);
    }

    #[test]
    fn surge_after_surge_leaves_it_most_of_the_time() {
        let pressure = &mut Pressure::new(Instant::now());
        let count: usize = (0..50).map(|_| deferred(pressure, 60, 1000) + deferred(pressure, 40, 0)).sum();
        assert!((1000..1400).contains(&count), "{count}");
    }
}
