//! `stonework-lab measure`: what faults cost.
//!
//! The tests show that clients get right answers beside a liar, a rebuild or a noisy neighbour, and
//! assert nothing on speed. These commands measure how much speed is left. Each compares with the
//! same cluster just before or just after, since a machine's speed drifts.

mod liars;
mod neighbours;
mod repair;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stonework_control::{Health, Size};
use stonework_dev::Cluster;
use stonework_lab_harness::{Generator, Measurement, Options, Pace, Pattern, Step, Until};

use crate::nbd_load::dev;

const VOLUMES: u16 = 4;
const HEALING_TIMEOUT: Duration = Duration::from_secs(900);

/// Measure what faults cost, with checked load on a running dev cluster. THIS WIPES DISKS AND
/// OVERWRITES VOLUMES.
///
/// The cluster must have as many servers as its code is wide, so that each is in every group.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The dev cluster's directory
    #[arg(long, global = true, default_value = "dev-cluster")]
    dir: PathBuf,
    /// The size of each of the volumes that it makes and fills
    #[arg(long, global = true, default_value = "256M")]
    volume_size: Size,
    #[command(subcommand)]
    subject: Subject,
}

#[derive(Debug, clap::Subcommand)]
enum Subject {
    Liars(liars::Arguments),
    Neighbours(neighbours::Arguments),
    Repair(repair::Arguments),
}

/// Runs one measurement and prints it. It fails on an error or a wrong answer, and never on a
/// figure.
pub fn run(arguments: &Arguments) -> Result<()> {
    let cluster = Cluster::open(&arguments.dir, &stonework_dev::binary_beside_this()?)?;
    let width = cluster.settings().code.width();
    ensure!(
        cluster.servers().len() == width,
        "not every server of this cluster is in every group\nhint: make it with `stonework dev up --servers {width}`"
    );
    let directory = &arguments.dir;
    let volume_bytes = arguments.volume_size.0;
    let on_rig = |measure: &dyn Fn(&mut Rig) -> Result<()>| {
        let mut rig = Rig::fill(cluster, directory, volume_bytes)?;
        measure(&mut rig)?;
        rig.generator.sweep(Pattern::Read)?;
        println!("every byte was read back");
        Ok(())
    };
    match &arguments.subject {
        Subject::Liars(arguments) => on_rig(&|rig| liars::measure(rig, arguments)),
        Subject::Neighbours(arguments) => neighbours::measure(directory, volume_bytes, arguments),
        Subject::Repair(arguments) => on_rig(&|rig| repair::measure(rig, arguments)),
    }
}

/// A cluster with full volumes, and the load that knows what they hold.
struct Rig {
    cluster: Cluster,
    generator: Generator,
    data_bytes: u64,
}

impl Rig {
    fn fill(cluster: Cluster, directory: &Path, volume_bytes: u64) -> Result<Self> {
        let (uris, _) = dev::prepare(directory, VOLUMES, volume_bytes)?;
        let generator = Generator::connect(&uris, Vec::new(), Options::default())?;
        let mut rig = Self {
            cluster,
            generator,
            data_bytes: volume_bytes * u64::from(VOLUMES),
        };
        rig.generator.sweep(Pattern::Write)?;
        wait_healthy(&rig.cluster)?;
        Ok(rig)
    }

    /// Runs a load for some time. The patterns that have a size ask for one block at a time.
    fn load(&mut self, pattern: Pattern, pace: Pace, duration: Duration) -> Result<Measurement> {
        let size_bytes = self.cluster.settings().block_bytes as u32;
        self.generator.run(Step {
            pattern,
            size_bytes,
            pace,
            until: Until::Elapsed(duration),
        })
    }
}

/// Waits until every server is in sync, and returns how long that took.
fn wait_healthy(cluster: &Cluster) -> Result<Duration> {
    let started = Instant::now();
    let status = cluster.admin()?.wait_ok(HEALING_TIMEOUT, |_| {})?;
    ensure!(
        status.health == Health::Ok,
        "the cluster is still {}: {}",
        status.health,
        status.reasons.join("; ")
    );
    Ok(started.elapsed())
}
