//! The protocol's hashes and MACs. The crash-only build has `crash_only.rs` in this file's place.

use aes::Aes128Enc;
use aes::cipher::consts::U16;
use aes::cipher::{BlockBackend, BlockClosure, BlockEncrypt, BlockSizeUser, KeyInit};
use stonework_map::{NodeKey, PublicKey};
use subtle::ConstantTimeEq;

use crate::Start;

pub(crate) const PROTOCOL_NAME: &str = "stonework-data/8";

pub(crate) type Hash = [u8; 32];

/// The authenticator in a tag.
pub type Mac = [u8; 16];

pub(crate) fn hash(domain: &[u8; 32], bytes: &[u8]) -> Hash {
    blake3::keyed_hash(domain, bytes).into()
}

/// A hash as an extent's summary holds it.
pub(crate) fn widen(hash: Hash) -> [u8; 32] {
    hash
}

pub(crate) fn hash_secret(secret: &[u8; 16]) -> [u8; 16] {
    hash(b"stonework 1 lock of a secret....", secret)
        .as_chunks()
        .0[0]
}

pub(crate) fn macs_match(left: Mac, right: Mac) -> bool {
    u128::from_le_bytes(left)
        .ct_eq(&u128::from_le_bytes(right))
        .into()
}

/// The key for one server's tags to one other.
#[derive(Clone)]
pub(crate) struct MacKey(Aes128Enc);

impl MacKey {
    /// The key towards the peer, and the key from it.
    pub fn agree(own: &NodeKey, peer: &PublicKey) -> [Self; 2] {
        let shared = own.agree(peer);
        [
            [shared, own.public().0, peer.0],
            [shared, peer.0, own.public().0],
        ]
        .map(|parts| {
            let key = blake3::derive_key("stonework 1 tag key", parts.as_flattened());
            Self(Aes128Enc::new(key[..16].into()))
        })
    }

    /// CBC-MAC is sound here because every message has exactly three blocks.
    pub fn mac(&self, subject: &Hash, start: Start) -> Mac {
        let number = u64::from(start.epoch.0) << 32 | u64::from(start.incarnation.0);
        let start = (u128::from(start.nonce) << 64 | u128::from(number)).to_le_bytes();
        let halves = subject.as_chunks().0;
        let mut state = Mac::default();
        self.0.encrypt_with_backend(Chain {
            blocks: [&start, &halves[0], &halves[1]],
            state: &mut state,
        });
        state
    }
}

/// All three steps in one call of the cipher, so that the state stays in a register.
struct Chain<'a> {
    blocks: [&'a [u8; 16]; 3],
    state: &'a mut Mac,
}

impl BlockSizeUser for Chain<'_> {
    type BlockSize = U16;
}

impl BlockClosure for Chain<'_> {
    #[inline(always)]
    fn call<B: BlockBackend<BlockSize = U16>>(self, backend: &mut B) {
        let mut state = aes::Block::default();
        for block in self.blocks {
            state = std::array::from_fn::<u8, 16, _>(|index| state[index] ^ block[index]).into();
            backend.proc_block_inplace(&mut state);
        }
        *self.state = state.into();
    }
}
