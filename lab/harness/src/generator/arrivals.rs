//! When an open loop sends its requests.
//!
//! Real guests do not send at an even pace, and an even pace hides the queues that make the tail of
//! the latency. So the mix arrives in bursts, and all of its guests are busier now and then.
//! Changing a number here makes new results incomparable with old ones.

use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

use crate::workload::{FLUSH_SHARE, Pattern};

/// A guest sends requests in bursts, each to one volume at one instant. The bursts' lengths are
/// geometric.
const MEAN_BURST: f64 = 4.0;
/// In a surge, which takes the first tenth of each period, all guests together are twice as busy.
const SURGE_PERIOD_NS: u64 = 500_000_000;
const SURGE_NS: u64 = SURGE_PERIOD_NS / 10;
/// A bursty guest is busy for one part in this many of the time, and idle for the rest.
const BUSY_ONE_IN: f64 = 10.0;
const MEAN_BUSY_NS: f64 = 200e6;
/// A provider's guest spends this share of its time in peaks, at some multiple of its mean rate.
const PEAK_SHARE: f64 = 0.08;
const PEAK_FACTORS: Range<f64> = 5.0..10.0;
const MEAN_PEAK_NS: f64 = 300e6;

/// A time in which a provider's guest has one rate.
#[derive(Clone, Copy)]
struct Spell {
    /// The rate, as a multiple of the guest's mean.
    factor: f64,
    ends_ns: f64,
}

impl Spell {
    fn draw(is_peak: bool, begins_ns: f64, random: &mut SmallRng) -> Self {
        let (factor, mean_ns) = if is_peak {
            (random.random_range(PEAK_FACTORS), MEAN_PEAK_NS)
        } else {
            let in_peaks = PEAK_SHARE * PEAK_FACTORS.start.midpoint(PEAK_FACTORS.end);
            let calm_share = 1.0 - PEAK_SHARE;
            (
                (1.0 - in_peaks) / calm_share,
                MEAN_PEAK_NS * calm_share / PEAK_SHARE,
            )
        };
        let ends_ns = begins_ns + mean_ns * random.sample::<f64, _>(Exp1);
        Self { factor, ends_ns }
    }

    fn next(self, random: &mut SmallRng) -> Self {
        Self::draw(self.factor < 1.0, self.ends_ns, random)
    }
}

/// The times at which an open loop means to send, whatever the server does. Flushes come on top of
/// the rate.
pub(crate) struct Arrivals {
    pattern: Pattern,
    mean_gap_ns: f64,
    /// When the next request would be due if there were no surges.
    even_ns: f64,
    /// Only a provider's guest has spells.
    spell: Option<Spell>,
}

impl Arrivals {
    pub(crate) fn new(pattern: Pattern, rate: f64, random: &mut SmallRng) -> Self {
        let ios_at_once = if pattern.is_mix() {
            MEAN_BURST * (1.0 - FLUSH_SHARE)
        } else {
            1.0
        };
        let mut arrivals = Self {
            pattern,
            mean_gap_ns: 1e9 * ios_at_once / rate,
            even_ns: 0.0,
            spell: (pattern == Pattern::Provider)
                .then(|| Spell::draw(random.random_bool(PEAK_SHARE), 0.0, random)),
        };

        // Guests that all began busy would make one common burst.
        if pattern == Pattern::Bursty && !random.random_bool(1.0 / BUSY_ONE_IN) {
            arrivals.even_ns += idle_ns(random);
        }
        arrivals.wait(random);
        arrivals
    }

    /// Returns when the next request is due, counted from the start.
    pub(crate) fn due_ns(&self) -> u64 {
        if !matches!(self.pattern, Pattern::Mix | Pattern::Unaligned) {
            return self.even_ns as u64;
        }
        let period = SURGE_PERIOD_NS as f64;
        let surge = SURGE_NS as f64;
        let within = self.even_ns % period;
        let work = within * (period + surge) / period;
        (self.even_ns - within
            + if work < 2.0 * surge {
                work / 2.0
            } else {
                work - surge
            }) as u64
    }

    /// Moves on by one request, and tells whether that one begins a new burst.
    pub(crate) fn advance(&mut self, random: &mut SmallRng) -> bool {
        let ends = !self.pattern.is_mix() || random.random_bool(1.0 / MEAN_BURST);
        if ends {
            self.wait(random);
        }
        ends
    }

    fn wait(&mut self, random: &mut SmallRng) {
        let mut gap_ns = self.mean_gap_ns * random.sample::<f64, _>(Exp1);
        if let Some(spell) = &mut self.spell {
            while self.even_ns + gap_ns / spell.factor > spell.ends_ns {
                gap_ns -= (spell.ends_ns - self.even_ns) * spell.factor;
                self.even_ns = spell.ends_ns;
                *spell = spell.next(random);
            }
            gap_ns /= spell.factor;
        }
        if self.pattern != Pattern::Bursty {
            self.even_ns += gap_ns;
            return;
        }

        // The gap passes only while the guest is busy, and any number of busy spells may end within
        // it.
        let mut left_ns = gap_ns / BUSY_ONE_IN;
        self.even_ns += left_ns;
        loop {
            left_ns -= MEAN_BUSY_NS * random.sample::<f64, _>(Exp1);
            if left_ns < 0.0 {
                return;
            }
            self.even_ns += idle_ns(random);
        }
    }
}

fn idle_ns(random: &mut SmallRng) -> f64 {
    (BUSY_ONE_IN - 1.0) * MEAN_BUSY_NS * random.sample::<f64, _>(Exp1)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::nbd::{Command, Export, Request};
    use crate::{Profile, Workload};

    #[test]
    fn the_mix_has_the_stated_rate_and_shares() {
        let mut random = SmallRng::seed_from_u64(1);
        let export = Export {
            size_bytes: 1 << 30,
            minimum_bytes: 512,
            preferred_bytes: 4096,
            can_zero: true,
        };
        let mut requests = Workload::new(
            Profile::Benchmark {
                pattern: Pattern::Mix,
                size_bytes: 0,
            },
            export,
            0..1 << 30,
        );
        let mut arrivals = Arrivals::new(Pattern::Mix, 50_000.0, &mut random);
        let mut all = Vec::new();
        while arrivals.due_ns() < 10_000_000_000 {
            all.push((arrivals.due_ns(), requests.next(&mut random)));
            arrivals.advance(&mut random);
        }
        assert!(all.is_sorted_by_key(|(due_ns, _)| *due_ns));
        all.retain(|(_, request)| request.command != Command::Flush);
        let near = |expected: f64, test: &dyn Fn(&(u64, Request)) -> bool| {
            (all.iter().filter(|io| test(io)).count() as f64 / 500_000.0 - expected).abs() < 0.015
        };
        assert!(near(1.0, &|_| true));
        assert!(near(0.75, &|(_, request)| request.command == Command::Write));
        assert!(near(0.5, &|(_, request)| request.length == 4096));
        assert!(near(2.0 / 11.0, &|(due_ns, _)| due_ns % SURGE_PERIOD_NS
            < SURGE_NS));
    }

    /// The requests in each tenth of a second of 2,000 seconds, in ascending order.
    fn tenths_of_seconds(pattern: Pattern, rate: f64) -> Vec<u32> {
        let mut random = SmallRng::seed_from_u64(1);
        let mut arrivals = Arrivals::new(pattern, rate, &mut random);
        let mut counts = vec![0; 20_000];
        while let Some(count) = counts.get_mut((arrivals.due_ns() / 100_000_000) as usize) {
            *count += 1;
            arrivals.advance(&mut random);
        }
        counts.sort_unstable();
        counts
    }

    #[test]
    fn a_bursty_guest_has_the_stated_rate_and_is_mostly_idle() {
        let counts = tenths_of_seconds(Pattern::Bursty, 200.0);

        assert!((360_000..450_000).contains(&counts.iter().sum::<u32>()));
        assert_eq!(counts[16_000], 0);
        assert!(counts[19_000] > 7 * 20);
    }

    #[test]
    fn a_providers_guest_has_the_stated_rate_and_peaks_of_five_to_ten_times_it() {
        let counts = tenths_of_seconds(Pattern::Provider, 1000.0);

        assert!((1_850_000..2_250_000).contains(&counts.iter().sum::<u32>()));
        assert!((30..60).contains(&counts[10_000]));
        assert!((500..1000).contains(&counts[19_400]));
    }
}
