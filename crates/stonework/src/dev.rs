//! `stonework dev`: a whole cluster on one machine. The crate `stonework_dev` does the work.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;
use stonework_control::Size;
use stonework_dev::{Cluster, Node, Role, Shape, VOLUME};
use stonework_dev::{Signal, flag_on};
use stonework_map::Code;

use crate::output::{self, say};
use crate::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Where the cluster keeps its keys, configuration, data and logs
    #[arg(long, global = true, default_value = "dev-cluster")]
    dir: PathBuf,
}

#[derive(Subcommand)]
enum Command {
    /// Start a manager, servers and a gateway, with the volume vol0. An existing cluster keeps its
    /// data
    Up(Up),
    /// List the nodes and their pids
    Ps {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start stopped nodes. Nothing restarts by itself
    Start {
        /// The nodes [default: all of them]
        #[arg(value_name = "NAME")]
        names: Vec<String>,
    },
    /// Stop every node. The data stays
    Down,
    /// Add a server in a new failure domain, and start it
    AddServer,
}

#[derive(Args)]
struct Up {
    /// How many servers [default: 8, or two more than a wider code needs]
    #[arg(long, value_name = "N")]
    servers: Option<u16>,
    /// How many racks to spread the servers over [default: one for each server]
    #[arg(long, value_name = "N")]
    racks: Option<u16>,
    /// How many gateways. With several, vol0 is shared, on consecutive ports [default: 1]
    #[arg(long, value_name = "N")]
    gateways: Option<u16>,
    /// vol0's erasure code [default: 4+2]
    #[arg(long)]
    code: Option<Code>,
    /// vol0's block size [default: 4K]
    #[arg(long, value_name = "SIZE")]
    block_size: Option<Size>,
    /// vol0's size [default: 4G]
    #[arg(long)]
    size: Option<Size>,
    /// The NBD port on 127.0.0.1 [default: 10809]
    #[arg(long)]
    port: Option<u16>,
    /// Return once the volume can be read, and leave the nodes running
    #[arg(long)]
    detach: bool,
}

/// One line of `dev ps`. Scripts rely on these names.
#[derive(Serialize)]
struct PsRow {
    name: String,
    role: Role,
    pid: Option<u32>,
    data_dir: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbd: Option<String>,
    address: SocketAddr,
    metrics: SocketAddr,
    config: PathBuf,
    log: PathBuf,
}

pub fn run(Arguments { command, dir }: Arguments) -> Result<()> {
    let binary = std::env::current_exe()?;
    let open = || Cluster::open(&dir, &binary);
    match command {
        Command::Up(Up {
            servers,
            racks,
            gateways,
            code,
            block_size,
            size,
            port,
            detach,
        }) => {
            let shape = Shape {
                servers,
                racks,
                gateways,
                code,
                block_size,
                size,
                port,
            };
            up(Cluster::open_or_create(&dir, &binary, &shape)?, detach)?;
        }
        Command::Ps { json } => ps(&open()?, json)?,
        Command::Start { names } => {
            let started = open()?.start(&names.iter().map(String::as_str).collect::<Vec<_>>())?;
            started
                .iter()
                .for_each(|node| say!("started {}", node.name));
            if started.is_empty() {
                say!("already running");
            }
        }
        Command::Down => down(&open()?)?,
        Command::AddServer => say!("added {}", open()?.add_server()?.name),
    }
    Ok(())
}

fn up(mut cluster: Cluster, detach: bool) -> Result<()> {
    let interrupted = (!detach)
        .then(|| flag_on(&[Signal::INT, Signal::TERM, Signal::HUP]))
        .transpose()?;
    start_showing_progress(&mut cluster)?;
    announce(&cluster)?;
    let Some(interrupted) = interrupted else {
        say!(
            "\nStop it with:\n  stonework dev down --dir {}",
            cluster.directory().display()
        );
        return Ok(());
    };
    say!("\nCtrl-C stops it, and keeps the data.");
    while !interrupted.load(Ordering::Relaxed) && !cluster.is_down() {
        std::thread::sleep(Duration::from_millis(200));
    }
    down(&cluster)
}

fn start_showing_progress(cluster: &mut Cluster) -> Result<()> {
    let mut manager = cluster.admin()?.with_timeout(POLL_INTERVAL);
    let total = usize::from(cluster.settings().servers);
    let mut progress = Progress::new();
    let (running, ended) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while ended.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let Ok(servers) = manager.list_servers() else {
                    continue;
                };
                let up = servers.iter().filter(|server| server.up).count().min(total);
                progress.show(
                    (up * 1000 / total) as u16,
                    &format!("{up} of {total} servers are up"),
                );
            }
        });
        let _running = running;
        cluster.up()
    })
}

fn announce(cluster: &Cluster) -> Result<()> {
    let settings = cluster.settings();
    let volume = cluster.admin()?.show_volume(VOLUME)?;
    let gateways = if settings.gateways == 1 {
        "a gateway".into()
    } else {
        format!("{} gateways", settings.gateways)
    };
    say!(
        "A manager, {} servers and {gateways} are running in {}.",
        settings.servers,
        cluster.directory().display()
    );
    let uris: Vec<_> = cluster
        .gateways_of_volume(&mut cluster.admin()?)?
        .iter()
        .filter_map(|gateway| gateway.uri(VOLUME))
        .collect();
    match uris.first() {
        None => {
            say!("{VOLUME} is at none of these gateways; see `stonework volume show {VOLUME}`.")
        }
        Some(uri) => {
            say!(
                "{VOLUME} ({}) is at:\n  {}",
                crate::volume::describe(&volume),
                uris.join("\n  ")
            );
            say!("\nTry it:\n  qemu-img info {uri}");
            // On QEMU's default network, a guest reaches every port on its host's loopback.
            say!(
                "  qemu-system-x86_64 -m 2G -nic none -cdrom installer.iso \
                 -drive file={uri},file.reconnect-delay=86400,format=raw,if=virtio,discard=unmap"
            );
        }
    }
    if let Some(url) = cluster.web_url() {
        say!("\nWatch it:\n  {url}");
    }
    if let Some((url, certificate)) = cluster.api() {
        say!(
            "\nCall it:\n  curl --cacert {} {url}/openapi.json",
            certificate.display()
        );
    }
    say!(
        "\nManage it:\n  export STONEWORK_CONFIG={}\n  stonework volume list\n  stonework top",
        cluster.admin_config().display()
    );
    Ok(())
}

fn down(cluster: &Cluster) -> Result<()> {
    say!(
        "stopped {} processes; the data stays in {}",
        cluster.down()?,
        cluster.directory().display()
    );
    Ok(())
}

fn ps(cluster: &Cluster, json: bool) -> Result<()> {
    let listed = cluster.nodes().into_iter().map(|node| {
        let pid = node.pid();
        let nbd = node.uri(VOLUME);
        let Node {
            name,
            role,
            data_dir,
            address,
            metrics,
            config,
            log,
            ..
        } = node;
        PsRow {
            name,
            role,
            pid,
            data_dir,
            nbd,
            address,
            metrics,
            config,
            log,
        }
    });
    if json {
        return output::json(&listed.collect::<Vec<_>>());
    }
    let rows = listed.map(
        |PsRow {
             name,
             pid,
             nbd,
             address,
             ..
         }| {
            [
                name,
                pid.map_or("stopped".into(), |pid| pid.to_string()),
                nbd.unwrap_or(address.to_string()),
            ]
        },
    );
    output::table(["NAME", "PID", "ADDRESS"], rows);
    Ok(())
}
