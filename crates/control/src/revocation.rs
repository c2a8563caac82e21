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

    /// The *trace* of a right that has ended without a key, such as a token. It revokes a key that nobody has.
    pub fn trace(revision: u64, right: &str) -> Self {
        Self {
            revision,
            key: key_of_trace(revision),
            name: right.into(),
            server: None,
        }
    }

    /// A trace only shows a manager that its state is old. Any later revocation does that too, and replaces it.
    pub fn is_trace(&self) -> bool {
        self.key == key_of_trace(self.revision)
    }
}

fn key_of_trace(revision: u64) -> PublicKey {
    let number = revision.wrapping_sub(1).to_le_bytes();
    PublicKey(blake3::derive_key(
        "stonework 1 key of an ended right",
        &number,
    ))
}

impl Record for Revocation {
    const DOMAIN: &'static str = "stonework 1 revocation";

    fn is_well_formed(&self) -> bool {
        true
    }
}
