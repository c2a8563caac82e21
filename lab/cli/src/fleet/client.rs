//! One host of the fleet.
//!
//! Thousands of gateways would not fit on the load machines, so each host is a client of the
//! library. That watches the manager as a gateway does, so the manager bears the same load.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use stonework_client::{Node, Reply, Request, Runtime, Volume};
use stonework_lab_history::{SECTOR_BYTES, pattern};

use crate::fleet::plan::{BLOCK_BYTES, Plan, client_name, volume_name};
use crate::fleet::steps::{Start, sleep_until};

const OPEN_TIMEOUT: Duration = Duration::from_secs(600);
const NOTICE_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// The place of a volume's marker, which is beyond all that the load uses.
const MARKER_OFFSET: u64 = 9 << 30;

#[derive(Clone)]
pub(crate) struct Disk {
    pub volume: Volume,
    /// The number that stands for the volume in written data and in histories.
    pub number: u32,
}

impl Disk {
    fn marker(&self, marker: u32) -> Vec<u8> {
        let mut data = vec![0; BLOCK_BYTES as usize];
        let sector = MARKER_OFFSET / SECTOR_BYTES as u64;
        pattern::fill(self.number, sector, marker.into(), &mut data);
        data
    }
}

pub(crate) struct Client {
    pub index: usize,
    /// The client's own volumes, and last the shared one.
    pub disks: Vec<Disk>,
}

impl Client {
    /// Opens a client's volumes, and returns once each has answered a read. Its own ones must have the
    /// `expected` marker.
    pub fn open(
        plan: &Plan,
        runtime: &Runtime,
        index: usize,
        expected: Option<u32>,
    ) -> Result<Self> {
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
        for (position, disk) in disks.iter().enumerate() {
            let mut read = disk.volume.start(Request::Read {
                offset: MARKER_OFFSET,
                length: BLOCK_BYTES,
            });
            let answer = loop {
                match read.wait_for(NOTICE_INTERVAL) {
                    Ok(answer) => break Some(answer),
                    Err(_) if Instant::now() > deadline => break None,
                    Err(pending) => read = pending,
                }
                let record = disk.volume.credentials().volume;
                let (name, revision, is_fenced) =
                    (&record.name, record.revision, record.log.is_fenced);
                eprintln!(
                    "client {index} waits for {name}: revision {revision}, fenced {is_fenced}"
                );
            };
            let reply = answer
                .context("a volume does not answer\nhint: if a worker is out of descriptors, plan more --workers")??;
            if let Some(marker) = expected.filter(|_| position < plan.volumes_each) {
                let wanted = disk.marker(marker);
                ensure!(
                    matches!(reply, Reply::Read { ref data, .. } if data.clone().into_bytes() == wanted),
                    "volume {:#x} lacks marker {marker}",
                    disk.number
                );
            }
        }
        Ok(Self { index, disks })
    }

    /// Writes a marker to each of its own volumes.
    pub fn leave_marker(&self, marker: u32) -> Result<()> {
        for disk in &self.disks[..self.disks.len() - 1] {
            disk.volume.write(MARKER_OFFSET, disk.marker(marker))?;
        }
        Ok(())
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
