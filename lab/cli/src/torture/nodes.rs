//! The processes under torture, and the state that each is meant to be in.
//!
//! A node that crashes by itself would look like one more injected fault. So every start, kill and
//! pause goes through [`Nodes`], which fails the run if a node is down that should not be. Every
//! link between the nodes passes through a relay that can cut it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stonework_control::{Health, HeartbeatReport, ManagerAddress, ManagerClient};
use stonework_dev::{Node, Role, Signal, wait_until};
use stonework_lab_history::clock::monotonic_ns;
use stonework_lab_lies::server::{self, Mode};

use crate::torture::relay::Network;
use crate::torture::testbed::Testbed;

/// The name of this process, and so of the library's clients, in a partition.
pub(crate) const LAB: &str = "lab";
pub(crate) const MANAGER: &str = "manager";
/// How long anything that must happen may take. It is generous, because the machine may be small
/// and busy.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    Paused,
    Down,
}

pub(crate) struct Nodes {
    pub testbed: Testbed,
    pub network: Arc<Network>,
    /// The manager, as reached through its relay.
    pub manager: ManagerAddress,
    states: BTreeMap<String, State>,
    log: File,
    /// Each server's capacity, if it is not the file system's.
    disk_bytes: Option<i64>,
}

impl Nodes {
    pub(crate) fn up(testbed: Testbed, disk_bytes: Option<i64>) -> Result<Self> {
        let network = Arc::<Network>::default();
        network.register_process(std::process::id(), LAB);
        let mut manager = testbed.cluster.manager_address()?;
        manager.addresses = vec![
            network
                .relay(MANAGER, testbed.cluster.manager().address)?
                .to_string(),
        ];
        let log = File::create(testbed.directory().join("faults.log"))?;
        let mut nodes = Self {
            testbed,
            network,
            manager,
            states: BTreeMap::new(),
            log,
            disk_bytes,
        };
        let all = nodes.testbed.cluster.nodes();
        all.iter()
            .filter(|node| node.role != Role::Manager)
            .try_for_each(|node| nodes.configure(node))?;
        nodes.testbed.cluster.up()?;
        for node in all {
            nodes
                .network
                .register_process(node.pid().context("a node died as it started")?, &node.name);
            nodes.states.insert(node.name, State::Running);
        }
        Ok(nodes)
    }

    /// Puts the node behind relays.
    fn configure(&self, node: &Node) -> Result<()> {
        let front = (node.role == Role::Server)
            .then(|| self.network.relay(&node.name, node.address))
            .transpose()?;
        node.configure(|config| {
            config["manager"]["addresses"] = self.manager.addresses.clone().into();
            if let Some(front) = front {
                config.insert("advertise".into(), front.to_string().into());
                limit_disk(config, self.disk_bytes);
            }
        })
    }

    /// Notes an event by the history's clock, and by the time of day, which the nodes' logs use.
    pub(crate) fn note(&self, event: &str) {
        let day_ms = std::time::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_millis()
            % 86_400_000;
        let hours = day_ms / 3_600_000;
        let minutes = day_ms / 60_000 % 60;
        let seconds = (day_ms % 60_000) as f64 / 1e3;
        let history_seconds = monotonic_ns() as f64 / 1e9;
        // The run can do without its log.
        let _ = writeln!(
            &self.log,
            "{history_seconds:.3} {hours:02}:{minutes:02}:{seconds:06.3} {event}"
        );
    }

    pub(crate) fn admin(&self) -> Result<ManagerClient> {
        self.testbed.cluster.admin()
    }

    pub(crate) fn node(&self, name: &str) -> Result<Node> {
        self.testbed.cluster.node(name)
    }

    /// Returns every node that has not been removed, and the lab itself.
    pub(crate) fn everyone(&self) -> Vec<String> {
        self.states.keys().cloned().chain([LAB.into()]).collect()
    }

    pub(crate) fn servers(&self) -> Vec<String> {
        self.states
            .keys()
            .filter(|name| name.starts_with("server"))
            .cloned()
            .collect()
    }

    pub(crate) fn running(&self) -> Vec<String> {
        self.states
            .iter()
            .filter(|(_, state)| **state == State::Running)
            .map(|(name, _)| name.clone())
            .collect()
    }

    fn set(&mut self, name: &str, state: State, verb: &str) {
        self.note(&format!("  {verb} {name}"));
        self.states.insert(name.into(), state);
    }

    /// Starts a node without waiting until it is ready, so that nodes start side by side and faults
    /// can strike them as they do.
    pub(crate) fn start(&mut self, name: &str) -> Result<()> {
        let node = self.node(name)?;
        let mut command = Command::new(self.testbed.cluster.binary());
        command
            .arg(node.role.to_string())
            .arg("--config")
            .arg(&node.config);
        self.network
            .register_process(self.testbed.cluster.spawn(name, command)?.pid(), name);
        self.set(name, State::Running, "start");
        Ok(())
    }

    /// Kills the nodes at one instant.
    pub(crate) fn kill(&mut self, names: &[String]) -> Result<()> {
        self.check()?;
        for name in names {
            self.testbed.cluster.signal(name, Signal::KILL)?;
            self.set(name, State::Down, "kill");
        }
        names
            .iter()
            .try_for_each(|name| self.testbed.cluster.kill(name))
    }

    pub(crate) fn stop(&mut self, name: &str) -> Result<()> {
        self.check()?;
        self.set(name, State::Down, "stop");
        self.testbed.cluster.stop(name)
    }

    pub(crate) fn pause(&mut self, name: &str) -> Result<()> {
        self.set(name, State::Paused, "pause");
        self.testbed.cluster.signal(name, Signal::STOP)
    }

    pub(crate) fn resume(&mut self, name: &str) -> Result<()> {
        self.set(name, State::Running, "resume");
        self.testbed.cluster.signal(name, Signal::CONT)
    }

    /// Makes a server lie, or stop lying. The first call for a server restarts it behind a proxy,
    /// which then stays.
    pub(crate) fn set_mode(&mut self, name: &str, mode: Mode) -> Result<()> {
        self.check()?;
        self.note(&format!("  make {name} {mode}"));
        server::set_mode(&self.testbed.cluster, name, mode, &std::env::current_exe()?)?;
        self.register_restart(name)
    }

    /// Restarts a server, whose heartbeats then pass through `falsify`, and through no cut.
    pub(crate) fn falsify_reports(
        &mut self,
        name: &str,
        falsify: fn(&mut HeartbeatReport),
    ) -> Result<()> {
        self.check()?;
        self.note(&format!("  falsify the reports of {name}"));
        server::falsify_reports(&self.testbed.cluster, name, falsify)?;
        self.register_restart(name)
    }

    /// Restarts a server, which then reports to the manager itself again.
    pub(crate) fn restore_reports(&mut self, name: &str) -> Result<()> {
        self.stop(name)?;
        let addresses = self.manager.addresses.clone();
        (self.node(name)?).configure(|config| config["manager"]["addresses"] = addresses.into())?;
        self.start(name)
    }

    fn register_restart(&self, name: &str) -> Result<()> {
        self.network.register_process(
            self.node(name)?
                .pid()
                .with_context(|| format!("{name} died as it started"))?,
            name,
        );
        Ok(())
    }

    pub(crate) fn add_server(&mut self) -> Result<()> {
        let limit = |config: &mut _| limit_disk(config, self.disk_bytes);
        let node = self.testbed.cluster.add_configured_server(limit)?;
        self.stop(&node.name)?;
        self.configure(&node)?;
        self.start(&node.name)
    }

    /// Forgets a server that is down for good, and deletes its disk.
    pub(crate) fn forget(&mut self, name: &str) -> Result<()> {
        self.states.remove(name);
        self.testbed.cluster.stop(&format!("lie-{name}"))?;
        Ok(self
            .node(name)?
            .data_dir
            .map_or(Ok(()), std::fs::remove_dir_all)?)
    }

    /// Fails if a node has died by itself.
    pub(crate) fn check(&self) -> Result<()> {
        for (name, _) in self
            .states
            .iter()
            .filter(|(_, state)| **state != State::Down)
        {
            if self.testbed.cluster.process(name).is_none() {
                bail!(
                    "{name} died by itself; its log ends:\n{}",
                    self.node(name)?.log_tail(6)
                );
            }
        }
        self.testbed.check_interruption()
    }

    /// Waits until `blocker` finds none, and fails with the last one if that takes too long.
    pub(crate) fn wait(&self, mut blocker: impl FnMut() -> Result<Option<String>>) -> Result<()> {
        let mut last = None;
        let is_done = wait_until(TIMEOUT, POLL_INTERVAL, || {
            self.check()?;
            last = blocker()?;
            Ok(last.is_none())
        })?;
        ensure!(
            is_done,
            "after {} s, {}",
            TIMEOUT.as_secs(),
            last.unwrap_or_default()
        );
        Ok(())
    }

    /// Like [`Nodes::wait`], where a manager that is away or says no is one more blocker.
    pub(crate) fn wait_with_admin(
        &self,
        mut blocker: impl FnMut(&mut ManagerClient) -> Result<Option<String>, stonework_control::Error>,
    ) -> Result<()> {
        let mut admin = self.admin()?;
        self.wait(|| Ok(blocker(&mut admin).unwrap_or_else(|error| Some(error.to_string()))))
    }

    pub(crate) fn wait_for_manager(&self) -> Result<()> {
        self.wait_with_admin(|admin| admin.list_servers().map(|_| None))
    }

    /// Waits until fresh reports say that every member is in sync, and that no move is under way.
    pub(crate) fn wait_ok(&self) -> Result<()> {
        let mut check = None;
        self.wait_with_admin(|admin| {
            let check = *check.insert(check.map_or_else(|| admin.start_sync_check(), Ok)?);
            let status = admin.status_since(check)?;
            let is_ok = status.health == Health::Ok && status.moves.is_empty();
            Ok((!is_ok)
                .then(|| format!("health is {}: {}", status.health, status.reasons.join("; "))))
        })
    }

    pub(crate) fn scrub(&self) -> Result<()> {
        let mut number = None;
        self.wait_with_admin(|admin| {
            let number = *number.insert(number.map_or_else(|| admin.start_scrub(), Ok)?);
            Ok(match admin.status()?.scrub {
                Some(scrub) if scrub.number >= number && scrub.finished >= scrub.servers => None,
                scrub => Some(format!("the scrub has not finished: {scrub:?}")),
            })
        })
    }
}

fn limit_disk(config: &mut toml::Table, disk_bytes: Option<i64>) {
    let store = config.entry("store").or_insert(toml::Table::new().into());
    if let (Some(store), Some(bytes)) = (store.as_table_mut(), disk_bytes) {
        store.insert("capacity_bytes".into(), bytes.into());
    }
}
