//! Volumes and nodes as an admin sees them. The names of the fields are those that `--json` prints.

use std::fmt;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_map::{Access, Code, GroupId, Limits, PublicKey, ServerId, VolumeId};

use crate::{ShutOut, VolumeIo, VolumeUsage};

/// What an admin chooses about a new volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VolumeSpec {
    /// Letters, digits, `-`, `_` and `.`.
    pub name: String,
    /// A whole number of blocks.
    pub size_bytes: u64,
    /// A power of two, from 4 to 64 KiB.
    pub block_bytes: u32,
    /// How its blocks are coded, unless [`Placement::code`] says otherwise.
    pub code: Code,
}

/// The optional choices about a new volume. Most bear on its first groups.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// The volume goes in the groups of the volumes that are attached to this node, as far as the
    /// servers' fill allows.
    pub near: Option<String>,
    /// The volume gets as many groups as a volume of this size would, if that is larger than its
    /// own.
    pub grow_to_bytes: u64,
    /// The rate limits that it begins with.
    pub limits: Limits,
    /// The volume is not encrypted. Only an admin may ask for that.
    pub is_plain: bool,
    /// Which code it gets.
    pub code: CodeChoice,
}

/// Which code a new volume gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CodeChoice {
    /// That of its [`VolumeSpec`], or of the snapshot that it is cloned from.
    #[default]
    Implied,
    /// The one that the manager finds best for the cluster.
    ClusterDefault,
    /// This one.
    Named(Code),
}

impl CodeChoice {
    /// The code that a user has named, or else the cluster's default.
    pub fn for_new_volume(named: Option<Code>) -> Self {
        named.map_or(Self::ClusterDefault, |_| Self::Implied)
    }

    /// The code that a user has named, or else the snapshot's.
    pub fn for_clone(named: Option<Code>) -> Self {
        named.map_or(Self::Implied, Self::Named)
    }
}

/// The manager stores a hash of each API request's bytes with its idempotency key, and a request may be
/// repeated after an upgrade. So `is_plain` and `code` share the byte that says whether there is a `near`,
/// and a request that leaves them unset has the bytes of the releases without them.
impl BorshSerialize for Placement {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.near.is_some()) | u8::from(self.is_plain) << 1;
        match self.code {
            CodeChoice::Implied => writer.write_all(&[flags])?,
            CodeChoice::ClusterDefault => writer.write_all(&[flags | 1 << 2])?,
            CodeChoice::Named(code) => BorshSerialize::serialize(&(flags | 2 << 2, code), writer)?,
        }
        if let Some(near) = &self.near {
            BorshSerialize::serialize(near, writer)?;
        }
        BorshSerialize::serialize(&(self.grow_to_bytes, self.limits), writer)
    }
}

impl BorshDeserialize for Placement {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        let code = match flags >> 2 {
            0 => CodeChoice::Implied,
            1 => CodeChoice::ClusterDefault,
            2 => CodeChoice::Named(Code::deserialize_reader(reader)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        let near = (flags & 1 != 0).then(|| String::deserialize_reader(reader));
        Ok(Self {
            near: near.transpose()?,
            grow_to_bytes: u64::deserialize_reader(reader)?,
            limits: Limits::deserialize_reader(reader)?,
            is_plain: flags & 2 != 0,
            code,
        })
    }
}

impl Placement {
    /// Near a node, with no plan to grow.
    pub fn near(node: &str) -> Self {
        Self {
            near: Some(node.into()),
            ..Self::default()
        }
    }
}

/// A volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct VolumeView {
    /// The admin's name for it.
    pub name: String,
    /// The volume's id.
    pub id: VolumeId,
    /// The volume's size, written or not.
    pub size_bytes: u64,
    /// The volume's block size.
    pub block_bytes: u32,
    /// The volume's code.
    pub code: Code,
    /// The generation of its writers.
    pub generation: u64,
    /// No writer of an earlier generation can finish a write any more: its log is closed, or enough
    /// of the log's members have said that they hold the fence.
    pub fence_holds: bool,
    /// The volume's rate limits.
    pub limits: Limits,
    /// The groups that hold it.
    pub groups: Vec<GroupId>,
    /// Who may use it.
    pub attachments: Vec<AttachmentView>,
    /// The volume's space.
    pub usage: VolumeUsage,
    /// What the volume's guests do at present.
    pub io_per_second: VolumeIo,
    /// Set if it is a clone that has not been flattened.
    pub parent: Option<ParentView>,
    /// Whether what is written to it is encrypted. What a clone inherits stays as its ancestors have it.
    pub encrypted: bool,
}

/// The snapshot whose blocks a clone shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ParentView {
    /// The snapshot's volume, unless that has been deleted.
    pub volume: Option<String>,
    /// As `VOLUME@SNAPSHOT`, unless that has been deleted.
    pub snapshot: Option<String>,
    /// How far into the clone a flattening has come, if one is under way.
    pub flattened_bytes: Option<u64>,
    /// Whether the snapshot is a public image.
    #[serde(default)]
    pub public: bool,
}

/// One node's right to a volume.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AttachmentView {
    /// The node's name.
    pub node: String,
    /// What the node may do.
    pub access: Access,
    /// The node reads for now, and becomes the exclusive holder at its first write.
    pub standby: bool,
    /// Whether the node is in touch and says that the volume is ready.
    pub serving: bool,
    /// Where a guest finds it. Whoever knows this and can reach the gateway can use the volume.
    pub uri: Option<String>,
    /// Whom the gateway refuses, if the attachment is shared.
    pub shut_out: Option<ShutOut>,
}

/// The kinds of node that hold no data.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// The node opens each volume that is attached to it, and serves it over NBD.
    Gateway,
    /// A program that uses the library, and opens volumes when it likes.
    Client,
    /// The node may ask anything of the manager. No volume can be attached to it.
    Admin,
    /// A client for the length of one command. It is removed, with its attachments, soon after it
    /// stops watching them.
    Ephemeral,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Gateway => "gateway",
            Self::Client => "client",
            Self::Admin => "admin",
            Self::Ephemeral => "ephemeral",
        })
    }
}

/// A gateway, a library client or an admin.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeView {
    /// The admin's name for it.
    pub name: String,
    /// The node's kind.
    pub role: Role,
    /// The node's identity.
    pub key: PublicKey,
    /// Whether it is watching its attachments.
    pub up: bool,
    /// How many volumes are attached to it.
    pub volumes: u32,
    /// The release that it has last named to this manager.
    pub release: Option<String>,
    /// Whether it runs, but in a release that has no format in common with the manager's.
    pub mismatched: bool,
}

/// What the admin wants of a server.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum ServerState {
    /// The server takes its share.
    Active,
    /// The server's groups are being moved to others.
    Draining,
    /// The server is neither a member nor a source of any group, and can be removed.
    Drained,
}

impl fmt::Display for ServerState {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Drained => "drained",
        })
    }
}

/// A server. The statistics are its own word, from its last report.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ServerView {
    /// The admin's name for it.
    pub name: String,
    /// The server's id.
    pub id: ServerId,
    /// The server's identity.
    pub key: PublicKey,
    /// The server's failure domain, such as a rack.
    pub domain: String,
    /// Where it listens, once it has reported.
    pub address: Option<String>,
    /// What the admin wants of the server.
    pub state: ServerState,
    /// How much longer it is in maintenance, if it is.
    pub maintenance_seconds: Option<u64>,
    /// Whether it is reporting.
    pub up: bool,
    /// The groups that it is a member of.
    pub groups: u32,
    /// How many of those groups the server is in sync in.
    pub in_sync_groups: u32,
    /// The groups that it has left, but keeps fragments for.
    pub source_groups: u32,
    /// Why it cannot be drained or replaced at present.
    pub blocked: Option<String>,
    /// What the server's store takes up.
    pub used_bytes: u64,
    /// How much the store could still grow by.
    pub free_bytes: u64,
    /// Whether it refuses new data.
    pub full: bool,
    /// The blocks' worth of entries that it holds in logs.
    pub pending_versions: u64,
    /// Always 0, since no server keeps old versions of a block.
    #[borsh(skip)]
    pub recent_versions: u64,
    /// Bytes rebuilt from its peers, since its start.
    pub rebuilt_bytes: u64,
    /// Parts and rows that its store lost, since its start.
    pub damaged: u64,
    /// The release that it has last named to this manager.
    pub release: Option<String>,
    /// Whether it runs, but in a release that has no format in common with the manager's.
    pub mismatched: bool,
    /// Tells its present process from all earlier ones, once the manager has admitted that.
    pub run: Option<String>,
}
