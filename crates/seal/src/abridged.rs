//! Stored proofs without what can be worked out again, for a cache.
//!
//! A stored proof ends with the upper nodes of its tree over the rows. They are a third of it, and follow from the
//! nodes at the bottom.

use bytes::Bytes;

use crate::MAX_PART_ROWS;
use crate::hash::{Domain, HASH_BYTES};
use crate::tree::{self, Tree};

/// The start of a stored proof, from which just that proof follows.
pub struct AbridgedProof(Box<[u8]>);

impl AbridgedProof {
    /// It is `None` if these bytes, which may be any at all, do not end with their tree.
    pub fn new(proof: &[u8]) -> Option<Self> {
        let rows = Some((*proof.first()?).into()).filter(|it| (1..=MAX_PART_ROWS).contains(it))?;
        let bottom = (proof.len()).checked_sub(tree::node_count(rows) * HASH_BYTES)?;
        let abridged = Self(proof[..bottom + rows * HASH_BYTES].into());
        (abridged.restore() == proof).then_some(abridged)
    }

    /// Its length.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// The whole proof.
    pub fn restore(&self) -> Bytes {
        let rows = usize::from(self.0[0]);
        let (head, bottom) = self.0.split_at(self.0.len() - rows * HASH_BYTES);
        let tree = Tree::new(Domain::RowNode, bottom.as_chunks().0);
        [head, tree.nodes().as_flattened()].concat().into()
    }
}
