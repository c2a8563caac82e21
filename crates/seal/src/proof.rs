//! The bytes of the proofs that a member stores and serves.
//!
//! ```text
//! label   the descriptor's digest (32), the column (1)
//! trunk   the seed, the table's hash, the path over the columns, the path over the parts
//!
//! stored  rows (1), n (1), label, trunk, the part's n roots, all nodes of the tree over the rows
//! served  label, trunk, the siblings of the rows that were asked for
//! ```
//!
//! A member stores whole trees, so it serves a read without hashing anything.
//!
//! A lying writer may have sealed hashes for a column that the true column does not have. A member
//! that rebuilds such a *junk* column stores the true one as a **substitute.** Its tree does not lead
//! to the sealed root, so all that it serves as proof is the label.

use bytes::Bytes;

use crate::descriptor::Descriptor;
use crate::hash::{HASH_BYTES, Hash};
use crate::tree::{self, Tree};
use crate::{Digest, MAX_PART_ROWS, MAX_PROOF_BYTES, Rows};

const LABEL_BYTES: usize = HASH_BYTES + 1;

/// One column of one part, as a member stores it. It needs nothing else to be served or rebuilt from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartImage {
    /// At most [`MAX_PROOF_BYTES`], which tie the leaves to the descriptor.
    pub proof: Bytes,
    /// One leaf for each row.
    pub leaves: Bytes,
}

/// What the stored proofs of a part's n columns have in common.
pub(crate) struct PartSeal {
    pub digest: Digest,
    pub descriptor: Descriptor,
    /// The tree over the part's n roots.
    pub columns: Tree,
    /// The path from that tree's root to the descriptor.
    pub path: Vec<Hash>,
}

impl PartSeal {
    /// The stored proof of the column that has this tree over its rows.
    pub fn proof(&self, column: u8, rows: &Tree) -> Bytes {
        let roots = self.columns.bottom();
        let mut proof = Vec::with_capacity(MAX_PROOF_BYTES / 2);
        proof.extend([rows.bottom().len() as u8, roots.len() as u8]);
        proof.extend(self.digest.0);
        proof.push(column);
        proof.extend(self.descriptor.seed);
        proof.extend(self.descriptor.table);
        self.columns
            .path(column)
            .for_each(|node| proof.extend(node));
        for hashes in [&self.path, roots, rows.nodes()] {
            proof.extend_from_slice(hashes.as_flattened());
        }
        assert!(proof.len() <= MAX_PROOF_BYTES);
        proof.into()
    }
}

/// A served proof or the start of a stored one, which is not yet checked.
pub(crate) struct Labelled<'a> {
    pub digest: Digest,
    pub column: u8,
    pub hashes: &'a [Hash],
}

impl<'a> Labelled<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&digest, rest) = bytes.split_first_chunk()?;
        let (&column, rest) = rest.split_first()?;
        let (hashes, []) = rest.as_chunks() else {
            return None;
        };
        Some(Self {
            digest: Digest(digest),
            column,
            hashes,
        })
    }
}

/// A stored proof, which is not yet checked.
pub(crate) struct Stored<'a> {
    rows: usize,
    /// The label and the trunk.
    pub head: Labelled<'a>,
    pub roots: &'a [Hash],
    nodes: &'a [Hash],
}

impl<'a> Stored<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[rows, width], rest) = bytes.split_first_chunk()?;
        let rows = Some(rows.into()).filter(|rows| (1..=MAX_PART_ROWS).contains(rows))?;
        let mut head = Labelled::parse(rest).filter(|head| head.column < width)?;
        let mut take_last = |count: usize| {
            let start = head.hashes.len().checked_sub(count)?;
            head.hashes.split_off(start..)
        };
        let nodes = take_last(tree::node_count(rows))?;
        let roots = take_last(width.into())?;
        Some(Self {
            rows,
            head,
            roots,
            nodes,
        })
    }

    pub fn is_substitute(&self) -> bool {
        self.nodes.last() != self.roots.get(usize::from(self.head.column))
    }
}

/// What a reader needs beside the leaves of these rows, from the part's stored proof. It is `None`
/// if the part has no such rows.
pub fn prove(proof: &[u8], rows: Rows) -> Option<Bytes> {
    let stored = Stored::parse(proof)?;
    if rows.is_empty() || !rows.without(Rows::first(stored.rows)).is_empty() {
        return None;
    }

    let most_hashes = stored.head.hashes.len() + MAX_PART_ROWS / 2;
    let mut served = Vec::with_capacity(LABEL_BYTES + most_hashes * HASH_BYTES);
    served.extend(stored.head.digest.0);
    served.push(stored.head.column);
    if !stored.is_substitute() {
        served.extend_from_slice(stored.head.hashes.as_flattened());
        tree::siblings(stored.rows, rows.0.into()).for_each(|at| served.extend(stored.nodes[at]));
    }
    Some(served.into())
}
