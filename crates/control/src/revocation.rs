//! The signed record of a key that has been revoked or changed, so that no restore of the manager
//! makes it good again.

use borsh::{BorshDeserialize, BorshSerialize};

use stonework_map::{PublicKey, Record, ServerId};

/// The manager's word that a key is no good, for ever.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    /// Rises with every revocation, also across a restore of the manager.
    pub revision: u64,
    /// The key, which was revoked or changed for another.
    pub key: PublicKey,
    /// The name of the key's owner.
    pub name: String,
    /// The owner's id, if the owner was a server.
    pub server: Option<ServerId>,
}

impl Revocation {
    /// The most revocations in one message.
    pub const PAGE: usize = 256;
}

impl Record for Revocation {
    const DOMAIN: &'static str = "stonework 1 revocation";

    fn is_well_formed(&self) -> bool {
        true
    }
}
