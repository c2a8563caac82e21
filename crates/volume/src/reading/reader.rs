//! Reads: from the buffer, or else through the index.
//!
//! A commit may land at any point of a read. The buffer is looked at first and in one step, and lets
//! go of a change only once the index has it, so the two together miss nothing. A part may be freed
//! before its blocks have been fetched. The read then looks those units up again, and keeps all others,
//! since a large one might otherwise never outrun the cleaner.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::join_all;
use smallvec::SmallVec;
use stonework_index::Found;
use stonework_map::{BLOCK_BYTES, Grain, Line, PinId};
use stonework_segment::{Blocks, Segments};
use stonework_task::{Signal, Weight};
use stonework_wire::Priority;

use crate::committing::commit::Committer;
use crate::holder::shared::Shared;
use crate::request::{MAX_ZEROS_BYTES, blocks_of, zeros};
use crate::writing::extents::{Extent, Extents, Place};
use crate::writing::writer::Writer;
use crate::{Data, Error, Reply, Span};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// The most extents that one look at the buffer takes, which bounds the work of a block status.
const MAX_EXTENTS: usize = 8192;

/// A read's errand takes no further segment once it has this many blocks.
const ERRAND_BLOCKS: usize = 256;

/// A block of a segment, its address in the volume, and its place among the items of a read.
struct Wanted {
    line: Rc<Line>,
    block: u16,
    address: u64,
    item: usize,
}

/// Reads what a tenure has acknowledged. The caller runs the fence check.
pub struct Reader<'a> {
    pub shared: &'a Shared,
    pub committer: &'a Committer,
    pub writer: &'a RefCell<Writer>,
    /// Is notified when the writer's changes have come further.
    pub progress: &'a Signal,
}

impl Reader<'_> {
    /// Reads a range that is not empty.
    pub async fn read(&self, bytes: Range<u64>) -> Result<Reply, Error> {
        let (items, rounds) = self.load(blocks_of(&bytes)).await?;
        Ok(reply_of(bytes, items, rounds))
    }

    /// Tells holes from data, from the start of a range that is not empty.
    pub async fn status(&self, bytes: Range<u64>) -> Reply {
        spans_of(self.locate_settled(blocks_of(&bytes)).await, bytes)
    }

    /// See [`difference`], which knows only what is committed.
    pub async fn difference(
        &self,
        bytes: Range<u64>,
        since: PinId,
        with_status: bool,
    ) -> Result<Reply, Error> {
        difference(self.committer, bytes, since, with_status).await
    }

    /// A unit after every change that has begun, in memory or as zeros.
    pub async fn newest(&self, blocks: Range<u64>) -> Result<Place, Error> {
        let begun = {
            let writer = self.writer.borrow();
            let found = writer.buffer().unacknowledged().overlapping(&blocks).next();
            found.map(|extent| extent.clip(&blocks).place)
        };
        if let Some(place) = begun.filter(|_| !stonework_mutant::mutant!(merges_acknowledged)) {
            return Ok(place);
        }
        let zeros = self
            .runs(blocks.clone(), |place| *place == Place::Zeros)
            .await;
        if zeros
            .into_iter()
            .flat_map(|it| it.blocks)
            .eq(blocks.clone())
        {
            return Ok(Place::Zeros);
        }
        let found = self.locate(blocks.clone()).await;
        let is_stored = |extent: &Extent| matches!(extent.place, Place::Stored { .. });
        self.shared
            .count(|counters| match found.iter().any(is_stored) {
                true => counters.merge_reads += 1,
                false => counters.cached_partial_writes += 1,
            });
        let (items, _) = self.load(blocks).await?;
        Ok(Place::Memory(Data(items.into()).into_bytes()))
    }

    /// Whether a status would call all these blocks holes.
    pub async fn are_holes(&self, mut blocks: Range<u64>) -> bool {
        while !blocks.is_empty() {
            for extent in self.locate_settled(blocks.clone()).await {
                if extent.place != Place::Zeros {
                    return false;
                }
                blocks.start = extent.blocks.end;
            }
        }
        true
    }

    /// How many of the blocks count as [holes](Self::holes), as far as is acknowledged.
    pub async fn count_holes(&self, blocks: Range<u64>) -> u64 {
        let holes = self.holes(blocks).await;
        holes.iter().map(Extent::len).sum()
    }

    /// The ascending runs of these blocks whose overwrites free no space, and would use up the reserves. A
    /// liar can leave any number of invalid ones.
    pub async fn holes(&self, blocks: Range<u64>) -> Vec<Extent> {
        self.runs(blocks, |place| {
            matches!(place, Place::Zeros | Place::Invalid)
                || place.is_kept(&self.shared.session().volume())
        })
        .await
    }

    async fn runs(
        &self,
        mut blocks: Range<u64>,
        is_wanted: impl Fn(&Place) -> bool,
    ) -> Vec<Extent> {
        let mut runs = Vec::new();
        while !blocks.is_empty() {
            for extent in self.locate(blocks.clone()).await {
                blocks.start = extent.blocks.end;
                runs.extend(is_wanted(&extent.place).then_some(extent));
            }
        }
        runs
    }

    async fn load(&self, blocks: Range<u64>) -> Result<(Vec<Bytes>, u32), Error> {
        let locate = async |blocks| self.locate_settled(blocks).await;
        let on_retry = || self.shared.count(|counters| counters.read_retries += 1);
        load(self.committer, blocks, locate, on_retry).await
    }

    /// Like [`Self::locate`], but never older than what a commit may have shown.
    async fn locate_settled(&self, blocks: Range<u64>) -> Extents {
        let is_settled = || !self.writer.borrow().is_in_doubt(&blocks);
        self.progress.until(is_settled).await;
        self.locate(blocks).await
    }

    /// Where the blocks are, without a gap from the first one on, and for at least that one.
    async fn locate(&self, blocks: Range<u64>) -> Extents {
        let (mut found, blocks) = (self.writer.borrow().buffer()).acknowledged(blocks, MAX_EXTENTS);
        if found.blocks() == blocks.end - blocks.start {
            return found;
        }

        fill_in(self.committer, &mut found, blocks).await;
        found
    }
}

/// Reads blocks as of the session's commit. See [`load`].
pub async fn load_committed(
    committer: &Committer,
    blocks: Range<u64>,
) -> Result<(Vec<Bytes>, u32), Error> {
    let locate = async |blocks| locate_committed(committer, blocks).await;
    load(committer, blocks, locate, || ()).await
}

/// Where the session's commit has the blocks, without a gap from the first one on, and for at least that one.
pub async fn locate_committed(committer: &Committer, blocks: Range<u64>) -> Extents {
    let mut found = Extents::default();
    fill_in(committer, &mut found, blocks).await;
    found
}

/// The reply to a read of these bytes, given all the blocks that they touch.
pub fn reply_of(bytes: Range<u64>, mut items: Vec<Bytes>, rounds: u32) -> Reply {
    let last = items.last_mut().expect("the range is not empty");
    last.truncate(last.len() - (bytes.end.next_multiple_of(BLOCK) - bytes.end) as usize);
    drop(items[0].split_to((bytes.start % BLOCK) as usize));
    let data = Data(items.into());
    Reply::Read { data, rounds }
}

/// The reply to a status of these bytes, given where their first blocks are.
pub fn spans_of(extents: Extents, bytes: Range<u64>) -> Reply {
    Reply::Status(spans(extents, bytes))
}

/// What has become of a range that is not empty, between a snapshot and the committer's index.
pub async fn difference(
    committer: &Committer,
    bytes: Range<u64>,
    since: PinId,
    with_status: bool,
) -> Result<Reply, Error> {
    let blocks = blocks_of(&bytes);
    let runs = Box::pin(committer.index.difference(since, blocks.clone())).await;
    let (mut runs, mut next) = (runs.ok_or(Error::Refused)?, blocks.start);
    for (length, _) in &mut runs {
        let start = (next * BLOCK).max(bytes.start);
        next += *length;
        *length = (next * BLOCK).min(bytes.end) - start;
    }
    let status = match with_status {
        true => spans(locate_committed(committer, blocks).await, bytes),
        false => Vec::new(),
    };
    Ok(Reply::Difference { runs, status })
}

fn spans(extents: Extents, bytes: Range<u64>) -> Vec<Span> {
    let mut spans: Vec<Span> = Vec::new();
    for extent in extents {
        let start = (extent.blocks.start * BLOCK).max(bytes.start);
        let length = (extent.blocks.end * BLOCK).min(bytes.end) - start;
        let hole = extent.place == Place::Zeros;
        match spans.last_mut() {
            Some(last) if last.hole == hole => last.length += length,
            _ => spans.push(Span { length, hole }),
        }
    }
    spans
}

/// The blocks laid end to end, and the round trips that the slowest took.
async fn load(
    committer: &Committer,
    blocks: Range<u64>,
    locate: impl AsyncFn(Range<u64>) -> Extents,
    on_retry: impl Fn(),
) -> Result<(Vec<Bytes>, u32), Error> {
    let runs = std::slice::from_ref(&blocks);
    let (items, rounds) = try_load(committer, runs, &locate).await?;
    if !items.iter().any(Bytes::is_empty) {
        return Ok((items, rounds));
    }
    Box::pin(load_rest(committer, blocks, items, locate, on_retry)).await
}

/// Goes on with a read of which some items are missing.
async fn load_rest(
    committer: &Committer,
    blocks: Range<u64>,
    items: Vec<Bytes>,
    locate: impl AsyncFn(Range<u64>) -> Extents,
    on_retry: impl Fn(),
) -> Result<(Vec<Bytes>, u32), Error> {
    let unit_blocks = u64::from(committer.session().volume().block_bytes) / BLOCK;
    let mut items = Vec::from_iter(one_for_each_block(items));
    let mut missing = missing_units(&items, &blocks, unit_blocks);
    let mut backoff = committer.manager.backoff();
    loop {
        on_retry();
        let (fresh, rounds) = try_load(committer, &missing, &locate).await?;
        for (block, item) in (missing.iter().cloned().flatten()).zip(one_for_each_block(fresh)) {
            items[(block - blocks.start) as usize] = item;
        }

        let before = std::mem::replace(&mut missing, missing_units(&items, &blocks, unit_blocks));
        if missing.is_empty() {
            return Ok((items, rounds));
        } else if missing == before {
            backoff.pause().await;
        }
    }
}

fn one_for_each_block(items: Vec<Bytes>) -> impl Iterator<Item = Bytes> {
    items.into_iter().flat_map(|item| {
        let starts = (0..item.len().max(1)).step_by(BLOCK_BYTES);
        starts.map(move |start| item.slice(start..item.len().min(start + BLOCK_BYTES)))
    })
}

/// The runs of units that lack a block, given an item for each. Their other blocks are read again too, since
/// a write may come between the two looks.
fn missing_units(items: &[Bytes], blocks: &Range<u64>, unit_blocks: u64) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    for (block, _) in blocks.clone().zip(items).filter(|(_, it)| it.is_empty()) {
        let start = block - block % unit_blocks;
        let unit = start.max(blocks.start)..(start + unit_blocks).min(blocks.end);
        match runs.last_mut() {
            Some(last) if last.end >= unit.start => last.end = unit.end,
            _ => runs.push(unit),
        }
    }
    runs
}

/// Like [`load`], for several runs, and with an empty item for each block that could not be fetched.
async fn try_load(
    committer: &Committer,
    runs: &[Range<u64>],
    locate: &impl AsyncFn(Range<u64>) -> Extents,
) -> Result<(Vec<Bytes>, u32), Error> {
    let (mut items, mut wanted) = (Vec::with_capacity(1), SmallVec::new());
    for blocks in runs {
        let mut next = blocks.start;
        while next < blocks.end {
            // A longer look may stop anywhere, and a unit must not be read in two.
            let end = (next + 1).next_multiple_of(MAX_EXTENTS as u64);
            for extent in locate(next..end.min(blocks.end)).await {
                next = extent.blocks.end;
                lay_out(extent, &mut items, &mut wanted)?;
            }
        }
    }
    let rounds = fetch(committer, &mut wanted, &mut items).await;
    Ok((items, rounds))
}

/// Asks each segment once for all its blocks, and decrypts them.
///
/// Overwrites scatter a large read over many segments. Each one's share would be a small errand, and those stay on
/// the thread that serves other guests too. So segments share an errand, until it has [`ERRAND_BLOCKS`].
async fn fetch(committer: &Committer, wanted: &mut [Wanted], items: &mut [Bytes]) -> u32 {
    wanted.sort_unstable_by_key(|one| (one.line.segment, one.line.live.0, one.block));
    let mut blocks = 0;
    let batches: SmallVec<[_; 1]> = wanted
        .chunk_by(|a, b| {
            blocks += 1;
            let goes_on = blocks < ERRAND_BLOCKS || a.line == b.line;
            blocks *= usize::from(goes_on);
            goes_on
        })
        .collect();

    let read = |batch| read_plain(&committer.segments, batch);
    let Blocks { data, rounds } = match batches[..] {
        [only] => read(only).await,
        _ => concat(join_all(batches.iter().copied().map(read)).await),
    };
    (wanted.iter().zip(data)).for_each(|(one, data)| items[one.item] = data);
    rounds.max(1)
}

fn concat(reads: Vec<Blocks>) -> Blocks {
    Blocks {
        rounds: reads.iter().map(|read| read.rounds).max().unwrap_or(0),
        data: reads.into_iter().flat_map(|read| read.data).collect(),
    }
}

/// An errand that gives the plain bytes for each of these blocks, of which there is at least one.
fn read_plain(segments: &Segments, wanted: &[Wanted]) -> impl Future<Output = Blocks> + use<> {
    let by_segment = wanted.chunk_by(|a, b| a.line == b.line);
    let reads: SmallVec<[_; 1]> = by_segment.map(SegmentRead::new).collect();
    let weights =
        (reads.iter()).map(|it| Segments::weight_of_read(&it.line, &it.blocks, Priority::Guest));
    let weight = weights.reduce(|sum, next| Weight {
        bytes: sum.bytes + next.bytes,
        requests: sum.requests + next.requests,
        server: None,
        ..sum
    });

    let read = move |segments: Segments| async move {
        match &reads[..] {
            [only] => only.run(&segments).await,
            all => concat(join_all(all.iter().map(|it| it.run(&segments))).await),
        }
    };
    // It takes kilobytes, which every future around it would otherwise have, and copy.
    segments.errand(weight.expect("a block is wanted"), |segments| {
        Box::pin(read(segments))
    })
}

/// What a read wants of one segment.
struct SegmentRead {
    line: Line,
    /// Each wanted block of the segment, in ascending order, with its address in the volume.
    places: SmallVec<[(u16, u64); 1]>,
    /// The same blocks, each once. A lying holder's index may give one to several of the volume's.
    blocks: SmallVec<[u16; 8]>,
}

impl SegmentRead {
    fn new(wanted: &[Wanted]) -> Self {
        let mut blocks: SmallVec<_> = wanted.iter().map(|one| one.block).collect();
        blocks.dedup();
        Self {
            line: *wanted[0].line,
            places: wanted.iter().map(|one| (one.block, one.address)).collect(),
            blocks,
        }
    }

    /// The plain bytes for each place. All are empty if the segment cannot be read.
    async fn run(&self, segments: &Segments) -> Blocks {
        let Self {
            line,
            places,
            blocks,
        } = self;
        let Ok(Blocks { data, rounds }) = segments.read(line, blocks, Priority::Guest).await else {
            let data = vec![Bytes::new(); places.len()];
            return Blocks { data, rounds: 0 };
        };
        let mut decryptor = segments
            .session()
            .cipher(line.segment.volume)
            .decryptor(Grain::Block);
        let mut plain = Vec::with_capacity(places.len());
        for (aliases, stored) in places.chunk_by(|a, b| a.0 == b.0).zip(data) {
            plain.extend(
                aliases
                    .iter()
                    .map(|&(_, address)| decryptor.apply(address, stored.clone())),
            );
        }
        Blocks {
            data: plain,
            rounds,
        }
    }
}

/// Adds what the index says below the changes that were found, and forgets those beyond its answer.
async fn fill_in(committer: &Committer, found: &mut Extents, blocks: Range<u64>) {
    let mut next = blocks.start;
    for (length, committed) in committer.index.lookup(blocks.clone()).await {
        let place = match committed {
            Found::Hole => Place::Zeros,
            Found::Invalid => Place::Invalid,
            Found::Data { line, first } => Place::Stored {
                line: Rc::new(line),
                first,
            },
        };
        found.insert(Extent {
            blocks: next..next + length,
            number: 0,
            place,
        });
        next += length;
    }
    if next < blocks.end {
        found.remove_through(&(next..blocks.end), u64::MAX);
    }
}

/// Appends the extent's bytes to `items`, with an empty item for each block that must be fetched.
fn lay_out(
    extent: Extent,
    items: &mut Vec<Bytes>,
    wanted: &mut SmallVec<[Wanted; 1]>,
) -> Result<(), Error> {
    let blocks = extent.len() as usize;
    match extent.place {
        Place::Invalid => return Err(Error::Invalid),
        Place::Memory(data) => items.push(data),
        Place::Zeros => {
            let bytes = blocks * BLOCK_BYTES;
            let starts = (0..bytes).step_by(MAX_ZEROS_BYTES);
            items.extend(starts.map(|start| zeros((bytes - start).min(MAX_ZEROS_BYTES))));
        }
        Place::Stored { line, first } => {
            for (address, block) in extent.blocks.zip(first..first + blocks as u16) {
                let (line, item) = (line.clone(), items.len());
                wanted.push(Wanted {
                    line,
                    block,
                    address,
                    item,
                });
                items.push(Bytes::new());
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_that_lacks_one_block_is_read_again_as_a_whole() {
        let lengths = [0, 4, 0, 1, 0, 9, 0];
        let items = lengths.map(|blocks| zeros(blocks * BLOCK_BYTES));
        let items = Vec::from_iter(one_for_each_block(items.into()));
        let blocks = 3..21;
        assert_eq!(items.len(), blocks.clone().count());
        assert_eq!(
            missing_units(&items, &blocks, 1),
            [3..4, 8..9, 10..11, 20..21]
        );
        assert_eq!(missing_units(&items, &blocks, 4), [3..4, 8..12, 20..21]);
        assert_eq!(missing_units(&items, &blocks, 8), [blocks]);
    }
}
