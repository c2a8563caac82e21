//! The threads that decrypt, check and rebuild columns.
//!
//! A job takes up to about a millisecond, which a busy loop cannot spare. But handing it over costs two
//! wake-ups, and the column then misses the cache on both threads. So a loop that mostly sleeps does a
//! job itself now and then. Admission control and the member's own pace bound the jobs.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_channel::Sender;
use mio::Waker;
use stonework_task::Job;

/// The loop spends at most about this long on jobs in a row.
const MAX_CREDIT: Duration = Duration::from_micros(200);
/// It earns the time for jobs by sleeping this many times as long.
const SLEEP_PER_JOB_TIME: u32 = 4;

/// Decides whether the loop or a worker does a job.
pub(crate) struct Dispatcher {
    workers: Workers,
    /// How long the loop must sleep to have all its credit again.
    owed_sleep: Cell<Duration>,
}

impl Dispatcher {
    pub(crate) fn new(workers: Workers) -> Self {
        Self {
            workers,
            owed_sleep: Cell::default(),
        }
    }

    pub(crate) fn run(&self, job: Job) {
        if self.owed_sleep.get() > (if stonework_store::probe("nocredit") { 0 } else { SLEEP_PER_JOB_TIME }) * MAX_CREDIT {
            return self.workers.run(job);
        }
        let began = Instant::now();
        job();
        (self.owed_sleep).update(|owed| owed + SLEEP_PER_JOB_TIME * began.elapsed());
    }

    pub(crate) fn note_sleep(&self, slept: Duration) {
        self.owed_sleep.update(|owed| owed.saturating_sub(slept));
    }
}

/// The threads end when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Workers(Sender<Job>);

impl Workers {
    /// With no threads, each job runs on the caller's.
    pub(crate) fn new(count: usize, waker: &Arc<Waker>) -> io::Result<Self> {
        let (jobs, waiting) = async_channel::unbounded::<Job>();
        for _ in 0..count {
            let (waiting, waker) = (waiting.clone(), waker.clone());
            let work = move || {
                while let Ok(job) = waiting.recv_blocking() {
                    job();
                    // This fails only when the loop is gone.
                    let _ = waker.wake();
                }
            };
            std::thread::Builder::new()
                .name("worker".into())
                .spawn(work)?;
        }
        Ok(Self(jobs))
    }

    pub(crate) fn has_threads(&self) -> bool {
        !self.0.is_closed()
    }

    pub(crate) fn run(&self, job: Job) {
        if let Err(refused) = self.0.try_send(job) {
            refused.into_inner()();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn a_loop_that_does_not_sleep_leaves_its_jobs_to_the_workers() {
        let poll = mio::Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), mio::Token(0)).unwrap());
        let dispatcher = Dispatcher::new(Workers::new(1, &waker).unwrap());
        let runs_here = || {
            let (done, runner) = mpsc::channel();
            dispatcher.run(Box::new(move || {
                thread::sleep(Duration::from_millis(1));
                done.send(thread::current().id()).unwrap();
            }));
            runner.recv().unwrap() == thread::current().id()
        };

        assert!(runs_here());
        assert!(!runs_here());
        dispatcher.note_sleep(Duration::from_millis(1));
        assert!(!runs_here());
        dispatcher.note_sleep(Duration::MAX);
        assert!(runs_here());
    }
}
