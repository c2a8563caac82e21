//! What is measured: a dev cluster of any build, or a peer. Each comes with a generator that is
//! connected to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use stonework_dev::{Cluster, Ports, Role};
use stonework_lab_harness::nbd::Uri;
use stonework_lab_harness::{Fixture, Generator, Options, Pattern};
use stonework_map::Code;
use toml::Table;

use crate::performance::machine::output_of;

pub(crate) const KIB: u32 = 1 << 10;
pub(crate) const MIB: u32 = 1 << 20;
/// The server that lies, stalls or dies.
pub(crate) const LIAR: &str = "server-0";
const GENERATOR_THREADS: u32 = 4;

/// A dev cluster has exactly as many servers as its code is wide, so that each of them is in every
/// group.
#[derive(Clone)]
pub(crate) struct Shape {
    pub binary: PathBuf,
    pub code: String,
    pub block_bytes: u32,
    pub volumes: u32,
    /// The size of all the volumes together.
    pub data_mib: u32,
    /// The number of connections to each volume.
    pub connections: u32,
    /// The first gateway serves the volumes.
    pub gateways: u16,
    /// What is added to each server's configuration.
    pub settings: Table,
}

/// A dev cluster, which ends when this is dropped.
///
/// It is run through its own command and NBD, since another release does not speak this build's
/// protocols.
pub(crate) struct Stonework {
    pub cluster: Fixture,
    pub shape: Shape,
}

impl Stonework {
    pub fn start_in(directory: &Path, shape: &Shape) -> Result<Self> {
        let code: Code = shape.code.parse()?;
        let mut cluster = Fixture::at(&shape.binary, directory)?;

        let dev = |words: &str| {
            let mut command = Command::new(&shape.binary);
            output_of(command.args(words.split(' ')).arg("--dir").arg(directory))
        };
        let (servers, port) = (code.width() as u16, cluster.port.first);
        let up = format!("dev up --detach --code {code} --servers {servers} --port {port}");
        let up = format!("{up} --gateways {}", shape.gateways);

        // A small store lays out its files by its settings, so they should be there before its first
        // start. But only its own command can make the cluster of another release.
        if !shape.settings.is_empty() {
            let binary = shape.binary.canonicalize()?;
            if stonework_dev::binary_beside_this().is_ok_and(|own| own == binary) {
                cluster.create(stonework_dev::Shape {
                    code: Some(code),
                    servers: Some(servers),
                    gateways: Some(shape.gateways),
                    ..Default::default()
                })?;
            } else {
                dev(&up)?;
                dev("dev down")?;
                cluster.reopen()?;
            }
            cluster.configure_servers(|_| shape.settings.clone())?;
        }

        dev(&up)?;
        cluster.reopen()?;
        let this = Self {
            cluster,
            shape: shape.clone(),
        };

        let size_mib = shape.data_mib / shape.volumes.max(1);
        let block = shape.block_bytes / KIB;
        for index in 0..shape.volumes {
            this.admin(&format!(
                "volume create bench-{index} --size {size_mib}M --block-size {block}K --code {}",
                shape.code
            ))?;
            this.admin(&format!("volume attach bench-{index} --node gateway-0"))?;
        }
        Ok(this)
    }

    /// Kills a server, and returns how long it then takes to open its store and listen again.
    pub fn kill_and_start(&self, name: &str) -> Result<Duration> {
        self.cluster.kill(name)?;

        let started = Instant::now();
        self.cluster.start(&[name])?;
        Ok(started.elapsed())
    }

    /// Kills a server, and starts it again with an empty disk.
    pub fn wipe_and_start(&self, name: &str) -> Result<()> {
        let disk = self.cluster.node(name)?.data_dir;
        self.cluster.kill(name)?;
        fs::remove_dir_all(disk.ok_or_else(|| anyhow!("{name} has no disk"))?)?;
        self.cluster.start(&[name]).map(drop)
    }

    pub fn admin(&self, words: &str) -> Result<String> {
        let mut command = Command::new(&self.shape.binary);
        output_of(
            command
                .args(words.split(' '))
                .env("STONEWORK_CONFIG", self.cluster.admin_config()),
        )
    }

    /// Waits until every server is up and holds all that it should.
    pub fn await_health(&self) -> Result<()> {
        self.admin("status --wait-ok 300").map(drop)
    }

    /// Returns the processes whose CPU time counts: the gateway and the servers, but not the
    /// manager or a liar's proxy.
    pub fn charged(&self) -> Vec<u32> {
        self.cluster
            .nodes()
            .iter()
            .filter(|node| node.role != Role::Manager)
            .filter_map(|node| node.pid())
            .collect()
    }

    pub fn uris(&self) -> Result<Vec<String>> {
        // Attaching again only prints the URI, and does so whichever release the binary is from.
        (0..self.shape.volumes)
            .map(|index| self.admin(&format!("volume attach bench-{index} --node gateway-0")))
            .collect()
    }

    pub fn connect(&self) -> Result<Generator> {
        connect(
            &self.uris()?,
            self.charged(),
            self.shape.connections,
            GENERATOR_THREADS,
        )
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Peer {
    Ceph,
    Nbdkit,
}

impl Peer {
    pub fn name(self) -> &'static str {
        match self {
            Self::Ceph => "ceph-ec",
            Self::Nbdkit => "nbdkit",
        }
    }

    /// Starts it and fills its volume, unless the row before has. It idles while it is not its
    /// turn: Ceph would take a pause for a failure.
    pub fn connect(self, scratch: &Path, like: &Shape) -> Result<Generator> {
        let directory = scratch.join(self.name());
        let uri_file = directory.join("uri");
        let is_new = !uri_file.exists();
        if is_new {
            let settings = [("PEER_VOLUME_MIB", like.data_mib.into())];
            fs::write(
                &uri_file,
                start_peer(peer_script(), self.name(), &directory, [4, 2], &settings)?,
            )?;
        }
        let uris = [fs::read_to_string(uri_file)?];
        let pids = peer_pids(peer_script(), &directory)?;
        let mut generator = connect(&uris, pids, like.connections, GENERATOR_THREADS)?;
        if is_new {
            // Twice, so that what is measured is not its first overwrite.
            sweep(&mut generator, Pattern::Write)?;
            sweep(&mut generator, Pattern::Write)?;
        }
        Ok(generator)
    }

    /// The version that the peer's program reports.
    pub fn version(self) -> Result<String> {
        let program = if matches!(self, Self::Ceph) {
            "ceph-osd"
        } else {
            "nbdkit"
        };
        output_of(Command::new(program).arg("--version"))
    }
}

/// Starts a peer with so many data and parity disks, and returns the URIs of its volumes, one on
/// each line.
pub(crate) fn start_peer(
    mut script: Command,
    kind: &str,
    directory: &Path,
    code: [usize; 2],
    settings: &[(&str, u64)],
) -> Result<String> {
    let ports = Ports::reserve()?;
    script
        .args(["up", kind])
        .arg(directory)
        .args(code.map(|count| count.to_string()));
    script.env("PEER_PORT", ports.first.to_string());
    output_of(
        script.envs(
            settings
                .iter()
                .map(|(name, value)| (name, value.to_string())),
        ),
    )
}

pub(crate) fn peer_pids(mut script: Command, directory: &Path) -> Result<Vec<u32>> {
    let pids = output_of(script.arg("pids").arg(directory))?;
    Ok(pids.lines().map(str::parse).collect::<Result<_, _>>()?)
}

/// The script is part of this program, so that the program works wherever it is copied to.
pub(crate) fn peer_script() -> Command {
    let mut command = Command::new("bash");
    command.args(["-c", include_str!("../../../peers/peer"), "peer"]);
    command
}

pub(crate) fn connect(
    uris: &[String],
    pids: Vec<u32>,
    connections: u32,
    threads: u32,
) -> Result<Generator> {
    let options = Options {
        connections: connections.try_into()?,
        threads: threads.try_into()?,
        ..Options::default()
    };
    connect_with(uris, pids, options)
}

pub(crate) fn connect_with(uris: &[String], pids: Vec<u32>, options: Options) -> Result<Generator> {
    ensure!(!uris.is_empty(), "there is no volume");
    let uris: Result<Vec<Uri>> = uris
        .iter()
        .map(|uri| uri.parse().map_err(|error| anyhow!("{error}")))
        .collect();
    Generator::connect(&uris?, pids, options)
}

/// Writes or reads everything once, in order.
pub(crate) fn sweep(generator: &mut Generator, pattern: Pattern) -> Result<()> {
    generator.sweep(pattern).map(drop)
}

/// Removes every cluster and peer in `folder`, and the folder.
pub(crate) fn remove_all(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        remove(&entry.path());
    }
    // Whatever is left has been warned of.
    let _ = fs::remove_dir(folder);
}

/// Ends the daemons of the cluster or the peer in `directory`, and deletes it.
pub(crate) fn remove(directory: &Path) {
    let ended = match Cluster::open(directory, Path::new("stonework")) {
        Ok(cluster) => cluster.down().map(drop),
        Err(_) => output_of(peer_script().arg("down").arg(directory)).map(drop),
    };
    if let Err(error) = ended.and_then(|()| Ok(fs::remove_dir_all(directory)?)) {
        eprintln!("warning: cannot remove {}: {error:#}", directory.display());
    }
}
