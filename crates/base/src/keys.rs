//! A node's one key, which serves for TLS, for signatures and to agree on tag keys.

use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{SigningKey, VerifyingKey};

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
            let key = UnparsedPublicKey::new(&ED25519, self.0);
            !has_small_order(self.0)
                && !has_small_order(signature.as_chunks().0[0])
                && key.verify(message, signature).is_ok()
        };
        memoize(
            &[b"check", &self.0, signature, message],
            || [check().into()],
        ) == [1]
    }
}

/// Anybody can sign for a key of small order. Nodes of every release must also agree on each signature, and
/// all refuse one whose commitment has small order.
fn has_small_order(mut point: [u8; 32]) -> bool {
    point[31] &= 0x7f;
    SMALL_ORDER_ORDINATES.contains(&point)
}

/// The five values of y that the eight points of small order have, and the second encodings of 0 and 1.
static SMALL_ORDER_ORDINATES: LazyLock<[[u8; 32]; 7]> = LazyLock::new(|| {
    [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ]
    .map(|text| hex::FromHex::from_hex(text).expect("it is hex"))
});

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
    /// The same key in aws-lc, whose signatures are the same bytes and take less time.
    signer: Arc<OnceLock<Ed25519KeyPair>>,
    former: Vec<PublicKey>,
}

impl NodeKey {
    /// Makes the key that 32 random bytes stand for.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            secret: SigningKey::from_bytes(&seed),
            signer: Arc::default(),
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
            let make = || Ed25519KeyPair::from_seed_unchecked(&self.seed()).expect("any seed is a key");
            let signature = self.signer.get_or_init(make).sign(message);
            *signature.as_ref().as_array().expect("a signature has 64 bytes")
        })
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "NodeKey({:?})", self.public())
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use ed25519_dalek::{Signature, Signer};

    use super::*;

    /// How release 0.2 judges a signature.
    fn is_strictly_valid(key: [u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        let verify = |it: VerifyingKey| it.verify_strict(message, &Signature::from_bytes(signature));
        VerifyingKey::from_bytes(&key).and_then(verify).is_ok()
    }

    #[test]
    fn both_libraries_make_and_take_the_same_signatures() {
        for seed in 0..=255 {
            let (key, message) = (NodeKey::from_seed([seed; 32]), vec![seed; seed.into()]);
            let mut signature = key.sign(&message);
            assert_eq!(signature, key.secret.sign(&message).to_bytes());
            assert!(key.public().signed(&message, &signature));

            signature[usize::from(seed) % 64] ^= 1 << (seed / 32);
            assert!(!is_strictly_valid(key.public().0, &message, &signature));
            assert!(!key.public().signed(&message, &signature));
        }
    }

    /// With the neutral point as its commitment, and a scalar of 0, a signature meets the plain equation for at
    /// least an eighth of all messages.
    #[test]
    fn nobody_signs_for_a_key_of_small_order() {
        let mut signature = [0; 64];
        signature[0] = 1;
        for (mut key, sign) in SMALL_ORDER_ORDINATES.iter().flat_map(|&it| [(it, 0), (it, 0x80)]) {
            key[31] |= sign;
            assert!(VerifyingKey::from_bytes(&key).unwrap().is_weak());
            assert!((0..64).all(|message| !PublicKey(key).signed(&[message], &signature)));
        }
    }

    /// Its owner can make such a signature, with a nonce of 0.
    #[test]
    fn a_signature_with_the_neutral_point_as_its_commitment_is_refused() {
        let key = NodeKey::from_seed([1; 32]);
        let mut signature = [0; 64];
        signature[0] = 1;
        let hashed = [&signature[..32], &key.public().0, b"x"].concat();
        let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA512, &hashed);
        let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().as_array().unwrap());
        signature[32..].copy_from_slice((challenge * key.secret.to_scalar()).as_bytes());

        let lenient = UnparsedPublicKey::new(&ED25519, key.public().0);
        assert!(lenient.verify(b"x", &signature).is_ok());
        assert!(!is_strictly_valid(key.public().0, b"x", &signature));
        assert!(!key.public().signed(b"x", &signature));
    }
}
