//! Makes volumes' keys, and unwraps them.
//!
//! The manager stores no volume's key. Each lies wrapped in its volume's record, under a key that follows from
//! the manager's private key. So a manager that has only that, and relearns the records, has every key.

use stonework_map::{Credentials, Key, VolumeId, WrappedKey};

use super::Registry;

impl Registry {
    /// Gives the random bytes from which new keys are drawn. A simulation does without, to be repeatable.
    pub(crate) fn set_entropy(&mut self, entropy: [u8; 32]) {
        self.entropy = entropy;
    }

    /// The key of a new volume, unless that is to be plain. No id is used twice, so no key is.
    pub(crate) fn new_volume_key(&self, volume: VolumeId, is_plain: bool) -> Option<WrappedKey> {
        let material = [&self.key.seed()[..], &self.entropy, &volume.0.to_le_bytes()].concat();
        let key = Key::from_bytes(blake3::derive_key("stonework 1 volume key", &material));
        (!is_plain).then(|| WrappedKey {
            volume,
            wrapped: self.wrapping_key().wrap(&key),
            check_value: key.check_value(),
        })
    }

    /// Adds the keys, for the steward, or for a host that [may have them](crate::key_release).
    pub(crate) fn with_keys(&self, credentials: Credentials) -> Credentials {
        let unwrap = |it: &WrappedKey| self.wrapping_key().unwrap(&it.wrapped);
        Credentials {
            keys: credentials
                .volume
                .needed_keys()
                .filter_map(unwrap)
                .collect(),
            ..credentials
        }
    }

    fn wrapping_key(&self) -> Key {
        Key::from_bytes(blake3::derive_key(
            "stonework 1 wrapping key",
            &self.key.seed(),
        ))
    }
}
