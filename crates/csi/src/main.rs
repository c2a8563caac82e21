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
        #[command(flatten)]
        endpoint: Endpoint,
        #[command(flatten)]
        api: ApiOptions,
    },
    /// Mount the volumes that are attached to this host, with this host's token
    Node {
        #[command(flatten)]
        endpoint: Endpoint,
        /// Where to keep the file behind each volume's loop device
        #[arg(long, default_value = "/run/stonework-csi")]
        run_dir: PathBuf,
        #[command(flatten)]
        api: ApiOptions,
    },
    #[command(hide = true)]
    Bridge(bridge::Options),
}

#[derive(clap::Args)]
struct Endpoint {
    /// The Unix socket to listen on, as a path or as unix:///PATH
    #[arg(long, env = "CSI_ENDPOINT", value_parser = socket_path)]
    socket: PathBuf,
}

/// Takes a path, or either of gRPC's ways to name one.
fn socket_path(text: &str) -> Result<PathBuf, &'static str> {
    let path = (text.strip_prefix("unix://"))
        .or(text.strip_prefix("unix:"))
        .unwrap_or(text);
    match path.is_empty() || path.contains("://") {
        true => Err("the driver listens only on a Unix socket, such as unix:///csi/csi.sock"),
        false => Ok(path.into()),
    }
}

fn run(role: Role) -> anyhow::Result<()> {
    match role {
        Role::Controller { endpoint, api } => {
            serve(&endpoint.socket, Plugin::Controller(Controller::new(api)?))
        }
        Role::Node {
            endpoint,
            run_dir,
            api,
        } => serve(&endpoint.socket, Plugin::Node(Node::new(api, &run_dir)?)),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_is_a_path_or_a_unix_address() {
        for text in ["/a/csi.sock", "unix:/a/csi.sock", "unix:///a/csi.sock"] {
            assert_eq!(socket_path(text), Ok("/a/csi.sock".into()));
        }
        for text in ["", "unix://", "tcp://127.0.0.1:1000"] {
            assert!(socket_path(text).is_err(), "{text}");
        }
    }
}
