//! Where each block of a volume is, as of one commit; and the cleaner.
//!
//! The index is a radix tree of **pages**, which holders write copy-on-write into segments. Each
//! page has a bounded **delta** of extents, which hides what its children say about those blocks. A
//! commit puts its changes into the top page, and moves extents down only when a delta overflows. So
//! a small commit writes one page, a trim of any size is one extent, and nothing has to stay in
//! memory: opening a volume reads nothing, and every page can be evicted.
//!
//! A lying holder may have written the index. A pointer is therefore valid only if its part is live
//! at the commit that is read, it lies within its segment, and that segment is no newer than the page
//! which has the pointer. A segment that old can never be added, and a dead part never lives again,
//! so what is invalid stays invalid until it is overwritten.
//!
//! A clone's index also points into its ancestors' segments. Those pointers are judged at the commit that
//! the clone inherits, and their blocks take none of its space.
//!
//! The cleaner trusts no count. A **census** walks the index to find the dead parts and the emptiest
//! ones, and later commits copy the live blocks out of those, a **lot** of them at a time.
//!
//! Copying out of a pinned part takes space, and gains none while the pin stays. But where snapshots take
//! turns, every old part is pinned at all times, and would stay for the sake of its last live block. So
//! a volume with room to spare **renews** the pinned parts that are mostly garbage: it copies their live
//! blocks, and later snapshots then do without those parts.

mod backend;
mod cache;
mod census;
mod census_memory;
mod cleaner;
mod copy;
mod difference;
mod encoding;
mod extent;
mod flatten;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod index;
mod lapses;
#[cfg(feature = "lies")]
pub mod lies;
mod lot;
mod page;
mod root;
mod runs;
mod stamps;
#[cfg(test)]
mod tests;
mod tree;
mod walk;
mod writer;

use std::ops::Range;

use stonework_map::{CatalogChange, Certificate, Certified, Line, SegmentId};

pub use cache::PageCache;
pub use census_memory::CensusMemory;
pub use difference::Difference;
pub use index::{Index, rewrite_parts, rewrite_stamp_parts};
pub use root::{Hints, carried_root, read_alike};
pub use stamps::{Fate, Stamp};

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
#[derive(Default)]
pub struct Changes {
    /// Ascending runs of blocks within the volume, none of which overlap.
    pub runs: Vec<(Range<u64>, Target)>,
    /// Every segment that the runs name. Any other is left to be passed over.
    pub segments: Vec<Certified>,
    /// Ascending runs of sectors within the volume, which the steward's close of a shared log has changed.
    pub stamps: Vec<(Range<u64>, Stamp)>,
    /// The commit also copies up to so many blocks: inherited ones while the volume is being flattened,
    /// and otherwise those of a renewal.
    pub copied_blocks: u64,
}

/// What a commit may do about space.
///
/// Any commit drops the dead parts once enough has changed to pay for a census. With the default, it
/// does so only if that is quick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cleaning {
    /// The commit should try to gain this many parts, by dropping dead ones and then by copying.
    pub wanted_parts: u64,
    /// The cleaner's copies, and what they add to the index, may take at most this many parts.
    pub allowed_parts: u64,
    /// If that gains too little, the commit begins copies of at most so many parts for the next commit, which
    /// then makes none of its own. Their segments have the mark after this commit's.
    pub ahead_parts: u64,
    /// Whether to take a census even if the last one is still good: for an exact [`Usage`], or to find
    /// dead parts when there is no room to copy.
    pub recount: bool,
    /// Whether there is time to copy a little at once, so that guests' requests wait behind less.
    pub is_gentle: bool,
}

impl Cleaning {
    fn may_copy(&self) -> bool {
        self.allowed_parts > 0 || self.ahead_parts > 0
    }
}

/// A commit whose index is stored.
pub struct Prepared {
    /// For `Commit::root`.
    pub root: Vec<u8>,
    /// Each catalog's change, with the certificates of its additions.
    pub catalogs: Vec<(CatalogChange, Vec<Certificate>)>,
    /// Whether another commit with the same [`Cleaning`] would get further, even with no changes.
    pub has_more: bool,
    /// What [`Usage::live_blocks`] is at most, once the commit has landed.
    pub live_blocks: u64,
    /// The same for [`Usage::unpinned_blocks`].
    pub unpinned_blocks: u64,
    /// For `Commit::flattened_blocks`.
    pub flattened_blocks: u64,
    /// The live blocks that the cleaner has moved.
    pub copied_blocks: u64,
    /// If it has begun copies for the next commit, the most parts that they take.
    pub ahead_parts: Option<u64>,
}

/// What the last commit holds. A liar can falsify it for its own volume, so only space depends on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// At least the number of blocks that hold data. It is exact after a census during which nothing
    /// more was written.
    pub live_blocks: u64,
    /// At least the number of those that no pin has.
    pub unpinned_blocks: u64,
    /// See [`Hints::is_renewal_due`].
    pub is_renewal_due: bool,
    /// The parts that the index takes at most, once its garbage has been cleaned.
    pub index_parts: u64,
}
