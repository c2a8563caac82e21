//! One node: its files, and its process.

use std::fmt;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use stonework_control::{read_toml, replace_file};
use toml::{Table, Value};

use crate::Process;

/// What a node is, which is also the command that runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// The manager, which is named `manager`.
    Manager,
    /// A server. They are named `server-0`, `server-1`, and so on, and each is in a failure domain
    /// of its own unless racks were asked for.
    Server,
    /// A gateway. They are named `gateway-0`, `gateway-1`, and so on.
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Manager => "manager",
            Self::Server => "server",
            Self::Gateway => "gateway",
        })
    }
}

/// One node of a dev cluster. All its paths are absolute.
#[derive(Clone, Debug)]
pub struct Node {
    /// The node's name, here and at the manager.
    pub name: String,
    /// The node's role.
    pub role: Role,
    /// The address at which others find the node.
    pub address: SocketAddr,
    /// The address at which the node serves its metrics.
    pub metrics: SocketAddr,
    /// The node's configuration file.
    pub config: PathBuf,
    /// The file with the node's private key.
    pub key_file: PathBuf,
    /// The node's data directory. A gateway has none.
    pub data_dir: Option<PathBuf>,
    /// The file with the node's output, from all its runs.
    pub log: PathBuf,
    pub(crate) pid_file: PathBuf,
}

impl Node {
    /// Returns the node's process, if that runs or is paused.
    pub fn process(&self) -> Option<Process> {
        Process::find(&self.pid_file).filter(Process::is_alive)
    }

    /// Returns the node's pid, if it runs or is paused.
    pub fn pid(&self) -> Option<u32> {
        self.process().map(|process| process.pid())
    }

    /// Where a gateway serves one of its `named_volumes`, such as the first volume.
    pub fn uri(&self, volume: &str) -> Option<String> {
        (self.role == Role::Gateway).then(|| format!("nbd://{}/{volume}", self.address))
    }

    /// Changes the node's configuration, which takes effect at its next start.
    pub fn configure(&self, change: impl FnOnce(&mut Table)) -> Result<()> {
        let mut table = read_toml(&self.config)?;
        change(&mut table);
        write_toml(&self.config, &table)
    }

    /// Returns the TCP address in the node's configuration, which differs from `address` if that
    /// has been edited.
    pub(crate) fn listens_on(&self) -> Option<SocketAddr> {
        match read_toml::<Table>(&self.config).ok()?.remove("listen")? {
            Value::Array(all) => all.iter().find_map(|one| one.as_str()?.parse().ok()),
            one => one.as_str()?.parse().ok(),
        }
    }

    /// Returns the last lines of the node's log.
    pub fn log_tail(&self, lines: usize) -> String {
        let mut tail = Vec::new();
        if let Ok(mut log) = File::open(&self.log) {
            // A log that is shorter is read from its start.
            let _ = log.seek(SeekFrom::End(-(64 << 10)));
            let _ = log.read_to_end(&mut tail);
        }
        let tail = String::from_utf8_lossy(&tail);
        let all: Vec<_> = tail.lines().collect();
        all[all.len().saturating_sub(lines)..].join("\n")
    }
}

/// Replaces a file, so that a crash leaves the old one or the new.
pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, toml::to_string(value)?.as_bytes(), 0o644)
        .with_context(|| format!("cannot write {}", path.display()))
}
