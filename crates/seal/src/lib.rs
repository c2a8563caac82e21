//! The erasure code, the homomorphic fingerprint and the seal: pure functions.
//!
//! What one server holds of one version of a block is a **piece**: the seal, then its fragment, then (only where the
//! writer sealed a junk hash for that position) the block's true hash list.

use borsh::{BorshDeserialize, BorshSerialize};

/// The most servers in a group, under any code offered.
pub const MAX_WIDTH: usize = 20;

/// A server's place in its group, below [`Code::width`]. Positions below [`Code::data`] hold the data itself.
pub type Position = u8;

/// `H(seal)`, which names a block's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SealDigest(pub [u8; 32]);

impl SealDigest {
    /// Names the empty seal of a trimmed or unwritten block, whose pieces have no bytes.
    pub const EMPTY: Self = Self([0; 32]);
}

/// One of the codes offered: 4+2, 8+2, 8+4 or 16+4. Every way to make one, decoding included, checks that.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Code {
    data: u8,
    parity: u8,
}

/// A run of blocks, ready to send.
pub struct Sealed {
    /// One for each block.
    pub digests: Vec<SealDigest>,
    /// One for each position: its pieces of all the blocks, end to end.
    pub pieces: Vec<Vec<u8>>,
}

/// A piece as some server served it: any bytes at all.
#[derive(Clone, Copy, Debug)]
pub struct Offer<'a> {
    /// The position of the server that served it. Several offers may share one.
    pub position: Position,
    /// Unchecked.
    pub piece: &'a [u8],
}

/// One block to recover, and what has been offered for it.
#[derive(Clone, Copy, Debug)]
pub struct Wanted<'a> {
    /// Never [`SealDigest::EMPTY`].
    pub digest: SealDigest,
    /// At most 64.
    pub offers: &'a [Offer<'a>],
}

/// What came of one [`Wanted`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// Offers from m distinct positions passed, and the output holds the result.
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

impl std::str::FromStr for Code {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "4+2" => Ok(Self { data: 4, parity: 2 }),
            "8+2" => Ok(Self { data: 8, parity: 2 }),
            "8+4" => Ok(Self { data: 8, parity: 4 }),
            "16+4" => Ok(Self { data: 16, parity: 4 }),
            _ => Err(format!("unknown code {text}")),
        }
    }
}

#[allow(unused_variables)]
impl Code {
    /// m: the fragments that decode a block, and the servers that decide a read or a commit.
    pub fn data(self) -> usize {
        self.data.into()
    }

    /// f: the servers that may lie.
    pub fn faults(self) -> usize {
        usize::from(self.parity) / 2
    }

    /// n = m + 2f: the servers in a group.
    pub fn width(self) -> usize {
        usize::from(self.data + self.parity)
    }

    /// The bytes in a piece as a writer sends it: a seal and a fragment.
    pub fn piece_len(self, block_len: usize) -> usize {
        32 * self.width() + 16 * self.data() + block_len / self.data()
    }

    /// Encodes and seals `blocks`, which holds a whole number of blocks.
    pub fn seal(self, block_len: usize, blocks: &[u8]) -> Sealed {
        unimplemented!()
    }

    /// A server's check of a run: `pieces` is exactly one consistent piece for each digest.
    pub fn check(
        self,
        block_len: usize,
        position: Position,
        digests: &[SealDigest],
        pieces: &[u8],
    ) -> Result<(), Inconsistent> {
        unimplemented!()
    }

    /// A reader's check and decoding of many blocks: block k goes to the k-th `block_len` bytes of `blocks`.
    pub fn recover(self, block_len: usize, wanted: &[Wanted], blocks: &mut [u8]) -> Vec<Verdict> {
        unimplemented!()
    }

    /// Decodes without hashing if the offers, from m+f or more distinct members that name one version, all lie on one
    /// codeword: m of them came from correct servers. False for anything else, and `block` is then unspecified.
    pub fn decode_unanimous(self, offers: &[Offer], block: &mut [u8]) -> bool {
        unimplemented!()
    }

    /// Recovers each block and makes the piece that `position` should hold, with the true hash list if it needs one.
    /// A piece is empty unless its verdict is `recovered`.
    pub fn rebuild(self, block_len: usize, position: Position, wanted: &[Wanted]) -> Vec<(Verdict, Vec<u8>)> {
        unimplemented!()
    }
}
