//! What the tests on real processes and the lab's commands share.
//!
//! | to | use |
//! |---|---|
//! | start a cluster that is gone afterwards | [`Fixture`] |
//! | run a command that starts its own cluster | [`output_without_panics`] |
//! | choose requests | [`Workload`] |
//! | check each read as it ends | [`Checker`] |
//! | do both with one request at a time, in a test | [`Region`] |
//! | do both with many requests in flight, and measure them | [`Generator`], over the client in [`nbd`] |
//!
//! To record a whole history and check it for linearizability, use `stonework-lab-history`.

mod checker;
mod crashes;
mod files;
mod fixture;
mod generator;
pub mod nbd;
mod region;
mod workload;

use std::time::Duration;

pub use checker::{Checker, Tolerance};
pub use crashes::output_without_panics;
pub use files::{count_in, files_under};
pub use fixture::{Fixture, eventually, merge_settings};
pub use generator::report::{Latency, Measurement, cpu_seconds};
pub use generator::worker::{Pace, Step, Until};
pub use generator::{Generator, Options};
pub use region::{Disk, Region, connect};
pub use workload::{HOT_SPOT_BYTES, Pattern, Profile, Workload};

/// One mebibyte, in bytes.
pub const MIB: u64 = 1 << 20;

/// Parses a command-line option that is a time in seconds.
pub fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
