//! The cluster of one run of `torture`, `hot` or `migrate`.
//!
//! A failure of such a run can seldom be repeated, so the run's histories, logs and disks are kept
//! unless it passes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use stonework_dev::{Shape, Signal, binary_beside_this, flag_on};
use stonework_lab_harness::Fixture;
use stonework_map::Code;

/// Where and what the cluster is.
#[derive(clap::Args)]
pub(crate) struct TestbedArguments {
    /// The erasure code
    #[arg(long, default_value = "4+2")]
    pub code: Code,
    /// Where to make the run's directory; the system's temporary directory by default
    #[arg(long)]
    scratch: Option<PathBuf>,
    /// Keep the run's directory even if all is well
    #[arg(long)]
    keep: bool,
    /// The `stonework` command; the one beside this program by default
    #[arg(long)]
    stonework: Option<PathBuf>,
}

/// A cluster that is stopped when this is dropped.
pub(crate) struct Testbed {
    pub cluster: Fixture,
    interrupted: Arc<AtomicBool>,
    /// Whether the files stay even if the run passes.
    keep: bool,
}

/// Returns a flag that SIGINT and SIGTERM set in place of ending this process.
pub(crate) fn interruption() -> Result<Arc<AtomicBool>> {
    Ok(flag_on(&[Signal::INT, Signal::TERM])?)
}

impl Testbed {
    /// Lays the cluster out, and starts nothing.
    pub(crate) fn create(arguments: &TestbedArguments, shape: Shape) -> Result<Self> {
        stonework_net::raise_descriptor_limit()?;
        let binary = arguments
            .stonework
            .clone()
            .map_or_else(binary_beside_this, Ok)?;
        let scratch = arguments.scratch.clone().unwrap_or_else(std::env::temp_dir);

        let mut cluster = Fixture::temporary(&binary, &scratch, "stonework-lab-")?;
        cluster.create(Shape {
            code: Some(arguments.code),
            ..shape
        })?;
        cluster.keeps_files = true;
        Ok(Self {
            cluster,
            interrupted: interruption()?,
            keep: arguments.keep,
        })
    }

    pub(crate) fn directory(&self) -> &Path {
        self.cluster.directory()
    }

    pub(crate) fn check_interruption(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Relaxed), "interrupted");
        Ok(())
    }

    /// Joins the failures of a run, and any panic in a log, into one error. Without any, the files
    /// may be deleted.
    pub(crate) fn conclude(&mut self, results: impl IntoIterator<Item = Result<()>>) -> Result<()> {
        let results = results.into_iter().chain([self.cluster.check_logs()]);
        let failures: Vec<_> = results
            .filter_map(Result::err)
            .map(|error| format!("{error:#}"))
            .collect();
        ensure!(failures.is_empty(), "{}", failures.join("\nerror: "));

        self.cluster.keeps_files = self.keep;
        Ok(())
    }
}
