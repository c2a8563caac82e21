//! What replaces `crypto.rs` in the crash-only build, which exists to measure the cost of
//! tolerating liars. Anyone can forge all of it.

use stonework_map::{NodeKey, PublicKey};

use crate::Start;

pub(crate) const PROTOCOL_NAME: &str = "stonework-unchecked-data/7";

pub(crate) type Hash = u32;

/// The checksum in a tag.
pub type Mac = [u8; 4];

pub(crate) fn hash(_domain: &[u8; 32], bytes: &[u8]) -> Hash {
    crc_fast::crc32_iscsi(bytes)
}

pub(crate) fn widen(hash: Hash) -> [u8; 32] {
    let mut wide = [0; 32];
    wide[..4].copy_from_slice(&hash.to_le_bytes());
    wide
}

/// Without liars, a secret hash only has to tell two attempts apart, which the secret itself does.
pub(crate) fn hash_secret(secret: &[u8; 16]) -> [u8; 16] {
    *secret
}

pub(crate) fn macs_match(left: Mac, right: Mac) -> bool {
    left == right
}

#[derive(Clone)]
pub(crate) struct MacKey;

impl MacKey {
    pub fn agree(_own: &NodeKey, _peer: &PublicKey) -> [Self; 2] {
        [Self, Self]
    }

    pub fn mac(&self, subject: &Hash, _start: Start) -> Mac {
        subject.to_le_bytes()
    }
}
