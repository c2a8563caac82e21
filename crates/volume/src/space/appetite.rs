//! How much a guest writes in a burst.

use std::time::Duration;

use stonework_task::Time;

/// About the time from the start of a burst until the cleaner keeps up with it, with some to spare.
const BURST: Duration = Duration::from_millis(200);

/// The time of a long burst, and that over which the guest's usual rate is taken.
const SURGE: Duration = Duration::from_secs(1);
const USUAL: Duration = Duration::from_secs(5);

/// The next long burst may well be this many times the largest so far.
const SURGE_MARGIN: f64 = 2.0;

/// A burst counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(30);

/// The blocks that were written within some time, where older ones count for less.
pub struct Recent {
    memory: Duration,
    noted_at: Time,
    blocks: f64,
    /// The most that those have lately been, as of the last write.
    peak_blocks: f64,
}

impl Recent {
    pub fn within(memory: Duration) -> Self {
        Self {
            memory,
            noted_at: Time::ZERO,
            blocks: 0.0,
            peak_blocks: 0.0,
        }
    }

    pub fn note(&mut self, now: Time, blocks: u64) {
        self.blocks = self.blocks_at(now) + blocks as f64;
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        self.peak_blocks *= (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        self.peak_blocks = self.peak_blocks.max(self.blocks);
    }

    pub fn blocks_at(&self, now: Time) -> f64 {
        self.blocks * (-(now - self.noted_at).div_duration_f64(self.memory)).exp()
    }
}

/// What a guest has lately written in its bursts. All is as of its last write, so that nothing becomes due while
/// it is idle.
///
/// Room that is kept free cannot hold garbage, which makes each copy gain less. So a volume keeps only as
/// much as its own guest has shown a need for.
pub struct Appetite {
    burst: Recent,
    surge: Recent,
    usual: Recent,
}

impl Default for Appetite {
    fn default() -> Self {
        let [burst, surge, usual] = [BURST, SURGE, USUAL].map(Recent::within);
        Self {
            burst,
            surge,
            usual,
        }
    }
}

impl Appetite {
    pub fn note(&mut self, now: Time, blocks: u64) {
        for recent in [&mut self.burst, &mut self.surge, &mut self.usual] {
            recent.note(now, blocks);
        }
    }

    /// The most within a [`BURST`].
    pub fn blocks(&self) -> u64 {
        self.burst.peak_blocks as u64
    }

    /// The room that takes in a whole burst, so that the cleaner need not compete with it for the disks. A guest
    /// that stays fast must be kept up with in any case, and gets none.
    pub fn surge_blocks(&self) -> u64 {
        let usual_blocks = self.usual.blocks * SURGE.div_duration_f64(USUAL);
        (SURGE_MARGIN * (self.surge.peak_blocks - 1.5 * usual_blocks)) as u64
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
    fn only_an_uneven_guest_has_room_for_a_whole_burst() {
        let (mut appetite, mut now) = (Appetite::default(), Time::ZERO);
        let mut write = |blocks, hundredths| {
            for _ in 0..hundredths {
                now += Duration::from_millis(10);
                appetite.note(now, blocks);
            }
            appetite.surge_blocks()
        };
        assert_eq!(write(10, 1000), 0);
        write(100, 50);
        assert!((4000..6000).contains(&write(10, 500)));
        assert_eq!(write(100, 600), 0);
    }
}
