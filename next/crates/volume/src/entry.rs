//! The payload of a log's entry.
//!
//! A payload is a [`History`] and a [`Body`] in Borsh. A data entry then has the blocks of its runs,
//! laid end to end. A notice lists, for each segment, the runs that the segment's blocks are, in order.
//! So no two of the volume's blocks can share one of a segment.

use std::ops::Range;
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stonework_log::EntryKind;
use stonework_map::{BLOCK_BYTES, Certified, Code, MAX_SEGMENT_BLOCKS, Parts};

use crate::extents::{Extent, Place};

/// What the holder knew of earlier entries. It lets a closer notice that one is missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// The number of the entry before this one, or 0.
    pub previous: u64,
    /// The number of the last notice before this entry, or 0.
    pub previous_notice: u64,
    /// Every entry below this number was acknowledged, packed or committed.
    pub acknowledged_below: u64,
}

/// A segment, and which of the volume's blocks it holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placed {
    /// The segment.
    pub segment: Certified,
    /// The volume's blocks, in the order in which the segment has them.
    pub runs: Vec<Range<u64>>,
}

impl Placed {
    /// Where the blocks are, as the change with this number has put them.
    pub(crate) fn extents(&self, number: u64) -> impl Iterator<Item = Extent> {
        let (line, mut next) = (Rc::new(self.segment.line), 0);
        self.runs.iter().map(move |run| {
            let first = next;
            next += (run.end - run.start) as u16;
            let line = line.clone();
            Extent {
                blocks: run.clone(),
                number,
                place: Place::Stored { line, first },
            }
        })
    }
}

/// What an entry does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Small writes, whose bytes follow.
    Data(Vec<Range<u64>>),
    /// Trims.
    Trim(Vec<Range<u64>>),
    /// A large write.
    Write(Vec<Placed>),
    /// Each block whose last change below the entry's number is a data entry.
    Pack(Vec<Placed>),
}

impl Body {
    /// How long the log must keep the entry.
    pub fn kind(&self) -> EntryKind {
        match self {
            Self::Data(_) => EntryKind::Data,
            _ => EntryKind::Notice,
        }
    }

    /// The segments that the entry names.
    pub fn segments(&self) -> &[Placed] {
        match self {
            Self::Write(segments) | Self::Pack(segments) => segments,
            Self::Data(_) | Self::Trim(_) => &[],
        }
    }
}

/// A payload that is well formed, and stays within the volume. Its certificates are unchecked.
#[derive(Debug, PartialEq)]
pub struct Payload {
    /// What the holder knew of earlier entries.
    pub history: History,
    /// What the entry does.
    pub body: Body,
    data: Bytes,
}

impl Payload {
    /// All of a payload but a data entry's blocks.
    pub fn head(history: History, body: &Body) -> Vec<u8> {
        borsh::to_vec(&(history, body)).expect("writing to memory cannot fail")
    }

    /// At least the length of a head with so many runs, which names the segments of so many blocks.
    pub(crate) fn max_head_bytes(code: Code, runs: u64, segment_blocks: u64) -> usize {
        let segments = segment_blocks.div_ceil(MAX_SEGMENT_BLOCKS as u64) as usize;
        let segment_bytes = 128 + 72 * (code.width() + 1);
        32 + runs as usize * size_of::<Range<u64>>() + segments * segment_bytes
    }

    /// Parses the payload of an entry of a volume of so many blocks. It may be any bytes at all.
    pub fn parse(payload: &Bytes, volume_blocks: u64) -> Option<Self> {
        let mut rest = &payload[..];
        let (history, body) = <(History, Body)>::deserialize(&mut rest).ok()?;
        let data = payload.slice(payload.len() - rest.len()..);

        let blocks_in = |runs: &[Range<u64>]| {
            runs.iter().try_fold(0u64, |sum, run| {
                let is_valid = run.start < run.end && run.end <= volume_blocks;
                is_valid.then(|| sum.saturating_add(run.end - run.start))
            })
        };
        let is_whole = |placed: &Placed| {
            let line = placed.segment.line;
            blocks_in(&placed.runs) == Some(line.shape.blocks() as u64)
                && line.live == Parts::first(line.shape.parts())
        };
        let data_blocks = match &body {
            Body::Data(runs) => blocks_in(runs),
            Body::Trim(runs) => blocks_in(runs).map(|_| 0),
            Body::Write(all) | Body::Pack(all) => all.iter().all(is_whole).then_some(0),
        };

        let data_bytes = data_blocks?.checked_mul(BLOCK_BYTES as u64)?;
        (data_bytes == data.len() as u64).then_some(Self {
            history,
            body,
            data,
        })
    }

    /// What the entry with this number does to the volume, in order.
    pub(crate) fn extents(&self, number: u64) -> Vec<Extent> {
        let extent = |run: &Range<u64>, place| Extent {
            blocks: run.clone(),
            number,
            place,
        };
        match &self.body {
            Body::Data(runs) => {
                let mut data = self.data.clone();
                let mut take = |blocks: u64| data.split_to(blocks as usize * BLOCK_BYTES);
                runs.iter()
                    .map(|run| extent(run, Place::Memory(take(run.end - run.start))))
                    .collect()
            }
            Body::Trim(runs) => runs.iter().map(|run| extent(run, Place::Zeros)).collect(),
            Body::Write(all) | Body::Pack(all) => {
                all.iter().flat_map(|one| one.extents(number)).collect()
            }
        }
    }
}
