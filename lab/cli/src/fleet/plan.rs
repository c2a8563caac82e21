//! Which node and which client runs where.
//!
//! No machine is sent any file but the plan. So every machine works out the same names, keys and
//! addresses from the plan alone.

use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::builder::TypedValueParser;
use serde::{Deserialize, Serialize};
use stonework_control::{ManagerAddress, ManagerClient, read_toml};
use stonework_lab_lies::server::Mode;
use stonework_map::{Code, NodeKey};

pub(crate) const BLOCK_BYTES: u64 = 4096;
/// The Zipf exponent of the load over the clients, over a client's volumes, and over a volume's
/// blocks.
pub(crate) const SKEW: f64 = 0.99;
/// This many clients, on as many machines as may be, have one more volume in common.
const SHARERS: usize = 50;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Plan {
    /// The first runs the manager, the last ones the clients, and those between the servers
    #[arg(required = true)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// How many of the hosts run clients
    #[arg(long, default_value_t = 1)]
    pub load_hosts: usize,
    /// The processes that the clients are spread over on each of those. One may have only so many
    /// sockets
    #[arg(long, default_value_t = 4)]
    pub workers: usize,
    /// How many servers there are
    #[arg(long, default_value_t = 600)]
    pub servers: usize,
    /// More servers, which join in a step with `+grow`
    #[arg(long, default_value_t = 0)]
    pub spares: usize,
    /// The failure domains, which the servers' hosts go round; or the servers, if the hosts are
    /// fewer
    #[arg(long, default_value_t = 30)]
    pub domains: usize,
    /// How many clients there are, each with its own key and connections
    #[arg(long, default_value_t = 5000)]
    pub clients: usize,
    /// The clients' skew repeats after this many, so that the load has the same shape in a fleet of
    /// any size
    #[arg(long, default_value_t = 20)]
    pub ranks: usize,
    /// The volumes that each client has to itself. They are of 10 to 160 GiB
    #[arg(long, default_value_t = 8)]
    pub volumes_each: usize,
    /// Make each client's volumes with `--near`. This many in a hundred are made near another, and
    /// have since moved
    #[arg(long, value_name = "MOVED", value_parser = clap::value_parser!(u8).range(..=100))]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub near: Option<u8>,
    /// The code of all volumes
    #[arg(long, default_value = "4+2")]
    pub code: Code,
    /// Each server's cache
    #[arg(long, default_value_t = 256)]
    pub cache_mib: u64,
    /// Each server's capacity, if it is to be less than its share of the machine's disk
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity_gib: Option<u32>,
    /// Let the nodes take only the space and the memory that they write to, so that many share a
    /// small machine. Each server then counts on the whole disk
    #[arg(long)]
    #[serde(default)]
    pub sparse: bool,
    /// Every server of the second failure domain tells this lie, which is one of `stonework-lab lie`
    #[arg(long, value_name = "MODE", value_parser = clap::value_parser!(Mode).map(|it| it.to_string()))]
    #[arg(hide_possible_values = true)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lie: Option<String>,
    /// How long a server may be down before it is replaced, if not as long as by default
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grace_seconds: Option<u32>,
    /// Run two managers, which share the etcd at these URLs
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub etcd: Vec<String>,
    /// The first of the ports that are used on each host
    #[arg(long, default_value_t = 15000)]
    pub port: u16,
    /// Every key of the cluster is derived from this secret.
    #[arg(skip = hex::encode(rand::random::<[u8; 16]>()))]
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub secret: String,
}

impl Plan {
    pub fn load(path: &Path) -> Result<Self> {
        let plan: Self = read_toml(path)?;
        plan.check().map(|()| plan)
    }

    pub fn print(&self) -> Result<()> {
        self.check()?;
        print!(
            "# Every key of the cluster is derived from `secret`.\n{}",
            toml::to_string(self)?
        );
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let counts = [
            self.load_hosts,
            self.workers,
            self.clients,
            self.ranks,
            self.volumes_each,
        ];
        ensure!(
            !counts.contains(&0),
            "a plan needs hosts for load, workers, clients, ranks and volumes"
        );
        ensure!(
            self.hosts.len() > 1 + self.load_hosts,
            "no host is left for the servers\nhint: give more; on one machine, any addresses from 127.0.0.1 up will do"
        );
        let domains = self.domains.min(self.servers);
        ensure!(
            domains >= self.code.width(),
            "code {} needs servers in {} failure domains, and this plan has {domains}\n\
             hint: raise --servers or --domains, or use a narrower code",
            self.code,
            self.code.width()
        );
        let ports = 2 + self.servers_on_a_host() * (1 + usize::from(self.lie.is_some()));
        ensure!(
            usize::from(self.port) + ports <= 65536,
            "the ports go past 65535\nhint: lower --port"
        );
        Ok(())
    }

    /// Returns the plan without its hosts and its secret, so that it may be published.
    pub fn outline(&self) -> Self {
        Self {
            hosts: Vec::new(),
            secret: String::new(),
            ..self.clone()
        }
    }

    pub fn key(&self, name: &str) -> NodeKey {
        NodeKey::from_seed(blake3::derive_key(
            "stonework lab fleet",
            format!("{} {name}", self.secret).as_bytes(),
        ))
    }

    pub fn address(&self, machine: usize, port_offset: usize) -> Result<SocketAddr> {
        let host = self.hosts[machine].as_str();
        let addresses = (host, self.port + port_offset as u16).to_socket_addrs();
        addresses
            .ok()
            .and_then(|mut all| all.next())
            .with_context(|| format!("cannot find the address of {host}"))
    }

    /// Returns each manager's name, and the offset of its port.
    pub fn managers(&self) -> &'static [(&'static str, usize)] {
        &[("manager", 0), ("manager-2", 2)][..1 + usize::from(!self.etcd.is_empty())]
    }

    pub fn manager(&self) -> Result<ManagerAddress> {
        Ok(ManagerAddress {
            addresses: (self.managers().iter())
                .map(|&(_, port)| Ok(self.address(0, port)?.to_string()))
                .collect::<Result<_>>()?,
            key: self.key("manager").public(),
        })
    }

    pub fn admin(&self) -> Result<ManagerClient> {
        Ok(ManagerClient::new(self.key("admin"), self.manager()?))
    }

    /// Returns the address of both the barrier, on TCP, and the clock, on UDP.
    pub fn barrier_address(&self) -> Result<SocketAddr> {
        self.address(0, 1)
    }

    /// Returns a machine's address for the echo. On a machine of servers, the barrier's port is
    /// free.
    pub fn echo_address(&self, machine: usize) -> Result<SocketAddr> {
        self.address(machine, 1)
    }

    pub fn server_hosts(&self) -> usize {
        self.hosts.len() - 1 - self.load_hosts
    }

    pub fn machine_of(&self, server: usize) -> usize {
        1 + server % self.server_hosts()
    }

    pub fn server_address(&self, server: usize) -> Result<SocketAddr> {
        self.address(self.machine_of(server), 2 + server / self.server_hosts())
    }

    fn servers_on_a_host(&self) -> usize {
        (self.servers + self.spares).div_ceil(self.server_hosts())
    }

    /// Returns a liar's lie, and the address at which the real server listens behind its proxy.
    pub fn lie_of(&self, server: usize) -> Result<Option<(&str, SocketAddr)>> {
        let Some(lie) = self.lie.as_deref().filter(|_| self.domain_of(server) == 1) else {
            return Ok(None);
        };
        let mut hidden = self.server_address(server)?;
        hidden.set_port(hidden.port() + self.servers_on_a_host() as u16);
        Ok(Some((lie, hidden)))
    }

    pub fn domain_of(&self, server: usize) -> usize {
        if self.domains <= self.server_hosts() {
            server % self.server_hosts() % self.domains
        } else {
            server % self.domains
        }
    }

    pub fn worker_count(&self) -> usize {
        self.load_hosts * self.workers
    }

    pub fn workers_on(&self, machine: usize) -> Range<usize> {
        let index = machine
            .checked_sub(1 + self.server_hosts())
            .filter(|&index| index < self.load_hosts);
        index.map_or(0..0, |index| {
            index * self.workers..(index + 1) * self.workers
        })
    }

    /// Returns a worker's clients, each with its share of the whole load. The workers' sums are
    /// about the same.
    pub fn clients_of(&self, worker: usize) -> Vec<(usize, f64)> {
        let weight = |client: usize| ((client % self.ranks + 1) as f64).powf(-SKEW);
        let total = (0..self.clients).map(weight).sum::<f64>();
        let mut before = 0.0;
        let shares = (0..self.clients).map(|client| (client, weight(client) / total));
        let is_ours = |&(_, share): &(usize, f64)| {
            before += share;
            ((before - share / 2.0) * self.worker_count() as f64) as usize == worker
        };
        shares.filter(is_ours).collect()
    }

    /// Returns a client's own volumes, which are of all ages and sizes.
    pub fn own_volumes(&self, client: usize) -> impl Iterator<Item = usize> + use<> {
        (client..self.clients * self.volumes_each).step_by(self.clients)
    }

    /// Returns the client that a volume is made near and first attached to, if there is one.
    pub fn first_client(&self, volume: usize) -> Option<usize> {
        let scramble = |number: usize| {
            (number as u64)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(29)
        };
        let has_moved = scramble(volume) % 100 < self.near?.into();
        Some(
            (volume
                + if has_moved {
                    scramble(volume / self.clients + 1) as u32 as usize
                } else {
                    0
                })
                % self.clients,
        )
    }

    pub fn shared_volumes(&self) -> usize {
        self.clients.div_ceil(SHARERS)
    }

    pub fn shared_volume(&self, client: usize) -> String {
        shared_name(client % self.shared_volumes())
    }
}

pub(crate) fn server_name(server: usize) -> String {
    format!("server-{server}")
}

pub(crate) fn client_name(client: usize) -> String {
    format!("client-{client}")
}

pub(crate) fn volume_name(volume: usize) -> String {
    format!("volume-{volume}")
}

pub(crate) fn shared_name(volume: usize) -> String {
    format!("shared-{volume}")
}

/// Returns a volume's size. The average is 62 GiB, so that 40,000 volumes come to 2.7 PB.
pub(crate) fn volume_bytes(volume: usize) -> u64 {
    10 << (30 + (volume + volume / 7) % 5)
}
