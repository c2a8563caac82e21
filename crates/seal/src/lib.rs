//! The erasure code, the homomorphic fingerprint and the seal, as pure functions.
//!
//! A server sees only its own fragment of a block. A lying writer could therefore hand out
//! fragments of different blocks, and two readers would decode different data from one version.
//! Hashes alone do not prevent that, since the writer computes them. So a **seal** (a fingerprinted
//! cross-checksum, in the papers) has two parts: the hashes of the n fragments, of 32 bytes each,
//! and the fingerprints of the m data fragments, of 16 bytes each. Fingerprints commute with the
//! code, so each server can work out what its own fragment's fingerprint must be. A fragment whose
//! hash and fingerprint both match is **consistent**.
//!
//! The invariant: any m fragments that are consistent with one seal decode to the same block.
//!
//! A writer sends each server a **whole piece**: the seal, and then that server's fragment. The
//! server checks it and cuts it down to a **piece**, which it stores and serves. A piece is the
//! position (one byte), a coded slice of the seal, and the fragment. If the writer sealed an
//! invalid hash for that position, the list of true hashes follows.
//!
//! | who | calls | in |
//! |---|---|---|
//! | a writer | [`Code::seal`] | `sealing.rs` |
//! | a server | [`Code::check`], [`Code::cut`] | `check.rs`, `piece.rs` |
//! | a reader | [`Code::decode_unanimous`], [`Code::recover`] | `decode.rs`, `recover.rs` |
//! | a server that lacks its piece | [`Code::rebuild`] | `recover.rs` |
//!
//! These calls take runs of blocks, so that the hashes fill the vector lanes. [`Layout`] has the
//! same steps for one block at a time.

// The crash-only build takes no fingerprints, but the vector code still contains them.
#![cfg_attr(feature = "crash-only", allow(dead_code))]

mod code;
mod decode;
mod field;
mod kernel;
mod layout;
mod prefetch;
mod scratch;

// The crash-only build, which measures the cost of tolerating liars, replaces these modules with
// checksums.
#[cfg(not(feature = "crash-only"))]
mod check;
#[cfg(not(feature = "crash-only"))]
mod hash;
#[cfg(not(feature = "crash-only"))]
mod piece;
#[cfg(not(feature = "crash-only"))]
mod recover;
#[cfg(not(feature = "crash-only"))]
mod sealing;
#[cfg(not(feature = "crash-only"))]
mod slices;

#[cfg(feature = "crash-only")]
mod crash_only;

use borsh::{BorshDeserialize, BorshSerialize};

pub use code::{Code, UnknownCode};
pub use layout::Layout;
pub use prefetch::prefetch;
pub use stonework_base::VARIANT;
#[cfg(not(feature = "crash-only"))]
pub use {hash::Hash, piece::Piece};

const IS_CRASH_ONLY: bool = cfg!(feature = "crash-only");

const DIGEST_LEN: usize = if IS_CRASH_ONLY { 4 } else { 32 };

/// What comes before the fragment in a piece: a CRC, or the position and a slice.
const PIECE_HEAD_LEN: usize = if IS_CRASH_ONLY { 4 } else { 1 + 64 };

/// The longest block.
pub const MAX_BLOCK_LEN: usize = 64 << 10;

/// The most offers that are considered for one block.
pub const MAX_OFFERS: usize = 64;

const MAX_DATA: usize = 16;
const MAX_PARITY: usize = 4;

/// The most servers in a group, under any code offered.
pub const MAX_WIDTH: usize = 20;

/// A server's index in its group, below [`Code::width`]. Positions below [`Code::data`] hold the
/// data itself, and the others hold parity.
pub type Position = u8;

/// `H(seal)`, which names a block's contents.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct SealDigest(pub [u8; DIGEST_LEN]);

impl SealDigest {
    /// Names the empty seal of a trimmed or unwritten block, whose pieces have no bytes.
    pub const EMPTY: Self = Self([0; DIGEST_LEN]);

    /// Above every other digest, for use as the end of a range.
    pub const HIGHEST: Self = Self([u8::MAX; DIGEST_LEN]);
}

/// A run of blocks, ready to send.
pub struct Sealed {
    /// The seal digest of each block.
    pub digests: Vec<SealDigest>,
    /// For each position, its whole pieces of all the blocks, end to end.
    pub pieces: Vec<Vec<u8>>,
}

/// A piece as some server served it: any bytes at all.
#[derive(Clone, Copy, Debug)]
pub struct Offer<'a> {
    /// The position of the server that served it. Several offers may share one.
    pub position: Position,
    /// The bytes that it served, which are not yet checked.
    pub piece: &'a [u8],
}

/// One block to recover, and what has been offered for it.
#[derive(Clone, Copy, Debug)]
pub struct Wanted<'a> {
    /// Names the contents that are wanted. It is never [`SealDigest::EMPTY`].
    pub digest: SealDigest,
    /// The offers. Any after the first [`MAX_OFFERS`] are ignored.
    pub offers: &'a [Offer<'a>],
}

/// What came of one [`Wanted`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Whether offers from m distinct positions passed their checks, so that the output holds the
    /// block.
    pub recovered: bool,
    /// Bit k is set if offer k was examined and no correct server could have served it.
    pub false_offers: u64,
}

/// Why a server refuses a writer's pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inconsistent {
    /// The pieces have the wrong length.
    #[error("the pieces have the wrong length")]
    Length,
    /// A seal is not the one that its digest names.
    #[error("a seal does not match its digest")]
    Digest,
    /// A fragment's hash is not the seal's.
    #[error("a fragment's hash does not match the seal")]
    Hash,
    /// A fragment's fingerprint is not the code's symbol of the seal's fingerprints.
    #[error("a fragment's fingerprint does not match the seal")]
    Fingerprint,
}
