//! Waiting for another process to do something, by asking again and again.

use std::time::{Duration, Instant};

use anyhow::Result;

/// Calls `done` until it returns true, with a pause of `interval` between the calls. Returns false
/// if `timeout` passes first, and an error as soon as `done` does. `done` is called at least once.
pub fn wait_until(
    timeout: Duration,
    interval: Duration,
    mut done: impl FnMut() -> Result<bool>,
) -> Result<bool> {
    let started = Instant::now();
    while !done()? {
        if started.elapsed() >= timeout {
            return Ok(false);
        }
        std::thread::sleep(interval);
    }
    Ok(true)
}
