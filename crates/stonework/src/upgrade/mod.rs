//! `stonework upgrade`: copies the volumes of a cluster of release 0.1 into this one.
//!
//! The engines share no format, so each volume travels as a sparse raw image, which the old release's
//! command exports and this one imports. `mover` has the rules, `program` runs the two commands,
//! `workspace` keeps what a later run must know, and `digest` compares images.

mod digest;
mod mover;
mod program;
mod workspace;

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use stonework_control::NodeConfig;

use self::mover::{Mover, Outcome};
use self::program::Program;
use self::workspace::{Clusters, Workspace};
use crate::admin::Admin;
use crate::output::{self, table};

#[derive(Args)]
pub struct Arguments {
    /// The volumes to copy [default: all of them]
    volumes: Vec<String>,
    /// The `stonework` command of the release that runs the old cluster
    #[arg(long, value_name = "FILE")]
    old_binary: PathBuf,
    /// The configuration file of an admin of the old cluster
    #[arg(long, value_name = "FILE")]
    old_config: PathBuf,
    /// Where the upgrade keeps its progress, and one volume's data at a time. Name the same
    /// directory in every run
    #[arg(long, value_name = "DIRECTORY")]
    work_dir: PathBuf,
    #[command(flatten)]
    admin: Admin,
}

/// What became of one volume. The names of the fields are those that `--json` prints.
#[derive(Serialize)]
struct Report {
    name: String,
    outcome: Outcome,
    error: Option<String>,
}

impl Report {
    fn fail(&mut self, error: anyhow::Error) {
        let error = error.context(format!("cannot upgrade {}", self.name));
        output::error(&error);
        self.outcome = Outcome::Failed;
        self.error = Some(format!("{error:#}"));
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let admin = arguments.admin;
    let config = admin.load()?;
    let clusters = Clusters {
        old: NodeConfig::load(&arguments.old_config)
            .context("cannot use --old-config\nhint: name the old cluster's admin.toml")?
            .manager
            .key,
        new: config.manager.key,
    };
    ensure!(
        clusters.old != clusters.new,
        "--old-config and --config name the same cluster\n\
         hint: make a new cluster with this release, and name its admin's file with --config"
    );

    let workspace = Workspace::open(&arguments.work_dir, clusters)?;
    let old = Program::new(arguments.old_binary, &arguments.old_config, &workspace)?;
    let new = Program::new(std::env::current_exe()?, admin.path()?, &workspace)?;
    let names = choose(old.volume_names()?, arguments.volumes)?;
    let mut mover = Mover::new(old, new, config.client()?, workspace);

    // One volume's trouble does not hold up the others.
    let mut reports = Vec::new();
    for (index, name) in names.iter().enumerate() {
        tell(&format!("{name}: volume {} of {}", index + 1, names.len()));
        let mut report = Report {
            name: name.clone(),
            outcome: Outcome::Failed,
            error: None,
        };
        match mover.upgrade(name) {
            Ok(outcome) => report.outcome = outcome,
            Err(error) => report.fail(error),
        }
        reports.push(report);
    }

    // Hours may have passed since the first volume was verified.
    for report in reports.iter_mut().filter(|it| it.error.is_none()) {
        if let Err(error) = mover.check_is_current(&report.name) {
            report.fail(error);
        }
    }

    admin.print(&reports, |reports| {
        let row = |it: &Report| [it.name.clone(), it.outcome.describe().into()];
        table(["NAME", "OUTCOME"], reports.iter().map(row));
    })?;
    let failures = reports.iter().filter(|it| it.error.is_some()).count();
    ensure!(
        failures == 0,
        "the upgrade has failed for {failures} of {} volumes\n\
         hint: follow the hints above, and run the command again; it keeps what it has finished",
        reports.len()
    );
    Ok(())
}

fn choose(mut all: Vec<String>, named: Vec<String>) -> Result<Vec<String>> {
    for name in &named {
        ensure!(
            all.contains(name),
            "the old cluster has no volume named {name}\n\
             hint: the old release's `stonework volume list` shows them all"
        );
    }
    all.retain(|name| named.is_empty() || named.contains(name));
    Ok(all)
}

/// Progress goes to the standard error, like that of the commands that the upgrade runs.
fn tell(line: &str) {
    let _ = writeln!(std::io::stderr(), "{line}");
}
