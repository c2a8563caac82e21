//! What a lying client needs of the cluster that it attacks, on this machine or on others.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stonework_control::{ManagerClient, NodeConfig, Role, load_key, load_or_create_key};
use stonework_dev::Cluster;
use stonework_map::{Code, NodeKey};

/// A running cluster, and an admin's hold on it.
#[derive(Clone, Debug)]
pub struct Target {
    /// An admin's file.
    pub admin: NodeConfig,
    /// Holds `NAME.key` for each server that may join a league. The keys of new clients are put
    /// there too.
    pub keys: PathBuf,
    /// The code of the volumes that are made to be attacked.
    pub code: Code,
    /// Their block size.
    pub block_bytes: u32,
    /// The servers that run on this machine, whose memory can be watched.
    pub server_pids: Vec<u32>,
}

impl Target {
    /// A dev cluster, with the servers that are running now.
    pub fn of(cluster: &Cluster) -> Result<Self> {
        Ok(Self {
            admin: NodeConfig::load(&cluster.admin_config())?,
            keys: cluster
                .manager()
                .key_file
                .parent()
                .map(Path::to_owned)
                .context("a key lies in no directory")?,
            code: cluster.settings().code,
            block_bytes: cluster.settings().block_bytes as u32,
            server_pids: cluster
                .servers()
                .iter()
                .filter_map(|server| server.pid())
                .collect(),
        })
    }

    pub(super) fn admin(&self) -> Result<ManagerClient> {
        Ok(self.admin.client()?)
    }

    /// Registers a library client. Repeating it changes nothing.
    pub(super) fn add_client(&self, name: &str) -> Result<NodeConfig> {
        let key_file = self.key_file(name);
        self.admin()?
            .add_node(name, load_or_create_key(&key_file)?.public(), Role::Client)?;
        Ok(NodeConfig {
            key_file,
            manager: self.admin.manager.clone(),
        })
    }

    pub(super) fn key(&self, name: &str) -> Result<NodeKey> {
        Ok(load_key(&self.key_file(name))?)
    }

    pub(super) fn key_file(&self, name: &str) -> PathBuf {
        self.keys.join(format!("{name}.key"))
    }
}
