//! The command's arguments, and what it prints.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, bail};
use stonework_control::load_key;
use stonework_dev::{Cluster, Signal, flag_on};

use crate::server;

/// Make a server lie, until MODE is `honest`
#[derive(clap::Args, Debug)]
#[command(allow_missing_positional = true, after_help = BY_HAND)]
pub struct LieArguments {
    /// The dev cluster's directory. The first use restarts the server behind a proxy; later ones
    /// act at once
    #[arg(
        long,
        required_unless_present = "key",
        conflicts_with = "key",
        requires = "name"
    )]
    dir: Option<PathBuf>,
    /// The server, such as server-0
    #[arg(requires = "dir")]
    name: Option<String>,
    /// How it lies
    mode: server::Mode,
    /// By hand: the server's key file
    #[arg(long, requires = "listen")]
    key: Option<PathBuf>,
    /// By hand: the address that the server advertises, where the proxy listens
    #[arg(long, requires = "key")]
    listen: Option<SocketAddr>,
    /// By hand: the address that the server listens on. Without it, a proxy that is running is told
    /// MODE
    #[arg(long, requires = "key")]
    upstream: Option<String>,
    /// Be the proxy of a dev cluster's server
    #[arg(long, hide = true, requires = "dir")]
    serve: bool,
}

const BY_HAND: &str =
    "On any machine, give the server a private `listen` and its old address as `advertise`, then:
  stonework-lab lie --key server.key --listen 10.0.0.7:7500 --upstream 127.0.0.1:7501 stutter
  stonework-lab lie --key server.key --listen 10.0.0.7:7500 honest";

/// Runs `stonework-lab lie`.
pub fn run_lie(arguments: LieArguments) -> Result<()> {
    let LieArguments {
        dir,
        name,
        mode,
        key,
        listen,
        upstream,
        serve,
    } = arguments;
    match (dir.zip(name), key.zip(listen), upstream) {
        (Some((directory, name)), ..) if serve => {
            server::serve_node(&open(&directory)?, &name, mode, &*shutdown_flag()?)
        }
        (Some((directory, name)), ..) => {
            server::set_mode(&open(&directory)?, &name, mode, &std::env::current_exe()?)?;
            println!("{name}: {mode}");
            Ok(())
        }
        (_, Some((key, listen)), Some(upstream)) => {
            server::Proxy::new(load_key(&key)?, listen, upstream, mode)?.run(&*shutdown_flag()?)
        }
        (_, Some((key, listen)), None) => server::tell(&load_key(&key)?, listen, mode),
        _ => bail!("name a server\nhint: give --dir and its name, or --key and --listen"),
    }
}

/// Servers are restarted with the program that the manager is running, or else the one beside this.
fn open(directory: &Path) -> Result<Cluster> {
    let cluster = Cluster::open(directory, &stonework_dev::binary_beside_this()?)?;
    match cluster
        .manager()
        .pid()
        .and_then(|pid| std::fs::canonicalize(format!("/proc/{pid}/exe")).ok())
    {
        Some(binary) => Cluster::open(directory, &binary),
        None => Ok(cluster),
    }
}

fn shutdown_flag() -> Result<Arc<AtomicBool>> {
    Ok(flag_on(&[Signal::INT, Signal::TERM])?)
}
