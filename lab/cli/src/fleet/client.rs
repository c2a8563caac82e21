//! One host of the fleet.
//!
//! Thousands of gateways would not fit on the load machines, so each host is a client of the
//! library. That watches the manager as a gateway does, so the manager bears the same load.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use stonework_client::{Node, Request, Runtime, Volume};

use crate::fleet::plan::{BLOCK_BYTES, Plan, client_name, volume_name};
use crate::fleet::steps::{Start, sleep_until};

const OPEN_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct Disk {
    pub volume: Volume,
    /// The number that stands for the volume in written data and in histories.
    pub number: u32,
}

pub(crate) struct Client {
    pub index: usize,
    /// The client's own volumes, and last the shared one.
    pub disks: Vec<Disk>,
}

impl Client {
    /// Opens a client's volumes, and returns once each has answered a read.
    pub fn open(plan: &Plan, runtime: &Runtime, index: usize) -> Result<Self> {
        let key = plan.key(&client_name(index));
        let deadline = Instant::now() + OPEN_TIMEOUT;
        let node = Node::new(runtime, key, plan.manager()?)?;
        let open = |name: String| loop {
            match node.open(&name) {
                Ok(volume) => {
                    return Ok(Disk {
                        number: volume.credentials().volume.id.0 as u32,
                        volume,
                    });
                }
                Err(error) if Instant::now() > deadline => return Err(error),
                Err(_) => std::thread::sleep(RETRY_PAUSE),
            }
        };
        let names = plan
            .own_volumes(index)
            .map(volume_name)
            .chain([plan.shared_volume(index)]);
        let disks = names.map(open).collect::<Result<Vec<_>, _>>()?;
        for disk in &disks {
            let read = disk.volume.start(Request::Read {
                offset: 0,
                length: BLOCK_BYTES,
            });
            let answer = read
                .wait_for(deadline.saturating_duration_since(Instant::now()))
                .ok();
            answer
                .context("a volume does not answer\nhint: if a worker is out of descriptors, plan more --workers")??;
        }
        Ok(Self { index, disks })
    }

    /// Writes the start of each of its own volumes, with bytes that no read is meant to find.
    pub fn fill(&self, bytes: u64) -> Result<()> {
        const WRITE_BYTES: usize = 256 << 10;
        for disk in &self.disks[..self.disks.len() - 1] {
            (0..bytes)
                .step_by(WRITE_BYTES)
                .try_for_each(|offset| disk.volume.write(offset, vec![1; WRITE_BYTES]))?;
        }
        Ok(())
    }
}

/// Returns how many of the volumes have had a commit in each second.
pub(crate) fn count_commits(disks: &[Disk], start: Start, seconds: usize) -> Vec<u64> {
    let commits_at = |second| {
        sleep_until(start.after(second));
        Vec::from_iter(
            disks
                .iter()
                .map(|it| it.volume.credentials().volume.view.commit),
        )
    };
    let mut last = commits_at(0);
    let count = |second| {
        let before = std::mem::replace(&mut last, commits_at(second));
        before
            .iter()
            .zip(&last)
            .filter(|(old, new)| old != new)
            .count() as u64
    };
    (1..=seconds).map(count).collect()
}
