//! Pins how keys are derived and tweaks are counted. Stored blocks can be read only while this holds.

use stonework_cipher::{Cipher, Grain, Key};

#[test]
fn the_stored_bytes_stay_as_they_are() {
    let key = Key::from_bytes([1; 32]);
    let stored = |grain: Grain| {
        let mut encryptor = Cipher::Xts(key.clone()).encryptor(grain);
        let bytes = encryptor.apply(0x0102_0304_0506, vec![7; 2 * grain.bytes()].into());
        hex::encode(&bytes[bytes.len() - 16..])
    };
    let check_value = hex::encode(borsh::to_vec(&key.check_value()).unwrap());
    assert_eq!(
        [stored(Grain::Block), stored(Grain::Sector), check_value],
        [
            "5a5c73ebcdd798e3a0757dbeaa0cbae6",
            "61b025d497531b6a698b3b4b253df70f",
            "ee4965ff09593d480318fd7f9a314bc3"
        ]
    );
}
