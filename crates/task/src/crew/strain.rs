//! Whether requests queue for a driver's thread.
//!
//! Many requests in progress may only mean that the disks are slow, and couriers would then cost CPU and gain nothing.
//! Nor does it matter how busy the thread is: with time to spare, a loop takes more and smaller turns. Only long turns
//! keep requests waiting.

use std::time::Duration;

use crate::Time;

const PERIOD: Duration = Duration::from_millis(25);

/// A thread is strained once it has spent half of a period in turns that are longer than a way to a courier and back.
const LONG_TURN: Duration = Duration::from_micros(300);

/// Couriers shorten the turns, so the thread then does without them for a period, to see whether it still needs them.
const RELIEF: Duration = Duration::from_millis(500);

/// A thread that reports no work, as in the simulator, counts as strained.
#[derive(Clone, Copy, Default)]
pub(super) enum Strain {
    #[default]
    Unknown,
    AtEase {
        since: Time,
        in_long_turns: Duration,
    },
    Relieved {
        until: Time,
    },
}

impl Strain {
    /// The strain after a turn that began `now`, and has taken this long.
    pub fn with(self, work: Duration, now: Time) -> Self {
        let end = now + work;
        let afresh = Self::AtEase {
            since: end,
            in_long_turns: Duration::ZERO,
        };
        match self {
            Self::Relieved { until } if end < until => self,
            Self::Relieved { .. } | Self::Unknown => afresh,
            Self::AtEase {
                since,
                in_long_turns,
            } => {
                static L: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| {
                    std::env::var("X_TURN")
                        .map_or(LONG_TURN, |it| Duration::from_micros(it.parse().unwrap()))
                });
                let in_long_turns = in_long_turns + work * u32::from(work >= *L);
                match end.saturating_sub(since) {
                    elapsed if elapsed < PERIOD => Self::AtEase {
                        since,
                        in_long_turns,
                    },
                    elapsed if 2 * in_long_turns < elapsed => afresh,
                    _ => Self::Relieved {
                        until: end + RELIEF,
                    },
                }
            }
        }
    }

    pub fn is_at_ease(self) -> bool {
        matches!(self, Self::AtEase { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of ten seconds in which a thread has couriers, if its turns take so long without and with them.
    fn relieved_share(turn_us: [u64; 2], pause_us: u64) -> f64 {
        let (mut strain, mut now, mut relieved) = (Strain::default(), Time::ZERO, Time::ZERO);
        while now < Duration::from_secs(10) {
            let has_couriers = !strain.is_at_ease();
            let work = Duration::from_micros(turn_us[usize::from(has_couriers)]);
            strain = strain.with(work, now);
            let step = work + Duration::from_micros(pause_us);
            (now, relieved) = (now + step, relieved + step * u32::from(has_couriers));
        }
        relieved.div_duration_f64(now)
    }

    #[test]
    fn only_long_turns_call_for_couriers_which_then_mostly_stay() {
        assert!(relieved_share([100, 50], 1) < 0.01);
        assert!(relieved_share([1000, 50], 2000) < 0.01);
        assert!((0.9..0.99).contains(&relieved_share([600, 50], 100)));
    }
}
