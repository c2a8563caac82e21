//! The `stonework-csi` command.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use stonework_csi::{ApiOptions, Controller, Node, Plugin, bridge, serve};

/// Stonework's driver for Kubernetes and other users of the Container Storage Interface
#[derive(Parser)]
#[command(version)]
enum Role {
    /// Create, attach, grow and delete volumes and snapshots, with a tenant's token
    Controller {
        /// The Unix socket to listen on
        #[arg(long)]
        socket: PathBuf,
        #[command(flatten)]
        api: ApiOptions,
    },
    /// Mount the volumes that are attached to this host, with this host's token
    Node {
        /// The Unix socket to listen on
        #[arg(long)]
        socket: PathBuf,
        /// Where to keep the file behind each volume's loop device
        #[arg(long, default_value = "/run/stonework-csi")]
        run_dir: PathBuf,
        #[command(flatten)]
        api: ApiOptions,
    },
    #[command(hide = true)]
    Bridge(bridge::Options),
}

fn run(role: Role) -> anyhow::Result<()> {
    match role {
        Role::Controller { socket, api } => {
            serve(&socket, Plugin::Controller(Controller::new(api)?))
        }
        Role::Node {
            socket,
            run_dir,
            api,
        } => serve(&socket, Plugin::Node(Node::new(api, &run_dir)?)),
        Role::Bridge(options) => bridge::run(options),
    }
}

fn main() -> ExitCode {
    stonework_crash::report_panics();
    let role = Role::parse();
    let log = tracing_subscriber::fmt().with_writer(std::io::stderr);
    // A bridge may outlive whatever reads its log.
    log.with_ansi(false).log_internal_errors(false).init();

    run(role)
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}
