//! What a catalog says, and how a commit changes it.
//!
//! A catalog lists one volume's segments on one group. Every member keeps a copy, and the volume's
//! record has its hash.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, GroupId, Mark, Parts, SegmentId, Shape};

/// One segment of a catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Line {
    /// The segment.
    pub segment: SegmentId,
    /// The digest of its descriptor, against which every leaf is checked.
    pub descriptor: Digest,
    /// Its shape, which the descriptor covers.
    pub shape: Shape,
    /// The parts that are live. Only a rollback makes a dead part live again.
    pub live: Parts,
}

/// Names a catalog. The default is the empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogRoot {
    /// The hash of its top node.
    pub node: Digest,
    /// The number of its live parts.
    pub parts: u64,
}

/// What one commit does to one catalog.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogChange {
    /// The group.
    pub group: GroupId,
    /// The number of the commit that this one follows.
    pub after: u64,
    /// The commit's own mark.
    pub mark: Mark,
    /// The new segments, in the order of their ids.
    pub adds: Vec<Line>,
    /// The parts of older segments that die, in the order of their ids.
    pub drops: Vec<(SegmentId, Parts)>,
}

impl CatalogChange {
    /// The most segments that one commit adds to one catalog.
    pub const MAX_ADDS: usize = 4096;

    /// The most segments of one catalog in which one commit drops parts.
    pub const MAX_DROPS: usize = 32768;
}
