//! The conditions under which tails are measured: enough requests, and a server that keeps stopping.

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, anyhow};
use stonework_dev::Signal;
use stonework_lab_harness::Pattern;

use crate::performance::subject::{LIAR, Stonework};

/// The staller is stopped for this long, and then runs for four times as long.
const STALL: Duration = Duration::from_millis(100);
/// A load with peaks makes more or fewer requests than its mean rate says.
const MARGIN: f64 = 1.2;

/// How long a load must last to make this many reads. It makes more writes than that.
pub(super) fn time_for_reads(reads: u64, pattern: Pattern, rate: u32) -> Duration {
    let reads_a_second = f64::from(rate) * (1.0 - pattern.write_share());
    Duration::from_secs_f64(MARGIN * reads as f64 / reads_a_second)
}

/// Does the work while one server keeps stopping, and then waits until the cluster is well.
///
/// The server is stopped by signals, so this works for any release.
pub(super) fn beside_a_staller<T>(
    stonework: &Stonework,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let (working, ended) = channel::<()>();
    let result = scope(|scope| {
        let staller = scope.spawn(move || -> Result<()> {
            while ended.recv_timeout(4 * STALL) == Err(RecvTimeoutError::Timeout) {
                stonework.cluster.signal(LIAR, Signal::STOP)?;
                sleep(STALL);
                stonework.cluster.signal(LIAR, Signal::CONT)?;
            }
            Ok(())
        });

        let result = work();
        drop(working);
        staller
            .join()
            .map_err(|_| anyhow!("the staller panicked"))?
            .and(result)
    })?;
    stonework.await_health().map(|()| result)
}
