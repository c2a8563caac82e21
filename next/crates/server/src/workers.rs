//! The threads that check and rebuild columns.
//!
//! A column takes about a millisecond, for which no small request should wait. Admission control and
//! the member's own pace bound the jobs.

use std::io;
use std::sync::mpsc::{self, SendError, Sender};
use std::sync::{Arc, Mutex};

use mio::Waker;
use stonework_task::Job;

/// The threads end when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Workers(Sender<Job>);

impl Workers {
    /// With no threads, each job runs on the caller's.
    pub(crate) fn new(count: usize, waker: &Arc<Waker>) -> io::Result<Self> {
        let (jobs, waiting) = mpsc::channel::<Job>();
        let waiting = Arc::new(Mutex::new(waiting));
        for _ in 0..count {
            let (waiting, waker) = (waiting.clone(), waker.clone());
            let work = move || {
                while let Some(job) = waiting.lock().ok().and_then(|waiting| waiting.recv().ok()) {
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

    pub(crate) fn run(&self, job: Job) {
        if let Err(SendError(job)) = self.0.send(job) {
            job();
        }
    }
}
