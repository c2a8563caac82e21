//! How much a guest writes in a burst.

use std::time::Duration;

use stonework_task::Time;

/// About the time from the start of a burst until the cleaner keeps up with it, with some to spare.
const BURST: Duration = Duration::from_millis(200);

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
}

impl Appetite {
    pub fn note(&mut self, now: Time, blocks: u64) {
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        self.recent_blocks *= (-elapsed.div_duration_f64(BURST)).exp();
        self.recent_blocks += blocks as f64;
        self.peak_blocks *= (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        self.peak_blocks = self.peak_blocks.max(self.recent_blocks);
    }

    /// As of the last write, so that nothing becomes due while the guest is idle.
    pub fn blocks(&self) -> u64 {
        self.peak_blocks as u64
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
}
