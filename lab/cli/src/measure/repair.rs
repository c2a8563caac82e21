//! How long one server takes to catch up and to rebuild, and what clients feel of it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use stonework_dev::Cluster;
use stonework_lab_harness::{Measurement, Pace, Pattern};

use super::{Rig, wait_healthy};

const VICTIM: &str = "server-0";
const MISSED_SHARE: f64 = 0.01;
const MISSING_RATE: f64 = 2000.0;
const WARM_UP: Duration = Duration::from_secs(2);

/// A rebuild and a catching up, without the throttle and with it; and the clients' p99 during a
/// throttled rebuild
#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    /// The clients' open loop, in I/Os a second
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
}

pub(super) fn measure(rig: &mut Rig, arguments: &Arguments) -> Result<()> {
    let throttle = rig.cluster.admin()?.status()?.rebuild_bytes_per_second;
    rig.cluster.admin()?.set_rebuild_rate(None)?;
    let unthrottled = rebuild_and_catch_up(rig, "no throttle");
    rig.cluster.admin()?.set_rebuild_rate(throttle)?;
    unthrottled?;
    let rebuild = rebuild_and_catch_up(rig, "throttled")?;

    // Load slows a rebuild down, so a step a little shorter than an idle one lies wholly within it.
    let pace = Pace::Open(arguments.rate.into());
    let duration = rebuild.mul_f64(0.9);
    rig.load(Pattern::Mix, pace, duration.max(WARM_UP))?;
    let before = rig.load(Pattern::Mix, pace, duration)?;
    wipe(&rig.cluster)?;
    rig.cluster.start(&[VICTIM])?;
    let during = rig.load(Pattern::Mix, pace, duration)?;
    let megabytes_per_second = rebuilt_bytes(&rig.cluster)? as f64 / 1e6 / during.seconds;
    wait_healthy(&rig.cluster)?;
    rig.load(Pattern::Mix, pace, WARM_UP)?;
    let after = rig.load(Pattern::Mix, pace, duration)?;
    println!(
        "clients at {} I/Os a second, while it rebuilds {megabytes_per_second:.0} MB/s:",
        arguments.rate
    );
    let steps = [before, during, after];
    print_tail(
        "read",
        steps.each_ref().map(|step: &Measurement| step.read.p99_us),
    );
    print_tail("write", steps.each_ref().map(|step| step.write.p99_us));
    Ok(())
}

fn print_tail(kind: &str, p99_us: [f64; 3]) {
    let [before, during, after] = p99_us.map(|microseconds| microseconds / 1e3);
    let ratio = 2.0 * during / (before + after);
    println!(
        "  {kind} p99 {before:.2} ms before, {during:.2} during, {after:.2} after: {ratio:.2} times"
    );
}

/// Returns the time of the rebuild. Both times run from the server's start until the manager says
/// that all is ok.
fn rebuild_and_catch_up(rig: &mut Rig, label: &str) -> Result<Duration> {
    empty_caches(&rig.cluster)?;
    wipe(&rig.cluster)?;
    let rebuild = start_and_wait_healthy(&rig.cluster)?;
    let megabytes = rebuilt_bytes(&rig.cluster)? as f64 / 1e6;
    let seconds = rebuild.as_secs_f64();
    println!(
        "{label}: an empty disk rebuilt {megabytes:.0} MB in {seconds:.2} s, at {:.0} MB/s",
        megabytes / seconds
    );

    rig.cluster.kill(VICTIM)?;
    let blocks = (rig.data_bytes / rig.cluster.settings().block_bytes) as f64;
    let duration = Duration::from_secs_f64(blocks * MISSED_SHARE / MISSING_RATE);
    let missed = rig
        .load(Pattern::Randwrite, Pace::Open(MISSING_RATE), duration)?
        .write
        .count;
    let catching_up = start_and_wait_healthy(&rig.cluster)?.as_secs_f64();
    println!(
        "{label}: after missing {:.2}% of its blocks it caught up in {catching_up:.2} s; 5% of the rebuild and 2 s is {:.2} s",
        100.0 * missed as f64 / blocks,
        0.05 * seconds + 2.0
    );
    Ok(rebuild)
}

/// Restarts all servers, since a real rebuild finds little of what it needs in its peers' memory.
fn empty_caches(cluster: &Cluster) -> Result<()> {
    cluster
        .servers()
        .iter()
        .try_for_each(|server| cluster.stop(&server.name))?;
    start_and_wait_healthy(cluster).map(drop)
}

fn wipe(cluster: &Cluster) -> Result<()> {
    cluster.kill(VICTIM)?;
    Ok(std::fs::remove_dir_all(
        cluster
            .node(VICTIM)?
            .data_dir
            .context("a server has a disk")?,
    )?)
}

fn start_and_wait_healthy(cluster: &Cluster) -> Result<Duration> {
    let started = Instant::now();
    cluster.start(&[])?;
    wait_healthy(cluster)?;
    Ok(started.elapsed())
}

fn rebuilt_bytes(cluster: &Cluster) -> Result<u64> {
    let server = cluster
        .admin()?
        .list_servers()?
        .into_iter()
        .find(|server| server.name == VICTIM);
    Ok(server
        .context("the manager does not know the server")?
        .rebuilt_bytes)
}
