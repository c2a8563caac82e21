//! The API's JSON. Each field that leaves is copied by name from the manager's view, so a field that a
//! view gains later does not leave by itself. The numbers of volumes, snapshots and groups are left out,
//! since they count every tenant's.

#![allow(missing_docs, reason = "the comments are the OpenAPI document's")]

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use stonework_control as control;
use stonework_map::{self as map, Access, Code};
use utoipa::ToSchema;
use utoipa::openapi::schema::SchemaType;
use utoipa::openapi::{ObjectBuilder, Type};

/// The body of every error.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: Failure,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// For programs: `malformed`, `invalid`, `unauthorized`, `forbidden`, `not_found`, `not_attached`,
    /// `exists`, `in_use`, `no_room`, `over_quota`, `conflict`, `key_reused`, `too_fast`, `unconfirmed`,
    /// `unavailable` or `not_leader`.
    pub code: String,
    /// For people: what happened.
    pub message: String,
    /// For people: what to do.
    pub hint: Option<String>,
    /// For programs: what is in the way. With `in_use` it is `attached`, `other_writer`, `other_mode`,
    /// `rolling_back`, `snapshot_pending`, `import_unfinished`, `has_volumes`, `host_limit`, `attachment_limit` or
    /// `snapshot_limit`. With `unavailable` it may be `flattening`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    /// The hosts whose attachments are in the way.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `after` of the next page, unless this is the last.
    pub next: Option<String>,
}

fn code() -> ObjectBuilder {
    ObjectBuilder::new()
        .schema_type(Type::String)
        .enum_values(Some(Code::ALL.map(String::from)))
        .description(Some("The erasure code."))
}

fn code_of_new_volume() -> ObjectBuilder {
    optional_code("The erasure code. The default follows the cluster's failure domains.")
}

fn code_of_clone() -> ObjectBuilder {
    optional_code("The erasure code of the clone's own blocks. The default is its source's.")
}

fn optional_code(description: &str) -> ObjectBuilder {
    let codes = Code::ALL.map(|it| Some(String::from(it)));
    ObjectBuilder::new()
        .schema_type(SchemaType::from_iter([Type::String, Type::Null]))
        .enum_values(Some(codes.into_iter().chain([None])))
        .description(Some(description))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewVolume {
    /// `NAME`, or `TENANT:NAME` for a tenant's volume.
    #[schema(pattern = "^([A-Za-z0-9][A-Za-z0-9_.-]{0,62}:)?[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$")]
    pub name: String,
    /// A whole number of blocks.
    #[schema(minimum = 4096, multiple_of = 4096)]
    pub size_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(schema_with = code_of_new_volume)]
    pub code: Option<Code>,
    /// A power of two. A write is atomic for each block.
    #[schema(minimum = 4096, maximum = 65536, default = 4096)]
    pub block_bytes: Option<u32>,
    /// The host that will use the volume, which then shares the servers of that host's other volumes.
    pub near: Option<String>,
    /// The size that the volume may reach, so that it gets enough servers from the start.
    pub grow_to_bytes: Option<u64>,
    #[serde(default)]
    pub limits: Limits,
    /// Only an admin's token may make it false, and it never changes.
    #[schema(default = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub encrypted: Option<bool>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewClone {
    /// `NAME`, or `TENANT:NAME` for a tenant's volume.
    #[schema(pattern = "^([A-Za-z0-9][A-Za-z0-9_.-]{0,62}:)?[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$")]
    pub name: String,
    /// One of the source's snapshots. By default, the clone is of the source as it is now.
    pub snapshot: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(schema_with = code_of_clone)]
    pub code: Option<Code>,
    /// As for a new volume.
    pub near: Option<String>,
    /// As for a new volume.
    pub grow_to_bytes: Option<u64>,
    #[serde(default)]
    pub limits: Limits,
    /// As for a new volume, whatever the source is.
    #[schema(default = true)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub encrypted: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSize {
    /// A whole number of blocks, and no less than the present size.
    #[schema(minimum = 4096, multiple_of = 4096)]
    pub size_bytes: u64,
    /// Grow it even if its servers could not hold it when full. Only an admin's token may.
    #[serde(default)]
    pub force: bool,
    /// Hang up on the NBD clients that have a smaller size, so that they connect again and learn this one.
    /// QEMU does that if it has `reconnect-delay`. Other clients lose their disk.
    #[serde(default)]
    pub reconnect: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    pub snapshot: String,
}

/// Rate limits, which apply at each host separately. One that is left out is off.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// Requests a second.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub iops: Option<NonZeroU64>,
    /// Read and written together.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub bytes_per_second: Option<NonZeroU64>,
    #[schema(value_type = Option<u64>, minimum = 1)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_iops: Option<NonZeroU64>,
    #[schema(value_type = Option<u64>, minimum = 1)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_bytes_per_second: Option<NonZeroU64>,
    #[schema(value_type = Option<u64>, minimum = 1)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_iops: Option<NonZeroU64>,
    #[schema(value_type = Option<u64>, minimum = 1)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_bytes_per_second: Option<NonZeroU64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub burst: Option<Burst>,
}

/// A volume may go at `factor` times each of its rates for so many `seconds`. What it leaves unused of a rate
/// earns that back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    #[schema(minimum = 2, maximum = 1000)]
    pub factor: u32,
    #[schema(minimum = 1, maximum = 86400)]
    pub seconds: u32,
}

impl From<Limits> for map::Limits {
    fn from(limits: Limits) -> Self {
        Self {
            iops: limits.iops,
            bytes_per_second: limits.bytes_per_second,
            read_iops: limits.read_iops,
            read_bytes_per_second: limits.read_bytes_per_second,
            write_iops: limits.write_iops,
            write_bytes_per_second: limits.write_bytes_per_second,
            burst: limits
                .burst
                .map(|Burst { factor, seconds }| map::Burst { factor, seconds }),
        }
    }
}

impl From<map::Limits> for Limits {
    fn from(limits: map::Limits) -> Self {
        Self {
            iops: limits.iops,
            bytes_per_second: limits.bytes_per_second,
            read_iops: limits.read_iops,
            read_bytes_per_second: limits.read_bytes_per_second,
            write_iops: limits.write_iops,
            write_bytes_per_second: limits.write_bytes_per_second,
            burst: limits
                .burst
                .map(|map::Burst { factor, seconds }| Burst { factor, seconds }),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    /// It tells volumes apart, and stays the same when one is renamed.
    pub serial: String,
    pub name: String,
    pub size_bytes: u64,
    pub block_bytes: u32,
    #[schema(schema_with = code)]
    pub code: Code,
    pub limits: Limits,
    /// Whether what is written to it is encrypted. What a clone inherits stays as its source has it.
    pub encrypted: bool,
    pub attachments: Vec<Attachment>,
    /// False while a host that has been detached may still write.
    pub fence_holds: bool,
    /// Set while the volume shares blocks with the snapshot that it was cloned from.
    pub parent: Option<Parent>,
    pub usage: Usage,
    pub io_per_second: Io,
    pub latency: Latency,
}

impl From<control::VolumeView> for Volume {
    fn from(view: control::VolumeView) -> Self {
        let io = view.io_per_second;
        let [read_us, write_us, limit_wait_us] = io.mean_micros();
        Self {
            serial: view.id.0.to_string(),
            fence_holds: view.fence_holds,
            name: view.name,
            size_bytes: view.size_bytes,
            block_bytes: view.block_bytes,
            code: view.code,
            limits: view.limits.into(),
            encrypted: view.encrypted,
            attachments: view.attachments.into_iter().map(Into::into).collect(),
            parent: view.parent.map(|it| Parent {
                volume: it.volume,
                snapshot: it.snapshot,
                flattened_bytes: it.flattened_bytes,
            }),
            usage: view.usage.into(),
            latency: Latency {
                read_us,
                write_us,
                limit_wait_us,
            },
            io_per_second: Io {
                reads: io.reads,
                writes: io.writes,
                read_bytes: io.read_bytes,
                written_bytes: io.written_bytes,
            },
        }
    }
}

/// A deleted volume that can be restored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trashed {
    pub serial: String,
    /// The name that it had, which another volume may have now.
    pub name: String,
    pub size_bytes: u64,
    /// What it and its snapshots store, without parity.
    pub stored_bytes: u64,
    pub snapshots: u32,
    /// Since 1970.
    pub deleted_at_seconds: u64,
    /// When it is purged, unless its space is needed sooner.
    pub purge_at_seconds: u64,
}

impl From<control::TrashView> for Trashed {
    fn from(view: control::TrashView) -> Self {
        Self {
            serial: view.id.0.to_string(),
            name: view.name,
            size_bytes: view.size_bytes,
            stored_bytes: view.stored_bytes,
            snapshots: view.snapshots,
            deleted_at_seconds: view.deleted_at_seconds,
            purge_at_seconds: view.purge_at_seconds,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restoration {
    /// The name that the volume had, or another.
    #[schema(pattern = "^([A-Za-z0-9][A-Za-z0-9_.-]{0,62}:)?[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$")]
    pub name: String,
}

/// A clone's source. A name is left out if it has been deleted, or if the token may not see it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Parent {
    pub volume: Option<String>,
    /// As `VOLUME@SNAPSHOT`.
    pub snapshot: Option<String>,
    /// How far a flattening has come, if one is under way.
    pub flattened_bytes: Option<u64>,
}

/// Space as of the last commit, without the code's parity.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    /// What guests have written and not trimmed, by their hosts' word.
    pub used_bytes: u64,
    /// That, with its index and its garbage. The servers vouch for this number.
    pub stored_bytes: u64,
    /// What is stored only for snapshots, and a share of what deleted ancestors keep for clones.
    pub snapshot_bytes: u64,
}

impl From<control::VolumeUsage> for Usage {
    fn from(usage: control::VolumeUsage) -> Self {
        Self {
            used_bytes: usage.used_bytes,
            stored_bytes: usage.stored_bytes,
            snapshot_bytes: usage.snapshot_bytes,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Io {
    pub reads: u64,
    pub writes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// The means of the last few seconds, by the hosts' word. Each is null if there was no such request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Latency {
    /// Without the wait for the volume's rate limits.
    pub read_us: Option<u64>,
    /// Without the wait for the volume's rate limits.
    pub write_us: Option<u64>,
    /// That wait.
    pub limit_wait_us: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Image {
    /// `VOLUME@SNAPSHOT`.
    pub name: String,
    pub size_bytes: u64,
    /// Since 1970.
    pub taken_at_seconds: u64,
}

impl From<control::ImageView> for Image {
    fn from(view: control::ImageView) -> Self {
        Self {
            name: view.name,
            size_bytes: view.size_bytes,
            taken_at_seconds: view.taken_at_seconds,
        }
    }
}

/// A `standby` reads beside the exclusive writer, and takes the volume over at its first write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    #[default]
    Exclusive,
    Shared,
    ReadOnly,
    Standby,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct NewAttachment {
    pub mode: Mode,
    /// Fence the writers that are in the way, on this host too. It needs an idempotency key.
    pub force: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    pub host: String,
    pub mode: Mode,
    /// Whether the host is in touch, and says that the volume is ready.
    pub serving: bool,
    /// The NBD address. It is a secret: whoever knows it and can reach the gateway can use the volume.
    pub uri: Option<String>,
    /// If the host refuses clients of a shared volume: which, why, and what to do.
    pub shut_out: Option<String>,
}

impl From<control::AttachmentView> for Attachment {
    fn from(view: control::AttachmentView) -> Self {
        Self {
            shut_out: view.shut_out.map(|it| it.explain("VOLUME", &view.node)),
            host: view.node,
            mode: match view.access {
                _ if view.standby => Mode::Standby,
                Access::Exclusive => Mode::Exclusive,
                Access::Shared => Mode::Shared,
                Access::ReadOnly => Mode::ReadOnly,
            },
            serving: view.serving,
            uri: view.uri,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub name: String,
    /// Whether it serves its volumes over NBD.
    pub gateway: bool,
    /// Whether it is in touch with the manager.
    pub up: bool,
}

impl From<control::NodeView> for Host {
    fn from(view: control::NodeView) -> Self {
        Self {
            name: view.name,
            gateway: view.role == control::Role::Gateway,
            up: view.up,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$")]
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshotSet {
    /// The name of each volume's snapshot.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$")]
    pub name: String,
    #[schema(min_items = 1, max_items = 32)]
    pub volumes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SnapshotSet {
    /// In the order of the request's volumes.
    pub snapshots: Vec<Snapshot>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    pub volume: String,
    pub name: String,
    /// Whether it has been taken.
    pub ready: bool,
    pub size_bytes: u64,
    /// When it was asked for, since 1970.
    pub taken_at_seconds: u64,
    pub attachments: Vec<Attachment>,
}

impl From<control::SnapshotView> for Snapshot {
    fn from(view: control::SnapshotView) -> Self {
        Self {
            volume: view.volume,
            name: view.name,
            ready: view.state == control::SnapshotState::Ready,
            size_bytes: view.size_bytes,
            taken_at_seconds: view.taken_at_seconds,
            attachments: view.attachments.into_iter().map(Into::into).collect(),
        }
    }
}

/// What a tenant's tokens may do.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Allowance {
    /// The most that the sizes of the tenant's volumes and snapshots may add up to.
    pub quota_bytes: u64,
    #[schema(default = 100)]
    pub max_volumes: Option<u64>,
    #[schema(default = 300)]
    pub changes_per_minute: Option<u64>,
    /// For each volume that the tenant makes.
    #[serde(default)]
    pub limits: Limits,
    /// Where the tenant may attach volumes. If it is empty, any gateway will do.
    #[serde(default)]
    pub hosts: Vec<String>,
}

impl From<Allowance> for control::Allowance {
    fn from(it: Allowance) -> Self {
        let default = Self::new(it.quota_bytes);
        Self {
            max_volumes: it.max_volumes.unwrap_or(default.max_volumes),
            changes_per_minute: it.changes_per_minute.unwrap_or(default.changes_per_minute),
            limits: it.limits.into(),
            hosts: it.hosts,
            ..default
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    pub name: String,
    pub allowance: Allowance,
    /// What counts against `quota_bytes`.
    pub charged_bytes: u64,
    /// What counts against `max_volumes`.
    pub volumes: u64,
    pub usage: Usage,
}

impl From<control::TenantView> for Tenant {
    fn from(view: control::TenantView) -> Self {
        Self {
            name: view.name,
            allowance: Allowance {
                quota_bytes: view.allowance.quota_bytes,
                max_volumes: Some(view.allowance.max_volumes),
                changes_per_minute: Some(view.allowance.changes_per_minute),
                limits: view.allowance.limits.into(),
                hosts: view.allowance.hosts,
            },
            charged_bytes: view.charged_bytes,
            volumes: view.volumes,
            usage: view.usage.into(),
        }
    }
}

/// It names either a tenant or a host.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$")]
    pub name: String,
    /// The token may manage this tenant's volumes.
    pub tenant: Option<String>,
    /// The token may see and end this host's attachments.
    pub host: Option<String>,
    /// By default, it lasts until it is revoked.
    pub expires_in_seconds: Option<u64>,
}

/// A token that names neither a tenant nor a host is an admin's.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: String,
    pub tenant: Option<String>,
    pub host: Option<String>,
    /// The admin or the token that made it.
    pub made_by: String,
    /// Since 1970.
    pub expires_at_seconds: Option<u64>,
}

impl From<control::ApiTokenView> for Token {
    fn from(view: control::ApiTokenView) -> Self {
        let (tenant, host) = match view.scope {
            control::Scope::Admin => (None, None),
            control::Scope::Tenant { tenant } => (Some(tenant), None),
            control::Scope::Host { host } => (None, Some(host)),
        };
        Self {
            name: view.name,
            tenant,
            host,
            made_by: view.made_by,
            expires_at_seconds: view.expires_at_seconds,
        }
    }
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    #[serde(flatten)]
    pub token: Token,
    /// For `Authorization: Bearer`.
    pub secret: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HealthReport {
    /// `degraded` volumes work, with less redundancy than they should have.
    #[schema(value_type = String, pattern = "^(ok|degraded|unavailable)$")]
    pub health: control::Health,
    /// A long list is cut short.
    pub unavailable_volumes: Vec<String>,
    /// A long list is cut short.
    pub degraded_volumes: Vec<String>,
    /// For people. They are given only for the whole cluster.
    pub reasons: Vec<String>,
}

impl From<control::SelectedHealth> for HealthReport {
    fn from(it: control::SelectedHealth) -> Self {
        Self {
            health: it.health,
            unavailable_volumes: it.unavailable_volumes,
            degraded_volumes: it.degraded_volumes,
            reasons: it.reasons,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Capacity {
    /// The sizes of all volumes, written or not.
    pub provisioned_bytes: u64,
    pub usage: Usage,
    pub available: Vec<Available>,
}

/// How much more guests can write, if they write only to volumes of one code.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Available {
    #[schema(schema_with = code)]
    pub code: Code,
    pub bytes: u64,
}

impl From<control::Overview> for Capacity {
    fn from(overview: control::Overview) -> Self {
        let available = |control::Available { code, bytes }| Available { code, bytes };
        Self {
            provisioned_bytes: overview.status.space.provisioned_bytes,
            usage: overview.usage.into(),
            available: overview.available.into_iter().map(available).collect(),
        }
    }
}
