//! Putting blocks from memory into segments.

use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use stonework_map::{MAX_SEGMENT_BLOCKS, Mark};
use stonework_segment::Segments;
use stonework_wire::Priority;

use crate::entry::Placed;
use crate::extents::Extent;

/// The blocks of one segment.
#[derive(Debug, Default, PartialEq)]
struct Filling {
    runs: Vec<Range<u64>>,
    data: Vec<Bytes>,
    blocks: u64,
}

/// Stores extents that are in memory, and ends when every segment has its certificate. The extents
/// ascend, so that neighbours share a part and die together. Only the very last part is not whole.
///
/// The segments take their share of the quota from this call on.
pub fn store<I: IntoIterator<Item = Extent>>(
    segments: &Segments,
    mark: Mark,
    extents: I,
    priority: Priority,
) -> impl Future<Output = Vec<Placed>> + use<I> {
    join_all(fill(extents).into_iter().map(|Filling { runs, data, .. }| {
        let segment = segments.put(mark, data, priority);
        async {
            let segment = segment.await;
            Placed { segment, runs }
        }
    }))
}

fn fill(extents: impl IntoIterator<Item = Extent>) -> Vec<Filling> {
    const FULL: u64 = MAX_SEGMENT_BLOCKS as u64;
    let mut segments: Vec<Filling> = Vec::new();

    for extent in extents {
        let mut next = extent.blocks.start;
        while next < extent.blocks.end {
            if segments.last().is_none_or(|last| last.blocks == FULL) {
                segments.push(Filling::default());
            }
            let segment = segments.last_mut().expect("there is one with room");
            let piece = extent.clip(&(next..next + FULL - segment.blocks));

            match segment.runs.last_mut() {
                Some(run) if run.end == next => run.end = piece.blocks.end,
                _ => segment.runs.push(piece.blocks.clone()),
            }
            segment.data.push(piece.data().clone());
            segment.blocks += piece.len();
            next = piece.blocks.end;
        }
    }
    segments
}
