//! TLS records of any kind under a client's true key, for the targets of the two record layers.

use rustls::crypto::cipher::{MessageEncrypter, OutboundPlainMessage};
use rustls::{ClientConnection, ConnectionTrafficSecrets, ProtocolVersion};

use crate::script::Script;

pub(crate) const MAX_CONTENT_BYTES: usize = 16 << 10;

pub(crate) fn content(script: &mut Script, limit: usize) -> Vec<u8> {
    let first = script.byte();
    let bytes = (0..script.below(limit)).map(|it| first.wrapping_add(it as u8));
    bytes.collect()
}

/// A client that has taken its keys from rustls.
pub(crate) struct Forger {
    encrypter: Box<dyn MessageEncrypter>,
    sequence: u64,
}

impl Forger {
    pub(crate) fn new(client: ClientConnection) -> Self {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let suite = client.negotiated_cipher_suite().unwrap().tls13().unwrap();
        let (sequence, secrets) = client.dangerous_extract_secrets().unwrap().tx;
        let (Aes128Gcm { key, iv } | Aes256Gcm { key, iv } | Chacha20Poly1305 { key, iv }) =
            secrets
        else {
            panic!("a new cipher");
        };
        let mut forger = Self {
            encrypter: suite.aead_alg.encrypter(key, iv),
            sequence: 0,
        };
        // An encrypter must see every number from zero on.
        (0..sequence).for_each(|_| drop(forger.encrypt(&[0])));
        forger
    }

    /// rustls puts a record's type last, so it is given the text's last byte for that.
    pub(crate) fn encrypt(&mut self, text: &[u8]) -> Vec<u8> {
        let (&last, rest) = text.split_last().unwrap();
        let message = OutboundPlainMessage {
            typ: last.into(),
            version: ProtocolVersion::TLSv1_2,
            payload: rest.into(),
        };
        self.sequence += 1;
        let encrypted = self.encrypter.encrypt(message, self.sequence - 1);
        encrypted.unwrap().encode()
    }
}

/// Alters a record on its way, and tells whether it has changed.
///
/// Each play has keys of its own, so a byte of ciphertext that is set to some value may have had that value in one
/// play and not in the other. Therefore the script patches a stand-in, and the same bits are flipped in the record.
pub(crate) fn damage(script: &mut Script, record: &mut [u8]) -> bool {
    let mut stand_in = vec![0x5a; record.len()];
    stand_in[..5].copy_from_slice(&record[..5]);
    let mut patched = stand_in.clone();
    script.patch(&mut patched);
    // A false length shows at a moment that depends on the buffers' sizes, so that stays true.
    patched[3..5].copy_from_slice(&stand_in[3..5]);

    for (byte, (old, new)) in record.iter_mut().zip(stand_in.iter().zip(&patched)) {
        *byte ^= old ^ new;
    }
    patched != stand_in
}
