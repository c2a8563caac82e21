//! A server's TOML file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use stonework_control::{ConfigError, ManagerAddress, beside, has_port, read_toml, units};
use stonework_store::Options;

use crate::error::Error;

/// The smallest journal, and room for a hundred parts.
const MIN_CAPACITY_BYTES: u64 = 16 << 20;

/// A server's configuration. Its name and its failure domain are given to the manager, when it is
/// added.
///
/// ```toml
/// key_file = "server.key"
/// listen = "0.0.0.0:7401"
/// advertise = "store-17.example.net:7401"
/// data_dir = "/srv/stonework"
///
/// [manager]
/// addresses = ["manager.example.net:7400"]
/// key = "<64 hex digits>"
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The server's private key. It lies outside `data_dir`, so that it outlives the disk.
    pub key_file: PathBuf,
    /// The address on which the server takes requests.
    pub listen: SocketAddr,
    /// The `host:port` at which others reach it, if that is not `listen`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertise: Option<String>,
    /// Where to serve Prometheus's metrics, to whoever asks. By default, nowhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<SocketAddr>,
    /// The directory on the server's disk. A missing or empty directory is an empty disk.
    pub data_dir: PathBuf,
    /// Where that disk is mounted. The server does not open `data_dir` while nothing is mounted
    /// there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mount_point: Option<PathBuf>,
    /// The manager's addresses and its key.
    pub manager: ManagerAddress,
    /// The `[store]` table.
    #[serde(default, skip_serializing_if = "is_default")]
    pub store: StoreConfig,
    /// The `[protocol]` table is obsolete, and a file that has one is refused.
    #[doc(hidden)]
    #[serde(default, skip_serializing, deserialize_with = "refuse_protocol")]
    pub protocol: (),
    /// The `[limits]` table.
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
}

fn refuse_protocol<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(serde::de::Error::custom(
        "the [protocol] table is obsolete, since the manager now gives each volume its quotas; remove it",
    ))
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Config {
    /// A configuration with the default for every setting that has one.
    pub fn new(
        key_file: PathBuf,
        listen: SocketAddr,
        data_dir: PathBuf,
        manager: ManagerAddress,
    ) -> Self {
        Self {
            key_file,
            listen,
            advertise: None,
            metrics: None,
            data_dir,
            mount_point: None,
            manager,
            store: StoreConfig::default(),
            protocol: (),
            limits: Limits::default(),
        }
    }

    /// Reads the file, and resolves its paths against it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = read_toml(path)?;
        let key_file = beside(path, &config.key_file);
        let data_dir = beside(path, &config.data_dir);
        Ok(Self {
            key_file,
            data_dir,
            mount_point: config.mount_point.map(|point| beside(path, &point)),
            ..config
        })
    }

    /// Refuses settings with which the node would not start.
    pub fn check(&self) -> Result<(), Error> {
        let refuse = |problem: String, hint| Err(Error::Config { problem, hint });
        match &self.advertise {
            Some(address) if !has_port(address) => {
                return refuse(
                    format!("`advertise` is {address:?}, which has no port"),
                    "give it as \"host:port\"",
                );
            }
            None if self.listen.ip().is_unspecified() => {
                let problem = format!("`listen` is {}, which others cannot dial", self.listen);
                return refuse(
                    problem,
                    "set `advertise` to the \"host:port\" at which they reach this server",
                );
            }
            _ => {}
        }

        if let (Ok(key_file), Ok(data_dir)) =
            (self.key_file.canonicalize(), self.data_dir.canonicalize())
            && key_file.starts_with(data_dir)
        {
            let problem = format!("the key file {} lies inside `data_dir`", key_file.display());
            return refuse(
                problem,
                "move it out, so that the server keeps its identity when its disk is replaced",
            );
        }

        if let Some(bytes) = self
            .store
            .capacity_bytes
            .filter(|&bytes| bytes < MIN_CAPACITY_BYTES)
        {
            return refuse(
                format!(
                    "`store.capacity_bytes` is {bytes}, which leaves too little beside the journal"
                ),
                "raise it to 134217728 (128 MiB) or more, or leave it out to use the whole disk",
            );
        }

        let limits = &self.limits;
        let positive = [
            (
                "store.scrub_every_seconds",
                self.store.scrub_every_seconds.into(),
            ),
            ("limits.link_bytes", limits.link_bytes as u64),
            ("limits.total_bytes", limits.total_bytes as u64),
            (
                "limits.waiting_write_bytes",
                limits.waiting_write_bytes as u64,
            ),
            ("limits.links_per_key", limits.links_per_key as u64),
            ("limits.strangers", limits.strangers as u64),
            ("limits.stranger_seconds", limits.stranger_seconds.into()),
            ("limits.unread_seconds", limits.unread_seconds.into()),
            ("limits.threads", limits.threads as u64),
        ];
        match positive.iter().find(|(_, value)| *value == 0) {
            Some((name, _)) => refuse(
                format!("`{name}` is 0"),
                "raise it, or leave it out for the default",
            ),
            None => Ok(()),
        }
    }
}

/// How the disk is used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StoreConfig {
    /// The most that the store may take of its file system. By default, all of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "units::bytes")]
    pub capacity_bytes: Option<u64>,
    /// The most memory for cached proofs. A small read takes one disk operation if its part's
    /// proof is cached, and two if not.
    #[serde(deserialize_with = "units::bytes")]
    pub cache_bytes: u64,
    /// The time over which the scrub in the background reads everything.
    #[serde(deserialize_with = "units::seconds")]
    pub scrub_every_seconds: u32,
}

impl Default for StoreConfig {
    fn default() -> Self {
        let Options {
            capacity_bytes,
            cache_bytes,
            scrub_interval,
            ..
        } = Options::default();
        Self {
            capacity_bytes,
            cache_bytes,
            scrub_every_seconds: scrub_interval.as_secs() as u32,
        }
    }
}

impl StoreConfig {
    pub(crate) fn options(&self) -> Options {
        let Self {
            capacity_bytes,
            cache_bytes,
            scrub_every_seconds,
        } = *self;
        Options {
            capacity_bytes,
            cache_bytes,
            scrub_interval: seconds(scrub_every_seconds),
            ..Options::default()
        }
    }
}

/// What callers may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// A link is not read while its requests in progress and its unread responses take this much
    /// memory.
    #[serde(deserialize_with = "units::bytes")]
    pub link_bytes: usize,
    /// While all links together take this much, or one key's a quarter of it, each of them may have
    /// only one large request in progress.
    #[serde(deserialize_with = "units::bytes")]
    pub total_bytes: usize,
    /// The most memory for requests that wait while the store is busy. A key may take only as much
    /// as it leaves free. More are refused, and their senders try again.
    #[serde(deserialize_with = "units::bytes")]
    pub waiting_write_bytes: usize,
    /// A key's oldest link is closed when it has more than this many.
    pub links_per_key: usize,
    /// The most links of unknown peers, whose keys no record here names. The
    /// oldest link from the address that has the most makes way for a new one.
    pub strangers: usize,
    /// How long the link of an unknown peer may stay.
    #[serde(deserialize_with = "units::seconds")]
    pub stranger_seconds: u32,
    /// A link that reads none of its responses for this long is closed.
    #[serde(deserialize_with = "units::seconds")]
    pub unread_seconds: u32,
    /// The most threads that serve. All but the first only decrypt, check and rebuild columns.
    pub threads: usize,
    /// Whether a busy host's reads and writes of segments wait for their turn, so that they do not
    /// queue at the disk ahead of quiet ones'.
    pub ease_loud_volumes: bool,
    /// It is obsolete, and a file that has it is refused.
    #[doc(hidden)]
    #[serde(skip_serializing, deserialize_with = "refuse_queue_delay")]
    pub max_queue_delay_microseconds: (),
}

fn refuse_queue_delay<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(serde::de::Error::custom(
        "`limits.max_queue_delay_microseconds` is obsolete, since hosts and volumes now take turns whatever the delay; remove it",
    ))
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            link_bytes: 16 << 20,
            total_bytes: 256 << 20,
            waiting_write_bytes: 256 << 20,
            links_per_key: 128,
            strangers: 512,
            stranger_seconds: 5,
            unread_seconds: 10,
            threads: 4,
            ease_loud_volumes: true,
            max_queue_delay_microseconds: (),
        }
    }
}

pub(crate) fn seconds(count: u32) -> Duration {
    Duration::from_secs(count.into())
}
