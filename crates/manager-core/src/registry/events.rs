//! What the registry reports of its own changes, so that it need not know who cares about them.

use stonework_control::AttachmentId;
use stonework_map::{GroupId, PublicKey, ServerId, VolumeId};

/// Names a record that servers keep. Groups sort first, so that a volume never reaches a server
/// before its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordRef {
    Group(GroupId),
    Volume(VolumeId),
}

/// A change to the registry that another part of the manager must follow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    /// The server needs the newest revision of this record.
    RecordChanged(ServerId, RecordRef),
    /// Something that every server is told has changed, such as the revocations or the rebuild
    /// rate.
    CommandsChanged,
    /// The server has a ballot to answer.
    BallotsChanged(ServerId),
    /// Something is wanted of the volume, for which a record may have to be made.
    RecordWanted(VolumeId),
    /// The node's list of attachments may have changed.
    AttachmentsChanged {
        node: String,
    },
    Detached {
        node: String,
        attachment: AttachmentId,
    },
    /// Nothing that was heard under this id before says anything about the server.
    ServerRegistered(ServerId),
    ServerKeyChanged(ServerId),
    /// A server has a new address or key, at which work that is under way must look for it.
    ServerRelocated(ServerId),
    ServerRemoved(ServerId, PublicKey),
    NodeKeyChanged {
        node: String,
    },
    NodeRenamed {
        old: String,
        new: String,
    },
    NodeRemoved {
        node: String,
        key: PublicKey,
    },
    KeyRetired(PublicKey),
    /// The state has proved to be an old copy.
    FoundStale,
    /// The revocation may be older than some that servers have been sent already.
    RevocationRelearned,
}
