//! `stonework-lab nbd-load`: one kind of checked load on any running NBD server.
//!
//! It fills the volumes, overwrites them, measures, and reads everything back. Every answer is
//! checked, and the first wrong one voids the run. Unless it is given a rate or a depth, it
//! searches for the highest rate that keeps within the bounds on latency.

pub(crate) mod dev;
pub(crate) mod trace;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use stonework_control::Size;
use stonework_lab_harness::nbd::Uri;
use stonework_lab_harness::{
    Generator, MIB, Measurement, Options, Pace, Pattern, Step, Until, seconds,
};

const LOWEST_RATE: f64 = 50.0;
/// With doubling, a hiccup at one rate and an honest miss at the next would hide all that lies
/// between.
const SEARCH_STEP: f64 = std::f64::consts::SQRT_2;
/// The search ends when the highest rate that passed is within this factor of a rate that failed.
const SEARCH_PRECISION: f64 = 1.06;

/// Put one kind of checked load on any running NBD server. THIS OVERWRITES THE VOLUMES.
///
/// With neither --rate nor --depth, it finds the I/Os per CPU-second of the charged processes, at
/// the highest rate where read p99.9 is at most 5 ms and write p99.9 at most 10 ms.
#[derive(Debug, clap::Parser)]
pub struct Arguments {
    /// The volumes, hottest first: nbd://HOST:PORT/EXPORT or nbd+unix:///EXPORT?socket=PATH
    #[arg(required_unless_present = "dir")]
    uris: Vec<Uri>,
    /// A dev cluster, whose gateways and servers are charged. Without URIs, the volumes bench-0,
    /// bench-1, … are made
    #[arg(long, conflicts_with = "pids")]
    dir: Option<PathBuf>,
    /// How many volumes --dir makes
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    volumes: u16,
    /// The size of each
    #[arg(long, default_value = "256M")]
    volume_size: Size,
    /// The processes whose CPU time is charged
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
    /// The kind of requests
    #[arg(long, value_enum, default_value_t = Pattern::Mix)]
    pattern: Pattern,
    /// The size of each request, for the patterns that have one
    #[arg(long, default_value = "4K")]
    size: Size,
    /// Run an open loop at each of these rates, in I/Os a second
    #[arg(long, value_delimiter = ',', conflicts_with = "depth", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Vec<u32>,
    /// Run a closed loop, with this many requests in flight on each connection
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    depth: Option<u16>,
    /// Replay this trace on the first volume, at --depth, in place of a pattern. It is in
    /// CloudPhysics' CSV: version, time, SCSI operation, bytes, sector
    #[arg(
        long,
        value_name = "FILE",
        requires = "depth",
        conflicts_with = "pattern"
    )]
    trace: Option<PathBuf>,
    /// Where the search starts, in I/Os a second
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    start_rate: u32,
    /// Connections to each volume
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// The generator's threads, at most one for each connection
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// How long each step is measured, in seconds
    #[arg(long, default_value = "10", value_parser = seconds)]
    duration: Duration,
    /// How long each step runs before it is measured, in seconds
    #[arg(long, default_value = "1", value_parser = seconds)]
    warm_up: Duration,
    /// How often the volumes are written first: once in order, the rest at random. With 0 they must
    /// hold zeros or an earlier run's data
    #[arg(long, default_value_t = 4)]
    passes: u64,
    /// Do not read everything back at the end
    #[arg(long)]
    no_read_back: bool,
    /// Accept sectors that match no write. Only for a server, such as nbdkit, that mixes the bytes
    /// of overlapping requests within a sector, which NBD allows
    #[arg(long)]
    tolerate_torn: bool,
    /// Chooses the requests and their times; the data is new in every run
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// All that a run found. There is none if any answer was wrong.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Report {
    /// The kind of requests.
    pub pattern: Pattern,
    /// Each measured step, in order.
    pub steps: Vec<Measurement>,
    /// The open-loop step with the highest rate within the bounds. Its `ios_per_cpu_second` is the
    /// main metric.
    pub best: Option<Measurement>,
}

/// Runs the benchmark and prints its report.
pub fn run(arguments: &Arguments) -> Result<()> {
    let report = measure(arguments)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else if let Some(best) = &report.best {
        println!(
            "highest rate within the bounds: {:.0} I/Os a second",
            best.iops
        );
        best.ios_per_cpu_second
            .inspect(|number| println!("I/Os per CPU-second at that rate: {number:.0}"));
    } else if arguments.depth.is_none() {
        println!("no rate was within the bounds");
    }
    Ok(())
}

/// Runs the benchmark, printing each step as it ends.
pub fn measure(arguments: &Arguments) -> Result<Report> {
    ensure!(
        (512..=32 * MIB).contains(&arguments.size.0),
        "--size must be from 512 to 32M"
    );
    let say = |line: &dyn std::fmt::Display| {
        if arguments.json {
            eprintln!("{line}")
        } else {
            println!("{line}")
        }
    };
    let trace = arguments.trace.as_deref().map(trace::load).transpose()?;
    let mut uris = arguments.uris.clone();
    let mut pids = arguments.pids.clone();
    if let Some(directory) = &arguments.dir {
        let volumes = if uris.is_empty() {
            arguments.volumes
        } else {
            0
        };
        let (made, charged) = dev::prepare(directory, volumes, arguments.volume_size.0)?;
        uris.extend(made);
        pids = charged;
    }
    let Arguments {
        connections,
        threads,
        tolerate_torn,
        seed,
        ..
    } = *arguments;
    let options = Options {
        connections,
        threads,
        size_bytes: trace.as_deref().map_or(arguments.size.0, trace::end_bytes),
        tolerate_torn,
        seed,
    };
    let mut generator = Generator::connect(&uris, pids, options)?;
    let sweep = |generator: &mut Generator, what: &str, pattern, depth, passes| -> Result<()> {
        if passes > 0 {
            let pace = Pace::Closed(depth);
            let until = Until::Passes(passes);
            let swept = generator.run(Step {
                pattern,
                size_bytes: MIB as u32,
                pace,
                until,
            })?;
            say(&format!(
                "{what} in {:.1} s, at {:.0} MB/s",
                swept.seconds, swept.megabytes_per_second
            ));
        }
        Ok(())
    };
    sweep(
        &mut generator,
        "filled",
        Pattern::Write,
        4,
        arguments.passes.min(1),
    )?;
    sweep(
        &mut generator,
        "overwrote",
        Pattern::Overwrite,
        32,
        arguments.passes.saturating_sub(1),
    )?;

    say(&Measurement::HEADING);
    let mut steps = Vec::new();
    let mut step = |pace| -> Result<Measurement> {
        let lasting = |duration| Step {
            pattern: arguments.pattern,
            size_bytes: arguments.size.0 as u32,
            pace,
            until: Until::Elapsed(duration),
        };
        let measured = if let (Some(requests), Pace::Closed(depth)) = (&trace, pace) {
            generator.replay(requests, depth)?
        } else {
            generator.run(lasting(arguments.warm_up))?;
            generator.run(lasting(arguments.duration))?
        };
        say(&measured);
        steps.push(measured.clone());
        Ok(measured)
    };
    match (arguments.depth, &arguments.rate[..]) {
        (Some(depth), _) => step(Pace::Closed(depth.into())).map(drop)?,
        (None, []) => search(arguments.start_rate.into(), |rate| {
            step(Pace::Open(rate)).map(|measured| (measured.within_bounds, measured.overloaded))
        })?,
        (None, rates) => rates
            .iter()
            .try_for_each(|&rate| step(Pace::Open(rate.into())).map(drop))?,
    }
    sweep(
        &mut generator,
        "read everything back",
        Pattern::Read,
        4,
        (!arguments.no_read_back).into(),
    )?;

    let passed = steps
        .iter()
        .filter(|step| step.within_bounds && step.offered_iops.is_some());
    let best = passed.max_by(|a, b| a.iops.total_cmp(&b.iops)).cloned();
    Ok(Report {
        pattern: arguments.pattern,
        steps,
        best,
    })
}

/// Raises the rate until three steps in a row fail, since one hiccup can fail a step at any rate,
/// and then bisects. `step` tells whether a rate was within the bounds, and whether it overloaded
/// the server.
pub fn search(start_rate: f64, mut step: impl FnMut(f64) -> Result<(bool, bool)>) -> Result<()> {
    let (mut rate, mut passed, mut failures) = (start_rate, None, 0);
    while failures < 3 {
        match step(rate)? {
            (true, _) => (passed, failures) = (Some(rate), 0),
            (false, overloaded) => failures += 1 + 2 * u32::from(overloaded),
        }
        rate = (rate * SEARCH_STEP).round();
    }
    rate = start_rate / 2.0;
    while passed.is_none() && rate >= LOWEST_RATE {
        passed = step(rate)?.0.then_some(rate);
        rate /= 2.0;
    }
    let Some(mut low) = passed else { return Ok(()) };
    let mut high = 2.0 * low;
    while high > low * SEARCH_PRECISION {
        let middle = (low * high).sqrt().round();
        if step(middle)?.0 {
            low = middle
        } else {
            high = middle
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_finds_the_limit_past_a_hiccup_and_below_its_start() {
        for limit in [300.0, 23_456.0] {
            let mut best = 0.0;
            let step = |rate: f64| {
                let passes = rate <= limit
                    && !(3900.0..4100.0).contains(&rate)
                    && !(15_000.0..17_000.0).contains(&rate);
                best = if passes { rate.max(best) } else { best };
                Ok((passes, false))
            };
            search(2000.0, step).unwrap();
            assert!(best * SEARCH_PRECISION >= limit, "{best}");
        }
    }
}
