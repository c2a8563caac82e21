//! The erasure codes, the homomorphic fingerprint and the seals, as pure functions.
//!
//! A server sees only its own share of a write. A lying writer could therefore hand out shares of
//! different data, and two readers would decode different bytes. Hashes alone do not prevent that,
//! since the writer computes them. Fingerprints commute with the code, so each server can work out
//! what its own share's fingerprint must be. A share whose hash and fingerprint both match is
//! **consistent**, and any consistent shares that suffice to decode give the same bytes.
//!
//! | who | calls |
//! |---|---|
//! | a holder | [`EntrySeal::new`], [`SealedSegment::new`] |
//! | a member | [`EntrySeal::check`], [`Column::check`], [`prove`] |
//! | a closer | [`EntrySeal::check`], [`EntrySeal::decode`] |
//! | a reader | [`Part::check_leaves`], [`Part::decode`] |
//! | a member that lacks a part | [`Part::check_image`], [`Part::recover`] |

mod abridged;
mod code;
mod descriptor;
mod entry;
mod erasure;
mod field;
mod hash;
mod kernel;
#[cfg(any(test, feature = "lies"))]
pub mod lies;
mod part;
mod proof;
mod segment;
mod shape;
mod tree;

use borsh::{BorshDeserialize, BorshSerialize};

pub use abridged::AbridgedProof;
pub use code::{Code, LogCode, UnknownCode};
pub use entry::{EntrySeal, Fragment};
pub use part::{CheckedLeaves, Offer, Part, RecoveredPart, Unusable};
pub use proof::{PartImage, prove};
pub use segment::{CheckedColumn, Column, SealedSegment};
pub use shape::{Leaf, Parts, Rows, Shape};

/// The length of a leaf, and of the guest's block that a data leaf holds.
pub const BLOCK_BYTES: usize = 4096;

/// The most rows in a part, which with the proof fill a server's slot.
pub const MAX_PART_ROWS: usize = 16;

/// The longest proof of a part. The rest of its page is the store's.
pub const MAX_PROOF_BYTES: usize = BLOCK_BYTES - 256;

/// The most blocks in a segment.
pub const MAX_SEGMENT_BLOCKS: usize = 1024;

/// The most servers in a group or a log.
pub const MAX_WIDTH: usize = 20;

/// A server's index in its group or its log.
pub type Position = u8;

/// A collision-resistant hash.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Above every other digest, for use as the end of a range.
    pub const HIGHEST: Self = Self([u8::MAX; 32]);
}

impl std::fmt::Debug for Digest {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:02x}{:02x}{:02x}…", self.0[0], self.0[1], self.0[2])
    }
}

/// Why a share is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inconsistent {
    /// A length or a count is wrong.
    #[error("it is malformed")]
    Malformed,
    /// A hash is not the one that was sealed.
    #[error("its hash does not match the seal")]
    Hash,
    /// A fingerprint is not the code's symbol of the sealed fingerprints.
    #[error("its fingerprint does not match the seal")]
    Fingerprint,
}
