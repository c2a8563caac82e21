//! Tags: "I hold this version durably, or have committed a higher one", from one server to another.

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};
use borsh::{BorshDeserialize, BorshSerialize};
use stonework_map::{Epoch, GroupId, NodeKey, Position, PublicKey};
use subtle::ConstantTimeEq;

use crate::{RunVersion, Term};

/// The authenticator in a tag.
pub type Mac = [u8; 16];

/// A tag as a client hands it to the member that it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tag {
    /// Who gave it.
    pub from: Position,
    /// The giver's term.
    pub term: Term,
    /// Only the giver and the receiver can check it.
    pub mac: Mac,
}

/// What a tag speaks of: a run's versions, in one epoch of one group.
#[derive(Clone, Copy, Debug)]
pub struct Subject([u8; 32]);

impl Subject {
    /// Hashes it once, for all the tags that speak of it.
    pub fn new(group: GroupId, epoch: Epoch, version: &RunVersion) -> Self {
        let mut bytes = Vec::with_capacity(64 + 32 * version.digests.len());
        (group, epoch, version).serialize(&mut bytes).expect("writing to memory cannot fail");
        Self(blake3::keyed_hash(b"stonework 1 subject of a tag....", &bytes).into())
    }
}

/// The keys for tags between this server and one other, one for each direction.
#[derive(Clone)]
pub struct PairKeys {
    giving: Aes128Enc,
    taking: Aes128Enc,
}

impl PairKeys {
    /// Agrees on the keys, with no message.
    pub fn new(own: &NodeKey, peer: &PublicKey) -> Self {
        let shared = own.agree(peer);
        let cipher = |from: &PublicKey, to: &PublicKey| {
            let key = blake3::derive_key("stonework 1 tag key", [shared, from.0, to.0].as_flattened());
            Aes128Enc::new(key[..16].into())
        };
        Self { giving: cipher(&own.public(), peer), taking: cipher(peer, &own.public()) }
    }

    /// The MAC of this server's tag for the peer.
    pub fn give(&self, subject: &Subject, term: Term) -> Mac {
        cbc_mac(&self.giving, subject, term)
    }

    /// Whether the peer gave `tag` for this server.
    pub fn accepts(&self, subject: &Subject, tag: &Tag) -> bool {
        u128::from_le_bytes(cbc_mac(&self.taking, subject, tag.term)).ct_eq(&u128::from_le_bytes(tag.mac)).into()
    }
}

/// CBC-MAC is sound here because every message has exactly three blocks.
fn cbc_mac(cipher: &Aes128Enc, subject: &Subject, term: Term) -> Mac {
    let term = (u128::from(term.start) << 32 | u128::from(term.sweep)).to_le_bytes();
    let mut state = aes::Block::default();
    for block in [&term, &subject.0[..16], &subject.0[16..]] {
        state.iter_mut().zip(block).for_each(|(byte, input)| *byte ^= input);
        cipher.encrypt_block(&mut state);
    }
    state.into()
}
