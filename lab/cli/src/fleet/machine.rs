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
use stonework_dev::{Process, Signal, wait_until};
use toml::{Table, toml};

use crate::fleet::plan::{Plan, server_name};

const DEATH_TIMEOUT: Duration = Duration::from_secs(120);
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(30);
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

fn proxy_name(server: usize) -> String {
    format!("proxy-{server}")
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

    /// Returns this machine's manager, or its servers and their proxies, as far as they run or are paused.
    pub fn processes(&self) -> Vec<Process> {
        let managers = self.plan.managers().iter().filter(|_| self.is_first());
        let names = self
            .servers()
            .flat_map(|server| [server_name(server), proxy_name(server)])
            .chain(managers.map(|it| it.0.into()));
        names
            .filter_map(|name| self.process(&name))
            .filter(Process::is_alive)
            .collect()
    }

    /// Starts those of its nodes that are stopped, but for the spares that have never run.
    pub fn start(&self) -> Result<()> {
        if self.is_first() {
            let mark = stonework_control::NewClusterMark::of(&self.directory.join(MANAGER));
            if !self.file(MANAGER, "key").exists() {
                mark.set()?;
            }
            let admin = self.plan.key("admin").public().to_string();
            let mut config = toml! { admins = [admin] };
            if let Some(seconds) = self.plan.grace_seconds {
                config.insert("grace_seconds".into(), seconds.into());
            }
            if !self.plan.etcd.is_empty() {
                let endpoints = self.plan.etcd.clone();
                config.insert("etcd".into(), toml! { endpoints = endpoints }.into());
            }
            for &(name, port) in self.plan.managers() {
                let listen = listening(self.plan.address(0, port)?);
                self.launch(MANAGER, name, listen, config.clone())?;
                // The first must have founded the cluster before the second may lead.
                wait_until(FOUNDING_TIMEOUT, Duration::from_millis(10), || {
                    Ok(!mark.is_set())
                })?;
            }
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
        let name = server_name(server);
        let Some((lie, hidden)) = self.plan.lie_of(server)? else {
            return self.launch("server", &name, listening(address), config);
        };
        self.launch("server", &name, listening(hidden), config)?;

        let mut proxy = Command::new(std::env::current_exe()?);
        proxy
            .args(["lie", lie, "--key"])
            .arg(self.file(&name, "key"))
            .arg(format!("--listen={}", listening(address)))
            .arg(format!("--upstream={hidden}"));
        self.spawn(&proxy_name(server), proxy)
    }

    fn spawn(&self, name: &str, command: Command) -> Result<()> {
        if !self.process(name).is_some_and(|process| process.is_alive()) {
            let failure = format!(
                "cannot start {name} with {}",
                command.get_program().display()
            );
            Process::spawn(command, &self.file(name, "log"), &self.file(name, "pid"))
                .context(failure)?;
        }
        Ok(())
    }

    fn launch(&self, role: &str, name: &str, listen: SocketAddr, mut config: Table) -> Result<()> {
        if self.process(name).is_some_and(|process| process.is_alive()) {
            return Ok(());
        }
        config.insert("key_file".into(), format!("{name}.key").into());
        // Stores that lie side by side divide their file system among them.
        let data_dir = if self.plan.sparse && role != MANAGER {
            fs::create_dir_all(self.directory.join(name))?;
            format!("{name}/store")
        } else {
            name.into()
        };
        config.insert("data_dir".into(), data_dir.into());
        config.insert("listen".into(), listen.to_string().into());
        self.write_files(name, &config)?;
        let program = stonework_dev::binary_beside_this()?;
        let mut command = Command::new(&program);
        command
            .arg(role)
            .arg("--config")
            .arg(self.file(name, "toml"));
        self.spawn(name, command)
    }

    fn write_files(&self, name: &str, config: &Table) -> Result<()> {
        let owner = if name.starts_with(MANAGER) {
            MANAGER
        } else {
            name
        };
        stonework_control::replace_key(&self.file(name, "key"), &self.plan.key(owner))?;
        Ok(fs::write(
            self.file(name, "toml"),
            toml::to_string(config)?,
        )?)
    }

    fn servers_in(&self, domain: usize) -> impl Iterator<Item = usize> {
        (self.servers()).filter(move |&server| self.plan.domain_of(server) == domain)
    }

    pub fn signal_first_domain(&self, signal: Signal) -> Result<()> {
        Ok((self.servers_in(0))
            .filter_map(|server| self.process(&server_name(server)))
            .try_for_each(|it| it.signal(signal))?)
    }

    /// Stops this machine's running servers of the domain in good order, and starts them again.
    pub fn restart(&self, domain: usize) -> Result<()> {
        let (servers, processes): (Vec<_>, Vec<_>) = (self.servers_in(domain))
            .filter_map(|server| Some((server, self.process(&server_name(server))?)))
            .filter(|(_, process)| process.is_alive())
            .unzip();
        end(&processes, Signal::TERM)?;
        servers.into_iter().try_for_each(|it| self.start_server(it))
    }

    pub fn kill_first_manager(&self) -> Result<()> {
        end(self.process(MANAGER).as_slice(), Signal::KILL)
    }

    pub fn kill(&self) -> Result<()> {
        end(&self.processes(), Signal::KILL)
    }
}

fn end(processes: &[Process], signal: Signal) -> Result<()> {
    processes.iter().try_for_each(|it| it.signal(signal))?;
    ensure!(
        processes.iter().all(|process| process.wait(DEATH_TIMEOUT)),
        "a node was told to end, but has not"
    );
    Ok(())
}
