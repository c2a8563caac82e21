//! Ends processes, and waits until they are gone.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::readiness::START_TIMEOUT;
use crate::{Process, Signal};

const STOP_TIMEOUT: Duration = Duration::from_secs(20);

/// Sends SIGTERM to all the processes, and then waits for each. Returns how many were running. Only
/// one handle is open at a time, since there may be thousands of processes.
pub(crate) fn stop_all(pid_files: Vec<PathBuf>) -> Result<usize> {
    let mut running = 0;
    for process in pid_files.iter().filter_map(|file| Process::find(file)) {
        running += usize::from(process.is_alive());
        process.signal(Signal::TERM)?;
        process.signal(Signal::CONT)?;
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    for file in &pid_files {
        if let Some(process) = Process::find(file)
            && !process.wait(deadline.saturating_duration_since(Instant::now()))
        {
            kill(&process)?;
        }
        // A file that stays names no process, which does no harm.
        let _ = fs::remove_file(file);
    }
    Ok(running)
}

pub(crate) fn kill(process: &Process) -> Result<()> {
    process.signal(Signal::KILL)?;
    ensure!(
        process.wait(START_TIMEOUT),
        "pid {} was killed, but has not ended",
        process.pid()
    );
    Ok(())
}
