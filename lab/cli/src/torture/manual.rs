//! `load`, `check` and `clock`: torture's recorder and checker, as commands of their own.
//!
//! Torture can break only a cluster on its own machine, and cannot cut the power. With these
//! commands, an operator breaks a cluster by any means while clients on any number of machines
//! record their calls. The histories are checked together afterwards, so they must share one clock,
//! and no write may be missing from them.

use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stonework_control::Size;
use stonework_dev::wait_until;
use stonework_lab_harness::Profile;
use stonework_lab_harness::nbd::{Command, Uri};
use stonework_lab_history::clock::{self, Clock};
use stonework_lab_history::{Record, Verdict, file, porcupine};

use crate::torture::load::{IncidentKind, Plan, Recorder, Session};

/// To bound its memory, the check takes the blocks in shards that make up about this much of the
/// files.
const SHARD_BYTES: u64 = 512 << 20;
const PORCUPINE_CALLS: usize = 1500;
const PORCUPINE_BLOCKS: usize = 40;

/// Run skewed load on NBD volumes, and record it for `check`. THIS OVERWRITES THE VOLUMES.
///
/// The volumes must start as zeros, and every write since must be in one of the histories that are
/// checked together. URIs with the same export name are one volume. Broken connections are made
/// again. SIGINT or SIGTERM ends it early.
#[derive(clap::Args)]
pub struct LoadArguments {
    /// nbd://HOST:PORT/EXPORT or nbd+unix:///EXPORT?socket=PATH
    #[arg(required = true)]
    uris: Vec<Uri>,
    /// Record all the URIs as this one volume, since each attachment of a volume has an export name
    /// of its own
    #[arg(long, value_name = "NAME")]
    volume: Option<String>,
    /// The history to create
    #[arg(long)]
    out: PathBuf,
    /// Seconds of load. With 0, only --fill and --read-all are done
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// Connections to each URI
    #[arg(long, default_value_t = 2)]
    connections: u16,
    /// Requests in flight on each connection
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    depth: u16,
    /// The most requests a second on each connection
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How much of each volume is used
    #[arg(long, default_value = "64M")]
    span: Size,
    /// Spread the calls evenly over the span, with no hot spot. That tries the store, where the
    /// default tries races
    #[arg(long)]
    spread: bool,
    /// First write the whole span
    #[arg(long)]
    fill: bool,
    /// Last read the whole span
    #[arg(long)]
    read_all: bool,
    /// Seconds to wait for the last answers, and for --fill or --read-all
    #[arg(long, default_value_t = 120)]
    patience: u64,
    /// HOST:PORT of `stonework-lab clock`. Histories from several machines must all name the same
    /// one
    #[arg(long)]
    clock: Option<String>,
    /// Chooses the calls; random by default
    #[arg(long)]
    seed: Option<u64>,
}

/// Runs `load`. It fails if a call got an error or never ended, and the history is complete even
/// then.
pub fn load(arguments: &LoadArguments) -> Result<()> {
    let span_bytes = arguments.span.0;
    let patience = Duration::from_secs(arguments.patience);
    ensure!(
        span_bytes > 0 && span_bytes.is_multiple_of(64 << 10),
        "--span must be a multiple of 64K"
    );
    let interrupted = crate::torture::testbed::interruption()?;
    let clock = arguments
        .clock
        .as_deref()
        .map_or_else(|| Ok(Clock::local()), Clock::follow)?;
    let recorder = Recorder::create(&arguments.out, clock)?;
    let start = |uri: &Uri, plan| {
        let volume = arguments.volume.as_deref().unwrap_or(uri.export());
        Session::over_nbd(&recorder, &uri.to_string(), volume, uri, plan)
    };
    let sweep = |wanted: bool, command| {
        let uris = arguments.uris.iter().filter(|_| wanted);
        Session::finish(
            uris.map(|uri| {
                start(
                    uri,
                    Plan::Sweep {
                        command,
                        span_bytes,
                    },
                )
            })
            .collect(),
            patience,
        )
    };

    let mut stuck = sweep(arguments.fill, Command::Write)?;
    let rate = arguments.rate;
    let depth = arguments.depth.into();
    let connections = if arguments.duration == 0 {
        0
    } else {
        arguments.connections.into()
    };
    let uris = arguments
        .uris
        .iter()
        .flat_map(|uri| std::iter::repeat_n(uri, connections));
    let seeds = arguments.seed.unwrap_or_else(rand::random) << 16..;
    let profile = if arguments.spread {
        Profile::Spread
    } else {
        Profile::HotSpot
    };
    let plan = |seed| Plan::Random {
        profile,
        seed,
        rate,
        depth,
        span_bytes,
    };
    let sessions: Vec<_> = uris
        .zip(seeds)
        .map(|(uri, seed)| start(uri, plan(seed)))
        .collect();
    let duration = Duration::from_secs(arguments.duration);
    wait_until(duration, Duration::from_millis(50), || {
        Ok(interrupted.load(Relaxed))
    })?;

    sessions.iter().for_each(Session::stop);
    let unserved: Vec<_> = sessions
        .iter()
        .filter(|session| !session.is_served_through(1))
        .map(Session::to_string)
        .collect();
    stuck.extend(Session::finish(sessions, patience)?);
    stuck.extend(sweep(arguments.read_all, Command::Read)?);
    recorder.finish(|_| None)?;

    let mut incidents = recorder.incidents();
    incidents.retain(|incident| incident.kind != IncidentKind::Served);
    incidents.iter().for_each(|incident| println!("{incident}"));
    println!("{}", recorder.summary());
    let failed = incidents
        .iter()
        .filter(|incident| matches!(incident.kind, IncidentKind::Failed(_)))
        .count();
    ensure!(
        stuck.is_empty(),
        "calls never ended for {}",
        stuck.join(", ")
    );
    ensure!(
        unserved.is_empty(),
        "no call succeeded for {}",
        unserved.join(", ")
    );
    ensure!(failed == 0, "{failed} calls got an error");
    Ok(())
}

/// Check histories, from any number of processes and machines, against each promise
#[derive(clap::Args)]
pub struct CheckArguments {
    /// The files that `load` or `torture` recorded
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Also have Porcupine judge the start of the busiest blocks. This needs Go and the source tree
    #[arg(long)]
    porcupine: bool,
}

/// Runs `check`, which fails on any violation.
pub fn check(arguments: &CheckArguments) -> Result<()> {
    check_files(&arguments.histories, arguments.porcupine, |_| {})
}

/// Checks the histories and prints the verdict. `inspect` sees every record.
pub(crate) fn check_files(
    paths: &[PathBuf],
    porcupine: bool,
    mut inspect: impl FnMut(&Record),
) -> Result<()> {
    let size = |path: &Path| path.metadata().map_or(0, |file| file.len());
    let shards = paths.iter().map(|path| size(path)).sum::<u64>() / SHARD_BYTES + 1;
    let mut verdict = Verdict::default();
    let mut slices = Vec::new();
    for shard in 0..shards {
        let mut records = file::merge(paths, |record| record.block % shards == shard)?;
        records.iter().for_each(&mut inspect);
        verdict.merge(stonework_lab_history::check(&mut records));
        if porcupine {
            slices.extend(porcupine::slices(&records, PORCUPINE_CALLS));
        }
    }
    println!("history: {verdict}");
    if porcupine {
        second_opinion(slices)?;
    }
    ensure!(
        verdict.violations.is_empty(),
        "the history breaks a promise"
    );
    ensure!(
        verdict.reads > 0,
        "the history has no reads, so it shows nothing"
    );
    Ok(())
}

fn second_opinion(mut slices: Vec<Vec<Record>>) -> Result<()> {
    slices.sort_by_key(|slice| std::cmp::Reverse(slice.len()));
    slices.truncate(PORCUPINE_BLOCKS);
    let (mut blocks, mut calls) = (0, 0);
    for (theirs, slice) in porcupine::judge(&slices)?.into_iter().zip(&mut slices) {
        let Some(theirs) = theirs else { continue };
        let ours = stonework_lab_history::check(slice);
        ensure!(
            ours.violations.is_empty() == theirs,
            "Porcupine disagrees on block {}: {ours}",
            slice[0].block
        );
        (blocks, calls) = (blocks + 1, calls + slice.len());
    }
    println!(
        "Porcupine agrees on {calls} calls on {blocks} blocks, and gave up on {}",
        slices.len() - blocks
    );
    Ok(())
}

/// Tell this machine's time to `load` on other machines, until killed
#[derive(clap::Args)]
pub struct ClockArguments {
    /// The UDP address to answer at
    #[arg(long, default_value = "127.0.0.1:7399")]
    listen: SocketAddr,
}

/// Runs `clock`, which returns only if its socket fails.
pub fn clock(arguments: &ClockArguments) -> Result<()> {
    clock::serve(
        &UdpSocket::bind(arguments.listen)
            .with_context(|| format!("cannot listen on {}", arguments.listen))?,
    )
}
