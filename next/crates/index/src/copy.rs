//! Copies live blocks into new segments.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, stream};
use stonework_map::{Certified, MAX_SEGMENT_BLOCKS, Mark, SegmentId};
use stonework_wire::Priority;

use crate::extent::{Extent, Value};
use crate::tree::Tree;

/// A batch is read part by part, which takes the fewest disk operations, and is written in the order of
/// the addresses, so that neighbours come together again. One is read while the last is written.
const BATCH_BLOCKS: u64 = MAX_SEGMENT_BLOCKS as u64;
const BATCHES_IN_FLIGHT: usize = 2;

/// Guests wait behind a segment on the links and disks. So a batch stores one at a time, and they are
/// small unless there would be very many.
const MIN_SEGMENT_PARTS: u64 = 6;
const MANY_SEGMENTS: u64 = 64;

/// The segments that one batch reads at a time. Requests that leave together share their system calls.
const READS_IN_FLIGHT: usize = 64;

#[derive(Default)]
pub(crate) struct Copies {
    /// Where the blocks are now, in no order.
    pub extents: Vec<Extent>,
    pub segments: Vec<Certified>,
    /// The segments that could not be read. A commit does not wait for those.
    pub unread: Vec<SegmentId>,
}

/// Copies extents of data, each of which lies in a live part. Only the last new part is padded.
pub(crate) async fn copy(tree: &Tree, mark: Mark, groups: usize, extents: &[Extent]) -> Copies {
    let part_blocks = tree.part_blocks();
    let parts = extents.iter().map(Extent::len).sum::<u64>() / part_blocks;
    let small_blocks = (parts / MANY_SEGMENTS).max(MIN_SEGMENT_PARTS) * part_blocks;
    let segment_blocks = || small_blocks.min(tree.max_segment_blocks(groups) as u64);

    let batches = cut(extents, || BATCH_BLOCKS / part_blocks * part_blocks);
    let batches = stream::iter(batches).map(|batch| copy_batch(tree, mark, segment_blocks, batch));
    let mut batches = batches.buffer_unordered(BATCHES_IN_FLIGHT);

    let mut all = Copies::default();
    while let Some(copies) = batches.next().await {
        all.extents.extend(copies.extents);
        all.segments.extend(copies.segments);
        all.unread.extend(copies.unread);
    }
    all
}

async fn copy_batch(
    tree: &Tree,
    mark: Mark,
    segment_blocks: impl Fn() -> u64,
    mut batch: Vec<Extent>,
) -> Copies {
    let mut wanted = BTreeMap::<_, Vec<u16>>::new();
    for (segment, blocks) in batch.iter().map(source) {
        let blocks = blocks.map(|block| block as u16);
        wanted.entry(segment).or_default().extend(blocks);
    }
    let reads = stream::iter(wanted)
        .map(|(segment, blocks)| async move { (segment, read(tree, segment, blocks).await) });
    let read: BTreeMap<_, _> = reads.buffer_unordered(READS_IN_FLIGHT).collect().await;

    let mut copies = Copies::default();
    let unread = read.iter().filter(|(_, blocks)| blocks.is_none());
    copies.unread.extend(unread.map(|(segment, _)| segment));
    batch.retain(|extent| read[&source(extent).0].is_some());
    batch.sort_unstable_by_key(|extent| extent.start);

    for extents in cut(&batch, segment_blocks) {
        let data = extents.iter().map(source).flat_map(|(segment, blocks)| {
            let read = read[&segment].as_ref().expect("it was read");
            blocks.map(|block| read[&(block as u16)].clone())
        });
        let stored = tree.backend.put(mark, data.collect()).await;

        let mut next = 0;
        for mut extent in extents {
            let length = extent.len() as u16;
            if let Value::Data { segment, first, .. } = &mut extent.value {
                (*segment, *first) = (stored.line.segment, next);
            }
            next += length;
            copies.extents.push(extent);
        }
        copies.segments.push(stored);
    }
    copies
}

async fn read(
    tree: &Tree,
    segment: SegmentId,
    mut blocks: Vec<u16>,
) -> Option<BTreeMap<u16, Bytes>> {
    // A liar may have pointed at a block twice.
    blocks.sort_unstable();
    blocks.dedup();
    let line = tree.line(segment).await?;
    let data = tree.backend.read(&line, &blocks, Priority::Background);
    let data = data.await.ok()?;
    Some(blocks.into_iter().zip(data).collect())
}

fn source(extent: &Extent) -> (SegmentId, std::ops::Range<usize>) {
    extent.source().expect("only data is copied")
}

/// Cuts the extents into lots. Each but the last has the number of blocks that `size` gives for it.
fn cut(extents: &[Extent], size: impl Fn() -> u64) -> impl Iterator<Item = Vec<Extent>> {
    let mut extents = extents.iter().copied();
    let mut next = extents.next();
    std::iter::from_fn(move || {
        let (mut lot, mut room) = (Vec::new(), size());
        while let Some(extent) = next.filter(|_| room > 0) {
            let piece = extent.within(extent.start..extent.start + room);
            next = if piece.end < extent.end {
                Some(extent.within(piece.end..extent.end))
            } else {
                extents.next()
            };
            room -= piece.len();
            lot.push(piece);
        }
        (!lot.is_empty()).then_some(lot)
    })
}
