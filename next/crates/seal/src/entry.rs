//! The seal of a log entry.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Digest, Inconsistent, LogCode, Position};

/// The payload's length, the hashes of the t fragments, and the fingerprints of the first k.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntrySeal {
    payload_bytes: u32,
    hashes: Vec<Digest>,
    fingerprints: Vec<u128>,
}

/// A fragment whose hash and fingerprint both match a seal. Only [`EntrySeal::check`] makes one.
#[derive(Clone, Debug)]
pub struct Fragment {}

#[allow(unused_variables)]
impl EntrySeal {
    /// Codes `payload`, laid end to end, into the t fragments.
    pub fn new(code: LogCode, payload: &[&[u8]]) -> (Self, Vec<Bytes>) {
        unimplemented!()
    }

    /// The length of each fragment of a payload of this length.
    pub fn fragment_bytes(code: LogCode, payload_bytes: usize) -> usize {
        unimplemented!()
    }

    /// Names the entry that has this seal and this header.
    pub fn digest(&self, header: &[u8]) -> Digest {
        unimplemented!()
    }

    /// Checks one fragment. The seal and the fragment may be any bytes at all.
    pub fn check(
        &self,
        code: LogCode,
        position: Position,
        fragment: Bytes,
    ) -> Result<Fragment, Inconsistent> {
        unimplemented!()
    }

    /// The payload, or `None` unless k positions are among these fragments of this seal.
    pub fn decode(&self, code: LogCode, fragments: &[Fragment]) -> Option<Bytes> {
        unimplemented!()
    }
}
