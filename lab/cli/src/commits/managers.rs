//! The managers' processes, which are the only real nodes.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use stonework_control::{ManagerAddress, ManagerClient, NewClusterMark};
use stonework_dev::{Process, Signal};
use stonework_map::NodeKey;
use toml::toml;

use super::{PATIENCE, new_key, wait_for};

/// Dropping it kills them.
pub(super) struct Managers {
    /// The first leads, or is about to.
    processes: Vec<Process>,
    pub(super) address: ManagerAddress,
    admin: NodeKey,
    directory: tempfile::TempDir,
}

impl Managers {
    pub(super) fn start(etcd: &[String]) -> Result<Self> {
        let (key, admin) = (new_key(), new_key());
        let directory = tempfile::tempdir()?;
        stonework_control::replace_key(&directory.path().join("key"), &key)?;

        let count = if etcd.is_empty() { 1 } else { 2 };
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 254);
        let addresses = (7400..).map(|port| format!("{host}:{port}"));
        let addresses = Vec::from_iter(addresses.take(count));
        for (index, listen) in addresses.iter().cloned().enumerate() {
            let (data_dir, admin) = (index.to_string(), admin.public().to_string());
            let mut config = toml! {
                key_file = "key"
                data_dir = data_dir
                listen = listen
                admins = [admin]
            };
            if !etcd.is_empty() {
                let (endpoints, prefix) =
                    (etcd.to_vec(), format!("/{:.9}", key.public().to_string()));
                let table = toml! {
                    endpoints = endpoints
                    prefix = prefix
                };
                config.insert("etcd".into(), table.into());
            }
            let path = directory.path().join(format!("{index}.toml"));
            fs::write(path, toml::to_string(&config)?)?;
        }

        let mark = NewClusterMark::of(&directory.path().join("0"));
        mark.set()?;
        let key = key.public();
        let mut managers = Self {
            processes: Vec::new(),
            address: ManagerAddress { addresses, key },
            admin,
            directory,
        };
        for index in 0..count {
            managers.launch(index)?;
            // The first must have founded the cluster before the second may lead.
            wait_for("the manager to start", || Ok(!mark.is_set()))?;
        }
        Ok(managers)
    }

    fn launch(&mut self, index: usize) -> Result<()> {
        let file = |kind| self.directory.path().join(format!("{index}.{kind}"));
        let mut command = Command::new(stonework_dev::binary_beside_this()?);
        command.args(["manager", "--config"]).arg(file("toml"));
        let process = Process::spawn(command, &file("log"), &file("pid"))?;
        self.processes.push(process);
        Ok(())
    }

    pub(super) fn client(&self, key: NodeKey) -> ManagerClient {
        ManagerClient::new(key, self.address.clone())
    }

    pub(super) fn admin(&self) -> ManagerClient {
        self.client(self.admin.clone()).with_timeout(PATIENCE)
    }

    /// A lone manager is started again at once. Returns the successor's log, from now on.
    pub(super) fn kill_leader(&mut self) -> Result<File> {
        let successor = format!("{}.log", self.processes.len() - 1);
        let mut log = File::open(self.directory.path().join(successor))?;
        log.seek(SeekFrom::End(0))?;

        let leader = self.processes.remove(0);
        leader.signal(Signal::KILL)?;
        ensure!(leader.wait(PATIENCE), "the manager does not die");
        if self.processes.is_empty() {
            self.launch(0)?;
        }
        Ok(log)
    }

    pub(super) fn kill_all_and_start_one(&mut self) -> Result<()> {
        for process in self.processes.drain(..) {
            process.signal(Signal::KILL)?;
            ensure!(process.wait(PATIENCE), "the manager does not die");
        }
        self.launch(0)
    }

    /// What the leader has used so far: in its loop, and in all its threads.
    pub(super) fn cpu_seconds(&self) -> Result<[f64; 2]> {
        let pid = self.processes[0].pid();
        let stat = fs::read_to_string(format!("/proc/{pid}/task/{pid}/stat"))?;
        let (_, fields) = stat.rsplit_once(") ").context("a thread has no name")?;
        let user_and_kernel = fields.split(' ').skip(11).take(2).map(str::parse::<f64>);
        let ticks = user_and_kernel.sum::<Result<f64, _>>()?;
        let own = ticks / rustix::param::clock_ticks_per_second() as f64;
        Ok([own, stonework_lab_harness::cpu_seconds(&[pid])?])
    }
}

impl Drop for Managers {
    fn drop(&mut self) {
        for process in &self.processes {
            let _ = process.signal(Signal::KILL);
            process.wait(PATIENCE);
        }
    }
}
