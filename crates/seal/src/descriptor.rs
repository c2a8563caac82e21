//! What a segment's digest commits to.
//!
//! ```text
//! descriptor ─┬─ shape
//!             ├─ seed ── name, shape, the n lists of leaf hashes     gives the point
//!             ├─ table ─ the fingerprints of the data leaves
//!             └─ tree over parts ─ tree over n columns ─ tree over rows ─ (hash, fingerprint)
//! ```
//!
//! A reader checks a leaf only against the trees. It cannot open the seed or the table, since most of
//! the segment may have been freed. That the trees agree with those two is what the members have
//! checked, and what a certificate vouches for. So nothing may be read under a digest without one.

use arrayvec::ArrayVec;

use crate::field::{SYMBOL_LEN, Symbol};
use crate::hash::{self, Domain, HASH_BYTES, Hash};
use crate::kernel::{Fingerprints, Kernel};
use crate::tree::Known;
use crate::{BLOCK_BYTES, Digest, MAX_PART_ROWS, Shape};

/// The descriptor's fields that are not roots of trees.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Descriptor {
    pub seed: Hash,
    pub table: Hash,
}

impl Descriptor {
    /// 240 bits of hash, and then the shape in the clear. See [`Shape::is_named_by`].
    pub fn digest(&self, shape: Shape, root: Hash) -> Digest {
        let (fields, tag) = ([self.seed, self.table, root], shape.tag());
        let mut digest = Domain::Descriptor.hash(&[fields.as_flattened(), &tag]);
        digest[HASH_BYTES - tag.len()..].copy_from_slice(&tag);
        Digest(digest)
    }

    /// The bottom of the tree over these leaves of one part.
    pub fn pairs_of(&self, leaves: &[u8]) -> Known {
        let hashes = &mut [[0; HASH_BYTES]; MAX_PART_ROWS][..leaves.len() / BLOCK_BYTES];
        hash::hash_leaves(leaves, hashes);
        pairs(hashes, fingerprint_leaves(&self.seed, leaves))
    }
}

/// The fingerprints of at most one part's rows of leaves.
pub(crate) fn fingerprint_leaves(seed: &Hash, leaves: &[u8]) -> Fingerprints {
    let leaves: ArrayVec<_, MAX_PART_ROWS> = leaves.chunks(BLOCK_BYTES).collect();
    Kernel::best().fingerprints(hash::point(seed), &leaves)
}

/// The hash of each pair of a leaf's hash and its fingerprint.
pub(crate) fn pairs(hashes: &[Hash], fingerprints: impl IntoIterator<Item = Symbol>) -> Known {
    let inputs = ArrayVec::<_, MAX_PART_ROWS>::from_iter(hashes.iter().zip(fingerprints).map(pair));
    let mut pairs: Known = hashes.iter().copied().collect();
    Domain::Pair.hash_each(&inputs, &mut pairs);
    pairs
}

/// What is hashed for a leaf at the bottom of its tree.
pub(crate) fn pair((hash, fingerprint): (&Hash, Symbol)) -> [u8; 2 * HASH_BYTES] {
    let mut input = [0; 2 * HASH_BYTES];
    input[..HASH_BYTES].copy_from_slice(hash);
    input[HASH_BYTES..][..SYMBOL_LEN].copy_from_slice(&fingerprint.to_le_bytes());
    input
}
