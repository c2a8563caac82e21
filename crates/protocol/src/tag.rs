//! Tags, by which one member tells another: "I hold this version durably, or have committed a
//! higher one."
//!
//! Before it commits a version, a member must know that m+f members hold it, and it cannot take a
//! client's word for that. Signatures would prove it, but cost more than the rest of a write. So
//! each member gives a MAC for each other member, under a key that only those two share, and the
//! client carries the MACs along with its Commit.
//!
//! A tag covers the group, the epoch, the run's versions and its giver's start, so it cannot
//! be replayed for another write, after a change of members, or after the giver has restarted.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use stonework_map::{Epoch, GroupId, NodeKey, Position, PublicKey};

pub use crate::crypto::Mac;
use crate::crypto::{self, MacKey};
use crate::{RunVersion, SmallList, Start};

/// One server's tags for a version: a MAC for each member, in order.
pub type Macs = SmallList<Mac, 6>;

/// A tag as a client hands it to the member that it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tag {
    /// The member that gave the tag.
    pub from: Position,
    /// The start in which it did so.
    pub start: Start,
    /// Only the giver and the receiver can check it.
    pub mac: Mac,
}

/// What a tag speaks of: a run's versions, in one epoch of one group.
#[derive(Clone, Copy, Debug)]
pub struct Subject(crypto::Hash);

impl Subject {
    /// Hashes the subject once, for all the tags that speak of it.
    pub fn new(group: GroupId, epoch: Epoch, version: &RunVersion) -> Self {
        let mut bytes = SmallVec::<[u8; 1024]>::new();
        (group, epoch, version)
            .serialize(&mut bytes)
            .expect("writing to memory cannot fail");
        Self(crypto::hash(b"stonework 1 subject of a tag....", &bytes))
    }
}

/// The keys for tags between this server and one other, one for each direction.
#[derive(Clone)]
pub struct PairKeys {
    giving: MacKey,
    taking: MacKey,
}

impl PairKeys {
    /// Derives the keys from the two nodes' own, by Diffie-Hellman, with no message.
    pub fn new(own: &NodeKey, peer: &PublicKey) -> Self {
        let [giving, taking] = MacKey::agree(own, peer);
        Self { giving, taking }
    }

    /// The MAC of this server's tag for the peer.
    pub fn give(&self, subject: &Subject, start: Start) -> Mac {
        self.giving.mac(&subject.0, start)
    }

    /// Whether the peer gave `tag` for this server.
    pub fn accepts(&self, subject: &Subject, tag: &Tag) -> bool {
        crypto::macs_match(self.taking.mac(&subject.0, tag.start), tag.mac)
    }
}
