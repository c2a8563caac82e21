//! What may be asked of a disk, and what comes back.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use stonework_index::Difference;
use stonework_map::{BLOCK_BYTES, PinId};

/// The most that [`zeros`] gives.
pub(crate) const MAX_ZEROS_BYTES: usize = 128 << 10;

/// So many zeros, which take no memory of their own.
pub(crate) fn zeros(bytes: usize) -> Bytes {
    static ZEROS: [u8; MAX_ZEROS_BYTES] = [0; MAX_ZEROS_BYTES];
    Bytes::from_static(&ZEROS[..bytes])
}

/// The blocks that these bytes touch.
pub(crate) fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK_BYTES as u64..bytes.end.div_ceil(BLOCK_BYTES as u64)
}

/// Something to do to a range of bytes. It is atomic for each block that it touches, and not across
/// blocks.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "an offset and a length, in bytes")]
pub enum Request {
    /// Answered by [`Reply::Read`].
    Read { offset: u64, length: u64 },
    /// Answered by [`Reply::Done`], once it is durable.
    Write { offset: u64, data: Bytes },
    /// Makes the range read as zeros and gives its space back. Answered by [`Reply::Done`], once
    /// that is durable.
    Trim { offset: u64, length: u64 },
    /// Tells holes from data. Answered by [`Reply::Status`].
    Status { offset: u64, length: u64 },
    /// Tells what has changed since an older snapshot, and `with_status` also holes from data. Answered
    /// by [`Reply::Difference`], or by [`Error::Refused`] without that snapshot, or unless the caller is the holder or reads a snapshot.
    Difference {
        offset: u64,
        length: u64,
        since: PinId,
        with_status: bool,
    },
}

impl Request {
    /// The bytes of the volume that the request concerns.
    pub fn bytes(&self) -> Range<u64> {
        let (offset, length) = match *self {
            Self::Write { offset, ref data } => (offset, data.len() as u64),
            Self::Read { offset, length }
            | Self::Trim { offset, length }
            | Self::Difference { offset, length, .. }
            | Self::Status { offset, length } => (offset, length),
        };
        offset..offset.saturating_add(length)
    }

    /// Whether it is a write or a trim.
    pub fn is_change(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Trim { .. })
    }

    /// What a write or a trim does to these of its bytes.
    pub fn clip(&self, bytes: Range<u64>) -> Self {
        match self {
            Self::Write { offset, data } => Self::Write {
                offset: bytes.start,
                data: data.slice((bytes.start - offset) as usize..(bytes.end - offset) as usize),
            },
            _ => Self::Trim {
                offset: bytes.start,
                length: bytes.end - bytes.start,
            },
        }
    }

    /// The outcome of a request that is empty, or does not fit a volume of this size.
    pub(crate) fn at_once(&self, size_bytes: u64) -> Option<Result<Reply, Error>> {
        if self.bytes().end > size_bytes {
            return Some(Err(Error::OutOfRange { size_bytes }));
        }
        self.bytes().is_empty().then(|| {
            Ok(match self {
                Self::Read { .. } => Reply::Read {
                    data: Data::default(),
                    rounds: 0,
                },
                Self::Difference { .. } => Reply::Difference {
                    runs: Vec::new(),
                    status: Vec::new(),
                },
                Self::Status { .. } => Reply::Status(Vec::new()),
                Self::Write { .. } | Self::Trim { .. } => Reply::Done,
            })
        })
    }

    /// How much data the request carries or asks for.
    pub fn data_bytes(&self) -> u64 {
        match self {
            Self::Read { length, .. } => *length,
            Self::Write { data, .. } => data.len() as u64,
            Self::Trim { .. } | Self::Status { .. } | Self::Difference { .. } => 0,
        }
    }
}

/// What a request returns.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// A write or a trim is durable.
    Done,
    /// The data of a read.
    Read {
        /// All the bytes that were asked for.
        data: Data,
        /// The round trips that its slowest part took.
        rounds: u32,
    },
    /// The answer to a status: neighbouring spans from the offset on. They may stop short of the
    /// length, but cover at least one byte.
    Status(Vec<Span>),
    /// The answer to a difference. Each list may stop short, like that of a status.
    Difference {
        /// Neighbouring runs from the offset on, each with its length in bytes.
        runs: Vec<(u64, Difference)>,
        /// Empty unless it was asked for.
        status: Vec<Span>,
    },
}

/// The bytes of a read, in the parts in which they arrived, so that nobody has to copy them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Data(pub SmallVec<[Bytes; 1]>);

impl Data {
    /// Joins the parts, which copies only if there are several.
    pub fn into_bytes(mut self) -> Bytes {
        if self.0.len() > 1 {
            self.0.concat().into()
        } else {
            self.0.pop().unwrap_or_default()
        }
    }
}

/// A stretch of a volume that is all hole, or that may hold data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// The span's length in bytes.
    pub length: u64,
    /// Whether the span reads as zeros and takes no space.
    pub hole: bool,
}

/// Why a request failed. Servers that are away are never the reason: a request waits for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Nothing was done.
    #[error("the request reaches past the end of the volume, which has {size_bytes} bytes")]
    OutOfRange {
        /// The volume's size.
        size_bytes: u64,
    },
    /// Nothing was done.
    #[error(
        "a shared volume is written in whole sectors of {block_bytes} bytes; attach it exclusively \
         to write less"
    )]
    PartialBlock {
        /// The size of a sector.
        block_bytes: u32,
    },
    /// Nothing was done.
    #[error("the volume is attached read-only")]
    ReadOnly,
    /// Each block of the write has taken effect or never will.
    #[error("the servers' disks are full; trim or delete something, or add servers")]
    Full,
    /// A write may or may not take effect.
    #[error(
        "the volume was taken over, detached or deleted, or this node's key was revoked; it must \
         be attached again before it can be used here"
    )]
    Fenced,
    /// A write may or may not take effect.
    #[error("the volume is closed")]
    Closed,
    /// Nothing was done.
    #[error("the servers' records of the volume do not allow the request")]
    Refused,
    /// Nothing was done.
    #[error("a faulty host has left these blocks without valid data; overwrite or trim them")]
    Invalid,
    /// The request's [gate](crate::Progress::set_gate) has refused. Each block of the write has taken effect or
    /// never will.
    #[error("the client that asked for the write has gone")]
    ClientGone,
    /// Each block of a shared write has taken effect or never will, and nobody can tell which. A copy of the write
    /// could undo a later one, so whoever would send one must not hear of this error.
    #[error(
        "other sharers have overwritten part of this write, and it is no longer known whether the \
         rest took effect; read the range before you write it again"
    )]
    InDoubt,
}
