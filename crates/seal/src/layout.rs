//! The parts of a piece, and the steps of sealing one at a time.

use crate::{
    Code, MAX_BLOCK_LEN, Position, SealDigest,
    field::{self, SYMBOL_LEN, Symbol},
    hash::{self, HASH_LEN, Hash},
    kernel::{Kernel, Term},
};

/// A code and a block length that suits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    code: Code,
    block_len: usize,
    fragment_len: usize,
}

/// A piece of a possible length, in its parts. Their contents are unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    /// The n hashes and the m fingerprints.
    pub seal: &'a [u8],
    /// This position's share of the block.
    pub fragment: &'a [u8],
    /// The hashes of the block's n fragments, kept by a server whose own hash in the seal is junk.
    pub true_hashes: Option<&'a [u8]>,
}

impl Layout {
    /// None unless the block is at most [`MAX_BLOCK_LEN`] and its fragments are one or more whole 16-byte symbols.
    pub fn new(code: Code, block_len: usize) -> Option<Self> {
        let suits = (1..=MAX_BLOCK_LEN).contains(&block_len) && block_len.is_multiple_of(SYMBOL_LEN * code.data());
        suits.then(|| Self { code, block_len, fragment_len: block_len / code.data() })
    }

    /// The code.
    pub fn code(self) -> Code {
        self.code
    }

    /// The bytes in a block.
    pub fn block_len(self) -> usize {
        self.block_len
    }

    /// The bytes in a fragment.
    pub fn fragment_len(self) -> usize {
        self.fragment_len
    }

    /// The bytes in a seal and a fragment.
    pub fn piece_len(self) -> usize {
        self.code.seal_len() + self.fragment_len
    }

    /// None if no piece has this length.
    pub fn split(self, piece: &[u8]) -> Option<Piece<'_>> {
        let (seal, rest) = piece.split_at_checked(self.code.seal_len())?;
        let (fragment, rest) = rest.split_at_checked(self.fragment_len)?;
        let true_hashes = match rest.len() {
            0 => None,
            len if len == self.code.hash_list_len() => Some(rest),
            _ => return None,
        };
        Some(Piece { seal, fragment, true_hashes })
    }

    /// The n fragments of one block. Panics if `block` has another length.
    pub fn encode(self, block: &[u8]) -> Vec<Vec<u8>> {
        assert_eq!(block.len(), self.block_len);
        let mut fragments = vec![vec![0; self.fragment_len]; self.code.width()];
        for (position, fragment) in fragments.iter_mut().enumerate() {
            self.encode_one(block, position, fragment);
        }
        fragments
    }

    /// The hash of each fragment. Panics if one has another length.
    pub fn hashes(self, fragments: &[impl AsRef<[u8]>]) -> Vec<Hash> {
        assert!(fragments.iter().all(|fragment| fragment.as_ref().len() == self.fragment_len));
        let mut hashes = Vec::with_capacity(fragments.len());
        self.hash_fragments(fragments.iter().map(AsRef::as_ref), |hash| hashes.push(hash));
        hashes
    }

    /// The n `hashes`, then the fingerprints of `block`'s data fragments at the point that they give.
    /// Panics if either has another length.
    pub fn seal(self, hashes: &[Hash], block: &[u8]) -> Vec<u8> {
        assert_eq!((hashes.len(), block.len()), (self.code.width(), self.block_len));
        let mut seal = hashes.as_flattened().to_vec();
        let point = hash::point(&self.hash_lists([seal.as_slice()].into_iter())[0]);
        seal.extend(block.chunks(self.fragment_len).flat_map(|data| field::polyval(point, data).to_le_bytes()));
        seal
    }

    /// `H(seal)`. Panics if `seal` has another length.
    pub fn digest(self, seal: &[u8]) -> SealDigest {
        assert_eq!(seal.len(), self.code.seal_len());
        self.hash_seals(&[seal])[0].digest
    }

    /// Writes the fragment that `position` holds of `block`.
    pub(crate) fn encode_one(self, block: &[u8], position: usize, fragment: &mut [u8]) {
        let Some(row) = position.checked_sub(self.code.data()) else {
            return fragment.copy_from_slice(self.data_fragment(block, position));
        };
        let terms: arrayvec::ArrayVec<_, { crate::MAX_DATA }> = (0..self.code.data())
            .map(|column| Term { bytes: self.data_fragment(block, column), exponent: field::exponent(row, column) })
            .collect();
        Kernel::best().combine(&terms, fragment);
    }

    pub(crate) fn data_fragment(self, block: &[u8], column: usize) -> &[u8] {
        &block[column * self.fragment_len..][..self.fragment_len]
    }

    /// The code's symbol at `position` of the seal's m fingerprints.
    pub(crate) fn sealed_fingerprint(self, seal: &[u8], position: Position) -> Symbol {
        let mut fingerprints = field::symbols(&seal[self.code.hash_list_len()..]);
        let Some(row) = usize::from(position).checked_sub(self.code.data()) else {
            return fingerprints.nth(position.into()).expect("a seal has a fingerprint for each data position");
        };
        let terms =
            fingerprints.enumerate().map(|(column, each)| field::shift_down(each, field::exponent(row, column)));
        terms.fold(0, |sum, term| sum ^ term)
    }
}

/// The hash at `position` of a seal or of a true hash list.
pub(crate) fn hash_at(list: &[u8], position: Position) -> &Hash {
    &list.as_chunks::<HASH_LEN>().0[usize::from(position)]
}
