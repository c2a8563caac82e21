//! The streams in which Ceph's `rbd export-diff` gives the difference between two snapshots, and
//! `rbd export --export-format 2` a whole image.
//!
//! ```text
//! stream  = "rbd diff v1\n", the header's records in any order, the changes, 'e', perhaps a trailer
//!
//! header  'f' the older snapshot: length (4), name
//!         't' the newer snapshot: length (4), name
//!         's' the newer snapshot's size (8)
//! change  'w' offset (8), length (8), that much data
//!         'z' offset (8), length (8)
//! trailer = "trailer v1\n", the fields of [`Origin`] (32 each, zeros for none), checksum (32), "\n"
//!
//! image   = "rbd image v2\n", settings, 'E', "rbd image diffs v2\n", count (8), so many streams
//! setting = tag, length (8), that much data
//! ```
//!
//! Numbers are little-endian. In version 2, each tag but 'e' is followed by the length of the rest of its
//! record (8), so that a reader can skip the tags that it does not know. This crate writes version 1, and
//! reads both. It knows nothing about Stonework.
//!
//! The trailer is not Ceph's, whose programs stop reading at the 'e'. Its checksum is the BLAKE3 hash of every
//! byte before it. Its last byte is no 'e', so no damage can make it pass for the data of a stream without one.

mod reader;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use reader::{Error, Reader};

const BANNER_1: &[u8; 12] = b"rbd diff v1\n";
const BANNER_2: &[u8; 12] = b"rbd diff v2\n";
const TRAILER_BANNER: &[u8] = b"trailer v1\n";
const DIFFERENCES_BANNER: &[u8] = b"rbd image diffs v2\n";

/// Begins a whole image.
pub const IMAGE_BANNER: &[u8] = b"rbd image v2\n";

const FROM: u8 = b'f';
const TO: u8 = b't';
const SIZE: u8 = b's';
const WRITE: u8 = b'w';
const ZERO: u8 = b'z';
const PROTECTION: u8 = b'p';
const END_OF_SETTINGS: u8 = b'E';

/// The last record of a stream.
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

/// Which snapshots a stream lies between. Names do not tell that, since any disk may have a `monday`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Origin {
    /// The identity of the older snapshot.
    pub from: Option<[u8; 32]>,
    /// A digest of that snapshot's contents, if the writer knows one.
    pub from_contents: Option<[u8; 32]>,
    /// The identity of the newer snapshot.
    pub to: [u8; 32],
}

/// The checksum of a stream that is being written.
#[derive(Default)]
pub struct Checksum(blake3::Hasher);

impl Checksum {
    /// Covers the stream's next bytes.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// What follows the last change: [`END`], and the trailer.
    pub fn into_end(mut self, origin: &Origin) -> Vec<u8> {
        let (from, contents) = (origin.from, origin.from_contents);
        let fields = [from, contents, Some(origin.to)].map(Option::unwrap_or_default);
        let covered = [&[END], TRAILER_BANNER, fields.as_flattened()].concat();
        self.add(&covered);
        [&covered[..], self.0.finalize().as_bytes(), b"\n"].concat()
    }
}
