//! Spreading the guest's writes over a cleaning.

use std::time::Duration;

use stonework_task::Time;

/// The share of its blocks that a guest may write at once, if it has outrun the cleaner and if it has not.
const MIN_BURST: f64 = 0.125;
const MAX_BURST: f64 = 0.625;
/// The share that is kept back.
const KEPT: f64 = 0.25;

/// Space comes back only when a commit lands. A guest that took its share at full speed would then
/// stand still until that moment, so its writes are spread over the time that the commit should take.
/// The last of them are spread over as long again, in case the commit is late.
pub struct Pace {
    began: Time,
    expected: Duration,
    blocks: u64,
    burst: f64,
}

impl Pace {
    /// For a commit during which the guest may write so many blocks. `level` falls from 1 to 0 as the
    /// guest outruns the cleaner.
    pub fn new(began: Time, expected: Duration, blocks: u64, level: f64) -> Self {
        Self {
            began,
            expected,
            blocks,
            burst: (MAX_BURST * level.powi(3)).max(MIN_BURST),
        }
    }

    /// When a guest that has written so many blocks may write more.
    pub fn due(&self, written_blocks: u64) -> Time {
        let used = written_blocks as f64 / self.blocks.max(1) as f64;
        let steady = (used - self.burst) / (1.0 - self.burst - KEPT);
        let late = (used - (1.0 - KEPT)) / KEPT;
        let share = steady.clamp(0.0, 1.0) + late.clamp(0.0, 1.0);
        self.began + self.expected.mul_f64(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guest_never_waits_long_for_one_block_nor_for_ever() {
        let second = Duration::from_secs(1);
        let pace = Pace::new(5 * second, second, 1000, 0.5);
        assert_eq!(pace.due(100), 5 * second);
        for blocks in 0..2000 {
            assert!(pace.due(blocks + 1) - pace.due(blocks) < second / 200);
        }
        assert_eq!(
            (pace.due(750), pace.due(u64::MAX)),
            (6 * second, 7 * second)
        );
    }
}
