//! Playing many seeds on all cores.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{Verdict, Violation, play};

/// The seeds in the range that fail, in order. It stops once it has found `enough`.
pub fn search(seeds: Range<u64>, enough: usize) -> Vec<(u64, Violation)> {
    search_with(play, seeds, enough)
}

/// The same, for another way to play a seed.
pub fn search_with(
    play: fn(u64) -> Result<(), Violation>,
    seeds: Range<u64>,
    enough: usize,
) -> Vec<(u64, Violation)> {
    let (next, failures) = (AtomicU64::new(seeds.start), Mutex::new(Vec::new()));
    let work = || {
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end || failures.lock().unwrap().len() >= enough {
                return;
            }
            if let Err(violation) = std::panic::catch_unwind(|| play(seed))
                .unwrap_or_else(|panic| Err(of_panic(&*panic)))
            {
                failures.lock().unwrap().push((seed, violation));
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(work);
        }
    });

    let mut failures = failures.into_inner().unwrap();
    failures.sort_by_key(|(seed, _)| *seed);
    failures
}

fn of_panic(panic: &(dyn std::any::Any + Send)) -> Violation {
    let text = panic
        .downcast_ref::<String>()
        .map(String::as_str)
        .or(panic.downcast_ref::<&str>().copied());
    Violation {
        verdict: Verdict::Panic,
        evidence: text.unwrap_or_default().to_owned(),
    }
}
