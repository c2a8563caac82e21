//! Runs a manager, a server or a gateway in the foreground, until SIGTERM or Ctrl-C.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use clap::Args;
use stonework_dev::{Signal, flag_on};

use crate::{logs, memory};

#[derive(Args)]
#[command(after_help = "The gateway logs to standard error.\n\
                  Set STONEWORK_LOG to `debug`, or to filters such as `info,stonework_net=debug`.\n\
                  Set STONEWORK_LOG_FORMAT to `json` for a JSON object on each line.")]
pub struct GatewayArguments {
    /// The gateway's configuration file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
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

pub fn run_gateway(config: &Path) -> Result<()> {
    let shutdown = prepare()?;
    let config = stonework_gateway::Config::load(config)?;
    if config.has_ample_memory() {
        memory::keep_warm();
    }
    Ok(stonework_gateway::run(config, shutdown)?)
}

/// Sets up the process's log, limits and signals for a node. Returns the flag that tells the node
/// to stop.
fn prepare() -> Result<Arc<AtomicBool>> {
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
