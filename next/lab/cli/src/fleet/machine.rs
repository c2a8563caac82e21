//! One machine's share of the fleet's nodes.
//!
//! `fleet up`, `fleet run` and `fleet down` are separate commands, so the nodes are detached
//! processes, and are found again by their pid files.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stonework_dev::{Process, Signal};
use toml::{Table, toml};

use crate::fleet::plan::{Plan, server_name};

const DEATH_TIMEOUT: Duration = Duration::from_secs(120);
const MANAGER: &str = "manager";

pub(crate) struct Machine<'a> {
    pub plan: &'a Plan,
    pub index: usize,
    pub directory: PathBuf,
}

/// Where to listen so as to be reached at `address`. On loopback, each address stands for another
/// machine.
pub(crate) fn listening(address: SocketAddr) -> SocketAddr {
    if address.ip().is_loopback() || address.is_ipv6() {
        address
    } else {
        (Ipv4Addr::UNSPECIFIED, address.port()).into()
    }
}

impl<'a> Machine<'a> {
    pub fn new(plan: &'a Plan, index: usize, directory: &Path) -> Result<Self> {
        ensure!(
            index < plan.hosts.len(),
            "the plan has no machine {index}\nhint: they count from 0"
        );
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot make {}", directory.display()))?;
        Ok(Self {
            plan,
            index,
            directory: directory.canonicalize()?,
        })
    }

    pub fn is_first(&self) -> bool {
        self.index == 0
    }

    /// Returns the indices of this machine's servers, including the spares.
    fn servers(&self) -> impl Iterator<Item = usize> {
        (0..self.plan.servers + self.plan.spares)
            .filter(|&server| self.plan.machine_of(server) == self.index)
    }

    fn file(&self, name: &str, extension: &str) -> PathBuf {
        self.directory.join(format!("{name}.{extension}"))
    }

    fn process(&self, name: &str) -> Option<Process> {
        Process::find(&self.file(name, "pid"))
    }

    /// Returns this machine's manager or servers, as far as they run or are paused.
    pub fn processes(&self) -> Vec<Process> {
        let names = self
            .servers()
            .map(server_name)
            .chain(self.is_first().then(|| MANAGER.into()));
        names
            .filter_map(|name| self.process(&name))
            .filter(Process::is_alive)
            .collect()
    }

    /// Starts those of its nodes that are stopped, but for the spares that have never run.
    pub fn start(&self) -> Result<()> {
        if self.is_first() {
            if !self.file(MANAGER, "key").exists() {
                stonework_control::NewClusterMark::of(&self.directory.join(MANAGER)).set()?;
            }
            let admin = self.plan.key("admin").public().to_string();
            let listen = listening(self.plan.address(0, 0)?);
            self.launch(MANAGER, MANAGER, listen, toml! { admins = [admin] })?;
            let mut admin = toml! { key_file = "admin.key" };
            admin.insert(
                MANAGER.into(),
                Table::try_from(self.plan.manager()?)?.into(),
            );
            self.write_files("admin", &admin)?;
        }
        let has_joined = |&server: &usize| {
            server < self.plan.servers || self.file(&server_name(server), "pid").exists()
        };
        self.servers()
            .filter(has_joined)
            .try_for_each(|server| self.start_server(server))
    }

    pub fn start_spares(&self) -> Result<()> {
        self.servers()
            .filter(|&server| server >= self.plan.servers)
            .try_for_each(|server| self.start_server(server))
    }

    fn start_server(&self, server: usize) -> Result<()> {
        let address = self.plan.server_address(server)?;
        let cache_bytes = (self.plan.cache_mib << 20) as i64;
        let mut store = toml! { cache_bytes = cache_bytes };
        if let Some(gib) = self.plan.capacity_gib {
            store.insert("capacity_bytes".into(), (i64::from(gib) << 30).into());
        }
        let advertise = address.to_string();
        let mut config = toml! {
            advertise = advertise
            store = store
        };
        config.insert(
            MANAGER.into(),
            Table::try_from(self.plan.manager()?)?.into(),
        );
        self.launch("server", &server_name(server), listening(address), config)
    }

    fn launch(&self, role: &str, name: &str, listen: SocketAddr, mut config: Table) -> Result<()> {
        if self.process(name).is_some_and(|process| process.is_alive()) {
            return Ok(());
        }
        config.insert("key_file".into(), format!("{name}.key").into());
        config.insert("data_dir".into(), name.into());
        config.insert("listen".into(), listen.to_string().into());
        self.write_files(name, &config)?;
        let program = stonework_dev::binary_beside_this()?;
        let mut command = Command::new(&program);
        command
            .arg(role)
            .arg("--config")
            .arg(self.file(name, "toml"));
        let spawned = Process::spawn(command, &self.file(name, "log"), &self.file(name, "pid"));
        spawned
            .map(drop)
            .with_context(|| format!("cannot start {name} with {}", program.display()))
    }

    fn write_files(&self, name: &str, config: &Table) -> Result<()> {
        stonework_control::replace_key(&self.file(name, "key"), &self.plan.key(name))?;
        Ok(fs::write(
            self.file(name, "toml"),
            toml::to_string(config)?,
        )?)
    }

    pub fn signal_first_domain(&self, signal: Signal) -> Result<()> {
        let servers = self
            .servers()
            .filter(|&server| self.plan.domain_of(server) == 0);
        Ok(servers
            .filter_map(|server| self.process(&server_name(server)))
            .try_for_each(|it| it.signal(signal))?)
    }

    pub fn kill(&self) -> Result<()> {
        let processes = self.processes();
        processes
            .iter()
            .try_for_each(|process| process.signal(Signal::KILL))?;
        ensure!(
            processes.iter().all(|process| process.wait(DEATH_TIMEOUT)),
            "a node was killed, but has not ended"
        );
        Ok(())
    }
}
