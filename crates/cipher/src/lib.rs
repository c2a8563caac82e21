//! The encryption of guests' blocks, and the wrapping of keys.
//!
//! Blocks are encrypted with AES-256-XTS, and a block's address in its volume is the tweak. That choice
//! lets the rest of the system stay as it is:
//!
//! - There is no nonce, so no rollback, retry or restore can repeat one.
//! - Nothing grows, and the seals already give integrity.
//! - Any bytes decrypt to something, and to the same for every reader. So a lying client cannot make
//!   readers disagree.
//! - A block that moves to another segment keeps its ciphertext, so the cleaner needs no cipher.
//!
//! This crate has no state and does no I/O, so any thread may call it.

mod key;
mod xts;

use bytes::Bytes;

pub use key::{CheckValue, Key, Wrapped};
use xts::{Direction, Xts};

/// What is encrypted as one, and what addresses count. Each size has an XTS key of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    /// 4 KiB, in segments and in a holder's entries. It takes half the time of eight sectors.
    Block,
    /// 512 bytes, in a shared log's entries.
    Sector,
}

impl Grain {
    /// The size.
    pub const fn bytes(self) -> usize {
        match self {
            Self::Block => 4096,
            Self::Sector => 512,
        }
    }
}

/// How one volume's data is stored.
#[derive(Clone, Debug, Default)]
pub enum Cipher {
    /// As the guest wrote it.
    #[default]
    Plain,
    /// Encrypted under this key.
    Xts(Key),
}

impl Cipher {
    /// Prepares to encrypt any number of runs.
    pub fn encryptor(&self, grain: Grain) -> Pass {
        self.pass(grain, Direction::Encrypt)
    }

    /// Prepares to decrypt any number of runs.
    pub fn decryptor(&self, grain: Grain) -> Pass {
        self.pass(grain, Direction::Decrypt)
    }

    fn pass(&self, grain: Grain, direction: Direction) -> Pass {
        Pass(match self {
            Self::Plain => None,
            Self::Xts(key) => Some(Xts::new(&key.for_xts(grain), grain.bytes(), direction)),
        })
    }
}

/// A cipher with its key expanded for one direction.
pub struct Pass(Option<Xts>);

impl Pass {
    /// Encrypts or decrypts a run of whole grains, of which the first has this address.
    pub fn apply(&mut self, address: u64, run: Bytes) -> Bytes {
        match &mut self.0 {
            None => run,
            Some(xts) => xts.apply(address, &run).into(),
        }
    }

    /// The same, onto the end of `output`.
    pub fn append(&mut self, address: u64, run: &[u8], output: &mut Vec<u8>) {
        match &mut self.0 {
            None => output.extend_from_slice(run),
            Some(xts) => xts.append(address, run, output),
        }
    }
}
