//! A node's one key, which serves for TLS, for signatures and to agree on tag keys.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

use crate::memo::memoize;

/// A node's identity: an Ed25519 public key, written as 64 hex digits.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey(pub [u8; 32]);

/// Text that is not a key.
#[derive(Debug, thiserror::Error)]
#[error("a key is 64 hex digits")]
pub struct BadKey;

impl PublicKey {
    /// Whether this key signed `message`.
    pub fn signed(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let check = || {
            VerifyingKey::from_bytes(&self.0).is_ok_and(|key| {
                key.verify_strict(message, &Signature::from_bytes(signature))
                    .is_ok()
            })
        };
        memoize(
            &[b"check", &self.0, signature, message],
            || [check().into()],
        ) == [1]
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}…", hex::encode(&self.0[..4]))
    }
}

impl std::str::FromStr for PublicKey {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| BadKey)
    }
}

impl TryFrom<String> for PublicKey {
    type Error = BadKey;

    fn try_from(text: String) -> Result<Self, BadKey> {
        text.parse()
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> String {
        key.to_string()
    }
}

/// A node's private key, and the public halves of those that the node had before.
#[derive(Clone)]
pub struct NodeKey {
    secret: SigningKey,
    former: Vec<PublicKey>,
}

impl NodeKey {
    /// Makes the key that 32 random bytes stand for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            secret: SigningKey::from_bytes(&seed),
            former: Vec::new(),
        }
    }

    /// The same key, marked as the successor of `former`.
    pub fn with_former(self, former: Vec<PublicKey>) -> Self {
        Self { former, ..self }
    }

    /// The keys that the node had before. They give the node no rights, and only let it recognize
    /// the records that are about itself.
    pub fn former(&self) -> &[PublicKey] {
        &self.former
    }

    /// Whether `key` is this node's, or once was.
    pub fn is_or_was(&self, key: &PublicKey) -> bool {
        self.public() == *key || self.former.contains(key)
    }

    /// The secret that [`NodeKey::from_seed`] takes.
    pub fn seed(&self) -> [u8; 32] {
        self.secret.to_bytes()
    }

    /// The identity that goes with this key.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.secret.verifying_key().to_bytes())
    }

    /// The X25519 secret that this node shares with `peer`. If `peer` is not a valid key, the
    /// result is a secret that nobody else knows.
    pub fn agree(&self, peer: &PublicKey) -> [u8; 32] {
        memoize(
            &[b"agree", &self.seed(), &peer.0],
            || match VerifyingKey::from_bytes(&peer.0) {
                Ok(peer) => peer
                    .to_montgomery()
                    .mul_clamped(self.secret.to_scalar_bytes())
                    .to_bytes(),
                Err(_) => blake3::derive_key("stonework 1 unshared secret", &self.seed()),
            },
        )
    }

    /// Signs `message`, which must begin with a domain of its own, as a Borsh string.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        memoize(&[b"sign.", &self.seed(), message], || {
            self.secret.sign(message).to_bytes()
        })
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "NodeKey({:?})", self.public())
    }
}
