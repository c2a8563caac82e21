//! How fast a guest has lately written.

use std::time::Duration;

use stonework_task::Time;

/// The averages are brought up to date at most this often.
const STEP: Duration = Duration::from_millis(20);

/// The times over which writes are averaged: that of a burst, that of the usual load, and that of a manager's absence.
const MEMORIES: [Duration; 3] = [
    Duration::from_millis(200),
    Duration::from_secs(10),
    Duration::from_secs(600),
];

/// A guest bursts if it writes this many times as fast as usual.
const BURST_FACTOR: f64 = 3.0;

#[derive(Default)]
pub struct Rate {
    /// The blocks that were written within each of the memories, where older ones count for less.
    sums: [f64; 3],
    summed_at: Time,
}

impl Rate {
    pub fn note(&mut self, blocks: u64, now: Time) {
        let elapsed = now.saturating_sub(self.summed_at);
        if elapsed >= STEP {
            for (sum, memory) in self.sums.iter_mut().zip(MEMORIES) {
                *sum *= (-elapsed.div_duration_f64(memory)).exp();
            }
            self.summed_at = now;
        }
        self.sums.iter_mut().for_each(|sum| *sum += blocks as f64);
    }

    /// The blocks that the guest writes in a second, if it is in a burst.
    pub fn burst_blocks(&self) -> Option<u64> {
        let [present, usual] = [0, 1].map(|at| self.sums[at] / MEMORIES[at].as_secs_f64());
        (present > BURST_FACTOR * usual).then_some(present as u64)
    }

    /// The room in which the guest outlasts ten minutes, even if it gets twice as fast. That is never more than
    /// twice what it has written, so a short burst takes little.
    pub fn ahead_blocks(&self) -> u64 {
        (2.0 * self.sums[2]) as u64
    }
}
