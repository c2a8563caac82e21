//! How much a guest writes in a burst.

use std::time::Duration;

use stonework_task::Time;

/// About the time from the start of a burst until the cleaner keeps up with it, with some to spare.
const BURST: Duration = Duration::from_millis(200);

/// The time over which the guest's usual rate is taken.
const USUAL: Duration = Duration::from_secs(5);

/// A burst counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// The most blocks that a guest has lately written within a [`BURST`].
///
/// Room that is kept free cannot hold garbage, which makes each copy gain less. So a volume keeps only as
/// much as its own guest has shown a need for.
#[derive(Default)]
pub struct Appetite {
    noted_at: Time,
    recent_blocks: f64,
    peak_blocks: f64,
    usual_blocks: f64,
}

impl Appetite {
    pub fn note(&mut self, now: Time, blocks: u64) {
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        self.recent_blocks *= (-elapsed.div_duration_f64(BURST)).exp();
        self.recent_blocks += blocks as f64;
        self.usual_blocks *= (-elapsed.div_duration_f64(USUAL)).exp();
        self.usual_blocks += blocks as f64;
        self.peak_blocks *= (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        self.peak_blocks = self.peak_blocks.max(self.recent_blocks);
    }

    /// As of the last write, so that nothing becomes due while the guest is idle.
    pub fn blocks(&self) -> u64 {
        self.peak_blocks as u64
    }

    /// How far a second of the guest's bursts gets ahead of a cleaner that gains so many blocks in it. A guest that
    /// stays fast must be kept up with in any case, and free room would only make that harder.
    pub fn lead_blocks(&self, gained_blocks: u64) -> u64 {
        let usual_rate = self.usual_blocks / USUAL.as_secs_f64();
        let burst_rate = self.peak_blocks / BURST.as_secs_f64();
        (burst_rate - (2.0 * usual_rate).max(gained_blocks as f64)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_remembered_for_a_while() {
        let (mut appetite, mut now) = (Appetite::default(), Time::ZERO);
        let mut write = |blocks, seconds| {
            for _ in 0..seconds * 100 {
                now += Duration::from_millis(10);
                appetite.note(now, blocks);
            }
            appetite.blocks()
        };
        assert!((20..=21).contains(&write(1, 5)));
        assert!((2000..2100).contains(&write(100, 1)));
        assert!((1000..1050).contains(&write(1, 30)));
        assert!((20..=21).contains(&write(1, 300)));
    }

    #[test]
    fn only_a_fast_and_uneven_guest_gets_ahead_of_the_cleaner() {
        let (mut appetite, mut now) = (Appetite::default(), Time::ZERO);
        let mut write = |blocks, seconds| {
            for _ in 0..seconds * 100 {
                now += Duration::from_millis(10);
                appetite.note(now, blocks);
            }
            appetite.lead_blocks(4000)
        };
        assert_eq!(write(30, 1), 0);
        assert!((5000..6500).contains(&write(100, 1)));
        assert!((4500..6000).contains(&write(1, 3)));
        assert_eq!(write(100, 5), 0);
    }
}
