//! Whose turn it is to use the bucket.
//!
//! **Problem.** The service runs only a few back-ups at once, since each keeps many pieces in memory. But a back-up
//! of a volume whose servers are down waits for minutes, and a few of those would stop all others.
//!
//! **Rule.** A back-up that has waited for the cluster a while has no piece left to send. It gives up its place,
//! and asks for one again before it opens its volume, and when it next needs the bucket.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const MAX_WAIT_FOR_CLUSTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    AtCluster { since: Instant },
    AtBucket,
    Yielded,
    Asking,
}

/// One back-up's place, which it shares with the service. It has the place at first.
#[derive(Clone)]
pub struct Turn(Arc<(Mutex<State>, Condvar)>);

impl Turn {
    pub fn new() -> Self {
        let since = Instant::now();
        Self(Arc::new((
            State::AtCluster { since }.into(),
            Condvar::new(),
        )))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().expect("a panic ends the process")
    }

    /// Waits for a place, and keeps it however long `work` takes.
    pub fn at_bucket<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut state = self.state();
        if *state == State::Yielded {
            *state = State::Asking;
        }
        let granted = self.0.1.wait_while(state, |it| *it == State::Asking);
        *granted.expect("a panic ends the process") = State::AtBucket;

        let outcome = work();
        let since = Instant::now();
        *self.state() = State::AtCluster { since };
        outcome
    }

    /// Waits for a place, which it may lose again.
    pub fn await_place(&self) {
        self.at_bucket(|| ());
    }

    /// Takes the place from a back-up that waits for the cluster. Returns whether it has one.
    pub fn review(&self, now: Instant) -> bool {
        let mut state = self.state();
        if matches!(*state, State::AtCluster { since } if now >= since + MAX_WAIT_FOR_CLUSTER) {
            *state = State::Yielded;
        }
        matches!(*state, State::AtCluster { .. } | State::AtBucket)
    }

    /// Gives a place to a back-up that asks for one. Returns whether it has asked.
    pub fn grant(&self) -> bool {
        let mut state = self.state();
        let is_asking = *state == State::Asking;
        if is_asking {
            *state = State::AtBucket;
            self.0.1.notify_all();
        }
        is_asking
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wait_for_the_cluster_costs_the_place() {
        let (turn, later) = (Turn::new(), Instant::now() + Duration::from_secs(3600));
        turn.at_bucket(|| assert!(turn.review(later)));
        assert!(!turn.review(later) && !turn.grant());

        std::thread::scope(|scope| {
            let work = scope.spawn(|| turn.at_bucket(|| assert!(turn.review(later))));
            while !turn.grant() {
                assert!(!work.is_finished());
                std::thread::yield_now();
            }
        });
    }
}
