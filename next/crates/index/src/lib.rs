//! Where each block of a volume is, as of one commit; and the cleaner.
#![allow(unused_variables)]

use std::ops::Range;

use stonework_catalog::Catalogs;
use stonework_map::{CatalogChange, Certificate, Certified, Line, Mark, SegmentId};
use stonework_segment::Segments;

/// The pages that one thread keeps in memory, for all its volumes. Cheap to clone.
#[derive(Clone)]
pub struct PageCache {}

impl PageCache {
    /// A cache that takes at most about this much memory, the volumes' deltas included.
    pub fn new(bytes: usize) -> Self {
        unimplemented!()
    }
}

/// What a run of the volume's blocks holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// Zeros, which take no space.
    Hole,
    /// Consecutive blocks of a segment, from `first` on, all in parts that are live.
    #[allow(missing_docs)]
    Data { line: Line, first: u16 },
    /// An I/O error, for every client alike, which only a lying holder can have caused.
    Invalid,
}

/// What a commit makes of a run of the volume's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Zeros.
    Hole,
    /// Consecutive blocks of one of the commit's new segments, from `first` on.
    #[allow(missing_docs)]
    Data { segment: SegmentId, first: u16 },
}

/// All that has changed since the last commit.
pub struct Changes {
    /// Ascending runs of blocks within the volume, none of which overlap.
    pub runs: Vec<(Range<u64>, Target)>,
    /// Every segment that the runs name. Any other is left to be passed over.
    pub segments: Vec<Certified>,
}

/// What a commit may do about space.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cleaning {
    /// The commit should try to gain this many parts, by dropping dead ones and then by copying.
    pub wanted_parts: u64,
    /// The cleaner's copies may take at most this many parts.
    pub allowed_parts: u64,
}

/// A commit whose index is stored.
pub struct Prepared {
    /// For `Commit::root`.
    pub root: Vec<u8>,
    /// Each catalog's change, with the certificates of its additions.
    pub catalogs: Vec<(CatalogChange, Vec<Certificate>)>,
}

/// What the last commit holds. A liar can falsify it for its own volume, so only space depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// At least the number of blocks that hold data. It is exact after a census.
    pub live_blocks: u64,
    /// The parts that the index takes.
    pub index_parts: u64,
}

/// One process's index of one volume. Cheap to clone.
///
/// It always shows the commit of the session's newest record. Its calls wait while servers are away,
/// and start again if that commit changes under them.
#[derive(Clone)]
pub struct Index {}

impl Index {
    /// Reads nothing yet.
    pub fn new(segments: &Segments, catalogs: &Catalogs, cache: &PageCache) -> Self {
        unimplemented!()
    }

    /// Consecutive runs from the start of the range on, each with its number of blocks, as of a commit
    /// that was the session's during the call. They cover the whole range if it has at most 8,192 blocks,
    /// and at least one block otherwise.
    pub async fn lookup(&self, blocks: Range<u64>) -> Vec<(u64, Found)> {
        unimplemented!()
    }

    /// What the last commit holds.
    pub async fn usage(&self) -> Usage {
        unimplemented!()
    }

    /// The most parts that [`Index::prepare`] takes for the index, given so many runs and no cleaning.
    pub fn commit_parts(&self, runs: usize) -> u64 {
        unimplemented!()
    }

    /// Stores the index that has these changes, in segments with this mark, and cleans.
    ///
    /// Lookups go on meanwhile, and see the result once the session has the record of this commit. One
    /// commit is prepared at a time, and it is either committed or the generation ends.
    pub async fn prepare(&self, mark: Mark, changes: Changes, cleaning: Cleaning) -> Prepared {
        unimplemented!()
    }
}
