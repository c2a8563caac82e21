//! Which volumes are encrypted, and under which keys.
//!
//! Bytes are encrypted under the key of the volume whose entry or segment has them. So a clone writes
//! under its own key, and needs its ancestors' keys to read what it inherits. Its record has all of those,
//! wrapped for the manager, so that a manager which relearns the record has lost no key.

use borsh::{BorshDeserialize, BorshSerialize};
use stonework_cipher::{CheckValue, Cipher, Key, Wrapped};
use stonework_mutant::mutant;

use crate::{Volume, VolumeId};

/// One volume's key, as a record has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WrappedKey {
    /// The volume that writes under the key.
    pub volume: VolumeId,
    /// The key, which only the manager can unwrap.
    pub wrapped: Wrapped,
    /// Lets a client check the key that it is given.
    pub check_value: CheckValue,
}

impl Volume {
    /// Whether what is written to the volume is encrypted. That never changes until it is deleted.
    pub fn is_encrypted(&self) -> bool {
        self.keys.iter().any(|it| it.volume == self.id)
    }

    /// The keys that a client needs, now or under any later record.
    pub fn needed_keys(&self) -> impl Iterator<Item = &WrappedKey> {
        let is_read = |id| id == self.id || self.ancestors().iter().any(|it| it.volume == id);
        self.keys.iter().filter(move |it| is_read(it.volume))
    }
}

/// The ciphers of a volume and of its ancestors. The default is that of plain volumes.
#[derive(Clone, Debug, Default)]
pub struct Keyring(Vec<(VolumeId, Cipher)>);

/// A client lacks a key that the volume's record calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the key of the volume with the id {0} is missing or wrong")]
pub struct WrongKey(pub VolumeId);

impl Keyring {
    /// Only the record says what is encrypted, so a missing key never means plain text.
    pub fn new(volume: &Volume, keys: &[Key]) -> Result<Self, WrongKey> {
        let cipher = |needed: &WrappedKey| {
            let is_right =
                |key: &&Key| key.check_value() == needed.check_value || mutant!(takes_any_key);
            let key = keys.iter().find(is_right).ok_or(WrongKey(needed.volume))?;
            Ok((needed.volume, Cipher::Xts(key.clone())))
        };
        let ciphers: Result<_, _> = volume.needed_keys().map(cipher).collect();
        ciphers.map(Self)
    }

    /// The cipher of one volume's entries and segments.
    pub fn cipher(&self, volume: VolumeId) -> &Cipher {
        let found = self.0.iter().find(|(id, _)| *id == volume);
        found.map_or(&Cipher::Plain, |(_, cipher)| cipher)
    }
}
