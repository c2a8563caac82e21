//! The pages and roots that a lying holder writes, for the simulator. They are well formed if their
//! ranges are, and may point anywhere.

use std::ops::Range;

use stonework_map::SegmentId;

use crate::extent::{Extent, Value};
use crate::page::{self, Child, Link, Page, Pointer, Site};
use crate::root::Root;
use crate::{Stamp, Target};

/// Where a liar says that a page is.
#[derive(Clone, Debug)]
pub struct Claim {
    /// The page's segment.
    pub segment: SegmentId,
    /// Its bytes in that segment.
    pub bytes: Range<u32>,
    /// Its level.
    pub level: u8,
    /// The value of every count that comes with the pointer.
    pub hint: u64,
}

impl Claim {
    fn child(&self) -> Child {
        let site = Site {
            level: self.level,
            offset: self.bytes.start,
            length: self.bytes.end - self.bytes.start,
            tree_bytes: self.hint,
            growth_bytes: self.hint,
        };
        let segment = self.segment;
        Child::Page(Pointer { segment, site })
    }
}

/// The blocks that a page of this level covers.
pub fn span(level: u8) -> u64 {
    page::span(level)
}

/// A page with these ascending runs, which count from its first block, and children in ascending slots.
pub fn page(level: u8, runs: &[(Range<u64>, Target)], children: &[(u64, Claim)]) -> Vec<u8> {
    let value = |target| match target {
        Target::Hole => Value::Hole,
        Target::Data { segment, first } => Value::Data {
            segment,
            first,
            commit: u64::MAX,
        },
    };
    let extents = (runs.iter()).map(|(blocks, target)| Extent::new(blocks.clone(), value(*target)));
    let links = (children.iter()).map(|(slot, claim)| (*slot, Link::Stored(claim.child())));
    let (extents, links): (Vec<_>, Vec<_>) = (extents.collect(), links.collect());
    Page::encode(level, 0, &extents, &links)
}

/// The root of a tree that speaks of so many blocks.
pub fn root(blocks: u64, top: &Claim) -> Vec<u8> {
    let root = Root {
        blocks,
        live_blocks: top.hint,
        churn_blocks: top.hint,
        top: Some(top.child()),
        ..Root::default()
    };
    root.encode()
}

/// A page of level 1 that gives the first sectors this stamp.
pub fn stamps_page(sectors: u64, stamp: Stamp) -> Vec<u8> {
    Page::encode(1, 0, &[Extent::new(0..sectors, Value::Stamp(stamp))], &[])
}

/// The root of a volume of so many blocks that has nothing but stamps.
pub fn stamps_root(blocks: u64, top: &Claim) -> Vec<u8> {
    let root = Root {
        blocks,
        stamps: Some(top.child()),
        ..Root::default()
    };
    root.encode()
}
