//! Runs of blocks, and what the index says about them.

use std::ops::Range;

use stonework_map::{SegmentId, Shape};

use crate::Stamp;

/// What the index says about a run of blocks, before any catalog has been asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    Hole,
    Invalid,
    Data {
        segment: SegmentId,
        first: u16,
        /// The commit that took in the guest's write. The cleaner's copies keep it.
        commit: u64,
    },
    /// For a run of sectors, in the tree of stamps. Among blocks it is invalid.
    Stamp(Stamp),
}

/// The blocks from `start` to just before `end`, which are at least one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    pub start: u64,
    pub end: u64,
    pub value: Value,
}

impl Extent {
    #[inline]
    pub fn new(blocks: Range<u64>, value: Value) -> Self {
        assert!(blocks.start < blocks.end);
        Self {
            start: blocks.start,
            end: blocks.end,
            value,
        }
    }

    pub fn len(&self) -> u64 {
        self.end - self.start
    }

    /// The blocks that are also in `blocks`, of which there must be some.
    #[inline]
    pub fn within(&self, blocks: Range<u64>) -> Self {
        let blocks = self.start.max(blocks.start)..self.end.min(blocks.end);
        Self::new(blocks.clone(), self.value_at(blocks.start))
    }

    /// The segment and the blocks of it that the extent points at, if it is data.
    #[inline]
    pub fn source(&self) -> Option<(SegmentId, Range<usize>)> {
        let Value::Data { segment, first, .. } = self.value else {
            return None;
        };
        let first = usize::from(first);
        Some((segment, first..first + self.len() as usize))
    }

    /// Cuts data where the parts of its segment end, and leaves out what lies beyond the last.
    pub fn by_part(self, shape: Shape) -> impl Iterator<Item = (u8, Self)> {
        let (_, blocks) = self.source().expect("only data lies in parts");
        let address = move |block: usize| self.start + (block - blocks.start) as u64;
        split_by_part(blocks, shape, 1).map(move |(part, blocks)| {
            let piece = self.within(address(blocks.start)..address(blocks.end));
            (part, piece)
        })
    }

    fn value_at(&self, block: u64) -> Value {
        let mut value = self.value;
        if let Value::Data { first, .. } = &mut value {
            *first += (block - self.start) as u16;
        }
        value
    }
}

/// Cuts a range of a segment where its parts end, and leaves out what lies beyond the last. A block
/// has `units_per_block` of the range's units.
pub(crate) fn split_by_part(
    range: Range<usize>,
    shape: Shape,
    units_per_block: usize,
) -> impl Iterator<Item = (u8, Range<usize>)> {
    let part_units = shape.part_blocks() * units_per_block;
    let end = range.end.min(shape.blocks() * units_per_block);
    let mut start = range.start;
    std::iter::from_fn(move || {
        (start < end).then(|| {
            let part = start / part_units;
            let piece = start..end.min((part + 1) * part_units);
            start = piece.end;
            (part as u8, piece)
        })
    })
}

/// `upper`, and those blocks of `lower` that it does not hide. Both ascend.
pub(crate) fn overlay(lower: impl IntoIterator<Item = Extent>, upper: &[Extent]) -> Vec<Extent> {
    let mut merged: Vec<Extent> = Vec::with_capacity(upper.len());
    let mut push = |extent: Extent| match merged.last_mut() {
        Some(last) if last.end == extent.start && last.value_at(last.end) == extent.value => {
            last.end = extent.end;
        }
        _ => merged.push(extent),
    };

    let mut upper = upper.iter().copied().peekable();
    let mut position = 0;
    for extent in lower {
        while position < extent.end {
            position = position.max(extent.start);
            if let Some(hiding) = upper.next_if(|next| next.start <= position) {
                push(hiding);
                position = position.max(hiding.end);
            } else {
                let visible = extent.within(position..upper.peek().map_or(u64::MAX, |u| u.start));
                push(visible);
                position = visible.end;
            }
        }
    }
    upper.for_each(push);
    merged
}

/// The runs of `blocks` that none of the ascending extents cover.
pub(crate) fn gaps(extents: &[Extent], blocks: Range<u64>) -> Vec<Range<u64>> {
    let starts = [0].into_iter().chain(extents.iter().map(|e| e.end));
    let ends = extents.iter().map(|e| e.start).chain([u64::MAX]);
    starts
        .zip(ends)
        .map(|(start, end)| start.max(blocks.start)..end.min(blocks.end))
        .filter(|gap| gap.start < gap.end)
        .collect()
}

/// The same as [`gaps`], for a few blocks among many extents.
pub(crate) fn gaps_within(extents: &[Extent], blocks: Range<u64>) -> Vec<Range<u64>> {
    let first = extents.partition_point(|e| e.end <= blocks.start);
    let count = extents[first..].partition_point(|e| e.start < blocks.end);
    gaps(&extents[first..][..count], blocks)
}
