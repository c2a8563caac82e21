//! The benchmark on a lived-in cluster: nearly full, overwritten at random, and far larger than its
//! caches.
//!
//! An empty disk and a warm cache hide garbage collection, fragmentation and index misses, which
//! decide how a store performs for most of its life. So each subject is filled and aged first, and
//! all rows are then measured on that one cluster, in an order that keeps it aged. Subjects take
//! turns on the same cores and the same disk.
//!
//! Invariant: every answer is checked, and a wrong one voids all figures of its subject.

mod loads;
mod summary;
mod tails;
mod trial;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use stonework_control::Size;
use stonework_lab_harness::merge_settings;
use stonework_map::Code;
use toml::Table;

pub(crate) use self::summary::table;
use crate::nbd_load::trace;
use crate::performance::machine;
use crate::performance::subject::{self, KIB, MIB, Shape};

/// What `--fill` allows each server for a block's proofs and index, beside its share of the data.
const METADATA_BYTES: u64 = 128;
/// Fewer volumes get more connections each, so that as many requests are in flight.
const CONNECTIONS: u32 = 16;
/// A p99.9 rests on 50 requests if it has this many.
const TAIL_SAMPLES: u64 = 50_000;
/// The most data of the `cached` subject, which the default cache holds with room to spare.
const MAX_CACHED_MIB: u32 = 2048;

/// Measure a lived-in cluster: nearly full, overwritten at random, and far larger than its caches.
///
/// It starts each subject, fills and ages it, measures the rows with every answer checked, and
/// removes it. The last thing that it prints is a table, with a column for each subject and fill.
/// Run it on a quiet machine.
#[derive(Debug, clap::Parser)]
#[command(after_help = "For one kind of load on a running cluster, see `stonework-lab nbd-load`.")]
pub struct Arguments {
    /// What to measure. The targets are judged for the first
    #[arg(long, value_enum, value_delimiter = ',', default_value = "stonework")]
    subject: Vec<Subject>,
    /// Measure these volumes of a running system instead, and OVERWRITE them. Its caches and
    /// capacity are yours to set
    #[arg(long, num_args = 1.., conflicts_with_all = ["subject", "fill", "data", "volumes", "peer", "cache_ratio", "set", "binary"])]
    uris: Vec<String>,
    /// Stored data as a percentage of `capacity_bytes`. Each gets a cluster of its own
    #[arg(long, value_delimiter = ',', default_value = "85", value_parser = clap::value_parser!(u8).range(1..=100))]
    fill: Vec<u8>,
    /// The rows to measure [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    rows: Vec<Row>,
    /// The erasure code. There are as many servers, or OSDs, as it is wide
    #[arg(long, default_value = "4+2")]
    code: Code,
    /// The volumes' block size
    #[arg(long, default_value = "4K")]
    block_size: Size,
    /// How many volumes there are
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=1024))]
    volumes: u32,
    /// The size of the volumes together
    #[arg(long, default_value = "8G")]
    data: Size,
    /// How many times larger a server's fragments are than its cache
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..))]
    cache_ratio: u32,
    /// How long each figure is measured, in seconds
    #[arg(long, default_value = "30", value_parser = stonework_lab_harness::seconds)]
    duration: Duration,
    /// How long the overwrite row lasts, in seconds [default: --duration]
    #[arg(long, value_parser = stonework_lab_harness::seconds)]
    overwrite_duration: Option<Duration>,
    /// How many times the data is overwritten at random before it is measured
    #[arg(long, default_value_t = 1)]
    age: u64,
    /// Stop ageing after this many seconds. The table says how far it came
    #[arg(long, default_value = "3600", value_parser = stonework_lab_harness::seconds)]
    max_age_duration: Duration,
    /// The main load's I/Os a second
    #[arg(long, default_value_t = 6000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The I/Os a second of a provider's load
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(1..))]
    provider_rate: u32,
    /// The rows `main` and `provider` last until about this many reads have ended, and at least for
    /// --duration
    #[arg(long, default_value_t = TAIL_SAMPLES)]
    samples: u64,
    /// Chooses the requests and their times; the data is new in every run
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// Also replay this trace on the first volume, wrapped round its size. It is in CloudPhysics' CSV:
    /// version, time, SCSI operation, bytes, sector
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// The script of the subject `peer`, which takes the commands and the settings of lab/peers/peer
    #[arg(long, value_name = "SCRIPT", required_if_eq("subject", "peer"))]
    peer: Option<PathBuf>,
    /// A line of TOML for each server's configuration, such as 'limits.threads = 2'. It may be
    /// repeated
    #[arg(long, value_name = "TOML")]
    set: Vec<String>,
    /// Another build's `stonework` command. No server stutters then, since the proxy speaks this
    /// build's protocol
    #[arg(long)]
    binary: Option<PathBuf>,
    /// How many cores the daemons and the generator share
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// Where the data goes, in a folder named stonework-bench that is emptied
    #[arg(long, default_value = "target")]
    scratch: PathBuf,
    /// Also write every measurement to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Subject {
    /// Stonework, lived-in
    Stonework,
    /// Stonework with no capacity, and at most 2 GiB of data, all of it in the caches
    Cached,
    /// Ceph with three replicas, and the same cache
    CephRep,
    /// Ceph with an erasure pool, and the same cache
    CephEc,
    /// nbdkit on one cached file for each volume, which syncs every write: the floor
    Nbdkit,
    /// Any other store, which the script --peer starts
    Peer,
    /// The volumes of --uris
    #[value(skip)]
    Given,
}

/// The rows, in the order of measuring. Large sequential writes undo the ageing, so they come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Row {
    /// 1 MiB sequential reads, before ageing
    FreshRead,
    /// 4 KiB random writes
    #[value(name = "write-4k")]
    Write4k,
    /// 4 KiB random writes, one at a time
    LoneWrite,
    /// 4 KiB random reads, and the disk reads for each cold fragment
    #[value(name = "read-4k")]
    Read4k,
    /// 1 MiB sequential reads, after ageing
    AgedRead,
    /// 64 KiB random writes
    #[value(name = "write-64k")]
    Write64k,
    /// Random writes of mixed sizes, flat out
    Overwrite,
    /// The time that a killed server takes to start
    Start,
    /// The main load at --rate, while one server stutters
    Mix,
    /// The main load at --rate, beside a server that keeps stopping. Only if it is named
    Main,
    /// A provider's load at --provider-rate, beside that server too. Only if it is named
    Provider,
    /// Reads with and without a server that keeps stopping, and the bare disk's. Only if it is named
    Staller,
    /// The longest waits in takeovers, and when a server dies. Only if it is named
    Pauses,
    /// A quiet volume beside loud ones. Only if it is named
    Quiet,
    /// The highest rate of the main load that keeps its bounds, from --rate/8 to 8 times it. Only if it is named
    HighestRate,
    /// The main load at --rate, while a wiped server rebuilds. It is measured only if it is named
    Rebuild,
    /// One volume alone, at QEMU's depth of 16. It is measured only if it is named
    OneGuest,
    /// One volume alone, at a depth of 64. It is measured only if it is named
    OneVolume,
    /// 1 MiB sequential writes
    #[value(name = "write-1m")]
    Write1m,
}

/// All that one run has measured.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    machine: String,
    commit: String,
    /// The code, sizes and times, in words.
    conditions: String,
    columns: Vec<Column>,
}

/// The figures of one subject at one fill.
#[derive(Debug, Serialize, Deserialize)]
struct Column {
    subject: Subject,
    fill_percent: Option<u8>,
    /// Why the measurements ended early.
    error: Option<String>,
    results: Map<String, Value>,
}

impl Report {
    /// Fails if any subject has.
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            self.columns.iter().all(|column| column.error.is_none()),
            "some measurements have failed"
        );
        Ok(())
    }
}

impl Column {
    fn name(&self) -> String {
        match self.subject {
            Subject::Stonework => format!("{}% full", self.fill_percent.unwrap_or_default()),
            Subject::Cached => "CACHED".into(),
            Subject::CephRep => "ceph-rep".into(),
            Subject::CephEc => "ceph-ec".into(),
            Subject::Nbdkit => "nbdkit".into(),
            Subject::Peer => "peer".into(),
            Subject::Given => "given".into(),
        }
    }

    fn add(&mut self, name: &str, result: impl Serialize) -> Result<()> {
        self.results
            .insert(name.into(), serde_json::to_value(result)?);
        Ok(())
    }
}

impl Arguments {
    fn check(&self) -> Result<()> {
        let data_bytes = self.data.0;
        let volumes = self.volumes;
        let unit_mib = volumes * CONNECTIONS.div_ceil(volumes);
        let is_whole = data_bytes.is_multiple_of(u64::from(unit_mib) * u64::from(MIB))
            && (1..1 << 50).contains(&data_bytes);
        ensure!(
            is_whole,
            "--data must be a multiple of {unit_mib}M\nhint: it is divided among {volumes} volumes"
        );

        let is_block_size =
            self.block_size.0.is_power_of_two() && (4 << 10..=1 << 20).contains(&self.block_size.0);
        ensure!(
            is_block_size,
            "--block-size is {}\nhint: use a power of two, such as 4K or 64K",
            self.block_size
        );
        ensure!(
            !self.duration.is_zero(),
            "--duration is 0\nhint: a lived-in figure takes 30 seconds"
        );
        self.trace.as_deref().map(trace::load).transpose()?;
        self.server_settings(self.data.0, self.fill[0]).map(drop)
    }

    fn has_row(&self, row: Row) -> bool {
        self.rows.is_empty() || self.rows.contains(&row)
    }

    fn folder(&self) -> PathBuf {
        self.scratch.join("stonework-bench")
    }

    /// Each server is in every group, so it holds one fragment of each block.
    fn fragment_bytes(&self, data_bytes: u64) -> u64 {
        data_bytes / self.code.data() as u64
    }

    fn cache_bytes(&self) -> u64 {
        self.fragment_bytes(self.data.0) / u64::from(self.cache_ratio)
    }

    /// The capacity comes from a formula and not from the files, so that a wasteful store is not
    /// given a larger disk.
    fn server_settings(&self, data_bytes: u64, fill_percent: u8) -> Result<Table> {
        let stored_bytes =
            self.fragment_bytes(data_bytes) + data_bytes / self.block_size.0 * METADATA_BYTES;
        let capacity_bytes = stored_bytes * 100 / u64::from(fill_percent);

        let lines = format!(
            "store.cache_bytes = {}\nstore.capacity_bytes = {capacity_bytes}",
            self.cache_bytes()
        );
        let mut settings: Table = lines.parse()?;
        merge_settings(&mut settings, &self.given_settings()?);
        Ok(settings)
    }

    fn given_settings(&self) -> Result<Table> {
        self.set
            .join("\n")
            .parse()
            .context("--set is not TOML\nhint: write it as 'limits.threads = 2'")
    }

    /// A cluster that is lived-in at this fill, or without one a cached cluster.
    fn shape(&self, fill_percent: Option<u8>) -> Result<Shape> {
        let data_mib = (self.data.0 / u64::from(MIB)) as u32;
        let (data_mib, settings) = match fill_percent {
            Some(percent) => (data_mib, self.server_settings(self.data.0, percent)?),
            None => (data_mib.min(MAX_CACHED_MIB), self.given_settings()?),
        };

        Ok(Shape {
            binary: self
                .binary
                .clone()
                .map_or_else(stonework_dev::binary_beside_this, Ok)?,
            code: self.code.to_string(),
            block_bytes: self.block_size.0 as u32,
            volumes: self.volumes,
            data_mib,
            connections: 1,
            gateways: 1 + u16::from(self.rows.contains(&Row::Pauses)),
            settings,
        })
    }

    fn conditions(&self, cores: u32) -> String {
        let seconds = self.duration.as_secs_f64();
        if !self.uris.is_empty() {
            return format!(
                "{} given volumes, {seconds} s for each figure",
                self.uris.len()
            );
        }

        let is_in_memory = machine::file_system(&self.scratch).is_some_and(|name| name == "tmpfs");
        let is_lived_in =
            self.data.0 >= 8 << 30 && self.cache_ratio >= 64 && seconds >= 30.0 && !is_in_memory;
        format!(
            "{}{}, {} KiB blocks, {} in {} volumes, cache 1/{}, {seconds} s for each figure, {cores} cores{}",
            if is_lived_in && self.age > 0 {
                ""
            } else {
                "REDUCED, not lived-in: "
            },
            self.code,
            self.block_size.0 / u64::from(KIB),
            self.data,
            self.volumes,
            self.cache_ratio,
            self.set
                .iter()
                .map(|line| format!(", {line}"))
                .collect::<String>(),
        )
    }

    fn empty_columns(&self) -> Vec<Column> {
        let subjects = if self.uris.is_empty() {
            &self.subject[..]
        } else {
            &[Subject::Given]
        };
        let mut columns = Vec::new();
        for &subject in subjects {
            let fills: Vec<_> = match subject {
                Subject::Stonework => self.fill.iter().copied().map(Some).collect(),
                _ => vec![None],
            };
            let column = |fill_percent| Column {
                subject,
                fill_percent,
                error: None,
                results: Map::new(),
            };
            columns.extend(fills.into_iter().map(column));
        }
        columns
    }
}

/// Runs `stonework-lab bench`. It fails, after printing the table, if a subject failed, and never
/// on a figure.
pub fn run(arguments: &Arguments) -> Result<()> {
    arguments.check()?;
    fs::create_dir_all(&arguments.scratch)?;
    let _lock = machine::lock(&arguments.scratch)?;
    subject::remove_all(&arguments.folder());
    let interrupted = remove_when_interrupted(arguments.folder())?;

    let report = measure(arguments, &interrupted)?;
    println!("{}", table(&report).trim_end());

    if let Some(path) = &arguments.json {
        let text = serde_json::to_string_pretty(&report)? + "\n";
        fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    report.check()
}

/// Measures the subjects one after another. One that fails keeps its figures so far, and the others
/// go on.
pub(crate) fn measure(arguments: &Arguments, interrupted: &AtomicBool) -> Result<Report> {
    let cores = pin_to_cores(arguments.cores.into())?;
    let mut report = Report {
        machine: machine::describe(&arguments.scratch, &format!("all on {cores} of them")),
        commit: machine::commit(),
        conditions: arguments.conditions(cores),
        columns: arguments.empty_columns(),
    };

    for column in &mut report.columns {
        eprintln!("== {}", column.name());
        fs::create_dir_all(arguments.folder())?;

        if let Err(error) = trial::measure(arguments, column) {
            let error = format!("{error:#}");
            eprintln!("== {} FAILED: {error}", column.name());
            if error.contains("WRONG ANSWER") {
                column.results.clear();
            }
            column.error = Some(error);
        }
        subject::remove_all(&arguments.folder());
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
    }
    Ok(report)
}

/// Keeps this thread, and every thread and process that it starts, to at most `count` cores.
/// Returns how many.
fn pin_to_cores(count: usize) -> Result<u32> {
    let allowed = sched_getaffinity(None)?;
    let mut chosen = CpuSet::new();
    for core in (0..CpuSet::MAX_CPU)
        .filter(|&core| allowed.is_set(core))
        .take(count)
    {
        chosen.set(core);
    }

    sched_setaffinity(None, &chosen)?;
    Ok(chosen.count())
}

/// The daemons are detached, and would otherwise outlive a Ctrl-C with all their data.
fn remove_when_interrupted(folder: PathBuf) -> Result<Arc<AtomicBool>> {
    let interrupted = stonework_dev::flag_on(&[Signal::INT, Signal::TERM, Signal::HUP])?;
    let flag = interrupted.clone();
    std::thread::spawn(move || {
        while !flag.load(Ordering::Relaxed) {
            std::thread::sleep(Duration::from_millis(100));
        }
        subject::remove_all(&folder);
        std::process::exit(130);
    });
    Ok(interrupted)
}
