//! Putting blocks from memory into segments, encrypted.

use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use stonework_map::{Cipher, Grain, MAX_SEGMENT_BLOCKS, Mark};
use stonework_segment::{Contents, Segments, part_blocks};
use stonework_wire::Priority;

use crate::writing::entry::Placed;
use crate::writing::extents::Extent;

/// The blocks of one segment.
#[derive(Default)]
struct Filling {
    runs: Vec<Range<u64>>,
    /// Each piece, with the address of its first block.
    data: Vec<(u64, Bytes)>,
    room: u64,
}

/// Blocks that have been divided into segments, in which only the very last part is not whole.
pub struct Layout(Vec<Filling>);

impl Layout {
    /// Divides extents that are in memory. They ascend, so that neighbours share a part and die together.
    ///
    /// A segment must fit one group, and the group with the most room has at least the mean. So the
    /// segments shrink with the room, and the quota can be used to its last part. A closer cannot know
    /// how the room is spread over several groups, so each of its parts is a segment.
    pub fn new(segments: &Segments, extents: impl IntoIterator<Item = Extent>) -> Self {
        Self::with_min_parts(segments, extents, 1)
    }

    /// The same, but no segment except the last is smaller than this, whatever the room.
    pub fn with_min_parts(
        segments: &Segments,
        extents: impl IntoIterator<Item = Extent>,
        min_parts: u64,
    ) -> Self {
        let volume = segments.session().volume();
        let (groups, part_blocks) = (volume.shares.len() as u64, part_blocks(volume.code) as u64);
        let mut free_parts = match volume.log.is_fenced && groups > 1 {
            true => 0,
            false => segments.free_parts(),
        };
        let mut fillings: Vec<Filling> = Vec::new();

        for extent in extents {
            let mut next = extent.blocks.start;
            while next < extent.blocks.end {
                if fillings.last().is_none_or(|last| last.room == 0) {
                    let parts = (free_parts / groups)
                        .max(min_parts)
                        .clamp(1, MAX_SEGMENT_BLOCKS as u64 / part_blocks);
                    free_parts = free_parts.saturating_sub(parts);
                    fillings.push(Filling {
                        room: parts * part_blocks,
                        ..Filling::default()
                    });
                }
                let filling = fillings.last_mut().expect("there is one with room");
                let piece = extent.clip(&(next..next + filling.room));

                match filling.runs.last_mut() {
                    Some(run) if run.end == next => run.end = piece.blocks.end,
                    _ => filling.runs.push(piece.blocks.clone()),
                }
                filling.data.push((next, piece.data().clone()));
                filling.room -= piece.len();
                next = piece.blocks.end;
            }
        }
        Self(fillings)
    }

    pub fn segments(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn runs(&self) -> u64 {
        self.0.iter().map(|filling| filling.runs.len() as u64).sum()
    }

    /// Ends when every segment has its certificate. They take their share of the quota from this call on.
    pub fn store(
        self,
        segments: &Segments,
        mark: Mark,
        priority: Priority,
    ) -> impl Future<Output = Vec<Placed>> + use<> {
        join_all(self.0.into_iter().map(|Filling { runs, data, .. }| {
            let cipher = segments.session().own_cipher().clone();
            let segment = segments.put_contents(mark, Contents { runs: data, cipher }, priority);
            async {
                let segment = segment.await;
                Placed { segment, runs }
            }
        }))
    }
}

/// What servers get for these runs of a guest's blocks, each of which has the address of its first block.
pub fn encrypt_blocks(cipher: &Cipher, runs: impl Iterator<Item = (u64, Bytes)>) -> Vec<Bytes> {
    let mut encryptor = cipher.encryptor(Grain::Block);
    runs.map(|(address, run)| encryptor.apply(address, run))
        .collect()
}
