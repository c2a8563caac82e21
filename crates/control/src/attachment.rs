//! What a gateway or a library client hears of its volumes.
//!
//! The manager never calls a node, so a node watches the list of its [`Attachments`]. To use one,
//! the node opens it, and gets the signed records that servers will ask to see. A
//! [`SignedOpenAttachment`] is only a claim until its signatures have been checked, which is the
//! one way to make an [`OpenAttachment`] from it.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{
    Access, BadRecord, Credentials, Grant, Group, PublicKey, Signed, Volume, VolumeId,
};

use crate::{AttachmentId, Capability};

/// A volume that the admin has attached to this node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// A new id calls for [`open`](crate::ManagerClient::open); an id that is no longer listed has
    /// been detached.
    pub id: AttachmentId,
    /// The volume.
    pub volume: VolumeId,
    /// The volume's name.
    pub name: String,
    /// The secret by which a gateway's NBD clients open the attachment.
    pub capability: Capability,
    /// What the node may do.
    pub access: Access,
    /// The node only reads for now, and may [take over](crate::ManagerClient::take_over).
    pub is_standby: bool,
    /// Rises with the volume's record and those of its groups. One above
    /// [`OpenAttachment::revision`] calls for [`refresh`](crate::ManagerClient::refresh).
    pub revision: u64,
    /// The volume's current generation is closed. Until then, only an exclusive holder can get a
    /// new grant.
    pub is_closed: bool,
    /// For a holder: it must collect garbage whenever this changes to anything but 0.
    pub collection: u64,
    /// The attachment is exclusive and no process has it open, so opening it fences nobody.
    pub is_unopened: bool,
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
    /// The [`Attachment::revision`] of the records that the node has for it.
    pub revision: u64,
    /// Where a guest finds the volume. It includes the [`Capability`].
    pub uri: Option<String>,
}

/// An [`OpenAttachment`] as it travels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOpenAttachment {
    /// The attachment that was opened.
    pub attachment: Attachment,
    /// The volume's record.
    pub volume: Signed<Volume>,
    /// The caller's grant.
    pub grant: Signed<Grant>,
    /// Each of the volume's groups.
    pub groups: Vec<Signed<Group>>,
}

/// An attachment in use.
#[derive(Clone, Debug)]
pub struct OpenAttachment {
    /// The attachment that was opened.
    pub attachment: AttachmentId,
    /// The volume's name.
    pub name: String,
    /// The secret by which a gateway's NBD clients open the attachment.
    pub capability: Capability,
    /// The [`Attachment::revision`] as of which the credentials are up to date.
    pub revision: u64,
    /// The credentials allow only reading, but the node may [take
    /// over](crate::ManagerClient::take_over).
    pub is_standby: bool,
    /// See [`Attachment::is_closed`].
    pub is_closed: bool,
    /// See [`Attachment::collection`].
    pub collection: u64,
    /// All that the node needs to use the volume.
    pub credentials: Credentials,
}

impl SignedOpenAttachment {
    /// Checks every signature.
    pub fn verify(self, manager: &PublicKey) -> Result<OpenAttachment, BadRecord> {
        let credentials = Credentials {
            volume: self.volume.verify(manager)?,
            grant: self.grant.verify(manager)?,
            groups: self
                .groups
                .into_iter()
                .map(|group| group.verify(manager))
                .collect::<Result<_, _>>()?,
        };
        let Attachment {
            id,
            name,
            capability,
            revision,
            is_standby,
            is_closed,
            collection,
            ..
        } = self.attachment;
        Ok(OpenAttachment {
            attachment: id,
            name,
            capability,
            revision,
            is_standby,
            is_closed,
            collection,
            credentials,
        })
    }
}
