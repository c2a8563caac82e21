//! A cluster that is set up as an operator would, by `init`, `token` and `join`. Each machine is a
//! directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Command;

use stonework_control::{ManagerAddress, ManagerClient, NodeConfig, load_key};
use stonework_map::NodeKey;

use super::{
    Background, Run, TIMEOUT, TestCluster, binary, eventually, export_name, stonework, tool,
};

/// The machine `first` has the manager and the admin, `store` the servers `s0`, `s1`, …, and `host`
/// the gateway `g`.
pub struct Site {
    /// These come before `ground`, so that they are dropped before their directories are deleted.
    running: BTreeMap<String, Background>,
    /// Every node that has ever run, since one may have panicked before it was killed.
    started: BTreeSet<String>,
    ground: TestCluster,
    /// The site has a loopback address of its own, so that the usual ports are free.
    host: Ipv4Addr,
    /// What opens `vol0`, once that is attached.
    pub export: String,
}

impl Site {
    /// A site in which only the manager runs.
    pub fn init() -> Self {
        let host = Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(1..255),
        );
        let mut site = Self {
            running: BTreeMap::new(),
            started: BTreeSet::new(),
            ground: TestCluster::empty(),
            host,
            export: String::new(),
        };
        site.init_command().succeeds();
        site.start("manager");
        eventually("the manager answers", || site.admin().status().is_ok());
        site
    }

    /// A site with so many servers, and no gateway.
    pub fn with_servers(servers: usize) -> Self {
        let mut site = Self::init();
        for name in (0..servers).map(|index| format!("s{index}")) {
            site.join_server(
                &site.token(&format!("server {name} --domain rack-{name}")),
                &name,
            )
            .succeeds();
            site.start(&name);
        }
        eventually("every server is up", || {
            site.admin().status().unwrap().servers.up as usize == servers
        });
        site
    }

    /// A site with so many servers, and a gateway that serves `vol0` to direct TCP clients.
    pub fn with_volume(servers: usize) -> Self {
        let mut site = Self::with_servers(servers);
        let addresses = [
            "--no-proxy",
            "--listen",
            &site.nbd().to_string(),
            "--metrics",
            &format!("{}:9809", site.host),
        ];
        site.join("host", &site.token("gateway g"))
            .args(addresses)
            .succeeds();
        site.start("g");
        site.command("volume create vol0 --size 64M").succeeds();
        site.export = export_name(&site.command("volume attach vol0 --node g").succeeds()).into();
        site.wait_ok();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.ground.path(name)
    }

    pub fn nbd(&self) -> SocketAddr {
        self.ground.nbd()
    }

    pub fn web(&self) -> SocketAddr {
        (self.host, 7480).into()
    }

    pub fn init_command(&self) -> Command {
        let mut command = stonework(&format!("init --address {0} --web {0}:7480", self.host));
        command
            .arg("--dir")
            .arg(self.path("first"))
            .arg("--data-dir")
            .arg(self.path("disks/manager"));
        command
    }

    /// `stonework` with these words, as the first admin.
    pub fn command(&self, words: &str) -> Command {
        let mut command = stonework(words);
        command.env("STONEWORK_CONFIG", self.path("first/admin.toml"));
        command
    }

    #[track_caller]
    pub fn token(&self, words: &str) -> String {
        self.command(&format!("token {words}"))
            .succeeds()
            .trim()
            .into()
    }

    pub fn join(&self, machine: &str, token: &str) -> Command {
        let mut command = stonework("join");
        command.arg(token).arg("--dir").arg(self.path(machine));
        command
    }

    pub fn join_server(&self, token: &str, disk: &str) -> Command {
        let mut command = self.join("store", token);
        command
            .args(["--address", &self.host.to_string(), "--data-dir"])
            .arg(self.path("disks").join(disk));
        command
    }

    pub fn manager(&self) -> ManagerAddress {
        NodeConfig::load(&self.path("first/admin.toml"))
            .unwrap()
            .manager
    }

    pub fn admin(&self) -> ManagerClient {
        self.client(&self.key("first/admin"))
    }

    pub fn client(&self, key: &NodeKey) -> ManagerClient {
        ManagerClient::new(key.clone(), self.manager()).with_timeout(TIMEOUT)
    }

    /// A manager that has restarted before its first server obeys only the admin with this key.
    pub fn vouch_for(&self, key: &str) {
        let mut manager = self.client(&self.key("first/manager"));
        manager.vouch_for(self.key(key).public()).unwrap();
    }

    /// A copy of the key in `path` and `.key`, as a thief would take it.
    pub fn key(&self, path: &str) -> NodeKey {
        load_key(&self.path(&format!("{path}.key"))).unwrap()
    }

    /// The command that runs `manager`, `g` or a server.
    pub fn node(&self, name: &str) -> Command {
        let (role, config) = match name {
            "manager" => ("manager", "first/manager.toml".into()),
            "g" => ("gateway", "host/gateway.toml".into()),
            _ => ("server", format!("store/servers/{name}.toml")),
        };
        let mut command = tool(binary());
        command.args([role, "--config"]).arg(self.path(&config));
        command
    }

    pub fn start(&mut self, name: &str) {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.path(&format!("{name}.log")))
            .unwrap();
        self.started.insert(name.into());
        let process = Background(self.node(name).stderr(log).spawn().unwrap());
        assert!(
            self.running.insert(name.into(), process).is_none(),
            "{name} is running already"
        );
    }

    /// Sends SIGTERM, and expects a clean end.
    #[track_caller]
    pub fn stop(&mut self, name: &str) {
        let ending = self.running.remove(name).unwrap().end_with("TERM");
        assert!(
            ending.success(),
            "{name} ended with {ending}:\n{}",
            self.log(name)
        );
    }

    pub fn kill(&mut self, name: &str) {
        self.running.remove(name).unwrap().kill();
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }

    #[track_caller]
    pub fn wait_ok(&self) {
        self.command(&format!("status --wait-ok {}", TIMEOUT.as_secs()))
            .succeeds();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let logs: Vec<_> = (self.started.iter())
            .map(|name| (name, self.log(name)))
            .collect();
        let crashed = logs.iter().any(|(_, log)| log.contains("panicked at"));
        for (name, log) in logs.iter().filter(|_| crashed || std::thread::panicking()) {
            let lines: Vec<_> = log.lines().collect();
            eprintln!(
                "---- {name} ----\n{}",
                lines[lines.len().saturating_sub(15)..].join("\n")
            );
        }
        assert!(!crashed || std::thread::panicking(), "a node panicked");
    }
}
