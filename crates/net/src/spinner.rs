//! Waiting for input without sleeping.
//!
//! **Problem.** Waking an idle core can take longer than the work that it is woken for, so a loop that
//! expects input at any moment does better to stay awake. But on a machine with no core to spare, it
//! would take one from the very thread that it waits for.
//!
//! **Rule.** A loop that spins offers its core to other threads between its polls. If one of them then
//! keeps the core for long, the loop does not spin again for many times as long.

use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Poll};

/// With fewer cores there is never one to spare. A control group's quota counts too.
const MIN_CORES: usize = 4;
/// The kernel's own short jobs, such as the end of a transfer, take the core for less than this.
const MIN_CONTENTION: Duration = Duration::from_micros(300);
/// So spinning delays the loop for at most about a hundredth of the time.
const PAUSE_PER_CONTENTION: u32 = 100;
const MAX_PAUSE: Duration = Duration::from_secs(5);

/// Spins for one event loop, as long as the machine has a core to spare.
pub struct Spinner {
    /// `None` on a machine that is too small.
    may_spin_at: Option<Instant>,
}

impl Default for Spinner {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            may_spin_at: (cores >= MIN_CORES).then(Instant::now),
        }
    }
}

impl Spinner {
    /// Polls until there are events, or at most until `end`. Returns whether there are any. If not, the
    /// caller goes on to sleep as usual.
    pub fn spin(&mut self, poll: &mut Poll, events: &mut Events, end: Instant) -> io::Result<bool> {
        let mut now = Instant::now();
        while now < end && self.may_spin(now) {
            match poll.poll(events, Some(Duration::ZERO)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                Ok(()) if !events.is_empty() => return Ok(true),
                _ => std::thread::yield_now(),
            }
            let began = std::mem::replace(&mut now, Instant::now());
            self.note_step(now - began, now);
        }
        Ok(false)
    }

    fn may_spin(&self, now: Instant) -> bool {
        self.may_spin_at.is_some_and(|at| at <= now)
    }

    fn note_step(&mut self, took: Duration, now: Instant) {
        if took >= MIN_CONTENTION {
            self.may_spin_at = Some(now + MAX_PAUSE.min(PAUSE_PER_CONTENTION * took));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_has_lost_its_core_pauses_its_spinning() {
        let now = Instant::now();
        let may_spin_at = Some(now);
        let mut spinner = Spinner { may_spin_at };
        spinner.note_step(MIN_CONTENTION / 2, now);
        assert!(spinner.may_spin(now));

        spinner.note_step(Duration::from_millis(3), now);
        assert!(!spinner.may_spin(now + Duration::from_millis(299)));
        assert!(spinner.may_spin(now + Duration::from_millis(300)));
        spinner.note_step(Duration::from_secs(3600), now);
        assert!(spinner.may_spin(now + MAX_PAUSE));
    }

    #[test]
    fn a_spin_ends_with_an_event_or_with_its_time() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let waker = mio::Waker::new(poll.registry(), mio::Token(7)).unwrap();
        let may_spin_at = Some(Instant::now());
        let mut spinner = Spinner { may_spin_at };
        let mut spin = |time| spinner.spin(&mut poll, &mut events, Instant::now() + time);

        waker.wake().unwrap();
        assert!(spin(Duration::from_secs(3600)).unwrap());
        assert!(!spin(Duration::from_millis(1)).unwrap());
    }
}
