//! Chooses a new server's data directory and port, which must differ from those of every other
//! server on this machine.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use stonework_control::Token;
use stonework_server::Config;
use toml::Table;

use super::address::{facing, listen_for, metrics_beside, port_of, with_port};
use super::files::Files;

const PORTS: std::ops::Range<u16> = 7401..7480;
const DATA_DIRECTORIES: &str = "/var/lib/stonework/servers";

/// The operator's choices in place of the defaults.
pub struct Overrides {
    /// A server's directory.
    pub data_dir: Option<PathBuf>,
    /// The host, with or without a port, at which others reach a server.
    pub address: Option<String>,
    /// Where a server or a gateway listens.
    pub listen: Option<SocketAddr>,
    /// A gateway's TCP clients connect directly.
    pub no_proxy: bool,
    /// Where it serves metrics.
    pub metrics: Option<SocketAddr>,
}

/// Where a new server keeps its data, and where it is found.
pub struct ServerPaths {
    /// An absolute path.
    pub data_dir: PathBuf,
    /// The `host:port` that others dial.
    pub address: String,
    /// Where it listens.
    pub listen: SocketAddr,
    metrics: SocketAddr,
}

impl ServerPaths {
    pub(crate) fn make(overrides: &Overrides, token: &Token, files: &Files) -> Result<Self> {
        let other_servers = other_servers(files)?;
        let host = match (&overrides.address, overrides.listen) {
            (Some(address), _) => address.clone(),
            (None, Some(listen)) if !listen.ip().is_unspecified() => listen.ip().to_string(),
            (None, _) => facing(&token.manager)?.to_string(),
        };
        port_of(&with_port(&host, PORTS.start))?;
        let is_taken = |port| {
            other_servers
                .iter()
                .find(|(_, config)| config.listen.port() == port)
        };
        let is_free = |&port: &u16| {
            is_taken(port).is_none() && !listen_for(&with_port(&host, port)).is_ok_and(is_in_use)
        };
        let port = overrides
            .listen
            .map(|listen| listen.port())
            .or_else(|| PORTS.into_iter().find(is_free));
        let address = with_port(
            &host,
            port.context("no port is free\nhint: choose one with --listen")?,
        );
        let listen = overrides.listen.map_or_else(|| listen_for(&address), Ok)?;
        let overlaps = |other: SocketAddr| {
            other.ip() == listen.ip() || other.ip().is_unspecified() || listen.ip().is_unspecified()
        };
        if let Some((file, _)) =
            is_taken(listen.port()).filter(|(_, config)| overlaps(config.listen))
        {
            bail!(
                "{} listens on port {} already\nhint: leave the port out, and a free one is chosen",
                file.display(),
                listen.port()
            );
        }

        let data_dir = overrides
            .data_dir
            .clone()
            .unwrap_or_else(|| Path::new(DATA_DIRECTORIES).join(&token.name));
        check_directory(&data_dir, &other_servers, token)?;
        let data_dir = files.make_data_directory(&data_dir)?;
        let metrics = overrides
            .metrics
            .map_or_else(|| metrics_beside(listen), Ok)?;
        Ok(Self {
            data_dir,
            address,
            listen,
            metrics,
        })
    }

    pub(crate) fn settings(&self) -> Table {
        let listen = self.listen.to_string();
        let advertise = (self.address != listen).then(|| ("advertise", self.address.clone()));
        let data_dir = self.data_dir.display().to_string();
        let mount_point = stonework_server::mount_point_of(&self.data_dir);
        let mount_point = mount_point.map(|path| ("mount_point", path.display().to_string()));
        let settings = [
            ("metrics", self.metrics.to_string()),
            ("data_dir", data_dir),
            ("listen", listen),
        ];
        settings
            .into_iter()
            .chain(advertise)
            .chain(mount_point)
            .map(|(name, value)| (name.into(), value.into()))
            .collect()
    }
}

fn is_in_use(address: SocketAddr) -> bool {
    TcpListener::bind(address).is_err_and(|error| error.kind() == std::io::ErrorKind::AddrInUse)
}

/// Returns the files and configurations of the servers that have joined on this machine before.
fn other_servers(files: &Files) -> Result<Vec<(PathBuf, Config)>> {
    let paths = files
        .config
        .with_file_name(".")
        .read_dir()?
        .flatten()
        .map(|entry| entry.path());
    let configs = paths.filter(|path| {
        path.extension()
            .is_some_and(|extension| extension == "toml")
    });
    configs
        .map(|path| Ok((path.components().collect(), Config::load(&path)?)))
        .collect()
}

fn check_directory(path: &Path, other_servers: &[(PathBuf, Config)], token: &Token) -> Result<()> {
    let Ok(path) = path.canonicalize() else {
        return Ok(());
    };
    if let Some((file, _)) = other_servers
        .iter()
        .find(|(_, config)| config.data_dir.canonicalize().is_ok_and(|dir| dir == path))
    {
        bail!(
            "{} uses {} already\nhint: give each server a disk of its own",
            file.display(),
            path.display()
        );
    }
    let entries = path
        .read_dir()
        .with_context(|| format!("cannot read {}", path.display()))?;
    // A server whose machine has lost its files gets a new key, and finds its disk as it was.
    ensure!(
        entries
            .flatten()
            .all(|entry| entry.file_name() == "lost+found")
            || token.is_for_new_key && stonework_server::owner(&path)?.is_some(),
        "{} is not empty\nhint: choose an empty directory; for a server's own disk, use `stonework token new-key`",
        path.display()
    );
    Ok(())
}
