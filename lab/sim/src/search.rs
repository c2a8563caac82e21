//! Running one seed, and many at once.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use stonework_map::Code;

use crate::checks::Violation;
use crate::marks::Marks;
use crate::plan::Plan;
use crate::rng::SimRng;
use crate::world::World;

/// In all runs from this seed up, the volumes go from standby to standby. Below it, they do in
/// some.
pub const FIRST_MIGRATING_SEED: u64 = 1_000_000_000;

/// In all runs from this seed up, members change their keys instead.
pub const FIRST_REKEYING_SEED: u64 = 2_000_000_000;

/// In all runs from this seed up, the liars are stubborn instead: each run's liars mostly repeat one
/// refusal, and hide extents from scans. Volumes lie on several groups, and many calls are trims and
/// block status.
pub const FIRST_STUBBORN_SEED: u64 = 3_000_000_000;

/// The failures that a search lists before it gives up.
const MAX_FAILURES: usize = 1000;

/// What came of one seed.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// The first thing that went wrong.
    pub violation: Option<Violation>,
    /// What the run reached.
    pub marks: Marks,
    /// A hash of all that happened: see `digest.rs`.
    pub digest: u64,
}

/// What came of many seeds.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many were run.
    pub runs: u64,
    /// In how many each mark was reached.
    pub marks: Marks,
    /// The sum of the runs' digests, which does not depend on the order in which they ended.
    pub digest: u64,
    /// In order of seed.
    pub failures: Vec<(u64, Violation)>,
}

/// Runs one seed. A trace goes to standard output, and changes nothing.
pub fn simulate(code: Code, seed: u64, is_traced: bool) -> Outcome {
    run(code, seed, is_traced, true)
}

/// Runs a seed with members that survey no volume, which keeps the schedule that it had before they did.
pub fn simulate_without_surveys(code: Code, seed: u64) -> Outcome {
    run(code, seed, false, false)
}

fn run(code: Code, seed: u64, is_traced: bool, surveys: bool) -> Outcome {
    let played = catch_unwind(AssertUnwindSafe(|| {
        let mut rng = SimRng::new(seed);
        let mut plan = Plan::draw(code, seed >= FIRST_STUBBORN_SEED, &mut rng);
        plan.settings.surveys = surveys;
        match seed {
            FIRST_STUBBORN_SEED.. => {}
            FIRST_REKEYING_SEED.. => plan.key_changes = 0.1,
            FIRST_MIGRATING_SEED.. => plan.migrates = true,
            _ => {}
        }
        let mut world = World::new(plan, rng, is_traced);
        world.play();
        world.digest.add_words(world.marks.counts());
        Outcome {
            violation: world.violation,
            marks: world.marks,
            digest: world.digest.value(),
        }
    }));
    played.unwrap_or_else(|panic| {
        let message = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        let violation = Some(Violation::Panic(message.unwrap_or_default().to_owned()));
        Outcome {
            violation,
            marks: Marks::default(),
            digest: 0,
        }
    })
}

/// Runs `seeds` in order on `threads` threads. Unless it is to keep going, it starts none after one
/// has failed.
pub fn search(code: Code, seeds: Range<u64>, threads: usize, keep_going: bool) -> Summary {
    let (next, summary) = (AtomicU64::new(seeds.start), Mutex::new(Summary::default()));
    let work = || {
        while let Some(seed) =
            Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let Outcome {
                violation,
                marks,
                digest,
            } = simulate(code, seed, false);
            let mut summary = summary.lock().expect("nothing panics under this lock");
            summary.runs += 1;
            summary.digest = summary.digest.wrapping_add(digest);
            summary.marks.add_run(&marks);
            summary
                .failures
                .extend(violation.map(|violation| (seed, violation)));
            if summary.failures.len() >= if keep_going { MAX_FAILURES } else { 1 } {
                return;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let mut summary = summary
        .into_inner()
        .expect("nothing panics under this lock");
    summary.failures.sort_by_key(|(seed, _)| *seed);
    summary
}
