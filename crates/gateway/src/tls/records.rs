//! TLS 1.3 after its handshake: records, changes of key and alerts (RFC 8446, sections 4.6.3, 5 and 7).
//!
//! **Invariant.** No nonce is used twice under one key. Each direction counts its records, also across
//! processes, and the sender changes its key well before AES-GCM's limit. Nothing is taken after a bad record.
//!
//! The fuzz target `tls` compares this module with rustls.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{self, Prk};
use borsh::{BorshDeserialize, BorshSerialize};
use rustls::ConnectionTrafficSecrets;

const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 16 << 10;
const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;
/// One write encrypts at most so much.
const MAX_WRITE_BYTES: usize = 4 * MAX_CONTENT_BYTES;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

const RECORDS_PER_KEY: u64 = if cfg!(test) { 3 } else { 1 << 23 };
/// A session that has changed its keys more often than this before its first move is ended.
const MAX_SEARCHED_KEYS: usize = 1 << 14;

/// The length of the record at the start of `bytes`, with its header, if all of it is there.
pub(super) fn record_length(bytes: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = bytes.first_chunk()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
        .filter(|&it| it <= bytes.len())
}

fn invalid(reason: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Cipher {
    Aes128Gcm,
    Aes256Gcm,
    ChaCha20Poly1305,
}

impl Cipher {
    fn algorithms(self) -> (&'static aead::Algorithm, hkdf::Algorithm) {
        match self {
            Self::Aes128Gcm => (&aead::AES_128_GCM, hkdf::HKDF_SHA256),
            Self::Aes256Gcm => (&aead::AES_256_GCM, hkdf::HKDF_SHA384),
            Self::ChaCha20Poly1305 => (&aead::CHACHA20_POLY1305, hkdf::HKDF_SHA256),
        }
    }
}

struct Length(usize);

impl hkdf::KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

/// The traffic secret of one direction, and how many records its key has had.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Secret {
    cipher: Cipher,
    bytes: Vec<u8>,
    sequence: u64,
}

impl Secret {
    /// The secret of the key that rustls has now, among those that follow from the first.
    pub(super) fn find(
        bytes: Vec<u8>,
        (sequence, key): (u64, ConnectionTrafficSecrets),
    ) -> io::Result<Self> {
        let (cipher, iv) = match key {
            ConnectionTrafficSecrets::Aes128Gcm { iv, .. } => (Cipher::Aes128Gcm, iv),
            ConnectionTrafficSecrets::Aes256Gcm { iv, .. } => (Cipher::Aes256Gcm, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { iv, .. } => (Cipher::ChaCha20Poly1305, iv),
            _ => return Err(invalid("its TLS cipher is unknown")),
        };
        let mut secret = Self {
            cipher,
            bytes,
            sequence,
        };
        for _ in 0..MAX_SEARCHED_KEYS {
            if secret.expand(b"iv", NONCE_LEN)? == iv.as_ref() {
                return Ok(Self { sequence, ..secret });
            }
            secret = secret.next()?;
        }
        Err(invalid("it has changed its TLS keys too often"))
    }

    fn next(&self) -> io::Result<Self> {
        Ok(Self {
            cipher: self.cipher,
            bytes: self.expand(b"traffic upd", self.bytes.len())?,
            sequence: 0,
        })
    }

    /// HKDF-Expand-Label, with an empty context.
    fn expand(&self, label: &[u8], length: usize) -> io::Result<Vec<u8>> {
        let head = [0, length as u8, 6 + label.len() as u8];
        let (info, mut output) = ([&head[..], b"tls13 ", label, &[0]], vec![0; length]);
        let key = Prk::new_less_safe(self.cipher.algorithms().1, &self.bytes);
        let filled = key
            .expand(&info, Length(length))
            .and_then(|it| it.fill(&mut output));
        filled.map_err(|_| invalid("a TLS key cannot be derived"))?;
        Ok(output)
    }
}

struct Direction {
    secret: Secret,
    key: LessSafeKey,
    iv: Vec<u8>,
}

impl Direction {
    fn new(secret: Secret) -> io::Result<Self> {
        let algorithm = secret.cipher.algorithms().0;
        let key = UnboundKey::new(algorithm, &secret.expand(b"key", algorithm.key_len())?);
        Ok(Self {
            key: LessSafeKey::new(key.map_err(|_| invalid("a TLS key cannot be used"))?),
            iv: secret.expand(b"iv", NONCE_LEN)?,
            secret,
        })
    }

    fn change_key(&mut self) -> io::Result<()> {
        Self::new(self.secret.next()?).map(|next| *self = next)
    }

    fn next_nonce(&mut self) -> Nonce {
        let count = u128::from(self.secret.sequence).to_be_bytes();
        self.secret.sequence += 1;
        Nonce::assume_unique_for_key(std::array::from_fn(|it| self.iv[it] ^ count[4 + it]))
    }
}

/// A session between two processes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SuspendedTls {
    pub(super) sending: Secret,
    pub(super) receiving: Secret,
    pub(super) partial_record: Vec<u8>,
    pub(super) plaintext: Vec<u8>,
    pub(super) input: Input,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Input {
    Open,
    /// The client has said that it sends no more.
    Closed,
    /// The stream has ended without that.
    Cut,
    /// A record was bad. If later ones counted, anybody on the path could leave a gap in the stream.
    Failed,
}

pub struct Records {
    sending: Direction,
    receiving: Direction,
    partial_record: Vec<u8>,
    plaintext: VecDeque<u8>,
    input: Input,
    unsent: Vec<u8>,
    /// The client has asked for a change of the sending key.
    owes_key: bool,
}

impl Records {
    pub(super) fn resume(suspended: SuspendedTls) -> io::Result<Self> {
        Ok(Self {
            sending: Direction::new(suspended.sending)?,
            receiving: Direction::new(suspended.receiving)?,
            partial_record: suspended.partial_record,
            plaintext: suspended.plaintext.into(),
            input: suspended.input,
            unsent: Vec::new(),
            owes_key: false,
        })
    }

    pub(super) fn suspend(self, plaintext: Vec<u8>) -> SuspendedTls {
        assert!(self.unsent.is_empty() && self.plaintext.is_empty());
        SuspendedTls {
            sending: self.sending.secret,
            receiving: self.receiving.secret,
            partial_record: self.partial_record,
            plaintext,
            input: self.input,
        }
    }

    pub(super) fn has_plaintext(&self) -> bool {
        !self.plaintext.is_empty() || self.input != Input::Open
    }

    pub(super) fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.input {
            Input::Open if self.plaintext.is_empty() => Err(io::ErrorKind::WouldBlock.into()),
            Input::Cut if self.plaintext.is_empty() => Err(io::ErrorKind::UnexpectedEof.into()),
            Input::Failed if self.plaintext.is_empty() => Err(invalid("a TLS record was bad")),
            _ => self.plaintext.read(buffer),
        }
    }

    pub(super) fn receive(&mut self, socket: &mut impl Read) -> io::Result<()> {
        if self.input != Input::Open {
            return Ok(());
        }
        let mut bytes = std::mem::take(&mut self.partial_record);
        let earlier = bytes.len();
        bytes.resize(MAX_RECORD_BYTES.max(earlier + 1), 0);
        let count = socket.read(&mut bytes[earlier..]);
        bytes.truncate(earlier + count.as_ref().unwrap_or(&0));

        let decrypted = self.decrypt_all(bytes);
        decrypted.inspect_err(|_| self.input = Input::Failed)?;
        if count? == 0 && self.input == Input::Open {
            self.input = Input::Cut;
        }
        Ok(())
    }

    fn decrypt_all(&mut self, mut bytes: Vec<u8>) -> io::Result<()> {
        let mut start = 0;
        while self.input == Input::Open
            && let Some(length) = record_length(&bytes[start..])
        {
            self.decrypt(&mut bytes[start..][..length])?;
            start += length;
        }
        bytes.drain(..start);
        self.partial_record = bytes;
        match self.partial_record.len() < MAX_RECORD_BYTES {
            true => Ok(()),
            false => Err(invalid("a TLS record is too long")),
        }
    }

    fn decrypt(&mut self, record: &mut [u8]) -> io::Result<()> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.receiving.next_nonce();
        let text = self
            .receiving
            .key
            .open_in_place(nonce, Aad::from(&*header), body);
        let text = text.map_err(|_| invalid("a TLS record cannot be decrypted"))?;
        if header[0] != APPLICATION_DATA || text.len() > MAX_CONTENT_BYTES + 1 {
            return Err(invalid("a TLS record is malformed"));
        }

        // The content is followed by its true type, and then by any number of zeros.
        let length = text.iter().rposition(|&it| it != 0);
        match length.map(|it| (text[it], &text[..it])) {
            Some((APPLICATION_DATA, content)) => self.plaintext.extend(content),
            Some((HANDSHAKE, &[24, 0, 0, 1, is_asked @ (0 | 1)])) => {
                self.owes_key |= is_asked == 1;
                self.receiving.change_key()?;
            }
            Some((ALERT, &[1 | 2, 0])) => self.input = Input::Closed,
            Some((ALERT, _)) => return Err(invalid("it has sent a TLS alert")),
            _ => return Err(invalid("it has sent an unexpected TLS message")),
        }
        Ok(())
    }

    pub(super) fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut content = Vec::new();
        for slice in slices {
            content.extend_from_slice(&slice[..slice.len().min(MAX_WRITE_BYTES - content.len())]);
        }
        if std::mem::take(&mut self.owes_key) || self.sending.secret.sequence >= RECORDS_PER_KEY {
            self.encrypt(HANDSHAKE, &KEY_UPDATE)?;
            self.sending.change_key()?;
        }
        (content.chunks(MAX_CONTENT_BYTES))
            .try_for_each(|it| self.encrypt(APPLICATION_DATA, it))?;
        Ok(content.len())
    }

    fn encrypt(&mut self, kind: u8, content: &[u8]) -> io::Result<()> {
        let body_bytes = content.len() + 1 + self.sending.key.algorithm().tag_len();
        let [high, low] = (body_bytes as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        let mut body = [content, &[kind]].concat();
        let nonce = self.sending.next_nonce();
        let sealed =
            (self.sending.key).seal_in_place_append_tag(nonce, Aad::from(header), &mut body);
        sealed.map_err(|_| io::Error::other("a TLS record cannot be encrypted"))?;
        self.unsent.extend(header);
        self.unsent.extend(body);
        Ok(())
    }

    pub(super) fn send(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while !self.unsent.is_empty() {
            let count = socket.write(&self.unsent)?;
            self.unsent.drain(..count);
        }
        // An idle connection keeps no large buffer.
        self.unsent.shrink_to(0);
        Ok(())
    }

    pub(super) fn send_close_notify(&mut self) {
        // The connection ends either way.
        let _ = self.encrypt(ALERT, &CLOSE_NOTIFY);
    }
}
