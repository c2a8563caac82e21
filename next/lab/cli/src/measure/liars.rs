//! The throughput that correct clients keep while f servers of every group lie.

use std::time::Duration;

use anyhow::Result;
use stonework_lab_harness::{Pace, Pattern, seconds};
use stonework_lab_lies::server::{Mode, set_mode};

use super::{Rig, wait_healthy};

const WARM_UP: Duration = Duration::from_secs(2);

/// Throughput under each lie of f servers, against the same proxies passing honestly just before
/// and just after
#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The lies; all of them by default
    #[arg(long, value_delimiter = ',')]
    only: Vec<Mode>,
    /// The kind of requests
    #[arg(long, value_enum, default_value_t = Pattern::Mix)]
    pattern: Pattern,
    /// Requests in flight on each volume
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    /// How long each step is measured, in seconds. A lie's begins with the lie
    #[arg(long, default_value = "5", value_parser = seconds)]
    duration: Duration,
}

pub(super) fn measure(rig: &mut Rig, arguments: &Arguments) -> Result<()> {
    let pattern = arguments.pattern;
    let pace = Pace::Closed(arguments.depth.into());
    let honest_iops = |rig: &mut Rig| -> Result<f64> {
        tell_liars(rig, Mode::Honest)?;
        wait_healthy(&rig.cluster)?;
        rig.load(pattern, pace, WARM_UP)?;
        Ok(rig.load(pattern, pace, arguments.duration)?.iops)
    };
    println!("lie           before    lying    after   kept   slowest (I/Os a second; ms)");
    let mut before = honest_iops(rig)?;
    for &mode in if arguments.only.is_empty() {
        &Mode::LIES[..]
    } else {
        &arguments.only
    } {
        tell_liars(rig, mode)?;
        let lying = rig.load(pattern, pace, arguments.duration)?;
        let after = honest_iops(rig)?;
        let percent = 200.0 * lying.iops / (before + after);
        let slowest_ms = lying.read.max_us.max(lying.write.max_us) / 1e3;
        println!(
            "{:<12}{before:>8.0} {:>8.0} {after:>8.0} {percent:>5.0}% {slowest_ms:>9.0}",
            mode.to_string(),
            lying.iops
        );
        before = after;
    }
    Ok(())
}

fn tell_liars(rig: &Rig, mode: Mode) -> Result<()> {
    let servers = rig.cluster.servers();
    let lab = std::env::current_exe()?;
    let liars = &servers[..rig.cluster.settings().code.faults()];
    liars
        .iter()
        .try_for_each(|server| set_mode(&rig.cluster, &server.name, mode, &lab))
}
