//! A histogram of durations.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// The buckets of a histogram: four for each doubling up to 33 s, and one for all beyond.
const BUCKETS: usize = 97;

/// A histogram of durations, accurate to an eighth. Its counts may be a liar's, so its arithmetic
/// saturates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Histogram {
    counts: [u64; BUCKETS],
    sum_us: u64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self {
            counts: [0; BUCKETS],
            sum_us: 0,
        }
    }
}

fn bucket_of(us: u64) -> usize {
    let Some(shift) = us.checked_ilog2().and_then(|bits| bits.checked_sub(2)) else {
        return us as usize;
    };
    (4 * shift as usize + (us >> shift) as usize).min(BUCKETS - 1)
}

fn start_us(bucket: usize) -> u64 {
    if bucket < 4 {
        bucket as u64
    } else {
        (4 + bucket as u64 % 4) << (bucket / 4 - 1)
    }
}

impl Histogram {
    /// Counts one request that took this long.
    #[inline]
    pub fn record(&mut self, duration: Duration) {
        let us = duration.as_micros() as u64;
        self.counts[bucket_of(us)] += 1;
        self.sum_us = self.sum_us.wrapping_add(us);
    }

    /// The number of durations.
    pub fn count(&self) -> u64 {
        self.counts.iter().copied().fold(0, u64::saturating_add)
    }

    /// The sum of the durations.
    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// The duration that `permille` thousandths of the requests stayed within, or `None` if there
    /// are no requests.
    pub fn quantile(&self, permille: u16) -> Option<Duration> {
        let mut rank = self.count() as f64 * f64::from(permille) / 1000.0;
        for (bucket, count) in self.counts.iter().map(|&count| count as f64).enumerate() {
            if count > 0.0 && rank <= count {
                let start = start_us(bucket);
                let end = start_us(bucket + 1);
                return Some(Duration::from_micros(
                    start + ((end - start) as f64 * rank / count) as u64,
                ));
            }
            rank -= count;
        }
        None
    }

    /// For each power of two from 16 µs on, how many are below it.
    pub fn doublings(&self) -> impl Iterator<Item = (Duration, u64)> {
        (bucket_of(16)..BUCKETS).step_by(4).map(|bucket| {
            (
                Duration::from_micros(start_us(bucket)),
                self.counts[..bucket]
                    .iter()
                    .copied()
                    .fold(0, u64::saturating_add),
            )
        })
    }

    /// Combines each count with that of `other`.
    pub fn combine(&mut self, other: &Self, operation: impl Fn(u64, u64) -> u64) {
        self.counts
            .iter_mut()
            .zip(other.counts)
            .for_each(|(own, other)| *own = operation(*own, other));
        self.sum_us = operation(self.sum_us, other.sum_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_duration_falls_in_its_bucket_and_quantiles_are_close() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.quantile(500), None);
        for us in 0..100_000 {
            assert!((start_us(bucket_of(us))..start_us(bucket_of(us) + 1)).contains(&us));
            histogram.record(Duration::from_micros(us));
        }
        assert!(
            histogram
                .quantile(500)
                .unwrap()
                .as_micros()
                .abs_diff(50_000)
                < 100
        );
        assert!(
            histogram
                .quantile(990)
                .unwrap()
                .as_micros()
                .abs_diff(99_000)
                < 99_000 / 8
        );
        assert_eq!(
            histogram.doublings().nth(6),
            Some((Duration::from_micros(1024), 1024))
        );
        histogram.record(Duration::from_secs(1 << 30));
        assert_eq!(
            (histogram.doublings().last().unwrap().1, histogram.count()),
            (100_000, 100_001)
        );
    }
}
