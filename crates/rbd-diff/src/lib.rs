//! The stream in which Ceph's `rbd export-diff` gives the difference between two snapshots.
//!
//! ```text
//! stream = "rbd diff v1\n", the header's records in any order, the changes, 'e'
//!
//! header 'f' the older snapshot: length (4), name
//!        't' the newer snapshot: length (4), name
//!        's' the newer snapshot's size (8)
//! change 'w' offset (8), length (8), that much data
//!        'z' offset (8), length (8)
//! ```
//!
//! Numbers are little-endian. In version 2, each tag but 'e' is followed by the length of the rest of its
//! record (8), so that a reader can skip the tags that it does not know. This crate writes version 1, and
//! reads both. It knows nothing about Stonework.

mod reader;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use reader::{Error, Reader};

const BANNER_1: &[u8; 12] = b"rbd diff v1\n";
const BANNER_2: &[u8; 12] = b"rbd diff v2\n";

const FROM: u8 = b'f';
const TO: u8 = b't';
const SIZE: u8 = b's';
const WRITE: u8 = b'w';
const ZERO: u8 = b'z';

/// The last byte of a stream.
pub const END: u8 = b'e';

/// What a stream says before its changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The snapshot to which the changes apply. Without one, they apply to an empty disk.
    pub from: Option<String>,
    /// The snapshot that they lead to.
    pub to: Option<String>,
    /// The disk's size afterwards.
    pub size_bytes: u64,
}

impl Header {
    /// The start of a stream.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = BANNER_1.to_vec();
        for (tag, name) in [(FROM, &self.from), (TO, &self.to)] {
            if let Some(name) = name {
                bytes.push(tag);
                bytes.extend((name.len() as u32).to_le_bytes());
                bytes.extend(name.as_bytes());
            }
        }
        bytes.push(SIZE);
        bytes.extend(self.size_bytes.to_le_bytes());
        bytes
    }
}

/// What becomes of a range of the disk's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// The range gets the data that follows the record.
    Write(Range<u64>),
    /// The range reads as zeros.
    Zero(Range<u64>),
}

impl Record {
    /// The record, without a write's data.
    pub fn encode(&self) -> Vec<u8> {
        let (tag, bytes) = match self {
            Self::Write(bytes) => (WRITE, bytes),
            Self::Zero(bytes) => (ZERO, bytes),
        };
        let length = bytes.end - bytes.start;
        [
            &[tag][..],
            &bytes.start.to_le_bytes(),
            &length.to_le_bytes(),
        ]
        .concat()
    }
}
