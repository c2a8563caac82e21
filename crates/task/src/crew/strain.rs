//! Whether a driver's thread is short of time.
//!
//! Many requests in progress may only mean that the disks are slow, and couriers would then cost CPU and gain nothing.

use std::time::Duration;

use crate::Time;

const PERIOD: Duration = Duration::from_millis(25);

/// Couriers take about half of a thread's work, so they stay until it has far less than called for them.
const BEGINS_AT: f64 = 0.8;
const ENDS_AT: f64 = 0.45;

/// A thread that reports no work, as in the simulator, counts as strained.
#[derive(Clone, Copy, Default)]
pub(super) struct Strain {
    since: Time,
    worked: Duration,
    is_at_ease: bool,
}

impl Strain {
    /// The strain after a turn that began `now`, and has taken this long.
    pub fn with(self, work: Duration, now: Time) -> Self {
        let (elapsed, worked) = (now + work - self.since.min(now), self.worked + work);
        if elapsed < PERIOD {
            return Self { worked, ..self };
        }
        let limit = if self.is_at_ease { BEGINS_AT } else { ENDS_AT };
        Self {
            since: now + work,
            worked: Duration::ZERO,
            is_at_ease: worked.div_duration_f64(elapsed) < limit,
        }
    }

    pub fn is_at_ease(self) -> bool {
        self.is_at_ease
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strain_outlasts_the_relief_that_couriers_bring() {
        let (mut strain, mut now) = (Strain::default(), Time::ZERO);
        for (busy_percent, is_at_ease) in
            [(10, true), (70, true), (95, false), (55, false), (30, true)]
        {
            for _ in 0..100 {
                strain = strain.with(Duration::from_micros(10 * busy_percent), now);
                now += Duration::from_millis(1);
            }
            assert_eq!(strain.is_at_ease(), is_at_ease, "at {busy_percent}%");
        }
    }
}
