//! A gateway's TOML file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::ServerConfig;
use serde::{Deserialize, Serialize};
use stonework_control::{ConfigError, ManagerAddress, beside, read_toml, units};
use stonework_nbd::TlsPolicy;
use stonework_net::pem;
use stonework_observe::{MetricsToken, TokenError};

use crate::error::Error;

/// Where a gateway that is told no other way to listen puts its sockets. Its systemd unit makes
/// this directory.
pub const DEFAULT_SOCKET_DIR: &str = "/run/stonework";

/// Each worker has its own link to every server, and a host's cores belong to its guests.
const MAX_WORKERS_BY_DEFAULT: usize = 8;

/// Fewer workers make larger batches, and so take less CPU time for the same load (journal 1951). A
/// host therefore gets a worker for each core only up to this many, and beyond that for a share of them.
const FEW_WORKERS: usize = 4;
const CORES_PER_WORKER: usize = 4;

/// The memory of the least gateway, without its worker and its shared budget: the allocator's spare
/// pages, the buffers of [`MIN_CONNECTIONS`], and [`MIN_RESERVE_BYTES`].
const PROCESS_BYTES: u64 = 384 << 20;
const MIN_CONNECTIONS: usize = 256;
const MIN_RESERVE_BYTES: u64 = 32 << 20;
/// What each further connection can keep.
const CONNECTION_BYTES: u64 = 100 << 10;
/// A worker's least memory: [`MIN_VOLUME_BYTES`], the columns and TLS records in flight, and the
/// queues of servers that have stalled.
const WORKER_BYTES: u64 = 96 << 20;
/// What a courier or a keeper has in flight and queued. Such a thread has no volumes of its own.
const CREW_THREAD_BYTES: u64 = 24 << 20;
/// A server takes 128 links from one key by default. Each thread has two, and a handover has two processes.
const MAX_LINKED_THREADS: usize = 32;
/// A worker with a crew queues this much less for slow servers.
const RELIEF_BYTES: u64 = 32 << 20;
/// The least that a worker's volumes share, for their caches and their unpacked writes.
const MIN_VOLUME_BYTES: u64 = 32 << 20;
/// A request takes up to this many times what it is charged, in buffers that are partly used or not
/// yet given back.
const REQUEST_OVERHEAD_FACTOR: u64 = 2;
const MIN_REQUEST_BYTES: u64 = 16 << 20;

/// A gateway's TOML file. Paths are relative to it.
///
/// ```toml
/// key_file = "gateway.key"
/// socket_dir = "/run/stonework"
///
/// [manager]
/// addresses = ["manager.example:7400"]
/// key = "<64 hex digits>"
///
/// [tls]
/// certificate_file = "server-cert.pem"
/// key_file = "server-key.pem"
/// client_ca_file = "ca-cert.pem"
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The node's private key.
    pub key_file: PathBuf,
    /// Where to make a Unix socket for each attachment. If none of this, `listen` and `unix_socket`
    /// is given, `/run/stonework`.
    pub socket_dir: Option<PathBuf>,
    /// Where to serve all attachments over TCP: an address or a list.
    #[serde(default, deserialize_with = "addresses")]
    pub listen: Vec<SocketAddr>,
    /// Where to serve all attachments over one Unix socket.
    pub unix_socket: Option<PathBuf>,
    /// The volumes that are listed, and that whoever reaches `listen` or `unix_socket` may open by
    /// name, including a guest that was fenced. This is for trials, and by default there are none.
    #[serde(default)]
    pub named_volumes: Vec<String>,
    /// Whether a proxy or a tunnel may stand between the gateway and its clients. They must then use TLS,
    /// and only an attachment's newest connection may write. By default, that is assumed of TCP and not of
    /// Unix sockets.
    pub behind_proxy: Option<bool>,
    /// Whether a sharer's host is always fenced by `volume detach` before others take over its work. Only then
    /// may a shared volume's clients be on other hosts, or behind a proxy, where their death would not show.
    #[serde(default)]
    pub sharers_are_fenced: bool,
    /// Where to note which clients of shared volumes have a write in doubt. By default, the
    /// directory that systemd provides, and otherwise one beside `key_file`.
    pub state_dir: Option<PathBuf>,
    /// Where to serve Prometheus's metrics, to whoever asks. By default, nowhere.
    pub metrics: Option<SocketAddr>,
    /// The file of the token with which a scraper also gets the metrics of single volumes. By default, nobody does.
    pub metrics_token_file: Option<PathBuf>,
    /// The threads that serve. By default, a quarter of the cores but from 4 to 8, as far as the cores and
    /// `memory_bytes` allow. Each volume is served by one of them, and one without volumes takes no CPU.
    pub workers: Option<usize>,
    /// The memory that the process keeps within, by making clients wait: 2 GiB by default, and 512
    /// MiB at least. The systemd unit's `MemoryMax` must be raised with it.
    #[serde(default = "default_memory_bytes")]
    #[serde(deserialize_with = "units::bytes")]
    pub memory_bytes: u64,
    /// With this many connections, a new one evicts one from whoever has most. By default, 4,096.
    /// The gateway takes fewer if `memory_bytes` does not allow for so many.
    #[serde(default = "default_max_connections")]
    pub max_connections: usize,
    /// How long a write to a new block waits for room on full disks, before it fails with ENOSPC.
    /// By default 20 s, which is less than a Linux guest allows a SCSI command.
    #[serde(default = "default_wait_for_room_seconds")]
    #[serde(deserialize_with = "units::seconds")]
    pub wait_for_room_seconds: u64,
    /// The manager.
    pub manager: ManagerAddress,
    /// TLS for NBD clients. Without it, their data and their capabilities travel in the clear.
    pub tls: Option<TlsConfig>,
}

/// The `[tls]` table. Each file is PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The gateway's certificate, followed by any intermediates.
    pub certificate_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
    /// If given, a client must show a certificate from one of these authorities.
    pub client_ca_file: Option<PathBuf>,
    /// Whether clients that do not ask for TLS are refused. By default, they are.
    #[serde(default = "yes")]
    pub require: bool,
}

fn addresses<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SocketAddr>, D::Error> {
    #[derive(Deserialize)]
    #[serde(
        untagged,
        expecting = "give an address such as \"127.0.0.1:10809\", or a list of them"
    )]
    enum Addresses {
        One(SocketAddr),
        Many(Vec<SocketAddr>),
    }
    Ok(match Addresses::deserialize(deserializer)? {
        Addresses::One(address) => vec![address],
        Addresses::Many(addresses) => addresses,
    })
}

fn default_memory_bytes() -> u64 {
    2 << 30
}

fn default_max_connections() -> usize {
    4096
}

fn default_wait_for_room_seconds() -> u64 {
    20
}

fn yes() -> bool {
    true
}

impl Config {
    /// The defaults.
    pub fn new(key_file: PathBuf, manager: ManagerAddress) -> Self {
        Self {
            key_file,
            socket_dir: None,
            listen: Vec::new(),
            unix_socket: None,
            named_volumes: Vec::new(),
            behind_proxy: None,
            sharers_are_fenced: false,
            state_dir: None,
            metrics: None,
            metrics_token_file: None,
            workers: None,
            memory_bytes: default_memory_bytes(),
            max_connections: default_max_connections(),
            wait_for_room_seconds: default_wait_for_room_seconds(),
            manager,
            tls: None,
        }
    }

    /// Reads the file, and resolves its paths against it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(path)?;
        let mut files = vec![&mut config.key_file];
        files.extend(config.socket_dir.iter_mut().chain(&mut config.unix_socket));
        files.extend(&mut config.state_dir);
        files.extend(&mut config.metrics_token_file);
        if let Some(tls) = &mut config.tls {
            files.extend(
                [&mut tls.certificate_file, &mut tls.key_file]
                    .into_iter()
                    .chain(&mut tls.client_ca_file),
            );
        }
        files
            .into_iter()
            .for_each(|file| *file = beside(path, file));
        Ok(config)
    }

    /// Refuses settings with which the node would not start.
    pub fn check(&self) -> Result<(), Error> {
        self.metrics_token()?;
        let problem = if !(1..=64).contains(&self.worker_count()) {
            "`workers` must be from 1 to 64, since a server takes only so many links from \
             one node"
        } else if self.memory_bytes < self.min_memory_bytes() {
            "`memory_bytes` must be at least 512 MiB (536870912), and 96 MiB more for each \
             worker after the first"
        } else if self.max_connections == 0 {
            "`max_connections` must be at least 1"
        } else if self
            .tls
            .as_ref()
            .is_some_and(|tls| tls.client_ca_file.is_some() && !tls.require)
        {
            "`client_ca_file` keeps nobody out unless `require` is true"
        } else if self.behind_proxy.unwrap_or(!self.listen.is_empty()) && !self.requires_tls() {
            "without TLS, a proxy or a tunnel could deliver a departed client's write on top of a \
             newer one\nhint: if every client connects directly, set `behind_proxy = false`; \
             otherwise require TLS with a [tls] table"
        } else {
            return self.tls.iter().try_for_each(|it| it.load().map(drop));
        };
        Err(Error::Config(problem))
    }

    pub(crate) fn metrics_token(&self) -> Result<Option<MetricsToken>, TokenError> {
        self.metrics_token_file
            .as_deref()
            .map(MetricsToken::load)
            .transpose()
    }

    pub(crate) fn socket_dir(&self) -> Option<&Path> {
        let has_no_other_way = self.listen.is_empty() && self.unix_socket.is_none();
        self.socket_dir
            .as_deref()
            .or(has_no_other_way.then_some(Path::new(DEFAULT_SOCKET_DIR)))
    }

    pub(crate) fn requires_tls(&self) -> bool {
        self.tls_policy() == TlsPolicy::Required
    }

    pub(crate) fn worker_count(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let affordable = (self.memory_bytes.saturating_sub(PROCESS_BYTES) / 2 / WORKER_BYTES)
            .clamp(1, MAX_WORKERS_BY_DEFAULT as u64);
        let useful = cores.min(FEW_WORKERS).max(cores / CORES_PER_WORKER);
        let useful = std::env::var("X_WORKERS").map_or(useful, |it| it.parse().unwrap());
        self.workers.unwrap_or(useful.min(affordable as usize))
    }

    /// Whether `memory_bytes` leaves about 250 MiB for what only saves time: memory that is touched
    /// ahead of its use, and many threads that call the manager.
    pub fn has_ample_memory(&self) -> bool {
        self.memory_bytes >= 1 << 30
    }

    fn min_memory_bytes(&self) -> u64 {
        PROCESS_BYTES
            + self.worker_count() as u64 * WORKER_BYTES
            + MIN_REQUEST_BYTES * REQUEST_OVERHEAD_FACTOR
    }

    /// The couriers and keepers get what the workers no longer need, and up to an eighth of the spare memory.
    pub(crate) fn crew_threads(&self) -> usize {
        let affordable = (self.relief_bytes() + self.spare_bytes() / 8) / CREW_THREAD_BYTES;
        let affordable = affordable * u64::from(self.has_ample_memory());
        let linkable = MAX_LINKED_THREADS.saturating_sub(self.worker_count());
        (stonework_client::Helpers::useful_crew_threads().min(linkable)).min(affordable as usize)
    }

    fn relief_bytes(&self) -> u64 {
        self.worker_count() as u64 * RELIEF_BYTES
    }

    /// The memory beyond the least. Further connections get up to half of it, the reserve gets a
    /// sixteenth, and the shared budget gets half of the rest. The volumes and the images have the other half.
    fn spare_bytes(&self) -> u64 {
        self.memory_bytes.saturating_sub(self.min_memory_bytes())
    }

    pub(crate) fn connection_limit(&self) -> usize {
        let affordable = MIN_CONNECTIONS + (self.spare_bytes() / 2 / CONNECTION_BYTES) as usize;
        self.max_connections.min(affordable)
    }

    /// The [reserve](crate::budget) for requests and replies.
    pub(crate) fn reserve_bytes(&self) -> u64 {
        MIN_RESERVE_BYTES + self.spare_bytes() / 16 / REQUEST_OVERHEAD_FACTOR
    }

    fn rest_bytes(&self) -> u64 {
        let connections = self.connection_limit().saturating_sub(MIN_CONNECTIONS) as u64;
        let crew_bytes = self.crew_threads() as u64 * CREW_THREAD_BYTES;
        self.spare_bytes()
            - self.spare_bytes() / 16
            - connections * CONNECTION_BYTES
            - crew_bytes.saturating_sub(self.relief_bytes())
    }

    /// The [shared budget](crate::budget) for requests and replies.
    pub(crate) fn request_bytes(&self) -> u64 {
        MIN_REQUEST_BYTES + self.rest_bytes() / 2 / REQUEST_OVERHEAD_FACTOR
    }

    /// What all workers together keep of the blocks that clones inherit.
    pub(crate) fn image_bytes(&self) -> u64 {
        u64::from(self.has_ample_memory()) * self.rest_bytes() / 8
    }

    pub(crate) fn state_dir(&self) -> PathBuf {
        (self.state_dir.clone())
            .or_else(|| std::env::var_os("STATE_DIRECTORY").map(PathBuf::from))
            .unwrap_or_else(|| self.key_file.with_extension("state"))
    }

    /// What the volumes of one worker share, for their caches and their unpacked writes.
    pub(crate) fn volume_bytes(&self) -> usize {
        let further_bytes = self.rest_bytes() / 2 - self.census_bytes() - self.image_bytes();
        (MIN_VOLUME_BYTES + further_bytes / self.worker_count() as u64) as usize
    }

    /// What large volumes may reserve for their cleaning, out of the volumes' half.
    pub(crate) fn census_bytes(&self) -> u64 {
        self.rest_bytes() / 2 / 3
    }

    pub(crate) fn tls_policy(&self) -> TlsPolicy {
        match &self.tls {
            None => TlsPolicy::Off,
            Some(tls) if tls.require => TlsPolicy::Required,
            Some(_) => TlsPolicy::Optional,
        }
    }
}

impl TlsConfig {
    pub(crate) fn load(&self) -> Result<Arc<ServerConfig>, Error> {
        Ok(pem::server_config(
            &self.certificate_file,
            &self.key_file,
            self.client_ca_file.as_deref(),
        )?)
    }
}

#[cfg(test)]
mod tests {
    use stonework_control::Attachments;

    use super::*;
    use crate::budget::Budget;

    /// The manager counts on this for a gateway that it has not heard from.
    #[test]
    fn the_least_memory_serves_as_many_volumes_as_the_manager_expects() {
        let budget = Budget::new(MIN_REQUEST_BYTES, MIN_RESERVE_BYTES);
        assert_eq!(budget.max_volumes(), Attachments::MIN_SERVED);
    }
}
