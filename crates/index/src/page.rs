//! One node of the tree, and its bytes.
//!
//! ```text
//! page  = format (1), level, list of extents, list of children
//!
//! extent's kind 0: a hole
//!               1: invalid
//!               2: data: segment, first block, commit of the guest's write
//!               3: a stamp: log, timestamp
//! child's kind  1: invalid
//!               2: a page: segment, site
//!               3: a page in this page's segment: site
//!
//! segment = group, generation, number, counter
//! site    = level, offset, length, the subtree's bytes, its growth
//! ```
//!
//! Extents count blocks from the page's first, and children count slots. Pages lie end to end in
//! their segments. Compression and encryption will take another format byte.

use std::ops::Range;

use stonework_map::{BLOCK_BYTES, LogId, MAX_SEGMENT_BLOCKS, Mark, SegmentId};
use stonework_mutant::mutant;

use crate::Stamp;
use crate::encoding::{Input, List, Run, put_list, put_number, put_segment};
use crate::extent::{Extent, Value};

const FORMAT: u8 = 1;

const HOLE: u8 = 0;
const INVALID: u8 = 1;
const POINTER: u8 = 2;
const LOCAL_POINTER: u8 = 3;
const STAMP: u8 = 3;

/// A page of this level spans the largest volume.
pub(crate) const MAX_LEVEL: u8 = 8;
pub(crate) const MAX_EXTENTS: usize = 2048;
pub(crate) const MAX_CHILDREN: usize = 256;

pub(crate) const MAX_HEADER_BYTES: usize = 6;
pub(crate) const MAX_EXTENT_BYTES: usize = 57;
pub(crate) const MAX_CHILD_BYTES: usize = 62;
pub(crate) const MAX_PAGE_BYTES: usize =
    MAX_HEADER_BYTES + MAX_EXTENTS * MAX_EXTENT_BYTES + MAX_CHILDREN * MAX_CHILD_BYTES;

/// The blocks that a page of this level covers: 1 MiB, 256 MiB, and then 16 times as many with each
/// level. The wide level keeps the inner pages few enough to stay cached. The narrow ones let a delta
/// move down in large batches.
pub(crate) fn span(level: u8) -> u64 {
    match level {
        0 => 1 << 8,
        _ => 1 << (12 + 4 * level),
    }
}

/// Where a page lies in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Site {
    /// Below the level of the page that points here, so there are no cycles. The page covers only
    /// the start of its slot if it is lower still, as the top page is when its volume has grown.
    pub level: u8,
    pub offset: u32,
    pub length: u32,
    /// The bytes of the page and all below it. Like `growth`, it is only a hint.
    pub tree_bytes: u64,
    /// What those bytes can grow by, as the deltas move down.
    pub growth_bytes: u64,
}

impl Site {
    pub fn bytes(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }

    fn put(&self, bytes: &mut Vec<u8>) {
        put_number(bytes, self.level);
        put_number(bytes, self.offset);
        put_number(bytes, self.length);
        put_number(bytes, self.tree_bytes);
        put_number(bytes, self.growth_bytes);
    }

    fn parse(input: &mut Input, above: u8) -> Option<Self> {
        let site = Self {
            level: input.number()?,
            offset: input.number()?,
            length: input.number()?,
            tree_bytes: input.number()?,
            growth_bytes: input.number()?,
        };
        let is_well_formed = site.level < above
            && (1..=MAX_PAGE_BYTES).contains(&site.bytes().len())
            && site.bytes().end <= MAX_SEGMENT_BLOCKS * BLOCK_BYTES;
        is_well_formed.then_some(site)
    }
}

/// Names a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pointer {
    pub segment: SegmentId,
    pub site: Site,
}

/// What a slot that is not empty holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Child {
    /// Every block of the slot is invalid.
    Invalid,
    Page(Pointer),
}

impl Child {
    /// Parses a pointer that lies in `own`, and to a page below the level `above`.
    pub fn parse(kind: u8, mut body: Input, own: SegmentId, above: u8) -> Option<Self> {
        let segment = match kind {
            INVALID => return body.finish(Self::Invalid),
            POINTER => body.segment(own.volume)?,
            LOCAL_POINTER => own,
            _ => return None,
        };
        let site = Site::parse(&mut body, above)?;
        body.finish(if is_past(segment, own.mark) {
            Self::Page(Pointer { segment, site })
        } else {
            Self::Invalid
        })
    }

    pub fn site(&self) -> Option<Site> {
        match self {
            Self::Invalid => None,
            Self::Page(pointer) => Some(pointer.site),
        }
    }
}

/// A child as it is written. A page cannot know the id of its own segment.
#[derive(Clone, Copy)]
pub(crate) enum Link {
    Stored(Child),
    Local(Site),
}

impl Link {
    /// Appends the body, and returns the kind.
    pub fn put(bytes: &mut Vec<u8>, link: Self) -> u8 {
        match link {
            Self::Stored(Child::Invalid) => INVALID,
            Self::Stored(Child::Page(pointer)) => {
                put_segment(bytes, pointer.segment);
                pointer.site.put(bytes);
                POINTER
            }
            Self::Local(site) => {
                site.put(bytes);
                LOCAL_POINTER
            }
        }
    }
}

/// A pointer to a newer segment would turn from an error into data when a later holder came to write
/// that segment. So it is read as invalid, and is written as such into any newer page.
fn is_past(segment: SegmentId, page: Mark) -> bool {
    segment.mark <= page || mutant!(future_pointers)
}

/// A well-formed page.
pub(crate) struct Page {
    bytes: Box<[u8]>,
    segment: SegmentId,
    level: u8,
    extents: List,
    children: List,
}

impl Page {
    /// The bytes of a page whose first block is `base`.
    pub fn encode(level: u8, base: u64, extents: &[Extent], children: &[(u64, Link)]) -> Vec<u8> {
        assert!(extents.len() <= MAX_EXTENTS && children.len() <= MAX_CHILDREN);
        let mut bytes = vec![FORMAT, level];
        let extents = (extents.iter()).map(|e| (e.start - base..e.end - base, e.value));
        put_list(&mut bytes, extents, put_value);
        let children = children.iter().map(|&(slot, link)| (slot..slot + 1, link));
        put_list(&mut bytes, children, Link::put);
        assert!(bytes.len() <= MAX_PAGE_BYTES);
        bytes
    }

    /// Parses any bytes at all, which were found in this segment.
    pub fn parse(bytes: Box<[u8]>, segment: SegmentId, level: u8) -> Option<Self> {
        if !bytes.starts_with(&[FORMAT, level]) {
            return None;
        }
        let extents = List::parse(&bytes, 2, MAX_EXTENTS, |run| {
            run.range.end <= span(level) && parse_value(&run, segment).is_some()
        })?;

        let slots = (level.checked_sub(1)).map_or(0, |below| span(level) / span(below));
        let children = List::parse(&bytes, extents.end(), MAX_CHILDREN, |run| {
            run.range.end <= slots
                && run.range.end - run.range.start == 1
                && Child::parse(run.kind, run.body, segment, level).is_some()
        })?;
        (children.end() == bytes.len()).then_some(Self {
            bytes,
            segment,
            level,
            extents,
            children,
        })
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn memory_bytes(&self) -> usize {
        let lists = self.extents.memory_bytes() + self.children.memory_bytes();
        size_of::<Self>() + self.bytes.len() + lists
    }

    /// What the delta says about these blocks, if the page's first block is `base`.
    pub fn extents(&self, base: u64, blocks: Range<u64>) -> impl Iterator<Item = Extent> {
        let runs = (self.extents).runs(&self.bytes, blocks.start - base..blocks.end - base);
        runs.map(move |run| {
            let value = parse_value(&run, self.segment).expect("the page was checked");
            Extent::new(base + run.range.start..base + run.range.end, value).within(blocks.clone())
        })
    }

    /// The children in these slots.
    pub fn children(&self, slots: Range<u64>) -> impl Iterator<Item = (u64, Child)> {
        self.children.runs(&self.bytes, slots).map(|run| {
            let child = Child::parse(run.kind, run.body, self.segment, self.level);
            (run.range.start, child.expect("the page was checked"))
        })
    }
}

fn put_value(bytes: &mut Vec<u8>, value: Value) -> u8 {
    match value {
        Value::Hole => HOLE,
        Value::Invalid => INVALID,
        Value::Stamp(stamp) => {
            put_number(bytes, stamp.log.0);
            put_number(bytes, stamp.time);
            STAMP
        }
        Value::Data {
            segment,
            first,
            commit,
        } => {
            put_segment(bytes, segment);
            put_number(bytes, first);
            put_number(bytes, commit);
            POINTER
        }
    }
}

#[inline(always)]
fn parse_value(run: &Run, own: SegmentId) -> Option<Value> {
    let mut body = run.body;
    let value = match run.kind {
        HOLE => Value::Hole,
        INVALID => Value::Invalid,
        STAMP => Value::Stamp(Stamp {
            log: LogId(body.number()?),
            time: body.number()?,
        }),
        POINTER => {
            let segment = body.segment(own.volume)?;
            let (first, commit): (u16, u64) = (body.number()?, body.number()?);
            let end = (run.range.end - run.range.start).checked_add(first.into())?;
            if end > MAX_SEGMENT_BLOCKS as u64 {
                return None;
            }
            if is_past(segment, own.mark) {
                Value::Data {
                    segment,
                    first,
                    commit,
                }
            } else {
                Value::Invalid
            }
        }
        _ => return None,
    };
    body.finish(value)
}
