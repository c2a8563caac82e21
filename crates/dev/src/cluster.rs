//! A cluster's directory, and the starting and stopping of its nodes.
//!
//! Each `stonework dev` command is a process of its own, so the directory holds all of the
//! cluster's state, and a lock on it keeps two commands from changing it at once. A node's
//! configuration is written once, and is then the user's to edit.
//!
//! A dev cluster is for watching what a fault does, so nothing restarts by itself. Each call
//! returns only once its effect can be relied on: a started node listens, and a killed one has
//! released its ports and locks.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use stonework_control::{
    self as control, ManagerAddress, ManagerClient, NodeConfig, RefusalKind, VolumeSpec, Waiting,
    load_or_create_key, read_toml,
};
use stonework_map::{Access, PublicKey};
use toml::{Table, Value};

use crate::node::write_toml;
use crate::readiness::{
    POLL_INTERVAL, START_TIMEOUT, await_listening, is_listening, serves_reads, wait_for,
};
use crate::settings::{API_PORT, FIRST_PORT, METRICS_OFFSET, WEB_PORT};
use crate::stopping::{kill, stop_all};
use crate::{Node, Process, Role, Settings, Shape, Signal, VOLUME, wait_until};

const SETTINGS_FILE: &str = "cluster.toml";
/// How long `start` waits for a gateway to serve again. It is no error if the gateway does not,
/// since the cluster may be unavailable.
const SERVE_TIMEOUT: Duration = Duration::from_secs(10);

/// A dev cluster. Dropping this leaves its nodes as they are.
#[derive(Clone, Debug)]
pub struct Cluster {
    directory: PathBuf,
    binary: PathBuf,
    settings: Settings,
}

impl Cluster {
    /// Finds the cluster in `directory`. Its nodes will be started with `binary`, a `stonework`
    /// command.
    pub fn open(directory: &Path, binary: &Path) -> Result<Self> {
        ensure!(
            directory.join(SETTINGS_FILE).exists(),
            "there is no dev cluster in {}\nhint: name its directory with --dir, or make one with `stonework dev up`",
            directory.display()
        );
        let settings: Settings = read_toml(&directory.join(SETTINGS_FILE))?;
        settings.check()?;
        Ok(Self {
            directory: directory.canonicalize()?,
            binary: binary.into(),
            settings,
        })
    }

    /// Finds the cluster in `directory` and checks that it has this shape, or lays out a new one.
    /// Starts nothing.
    pub fn open_or_create(directory: &Path, binary: &Path, shape: &Shape) -> Result<Self> {
        if !directory.join(SETTINGS_FILE).exists() {
            let settings = Settings::new(shape)?;
            check_ports_are_free(settings.port, settings.gateways)?;
            ensure!(
                ["admin.toml", "config", "data", "keys"]
                    .iter()
                    .all(|name| !directory.join(name).exists()),
                "{} holds other files under the names that a dev cluster uses\nhint: use another --dir",
                directory.display()
            );
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot make {}", directory.display()))?;
            let _lock = lock(directory)?;
            if !directory.join(SETTINGS_FILE).exists() {
                write_toml(&directory.join(SETTINGS_FILE), &settings)?;
            }
        }
        let mut cluster = Self::open(directory, binary)?;
        cluster.settings.agree_with(shape)?;
        let _lock = cluster.lock()?;
        cluster.write_missing_files()?;
        if let Some(port) = shape.port.filter(|&port| port != cluster.settings.port) {
            cluster.move_gateways(port)?;
        }
        Ok(cluster)
    }

    fn move_gateways(&mut self, port: u16) -> Result<()> {
        ensure!(
            self.gateways()
                .iter()
                .all(|gateway| gateway.pid().is_none()),
            "this cluster is running with --port {}, not {port}\nhint: leave --port out, or run `stonework dev down` first",
            self.settings.port
        );
        self.settings.port = port;
        self.settings.check()?;
        check_ports_are_free(port, self.settings.gateways)?;
        for gateway in self.gateways() {
            gateway.configure(|table| drop(table.insert("listen".into(), listen(&gateway))))?;
        }
        self.save()
    }

    /// Returns the cluster's directory, as an absolute path.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the settings that the cluster was made with.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The file for `STONEWORK_CONFIG`.
    pub fn admin_config(&self) -> PathBuf {
        self.directory.join("admin.toml")
    }

    /// A client of the manager with the admin's key.
    pub fn admin(&self) -> Result<ManagerClient> {
        Ok(NodeConfig::load(&self.admin_config())?.client()?)
    }

    /// Where the first gateway serves the first volume.
    pub fn uri(&self) -> String {
        format!("nbd://127.0.0.1:{}/{VOLUME}", self.settings.port)
    }

    /// The URI of a volume's attachment to a gateway, once the gateway serves it.
    pub fn attachment_uri(&self, volume: &str, gateway: &str) -> Result<String> {
        let mut admin = self.admin()?;
        let mut uri = None;
        wait_for(&[], &format!("{gateway} to serve {volume}"), || {
            let attachment = admin
                .show_volume(volume)?
                .attachments
                .into_iter()
                .find(|attachment| attachment.node == gateway);
            uri = attachment
                .with_context(|| format!("{volume} is not attached to {gateway}"))?
                .uri;
            Ok(uri.is_some())
        })?;
        Ok(uri.expect("the wait ends only with a URI"))
    }

    /// The manager's web page, by its configuration.
    pub fn web_url(&self) -> Option<String> {
        let web = read_toml::<Table>(&self.manager().config)
            .ok()?
            .remove("web")?;
        let scheme = if web.get("certificate_file").is_some() {
            "https"
        } else {
            "http"
        };
        Some(format!("{scheme}://{}/", web.get("listen")?.as_str()?))
    }

    /// The base URL of the manager's HTTP API, and the certificate to trust for it.
    pub fn api(&self) -> Option<(String, PathBuf)> {
        let config = self.manager().config;
        let api = read_toml::<Table>(&config).ok()?.remove("api")?;
        let certificate = control::beside(&config, api.get("certificate_file")?.as_str()?.as_ref());
        let url = format!("https://{}/v1", api.get("listen")?.as_str()?);
        Some((url, certificate.canonicalize().ok()?))
    }

    /// The manager.
    pub fn manager(&self) -> Node {
        self.node_at(
            "manager".into(),
            Role::Manager,
            (self.settings.host, FIRST_PORT),
        )
    }

    /// The servers, in order.
    pub fn servers(&self) -> Vec<Node> {
        let address = |index| (self.settings.host, FIRST_PORT + 1 + index);
        let server = |index| self.node_at(format!("server-{index}"), Role::Server, address(index));
        (0..self.settings.servers).map(server).collect()
    }

    /// The gateways, in order.
    pub fn gateways(&self) -> Vec<Node> {
        let address = |index| (Ipv4Addr::LOCALHOST, self.settings.port + index);
        let gateway =
            |index| self.node_at(format!("gateway-{index}"), Role::Gateway, address(index));
        (0..self.settings.gateways).map(gateway).collect()
    }

    /// The manager, the servers, then the gateways.
    pub fn nodes(&self) -> Vec<Node> {
        [vec![self.manager()], self.servers(), self.gateways()].concat()
    }

    /// The node called `name`.
    pub fn node(&self, name: &str) -> Result<Node> {
        let node = self.nodes().into_iter().find(|node| node.name == name);
        node.with_context(|| {
            format!("this cluster has no node called {name}\nhint: `stonework dev ps` lists them")
        })
    }

    fn node_at(&self, name: String, role: Role, address: (Ipv4Addr, u16)) -> Node {
        let metrics_port = match role {
            Role::Gateway => WEB_PORT + 1 + (address.1 - self.settings.port),
            Role::Manager | Role::Server => address.1 + METRICS_OFFSET,
        };
        Node {
            address: address.into(),
            metrics: (self.settings.host, metrics_port).into(),
            config: self.file("config", &name, "toml"),
            key_file: self.file("keys", &name, "key"),
            data_dir: (role != Role::Gateway).then(|| self.directory.join("data").join(&name)),
            log: self.file("logs", &name, "log"),
            pid_file: self.file("run", &name, "pid"),
            name,
            role,
        }
    }

    fn file(&self, folder: &str, name: &str, extension: &str) -> PathBuf {
        self.directory
            .join(folder)
            .join(format!("{name}.{extension}"))
    }

    /// Registers a library client with a key of its own, kept in `config/NAME.toml`. Repeating it
    /// changes nothing.
    pub fn add_client(&self, name: &str) -> Result<NodeConfig> {
        let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        ensure!(
            name.chars().all(plain) && name != "admin" && self.node(name).is_err(),
            "a client cannot be called {name}"
        );
        self.admin()?
            .add_node(name, self.key_of(name)?, control::Role::Client)?;
        let path = self.file("config", name, "toml");
        write_toml(
            &path,
            &NodeConfig {
                key_file: format!("../keys/{name}.key").into(),
                manager: self.manager_address()?,
            },
        )?;
        Ok(NodeConfig::load(&path)?)
    }

    /// How to reach the manager.
    pub fn manager_address(&self) -> Result<ManagerAddress> {
        Ok(ManagerAddress {
            addresses: vec![self.manager().address.to_string()],
            key: self.key_of("manager")?,
        })
    }

    fn key_of(&self, name: &str) -> Result<PublicKey> {
        Ok(load_or_create_key(&self.file("keys", name, "key"))?.public())
    }

    /// Keeps other commands from changing the cluster, and learns what they have changed so far.
    fn lock(&mut self) -> Result<File> {
        let lock = lock(&self.directory)?;
        self.settings = read_toml(&self.directory.join(SETTINGS_FILE))?;
        Ok(lock)
    }

    fn save(&self) -> Result<()> {
        write_toml(&self.directory.join(SETTINGS_FILE), &self.settings)
    }

    /// Makes a self-signed certificate, and returns the `[api]` table that names it.
    fn set_up_api(&self) -> Result<Table> {
        let host = self.settings.host;
        let made = rcgen::generate_simple_self_signed([host.to_string()])?;
        let (certificate, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        let mut table = Table::from_iter([("listen".into(), format!("{host}:{API_PORT}").into())]);
        for (name, pem, mode) in [("certificate", certificate, 0o644), ("key", key, 0o600)] {
            let path = format!("keys/api-{name}.pem");
            control::replace_file(&self.directory.join(&path), pem.as_bytes(), mode)?;
            table.insert(format!("{name}_file"), format!("../{path}").into());
        }
        Ok(table)
    }

    /// Writes the keys and configurations that do not exist yet. Paths in them are relative, so
    /// that the directory can be moved.
    fn write_missing_files(&self) -> Result<()> {
        for folder in ["config", "data", "keys", "logs", "run"] {
            fs::create_dir_all(self.directory.join(folder))?;
        }
        if !self.file("keys", "manager", "key").exists() {
            stonework_control::NewClusterMark::of(&self.directory.join("data/manager")).set()?;
        }
        let manager = self.manager_address()?;
        let admin_key = self.key_of("admin")?;
        if !self.admin_config().exists() {
            let admin = NodeConfig {
                key_file: "keys/admin.key".into(),
                manager: manager.clone(),
            };
            write_toml(&self.admin_config(), &admin)?;
        }
        for node in self.nodes().iter().filter(|node| !node.config.exists()) {
            self.key_of(&node.name)?;
            let mut table = Table::new();
            table.insert(
                "key_file".into(),
                format!("../keys/{}.key", node.name).into(),
            );
            table.insert("listen".into(), listen(node));
            table.insert("metrics".into(), node.metrics.to_string().into());
            if node.role == Role::Manager {
                table.insert("api".into(), self.set_up_api()?.into());
                let listen = format!("{}:{WEB_PORT}", self.settings.host);
                table.insert(
                    "web".into(),
                    Table::from_iter([("listen".into(), listen.into())]).into(),
                );
            }
            if node.role == Role::Gateway {
                table.insert("named_volumes".into(), vec![VOLUME].into());
                // Benchmarks and trials connect directly, and write on several connections.
                table.insert("behind_proxy".into(), false.into());
            }
            if node.data_dir.is_some() {
                table.insert("data_dir".into(), format!("../data/{}", node.name).into());
            }
            match node.role {
                Role::Manager => table.insert("admins".into(), vec![admin_key.to_string()].into()),
                Role::Server | Role::Gateway => {
                    table.insert("manager".into(), Value::try_from(&manager)?)
                }
            };
            // A server that started before its neighbours had their directories would claim their
            // share of the file system, and the first volume would be placed by those claims.
            let is_new = |path: &&PathBuf| node.role == Role::Server && !path.exists();
            if let Some(path) = node.data_dir.as_ref().filter(is_new) {
                stonework_store::reserve_directory(path)?;
            }
            write_toml(&node.config, &table)?;
        }
        Ok(())
    }

    /// Starts every stopped node, makes and attaches the first volume if need be, and waits until
    /// it answers a read.
    ///
    /// If that fails, the nodes that this call started are stopped again.
    pub fn up(&mut self) -> Result<()> {
        let _lock = self.lock()?;
        let stopped: Vec<_> = self
            .nodes()
            .into_iter()
            .filter(|node| node.pid().is_none())
            .collect();
        self.bring_up().inspect_err(|_| {
            drop(stop_all(
                stopped.into_iter().map(|node| node.pid_file).collect(),
            ))
        })
    }

    fn bring_up(&mut self) -> Result<()> {
        self.launch(&[self.manager()])?;
        let mut admin = self.admin()?;
        // If an earlier attempt was cut short here, the manager has restarted without any server.
        if self.settings.registered_servers == 0 && self.register(&mut admin).is_err() {
            let key = load_or_create_key(&self.file("keys", "manager", "key"))?;
            ManagerClient::new(key, self.manager_address()?).vouch_for(self.key_of("admin")?)?;
        }
        self.register(&mut admin)?;
        self.launch(&self.nodes())?;
        let found = admin.show_volume(VOLUME);
        let is_new = found.is_err();
        let volume = match found {
            Err(error) if error.refusal() == Some(RefusalKind::NotFound) => {
                self.await_reports(&mut admin, &self.servers())?;
                let size_bytes = self.settings.size_bytes;
                let block_bytes = self.settings.block_bytes as u32;
                admin.create_volume(VolumeSpec {
                    name: VOLUME.into(),
                    size_bytes,
                    block_bytes,
                    code: self.settings.code,
                })?
            }
            found => found?,
        };
        // An attachment that an admin has made or changed is left as it is.
        if volume.attachments.is_empty() {
            let access = if self.settings.gateways > 1 {
                Access::Shared
            } else {
                Access::Exclusive
            };
            // In a copied directory the manager doubts all names, and this one can mean only its own volume.
            if !is_new {
                admin.confirm_name(VOLUME, volume.id)?;
            }
            let nodes = admin.list_nodes()?;
            for gateway in self.gateways() {
                if nodes.iter().any(|it| it.name == gateway.name) {
                    admin.attach(VOLUME, &gateway.name, access, false)?;
                }
            }
        }
        for gateway in self.gateways_of_volume(&mut admin)? {
            wait_for(
                &self.nodes(),
                &format!("{VOLUME} to answer at {}", gateway.name),
                || Ok(serves_reads(&gateway)),
            )?;
        }
        Ok(())
    }

    /// The gateways that the first volume is attached to.
    pub fn gateways_of_volume(&self, admin: &mut ManagerClient) -> Result<Vec<Node>> {
        let attachments = admin.show_volume(VOLUME)?.attachments;
        Ok(self
            .gateways()
            .into_iter()
            .filter(|gateway| {
                attachments
                    .iter()
                    .any(|attachment| attachment.node == gateway.name)
            })
            .collect())
    }

    fn register(&mut self, admin: &mut ManagerClient) -> Result<()> {
        let first = self.settings.registered_servers;
        if first == 0 {
            for gateway in self.gateways() {
                admin.add_node(
                    &gateway.name,
                    self.key_of(&gateway.name)?,
                    control::Role::Gateway,
                )?;
            }
        }
        for (index, server) in self.servers().iter().enumerate().skip(first.into()) {
            admin.add_server(
                &server.name,
                self.key_of(&server.name)?,
                &self.settings.rack_of(index),
            )?;
        }
        self.settings.registered_servers = self.settings.servers;
        self.save()
    }

    fn await_reports(&self, admin: &mut ManagerClient, servers: &[Node]) -> Result<()> {
        wait_for(servers, "the servers to report to the manager", || {
            let awaited = |name: &String| servers.iter().any(|server| server.name == *name);
            Ok(admin
                .list_servers()?
                .iter()
                .all(|server| server.up || !awaited(&server.name)))
        })
    }

    /// Starts those of the named nodes that are stopped, or of all nodes if none is named. Returns
    /// the ones it started, once they listen.
    pub fn start(&self, names: &[&str]) -> Result<Vec<Node>> {
        let mut cluster = self.clone();
        let lock = cluster.lock()?;
        let named = names
            .iter()
            .map(|name| cluster.node(name))
            .collect::<Result<Vec<_>>>()?;
        let chosen = cluster.nodes().into_iter();
        let chosen = chosen
            .filter(|node| named.is_empty() || named.iter().any(|named| named.name == node.name));
        let started = cluster.launch(&chosen.collect::<Vec<_>>())?;
        drop(lock);
        if started.iter().any(|node| node.role == Role::Gateway) {
            cluster.await_gateways();
        }
        Ok(started)
    }

    /// Lets a caller use the volume as soon as `start` returns, if the cluster is in a state to
    /// serve it.
    fn await_gateways(&self) {
        let _waiting = Waiting::because("the gateways have yet to serve a read");
        let deadline = Instant::now() + SERVE_TIMEOUT;
        let stopped = self
            .servers()
            .iter()
            .filter(|server| server.pid().is_none())
            .count();
        let admin = self.admin().map(|admin| admin.with_timeout(SERVE_TIMEOUT));
        let gateways = admin
            .and_then(|mut admin| self.gateways_of_volume(&mut admin))
            .unwrap_or_default();
        for gateway in gateways
            .iter()
            .filter(|_| stopped <= self.settings.code.faults())
        {
            let timeout = deadline.saturating_duration_since(Instant::now());
            let _ = wait_until(timeout, POLL_INTERVAL, || {
                Ok(gateway.pid().is_none() || serves_reads(gateway))
            });
        }
    }

    /// Adds a server in a new failure domain, starts it, and waits until it reports.
    pub fn add_server(&mut self) -> Result<Node> {
        self.add_configured_server(|_| {})
    }

    /// The same, with a change to the server's configuration before its first start.
    pub fn add_configured_server(&mut self, change: impl FnOnce(&mut Table)) -> Result<Node> {
        let _lock = self.lock()?;
        let mut admin = self.admin()?;
        // Nothing is changed if the manager is down.
        admin.list_servers()?;
        self.settings.servers += 1;
        self.settings.check()?;
        self.write_missing_files()?;
        self.register(&mut admin)?;
        let new = self
            .servers()
            .split_off(usize::from(self.settings.servers) - 1);
        new[0].configure(change)?;
        let mut added = self.launch(&new)?;
        self.await_reports(&mut admin, &added)?;
        added.pop().context("the new server was already running")
    }

    /// Starts the stopped ones of `nodes`, and waits until they listen.
    fn launch(&self, nodes: &[Node]) -> Result<Vec<Node>> {
        let stopped: Vec<_> = nodes
            .iter()
            .filter(|node| node.pid().is_none())
            .cloned()
            .collect();
        for node in &stopped {
            self.check_startable(node)?;
        }
        for node in &stopped {
            let mut command = Command::new(&self.binary);
            command
                .arg(node.role.to_string())
                .arg("--config")
                .arg(&node.config);
            self.spawn(&node.name, command)?;
            if node.role == Role::Manager {
                await_listening(node)?;
            }
        }
        stopped.iter().try_for_each(await_listening)?;
        Ok(stopped)
    }

    fn check_startable(&self, node: &Node) -> Result<()> {
        let name = &node.name;
        if let Some(dying) = Process::find(&node.pid_file) {
            ensure!(
                dying.wait(START_TIMEOUT),
                "{name} was killed, but pid {} has not ended",
                dying.pid()
            );
        }
        if let Some(address) = node.listens_on().filter(|&address| is_listening(address)) {
            let remedy = if node.role == Role::Gateway {
                ", or move it with `stonework dev up --port`"
            } else {
                ""
            };
            bail!(
                "cannot start {name}: {address} is already in use\nhint: stop the program that listens there{remedy}"
            );
        }
        // A manager that began afresh would sign again the volume ids and generations that the
        // servers have seen.
        let is_empty =
            |path: &PathBuf| fs::read_dir(path).map_or(true, |mut files| files.next().is_none());
        ensure!(
            node.role != Role::Manager
                || self.settings.registered_servers == 0
                || !node.data_dir.iter().all(is_empty),
            "the manager's data is gone, and the volumes cannot be found without it\n\
             hint: restore data/manager in {}, or delete the whole directory to start over",
            self.directory().display()
        );
        Ok(())
    }

    /// Starts any program as part of the cluster: it logs to `logs/NAME.log`, and
    /// [`down`](Self::down) ends it.
    pub fn spawn(&self, name: &str, command: Command) -> Result<Process> {
        ensure!(self.process(name).is_none(), "{name} is already running");
        let program = PathBuf::from(command.get_program());
        ["logs", "run"]
            .iter()
            .try_for_each(|folder| fs::create_dir_all(self.directory().join(folder)))?;
        Process::spawn(
            command,
            &self.file("logs", name, "log"),
            &self.file("run", name, "pid"),
        )
        .with_context(|| format!("cannot start {name} with {}", program.display()))
    }

    /// The process of a node, or one that [`spawn`](Self::spawn) started, if it runs or is paused.
    pub fn process(&self, name: &str) -> Option<Process> {
        Process::find(&self.file("run", name, "pid")).filter(Process::is_alive)
    }

    /// Sends a signal to a running process, such as [`Signal::STOP`] to pause it and
    /// [`Signal::CONT`] to wake it.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        Ok(self
            .process(name)
            .with_context(|| format!("{name} is not running"))?
            .signal(signal)?)
    }

    /// Ends a process with SIGKILL, if it is running, and waits until it is gone.
    pub fn kill(&self, name: &str) -> Result<()> {
        Process::find(&self.file("run", name, "pid")).map_or(Ok(()), |process| kill(&process))
    }

    /// Ends a process with SIGTERM, if it is running, and waits until it is gone. One that lingers
    /// is killed.
    pub fn stop(&self, name: &str) -> Result<()> {
        stop_all(vec![self.file("run", name, "pid")]).map(drop)
    }

    /// Stops every process of the cluster, paused or not, node or not. Returns how many there were.
    /// The data stays.
    pub fn down(&self) -> Result<usize> {
        let _lock = lock(self.directory())?;
        // Gateways go first, so that they can finish the requests in hand.
        let gateways = stop_all(
            self.gateways()
                .into_iter()
                .map(|gateway| gateway.pid_file)
                .collect(),
        )?;
        Ok(gateways + stop_all(self.pid_files())?)
    }

    /// Whether [`down`](Self::down) has run since anything was last started.
    pub fn is_down(&self) -> bool {
        self.pid_files().is_empty()
    }

    fn pid_files(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.directory().join("run"))
            .into_iter()
            .flatten()
            .flatten();
        files
            .map(|file| file.path())
            .filter(|path| path.extension() == Some("pid".as_ref()))
            .collect()
    }
}

fn listen(node: &Node) -> Value {
    match node.role {
        Role::Gateway => vec![node.address.to_string()].into(),
        Role::Manager | Role::Server => node.address.to_string().into(),
    }
}

fn lock(directory: &Path) -> Result<File> {
    let locked = File::open(directory).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", directory.display()))
}

fn check_ports_are_free(first: u16, count: u16) -> Result<()> {
    for port in first..=first + (count - 1) {
        ensure!(
            !is_listening((Ipv4Addr::LOCALHOST, port).into()),
            "port {port} is already in use on 127.0.0.1\nhint: stop the program that listens there, or choose another with --port"
        );
    }
    Ok(())
}
