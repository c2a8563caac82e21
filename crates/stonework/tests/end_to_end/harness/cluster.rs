//! A test's cluster, as an operator reaches it: through the `stonework` command and the first
//! gateway.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::Command;

use stonework_dev::{Node, Shape, VOLUME};
use stonework_lab_harness::{Fixture, merge_settings};

use super::command::binary;
use super::{Disk, Run, TIMEOUT, connect, export_name, stonework};

/// Shares follow capacity, and a server without one claims a part of the machine's free space,
/// which other tests change all the time. So does one with a capacity, unless there is that much for
/// every server of its cluster.
const EQUAL_DISK: &str = "store.capacity_bytes = 536870912";

/// Dereferences to the [`Fixture`], and through that to the cluster, which starts, kills and pauses
/// nodes.
pub struct TestCluster(Fixture);

impl TestCluster {
    /// A running cluster, made by `stonework dev up` with these flags.
    pub fn up(flags: &str) -> Self {
        let mut this = Self::empty();
        this.dev(&format!("up --detach --port {} {flags}", this.port.first))
            .succeeds();
        this.find();
        this
    }

    /// A running cluster in which no shard moves unless the test gives it a reason.
    pub fn with_equal_disks(shape: Shape) -> Self {
        Self::with_servers_configured(shape, EQUAL_DISK)
    }

    /// Adds a server to a cluster that was made by [`Self::with_equal_disks`].
    pub fn add_equal_server(&mut self) -> Node {
        self.add_configured_server(|table| merge_settings(table, &EQUAL_DISK.parse().unwrap()))
            .unwrap()
    }

    /// A running cluster whose servers have these lines of TOML in their configuration.
    pub fn with_servers_configured(shape: Shape, lines: &str) -> Self {
        Self::with_each_server_configured(shape, |_| lines.into())
    }

    /// The same, with lines that depend on the server's index.
    pub fn with_each_server_configured(shape: Shape, lines: impl Fn(usize) -> String) -> Self {
        let mut this = Self::empty();
        this.create(shape).unwrap();
        this.configure_servers(|index| lines(index).parse().unwrap())
            .unwrap();
        this.0.up().unwrap();
        this
    }

    /// Reserves only a directory and ports, for a test that runs `dev up` itself.
    pub fn empty() -> Self {
        Self(Fixture::for_test(binary()))
    }

    /// Learns what `stonework dev` has made of the directory.
    pub fn find(&mut self) {
        self.reopen().unwrap();
    }

    /// `stonework dev` with these words, on this cluster.
    pub fn dev(&self, words: &str) -> Command {
        let mut command = stonework(&format!("dev {words}"));
        command.arg("--dir").arg(self.path("cluster"));
        command
    }

    /// `stonework` with these words, as this cluster's admin.
    pub fn command(&self, words: &str) -> Command {
        let mut command = stonework(words);
        command.env("STONEWORK_CONFIG", self.admin_config());
        command
    }

    /// Restarts the first gateway with these lines of TOML in its configuration.
    pub fn restart_gateway_with(&self, lines: &str) {
        self.stop("gateway-0").unwrap();
        self.gateways()[0]
            .configure(|table| table.extend(lines.parse::<toml::Table>().unwrap()))
            .unwrap();
        self.start(&["gateway-0"]).unwrap();
    }

    /// The first gateway's NBD address.
    pub fn nbd(&self) -> SocketAddr {
        ([127, 0, 0, 1], self.port.first).into()
    }

    /// A new connection to the first volume.
    #[track_caller]
    pub fn disk(&self) -> Disk {
        connect(self.nbd(), VOLUME).unwrap()
    }

    /// Returns the export name of a volume's present attachment to the first gateway.
    #[track_caller]
    pub fn export_name(&self, volume: &str) -> String {
        export_name(&self.attachment_uri(volume, "gateway-0").unwrap()).into()
    }

    /// A new connection to any volume that is attached to the first gateway.
    #[track_caller]
    pub fn open_volume(&self, volume: &str) -> Disk {
        connect(self.nbd(), &self.export_name(volume)).unwrap()
    }

    /// Waits until fresh reports say that every member of every group is in sync.
    #[track_caller]
    pub fn wait_ok(&self) {
        self.command(&format!("status --wait-ok {}", TIMEOUT.as_secs()))
            .succeeds();
    }

    /// A node's disk.
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.node(name).unwrap().data_dir.unwrap()
    }
}

impl Deref for TestCluster {
    type Target = Fixture;

    fn deref(&self) -> &Fixture {
        &self.0
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Fixture {
        &mut self.0
    }
}
