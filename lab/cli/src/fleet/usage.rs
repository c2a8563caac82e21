//! What a machine and its processes use, second by second, as `/proc` reports it.
//!
//! A fleet's figures mean little if its machines were saturated, so every report says how busy they
//! were.

use std::collections::BTreeMap;
use std::fs;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::fleet::spending::Counters;

/// The unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;
const PAGE_BYTES: u64 = 4096;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    /// The share of the machine's cores that was not idle, whatever ran on them.
    pub busy: f64,
    /// The cores that its manager, servers or workers kept busy.
    pub own_cores: f64,
    /// The most cores that any one of those processes used.
    pub most_cores: f64,
    pub most_memory_bytes: u64,
    pub most_descriptors: u64,
    /// The descriptors of all those processes together.
    pub descriptors: u64,
    /// The TCP segments that the machine sent.
    pub packets: u64,
    pub counters: Counters,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct MachineUsage {
    pub machine: usize,
    pub cores: usize,
    /// The number of nodes that ended by themselves.
    pub died: usize,
    pub seconds: Vec<Usage>,
}

pub(crate) struct UsageSampler {
    counters: Counters,
    packets: u64,
    process_ticks: BTreeMap<u32, u64>,
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace()
        .map(|word| word.parse().unwrap_or(0))
        .collect()
}

fn packets_sent() -> Option<u64> {
    let text = fs::read_to_string("/proc/net/snmp").ok()?;
    let mut lines = text.lines().filter(|line| line.starts_with("Tcp:"));
    let column = lines
        .next()?
        .split_whitespace()
        .position(|name| name == "OutSegs")?;
    numbers(lines.next()?).get(column).copied()
}

/// Returns a process's time on the CPU, its resident bytes and its descriptors.
fn process_figures(pid: u32) -> Option<(u64, u64, u64)> {
    let fields = numbers(
        fs::read_to_string(format!("/proc/{pid}/stat"))
            .ok()?
            .rsplit_once(')')?
            .1,
    );
    // From Linux 6.2 on, that is the folder's size, which is far cheaper to ask for than its list.
    let folder = format!("/proc/{pid}/fd");
    let descriptors = match fs::metadata(&folder).ok()?.len() {
        0 => fs::read_dir(&folder).ok()?.count() as u64,
        count => count,
    };
    Some((
        fields.get(11)? + fields.get(12)?,
        fields.get(21)? * PAGE_BYTES,
        descriptors,
    ))
}

impl UsageSampler {
    pub fn new(pids: &[u32]) -> Self {
        let mut sampler = Self {
            counters: Counters::default(),
            packets: 0,
            process_ticks: BTreeMap::new(),
        };
        sampler.read(pids);
        sampler
    }

    /// Returns what has been used since the last call, which is meant to be a second ago.
    pub fn read(&mut self, pids: &[u32]) -> Usage {
        let now = Counters::now();
        let counters = now.since(std::mem::replace(&mut self.counters, now));
        let sent = packets_sent().unwrap_or_default();
        let packets = sent.saturating_sub(std::mem::replace(&mut self.packets, sent));
        let mut reading = Usage {
            busy: counters.busy_share(),
            counters,
            packets,
            ..Usage::default()
        };
        for &pid in pids {
            let Some((ticks, memory_bytes, descriptors)) = process_figures(pid) else {
                continue;
            };
            let before = self.process_ticks.insert(pid, ticks).unwrap_or(0);
            let cores = ticks.saturating_sub(before) as f64 / TICKS_PER_SECOND;
            reading.own_cores += cores;
            reading.most_cores = reading.most_cores.max(cores);
            reading.most_memory_bytes = reading.most_memory_bytes.max(memory_bytes);
            reading.most_descriptors = reading.most_descriptors.max(descriptors);
            reading.descriptors += descriptors;
        }
        reading
    }
}
