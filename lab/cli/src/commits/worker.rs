//! A process of hosts. Each host has several threads, and Linux gives one process only about 16,000.
//!
//! A worker reads its [`Job`] as a line of JSON, and prints an empty line once its volumes are open. The next
//! line that it reads starts the commits, and it prints the microseconds of each. It ends with its input.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Write};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::{Arc, Barrier, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stonework_control::{ManagerAddress, ManagerClient};
use stonework_map::NodeKey;

use super::host::Host;
use super::{SharedTally, spawn};

pub(super) const MAX_HOSTS: usize = 1000;

pub(super) type Seed = [u8; 32];

#[derive(Serialize, Deserialize)]
pub(super) struct Job {
    pub(super) manager: ManagerAddress,
    pub(super) servers: Vec<Seed>,
    /// Each with the names of its volumes.
    pub(super) hosts: Vec<(Seed, Vec<String>)>,
    /// Between two commits of a host.
    pub(super) mean_gap: Duration,
}

/// The parent's end.
pub(super) struct Worker(ChildStdin);

impl Worker {
    /// `opening` is dropped once the volumes are open, or the worker has failed.
    pub(super) fn start(job: &Job, tally: &SharedTally, opening: mpsc::Sender<()>) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("commits-worker")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = command.spawn()?;
        let (mut input, output) =
            (child.stdin.take().zip(child.stdout.take())).context("no pipes")?;
        writeln!(input, "{}", serde_json::to_string(job)?)?;
        spawn(tally, move |tally| {
            let mut lines = BufReader::new(output).lines();
            lines.next();
            drop(opening);
            for line in lines {
                let time = Duration::from_micros(line?.parse()?);
                tally.lock().unwrap().times.push(time);
            }
            bail!("some hosts have failed: {}", child.wait()?)
        })?;
        Ok(Self(input))
    }

    pub(super) fn begin_commits(&mut self) -> io::Result<()> {
        writeln!(self.0)
    }
}

/// Runs the hidden command.
pub fn run_worker() -> Result<()> {
    let mut input = io::stdin().lines();
    let job: Job = serde_json::from_str(&input.next().context("no job")??)?;
    let keys = job.servers.into_iter().map(NodeKey::from_seed);
    let keys = Arc::new(HashMap::from_iter(keys.map(|it| (it.public(), it))));
    let barrier = Arc::new(Barrier::new(job.hosts.len() + 1));

    for (seed, names) in job.hosts {
        let client = ManagerClient::new(NodeKey::from_seed(seed), job.manager.clone());
        let (keys, barrier) = (keys.clone(), barrier.clone());
        spawn_or_exit(move || {
            let host = Host::open(client, keys, &names)?;
            barrier.wait();
            barrier.wait();
            host.commit_for_ever(job.mean_gap)
        })?;
    }
    barrier.wait();
    println!();
    if input.next().is_some() {
        barrier.wait();
        input.next();
    }
    Ok(())
}

/// Starts a thread whose failure ends this process.
pub(super) fn spawn_or_exit(work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    std::thread::Builder::new().spawn(|| {
        if let Err(error) = work() {
            eprintln!("error: {error:#}");
            std::process::exit(1);
        }
    })?;
    Ok(())
}
