//! What a gateway or a library client hears of its volumes.
//!
//! The manager never calls a node, so a node watches the list of its [`Attachments`]. An attachment
//! is the right to send [petitions](crate::ManagerClient::petition) about one volume, each of which
//! is answered with the signed records that servers will ask to see.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stonework_map::{Access, Credentials, PinId, SignedCredentials, VolumeId};

use crate::{AttachmentId, Capability, Role};

/// A volume that the admin has attached to this node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// An id that is no longer listed has been detached.
    pub id: AttachmentId,
    /// The volume.
    pub volume: VolumeId,
    /// The snapshot, if that is what is attached.
    pub snapshot: Option<PinId>,
    /// The volume's name, or `VOL@SNAP`.
    pub name: String,
    /// The secret by which a gateway's NBD clients open the attachment.
    pub capability: Capability,
    /// What the node may do.
    pub access: Access,
    /// The node only reads for now, and may take the volume over.
    pub is_standby: bool,
    /// A hash of the volume's generation, groups, size, limits and demands. When it changes, the
    /// holder needs a [`Refresh`](stonework_map::Petition::Refresh). Commits leave it as it is.
    pub news: u64,
    /// An NBD client that was told a smaller size than this is to be hung up on, so that it connects again.
    pub reconnect_below_bytes: u64,
    /// The size in the volume's record, or 0 for a snapshot. A resize waits until the gateway reports it.
    pub size_bytes: u64,
    /// No process of this node has the volume open, so opening it deposes none of them.
    pub is_unopened: bool,
    /// Lets the node claim the attachment from a manager that has forgotten it.
    pub proof: Proof,
}

impl Attachment {
    /// A restored manager makes its first proofs from the back-up's records, and would later refuse them as
    /// too old. So such a proof must not replace a newer one of the same facts.
    pub(crate) fn keep_newer_proof(&mut self, earlier: &Self) {
        let facts = |it: &Self| (it.id, it.volume, it.snapshot, it.access, it.is_standby);
        if facts(self) == facts(earlier) && self.proof.revision < earlier.proof.revision {
            self.proof = earlier.proof.clone();
        }
    }
}

/// The manager's note to itself that it has made an attachment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// The node's name.
    pub node: String,
    /// The node's role.
    pub role: Role,
    /// The attachment was valid in the generation and the [epoch of grants](stonework_map::Grants::epoch)
    /// of this record.
    pub revision: u64,
    /// A MAC of these, the attachment and the node's key, under a secret of the manager's.
    pub tag: [u8; 32],
}

/// All of a node's attachments.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachments {
    /// Names this very list, for the next [`watch`](crate::ManagerClient::watch). Never 0.
    pub digest: u64,
    /// At most [`Attachments::MAX`].
    pub list: Vec<Attachment>,
}

impl Attachments {
    /// The most volumes that one node may have attached.
    pub const MAX: usize = 2048;

    /// How many volumes a gateway serves with the least memory that it accepts.
    pub const MIN_SERVED: usize = 252;
}

/// A node's word that a volume is ready for use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Serving {
    /// The attachment that the node has opened.
    pub attachment: AttachmentId,
    /// Its volume, for a restored manager that lacks the attachment.
    pub volume: VolumeId,
    /// The revision of the volume's record by which the node works.
    pub revision: u64,
    /// The size that a new client is told.
    pub size_bytes: u64,
    /// How much of [`Attachment::reconnect_below_bytes`] is in force.
    pub reconnects_below_bytes: u64,
    /// Where a guest finds the volume. It includes the [`Capability`].
    pub uri: Option<String>,
    /// Whom the gateway refuses, if the attachment is shared.
    pub shut_out: Option<ShutOut>,
}

/// The NBD clients that a gateway refuses on a shared attachment, since they could undo another sharer's write.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ShutOut {
    /// This process, which is its own guest, has lost a connection with a write in doubt.
    Guest(String),
    /// All clients, because this one has, and the gateway cannot tell its guest from a new one.
    All(String),
    /// All clients, because they may be on other hosts, and the gateway lacks `sharers_are_fenced`.
    Remote,
}

impl ShutOut {
    /// What has happened, and what the admin should do.
    pub fn explain(&self, volume: &str, node: &str) -> String {
        let cause = "lost its connection with a write in doubt";
        match self {
            Self::Guest(client) => format!(
                "{client} on {node} is shut out of {volume}, since it {cause}; stop that guest and start it anew"
            ),
            Self::All(client) => format!(
                "all clients of {node} are shut out of {volume}, since {client} {cause}; stop its guest, and start \
                 that anew with the URI of `stonework volume attach {volume} --node {node} --mode shared --force`"
            ),
            Self::Remote => format!(
                "{node} cannot serve {volume} as a shared volume, since its clients may be on other hosts; give each \
                 guest's host a gateway, or set `sharers_are_fenced = true` if hosts are fenced by `volume detach`"
            ),
        }
    }
}

/// A [`FoundAttachment`] as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "see `FoundAttachment`")]
pub struct SignedAttachment {
    pub attachment: Attachment,
    pub credentials: SignedCredentials,
}

/// All that a node needs to begin to open a volume.
#[derive(Clone, Debug)]
pub struct FoundAttachment {
    /// The node's attachment.
    pub attachment: Attachment,
    /// The volume's newest credentials, with the right keys.
    pub credentials: Credentials,
}
