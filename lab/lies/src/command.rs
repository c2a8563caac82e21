//! The two commands' arguments, and what they print.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stonework_control::{NodeConfig, Size, load_key};
use stonework_dev::{Cluster, Signal, flag_on};
use stonework_map::Code;

use crate::{client, server};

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

/// Play a lying client, and check that it does no harm
#[derive(clap::Args, Debug)]
pub struct LieClientArguments {
    /// The dev cluster's directory. The attack is on a volume of its own, which is deleted
    /// afterwards
    #[arg(long, required_unless_present = "admin", conflicts_with_all = ["admin", "code", "block_size"])]
    dir: Option<PathBuf>,
    /// By hand: an admin's file, for a cluster on any machines. Their memory is not watched
    #[arg(long, requires = "keys", value_name = "FILE")]
    admin: Option<PathBuf>,
    /// By hand: a directory for the clients' keys. For --league it holds the servers', as NAME.key
    #[arg(long, requires = "admin", value_name = "DIR")]
    keys: Option<PathBuf>,
    /// By hand: the volume's code
    #[arg(long, default_value = "4+2")]
    code: Code,
    /// By hand: the volume's block size
    #[arg(long, default_value = "4K")]
    block_size: Size,
    /// Attack this volume instead, and leave it attached to the liar. ITS DATA MAY BE LOST
    #[arg(long)]
    volume: Option<String>,
    /// How it lies
    mode: client::Mode,
    /// Hold the keys of f of the block's servers, too
    #[arg(long)]
    league: bool,
    /// How long floods, loops and misdeeds go on
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Decides the data, the forgeries and the league; random by default
    #[arg(long)]
    seed: Option<u64>,
}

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

/// Runs `stonework-lab lie-client`. It fails if the liar did any harm.
pub fn run_lie_client(arguments: LieClientArguments) -> Result<()> {
    let LieClientArguments {
        dir,
        admin,
        keys,
        code,
        block_size,
        volume,
        mode,
        league,
        seconds,
        seed,
    } = arguments;
    let target = match (dir, admin.zip(keys)) {
        (Some(directory), _) => client::Target::of(&open(&directory)?)?,
        (_, Some((admin, keys))) => {
            let block_bytes = block_size
                .0
                .try_into()
                .context("--block-size is too large")?;
            client::Target {
                admin: NodeConfig::load(&admin)?,
                keys,
                code,
                block_bytes,
                server_pids: Vec::new(),
            }
        }
        _ => bail!("name a cluster\nhint: give --dir, or --admin and --keys"),
    };
    let seed = seed.unwrap_or_else(rand::random);
    let duration = Duration::from_secs(seconds);
    let context = || format!("lie-client {mode}, with --seed {seed}");
    if let Some(volume) = volume {
        return client::attack_volume(&target, volume, mode, league, duration, seed)
            .with_context(context);
    }
    let proof = client::prove(&target, mode, league, duration, seed);
    print!("{}", proof.with_context(context)?);
    Ok(())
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
