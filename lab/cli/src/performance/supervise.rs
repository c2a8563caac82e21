//! Runs the rows one by one, each in a process of its own, so that none can hang the rest or fill
//! the disk.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use stonework_dev::flag_on;

use crate::performance::record::Record;
use crate::performance::rows::{BASELINE, LIVED_IN, ROWS, Row};
use crate::performance::subject::{self, Peer};
use crate::performance::{Arguments, machine};

/// The most time and disk that a row may take.
const LIMITS: (Duration, u64) = (Duration::from_secs(480), 25_000_000_000);
/// The lived-in row has five clusters to age, and Ceph's three replicas alone take 39 GB.
const LIVED_IN_LIMITS: (Duration, u64) = (Duration::from_secs(3 * 3600), 55_000_000_000);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the rows that failed.
pub(crate) fn measure_all(arguments: &Arguments) -> Result<Vec<&'static str>> {
    let interrupted = flag_on(&[Signal::INT, Signal::TERM, Signal::HUP])?;
    let is_chosen = |row: &&Row| match &arguments.only[..] {
        [] if !arguments.cached => row.name == LIVED_IN,
        [] => row.name != BASELINE || arguments.baseline.is_some(),
        only => only.iter().any(|name| name == row.name),
    };
    let (rows, mut failed): (Vec<_>, _) = (ROWS.iter().filter(is_chosen).collect(), Vec::new());
    fs::create_dir_all(&arguments.dir)?;
    let _lock = machine::lock(&arguments.dir)?;
    clear(arguments, None);
    for (index, row) in rows.iter().enumerate() {
        eprintln!("== {} ({} of {})", row.name, index + 1, rows.len());
        let outcome = measure(arguments, row, &interrupted);
        let stop = interrupted.load(Ordering::Relaxed);
        // A peer that a row failed with is not trusted with the next.
        clear(
            arguments,
            rows.get(index + 1)
                .filter(|_| outcome.is_ok() && !stop)
                .and_then(|next| next.peer),
        );
        if let Err(error) = outcome {
            eprintln!("== {} FAILED: {error:#}", row.name);
            failed.push(row.name);
        }
        ensure!(
            !stop,
            "interrupted\nhint: the rows that are done are kept, and --only measures the others"
        );
    }
    Ok(failed)
}

fn measure(arguments: &Arguments, row: &Row, interrupted: &AtomicBool) -> Result<()> {
    let folder = arguments.records();
    let started = Instant::now();
    let pinned = arguments
        .cores
        .as_ref()
        .map_or("nothing pinned".into(), |cores| {
            format!("all pinned to {cores}")
        });
    let warning = if arguments.quick {
        "; **a smoke run, whose figures mean nothing**"
    } else {
        ""
    };
    Record {
        machine: machine::describe(&arguments.dir, &pinned) + warning,
        commit: machine::commit(),
        ..Record::default()
    }
    .save(&folder, row.name)?;
    let mut command = Command::new(if arguments.cores.is_some() {
        "taskset"
    } else {
        "env"
    });
    command.args(
        arguments
            .cores
            .iter()
            .flat_map(|cores| ["--cpu-list", cores]),
    );
    command
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .args(["--row", row.name]);
    let mut child = command
        .process_group(0)
        .spawn()
        .context("cannot start the row's process")?;
    let mut most_disk_bytes = 0;
    let limits = if row.name == LIVED_IN {
        LIVED_IN_LIMITS
    } else {
        LIMITS
    };
    let outcome = watch(
        &mut child,
        &arguments.scratch(),
        limits,
        &mut most_disk_bytes,
        interrupted,
    );
    if child.try_wait()?.is_none() {
        // The group holds whatever it was waiting for, such as a peer's script.
        kill_process_group(Pid::from_child(&child), Signal::KILL)?;
        child.wait()?;
    }

    let mut record = Record::load(&folder, row.name)?;
    (record.seconds, record.most_disk_bytes) =
        (started.elapsed().as_secs_f64().round(), most_disk_bytes);
    record.error = record
        .error
        .or(outcome.as_ref().err().map(|error| format!("{error:#}")));
    record.save(&folder, row.name)?;
    eprintln!(
        "== {} took {} s and {:.1} GB",
        row.name,
        record.seconds,
        most_disk_bytes as f64 / 1e9
    );
    outcome
}

fn watch(
    child: &mut Child,
    scratch: &Path,
    (timeout, max_disk_bytes): (Duration, u64),
    most_disk_bytes: &mut u64,
    interrupted: &AtomicBool,
) -> Result<()> {
    let started = Instant::now();
    loop {
        if let Some(status) = child.try_wait()? {
            ensure!(status.success(), "its process ended with {status}");
            return Ok(());
        }
        *most_disk_bytes = machine::disk_bytes(scratch).max(*most_disk_bytes);
        ensure!(
            *most_disk_bytes < max_disk_bytes,
            "its data grew to {} GB",
            max_disk_bytes / 1_000_000_000
        );
        ensure!(
            started.elapsed() < timeout,
            "it had not ended after {} s",
            timeout.as_secs()
        );
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        std::thread::sleep(WATCH_INTERVAL);
    }
}

/// Ends every daemon but those of `kept`, and deletes their data.
fn clear(arguments: &Arguments, kept: Option<Peer>) {
    let scratch = arguments.scratch();
    for entry in fs::read_dir(&scratch).into_iter().flatten().flatten() {
        if kept.is_none_or(|peer| entry.file_name() != peer.name()) {
            subject::remove(&entry.path());
        }
    }
    // This fails, as it should, while a peer is kept.
    let _ = fs::remove_dir(scratch);
}
