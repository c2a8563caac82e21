//! A secret key, and the two forms of it that anybody may see.

use std::fmt;

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::Grain;

/// A secret of 256 bits, which no `Debug` shows.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Key([u8; 32]);

/// Tells whether a key is the right one, and nothing else about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckValue([u8; 16]);

/// A key that is encrypted under another with AES-KW, which needs no nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wrapped([u8; 40]);

impl Key {
    /// The bytes must be unpredictable.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The key's check value.
    pub fn check_value(&self) -> CheckValue {
        CheckValue(self.derive("stonework 1 check value"))
    }

    /// Wraps another key under this one.
    pub fn wrap(&self, key: &Self) -> Wrapped {
        let mut wrapped = [0; 40];
        (self.kek().wrap(&key.0, &mut wrapped)).expect("the lengths are AES-KW's");
        Wrapped(wrapped)
    }

    /// Gives `None` unless this key has wrapped that one.
    pub fn unwrap(&self, wrapped: &Wrapped) -> Option<Self> {
        let mut key = [0; 32];
        self.kek().unwrap(&wrapped.0, &mut key).ok()?;
        Some(Self(key))
    }

    pub(crate) fn for_xts(&self, grain: Grain) -> [u8; 64] {
        self.derive(match grain {
            Grain::Block => "stonework 1 blocks",
            Grain::Sector => "stonework 1 sectors",
        })
    }

    fn derive<const N: usize>(&self, purpose: &str) -> [u8; N] {
        let mut bytes = [0; N];
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes());
        hasher.finalize_xof().fill(&mut bytes);
        bytes
    }

    fn kek(&self) -> AesKek {
        AesKek::new(&AES_256, &self.0).expect("the key has 256 bits")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Key(secret)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(digits: &str) -> Key {
        Key(hex::FromHex::from_hex(digits).unwrap())
    }

    #[test]
    fn wrapping_gives_the_answer_of_rfc_3394_section_4_6() {
        let outer = key("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
        let inner = key("00112233445566778899aabbccddeeff000102030405060708090a0b0c0d0e0f");
        let wrapped = outer.wrap(&inner);
        assert_eq!(
            hex::encode(wrapped.0),
            "28c9f404c4b810f4cbccb35cfb87f8263f5786e2d80ed326cbc7f0e71a99f43bfb988b9b7a02dd21"
        );
        assert_eq!(outer.unwrap(&wrapped), Some(inner));
    }

    #[test]
    fn only_the_wrapping_key_unwraps_and_only_what_is_intact() {
        let (outer, inner) = (Key([1; 32]), Key([2; 32]));
        let wrapped = outer.wrap(&inner);
        assert_eq!(inner.unwrap(&wrapped), None);
        for byte in 0..wrapped.0.len() {
            let mut damaged = wrapped;
            damaged.0[byte] ^= 1;
            assert_eq!(outer.unwrap(&damaged), None);
        }
    }

    #[test]
    fn debug_shows_nothing_of_a_key() {
        let show = |byte| format!("{:#?}", crate::Cipher::Xts(Key([byte; 32])));
        assert_eq!(show(1), show(2));
    }
}
