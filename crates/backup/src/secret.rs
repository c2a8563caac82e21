//! The one secret of a bucket's back-ups, and all that is derived from it.
//!
//! ```text
//! object = AES-256-GCM ciphertext, tag (16), random nonce (12)
//! ```

use std::str::FromStr;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

/// What sealing adds to an object's length.
pub(crate) const SEAL_BYTES: usize = 16 + NONCE_LEN;

/// It has no `Debug`, so that it cannot be logged.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Draws a new one.
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// What its file holds.
    pub fn to_text(&self) -> String {
        hex::encode(self.0) + "\n"
    }

    /// A name that tells nothing of `text` to those who lack the secret.
    pub(crate) fn hide(&self, text: &str) -> String {
        hex::encode(&self.derive("stonework back-up name 1", text)[..16])
    }

    /// Encrypts and authenticates the object of this name.
    pub fn seal(&self, name: &str, mut data: Vec<u8>) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        self.key_of(name)
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut data)
            .expect("no object has gigabytes");
        data.extend(nonce);
        data
    }

    /// `None` unless the object was sealed under this name.
    pub fn open(&self, name: &str, mut object: Vec<u8>) -> Option<Vec<u8>> {
        let (sealed, nonce) = object.split_last_chunk_mut::<NONCE_LEN>()?;
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let data = self.key_of(name).open_in_place(nonce, Aad::empty(), sealed);
        let length = data.ok()?.len();
        object.truncate(length);
        Some(object)
    }

    fn key_of(&self, name: &str) -> LessSafeKey {
        let key = self.derive("stonework back-up object 1", name);
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("it has 32 bytes"))
    }

    fn derive(&self, purpose: &str, text: &str) -> [u8; 32] {
        blake3::keyed_hash(&blake3::derive_key(purpose, &self.0), text.as_bytes()).into()
    }
}

/// A secret may have been typed from paper, so spaces, dashes and capitals do not matter.
impl FromStr for Secret {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.replace(
            |it: char| it.is_whitespace() || "-\u{feff}".contains(it),
            "",
        );
        let mut bytes = [0; 32];
        hex::decode_to_slice(digits, &mut bytes)
            .map_err(|_| "a secret has 64 hexadecimal digits")?;
        Ok(Self(bytes))
    }
}
