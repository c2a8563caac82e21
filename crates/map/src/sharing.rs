//! What the records say about shared mode.
//!
//! In sole mode a volume's record names its one user. A shared volume may have thousands of clients,
//! so the record names none, and each shows the servers a [`Grant`] instead.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AttachmentId, Incarnation, PinId, PublicKey, Record, VolumeId};

/// The least that a shared write changes, without touching its neighbours.
pub const SECTOR_BYTES: usize = 512;

/// The mode in which the manager wants a volume to be. It follows from the kinds of its attachments alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mode {
    /// It has an exclusive writer, or no writer and no reader. Readers and standbys follow its commits.
    #[default]
    Sole,
    /// It has readers and no writer, so its shared log needs no room.
    SharedReads,
    /// It has shared writers, if only one.
    Shared,
}

/// Which process uses a writer's or a standby's attachment.
///
/// Two processes with one key have one grant, so the servers cannot tell them apart. Instead each claims
/// the attachment when it starts, and stops when its credentials show a later claim, or a record voids its
/// [id](Self::id). The later process has the log closed, so the earlier one cannot go on without either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// Rises with each claim. It is 0 if no process has ever used the attachment.
    pub number: u64,
    /// What the process drew when it started.
    pub incarnation: Incarnation,
}

impl Claim {
    /// The bits that are set in the id of each claim that is [bound to a key](Self::incarnation_for).
    const BOUND_TO_KEY: u64 = 0xf << 60;

    /// Stands for the process in [`Grants::fenced`], once another has replaced it. A liar chooses its
    /// incarnation, so the highest bit keeps this apart from the id of every attachment.
    pub fn id(&self) -> AttachmentId {
        AttachmentId(self.incarnation.0 as u64 | 1 << 63)
    }

    /// The incarnation with which a process of this node claims.
    ///
    /// A holder's incarnation is in its volume's record. If a reader could claim with the same [id](Self::id), and
    /// then replace that claim, the record would void the holder's. So the id is a hash of the node's key and of
    /// the incarnation's other half, and no other node finds an incarnation that gives it the same.
    pub fn incarnation_for(key: &PublicKey, random: u128) -> Incarnation {
        let salt = (random >> 64) as u64;
        let hash = blake3::Hasher::new_derive_key("stonework 1 claim")
            .update(&key.0)
            .update(&salt.to_le_bytes())
            .finalize();
        let id = u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) | Self::BOUND_TO_KEY;
        Incarnation(u128::from(salt) << 64 | u128::from(id))
    }

    /// Whether the id cannot be that of [another node's claim](Self::incarnation_for). Release 0.3.0 draws all of an
    /// incarnation at random, and draws again if its claim is not taken.
    pub fn may_be_made_by(&self, key: &PublicKey) -> bool {
        self.id().0 & Self::BOUND_TO_KEY != Self::BOUND_TO_KEY
            || self.incarnation == Self::incarnation_for(key, self.incarnation.0)
    }
}

/// What a shared log has beside what every log has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sharing {
    /// The key of each member, by which the members check each other's tags.
    pub keys: Vec<PublicKey>,
    /// Whether writes may fill holes. If not, the servers are full.
    pub takes_new_blocks: bool,
}

/// What a shared log may hold, so that its close is sure to find room. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharedRoom {
    /// The log's quota is at most this.
    pub log_bytes: u64,
    /// See [`Sharing::takes_new_blocks`].
    pub takes_new_blocks: bool,
    /// The sum of the quotas on which the log and its close count.
    pub quota_parts: u64,
}

/// One attachment's right to use a volume's shared logs, or one of its snapshots. It outlives closes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// The volume.
    pub volume: VolumeId,
    /// See [`Grants::epoch`].
    pub epoch: u64,
    /// The attachment.
    pub attachment: AttachmentId,
    /// The key of its node.
    pub key: PublicKey,
    /// Whether the node may make entries. A reader may only pass on those of others.
    pub may_write: bool,
    /// Set if the node may read only this snapshot, and nothing that was written later.
    pub pin: Option<PinId>,
}

impl Record for Grant {
    const DOMAIN: &'static str = "stonework 2 grant";

    fn is_well_formed(&self) -> bool {
        true
    }
}

/// Which of a volume's grants are valid.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grants {
    /// Only grants of this epoch are. It rises when `fenced` is full, and the clients that are still
    /// attached then get new grants with their next credentials.
    pub epoch: u64,
    /// The attachments that have ended in this epoch, and the [processes](Claim::id) and
    /// [keys](Self::id_of_key) that were replaced.
    pub fenced: Vec<AttachmentId>,
}

impl Grants {
    /// The most attachments that one epoch fences.
    pub const MAX_FENCED: usize = 64;

    /// The same while the volume has a shared log that cannot be closed. A new epoch fences that log, which would
    /// stop all reads.
    pub const MAX_FENCED_IN_OUTAGE: usize = 1024;

    /// Stands in [`Self::fenced`] for all grants to a key that was changed. Its highest bit is clear, so no
    /// liar can choose an incarnation that has the same [id](Claim::id).
    pub fn id_of_key(key: &PublicKey) -> AttachmentId {
        AttachmentId(u64::from_le_bytes(key.0.as_chunks().0[0]) >> 2 | 1 << 62)
    }
}
