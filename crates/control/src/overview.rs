//! All that the web page and `stonework top` show. The names of the fields are those in the page's
//! JSON.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Available, ServerView, Status, VolumeLoad, VolumeUsage};

/// The cluster at a glance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Overview {
    /// The cluster's health.
    pub status: Status,
    /// Every server.
    pub servers: Vec<ServerView>,
    /// How many gateways are registered.
    pub gateways: u32,
    /// How many of them are in touch.
    pub gateways_up: u32,
    /// A few gateways: those whose requests are stalled, and then the busiest.
    pub busiest: Vec<GatewayLoad>,
    /// All gateways together, in each of the last seconds. The latest comes last.
    pub history: Vec<Load>,
    /// The space of all volumes together.
    pub usage: VolumeUsage,
    /// How much more guests can write, for the default code and each other one that is in use.
    pub available: Vec<Available>,
    /// A few volumes, the busiest first.
    pub busiest_volumes: Vec<VolumeLoad>,
    /// A few volumes, the one that stores most first.
    pub largest_volumes: Vec<VolumeLoad>,
    /// Every volume. Only the manager's metrics have this list.
    #[borsh(skip)]
    #[serde(skip)]
    pub volumes: Vec<VolumeLoad>,
    /// How many volumes have lost acknowledged writes. Only the manager's metrics have this number, and
    /// the status has a note on each.
    #[borsh(skip)]
    #[serde(skip)]
    pub volumes_with_losses: u64,
    /// How many volumes wait for a set of snapshots to be taken, which is also only for the metrics.
    #[borsh(skip)]
    #[serde(skip)]
    pub held_volumes: u64,
    /// How many snapshots any tenant may clone, which is also only for the metrics.
    #[borsh(skip)]
    #[serde(skip)]
    pub images: u64,
    /// How volumes' back-ups stand, which is also only for the metrics.
    #[borsh(skip)]
    #[serde(skip)]
    pub backups: crate::BackupCounts,
    /// The room of the manager's database, which is also only for the metrics.
    #[borsh(skip)]
    #[serde(skip)]
    pub database_space: Option<DatabaseSpace>,
}

/// The disk of the manager's database, or the quota of etcd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatabaseSpace {
    /// Whether the database is etcd.
    pub is_etcd: bool,
    /// What the database could still grow by.
    pub free_bytes: u64,
    /// The size of the disk or the quota.
    pub capacity_bytes: u64,
}

/// One gateway's word on its work.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct GatewayLoad {
    /// The gateway's name.
    pub name: String,
    /// What the gateway does.
    pub load: Load,
    /// The age of its oldest unfinished request.
    pub oldest_request_ms: u32,
}

/// The work of one moment.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct Load {
    /// Reads.
    pub reads: RequestRate,
    /// Writes.
    pub writes: RequestRate,
}

/// The rate and the latency of one kind of request.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
pub struct RequestRate {
    /// Requests in each second.
    pub per_second: u64,
    /// The data that those requests carry.
    pub bytes_per_second: u64,
    /// The median latency, if there were any.
    pub p50_us: Option<u32>,
    /// The latency that 99 in 100 stayed within.
    pub p99_us: Option<u32>,
}
