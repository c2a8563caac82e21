//! Staying awake for a guest that writes one block after another.
//!
//! **Problem.** Such a guest, as a database is for its log, waits for two wake-ups of each server: one for
//! the Append, and one for the end of its sync. They are a quarter of its latency. But a server that
//! always spun would double the CPU time of an ordinary load (journal 1950).
//!
//! **Rule.** An Append *follows* the last one if it is of the same volume, and comes after that one's
//! answer and within [`MAX_CYCLE`] of its arrival. The loop spins only while most Appends do.
//!
//! **Invariant.** No Append keeps the loop awake for longer than [`MAX_CYCLE`].

use std::time::{Duration, Instant};

use stonework_map::VolumeId;
use stonework_member::ReplyTo;

/// In a longer cycle the disk or the guest is slow, and the wake-ups matter little.
const MAX_CYCLE: Duration = Duration::from_millis(1);
const MAX_SCORE: u8 = 32;

#[derive(Default)]
pub(crate) struct LoneWriter {
    /// The last Append's volume, and the end of its cycle.
    last: Option<(VolumeId, Instant)>,
    /// The last Append, until it is answered.
    unanswered: Option<ReplyTo>,
    /// Rises with each Append that follows the last, and falls with each other one.
    score: u8,
}

impl LoneWriter {
    pub(crate) fn note_append(&mut self, volume: VolumeId, reply_to: ReplyTo, now: Instant) {
        let overlaps = self.unanswered.replace(reply_to).is_some();
        self.score = match self.last.replace((volume, now + MAX_CYCLE)) {
            Some((last, end)) if last == volume && now < end && !overlaps => {
                MAX_SCORE.min(self.score + 1)
            }
            _ => self.score.saturating_sub(1),
        };
    }

    pub(crate) fn note_response(&mut self, reply_to: ReplyTo) {
        self.unanswered.take_if(|append| *append == reply_to);
    }

    /// Until when the loop should spin, if at all. That may be in the past.
    pub(crate) fn spin_until(&self) -> Option<Instant> {
        let (_, end) = self.last?;
        (self.score > MAX_SCORE / 2).then_some(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 Appends make the loop spin. `append` gives each one's volume, its time since the
    /// last in microseconds, and whether it is answered before the next.
    fn spins(append: impl Fn(u64) -> (u64, u64, bool)) -> usize {
        let (mut writer, mut now) = (LoneWriter::default(), Instant::now());
        let spins = |&number: &u64| {
            let (volume, gap_us, is_answered) = append(number);
            now += Duration::from_micros(gap_us);
            writer.note_append(VolumeId(volume), number, now);
            writer.note_response(if is_answered { number } else { u64::MAX });
            assert!(writer.spin_until() <= Some(now + MAX_CYCLE));
            writer.spin_until().is_some()
        };
        (0..1000).filter(spins).count()
    }

    #[test]
    fn the_loop_spins_for_one_write_after_another_even_beside_a_few_others() {
        assert!(spins(|_| (1, 700, true)) > 980);
        assert!(spins(|number| ((number % 10 == 0).into(), 700, true)) > 950);
    }

    #[test]
    fn the_loop_sleeps_for_many_volumes_a_deep_queue_or_a_slow_writer() {
        assert_eq!(spins(|number| (number / 2, 200, true)), 0);
        assert_eq!(spins(|_| (1, 200, false)), 0);
        assert_eq!(spins(|_| (1, 1500, true)), 0);
        assert!(spins(|number| (1, if number < 100 { 700 } else { 1500 }, true)) <= 100);
    }
}
