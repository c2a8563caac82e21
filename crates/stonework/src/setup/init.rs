//! Sets up the manager of a new cluster, and the cluster's first admin.

use std::fs::DirEntry;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use stonework_control::{ManagerAddress, NewClusterMark, load_or_create_key};
use stonework_map::PublicKey;
use toml::{Table, toml};

use super::address::{listen_for, metrics_beside, port_of, with_port};
use super::files::{ConfigFile, Files, lock};

const PORT: u16 = 7400;

/// The manager to set up.
pub struct Init {
    /// The host, with or without a port, at which other machines reach this one.
    pub address: String,
    /// Where the manager listens. By default that is `address` if it is numeric, and otherwise
    /// every interface.
    pub listen: Option<SocketAddr>,
    /// Where the manager serves metrics. By default that is a port above `listen`.
    pub metrics: Option<SocketAddr>,
    /// The web page, which must be on loopback.
    pub web: SocketAddr,
    /// The directory of the manager's database.
    pub data_dir: PathBuf,
}

/// A cluster's first two nodes.
pub struct InitResult {
    /// The key that signs the map.
    pub manager_key: PublicKey,
    /// The key in the first admin's key file.
    pub admin_key: String,
    /// Whether that key has just been made.
    pub has_new_admin: bool,
    /// The manager's file.
    pub manager: ConfigFile,
    /// The first admin's file.
    pub admin: ConfigFile,
}

impl Init {
    /// Keeps the keys and the files in `directory`.
    pub fn run(self, directory: &Path) -> Result<InitResult> {
        let Self {
            address,
            listen,
            metrics,
            web,
            data_dir,
        } = self;
        let address = with_port(&address, PORT);
        port_of(&address)?;
        let listen = listen.map_or_else(|| listen_for(&address), Ok)?;
        let metrics = metrics.map_or_else(|| metrics_beside(listen), Ok)?;
        ensure!(
            web.ip().is_loopback(),
            "{web} is not on loopback\nhint: begin there, and add a login to the file afterwards"
        );
        let _lock = lock(directory)?;
        let manager = Files::new(directory, "manager", Some("manager"))?;
        let admin = Files::new(directory, "admin", None)?;
        ensure!(
            manager.key.exists() || !admin.config.exists(),
            "{} belongs to a cluster that exists already\nhint: move it and its key away, or choose another --dir",
            admin.config.display()
        );
        let is_mark = |entry: io::Result<DirEntry>| {
            entry.is_ok_and(|entry| entry.file_name() == NewClusterMark::NAME)
        };
        ensure!(
            manager.key.exists()
                || data_dir
                    .read_dir()
                    .map_or(true, |mut entries| entries.all(is_mark)),
            "{} is not empty, and there is no key at {}\nhint: restore that manager's key, or choose another --data-dir",
            data_dir.display(),
            manager.key.display()
        );

        // A key that exists may have signed for a cluster already.
        if !manager.key.exists() && !manager.config.exists() {
            NewClusterMark::of(&manager.make_data_directory(&data_dir)?).set()?;
        }
        let address = ManagerAddress {
            addresses: vec![address],
            key: manager.key()?.public(),
        };
        admin.check_cluster(&address)?;
        // A back-up has no admin's key, and the first admin cannot ask for a new one.
        let has_new_admin = !admin.key.exists();
        let admin_key = load_or_create_key(&admin.key)?.public().to_string();
        let data_dir = if manager.config.exists() {
            data_dir
        } else {
            manager.make_data_directory(&data_dir)?
        };
        let [key_file, data_dir] =
            [manager.key_name(), data_dir].map(|path| path.display().to_string());
        let [listen, metrics, web] = [listen, metrics, web].map(|address| address.to_string());
        let manager = manager.write_config(&toml! {
            key_file = key_file
            listen = listen
            metrics = metrics
            data_dir = data_dir
            admins = [(admin_key.clone())]

            [web]
            listen = web
        })?;
        let admin = admin.write_node_config(&address, Table::new())?;
        Ok(InitResult {
            manager_key: address.key,
            admin_key,
            has_new_admin,
            manager,
            admin,
        })
    }
}
