//! Accusations: what one node saw another do against the protocol.
//!
//! Messages are authenticated but not signed, so an accusation convinces only the node that makes
//! it, and that node may itself be a liar. Accusations are therefore shown to the admin, and never
//! remove a server.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{PublicKey, ServerId};

/// The node that is accused.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Suspect {
    /// A server, for its responses.
    Server(ServerId),
    /// The owner of a key, for its requests.
    Caller(PublicKey),
}

/// What a node is accused of. Some kinds [prove a fault](Self::is_certain), and the others may have
/// an innocent explanation.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    thiserror::Error,
)]
pub enum Misbehaviour {
    /// Certain: a message could not be decoded, or contradicts itself or its request.
    #[error("sent a malformed message")]
    Malformed,
    /// Certain: a server served a piece that the block's seal rules out.
    #[error("served a fragment that does not match its seal")]
    FalseFragment,
    /// Certain: a signature or a secret failed its check.
    #[error("showed a forged record, secret or proof")]
    Forgery,
    /// Uncertain: the server's disk may have lost the data, with no lie.
    #[error("withholds or has lost data that it signed for")]
    Forgot,
    /// Uncertain: the server may merely be down.
    #[error("does not answer")]
    Silent,
    /// Certain: a writer's piece failed the server's check.
    #[error("sent a fragment that does not match its seal")]
    InconsistentWrite,
    /// Uncertain, but liars among the servers can have spoiled no more than f of an entry's tags.
    #[error("showed forged or replayed tags")]
    ForgedTags,
    /// Certain: a correct client checks each call against its grant.
    #[error("asked for what its grant does not allow")]
    Unauthorized,
    /// Uncertain: the client may not have heard of the revocation yet.
    #[error("wrote under a grant that was revoked")]
    Fenced,
    /// Uncertain: an earlier user may have left more at this server than the holder can know.
    #[error("fills its quota with writes that it never commits")]
    OverQuota,
    /// Uncertain: the client may have been paused or cut off. The network layer finds this, and not
    /// the protocol.
    #[error("sent requests without reading the answers")]
    Flooding,
    /// Uncertain: the server may be overloaded, or the network to it may be.
    #[error("keeps answering long after the other members")]
    Slow,
    /// Uncertain: the server may have missed writes, and be about to rebuild them.
    #[error("keeps lacking data that the other members have")]
    Outvoted,
}

impl Misbehaviour {
    /// Whether this proves a fault, because no correct node ever does it.
    pub fn is_certain(self) -> bool {
        use Misbehaviour::{FalseFragment, Forgery, InconsistentWrite, Malformed, Unauthorized};
        matches!(
            self,
            Malformed | FalseFragment | Forgery | InconsistentWrite | Unauthorized
        )
    }

    /// The name in metrics and in the fields of logs, which never changes.
    pub fn label(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::FalseFragment => "false_fragment",
            Self::Forgery => "forgery",
            Self::Forgot => "forgot",
            Self::Silent => "silent",
            Self::InconsistentWrite => "inconsistent_write",
            Self::ForgedTags => "forged_tags",
            Self::Unauthorized => "unauthorized",
            Self::Fenced => "fenced",
            Self::OverQuota => "over_quota",
            Self::Flooding => "flooding",
            Self::Slow => "slow",
            Self::Outvoted => "outvoted",
        }
    }
}

/// One node's word against another.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Accusation {
    /// The node that is accused.
    pub suspect: Suspect,
    /// What it is accused of.
    pub misbehaviour: Misbehaviour,
}
