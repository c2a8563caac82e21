//! `stonework cluster`: the steps of an upgrade that concern all nodes.

mod progress_file;
mod restart;
mod template;

use std::time::Instant;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde_json::json;
use stonework_control::units::parse_seconds;

use crate::admin::Admin;
use crate::output::say;
use crate::volume::ask_patiently;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Subcommand)]
enum Command {
    /// Restart every server, one rack at a time, as `server can-stop` allows. If this is
    /// interrupted, run it again
    #[command(after_help = restart::EXAMPLES)]
    Restart(restart::Arguments),
    /// End an upgrade: store data in the new release's format from now on. The earlier release can
    /// then no longer be used
    SwitchFormat {
        /// Do not wait for nodes that are away. They can return only with the new release
        #[arg(long)]
        force: bool,
        /// How long to wait until every server has confirmed the switch
        #[arg(long, value_name = "TIME", value_parser = parse_seconds, default_value_t = 60)]
        wait: u64,
    },
}

pub fn run(Arguments { command, admin }: Arguments) -> Result<()> {
    match command {
        Command::Restart(arguments) => restart::run(&admin, arguments),
        Command::SwitchFormat { force, wait } => {
            let mut manager = admin.connect()?;
            let format = manager.status()?.releases.newest_format;
            ask_patiently(Instant::now(), wait, || {
                manager.switch_format(format, force)
            })?;
            admin.print(&json!({ "format": format }), |_| {
                say!("the cluster is in format {format}")
            })
        }
    }
}
