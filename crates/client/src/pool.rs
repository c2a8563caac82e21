//! Threads for work that an event loop must not do itself.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread;

use stonework_task::Job;

use crate::mutex::lock;

/// Runs jobs in the order of their coming. It starts with one thread, and adds one whenever a job
/// would have to wait. The threads end once the pool is dropped and its jobs are done.
pub(crate) struct Pool {
    name: &'static str,
    max_threads: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Those who submit bound this.
    jobs: VecDeque<Job>,
    threads: usize,
    idle_threads: usize,
    is_dropped: bool,
}

impl Pool {
    pub fn new(name: &'static str, max_threads: usize) -> io::Result<Self> {
        let pool = Self {
            name,
            max_threads,
            shared: Arc::default(),
        };
        pool.add_thread(&mut lock(&pool.shared.state))?;
        Ok(pool)
    }

    pub fn submit(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = lock(&self.shared.state);
        state.jobs.push_back(Box::new(job));
        if state.jobs.len() > state.idle_threads && state.threads < self.max_threads {
            // If the system has no thread to spare, the job waits for one of the others.
            let _ = self.add_thread(&mut state);
        }
        drop(state);
        self.shared.has_changed.notify_one();
    }

    fn add_thread(&self, state: &mut State) -> io::Result<()> {
        let shared = self.shared.clone();
        let thread = thread::Builder::new().name(self.name.into());
        thread.spawn(move || {
            while let Some(job) = shared.next_job() {
                job();
            }
        })?;
        state.threads += 1;
        Ok(())
    }
}

impl Shared {
    fn next_job(&self) -> Option<Job> {
        let mut state = lock(&self.state);
        state.idle_threads += 1;
        let has_nothing_to_do = |state: &mut State| state.jobs.is_empty() && !state.is_dropped;
        let woken = self.has_changed.wait_while(state, has_nothing_to_do);
        let mut state = woken.unwrap_or_else(PoisonError::into_inner);
        state.idle_threads -= 1;
        state.jobs.pop_front()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        lock(&self.shared.state).is_dropped = true;
        self.shared.has_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn jobs_that_block_run_side_by_side_up_to_the_limit_and_all_are_done() {
        let pool = Pool::new("test", 3).unwrap();
        let (done, threads) = mpsc::channel();
        let barrier = Arc::new(Barrier::new(3));
        for _ in 0..30 {
            let (done, barrier) = (done.clone(), barrier.clone());
            pool.submit(move || {
                barrier.wait();
                done.send(thread::current().id()).unwrap();
            });
        }
        drop((pool, done));

        let threads: Vec<_> = threads.iter().collect();
        assert_eq!(threads.len(), 30);
        assert_eq!(HashSet::<_>::from_iter(threads).len(), 3);
    }
}
