//! Where each machine's time goes, and what its clients see.
//!
//! A fleet's totals hide the few machines that everybody waits for. So the report's JSON also has
//! these figures for each machine and step.

use std::fs;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::fleet::stats::{Percentiles, Second, Stats};
use crate::fleet::usage::MachineUsage;

/// The kernel's counts since the machine started.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Counters {
    /// The columns of `/proc/stat`: user, nice, system, idle, iowait, irq, softirq and steal.
    ticks: [u64; 8],
    /// The time for which the busiest disk has had a request.
    disk_ms: u64,
    disk_bytes: u64,
}

impl Counters {
    /// What the kernel does not show counts as zero.
    pub fn now() -> Self {
        let read = |path| fs::read_to_string(path).unwrap_or_default();
        let column = |line: &str, index| -> u64 {
            let word = line.split_whitespace().nth(index);
            word.and_then(|it| it.parse().ok()).unwrap_or(0)
        };
        let (cores, disks) = (read("/proc/stat"), read("/proc/diskstats"));
        let busiest = disks.lines().max_by_key(|line| column(line, 12));
        let disk = busiest.unwrap_or_default();
        Self {
            ticks: std::array::from_fn(|index| column(&cores, 1 + index)),
            disk_ms: column(disk, 12),
            disk_bytes: 512 * (column(disk, 5) + column(disk, 9)),
        }
    }

    /// The share of the cores' time that was not idle.
    pub fn busy_share(self) -> f64 {
        let [_, _, _, idle, awaiting_disk, ..] = self.ticks;
        1.0 - (idle + awaiting_disk) as f64 / self.ticks.iter().sum::<u64>().max(1) as f64
    }

    /// The counts since an earlier reading.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            ticks: std::array::from_fn(|at| self.ticks[at].saturating_sub(earlier.ticks[at])),
            disk_ms: self.disk_ms.saturating_sub(earlier.disk_ms),
            disk_bytes: self.disk_bytes.saturating_sub(earlier.disk_bytes),
        }
    }
}

/// One machine's figures.
#[derive(Serialize, Deserialize)]
pub(crate) struct MachineReport {
    machine: usize,
    /// How long its clients took to open their volumes, if it has any.
    storm_ms: Option<Percentiles>,
    steps: Vec<Spending>,
}

/// One machine in one step. The first six figures are shares of its cores, and add up to 1.
#[derive(Serialize, Deserialize)]
struct Spending {
    user: f64,
    kernel: f64,
    /// Nearly all of this is the network's.
    interrupts: f64,
    /// Idle, while a thread waits for the disk.
    awaiting_disk: f64,
    idle: f64,
    /// Withheld by the host of a virtual machine.
    stolen: f64,
    /// The cores of the fleet's own processes. The rest of the busy time is other programs'.
    own_cores: f64,
    /// The share of the time in which the disk had a request.
    disk_busy: f64,
    disk_megabytes_per_second: f64,
    calls_per_second: f64,
    write_ms: Option<Percentiles>,
    read_ms: Option<Percentiles>,
}

impl MachineReport {
    /// `stats` are those of the machine's own clients.
    pub fn new(
        usage: &MachineUsage,
        stats: Option<&Stats>,
        steps: impl Iterator<Item = Range<usize>>,
    ) -> Self {
        Self {
            machine: usage.machine,
            storm_ms: stats.map(|it| it.storm.percentiles()),
            steps: steps.map(|it| Spending::new(usage, stats, it)).collect(),
        }
    }
}

impl Spending {
    fn new(usage: &MachineUsage, stats: Option<&Stats>, seconds: Range<usize>) -> Self {
        let readings = &usage.seconds[seconds.clone()];
        let mean = |count: &dyn Fn(&Counters) -> u64| {
            let counts = readings.iter().map(|it| count(&it.counters));
            counts.sum::<u64>() as f64 / readings.len() as f64
        };
        let all_ticks = mean(&|it| it.ticks.iter().sum()).max(1.0);
        let [user, nice, kernel, idle, awaiting_disk, hard, soft, stolen] =
            std::array::from_fn(|at| mean(&|it| it.ticks[at]) / all_ticks);

        let mut calls = Second::default();
        for second in stats.iter().flat_map(|it| &it.seconds[seconds.clone()]) {
            calls.add(second);
        }
        Self {
            user: user + nice,
            kernel,
            interrupts: hard + soft,
            awaiting_disk,
            idle,
            stolen,
            own_cores: readings.iter().map(|it| it.own_cores).sum::<f64>() / readings.len() as f64,
            disk_busy: mean(&|it| it.disk_ms) / 1e3,
            disk_megabytes_per_second: mean(&|it| it.disk_bytes) / 1e6,
            calls_per_second: (calls.reads + calls.writes) as f64 / readings.len() as f64,
            write_ms: stats.map(|_| calls.write_latencies.percentiles()),
            read_ms: stats.map(|_| calls.read_latencies.percentiles()),
        }
    }
}
