//! Runs a manager, a server or a gateway in the foreground, until SIGTERM or Ctrl-C.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, bail};
use clap::Args;
use stonework_dev::{Signal, flag_on};

use crate::output::say;
use crate::{logs, memory};

#[derive(Args)]
#[command(after_help = "The gateway logs to standard error.\n\
                  Set STONEWORK_LOG to `debug`, or to filters such as `info,stonework_net=debug`.\n\
                  Set STONEWORK_LOG_FORMAT to `json` for a JSON object on each line.")]
pub struct GatewayArguments {
    /// The gateway's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Replace the gateway that runs with this file. Its connections go on here, so its guests only
    /// pause. If this one cannot start, that one goes on
    #[arg(long)]
    take_over: bool,
    /// Go on in the background, and return once the other gateway has ended
    #[arg(long, requires = "take_over")]
    detach: bool,
}

pub fn run_manager(config: &Path) -> Result<()> {
    let shutdown = prepare()?;
    Ok(stonework_manager::run(
        stonework_manager::Config::load(config)?,
        shutdown,
    )?)
}

pub fn run_server(config: &Path) -> Result<()> {
    memory::keep_warm();
    let shutdown = prepare()?;
    Ok(stonework_server::run(
        stonework_server::Config::load(config)?,
        shutdown,
    )?)
}

pub fn run_gateway(arguments: GatewayArguments) -> Result<()> {
    if arguments.detach {
        return start_successor(&arguments.config);
    }
    let shutdown = prepare()?;
    let config = stonework_gateway::Config::load(&arguments.config)?;
    if config.has_ample_memory() {
        memory::keep_warm();
    }
    let announce = || {
        _ = writeln!(
            io::stdout(),
            "process {} has taken over",
            std::process::id()
        )
    };
    Ok(match arguments.take_over {
        true => stonework_gateway::take_over(config, shutdown, announce),
        false => stonework_gateway::run(config, shutdown),
    }?)
}

/// Starts a gateway that takes over, and waits until it says so.
fn start_successor(config: &Path) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command
        .args(["gateway", "--take-over", "--config"])
        .arg(config);
    command
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .process_group(0);
    let mut successor = command.spawn().context("cannot start the successor")?;

    let mut line = String::new();
    BufReader::new(successor.stdout.take().expect("it is piped")).read_line(&mut line)?;
    if line.is_empty() {
        bail!(
            "the successor has ended ({})\nhint: its log says why",
            successor.wait()?
        );
    }
    say!("{}", line.trim_end());
    Ok(())
}

/// Sets up the process's log, limits and signals for a node. Returns the flag that tells the node
/// to stop.
pub fn prepare() -> Result<Arc<AtomicBool>> {
    logs::start()?;
    if let Err(error) = stonework_net::raise_descriptor_limit() {
        tracing::warn!(%error, "cannot raise the limit on open files, which bounds connections");
    }

    // A node that has lost a thread would look alive while doing half its work. So any panic aborts
    // the process, since the other nodes are built to tolerate a crash.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    Ok(flag_on(&[Signal::INT, Signal::TERM])?)
}
