//! The seal of a segment.
#![allow(unused_variables)]

use bytes::Bytes;

use crate::{Digest, Inconsistent, Rows, Shape};

/// A segment that is ready to send.
pub struct SealedSegment {
    /// The digest of its descriptor.
    pub descriptor: Digest,
    /// The n columns.
    pub columns: Vec<Column>,
}

/// What a writer sends to one member.
#[derive(Clone)]
pub struct Column {
    /// All that the member needs to check its leaves.
    pub evidence: Bytes,
    /// The column's leaves, part after part.
    pub leaves: Bytes,
}

/// A column that has passed every check.
pub struct CheckedColumn {
    /// The digest of the segment's descriptor, which covers its name and its shape.
    pub descriptor: Digest,
    /// Each part, in order.
    pub parts: Vec<PartImage>,
}

/// One column of one part, as a member stores it. It needs nothing else to be served or rebuilt from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartImage {
    /// At most [`MAX_PROOF_BYTES`](crate::MAX_PROOF_BYTES), which tie the leaves to the descriptor.
    pub proof: Bytes,
    /// One leaf for each row.
    pub leaves: Bytes,
}

impl SealedSegment {
    /// Codes and seals `data`, which laid end to end is the shape's blocks. Each item is a whole
    /// number of blocks. `name` is the segment's id.
    pub fn new(name: &[u8], shape: Shape, data: &[Bytes]) -> Self {
        unimplemented!()
    }
}

impl Column {
    /// A member's check of a writer's bytes.
    pub fn check(
        &self,
        name: &[u8],
        shape: Shape,
        column: u8,
    ) -> Result<CheckedColumn, Inconsistent> {
        unimplemented!()
    }
}

/// What a reader needs beside the leaves of these rows, from the part's stored proof. It is `None`
/// if the part has no such rows.
pub fn prove(proof: &[u8], rows: Rows) -> Option<Bytes> {
    unimplemented!()
}
