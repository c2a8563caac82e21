//! The manager's TOML file.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use stonework_api::ApiConfig;
use stonework_control::{ConfigError, beside, read_toml, units};
use stonework_map::{Code, PublicKey};
use stonework_observe::MetricsToken;

use crate::web::WebConfig;

/// The manager's TOML file. Paths are relative to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The key that signs the map.
    pub key_file: PathBuf,
    /// Where nodes and admins reach it.
    pub listen: SocketAddr,
    /// Holds the database.
    pub data_dir: PathBuf,
    /// The keys that may do anything.
    pub admins: Vec<PublicKey>,
    /// How long a server may be down before it is replaced.
    #[serde(default = "default_grace_seconds")]
    #[serde(deserialize_with = "units::seconds")]
    pub grace_seconds: u64,
    /// How much longer than that a joining member may make no progress, before it loses its seat.
    #[serde(default = "default_stall_seconds")]
    #[serde(deserialize_with = "units::seconds")]
    pub stall_seconds: u64,
    /// How long a volume's holder may be out of touch, or fail to commit when it is told to, before
    /// the steward deposes it and closes its log.
    #[serde(default = "default_holder_grace_seconds")]
    #[serde(deserialize_with = "units::seconds")]
    pub holder_grace_seconds: u64,
    /// How long a deleted volume stays in the trash, unless its space is needed.
    #[serde(default = "default_trash_seconds")]
    #[serde(deserialize_with = "units::seconds")]
    pub trash_seconds: u64,
    /// While more servers than this are down, none is replaced: the fault is likelier to be in the
    /// network or the power than in their disks. The default is one server in twenty, and at least
    /// two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_down: Option<usize>,
    /// How many groups a server may be rebuilding as a joining member at once.
    #[serde(default = "default_moves_per_server")]
    pub moves_per_server: NonZeroUsize,
    /// The limit on overcommitment: what all volumes would take if they were written in full, as a
    /// percentage of what the disks can hold. No volume is created or grown beyond it. By default
    /// there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_provisioned_percent: Option<u32>,
    /// The code of a volume whose creator names none. By default it follows the failure domains.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub default_code: Option<Code>,
    /// Keeps the state in etcd, which several managers can share, and not in `data_dir`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<EtcdConfig>,
    /// Where to serve Prometheus's metrics, to whoever asks. By default, nowhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics: Option<SocketAddr>,
    /// The file of the token with which a scraper also gets the metrics of single volumes. By default, nobody does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_token_file: Option<PathBuf>,
    /// The web page. By default, there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub web: Option<WebConfig>,
    /// The HTTP API. By default, there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api: Option<ApiConfig>,
}

/// The `[etcd]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdConfig {
    /// The members' client URLs, such as `https://etcd-1.example.net:2379`.
    pub endpoints: Vec<String>,
    /// Begins every key. Each cluster needs its own.
    #[serde(default = "default_prefix")]
    pub prefix: String,
    /// The authorities that the members' certificates must come from, in PEM. It is needed for
    /// `https`.
    pub ca_file: Option<PathBuf>,
    /// This manager's client certificate, in PEM.
    pub certificate_file: Option<PathBuf>,
    /// That certificate's key, in PEM.
    pub key_file: Option<PathBuf>,
    /// How long the leader may be silent before another manager takes over.
    #[serde(default = "default_takeover_seconds")]
    #[serde(deserialize_with = "units::seconds")]
    pub takeover_seconds: NonZeroU16,
    /// Whether the leader has etcd drop its history, of all keys, once that is some minutes old.
    #[serde(default = "default_compact")]
    pub compact: bool,
}

fn default_prefix() -> String {
    "/stonework".into()
}

fn default_takeover_seconds() -> NonZeroU16 {
    const { NonZeroU16::new(5).unwrap() }
}

fn default_compact() -> bool {
    true
}

fn default_grace_seconds() -> u64 {
    600
}

fn default_stall_seconds() -> u64 {
    600
}

fn default_holder_grace_seconds() -> u64 {
    180
}

fn default_trash_seconds() -> u64 {
    24 * 60 * 60
}

fn default_moves_per_server() -> NonZeroUsize {
    const { NonZeroUsize::new(2).unwrap() }
}

impl Config {
    /// One with the defaults for all the rest.
    pub fn new(
        key_file: PathBuf,
        listen: SocketAddr,
        data_dir: PathBuf,
        admins: Vec<PublicKey>,
    ) -> Self {
        Self {
            key_file,
            listen,
            data_dir,
            admins,
            grace_seconds: default_grace_seconds(),
            stall_seconds: default_stall_seconds(),
            holder_grace_seconds: default_holder_grace_seconds(),
            trash_seconds: default_trash_seconds(),
            max_down: None,
            moves_per_server: default_moves_per_server(),
            max_provisioned_percent: None,
            default_code: None,
            etcd: None,
            metrics: None,
            metrics_token_file: None,
            web: None,
            api: None,
        }
    }

    pub(crate) fn metrics_token(&self) -> Result<Option<MetricsToken>, crate::web::WebError> {
        let file = self.metrics_token_file.as_deref();
        Ok(file.map(MetricsToken::load).transpose()?)
    }

    /// Reads the file, and resolves its paths.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(path)?;
        if let Some(EtcdConfig {
            ca_file,
            certificate_file,
            key_file,
            ..
        }) = &mut config.etcd
        {
            [ca_file, certificate_file, key_file]
                .into_iter()
                .flatten()
                .for_each(|file| *file = beside(path, file));
        }
        if let Some(WebConfig {
            certificate_file,
            key_file,
            ..
        }) = &mut config.web
        {
            [certificate_file, key_file]
                .into_iter()
                .flatten()
                .for_each(|file| *file = beside(path, file));
        }
        if let Some(api) = &mut config.api {
            api.certificate_file = beside(path, &api.certificate_file);
            api.key_file = beside(path, &api.key_file);
        }
        Ok(Self {
            key_file: beside(path, &config.key_file),
            data_dir: beside(path, &config.data_dir),
            metrics_token_file: (config.metrics_token_file).map(|file| beside(path, &file)),
            ..config
        })
    }
}
