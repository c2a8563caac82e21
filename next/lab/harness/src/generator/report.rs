//! Counts, latencies and CPU time, and how they are printed.

use std::fmt;

use crate::nbd::{Command, Request};
use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use serde::Serialize;
use stonework_lab_history::clock::monotonic_ns;

const READ_BOUND_US: f64 = 5_000.0;
const WRITE_BOUND_US: f64 = 10_000.0;
pub(crate) const MAX_NS: u64 = 1 << 40;

/// What one worker saw in one step.
pub(crate) struct StepStats {
    pub created_ns: u64,
    pub overloaded: bool,
    pub write_errors: u64,
    bytes: u64,
    /// The latencies of reads, of writes and of flushes, and how late the generator started them.
    nanoseconds: [Histogram<u64>; 4],
}

impl StepStats {
    pub(crate) fn new() -> Self {
        let histogram = |_| Histogram::new_with_max(MAX_NS, 3).expect("the bounds are valid");
        Self {
            created_ns: monotonic_ns(),
            overloaded: false,
            write_errors: 0,
            bytes: 0,
            nanoseconds: std::array::from_fn(histogram),
        }
    }

    pub(crate) fn add(&mut self, request: Request, latency_ns: u64) {
        self.bytes += u64::from(request.length);
        let kind = match request.command {
            Command::Read => 0,
            Command::Flush => 2,
            Command::Write | Command::Trim | Command::WriteZeroes => 1,
        };
        self.nanoseconds[kind].saturating_record(latency_ns);
    }

    pub(crate) fn add_lateness(&mut self, late_ns: u64) {
        self.nanoseconds[3].saturating_record(late_ns);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.overloaded |= other.overloaded;
        self.write_errors += other.write_errors;
        self.bytes += other.bytes;
        self.nanoseconds
            .iter_mut()
            .zip(&other.nanoseconds)
            .for_each(|(ours, theirs)| *ours += theirs);
    }
}

/// Returns the CPU time, in user and kernel mode, that these processes have used so far.
pub fn cpu_seconds(pids: &[u32]) -> Result<f64> {
    let mut total = 0.0;
    for &pid in pids {
        let mut clock = 0;
        let mut used = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        // SAFETY: each call writes only to the local that it is given.
        let found = unsafe {
            libc::clock_getcpuclockid(pid as _, &mut clock) == 0
                && libc::clock_gettime(clock, &mut used) == 0
        };
        ensure!(
            found,
            "process {pid} is not running, so its CPU time cannot be charged"
        );
        total += used.tv_sec as f64 + used.tv_nsec as f64 / 1e9;
    }
    Ok(total)
}

/// A distribution of times, in microseconds.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are percentiles")]
pub struct Latency {
    pub count: u64,
    pub p50_us: f64,
    pub p90_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    pub p9999_us: f64,
    pub max_us: f64,
}

impl Latency {
    pub(crate) fn of(nanoseconds: &Histogram<u64>) -> Self {
        let at = |quantile| nanoseconds.value_at_quantile(quantile) as f64 / 1e3;
        Self {
            count: nanoseconds.len(),
            p50_us: at(0.5),
            p90_us: at(0.9),
            p99_us: at(0.99),
            p999_us: at(0.999),
            p9999_us: at(0.9999),
            max_us: at(1.0),
        }
    }
}

/// The result of one step. An I/O is a read or a write; flushes are not counted.
#[derive(Clone, Debug, Serialize)]
pub struct Measurement {
    /// The rate of an open loop, in I/Os a second.
    pub offered_iops: Option<f64>,
    /// The time from the start to the last reply.
    pub seconds: f64,
    /// The rate that was reached, in I/Os a second.
    pub iops: f64,
    /// The throughput, in millions of bytes a second.
    pub megabytes_per_second: f64,
    /// The latency of reads. In an open loop, all latencies count from when a request was due.
    pub read: Latency,
    /// The latency of writes.
    pub write: Latency,
    /// The latency of flushes.
    pub flush: Latency,
    /// The part of the latency that passed before the generator queued the request.
    pub generator_lateness: Latency,
    /// The cores that the generator used.
    pub generator_cores: f64,
    /// The cores that the charged processes used.
    pub cores: Option<f64>,
    /// The I/Os for each CPU-second of the charged processes.
    pub ios_per_cpu_second: Option<f64>,
    /// Writes that failed. They count in no rate and no latency.
    pub write_errors: u64,
    /// The open loop fell seconds behind and gave up.
    pub overloaded: bool,
    /// Read p99.9 was at most 5 ms and write p99.9 at most 10 ms.
    pub within_bounds: bool,
}

impl Measurement {
    pub(crate) fn new(
        stats: &StepStats,
        offered_iops: Option<f64>,
        seconds: f64,
        cpu: Option<f64>,
        own_cpu: f64,
    ) -> Self {
        let [read, write, flush, generator_lateness] =
            stats.nanoseconds.each_ref().map(Latency::of);
        let ios = (read.count + write.count) as f64;
        Self {
            offered_iops,
            seconds,
            iops: ios / seconds,
            megabytes_per_second: stats.bytes as f64 / 1e6 / seconds,
            read,
            write,
            flush,
            generator_lateness,
            generator_cores: own_cpu / seconds,
            cores: cpu.map(|cpu| cpu / seconds),
            ios_per_cpu_second: cpu.map(|cpu| ios / cpu),
            write_errors: stats.write_errors,
            overloaded: stats.overloaded,
            within_bounds: !stats.overloaded
                && read.p999_us <= READ_BOUND_US
                && write.p999_us <= WRITE_BOUND_US,
        }
    }

    /// The heading of a table whose rows are displayed measurements.
    pub const HEADING: &str = " offered     IOPS    MB/s |  read µs: p50     p99   p99.9      max \
        | write µs: p50     p99   p99.9      max | cores  I/Os/CPU-s | own cores  late p99.9";
}

impl fmt::Display for Measurement {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let or_dash = |value: Option<f64>, digits| {
            value.map_or("-".into(), |value| format!("{value:.digits$}"))
        };
        write!(
            out,
            "{:>8} {:>8.0} {:>7.1} |",
            or_dash(self.offered_iops, 0),
            self.iops,
            self.megabytes_per_second
        )?;
        for Latency {
            p50_us,
            p99_us,
            p999_us,
            max_us,
            ..
        } in [self.read, self.write]
        {
            write!(
                out,
                " {p50_us:>13.0} {p99_us:>7.0} {p999_us:>7.0} {max_us:>8.0} |"
            )?;
        }
        write!(
            out,
            " {:>5} {:>11} |",
            or_dash(self.cores, 2),
            or_dash(self.ios_per_cpu_second, 0)
        )?;
        write!(
            out,
            " {:>9.2} {:>11.0}",
            self.generator_cores, self.generator_lateness.p999_us
        )?;
        if self.write_errors > 0 {
            write!(out, "  {} writes failed", self.write_errors)?;
        }
        match (self.offered_iops, self.overloaded, self.within_bounds) {
            (_, true, _) => write!(out, "  overloaded"),
            (Some(_), _, false) => write!(out, "  over the bounds"),
            _ => Ok(()),
        }
    }
}
