//! Where the threads of some processes spend their time, as the kernel's scheduler counts it.
//!
//! A total of CPU time does not show that one thread is the limit, nor that threads wait for a core.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde::Serialize;

/// Each thread's times since it started.
pub(crate) struct ThreadTimes(BTreeMap<PathBuf, Times>);

struct Times {
    name: String,
    running_ns: u64,
    queued_ns: u64,
}

/// What the threads have used over some time, in cores.
#[derive(Default, Serialize)]
pub(crate) struct ThreadUse {
    /// The most that any one thread has run.
    busiest: f64,
    /// The sums over the threads of each name, without a final number.
    running: BTreeMap<String, f64>,
    queued: BTreeMap<String, f64>,
}

impl Times {
    fn read(thread: &Path) -> Option<Self> {
        let name = fs::read_to_string(thread.join("comm")).ok()?;
        let text = fs::read_to_string(thread.join("schedstat")).ok()?;
        let mut numbers = text.split(' ').map_while(|word| word.parse().ok());
        Some(Self {
            name: (name.trim_end_matches(|it: char| !it.is_alphabetic())).into(),
            running_ns: numbers.next()?,
            queued_ns: numbers.next()?,
        })
    }
}

impl ThreadTimes {
    /// Threads that end meanwhile are left out.
    pub fn now(pids: &[u32]) -> Self {
        let folders = pids
            .iter()
            .flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
        let threads = folders.flatten().flatten().map(|entry| entry.path());
        Self(
            threads
                .filter_map(|it| Times::read(&it).map(|times| (it, times)))
                .collect(),
        )
    }

    pub fn since(&self, earlier: &Self, seconds: f64) -> ThreadUse {
        let mut total = ThreadUse::default();
        for (thread, times) in &self.0 {
            let cores = |time: fn(&Times) -> u64| {
                let before_ns = earlier.0.get(thread).map_or(0, time);
                time(times).saturating_sub(before_ns) as f64 / 1e9 / seconds
            };
            let running = cores(|it| it.running_ns);
            total.busiest = total.busiest.max(running);
            *total.running.entry(times.name.clone()).or_default() += running;
            *total.queued.entry(times.name.clone()).or_default() += cores(|it| it.queued_ns);
        }
        total
    }
}
