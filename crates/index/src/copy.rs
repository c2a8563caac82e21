//! Copies live blocks into new segments.

pub(crate) mod window;

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use stonework_map::{
    BLOCK_BYTES, Certified, Cipher, Grain, Line, MAX_SEGMENT_BLOCKS, Mark, SegmentId, VolumeId,
};
use stonework_mutant::mutant;
use stonework_wire::Priority;

use self::window::ServerSet;
use crate::extent::{Extent, Value};
use crate::tree::Tree;

/// A batch is read part by part, which takes the fewest disk operations, and is written in the order of
/// the addresses, so that neighbours come together again.
const BATCH_BLOCKS: u64 = MAX_SEGMENT_BLOCKS as u64;

/// How much of a copy is in flight at once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Haste {
    /// The guests' requests share the disks with the copy, and the thread that checks what it has read.
    Gentle,
    /// Some batches are read while others are written, and requests that leave together share their system calls.
    #[default]
    Hasty,
    /// No further batch is read, since the guest waits for the commit.
    Stopped,
}

impl Haste {
    fn batches(self) -> usize {
        if self == Self::Gentle { 1 } else { 2 }
    }

    /// The segments that each batch reads at once.
    fn reads(self) -> usize {
        if self == Self::Gentle { 4 } else { 64 }
    }

    pub fn is_cut_short(self, tree: &Tree) -> bool {
        self == Self::Stopped || tree.backend.is_awaited()
    }
}

/// Extents of data to copy, each of which lies in a live part, and the lines of their segments.
pub(crate) struct Originals {
    extents: Vec<Extent>,
    lines: FxHashMap<SegmentId, Line>,
}

impl Originals {
    pub async fn of(tree: &Tree, extents: Vec<Extent>) -> Self {
        let lines = tree.lines(extents.iter().map(|it| source(it).0)).await;
        Self { extents, lines }
    }

    pub fn blocks(&self) -> u64 {
        self.extents.iter().map(Extent::len).sum()
    }
}

#[derive(Default)]
pub(crate) struct Copies {
    /// Where the blocks are now, in no order.
    pub extents: Vec<Extent>,
    pub segments: Vec<Certified>,
    /// The segments, in order, that could not be read or were left because a snapshot waits.
    pub unread: Vec<SegmentId>,
}

/// Orders extents for a copy: part by part, and the parts by their median addresses. Neighbours can come
/// together again only within a batch, and each that does saves large reads a request.
pub(crate) fn neighbours_together(mut extents: Vec<Extent>, part_blocks: u64) -> Vec<Extent> {
    let part_of = |extent: &Extent| {
        let (segment, blocks) = source(extent);
        (segment, blocks.start as u64 / part_blocks)
    };
    extents.sort_unstable_by_key(|extent| (part_of(extent), extent.start));

    let mut parts: Vec<_> = extents.chunk_by(|a, b| part_of(a) == part_of(b)).collect();
    parts.sort_unstable_by_key(|part| part[part.len() / 2].start);
    parts.concat()
}

/// Only the last new part is padded.
pub(crate) async fn copy(
    tree: &Tree,
    mark: Mark,
    haste: &Cell<Haste>,
    originals: &Originals,
) -> Copies {
    let part_blocks = tree.part_blocks();
    let batches = cut(&originals.extents, || {
        BATCH_BLOCKS / part_blocks * part_blocks
    });
    let sources = originals.lines.keys().map(|segment| segment.group);
    let targets = tree.record.shares.iter().map(|share| share.group);
    let servers = ServerSet::new(tree.backend.servers_of(sources.chain(targets).collect()));
    let mut batches =
        batches.map(|batch| copy_batch(tree, mark, haste, &servers, &originals.lines, batch));
    let mut running = FuturesUnordered::new();

    let mut all = Copies::default();
    loop {
        let room = haste.get().batches().saturating_sub(running.len());
        running.extend(batches.by_ref().take(room));
        let Some(copies) = running.next().await else {
            break;
        };
        all.extents.extend(copies.extents);
        all.segments.extend(copies.segments);
        all.unread.extend(copies.unread);
    }
    all.unread.sort_unstable();
    all
}

async fn copy_batch(
    tree: &Tree,
    mark: Mark,
    haste: &Cell<Haste>,
    servers: &ServerSet,
    lines: &FxHashMap<SegmentId, Line>,
    mut batch: Vec<Extent>,
) -> Copies {
    let bytes = batch.iter().map(Extent::len).sum::<u64>() as usize * BLOCK_BYTES;
    let (window, is_wanted) = (tree.cache.copies(), || !haste.get().is_cut_short(tree));
    let room = window.take(&tree.context, servers, bytes, is_wanted).await;

    let mut wanted = BTreeMap::<_, Vec<u16>>::new();
    for (segment, blocks) in batch.iter().map(source) {
        let blocks = blocks.map(|block| block as u16);
        wanted.entry(segment).or_default().extend(blocks);
    }
    if room.is_none() {
        return Copies {
            unread: wanted.into_keys().collect(),
            ..Copies::default()
        };
    }
    let reads = stream::iter(wanted).map(|(segment, blocks)| async move {
        (segment, read(tree, lines.get(&segment), blocks).await)
    });
    let read: BTreeMap<_, _> = reads.buffer_unordered(haste.get().reads()).collect().await;

    let mut copies = Copies::default();
    let unread = read.iter().filter(|(_, blocks)| blocks.is_none());
    copies.unread.extend(unread.map(|(segment, _)| segment));
    batch.retain(|extent| read[&source(extent).0].is_some());
    batch.sort_unstable_by_key(|extent| extent.start);

    for extents in cut(&batch, || tree.max_segment_blocks() as u64) {
        let data = extents.iter().flat_map(|extent| {
            let (segment, blocks) = source(extent);
            let (owner, read) = read[&segment].as_ref().expect("it was read");
            let blocks = blocks.map(|block| read[&(block as u16)].clone());
            under_own_key(tree, *owner, extent.start, blocks)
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

/// A block keeps its address, and so its ciphertext, unless it comes from an ancestor's segment.
fn under_own_key(
    tree: &Tree,
    owner: VolumeId,
    first_address: u64,
    blocks: impl Iterator<Item = Bytes>,
) -> impl Iterator<Item = Bytes> {
    let (from, to) = match owner == tree.volume() || mutant!(flattens_under_old_key) {
        true => (&Cipher::Plain, &Cipher::Plain),
        false => (
            tree.backend.cipher(owner),
            tree.backend.cipher(tree.volume()),
        ),
    };
    let (mut decryptor, mut encryptor) = (from.decryptor(Grain::Block), to.encryptor(Grain::Block));
    (first_address..)
        .zip(blocks)
        .map(move |(address, block)| encryptor.apply(address, decryptor.apply(address, block)))
}

/// The blocks, and the volume whose segment has them. Only the line says that, and the pointer does not.
async fn read(
    tree: &Tree,
    line: Option<&Line>,
    mut blocks: Vec<u16>,
) -> Option<(VolumeId, BTreeMap<u16, Bytes>)> {
    // A liar may have pointed at a block twice.
    blocks.sort_unstable();
    blocks.dedup();
    let line = line?;
    let data = tree.backend.read(line, &blocks, Priority::Background);
    let data = data.await.ok()?;
    Some((line.segment.volume, blocks.into_iter().zip(data).collect()))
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
