//! Tenants, and the tokens with which programs call the HTTP API.
//!
//! A volume belongs to a tenant by its name alone, as in `acme:web1`. Two tenants' names therefore
//! never clash. The name is also in the volume's signed record, so a restored manager relearns whose
//! a volume is together with the volume.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stonework_base::since_12;
use stonework_map::Limits;

use crate::message::AdminRequest;
use crate::{Health, Refusal, RefusalKind, SnapshotName, VolumeUsage};

/// Ends the tenant's part of a volume's name.
pub const TENANT_SEPARATOR: char = ':';

/// The tenant in the name of a volume or of one of its snapshots.
pub fn tenant_of(name: &str) -> Option<&str> {
    name.split_once(TENANT_SEPARATOR).map(|(tenant, _)| tenant)
}

/// What an admin allows a tenant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Allowance {
    /// The most that the sizes of the tenant's volumes and snapshots may add up to.
    pub quota_bytes: u64,
    /// How many volumes the tenant may have.
    pub max_volumes: u64,
    /// How many changes the tenant may make in a minute.
    pub changes_per_minute: u64,
    /// The rate limits of each volume that the tenant makes.
    pub limits: Limits,
    /// The nodes to which the tenant may attach volumes. If it is empty, any gateway will do.
    pub hosts: Vec<String>,
}

impl Allowance {
    /// One with the defaults for all the rest.
    pub fn new(quota_bytes: u64) -> Self {
        Self {
            quota_bytes,
            max_volumes: 100,
            changes_per_minute: 300,
            limits: Limits::default(),
            hosts: Vec::new(),
        }
    }
}

/// A tenant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct TenantView {
    /// What the names of its volumes begin with.
    pub name: String,
    /// What it may have.
    #[serde(flatten)]
    pub allowance: Allowance,
    /// What counts against its quota.
    pub charged_bytes: u64,
    /// What counts against its number of volumes.
    pub volumes: u64,
    /// The space that its volumes take.
    pub usage: VolumeUsage,
}

/// What the bearer of an API token may do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "scope", rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Scope {
    /// All that the API offers.
    Admin,
    /// Manage one tenant's volumes, within its [`Allowance`].
    Tenant { tenant: String },
    /// See and end one node's attachments.
    Host { host: String },
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Admin => f.write_str("admin"),
            Self::Tenant { tenant } => write!(f, "tenant {tenant}"),
            Self::Host { host } => write!(f, "host {host}"),
        }
    }
}

/// An API token, as its bearer shows it. The manager stores only the [hash](Self::hash).
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApiSecret(pub [u8; 32]);

impl ApiSecret {
    const PREFIX: &str = "stonework_api_";

    /// The secret is random and long, so a fast hash is enough.
    pub fn hash(&self) -> [u8; 32] {
        blake3::derive_key("stonework 1 API token", &self.0)
    }

    /// Bytes that depend on `purpose`, and that only the token's bearer can compute.
    pub fn derive(&self, purpose: &impl BorshSerialize) -> [u8; 32] {
        let purpose = borsh::to_vec(purpose).expect("writing to memory cannot fail");
        blake3::keyed_hash(&self.0, &purpose).into()
    }

    /// The text for an `Authorization: Bearer` header.
    pub fn reveal(&self) -> String {
        format!("{}{}", Self::PREFIX, hex::encode(self.0))
    }
}

impl fmt::Debug for ApiSecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("ApiSecret(…)")
    }
}

impl FromStr for ApiSecret {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let digits = text.strip_prefix(Self::PREFIX).unwrap_or_default();
        hex::FromHex::from_hex(digits).map(Self).map_err(|_| {
            Refusal::new(RefusalKind::Unauthorized, "the request has no API token").hint(
                "send `Authorization: Bearer TOKEN`, with what `stonework api-token create` printed",
            )
        })
    }
}

/// An API token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ApiTokenView {
    /// The admin's name for it, which the audit log uses too.
    pub name: String,
    /// What it allows.
    #[serde(flatten)]
    pub scope: Scope,
    /// The admin or the token that made it.
    pub made_by: String,
    /// When it ends, since 1970.
    pub expires_at_seconds: Option<u64>,
}

/// A *public image*: a snapshot that any tenant may clone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ImageView {
    /// `VOL@SNAP`.
    pub name: String,
    /// The size of a clone.
    pub size_bytes: u64,
    /// Since 1970.
    pub taken_at_seconds: u64,
    /// Whether clones must wait for the copy from which they will inherit.
    #[borsh(
        serialize_with = "since_12::write",
        deserialize_with = "since_12::read"
    )]
    pub is_being_copied: bool,
}

/// Some of the volumes. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Selection {
    /// Only this tenant's.
    pub tenant: Option<String>,
    /// Only those that are attached to this node.
    pub host: Option<String>,
}

/// The health of a [`Selection`], which says nothing of any other volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SelectedHealth {
    /// That of the worst volume; or that of the cluster, if all are selected.
    pub health: Health,
    /// A long list is cut short.
    pub unavailable_volumes: Vec<String>,
    /// A long list is cut short.
    pub degraded_volumes: Vec<String>,
    /// Why the cluster is not `ok`, if all volumes are selected.
    pub reasons: Vec<String>,
}

/// What is asked about tenants, API tokens and public images.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum TenancyRequest {
    SetTenant {
        name: String,
        allowance: Allowance,
    },
    RemoveTenant {
        name: String,
    },
    ShowTenant {
        name: String,
    },
    ListTenants {
        after: Option<String>,
    },
    CreateToken {
        name: String,
        scope: Scope,
        hash: [u8; 32],
        lifetime_seconds: Option<u64>,
    },
    RevokeToken {
        name: String,
    },
    ShowToken {
        hash: [u8; 32],
    },
    ListTokens {
        after: Option<String>,
    },
    Publish(SnapshotName),
    Unpublish(SnapshotName),
    ListImages {
        after: Option<String>,
    },
}

impl TenancyRequest {
    /// See [`AdminRequest::is_change`].
    pub fn is_change(&self) -> bool {
        matches!(
            self,
            Self::SetTenant { .. }
                | Self::RemoveTenant { .. }
                | Self::CreateToken { .. }
                | Self::RevokeToken { .. }
                | Self::Publish(_)
                | Self::Unpublish(_)
        )
    }
}

impl From<TenancyRequest> for AdminRequest {
    fn from(request: TenancyRequest) -> Self {
        Self::Tenancy(request)
    }
}

/// An admin's request that has come with an API token, and not from an admin's key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BearerRequest {
    /// The token.
    pub secret: ApiSecret,
    /// A change acts only once under one key and one token.
    pub idempotency_key: Vec<u8>,
    /// What is asked.
    pub request: AdminRequest,
    /// A step that had to precede this change was refused. The change is refused alike, which spends its key.
    pub earlier_refusal: Option<Refusal>,
}
